# A customer saw a whole depot's count of readings, and the notes of its maintenance

**Found by** a trial of the page in a browser, in release 0.4.0.

**How it showed.** "Readings counted" was every customer's. A note on a maintenance of the whole depot named another customer.

**Cause.** Both were passed on whole to any token with a sensor there.

**Fix.** `readings` is left out unless the token has every sensor that the depot has had. A note is shown only if its window holds no other sensor. The roots have no count for each label, so a customer's own cannot be given. `lost` and `pending` stay: nobody knows whose readings were lost, and to hide that would make a customer's rows look complete.

**Test.** `a_customer_sees_neither_the_note_nor_the_count_of_a_whole_depot`.

**Cost.** A program with such a token must allow for a source with no `readings`.
