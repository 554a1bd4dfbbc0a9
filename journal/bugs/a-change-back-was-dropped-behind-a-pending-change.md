# A change back was dropped behind a pending change

**Found by** an outside test of brokers.

**How it showed.** A door's opening and shutting were queued under one `last_seen`, and it moved. The shutting was dropped, so `latest` had it open.

**Cause.** The depot sought pending changes only in an unbroken run from the stated time, and that time itself had counted.

**Fix.** It goes by the stamps of that time. Those outlast a reading that has been passed on, which a wider search of the pending ones would have missed.

**Cost.** None.

**Tests.** `each_counts_once_and_in_order_wherever_the_move_falls_among_them`
