# Three exports did not say what they lacked

**Found by** an outside test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| `export windows` gave a settled maximum of 4 while readings of 30 were pending | It read a source's losses, and not its `pending` | It names those |
| So it did for a query with `from`, after the warm depot had been closed | Only the guide said that such a depot is left out | It names each retired depot that was covered in the period |
| `export readings --url` said nothing of a lost disk, or of a stay at another depot | It asked a root about those, and that form has none | The depot's `/gaps` has `lost` and `elsewhere` |

A source does not say when it was retired, so the second remark is conditional. The row's `lacks` still does not name that depot.

**Tests.** Those of `readers/depots_log.rs`.
