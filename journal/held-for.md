# `for` and `previous` are rebuilt from the log, not saved

**Status.** It stands.

**Problem.** A depot that moves must tell its new hub exactly what it had told the old one, at an old cursor, perhaps
after a restart. So every value must be a pure function of the log. But "warm for 30 minutes" seems to need the start of
the warm run, which may be a year back.

**Choice.** The depot follows each sensor's readings backward until one is old enough or fails the condition. The start
of the run is never needed, because any reading in it that is old enough is proof. A `for` is at most a day, so the log
keeps each sensor's readings back to one that is a day older than its last.

**What decided it.** The method was chosen by argument. The rule for trimming came from a wrong answer in simulation
seed 542.

## Finding the run

Only the last option was built.

- We could save the start of each run in checkpoints. But a query that is added later has none, and the log would have
  to know about queries.
- We could replay the last `for` of log time. That is wrong for a sensor that is silent or late, whose run lies
  elsewhere in the log.
- We follow each sensor's chain of readings backward. Every replayed reading names the log time of the one before it, so
  stretches without that sensor are skipped.

**A wrong guess.** The design assumed that each sensor's last reading is enough for `latest`. It is not, if the `WHERE`
reads `previous`. The same backward walk fetches that.

## What trimming must keep

**A wrong answer.** At first a depot kept only what its current queries rested on. A `for` added later walked back into
trimmed log, took that for the start of the run, and missed the sensor (simulation seed 542, with a retention of 0).

- We could report "unknown" and hold the row. That is honest, but one silent sensor would hold it for ever.
- We could keep a summary in place of the readings. Running maxima serve `value > 8`, but no small summary serves every
  `WHERE`.
- We chose to keep a day of each sensor's readings, whatever the queries are. The evaluator got simpler, since it no
  longer has to renew its proofs.

New windows had the same hole if a clock was wrong, since the root's clock starts them and the depot's clock decided
what to trim. A depot now trims only what the root's clock also calls old, and the root refuses a windowed query once
its clock has gone back 12 hours.

**What it costs.** A `--retention` under a day acts as a day. A dead sensor holds back trimming until it is retired. We
chose a growing disk over a changing answer.

The test `any_path_to_a_time_gives_the_same_values` trims as far as allowed after every step, and rebuilds.
`a_query_added_over_a_trimmed_log_gives_the_same_values` covers the wrong answer, and `for` is also compared with its
definition written out in SQL. The simulation no longer leaves such queries out.
