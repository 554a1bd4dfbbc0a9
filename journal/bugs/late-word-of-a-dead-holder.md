# Word that had waited for budget kept a depot out, with no hub named

**How it showed.** The simulator found it, in seed 1798. A depot and its copy ran at once while the budget was spent, and then the depot restarted. It was still stale 30 s later, and its hub was no longer named as throttled.

**Cause.** The hub's word that both were running reached the root 20 s late. That kept the dead process's place for 10 s more, which is as long as a hub is named after it has waited.

**Fix.** The hub is named until that wait is over, as it is for a reset that is late. The word does not say how old it is, and to take it for older could give a running depot's place to its copy.

**Test.** `a_newcomer_is_still_waiting_after_late_word_that_the_holder_was_running`.

**Cost.** The depot is current no sooner. A hub can be named for some seconds longer.
