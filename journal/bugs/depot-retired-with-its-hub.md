# A depot that was retired together with its hub never heard of it

**How it showed.** A tester closed a region with one `fleet apply`. Its depot went on taking readings and tokens, and its last readings were never archived.

**Cause.** Another hub told the depot, once. But the depot still had its session with its own hub, and took that for the newer news.

**Fix.** A depot that passes over that word closes the link, so it is told afresh on the next. It believes it if its own hub has lost the root by then.

**Test.** `a_depot_that_is_retired_with_its_hub_hears_of_it_and_archives_its_last_readings`.

**Cost.** A retired depot dials its standby hubs every 5 s until its own has let it go.
