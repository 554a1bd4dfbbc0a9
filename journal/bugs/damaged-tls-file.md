# A node with a damaged TLS file looked ready

**How it showed.** Of 42 flipped bits in a depot's files, five left it ready but cut off. Flips in a root's issuer made joins
fail, and nothing else showed it.

**Cause.** The files were parsed, but never checked against each other.

**Fix.** Whenever it loads them, a node checks its own chain against its authorities, and a root signs a certificate and checks
that. If either fails, the log and `/-/ready` name the files. The node keeps running, so a depot still logs readings, and it is
ready again as soon as the file is mended. A file that cannot be parsed at all still stops the start, with an error.

**Tests.** `a_node_with_a_damaged_file_says_so_and_is_not_ready_until_it_is_mended`.

**Cost.** None.
