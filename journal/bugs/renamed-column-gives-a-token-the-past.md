# Renaming a column gave a sensor's past to its present owner's token

**Found by** an outside test of labels, in release 0.4.0.

**How it showed.** After `client` became `customer`, the present owner's token listed the former one's excursion and its note.

**Cause.** A rename is a drop and an add. An added column was filled by the sensor's name, for its retired numbers too.

**Fix.** A number that differs from its sensor's newest in a column that is being dropped gets no text in those that are added. So it is for a depot's former labels. A column that is only added still speaks for the past, since nothing says that it was otherwise.

**Test.** `renaming_the_column_gives_a_sensors_owner_none_of_its_past`.

**Cost.** The former owner does not see those readings under the new name either.
