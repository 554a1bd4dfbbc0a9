# Epochs: a restore without a whole vault says so

It replaces [Restored roots wait](restores-wait.md), and the gathering and merging of histories that several entries in `bugs/` patched.

## The problem

With [a vault](vault.md), a restore is a restart. The old way could have stayed for roots without one. But it promised what it could not keep: that no id, end, page or coverage changes. It fetched every hub's history, searched for the point at which two had parted, and merged them. Nothing counted until the last hub had linked, and nothing was answered until the last depot had reported.

## The decision

Such a restore is an *epoch*. It makes again what the root's own file has, counts at once, and gives no answer until an operator accepts that coverage has gone back. A hub that has more proves that by a signed block, keeps its history, and is named.

| Option | Outcome |
|---|---|
| Take a hub's history when it simply follows the roots' | It is a few lines, and would spare the operator a step. But the roots must then enter nothing until they have heard that hub, or merge, which is how the old code began |
| Take nothing from a hub that has more | A token that was revoked while the restored root was down would work until the operator had chosen. So its end is read for revocations, which conflict with nothing |
| Bar changes until most hubs have linked | Dropped. Branches and fingerprints already keep a reused version from being misread. Changes wait only while some hub is known to have more |
| Delete the witnesses | Kept, in ten lines: no token is taken until over half the roots or hubs have shown their revocations. That also ended the known issue in which one hub's word was enough |
| Defer all entries while a hub has more, so that its history still fits | A gap in the vault could then not be entered. Instead a restore with that history passes over the vault |

## An upgrade must not look like an epoch

A folder's log is replayed by the new release, which no longer makes every kind of entry that 0.5.0 did. Its history can then differ from the hubs', who would prove an epoch at each upgrade. So a state that came from a folder replaces a differing history of its own founding, once for each hub.
