# A stranger could make depots stale by asking to join

**How it showed.** Joins under names of 1,024 bytes cost each hub 240 bytes/s, and up to 6 of 9 depots went stale.

**Cause.** Joins were rationed by their number, whatever their size.

**Fix.** A join counts once for each 40 bytes of its name. Renewals had no ration at all, so a stolen depot key could have done the
same with those. Each certificate now has ten at once, and then one in 5 s.

**Tests.** `strangers_joins_are_rationed_by_their_size`,
`one_certificate_cannot_renew_without_end_or_use_up_anothers_turns`.

**Cost.** Depots with names of over 40 bytes join in smaller bursts.
