# One depot's key could stall every hub

**How it showed.** Frames of 2 million items, sent to each hub, made all other depots stale.

**Cause.** Such a frame takes 4 s to decode, in one piece, and that was done on the hub's only thread.

**Fix.** The hub's thread decodes at most 8 KiB for a link in a beat, and 512 bytes before its welcome. Any other frame is decoded
on a thread of its own, one at a time for each depot. Nothing is refused for its cost, so no honest backlog can be shut out.

**Tests.** `a_heavy_frame_is_decoded_elsewhere_in_its_turn_and_holds_up_no_other_depot`.

**Cost.** A thread is started for each large frame. A stolen key can keep one core busy at each hub, and what a welcomed depot
sends is still merged on the hub's own thread.
