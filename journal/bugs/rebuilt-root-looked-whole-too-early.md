# A rebuilt root answered, and showed as a voter, before the group could lose another

**Found by** a full run of the tests under load, where `no_flip_in_a_log_gives_a_wrong_answer_or_stops_a_member_for_good` failed once. Release 0.4.0 has the same check.

**How it showed.** One group of twenty rebuilt `r3`, which then answered and was listed as a voter. Next `r1` lost its data, and the group never had a leader again.
That run kept no Raft state, so its cause is inferred: the test below stalls in the same wait after the same steps.

**Cause.** A replacement takes two entries: a joint membership of the old and the new ids, and then the new ids alone. A member acts on a membership as soon as it has logged it.
So the leader let the newcomer answer, and listed three voters, while the second entry was in no log but its own. If its disk was lost just then, the other two
were left with the joint membership. That needs two of the three old ids to elect, and only one was left.

**Fix.** `is_settled_voter` counts a newcomer only once the second entry is known to be committed. The read barrier and the status both go by it.
A majority of the new ids then has that entry, so one that has it survives the next loss, and can be elected. The test that failed, and its wait for the group to heal, are unchanged.

**Test.** `a_rebuilt_member_neither_answers_nor_shows_as_a_voter_until_the_group_can_lose_its_leaders_disk` loses every request that carries the second entry, and wipes the leader as soon as the group
looks whole. Without the fix, the group had no leader for the 60 s that the test waits, in five runs of five.

**Cost.** A rebuilt root answers one commit later, and shows as joining until then. No format changed.

**Left as it is.** A second disk of three that is lost before the replacement has ended still stops the group. That is two losses at once, and the group no longer looks whole in between.
