# Swapping two conditions inside an aggregate erased its windows

**Found by** an outside test of edits to queries, in release 0.4.0. It needs no fault.

**How it showed.** A daily `sum(CASE WHEN kind = 'fridge' AND value > 8 …)` was saved with those two conditions swapped. Its three settled days went.

**Cause.** An edit is a rewording if what was compiled agrees. The `WHERE` and `avg(CONDITION)` were compared by meaning. Arithmetic came later, and fell into the arm that compares by `==`.
So did a `CASE` within a `WHERE`, and the argument of `mkt`.

**Fix.** Expressions get a normal form too, and each condition within one is compared by meaning. The operands of `+`, `*` and a comparison may be swapped. They are not regrouped,
since floating point would then round differently.

**A wrong guess.** The normal form alone seemed enough for an expression within a condition. But `count(CASE …)` compiles to a condition on an expression on a condition, and a factored form of the innermost
still differed. So two computed tests that compute alike are decided together.

**Test.** `a_condition_may_be_rearranged_wherever_it_stands` tries seven edits in seven places, three of which change the meaning.

**Cost.** None in formats. An edit compares a little more.
