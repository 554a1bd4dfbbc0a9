# Going back to 0.5.0 lost tokens that had been confirmed

**Found by** an outside test of the operator's tools.

**How it showed.** With the way back open, a token that ends, one with the role `audit` and one for two sites were made. After going back, each got 401.

**Cause.** Only changes of the catalog were checked against the way back. Those tokens are written so that 0.5.0 passes over them, which keeps it from stopping and loses them.

**Fix.** They get 503 while the way back to 0.4.0 or 0.5.0 is open.

**Cost.** They wait for the first depot's report, or `migrate --no-going-back`.

**Test.** `a_token_that_release_0_5_would_pass_over_waits_too`.
