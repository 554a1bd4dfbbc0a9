# Serving the archive to customers

**Status.** It stands.

An outside test as a new user found that a customer or an auditor could get no record without the archive's own keys and a command line.
The three commands already knew what each result lacks. What they lacked was a notion of who is asking, and any bound on what a question costs.

## The options

Only the chosen column was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a request is held to its limits | A process for each, under `RLIMIT_DATA` and a deadline | Tasks in one process: a scan has no point at which it can be stopped or charged, and one allocation that fails would end every request |
| How a reply is sent | Whole, from a file with no name | Streamed: what a record lacks is known only at its end, after the status has gone |
| Where a token's labels apply | To the labels that each reading was logged under, beside the SQL | Added to the SQL's `WHERE`: `previous` would still be the former owner's value, in any query that is not grouped by that label |
| Who checks a token | A root, at each request, and again after any wait | A cache: a revoked token would read on |
| Readings whose labels the archive cannot yet tell | 409 for a token with labels, even with `partial=true` | Leaving them out: after roots are founded anew, a number can mean other labels, so the doubt is wider than the readings that have no description |
| How the page reaches it | Directly, with the reader's origin in the page's policy | Through a root: a year's record would pass through the machines that keep the answers |
| Its own token under `up` | The first administrator's | Making a `view` token at start-up would add to every network's tokens and audit log, and take a name that someone may use |

A request's parameters become the words of its command, and the same parser reads both. Only listed parameters pass, since `report` also has options that name files.

## What we found on the way

- **A move divides no report,** so a sensor's two depots were one set of labels. A token for one depot would have seen the other's readings. A report for such a token is now divided by moves too.
- **The tutorial takes the first URL in `nodes.json` for the root's, and the last for the depot's.** A `reader` before or after `nodes` would break one of them. It comes first, with its `command` ahead of its `http`, and that command names a root.
- **A process that is refused memory can hang** and not end. The test of the limit waited 30 s for a reply. With `RUST_BACKTRACE` set, the failure itself asks for memory. A job now has no backtraces, and aborts at any panic.

## Speed

[The benchmark](../BENCHMARKS.md#the-reader) came last, and should have come first. A year of one sensor is three times its decoding. A month of 1,200 sensors did not end in 120 s, where decoding takes 0.65 s.

The cause is from reading the code, and was not profiled. A report takes one sensor at a time, and decodes each block up to that sensor. A block has about 200 sensors' days, so each is decoded about 100 times over.
Each sensor also reads the log order of its first days, and asks the root for its excursions and its gaps. The command has always done so.
The plan is to feed reports from the scanner that `ask` uses, which decodes each block once and takes 3.5 s for the same month, and to ask for a depot's excursions once.

## Late readings

The outside check found the reader calling a period whole while late readings of it had counted and were not archived. Three ways in are closed: a depot that cannot be asked, an archive with no fleet yet, and a root that fails during a request.
The rest was open in 0.6.0, and [the plan below has since been built](what-a-record-lacks.md), with changes.

| Option | Why not |
|---|---|
| Wait until the archive has all that had counted when the request came | It is exact, and every request would take 10 to 80 s |
| 409 whenever `archived_to` is behind `covered_to` | It always is |
| A cursor gives the oldest time that was logged past `archived_to` | In a fleet with 5% of readings up to 30 days late, that changes with most reports, and every month would be in doubt |
| **The plan:** ask each hub whether its copy past `archived_to` has readings of these sensors and times, and have it store those at once | It is exact and uses no depot's link. It needs a new message, and came too late for this release |

## Not built

A site that is offline does not yet show its last values from its hub's copy. The reader is a module of the program and no crate, since the commands that it shares are.
