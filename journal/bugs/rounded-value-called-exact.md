# The page called a rounded value exact

**How it showed.** A tester's share of 0.9996 was shown as "1 exact settled".

**Cause.** The page said "exact" whenever `low` was `high`, and showed three decimals.

**Fix.** A value with more decimals is shown with its interval rounded outward, "0.999 to 1", as `tiertrack answers` does.

**Test.** `a_value_that_has_to_be_rounded_is_not_called_exact`.
