# The first hub to answer could set a root's time days ahead

> **Replaced.** Last present at f9d8a73c. [Only the roots' clocks decide the time](../network-time.md) now.

**How it showed.** Found by a review of the known issue about a hub that alone answers. It did not have to be alone. A root that boots years out closed its vote 2 s after
the first answer, and after a power cut hubs come back further apart than that. A thief, or a hub with a fast clock, only had to be first. Depots then followed, and logs never go back.

**Fix.** If one clock alone would move the time by over a minute, the vote stays open for 10 s more. Any hub that answers meanwhile with the true time outvotes it.
At first that was so only from 25 hours, and a tester showed that a hub which was out by a time zone still put every log ahead.
A clock also passed for seconded by any within 25 hours of it, and now needs one within a minute: see `two_wrong_clocks_that_are_hours_apart_do_not_close_a_vote_early`.

**Test.** `the_first_hub_to_answer_does_not_move_a_root_days_ahead_while_others_are_on_their_way`.

**Cost.** After a shutdown of over a minute, a root with a wrong clock and one hub answers 10 s later. So does one that was off for over a day, if no two clocks are within a minute.

**What is left.** A hub that [really is alone](../bugs/clocks-that-cannot-be-told-apart.md) is still believed.
