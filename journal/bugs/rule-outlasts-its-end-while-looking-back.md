# A rule outlasts its end while its depot looks back for it

**Fixed.**

**How it showed.** Seed 1199: "an excursion is listed that did not happen". A rule is put at 10.2 s and deleted at 16.7 s, and a slow depot is still looking back for it. The depot is current, and logs that it has heard
at once. It then lists a run that was confirmed at 21.0 s.

**Cause.** A rule should [end where the depot hears](../rule-times.md). A report stops at that record, but `Cursor::is_past_end_of` is false until the depot has also looked back, and reports go on meanwhile.
The look back then follows the rule up to the session's present, and nothing drops what it finds after the record. So the rule ends at the first report after the look back.

**Why only one seed says so.** The judge allows that: it takes the first cursor that was *sent* past the end, and skips `check_step` for a depot that is looking back. That is looser than the promise, which allows only as much as
*coverage* trailed. In this seed a report at 19.7 s had finished looking back, but never counted. The next session finished at 21.7 s, so the judge's end and the root's differ. Having the judge skip that report would pass the seed and hide the bug.

**The fix.** A depot that was looking back for an ended rule drops its events that are later than `Facts::heard_at` of the end. I first dropped only the look back's own. Seeds 177 and 321 then showed
that the evaluator which takes the rule over goes on with it for one more step. The judge now ends a rule at the first cursor past that record, whether or not the depot is looking back, and has lost its exception.
An excursion that was open then is cut when the look back ends, and dated by the rule's end.
