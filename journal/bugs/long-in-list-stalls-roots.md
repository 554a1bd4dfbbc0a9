# A long IN list stopped all answers

**How it showed.** A query that listed 4,000 sensors, in a fleet of 60,000, held up every root for 15 s.

**Cause.** Each item was compared with each sensor, and made a predicate each time. Also, each new group of a ranking by sensor
was looked for among all the old ones.

**Fix.** The texts that an `OR` or an `AND` lists are looked up in a set, which is made when it is first needed and is not saved.
Groups that halving does not find are looked up in a map. Whatever is still slow is [refused](duration-kills-every-root.md).

**Tests.** `a_long_list_reads_a_sensors_label_once`.

**Cost.** A second copy of each list in the roots' memory.
