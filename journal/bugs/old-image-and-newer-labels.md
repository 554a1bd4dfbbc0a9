# An old image's readings counted under newer labels than their receipts named

**Found by** a check from outside.

**How it showed.** It put back an image from before a relabel, and sent it a reading before it linked. The receipt had `fleet: 0`, and the reading counted under the labels of 1.
After a restore and a lost disk, the same befell log that was ahead of the clock, which is offered and not replayed.

**Cause.** A rebase offered a reading under the number that its sensor had in the line. That line had heard of the relabel.

| Option | Against |
|---|---|
| Keep the old number | A query that was added after the relabel leaves that number out, so the reading would be in no row |
| Never leave a number out | Putting a query again is the only way to shed the groups of old labels |
| Answer 503 until the depot links | Every restart in an outage would silence its siren |
| Log it again at a later time | It meets the contract's letter, with the same wrong labels |
| **Keep the number, and have the roots revive it** | Chosen |

**Fix.** `Depot::offer` keeps the number. The depot then holds its reports until [the roots have revived it](newer-query-left-out-a-retired-sensor.md). A run under a rule that reads the old label is cut at the report that shows it.
The lab's checker had expected the present labels of a reading that counts later, and now demands its receipt's.

**What is left.** [`record --logged` can name another version](../bugs/record-names-another-fleet-than-the-receipt.md) with the same labels.

**Cost.** A round trip and a second welcome before such a depot reports. The sensor is out of `latest` until its next reading.

**Tests.** `a_reading_that_an_old_image_takes_before_it_links_keeps_its_labels_in_every_query` and `log_that_is_ahead_keeps_its_labels_after_a_restore_and_a_lost_disk`.
