# A report had a depot's lost time on record, if another depot's loss enclosed it

**How it showed.** A tester moved a sensor from a dead depot to a second, which lost its disk with a warm reading. The first was replaced, and the sensor moved back. A report on the whole time had no gap for the second loss.
[An earlier fix](resent-readings-of-a-middle-stay.md) had brought that back.

**Cause.** The report joins the losses of all depots, and takes two readings inside a lost stretch for late uploads. The second depot's readings on either side of its own loss were inside the first depot's.

**Fix.** Where a depot that has the sensor is in doubt and another is too, readings excuse no wait. That only ever adds gaps.

**Test.** `a_loss_at_one_depot_does_not_excuse_one_that_it_encloses_at_another`.

**Cost.** Readings that are sent again for a time which both depots lost are shown as a gap.
