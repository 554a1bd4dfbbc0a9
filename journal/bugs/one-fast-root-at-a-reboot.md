# One fast root at a reboot set the time for nine minutes

**Found by** harsh chaos at 40 hubs, seed 9701, in release 0.6.0.

**How it showed.** All roots rebooted. One clock was true, one 5 s fast, and the third was absent or an hour out. Answers' `time` was 4.5 s fast, and stayed so for 540 s after all three clocks were true.

**Cause.** Of two clocks that agree, the leader takes the later. It then forgot that this had been a choice, so the third clock's word was a step of over 2 s, which must last.

**Fix.** The kept time remembers how far apart the two were, until a majority narrows that. A step back within that is taken at once.

To follow any step of up to 5 s on which all roots agree was the other option. It does nothing while the fast clock stays fast, and would let a lone root's step through with no wait.

**Test.** `a_time_that_was_chosen_between_two_clocks_is_put_right_as_soon_as_a_third_is_heard`.

**Cost.** A number in each heartbeat between roots. Logs that had followed the fast time come back by 5%, as after any step back.
