# A column that came back in other capitals gave an owner the former's past

**Found by** an outside test of records and tokens, in release 0.6.0.

**How it showed.** `customer` was dropped, and came back as `Customer` with another owner. That was no relabel.

**Cause.** A number's dropped texts were put back by exact name. Tokens and queries ignore case.

**Fix.** They are put back whatever the case.

**Test.** The fourth story of `owners::the_judge_finds_each_leak_of_release_0_6`.

**Cost.** None.
