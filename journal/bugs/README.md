# Bugs

One file for each bug that was found in release 0.2.0 or later: how it showed, what caused it, how it was fixed,
which test shows it, and what the fix costs. The [known issues](../../docs/known-issues/README.md) are those that are still open.

Where an entry does not say who found its bug, that was the audit of release 0.2.0, or someone who was fixing or reviewing what the audit had found.

## What the fixes of 0.3.0 cost in formats

Many fixes need a new field or message. So the wire went from version 17 to 18, the roots' snapshot from 12 to 13, their log and protocol from 11 to 12, and a depot's note
from 6 to 7 and its totals from 4 to 5. Segments and archived objects are as they were.

- All of 0.2.0's files and backups load, and its hubs and depots are served. A config's digest leaves out the new fields, so that both releases agree on it.
- **An upgrade cannot be rolled back node by node, and the roots are upgraded together.** 0.2.0 promised both. Keeping that would have meant running without the fixes, and with a second copy of
  each mechanism, until every root had been upgraded. [The steps](../../docs/operations.md#from-020) take the control room away for a few seconds.
- A root replays its log after the upgrade, each from its own snapshot. So a command that 0.2.0 committed must still do just what it did, bugs and all. Such rules
  are kept under `State::is_replaying_older`, and `commands_of_the_last_release_are_replayed_to_the_same_state` holds them to recorded runs.
