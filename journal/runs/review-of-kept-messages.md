# Review of kept messages, pages and the judges of backlogs

A model's review of 7e3b33c5, 83709fec, 3762cfff, 0a132954, ca6ab995 and f9fb67e5, and of the judges in b68fab34, 03962133 and a544f563.
Each find showed at least twice on real processes, and not with its trigger left out. The fixes have not been tried. "Before" is 8d167962.

## Finds

### 1. A rename with a conversion counts each kept message twice (regression)

**Steps.** Cut a depot off. In one change, rename `old` to `new` and give it an `offset` or `fahrenheit`. Send six messages that also have an unused field, by webhook or MQTT, and mend the link. The exact count is 12. Before, it was 6.
A value also counts twice if its path goes to a new sensor, while the old sensor gets another path.

**Cause.** `read_again` in `strangers/message.rs` knows a rename only by an equal value.

**Fix to try.** Keep the path that each judged value came from, and go by that.

### 2. A new sensor's kept reading is dropped if it equals a retired sensor's (the false excursion is a regression)

**Steps.** Cut a depot off. In one change, retire the door on `in1` and add one on `in2`. Send `in1` as 0, and `in2` as 1, 0, 1, 0, 1, 0 over 8 s. Only the ones count, and nothing is raised for the rest.
A rule with `for = "5s"` lists an open excursion for a door that is shut. Before, none of the six counted, and nothing was listed.

**Cause.** `read_again` in `strangers/message.rs` takes any equal value for a rename, whatever its path.

**Fix to try.** Go by the path.

### 3. `too_late` is raised though nothing is late (regression)

**Steps.** Start a network 5 s into a window, with `count(*)`, `every` and `over` of 10 s, and an alarm below 15. Two sensors read once a second. `too_late` says that readings came late. The guide has that warning stand for an hour. Before, it was not raised.

**Cause,** by the code. `missed_breach` in `alarms/expired.rs` works out the row at each usual end of a window. The first window is short of readings, and no alarm has stood for it.

**Fix to try.** Pass over a row that begins before its query or its sensors.

### 4. Kept readings count as the next owner's (a gap in the fix)

**Steps.** Cut a depot off. Add a logger as acme's, and send six readings. Retire it, and a second later add it as bolt's. All six count as bolt's, as they did before. In one run without that second they were acme's, which was not traced.

**Cause,** by the code. `ingest_kept` in `for_gateways.rs` takes the first number of the name's last stay.

**Fix to try.** Take the stay whose addition or move admitted the reading.

## What held

- A plain rename counted once, by webhook and by MQTT.
- Two sensors were added at a cut-off depot with a broker, which was then closed. After a restore and a restart, all 18 readings counted.
- A sensor that was added or moved, and then relabelled, had its first labels. Readings outlasted a later mapping that no longer read them.
- After a maintenance, only the excursion that had outlasted it asked for a new note, also after a restore. The same words answered it.
- A freezer that stayed warm through a boot with a slow clock kept one excursion, with its note.

Older keys, frames, undated kept readings, 83709fec and 3762cfff were only read, and 83709fec only in part. Of b68fab34, only the tests and guides were read.

## Changed tests and judges

These verdicts are from reading. No test or seed was run.

| Change | Verdict |
|---|---|
| `judge_belated` | **Too weak.** It demands only that the first reading meet the condition, and that there be an end. It does not check that the run lasted its `for`, or its end, its extremes or a second listing. The roots' own `is_belated` takes an excursion from the strict judge, and this judge demands none. The case in `moved_runs.rs` is stricter |
| The issue of a held depot's `unlisted` is deleted | Accepted. Its assertion is as it was, and backlogs have a new test. The turned test deletes the overload before it waits for the listing, so it does not show one under a lasting overload |
| Six seeds are expected under the issue of three quarters | Accepted, since they are named where an excuse had hidden them. But 50% is not "a little below". `expected.rs` has 1798 three times and 1911 twice |
| Three excuses leave the seeds; `tolerated` in cases; `held_up`; `starvation.rs` | Accepted, and stricter. Starvation's patience grows with any hub's largest message, as the guide says |
| The issues of short backlogs and new sliding rows are narrowed | Accepted. Each has a turned test, and still has a failing one |
| The known issue of 78% tries ten sizes | Accepted. It only shows an open bug |
| The issue of a sliding mean is deleted | Accepted, with a turned test. But see find 3 |
| The judge of pages lets no later maintenance hold an ended excursion | Accepted |
| The property test demands a note since the last maintenance | Accepted. The old one contradicted the guide, and the new one goes by its own story |
| `await_ready` in the known issue of a revoked token | Accepted |
