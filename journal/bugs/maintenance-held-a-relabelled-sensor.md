# A maintenance held the page of a sensor that no longer had its labels

**Found by** an outside test of paging, against a real Alertmanager.

**How it showed.** A warm spare fridge was put into service by a relabel, while the spares were under maintenance. It paged nobody until the window ended.

**Cause.** A window was matched against the number in the excursion's id, which keeps the labels of the reading that confirmed it.

**Fix.** A window is cut to the times at which each number of the sensor's stay had its labels. A relabel takes effect when it is applied, and not when the depot hears, since windows are the operators' and go by their time.
So a sensor that is given a window's labels is held from then on, too.

**Not taken.** Matching the present labels. A relabel after the window would then cancel, or invent, a page for a time when it did not apply.

**Tests.** `a_maintenance_holds_a_sensor_only_while_that_has_its_labels`.

**Cost.** While there is a window, each turn of the pager reads the list of sensors of each depot that has an alert.
