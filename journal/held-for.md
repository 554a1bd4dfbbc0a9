# `for` and `previous` are rebuilt from the log, not saved

**Problem.** A depot that moves must tell its new hub exactly what it had told the old one, at an old cursor, perhaps
after a restart. So every value must be a pure function of the log. "Warm for 30 minutes" seems to need the start of
the run, which may be a year back.

**Options.** Only the last was built.
- Save run starts in checkpoints. A query added later has none, and the log would have to know about queries.
- Replay the last `for` of log time. Wrong for a sensor that is silent or late, whose run lies elsewhere in the log.
- Follow each sensor's chain of readings backward until one is old enough or fails. Every replayed reading names the log
  time of the one before, so stretches without it are skipped.

The start is never needed: any reading in the run that is old enough is proof.

**A wrong guess.** The design assumed that a log's tip, each sensor's last reading, is enough for `latest`. It is not if
the `WHERE` reads `previous`. The same backward walk fetches that.

**A wrong answer.** At first a depot kept only what its current queries rested on. A `for` added later walked back into
trimmed log, took that for the start of the run, and missed the sensor (simulation seed 542, with a retention of 0).
- Report "unknown" and hold the row. Honest, but one silent sensor would hold it for ever.
- Keep a summary in place of the readings. Running maxima serve `value > 8`, but no small summary serves any `WHERE`.
- **Chosen:** `for` is at most a day, so keep each sensor's readings back to one a day older than its last, whatever the
  queries are (`trimming.rs`). The evaluator got simpler, since it no longer has to renew its proofs.

New windows had the same hole if a clock was wrong, since the root's clock starts them and the depot's trimmed. A depot now
trims only what the root's clock also calls old, and the root refuses a windowed query once its clock has gone back 12 hours.

**What it costs.** A `--retention` under a day acts as a day. A dead sensor holds back trimming until it is retired. We
chose a growing disk over a changing answer.

**Checked** by `any_path_to_a_time_gives_the_same_values`, which trims as far as allowed after every step and rebuilds,
by `a_query_added_over_a_trimmed_log_gives_the_same_values`, and against `for` written out in SQL. The simulation no longer
leaves such queries out.
