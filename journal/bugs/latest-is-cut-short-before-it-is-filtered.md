# A root's `/latest` was cut short before it was filtered

**Found by** a reading of the code, in release 0.4.0.

**How it showed.** A customer whose sensors came after 500 of another's got none of its own.

**Cause.** The depot kept the first 500, and the root then took out the others'.

**Fix.** The depot is given the token's labels, and filters first. A list of numbers would have done too, but could be 200 kB on a paid link.

**Test.** `a_customer_has_its_latest_readings_behind_five_hundred_of_anothers_and_no_count_of_those`.
