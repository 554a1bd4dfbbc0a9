# One large change stopped a group with slow links for good

**How it showed.** With 5 Mbit/s between the roots, a fleet of 60,000 sensors was never committed, and nor was anything after it.

**Cause.** A call was given up unless it went at 2 MiB/s, and then begun again.

**Fix.** While a request or a snapshot is arriving, its receiver says so four times a second, and the sender's patience starts again each time. The sender
could not tell by itself, since all of a large entry may fit in its buffers at once. A dead link is noticed as soon as before.

**Test.** `a_large_entry_gets_through_slow_links`.

**Cost.** A frame of length zero in the group's protocol: 6 bytes, only during a transfer of over 250 ms. Nothing else is committed while the entry is on its way, so depots are stale if that takes over 10 s.
