# `record` names another fleet than an old image's receipt

It is [open](../../docs/known-issues/wrong/record-can-name-another-fleet-than-an-old-images-receipt.md), and no fix has been tried.

**Found by** the outside check, with the faults `image` and `clone`.

**How it showed.** In the simulator, an image from before two changes of fleet gave a receipt with `fleet` 0. The reading was archived under 2.

**Cause.** The archive has one version for each log time, and the image's reading is logged again after the changes. `Life::fleet_of` goes back only for a sensor that was relabelled.

**Fix to try.** Carry the receipt's version with readings that are logged again, in the log and in the archive. Only `Life::fleet_of` should read it: a change to `Fleets` would make `ask` disagree with the answers.

**Test.** `known_issue_an_old_images_reading_is_archived_under_another_fleet_than_its_receipts`.
