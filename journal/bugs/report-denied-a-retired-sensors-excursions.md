# A report said "Excursions: 0" of a retired sensor, once its token's column was gone

**Found by** [a review](../runs/review-of-revivals.md) on real processes, which has the steps.

**How it showed.** A sensor had an excursion, and was retired. The column that a token was limited by was then renamed. That token's report on the sensor said "Excursions: 0", with no warning.

**Cause.** The root lists nothing for such a token. [The report](report-denied-excursions-that-its-token-could-not-see.md) looked for a dropped column only in the sensor's own eras, and a retired sensor has no later one.

**Fix.** For a retired sensor it also looks at the columns of the fleet's most lately described working sensor. If those lack the token's, or there is no such sensor, the count is "unknown".
A column that is dropped and then added again was not tried.

**Cost.** With a token that is limited by a label, a report that has a retired sensor reads the whole fleet's history once more.

**Test.** `a_report_does_not_deny_a_retired_sensors_excursions_once_its_tokens_column_is_gone`.
