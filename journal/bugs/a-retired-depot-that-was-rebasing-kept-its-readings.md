# A retired depot that was rebasing kept its readings

**Found by** a kept plan under another timing, 5007928.

**How it showed.** A clone had taken a depot's place, and both were retired. Twelve of the depot's readings never counted.

**Cause.** It was told to go after its rebase, and before it had offered its own readings. The line's last reading was in a gap, so it named a time that was covered already.

**Fix.** While it is offering, it always names a time past the cursor.

**Cost.** None.

**Tests.** The plan `an-acknowledged-reading-was-never-counted-5007928`
