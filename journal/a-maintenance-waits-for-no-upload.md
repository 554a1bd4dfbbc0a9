# A maintenance waits for no upload

**Status.** It stands.

An outside test had a logger that was warm only within a maintenance. The upload that showed its end came 15 s after `to`, and it had paged by then. After a defrost the roots do wait for such an upload.

| Option | If the unit had cooled | If it is still warm |
|---|---|---|
| Page at `to` | One needless page | On time |
| Wait for the next upload | No page | Late by up to `uploads_every` and 10 s |

At `to` the roots cannot tell the two apart. They page, since a maintenance is promised to hold pages only for its own time, and to send them then for what is still open. A defrost differs in that it comes
several times a day, and nobody chooses its end. Whoever plans a maintenance can put `to` after the next upload. The guide had said that such an excursion never pages, and now gives the condition.
