# A retired depot's last readings were never archived

**How it showed.** A depot was retired while the archive was away. 41 of its readings counted and the archive had 3, though
the depot stayed up and the archive came back. With a working archive the same happened to its last 10 to 80 s.

**Cause.** A depot sent pieces only within a session, and a retired one has none.

**Fix.** When a root tells a hub that a depot is retired, and its cursor is further than its `archived_to`, it sends that cursor
too. If the cursor is a place in the depot's log, the depot sends its pieces up to there, with no session. The hub tells the root
how far it has stored them, so the retired source's `archived_to` reaches its `covered_to`.

**Test.** `a_retired_depot_archives_all_that_was_covered`.

**Cost.** Three new messages. A retired depot's key can write to the archive until it has sent what it owed, or is revoked.
