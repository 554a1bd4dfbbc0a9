# The lab's checker refused a depot's older note

**Found by** `bench chaos --hubs 3 --seconds 60` on a busy machine.

**How it showed.** One violation, on an excursion whose first note was from its depot and whose others were from the roots. The message was cut short before its reason, so the cause is from reading the code.

**Cause.** The checker demanded that each list of notes begin with the one before. But notes are listed oldest first, so one that was on its way from a depot goes before later ones.

**Fix.** Earlier notes must keep their order, and the roots' new ones must follow them. Only a depot's may come between.
