# Three checks failed once readings had the labels of their own time

**Found by** the system tests, and a wider sweep of the simulator's messages. None showed a lost or miscounted reading, so the checks changed and the product did not.

## Two quick moves on a shared broker

**How it showed.** `so_it_does_if_the_sensor_is_moved_to_where_the_backup_had_it_and_away_again` counted 2 readings of 3, twelve seconds after the last.

**Cause.** The third was pending. A stay that has ended now [checks its own pending readings](pending-upload-went-to-the-next-owner.md) before its release, so two moves make two waits in a row.
In one run that we watched, the third counted after 22 s, and the other depot dropped its copy after 33 s. How much of that was the pause between refused questions, and how much a tiny network's traffic limit, was not measured.

**Fix.** After more than one move the test first waits until neither depot has any pending, and then counts as before. So it no longer demands twelve seconds there, which nothing promises. It now sees a copy that counts twice later than that.

**Cost.** The delay stands. A depot is not told of the release that it waits for, and asks again after up to 16 s.

## A frame between two that have the old labels

**How it showed.** Message seeds 163, 308, 341 and 443 had a frame that was dated after a relabel count for the old owner.

**Cause.** Our first guess was that an empty log heard late, but the log of seed 443 was not empty. Before it heard, the depot had counted a frame with a later date under the old labels.
That one keeps them, and [owners never take turns in a sensor's time](../labels-of-its-own-time.md), so the late frame gets them too. The judge of receipts knew that, and the oracle of messages did not.

**Fix.** The oracle demands the old owner just where the next reading in time had already counted for that owner at that depot. Seeds 0 to 499 pass.

## An export straight after a move

**How it showed.** `an_export_has_a_moved_sensors_past_or_says_which_depot_it_could_not_ask` lacked the new depot's reading once in 13 runs.

**Cause.** A move is dated 1.5 s after its request, and a depot can report it sooner. A reading of the present is then from before the move, and is pending. The export leaves it out, and says so.

**Fix.** The test always dates that reading before the move, and waits until it has counted.
The tests of a moved sensor's archive had the same race, and `a_stay_at_a_depot_that_is_away_is_named_once_the_sensor_has_moved_on` lost it in 2 runs of 12. They now wait until a move has taken effect.
