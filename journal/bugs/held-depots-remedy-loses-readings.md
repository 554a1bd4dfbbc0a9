# The remedy for a held depot loses readings and notes

**Found by** an outside test of the operator's tools. **It is open, and no fix has been tried.**

**How it showed.** A restore lost two changes of fleet, one of which retired a sensor, and the depot was held. After the guide's steps, 56 of 67 acknowledged readings counted, and a note that was made there was gone.

**Cause.** The first step retires or moves the sensor again, and `log send` then posts as a gateway does. `log dump` has no notes.

**To try.** Give `log send` an administrator's route that offers readings as an old image's are offered. Carry the notes' file over to the new folder.

**Also seen, once.** `rules test` then listed one run twice, and `ask` and `archive verify` called the whole held stretch lost.
