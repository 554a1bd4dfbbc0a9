# A depot answered 429 after it had logged a batch

**How it showed.** While two slow uploads held most of a depot's memory for requests, a batch with one good reading and many bad items was logged, and answered 429. A 4xx promises that nothing changed.

**The cause.** Room for the receipt is asked for after the batch is logged, since only then is its size known.

**The fix.** If anything was logged, that refusal is a 503, after which a sender repeats the batch and is told of duplicates.

**Test.** `a_batch_that_was_logged_is_not_answered_429_when_its_receipt_does_not_fit`.

**Cost.** None.

**Found in review.** A webhook's readings may have no time, and would count twice if they were sent again. Such a batch was at first answered 200, with only its first 32
rejections. Now room for its longest receipt is asked for before it is logged, so a busy depot may answer 429 to one of over 170 readings. The test is
`a_batch_that_would_count_twice_has_room_for_its_whole_receipt_or_is_refused_before_it_is_logged`.
