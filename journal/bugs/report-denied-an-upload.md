# A report denied an upload that was not archived yet

**Found by** a trial as a new user. Two days were uploaded, and a report of one of them said "The depot logged nothing from it at that time", above that upload's excursion.

**Cause.** The archive knows how far it has a log, by log time. It took that for the readings' own times, which it is not for an upload.

| Option | Why not |
|---|---|
| Wait until the archive has all that the root covers | Right, but a live depot is always up to a minute ahead, so every report would wait, and for good if the store is down |
| Call every gap "perhaps not archived" | True, and says nothing |
| Compare each sensor's newest reading with the archive's | One request for a whole depot, but blind to a backlog behind live readings |
| **Ask the root for the sensor's history within each gap** | Chosen. Any reading there is one that the archive lacks. A sensor with no gap costs nothing |

It asks at most eight times for a sensor, about the longest gaps first, since each question crosses a paid link. For the rest, and with no root, the section says how far the archive has the log. `record` asks about its three longest waits.

**Left.** An upload that only fills in between archived readings leaves no gap, and is not noticed until it is archived. `ask`, `rules test` and `export parquet` do not ask.

**Test.** `every_reader_names_an_upload_that_is_not_archived_yet`.

**In 0.6.0** `ask`, `rules test` and `export parquet` ask too. The scan keeps each sensor's longest wait, and they ask about the 16 longest that are over twice the sensor's period, side by side. A fleet with no gap costs nothing.
To ask about every sensor would cross every paid link for each question, and to warn always would teach people to skip the warning.
