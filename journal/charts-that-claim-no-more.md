# Charts and figures that claim no more than is known

**Status.** It stands.

A new user found three figures that looked true and were not.

## A row's last day

The root sampled each row every ten minutes, and the page joined the samples with a solid band. After an outage it showed 69 to 73, across an alarm's limit, where the truth was 64 to 68.

| Option | For | Against |
|---|---|---|
| Draw each sample as a mark, and join nothing | It costs nothing, and is true | An outage or a breach between two samples still leaves no trace |
| Follow every commit | Misses nothing | Rows are made when asked for. This would make every row at every report, under the state's lock |
| **Look on every beat, and keep each step's least and greatest** | As fine as the page's own record | A brief outage turns a whole step amber |

With 488 depots and 300 queries (2,956 rows), a look took 2.7 ms at best, 5.0 ms at the median and 22 ms at worst, over 67 looks. That was a development build on a 32-core machine
with a load of 75. It is a quarter of one percent of a core, and the root rests for 30 times as long as a look took. A sample grew from 16 to 20 bytes.

The first picture at that size showed what we had missed. A new network's rows are zero for a moment, and a step that holds all that it saw then ran from 0 to 184,000, which flattened the
rest of the chart. The old wait of 20 s before the first look had been dropped as needless, and is back.

Charts of windows no longer use this record. A late reading amends a window and not what it showed at the time, so the two could disagree. They go back 10,000 rows instead, which is less than a day for
short windows with many groups.

## A sensor's chart

It was fetched once, and showed −5 °C under the word "Live" while the freezer read −16. Fetching all 240 points again every few seconds would spend a depot's cellular data for as long as a tab is open. Every request
now uses one grid of steps, so the page asks only from its newest point on: two or three points, against 240. All of it is fetched every thirtieth time, for readings that came late.

Only a screenshot showed that this chart had the same fault as the row's. Its band sloped from one step's range to the next, and so left out readings of both. Each step is now level.

## A new sliding row

It said "0 exact, current" of a day that it did not cover. The page and the command line now say from when it covers. For `/metrics` we weighed leaving its series out until it is whole. That is the plainest, but a
Prometheus rule on it would be blind for a day after each edit, with no sign. So the series stays, with the label `partial_since`. It is left out only before the first window, when it covers no time at all.

## Searching

Unicode case and `column=value` kept the search of 19,500 sensors at 10 to 20 ms, the best of seven on that machine, since text in ASCII is compared in place. Keys were dropped because the box's text came from the
address, which changes only after the key's event. A redraw in between put the old text back. The address is now replaced at once.
