# A page that cannot look current when it is not

**Status.** It stands. [Bugs since](bugs/by-decision.md#control-room-page).

**Problem.** A stream of answers can end, can stop without ending (a paused root, or a black hole), or can keep arriving
late (a slow link). Only the first raises an error in a browser, and the screen's own clock may be wrong.

**Choice.** Each event carries the root's time. The page treats the least delay that it has seen on a connection as
zero, and calls itself live only while the newest event is under 2.5 s old by that measure. It redraws on its own timer,
twice a second, so it goes grey without any event to prompt it.

**What decided it.** One rule covers all three cases. With the root paused at full size, the warning appeared after
3.0 s. The rule has [since been changed](bugs/page-not-live.md), since it hid the delay of a link that was slow from the start.

## Drawing 1,500 depots

We expected to need a canvas. Plain elements, updated by Preact, were enough, and they give links and tooltips for free.
We measured `tiertrack up` on `generate --hubs 40` (about 7,100 rows), in headless Chromium on a busy 32-core machine.
Each view ran for 10 s, and the figures are from DevTools' `Performance.getMetrics` and the gaps between animation
frames.

| View | Main thread busy | Frames | Gap, p99 | Longest |
|---|---|---|---|---|
| Overview | 12% | 603 | 23 ms | 33 ms |
| Answers | 10% | 602 | 21 ms | 25 ms |
| Network | 12% | 603 | 23 ms | 32 ms |

The longest that we watched it was three minutes. Its charts keep their history in fixed rings, so it should not grow,
but we did not try a whole day.

## What only the screenshots showed

- "Oldest coverage" said 0.6 s beside hubs at 1.6 s. It was sampled every 2 s, in step with the reports, and so always
  at a favourable moment. It now keeps the worst value of each step.
- Drawing the alarm's limit across a chart flattened a band of 5,000 pallets into a line, because the limit was 570,000
  away.
- Traffic read 2.36% a few seconds after start-up, because the root averaged over the time since it began. The limit is
  on a whole minute, and now so is the figure.

**Testing it.** Playwright would put Node and a download into `./test`. The tests need only to open a page, type and
read text, so they speak to Chromium's DevTools pipe directly, in about 120 lines.
