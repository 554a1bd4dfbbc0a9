# Review of kept messages, frames, `unless` and joined files

A model's review of 1a5cd93d, e93e0f94, b36b8416 and ae306359, on real processes. Each numbered find showed at least twice, and not with its trigger left out. A regression passes on b766deea.
Unless stated, d1 and d2 share a Mosquitto, and d1 is cut off.

## Finds

### 1. One busy device that the depot lacks holds back all its MQTT readings (regression)

**Steps.** There is no fault. A device with no sensor sends 1,600 messages a second without times, for 50 s, and a fridge sends five. The broker queues 5,000.
**202 or 203 of the fridge's 250 are logged**, dated up to 4.8 s late. Before, all were, within 32 ms. The same load from four devices does no harm.

**Cause.** `keep_pace` now sleeps for kept readings too, and that holds every topic. The journal's cost speaks only of the unused field's own messages.

**Fix to try.** Do not sleep for strangers. Cap their lead, and space them at admission, where only the sensors that have come pay. Or pace them only while the roots do not hear the depot.

### 2. One sensor's wait gives another's kept readings to its next owner (regression)

**Steps.** Move `a` and `b` to d1, `a` for acme, and have both read. Move `a` back for zed, and retire `b`. Add `b` again. Mend d1. **Acme's reading counts at d2, for zed.** If `b` is not added again, it is right.
In a trial of all 243 histories of five placements at once, 12 were mended and about 40 went newly wrong.

**Cause,** by the code. While one reading is in doubt, `Files::waiting` holds back all, and `try_to_admit` still tells `note_kept_logged` that every move's have been logged. The move away is dealt with first.

**Fix to try.** Hold back only the sensor that is in doubt, and leave it out of what is noted.

### 3. A value that was rejected under its old name is denied to the new one (regression)

**Steps.** A probe sends 45 for 4.5, outside its valid range. Rename it and give it `scale = 0.1`. Publish five messages, and mend d1. **None counts under either name.** Before, all five did, as they do with the link up.

**Cause.** `judged` has what intake rejected too, and its places are now denied.

**Fix to try.** Take a broker's rejected readings out of `judged`.

### 4. `unless = 1.1` passes over the tag `1.10` (regression)

**Steps.** With `unless = { "tags.channel" = 1.1 }`, send `channel=1.10`. It gets 204, and is not logged.

**Cause.** `is_alike` parses the message's text if the mark is a float.

**Fix to try.** Compare text in a message as text, with a whole float's mark spelt both ways.

### 5. A sensor that is added and moved away in one outage takes its kept readings along

**Steps.** Add `a` at d1 for acme, and have it read. Move it to d2 for zed. Mend d1. The reading counts at d2, for zed. The known issue says that this takes a retirement and a second addition too. It does not.

**Cause.** Not traced. It is probably that of 2: the readings wait for the addition's time, and the move away does not wait for them.

### 6. A reading with a time counts at both depots

**Steps.** Move `a` to d1, to d2 and to d1, with a reading in each stay. Retire it, and mend d1. The second reading counts at both. Without the retirement it counts once. The cause was not traced.

## Smaller, and seen once

- `check` still passes a second header that comes straight after the first, one that starts with a label column and shares none with the first (`zone,depot,hub` below `depot,hub,region`), and one with `depot.`, which a first header may have. None is a regression.
- A request that b766deea kept under a key, and that is sent again after an upgrade to this code, counts its kept reading twice, since the id has changed. 0.4.0 has no such files.
- Equal uplinks with no count, 15 s apart, lose three in their first minute and none later. The journal gives that cost.
- A reading counted for its sensor's next owner at d1, in one history where b766deea was right in one run of two: present, retired, added again and moved away.
- d2 still had 18 or 30 readings pending over a minute after each trial of all histories, with b766deea too. Why was not looked into.

## What held

- The scripts that first showed the fixed bugs pass: `unless`, the joined file, resent changes, frame zero, a returning sensor's changes, and both long queues, one with a restart and with a key.
- Of 14 bodies with carriage returns, none was answered 204 with a reading missing, and none that was taken before is now refused, but for the swallowed ones.
- A second header is refused behind a byte order mark or in quotes, and passed over if it is the same.
- With two values under each time, all 243 histories count alike before and after ae306359. None lost or doubled a reading.
- The file of kept messages that b766deea wrote is read.

## Verdicts

The tests were read, and not run.

- The two tests that were turned round keep their assertions. The unit tests of `strangers` only follow signatures. All are as strict as before.
- The deleted issue of renames is fixed for its two cases, and those tests show it. Find 3 is a new way to the same loss. What the journal says is left, for the depot's own JSON, has no known issue or test.
- The issue of the next owner was **narrowed too far**: see 2 and 5.
- `a_long_queue_that_is_kept_for_an_unknown_sensor_is_taken_no_faster_than_it_can_be_dated` passes without its fix on any machine that needs over 6 s for its 18,000 messages. It also demands the sleep that causes find 1.
- The four tests of b36b8416 each expect the message of their own last assertion, and match their issues.

## Not tried

A kill between logging and keeping, which ae306359 reorders. Excursions among an earlier stay's kept readings. A restore while the depot waits for an addition's time. Whether the wait of find 2 also doubles readings without times, or lets a live message cost another sensor its kept changes.
