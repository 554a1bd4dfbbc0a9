# A message without a time counted at both depots of a move

**Found by** a review of what the documents called limits. It needed no fault.

**How it showed.** On a shared broker, each such message counted twice from when the new depot heard of the move until the old one did. In the other order, neither took it. Through five moves, two of them with a depot cut off,
release 0.4.0 counted 804 of 845. Three such runs now count exactly what was sent.

**Cause.** Each depot dates it on arrival, so the two readings differ by a few milliseconds and are no duplicates. And a depot that had heard passed such messages over at once, though `moved_at` had yet to come.

| Option | Why not |
|---|---|
| Round the dates, so that they agree | Two dates straddle a step as often as their difference is of the step, and pulses in one step collide |
| The old depot does not pass such readings on | They are lost if the brokers are not shared. The log also does not say which they are |
| The new depot waits for the release | A warm fridge would not page while its old depot is cut off |
| **The depot that is asked about a reading, or passed one, looks for its own of the same message** | Chosen |

**Fix.** `depot/src/moves/twins.rs`. For a sensor whose messages come from its broker without times, an equal value within 500 ms is the same reading. Each matches only one other, so pulses keep their number.
The old depot takes such messages until `moved_at`, and the new one [has kept them](moved-sensors-messages-dropped-by-both-depots.md) if it hears late.

**Cost.** `mqtt-fleet` lists those sensors, and is written when one begins or ceases to send times.

**What is left** was open, until [twins](../twins.md) replaced this paragraph ([a review](../runs/review-of-the-redesigns-of-0.6.md#limits) refused it as a limit). A message that waited in one depot's queue has no age, and at a broker that is not shared it is the only copy.
One whose two dates lie on either side of `moved_at` counts at each with no question asked. The new depot could keep its first half second as pending and ask, but that holds a door's change for as long as the old one is away.
The other way was tried: the old depot passed on its last half second, and the new one looked for twins among its pending readings too. In the simulator 15 messages count as 16 without that.
With it they counted as 14, 15 or 16, by their timing, for causes that were not traced. It was left out.

**Test.** `a_message_without_a_time_that_both_depots_take_at_once_counts_once`.
