# After an edit of a sliding query, its old alarm hid a new breach

**How it showed.** A tester let one fridge page and recover, and edited the query. In its first new window the row was 4, and then a second fridge read 25. Nobody was paged.

**Cause.** [The fix that keeps the alarm through an edit](edit-cleared-a-sliding-alarm.md) took the row to say nothing until that window had ended. So the alarm did not note that it had been inside its limit.

Reading found that a count with a lower limit still cleared after that window. It is not too low until it has filled, and that passed for being well.

**Fix.** Until its first window has ended, a row that is not past its limit clears nothing, but makes the next breach news. So does the time before that window, in which nothing is watched and one
fridge may recover while another warms. So does a count or sum that is short while it fills.

**Tests.** `the_old_alarm_of_an_edited_sliding_query_hides_no_new_breach` and `an_edited_sliding_count_that_is_still_too_low_does_not_clear_while_it_fills`.

**Cost.** A breach that lasts through the edit pages once more, as it does with tumbling windows. Nothing tells it from a new one.
