# A displaced depot's excursions were not marked as cut, or were false, or were missing

**How it showed.** In a run with real processes and copies that stayed for a minute, 23 excursions ended uncut though no reading had ended them, and two were never listed. And by reading: a slow
sensor's last warm reading could confirm an excursion after its depot had returned, though the copy had counted a newer, cool one.

**Cause.** A depot could say only that a run had ended. The run stood until the sensor next read. And the root dropped every event of a sensor that its cursor showed as retired, to be rid of
repeats. But the copy had heard of a relabel before the depot did, so the depot's events were news. The same went for an old copy. The simulation's judge left out such readings too.

**Fix.** An event can say that a run is cut. A run is cut at once at the last reading that another disk has overtaken. The root drops a retired sensor's events only in time that it covers.

**Tests.** `a_slow_sensors_reading_confirms_no_excursion_if_another_disk_has_counted_a_newer_one` and `an_excursion_in_an_outage_is_cut_where_another_disk_took_over_even_if_that_has_heard_of_a_relabel`.

**Cost.** A new kind of event.

**What is as it should be.** That older reading is the sensor's `latest` until it next reads. At a reset "`latest` and `previous` start afresh", `latest` "has each sensor's last covered reading", and
a reading that is logged again "gets a later `logged_at`, and counts there". So the copy's reading cannot be the latest, and the depot's is the last that was covered.
