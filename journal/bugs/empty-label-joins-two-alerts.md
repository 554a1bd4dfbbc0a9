# A new column that was empty resolved a standing breach

**How it showed.** A tester added a column to the `GROUP BY` of a breached query. It was empty for the warm sensor. The alarm stood, but Alertmanager had no alert for five minutes.

**Cause.** Alertmanager drops empty labels, so the old row and the new one were one alert there. The old one's end was repeated after each delivery of the new one.

**Fix.** The roots drop empty labels too, and send no end while another row with the same labels is firing. The search for missed ends now also matches such alerts.

**Test.** `the_end_of_a_row_does_not_resolve_one_that_has_only_an_empty_column_more`.
