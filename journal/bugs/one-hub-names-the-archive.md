# One hub could choose the network's archive

**Found by** reading the code. It was [called impossible to fix](what-a-thief-can-still-do.md#no-fix-is-possible), for the sake of older command lines.

**How it showed.** In a network with no archive, a stolen hub offered one. The others took it to be down, so no log was trimmed. Of two honest hubs, the one with a mistyped URL won if it stored first.

**Cause.** The roots took the first offer that nobody had opposed in 20 s.

**Fix.** Roots take `--archive` too, and `up` and `deploy` give it. One hub's offer is enough only at a URL that a root names. Any other takes most of the hubs.
Most hubs alone would have left a new network of two with no archive while one was down. The URL alone would have broken every command line that gives it only to hubs.

**Cost.** An offer has its URL. With no `--archive` at the roots, a new network archives nothing until most hubs have had something to store.

**What is left.** A thief knows the URL. So in the minute before a new archive has its id he can offer a false one, if no honest hubs agree first. The roots never read the store, so they cannot tell.

**Tests.** `an_archive_that_no_root_names_takes_most_hubs` and `of_two_hubs_the_one_with_a_mistyped_archive_does_not_win_by_storing_first`.
