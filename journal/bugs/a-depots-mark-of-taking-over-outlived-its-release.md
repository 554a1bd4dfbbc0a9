# A depot that had been upgraded once would not have waited for its hubs the next time

**Found by** reading the code, while raising the formats for 0.5.0. No release had it.

**Cause.** A depot's package runs the earlier program until a hub speaks the new wire, and then leaves the file `taken-over`. Release 0.5.0 would have found 0.4.0's, converted its folder at once,
and been stale for the weeks until its hubs were upgraded.

**Fix.** The file's name ends with the wire version.

**Test.** `the_earlier_program_runs_on_an_untouched_folder_until_a_hub_of_this_release_has_a_root_and_never_after` starts with 0.4.0's file in the folder.
