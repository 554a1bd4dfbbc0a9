# The guides' rescue by `log dump` and `log send` lost readings

**Found by** an outside test of the guides.

**How it showed.** A spare's dump left out its ten pending readings without a word. The steps for a held depot use the same commands. And `log send` of one line with no header said "0 accepted", and succeeded.

**Cause.** The dump shared its rows with the API's export, which has only what counts. `log send` took any first line for the header.

**Fix.** A dump ends with the pending readings of the log and its branches, and says how many. `--from` leaves none out: the guide passes `covered_to`, and a reading that was kept before that may be on no hub.
`log send` demands the header.

The guide also let a gateway forget a batch at `covered_to`, which behind a backlog comes before any hub has it. It now names `copied_to` too.

**Cost.** A dump is no longer just what has counted.

**Test.** `a_dump_has_the_pending_readings_and_is_sent_only_with_its_header`.
