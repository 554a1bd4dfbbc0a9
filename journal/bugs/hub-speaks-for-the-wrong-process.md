# A depot was taken for its own copy, or was kept out by a copy that did not report

The simulator found all four, in fresh seeds.

| Seed | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 88209765 | A depot reported through a fallback for good, and was refused as a copy at home. Had that hub failed, it would have been shut out for an hour | The root gave its place to a copy, and its word of that was lost with the hub's link. The hub went on with the depot, and the root took those reports for the copy's | A sync names each holder that its cursor does not show, and the root answers a holder that asks at its own hub | `a_hub_that_has_missed_a_place_does_not_go_on_speaking_for_the_wrong_process` |
| 88212925 | A depot that restarted soon after a restore was stale for as long as a copy ran | Restored roots gave the copy its place. The copy knew what it was and took no welcome, but it asked again and again, which kept the place for it | It asks nowhere for 70 s after such a welcome | `a_copy_that_takes_no_welcome_does_not_keep_the_place_that_restored_roots_have_given_it` |
| 88204813 | A copy that had been refused took the place of a depot that was cut off for 10 s | The depot had only been catching up since a restore, and such reports confirm nothing | A report with the holder's own readings shuts out a rival that is known to be running | `a_copy_that_has_run_beside_a_holder_that_is_catching_up_stays_out_when_that_is_cut_off` |
| 88200576, 77105701 | A restarted depot waited a minute while the budget was short | The root had placed its dead process at an idle link, and went on waiting for that move | It waits for 20 s of what the hubs have been able to say, as it does with no move | `a_dead_holder_that_was_being_moved_gives_way_while_the_budget_is_short` |

**Cost.** A field in a sync, which is nearly always empty. If restored roots welcome a copy while its depot is away, the alarm for that copy comes up to 70 s later.
