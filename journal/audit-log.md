# An audit log with values and reasons

**Status.** It stands.

A trial of 0.5.0 by a model in the role of a user raised a vaccine fridge's limit from 8 to 12. The log said which sensor had been relabelled, with no old value, new value or reason.
The options below were weighed on paper, and only the chosen ones were built.

## Where the values come from

| Option | |
|---|---|
| Replay the catalog's history for each reader | Nothing more is stored, and changes from before the upgrade would get values too. But each read builds a second catalog of up to 7 million sensors, and takes longer every year |
| Put the old values in the history's entries | Every hub would be sent them, within the traffic limit, and none needs them |
| **Compare the catalog before and after, as the change is made** | The work follows the edit. Restored roots make each change again, and so get the same rows |

Sensors are compared as the rows that `fleet export` would write, so a field has its column's name, and `60s` for `1m` is no change. One depot's rows are held at a time.
Rows are deflated in parts of 256 KiB, and a reader inflates one part at a time as its client takes them.

A dropped column is one row. A row for each sensor would make that edit take time in proportion to the fleet, and a change that takes over 4 s is refused.

The old account of a fleet named every sensor in JSON, with no bound: about 1.6 MB for 100,000, in every snapshot. It is now cut, since the fields say more.

## The reason

It travels beside the token in the command that is vetted, so no kind of change had to learn of it. Entries of the history cannot gain a field, so the reason is an entry of its own, straight after its change.
Release 0.5.0 passes over it. A history that is cut between the two has the change and lacks the reason.

It is a parameter of the URL, since `DELETE` has no body and the bodies of queries and rules are their files' texts.

## Room

When the fields outgrow 64 MiB the oldest go, and their entries stay and say so. Dropping whole entries would have let a few large edits erase who had made a token.

## Cost

A relabel of 100,000 sensors at five depots, by `fleet apply`, on development builds and a busy machine, one run each. The earlier build was an hour older, so it differs in more than this.

| | The root's processor time | Its peak memory |
|---|---|---|
| Without fields | 1.74 s | 225 MB |
| With | 2.28 s | 247 MB |

That has both the trial and the change. `tiertrack audit` gave its 100,000 rows in 0.15 s, and the entry takes under 0.8 MB. A release build, and edits near the largest that the roots take, have not been measured.
