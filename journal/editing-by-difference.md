# Editing a fleet by its difference

**Status.** It stands.

**Problem.** `fleet apply` sent the whole fleet, and at twenty times Coldway the roots refused that as too large. Nothing wrote the running fleet out, so an old folder silently undid whatever had been applied since.

## Who finds the difference

We built only the last of these.

| Option | For | Against |
|---|---|---|
| The roots, from a whole fleet that is sent in parts | Any client can do it | Hundreds of megabytes and a pass over the fleet at the roots, for one row |
| The client, against a copy in the folder | No download | It fails for a folder that was not exported, or that another system writes |
| The client, from a digest of each depot | A download that follows the change | A second definition of "the same row", which must agree with the first on padding, defaults and dropped columns |
| **The client, from a copy of the catalog** | The code that applies a fleet also finds the difference, and writes the export | The copy is as large as the catalog, and the command must be of the roots' release |

The difference goes as `PATCH /api/v1/fleet`, on condition that the version is still the copy's. A program that knows what changed can send that itself, and skip the copy.
A property test holds that a difference makes the same catalog as the whole fleet. The simulation and `bench chaos`, with `corrections`, send every other change that way.

## Which folders are too old

Refusing every folder from before any change would stop two people from editing different depots. A copy of the exported rows would allow that, but double the folder.
The history already says what each version touched. So `exported.toml` has only versions, and a folder is refused if a row that it would change has changed since.
Applying moves those versions on, so a folder's own edits never count against it. A folder that was not exported is applied as before.

## Figures

For 1,000 sensors from all over the fleet, [measured as founding was](founding-a-national-fleet.md#figures).

| s | Twenty times Coldway | National |
|---|---|---|
| `PATCH` | 1.28, 1.29, 1.56 | 2.4 |
| `fleet apply` | 4.2, 4.4, 4.3 | 25 |
| `fleet export` | 1.0 | 5.2 |

**Both miss the target of 1 s.** Most of `fleet apply` is the client reading and comparing 7 million rows. [The roots' part](cost-follows-the-change.md) is compiling the touched depots, twice.
