# The inbox is a branch

**Status.** It stands. [Bugs since](bugs/by-decision.md#the-inbox-is-a-branch).

**Problem.** A depot that is cut off keeps the messages of sensors that it does not know. It then heard only the newest fleet, and guessed the rest: which mapping had been in force, and which of several stays a message
belonged to. Each review found another history that it got wrong, and two fixes were undone.

**Decision.** Leave nothing to guess.

- **The config has the past:** when each fleet was applied, the last 16 sets of mappings, and the series of each sensor that has moved in. The roots derive it from the catalog's changes, so the history's entries are as they were.
  The message by which a depot asked for those times is gone, and so is the race between its answer and live messages.
- **The inbox is read as a log that a linked depot would have written,** with each change heard at its time. Its readings are then offered as those of a clone or an old image are. That path already judges stays,
  owners, retirements and twins.

| Option | Outcome |
|---|---|
| More rules at admission | It was tried three times. Each was a second and cruder copy of the rules for offers |
| Put kept messages in the log | Hubs would have a copy. But on a shared broker every depot would send up every other site's messages |
| **A file of its own, read as a branch** | Chosen. A disk that is lost in the outage loses these, as it loses its other readings |

Live messages wait while the inbox is read, so that changed values stay in order. Kept readings without times are dated backwards from their arrival, so that a long queue does not run into the future.
The former mappings also name the filters that a lost disk has forgotten, which the depot now drops at its broker.

**Cost.** Up to 16 more sets of mappings in a config. A message from before those is not read, and raises `rejecting`.
