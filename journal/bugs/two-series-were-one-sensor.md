# Two series were one sensor, if a field named it or they differed only in a tag

**Found by** an outside test of gateways, with no fault.

**How it showed.** `temperature fridge=4.2` and `humidity fridge=55` both got 204, and the fridge stood at 55. So did two probes that differed in a tag.

**Cause.** The guard saw only lines that named their sensor by a tag, and its series had no tags.

**Fix.** Every line has a series, with all its tags: see [the decision](../which-series-a-sensor-is.md). What 0.4.0 kept takes the tags of the next line that fits it.

**Cost.** A sensor whose tags change is rejected until a mapping has `ignore_tags`. A series may have 2,048 bytes.

**Tests.** `a_second_series_is_refused_however_either_names_the_sensor`, `a_mapping_chooses_between_tags_or_joins_them`.
