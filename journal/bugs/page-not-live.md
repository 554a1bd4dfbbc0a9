# The page showed old data as live, or stayed grey

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| While a note was open, the lists of excursions froze under "Live" | They were not replaced, so that the form would stay | They always are. The note is kept apart, and follows its row | `the_lists_stay_current_while_a_note_is_written_and_the_note_follows_its_row` |
| Once the root's clock had lost 2.5 s on the browser's, the page was grey until it was reloaded | It reconnected only at 15 s | It reconnects after 3 s of late events that are not catching up | `it_comes_back_when_its_own_clock_has_gained_on_the_roots` |
| A link that was slow from the start showed as live | The least delay seen stood for none | The first event is taken to be as old as the request for it | `it_is_not_live_on_a_link_that_is_slow_from_the_start` |

**Cost.** The time to connect counts as age, so the page goes grey that much sooner. On a link that stays over 2 s late, it fetches the snapshot again every few seconds.
