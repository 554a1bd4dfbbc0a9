# A node with a damaged TLS file looked ready

**How it showed.** Of 42 flipped bits in a depot's files, five left it ready but cut off. Flips in a root's issuer made joins
fail, and nothing else showed it.

**Cause.** The files were parsed, but never checked against each other.

**Fix.** Whenever it loads them, a node checks its own chain against its authorities, and a root signs a certificate and checks
that. If either fails, the log and `/-/ready` name the files. The node keeps running, so a depot still logs readings, and it is
ready again as soon as the file is mended.

At first a file that could not be parsed still stopped the start, so one flipped bit had a depot refuse every reading. Such a node now starts
with a made-up key that nobody accepts, and trusts nobody, until the files can be read. One that is running keeps its old key, and says that it is
not ready. Files that are missing, or are another node's and intact, are a mistake in setting it up, and still stop it.

**Tests.** `a_node_with_a_damaged_file_says_so_and_is_not_ready_until_it_is_mended`,
`a_node_with_a_file_that_cannot_be_parsed_starts_and_says_so_and_a_depot_still_logs`.

**Cost.** A node is not ready for the moment in which its key has been replaced by hand and its certificate has not.
