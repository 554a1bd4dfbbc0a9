# A thaw pages while the roots count nothing

**Status.** It stands.

It closes what [vouching at every start](hubs-vouch-at-every-start.md) left open.

## The problem

Roots place no depot while a vault that they have loaded awaits over half the hubs, or while disks that are known to be old await the vault. Either can last for hours.
An alarm said so after 20 s. But whoever had seen that once, and was mending a hub, heard nothing when a freezer then thawed.

## The decision

**Word of the excursion goes up without counting.** A depot's own list needs no session. One that has had none for 10 s tells each hub that it has a link to of its newest excursion that should page.
A hub passes that on by name, if its roots have yet to give it a version. The roots raise `unlisted`, as they do behind the traffic limit, if the time is past their cursor for that depot. The excursion's own page follows once it counts.

| Option | Why not |
|---|---|
| Count after one hub and 10 s, as doubted disks do, and write to the vault | One hub that dials a rehearsal would take the vault from the live roots. The majority is there to prevent that |
| The same, and write nothing | A second loss is then an epoch, where it lost nothing. And it does not help disks that are known to be old |
| Give up the vault after a minute, and begin an epoch | It throws away notes and ids that were confirmed as saved, for a store that may be back in five |
| A flag in the depot's request for a place | A hub that has more history than the roots sends no requests, and that is the very case of old disks |
| A flag in place of the time | A depot that has just started does not know what is listed, and would page for last week |

Roots that count get no such word, so a storm of returning depots costs the limit nothing more. It still costs each depot a few bytes every 10 s.

The first try raised nothing: a hub's messages are held back until it has vouched, and this one was among them.

Roots that have no state at all, and wait for a vault that they cannot read, know no depot's name and have no leader's rounds. A thaw then pages only once they have loaded it.
They are not silent meanwhile: with three real roots and an Alertmanager, each raised `TiertrackRootUnsure` with the vault's error, and a thaw of that time paged within 30 s of the vault's return.
