# Upgrading a root's folder from 0.4.0

**Status.** It stands.

**The problem.** Fixes need new fields in the roots' state, so its format rises, and a root's folder must be converted. It holds a snapshot and up to 4,000 entries after it.

**The choice.** Every entry is applied again, reports included, and the roots then wait for any depot that a report claimed to be further.

| Option | For | Against |
|---|---|---|
| [Leave out the reports](migrating-a-folder.md), as for 0.3.0 | It exists | That route has three bugs of its own, and refuses a folder in which a depot was reset or retired. In 0.4.0 hubs also bring releases and depots' notes, which nobody sends twice. Answers get 503 until the last depot is upgraded |
| Keep 0.4.0's state machine, to replay with | Exact | 18,000 lines that exist only for old folders |
| **Replay all with the present machine** | It loses nothing, and waits for nobody | Old commands must go on meaning what they meant |

What makes the last safe is that the state takes a report only as the next of its generation. If a later change makes the machine part from 0.4.0's, reports become void, and are not misread. The wait then
keeps coverage from moving back. So new behaviour that changes cohorts, generations or the catalog's versions goes behind a new field or variant, which old commands lack.

## What was not raised

Hubs and the archive keep records, the history's entries and depots' totals as they were written. A depot that loses its disk just after the upgrade fetches totals of 0.4.0, and would ignore them under a new
number. So those three keep their formats, and `migrate/frozen.rs` fails if one changes other than by a new last variant. An entry of the history holds the whole catalog, which freezes that too.
The guide had not said so. To change the totals, convert them where they are fetched and where a hub reads them, and not only as a depot starts.
