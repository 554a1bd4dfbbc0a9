# `record` names another fleet than an old image's receipt

**Found by** the outside check, with the faults `image` and `clone`.

**How it showed.** In the simulator, an image from before two changes of fleet gave a receipt with `fleet` 0. The reading was archived under 2.

**Cause.** The archive has one version for each log time, and the image's reading is logged again after the changes. `Life::fleet_of` goes back only for a sensor that was relabelled.

**Fix to try.** Carry the receipt's version with readings that are logged again, in the log and in the archive. Only `Life::fleet_of` should read it: a change to `Fleets` would make `ask` disagree with the answers.

**Test.** `known_issue_an_old_images_reading_is_archived_under_another_fleet_than_its_receipts`.

**Fixed in 0.6.0,** in that way. A batch that is offered again under another fleet ends with a `TakenUnder` record, which hubs and the archive carry as they do any other. So no format of the archive changed.

- A branch need not begin with a `Heard`, and the line's fleet at the branch's first log time may be a later one. Its segment's head had the fact all along. A stray takes it from the line at its parent's mark.
- The record counts its readings, since a copy may split a batch, and a gateway's readings may share its log time.
- `Life::fleet_of` takes it only if that version had the sensor under the same number. A reading that came to count in another stay keeps the fleet of its log time, and so do pending ones, which their receipt did not log.

`an_old_images_reading_keeps_the_fleet_of_its_receipt` replaces the test above, which looked at the fleet of the log time.

The outside check with only `image` and `clone` then held all 1,097 receipts to their fleet, in one run.
