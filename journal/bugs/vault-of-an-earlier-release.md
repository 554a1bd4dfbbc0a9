# A later release could read neither the vault nor a log that had loaded it

**Found by** raising the formats' versions after release 0.6.0, and by recording that release's logs. No release had it.

**How it showed.** Every object of the vault was refused for its format, which would have stopped each upgrade by a backup. And a root's log from just after a restore replayed, with no error, to the backup's state and not the vault's.

**Cause.** Release 0.6.0 was the first with a vault. A loaded state goes through the log as opaque parts, and one that could not be read was passed over.

**Fix.** Objects of 0.6.0 are read by its shapes. The state follows that release's rules for its commands, and ends them at the first later object, where the roots did. A replay of a folder gathers the parts, and converts the state in them.

**Test.** `every_recorded_log_replays_to_the_same_cursors_answers_excursions_and_notes`, with `logs/0.6.0`.

**Cost.** None.
