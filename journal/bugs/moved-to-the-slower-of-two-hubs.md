# A depot was moved again and again to a slow hub, while another had mended

**How it showed.** The simulator, in seed 77102871. One hub went deaf and a second became slow. The third was well, but had lost some packets a moment before.

**Cause.** A hub counts as slow for 15 s after it was last slow or silent. Among such hubs the root made no choice, so the depot stayed with the one at which it had answered. Each try there took 3 s, and was refused
because something had changed meanwhile.

**Fix.** A hub whose last report came in good time is *mending*, and goes before one that is still slow.

**Test.** `depots_go_to_a_hub_that_has_mended_before_one_that_is_still_slow`.

**Cost.** One more field for each hub in the roots' snapshot.
