# A `send` token can fill a depot's disk, and grow the archive without bound

It is [open](../../docs/known-issues/theft/a-send-token-can-fill-a-disk-and-grow-the-archive.md), and no fix has been tried.

**Found by** a review of SECURITY.md, which stated it with no known issue.

**How it showed.** In the simulator one sensor sends 120,000 readings in two minutes, and all are kept.

**Cause.** A logger may upload months of memory at once, so intake has no limit of rate.

**Fix to try.** Limit a sensor's readings for each hour of their own time, which an honest upload does not exceed. A thief could still fill the years since 2000, so a token needs a daily limit too.

**Test.** `known_issue_nothing_bounds_what_a_send_token_can_log`.
