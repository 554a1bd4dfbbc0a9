# A report on ten days held three, with 100% on record

**Found by** an outside test of the archive's commands.

**How it showed.** A logger uploaded three days as vaccines, was relabelled as dairy, and uploaded the other seven. The report on vaccines had no gap, no excursion and no word of the seven.

**Cause.** A section's period shrank to its own readings. Only time under other labels *between* two of those was mentioned.

**Fix.** A section states any part of the period that it does not cover, and why. Where the fleet had the sensor under the section's labels, but its readings have labels that the report leaves out, that time is a gap. An excursion in it is listed, without its values or notes. See [one history for every reader](../one-history-for-every-reader.md).

**Cost.** A depot that hears of a relabel late leaves a gap in the new owner's report, if that is longer than the sensor's longest wait.

**What else was tried.** The first fix passed its test and the outside script, but the script still printed 100%. Its days were from before the network began, when the fleet had the sensor under no labels at all. A sensor that the network began with, or that has readings from before it was added, now has its first labels until then.

**Test.** `days_that_were_uploaded_after_a_relabel_are_a_gap_for_the_former_owner`.
