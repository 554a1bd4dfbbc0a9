# A mapping read only the last of two equal field keys

**Found by** a review of the fix for repeated keys in JSON.

**How it showed.** Under a mapping, `t,sensor=s value=14,value=4` got 204, and the 14 was listed nowhere.

**Cause.** A line became a message through a plain map.

**Fix.** Its tags and fields go through the code that builds a JSON object, so the first is rejected aloud. It costs nothing.

**Test.** `a_mapping_rejects_the_first_of_two_values_under_one_field_key`.
