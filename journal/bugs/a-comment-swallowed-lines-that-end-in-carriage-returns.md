# A comment swallowed a body of line protocol whose lines end in carriage returns

**Found by** an outside test of clients and connectors. Such a body was answered 204, and nothing was logged.

**Cause.** Only a line feed ends a line, so the whole body was one comment.

**Fix.** A comment is rejected if a carriage return in it is followed by something that is no comment. That rejection names the cause, and so does that of any unreadable line with a carriage return inside it.
To take a carriage return for a line's end was ruled out: a script that leaves one after its value, before the timestamp, would have its readings dated on arrival.

**Test.** `a_body_whose_lines_end_in_carriage_returns_is_refused_though_it_starts_with_a_comment`.

**Cost.** None.
