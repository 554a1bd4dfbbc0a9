# A retired depot archived nothing after a restore

**How it showed.** A depot was retired before all its readings were archived, and the roots were restored. It never sent the rest.

**Cause.** A piece names sensors by the root's numbers. Restored roots may number them otherwise, and a retired depot gets no config, so it refused.

**Fix.** The request for its last pieces carries the root's names for those numbers, and the depot goes by name. The cursor's mark still decides whether this is the disk that counted.

**Test.** `a_retired_depot_archives_its_last_readings_after_a_restore`.

**Cost.** The sensors' names, once for each request.
