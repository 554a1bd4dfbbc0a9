# Arithmetic and several aggregates need nothing new between nodes

**Status.** It stands.

**Problem.** Of fifteen questions that quality and finance really ask, ten were refused and three needed a trick. They wanted a limit plus a
margin, a time-weighted mean, a daily log of minimum, maximum and mean, the mean kinetic temperature, and a count of depots.

**Choice.** As with [rankings](richer-queries.md), hubs still merge only counts, sums and extremes. Only the options in bold were built, so the
reasons are arguments. [The cookbook](../docs/cookbook.md) has the questions, and its test runs them.

| Need | Options | What decided it |
|---|---|---|
| Arithmetic | A tree in place of [step functions](where-as-step-functions.md), or **a flat formula inside a step** | Steps find twins, and tell which sensors can never count. Labels are constants by then, so `value > max_c + 2` is still only steps. A flat list cannot make a depot recurse |
| Several aggregates | Cells with several numbers, or **one ordinary query for each part** | Allowances, moves and the wire stay as they are. The root holds a row's parts together, so it has one coverage |
| A ratio of two | Share its bound between them, or **track both exactly** | Its error has no limit as the divisor nears zero |
| `mkt` | Floats, one whole-number sum, or **five sums for bands of temperature** | A move must take a depot's part out exactly, which floats cannot. Rates span 56 powers of ten, which one sum cannot hold. One band runs from −88 to 97 °C, and the rest are nearly always empty |
| `count(DISTINCT …)` | HyperLogLog, or **a count for each text, with a relative bound** | A sketch cannot be subtracted, and does not settle. A relative bound tells zero from one, and lets a large count drift unreported |

**Rounding.** Each reading's result is rounded to 0.001, in a `WHERE` too. Otherwise `value - previous >= 0.1` would be
false for 0.3 after 0.2. It goes by the double's exact value. SQLite's own `round` differs for one in 180 of the doubles that are nearest to a half, so the
property tests give it an exact one. A term is held to 2^50 thousandths, so that sums of them cannot overflow.

**What is left.** A ratio costs as much as an exact query, whatever its bound. Rules have arithmetic, but no zone and so no `local_hour`.
