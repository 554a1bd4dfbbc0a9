# A moment of read errors made a depot give up a log that was whole

**Found by** an outside test of disk faults, with strace. Reads of a segment and its mirror failed for 0.03 s, and 100 of 110 acknowledged readings were listed as lost.
In a second test two failed reads of a branch dropped 50 of 70, with nothing listed. In a third, one failed read at a start forgot every `Idempotency-Key`.

**Cause.** Two `EIO`s in a row were "a bad sector", and a file with one "had no bytes". A mirror, a copy, `length`, `totals` or a side file that could not be read was absent, whatever the
error. Recovery then deleted the mirror and the copy, since they "could not make it good". The test disk failed only writes, so no test had ever run that code.

**Fix.** A failed read is `Unreadable`, which is not `Damage`, and every reader passes it on. Only `NotFound` is absence. A start waits for the file. The depot also took
a failed read for "no saved totals", "nothing heard in that gap", "nothing pending at this break" and "has readings", and now fails that step and tries again.

| For a sector that stays bad | Verdict |
|---|---|
| Give up after more tries, or after a minute | No time tells a bad sector from a slow reset of a controller, and the price of a wrong guess is the same |
| Set it aside, and read it again at each start | The loss is listed meanwhile, and later readings get their `previous` without it. Neither can be taken back |
| Always wait | One bad sector would stop a depot that has a good copy |
| **Use a mirror or copy that is shown to be whole, and otherwise wait** | Chosen |

**Cost.** After a reboot nothing shows that a mirror is whole. So a lasting bad sector in the last segment then keeps the depot from starting until an operator renames the file, and so does one in `note`, `length` or a side file. The log says which, and how.

**On the way.** A first version replaced a segment each time that it could not be read. The depot tries again at once when the log says that it has recovered, so a disk that cannot read what
it has just written would have kept it in a loop. Each segment is now replaced once in a run. Setting a missing segment aside also wrote an empty file over the one that an operator had just renamed.

**Tests.** `reads_that_fail_for_a_moment_change_nothing_even_beside_real_damage` fails 1, 2, 5 and 30 reads from every read of a start, a scan, a rebase and an offer, on eight folders. The rest of `read_errors.rs` has lasting errors.
`reads_that_fail_at_a_depot_change_nothing_that_it_reports` and `a_second_break_keeps_what_was_pending_whichever_read_fails` do the like in the simulator, and `a_file_that_cannot_be_read_for_a_while_is_not_taken_for_empty` for side files.
