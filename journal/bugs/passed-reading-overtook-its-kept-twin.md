# A reading that was passed on overtook its kept twin

**Found by** a review of the fixes to gateways, on real processes. It was in no release.

**How it showed.** Two depots shared a broker, and both were cut off while a sensor moved. Of 31 messages without times, 35 to 43 counted, in five runs of five in which the depots restarted before their links came back.

**Cause.** The old depot passes such readings on, and the new one [looks in its log for their twins](untimed-message-counted-at-both-depots.md). But it logs the ones that it has kept up to half a second after it hears of the move.
A parcel that came in between found none. The restart only made the two depots dial at the same moment.

**Fix.** A depot takes no parcel for a sensor until it has logged what it kept for that move. The sender keeps the readings, and offers them again.

**Cost.** Passing on can take a second longer, and waits for as long as the kept readings cannot be read.

**Test.** `a_kept_message_counts_once_though_the_other_depot_passes_its_own_on_first`.
