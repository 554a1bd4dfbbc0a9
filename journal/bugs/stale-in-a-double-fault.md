# A depot with a path was stale when several hubs failed

**How it showed.** A depot's hub could not reach the root, and both its standby hubs were off. It looked further only after 17 s. One with a hundred fallbacks took a minute to try them.

**Cause.** Only the root knew that the hub was down, and it acts only through standby links. And a depot dialled one fallback every 0.6 s, however many it had.

**Fix.** The root tells a hub that it cannot hear which of its depots have nowhere to go, and they seek at once. A hub that cannot hear the root sends them seeking when its credit
has run out unanswered for 3 s, though the root had budget to spare. A depot dials as many hubs at a time as take it round its list in 24 s.

**Tests.** `a_depot_whose_standby_hubs_have_failed_looks_further_in_time`, `a_hub_whose_credit_runs_out_unanswered_sends_its_depots_looking` and
`a_depot_with_a_hundred_fallbacks_finds_the_one_that_works_in_time`.

**Cost.** One new message. A depot with over forty fallbacks spends more uplink on dials while it has no hub.

## What cannot be had

A sensor that logged 3 s before `covered_to` may not be listed as silent, and must be once that is 10 s ago. So its depot must be stale 7 s after its coverage, whatever the design.
A report covers up to a beat ago, which leaves 5 s.

- **Failures in a row.** A path that fails silently looks like a lost packet for a second or so, and the next takes two round trips over a cellular link to start on. If each path fails just
  as it is chosen, three use up the 5 s, though a fourth has been clear all along. Only sending every report through every hub would help, which multiplies ingress by their number.
- **Slow commits.** A move is three commits in a row: the place, the adoption and the first report. They are what keeps two hubs from counting one stretch. At 1.5 s each, and with 1.5 s to notice the
  failure, they do not fit, however soon the root gives up on the hub.
- **A long beat.** A beat of 3 s leaves 4 s, and one of 4 s leaves 3 s, for both hops with their resent packets and for the commit. No rule makes that longer.
