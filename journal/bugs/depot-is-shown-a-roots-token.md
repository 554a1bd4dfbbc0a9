# A token that was sent to a depot was good at the roots

**Found by** reading the code. It was [called impossible to fix](what-a-thief-can-still-do.md#no-fix-is-possible), since depots must take administrators' tokens.

**How it showed.** `export readings`, `log send`, `excursions`, a depot's page and the demo all gave a depot the operator's own token. Whoever had that machine could then administer the network.

**Cause.** One text served in both places.

**Fix.** A token is a secret and a hash of it, and nodes keep the hash of that hash. Depots take the second part alone. Roots demand both.

| Option | Why not |
|---|---|
| Swap it at a root for one that is good at one depot | A depot's page is for when the roots are out of reach, and these commands are given only a depot's URL |
| Keep a second verifier with each token | Tokens are in the catalog's history, whose format is frozen |
| Have the client hash the token | A browser has no SHA-256 on a plain HTTP page, and a dishonest depot serves the page anyway. A person can cut off a part |

**Cost.** A command that is given `--url` first asks `/-/healthy`, with no token. `export readings`, pointed at a root, no longer names the sensor's depot: it would have had to show the whole token to whatever said that it was a root.

**What is left.** The part is good at every depot. A token from an earlier release has none, since only its hash was kept. A depot that poses as a root is shown the whole by a command that roots serve too, so the guides say to give it only the part.

**Tests.** `what_a_command_shows_a_depot_is_good_there_and_not_at_the_roots`, and those in `http/token.rs`.
