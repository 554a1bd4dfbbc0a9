# An image that was made just after damage was put back with no `reset_at`

**Found by** the simulator, in seeds 822812 and 930563. The source showed neither a reset nor a loss, so gateways were not told to send again.

**Cause.** A cut at the log's end had two lengths. For `lost` it ended at the next reading. For deciding whether this disk had made the root's cursor it had no end. So it explained the missing log away, and did not list it.

**Fix.** Both use the first length. Under other timings the second plan still failed: the image had the last covered batch under another boot. That is now taken for this disk's doing only after damage that something followed.

**Test.** Those seeds' kept plans, which fail without the fix.

**Cost.** A damaged disk whose clock is up to 2 s slow may show a reset as well.
