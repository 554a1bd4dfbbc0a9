# Quick moves counted a door twice

**Found by** an outside test of brokers.

**How it showed.** A door without times went round three depots at one broker in 20 s. Up to 8 of its 30 messages counted at the first depot and again at the last.

**Cause.** Not proved. The depots in between passed their pending copies on, through the depot that had counted the message, and a reading that a depot has passed on can have no twin there.

**Fix.** None was made for it. It stopped showing once a reading that is pending as `moved_here` was checked in its own stay, and no longer passed on when its sensor moved again.

**Left.** The simulator never showed it with messages 1.5 s apart. With 0.35 s it [still miscounts](../../docs/known-issues/lost-or-doubled/quick-moves-can-miscount-a-fast-door.md), in 5 of 500 seeds.

**Test.** `a_doors_messages_count_once_however_quickly_it_moves` guards it, but was not seen to fail before.
