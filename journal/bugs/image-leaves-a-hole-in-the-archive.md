# An image did not fill the archive with readings that had been logged again

**How it showed.** It was found by reading the simulator's excuses. Readings were logged again after a reset, and counted. That disk was lost before they were archived, and an empty one passed over them.
An image from just before the reset was then put back. It had them, but did not send them.

**Cause.** Readings that are logged again share log times, so an image cannot tell that it has all of such a time. It went back only for the times that it had whole.

**Fix.** It sends what it has of those times too. The archive still owns up to what may be missing there.

**Test.** `an_image_from_just_before_a_reset_fills_the_archive_with_what_was_logged_again`.

**Cost.** None.
