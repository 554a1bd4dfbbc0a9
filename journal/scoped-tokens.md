# A token for one customer

**Status.** It stands, as amended by [tokens of staff](tokens-of-staff.md). [Bugs since](bugs/by-decision.md#scoped-tokens).

**The problem.** A firm that stores goods for others could give a customer only a token that saw everyone's. The API has some forty routes, and gains more in each release.

| Option | Against it |
|---|---|
| Filter each reply's JSON on its way out | It must know every shape. Counts, pages, CSV and compressed streams would all be wrong |
| Filter a shared frame for each screen | Past windows, CSV and `/sources` do not use frames, and each screen would pass over the whole fleet's rows |
| A check in each handler | A new route leaks until somebody remembers |
| **Refuse by default, and narrow the snapshot** | Such screens share no frames |

`Viewer`, which every handler already took, refuses a limited token. A handler has to ask for a `ScopedViewer` by name. Answers are narrowed where the snapshot is taken, as views of a few depots are, so all that is made from it follows.
A token's depots and row numbers are worked out once for each version of the catalog, outside the state's lock.

A test asks every route in the OpenAPI documents of a root and a depot for another customer's things, all of which have one word in their names. It also lists the routes that do not give 403, so opening one is a deliberate act.

**Less plain leaks.** A place in a ranking tells of the others. A query's SQL may name a customer, and so may the name of a query in which the token has no rows. A depot's `silent` sensors, and the reasons for its alarms, name sensors.
A sensor keeps its name when it is relabelled, so its chart would have shown its last owner's readings.

**Left in.** A depot's hub and its losses are of the whole depot. A customer needs them to know how far to trust its rows. Its count of readings was left in too, and [later taken out](bugs/customer-sees-a-whole-depots-count-and-notes.md).
