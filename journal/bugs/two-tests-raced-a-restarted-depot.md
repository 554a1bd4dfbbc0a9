# Two tests raced a depot that had just restarted

**Found by** a full run of the tests under load. Each failed once.

| Test | What its logs showed | Now |
|---|---|---|
| `an_old_image_and_the_original_take_turns…` | It sent a reading in the 80 ms of a rebase, which began after the depot was ready, and got the documented 503 | It waits for the depot's next report |
| `a_second_measurement_under_one_tag…` | It asked the depot a question just as that changed hubs, and got the documented 504 | It waits until the depot can be asked |

**Not traced:** why the second depot was moved, 2.8 s after its own hub had welcomed it back. Its report seems to have been just overdue. A root could also put its question again after a move.
