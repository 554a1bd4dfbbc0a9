# Packaged depots converted while the way back was open

**Found by** an outside test of the operator's tools.

**How it showed.** The hubs were upgraded, and the new roots did not come up. The operator went back. Every depot had converted its folder, and was stale under the old hubs.

**Cause.** A handshake with any new hub was the sign to convert. The guide closes the way back only at a report to the new roots.

**Fix.** The depot says hello as a standby, and converts only if the hub's heartbeat has a root's time. Asking the roots to vouch for its key was the other way, but roots need not have an issuer.

**Cost.** A whole handshake every 3 s while a new hub has no root. Roots that fail in the seconds between that heartbeat and the depot's report still leave it converted.

**Test.** `the_earlier_program_runs_on_an_untouched_folder_until_a_hub_of_this_release_has_a_root_and_never_after`.
