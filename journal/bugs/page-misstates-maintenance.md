# The page misstated maintenance

**Found by** a trial of the page in a browser, in release 0.4.0.

**How it showed.** A chart that was opened by a link had no mark, and one that was clicked through to kept it after the end. A window that matched no sensor looked like any other, under a title which said that nobody is paged.

**Cause.** Only the card that lists windows fetched them. Only the reply to adding one said that it matched nothing.

**Fix.** They are polled whatever the view. The list names those that match no sensor, and the title speaks of excursions.

**Test.** `a_charts_mark_of_maintenance_stands_just_while_that_holds_and_one_of_no_sensor_says_so`.

**Cost.** The list takes up to two passes over the fleet for each window.
