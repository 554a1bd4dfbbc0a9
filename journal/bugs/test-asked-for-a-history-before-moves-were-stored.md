# A test asked restored roots for a history too soon

**Found by** the full run of the tests at ad48eb02, under load. It had passed twice before.

**How it showed.** `a_move_that_is_applied_again_before_restored_roots_have_a_hub_leaves_a_history_whole` got `incomplete`, under 2 s after the hubs had linked.

**Cause.** By the code, the test's. Restored roots doubt a moved sensor's history until a hub has stored their moves. The test waited only for a depot's `archived_to`, and nothing puts those two in order.

**Fix.** It waits for the doubt to end. The old depot stays dead, so the bug that it guards against would still fail it.
