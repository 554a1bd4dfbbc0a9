# A lost disk's last report stayed uncounted on a hub

**Found by** the simulator, in seeds 801462, 804227 and 804492 of 0.4.0. It was listed as a known issue, which blamed damage or a break. Neither was needed.

**Causes.** A depot asks for strays once at each link.
- In two seeds the depot was quiet, and so had one link. Its last report had gone to a fallback, whose copy its home may not read.
- In the third the hub's disk hung. The search went on without it, and its silence passed for an answer.

**Fix.** A hub tells a depot to ask again when a disk answers late, its own or a neighbour's, or when its store works again. And 30 s after a start, a depot dials each of its first three hubs that has yet to answer, or of its first eight
after a rebuild. It tries again, at last every ten minutes, until each has. Every start counts, since in 804492 the image fitted the root's cursor, and the depot saw no loss.

At first the hub only said to ask again, so a neighbour that is always late was asked for ever, and never heard. It now keeps the late answer for that ask, as it did the archive's.

To dial all eight at every start would have each of them tell the root, within the traffic limit, after every regional power cut.

**Cost.** Two handshakes at each start of a quiet depot, and up to seven after a rebuild. A report that went further down the list is still found only when the depot next links there.

**Tests.** The first two of the simulator's `last_reports.rs`, and the three plans. Under 16 timings each, those fail 19 times of 48 without the fixes, and never with them.
