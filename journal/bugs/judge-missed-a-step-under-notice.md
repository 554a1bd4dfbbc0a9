# A judge took the network's time for true while a step forward was under notice

**Found by** the simulator, in seeds 2181 and 2245, as "a row settled without a reading that was logged in time".

**How it showed.** Two of three roots' clocks were set 40 s or an hour ahead, and left so. Nine minutes later the roots followed, and depots' logs followed them.
A window that the step had passed over then settled, and a reading with a true date amended it.

**Cause.** The judge holds a reading with a true clock to be in time only while the network's time has never been ahead. It read that time from answers, which show a step forward
30 s after it is committed, so that depots can follow first. For those 30 s it took a late reading for a prompt one. The product did as promised: every depot was covered past the window's end,
and the row stayed exact.

**Fix.** That judge also goes by the committed time. No other does.

**Cost.** None to the product. During the notice, a row can be settled though its window ends after the answer's `time`.

**Tests.** Those seeds.
