# The remedy for a held depot loses readings and notes

**Found by** an outside test of the operator's tools.

**How it showed.** A restore lost two changes of fleet, one of which retired a sensor, and the depot was held. After the guide's steps, 56 of 67 acknowledged readings counted, and a note that was made there was gone.

**Cause.** The first step retires or moves the sensor again, and `log send` then posts as a gateway does. `log dump` has no notes.

**Fix.** `log send` posts with `rescued=true`, and intake then keeps what it would have sent elsewhere. A moved sensor's readings are passed on. A retired one's are pending until an administrator accepts them, so a token that can only send still counts nothing for such a sensor.
The guide now carries `notes.json` over, which needs no code: the roots match a note by its sensor's name, its rule's and its times. It also says to keep a sensor that these roots never knew until its readings are in.

**Cost.** Two more steps for the operator.

**Test.** `a_held_depots_remedy_keeps_its_notes_and_the_readings_of_sensors_that_have_left`, which follows the guide.

**Also seen, once.** `rules test` then listed one run twice, and `ask` and `archive verify` called the whole held stretch lost. Neither has been traced.
