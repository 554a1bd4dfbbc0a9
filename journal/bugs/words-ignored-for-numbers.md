# `words` were ignored for a number

**Found by** a review of the mappings.

**How it showed.** With `words = { "1" = 0 }`, a bare `1` was logged as 1, so an inverted door read the wrong way.

**Cause.** A bare `1` parses as a JSON number, and words were tried only on texts.

**Fix.** A word that is a number stands for that number, however it is written.

**Cost.** None.

**Tests.** `a_word_may_be_a_number`.
