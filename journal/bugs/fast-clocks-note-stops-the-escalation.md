# A fast clock dates a note after its maintenance

It is [open](../../docs/known-issues/wrong/a-fast-clock-dates-a-note-after-its-maintenance.md).

**Found by** an outside test of pages, against a real Alertmanager.

**How it showed.** A cut-off depot restarted 40 s fast, and took a note during a maintenance. The first page went out afterwards, but was taken for answered, and never escalated.

**Cause.** The roots believe a note's `at`.

**Fix to try.** A depot whose clock is unconfirmed also sends the earliest time that the note can have, and the roots judge by that. `Sight::age` will not do, since the depot's own siren reads it, and could then not be hushed after a defrost.
