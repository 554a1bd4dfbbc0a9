# A period of `5M` was five months

**Found by** an outside test of fleets as people type them, in release 0.4.0. It needs no fault.

**How it showed.** A sheet in capitals gave a fridge the period `1M`. `check` said "ok", and the fridge could be dead for two months before it was silent.

**Cause.** The library that reads lengths takes `M` for months. `1H` and `5MIN` were refused, so nothing suggested that this one was not. `maintenance add --for 30M` held pages for 30 months in the same way.

| Option | Against |
|---|---|
| Read `M` as minutes | Someone who knows the library means months. Stored fleets would change their meaning when a history is replayed |
| Refuse it wherever a length is read | A history or a root's log that has one could no longer be replayed |
| **Refuse it only where a person gives it** | One more place that checks a fleet |

**Fix.** `query/slips.rs` holds what can be read and nobody means. Folders, the trial before a change is committed, and options ask it. Nothing that replays does.
A retention and a certificate's life still take `M`: months are likely there, and the longer reading loses nothing.

**Tests.** `a_capital_m_is_taken_for_neither_minutes_nor_months`, and `a_folder_names_the_line_of_each_slip`.

**Cost.** A folder with `5M` is refused until it is corrected. The changelog says so.
