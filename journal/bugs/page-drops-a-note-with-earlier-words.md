# The page dropped a note that had the words of an earlier one

**Found by** a trial of the page in a browser, in release 0.4.0.

**How it showed.** Of "still warm", "called" and "still warm", two were kept, and the form closed as if all were.

**Cause.** The API takes the same words from the same token for a retry, which is what makes retries safe.

**Fix.** The page adds the time to such words before it queues them. Comparing only with the token's last note was the other way, but a retry that came after another note would then count twice, and the API promises otherwise.

**Test.** `words_that_are_written_again_are_another_note`.
