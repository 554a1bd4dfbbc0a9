# A large depot was never copied or archived

**Found by** an outside test at the stated limits. With 60,000 sensors at 1 Hz on loopback, `copied_to` and `archived_to` fell ever further behind.

**Causes.** Each piece of 16 kB decoded its segment from the start, twice, and a segment grows with the sensors. So the work for a second of log grew with their square.

Pieces also go one at a time. With a round trip of 150 ms, 16 kB pieces carry 100 kB/s, and 65,535 sensors make about 200. And a report carries two pieces, so past about 5,000 sensors
every report overtook its records, and a disk that was lost while it logged made a hole. A cache alone would have passed on loopback, and mended neither.

**Fix.** A depot of over 4,096 sensors reads about a segment ahead, and cuts its pieces from memory. A piece may grow to 8 bytes for each sensor, if the link still carries it in time. Nothing changes for up to 2,000 sensors.

After 169 s of 60,000 sensors, `copied_to` is now level with `covered_to`, and `archived_to` 68 s behind.

**Cost.** Up to 25 MB while a large depot catches up. Its reports now wait for their records, as others' do.

**Tests.** `a_large_log_is_read_once_for_many_pieces` and `a_large_depots_report_carries_its_records_once_its_link_has_proved_quick`.
