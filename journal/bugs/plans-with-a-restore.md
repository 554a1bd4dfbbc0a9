# The failing plans that had a restore in them

Each was traced from its messages. [The row that covered none of a depot](restored-depot-is-partly-in-a-row.md) has an entry of its own. "Before" is the number of timings in 24 that passed.

| Plan | Before | Cause | Fix |
|---|---|---|---|
| 603840: a reading is archived under an earlier fleet | 19 | Damage made two gaps before either had counted, and the second had the record of a new fleet. A rebase logs again only what the first gap had heard. The restore merely kept the depot from reporting | A branch's head has the facts of the line that it was on. What those had heard, and the new line has not, is offered before the branch |
| 5014522: a destroyed reading is not listed as lost | 23 | The depot listed the loss, and was cut off before that report counted. A clone was then covered past it. The rebase onto the clone's log looked for damage that had yet to be listed, and not for a listing that had yet to count | It looks for both |
| 3010393: an excursion is missing | Failed at dc3c13d3, and under none of 300 timings since | The depot told restored roots of a run's former id. A late reading had given the run that start, and the first step of the catching up did not yet cover that reading. So the roots listed a start that was not yet true | At dc3c13d3, with former ids switched off, it passes under 24 timings. They are [deleted](../epochs.md#what-went-and-what-stayed) |
| 1830: a held row is out of bound | 23 | **The judge.** A retired depot's sensors leave `latest` for good when it is let go, and the judge took them out of a row that had been held since before | It goes by what had left when the row was last not held, as it did for the depot itself |
| 827635: an excursion is open, and should be cut | 11 | **The judge.** It cut every run of a depot that is listed as retired. But one that has turned up is so listed while it hands over, and its first step ended 40 s before its log had heard of the retirement. The run was open there | Such a depot's runs go on while it is in arrears, and must be cut at rest |
| 3009460: a restore had no effect | 3 | **The simulator.** It demanded that working roots have something to forget, 296 ms after the backup. A tick comes every 500 ms, and took up to 300 ms to commit | It demands that only after so long |

For 603840 we first meant to put all that the old line had heard into the rebase's own record. That would have dated facts after the records that followed them. Keeping them in memory would not have outlasted a crash during the offering.
