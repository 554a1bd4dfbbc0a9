# A hub stayed on a link that the root did not hear, and told its depots that all was well

The simulator found all five, in fresh seeds.

| Seed | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 88219974 | A lone hub's depots were still stale 30 s after its way up was mended | It heard heartbeats throughout, so it kept the link, where TCP by then resent every two minutes. On Linux the kernel ends such a link, unless a proxy is in between | It closes a link whose root goes on saying that it has budget to spare, and grants none | `a_hub_leaves_a_link_on_which_it_hears_a_root_that_has_long_not_heard_it` |
| 77104291 | Depots called off their search for 3 s | Their hub gave up on a silent root, and then began its 3 s of patience again | The silence counts | `a_hub_that_gives_up_on_a_root_that_ignores_it_does_not_tell_its_depots_that_all_is_well` |
| 77104291 | A depot left a hub that worked for one that did not | That hub acted on a place that was 10 s old | A hub passes over a place that is 3 s late, unless the depot is asking | `a_place_that_comes_late_does_not_take_a_depot_from_the_hub_that_it_has_found_since` |
| 77104177 | The same, with a place that was 1.4 s old | The depot had taken back its request meanwhile | The hub passes over the first place that follows, and says so | `a_depot_that_has_taken_back_its_request_is_not_moved_to_a_slow_hub` |
| 88215326 | Depots were stale with no hub named, though the limit was in use | A throttled hub lost its root, and had to save up for a handshake | It is named for the 21 s that this takes, unless it fell silent or closed its link | `a_throttled_hub_is_named_while_it_saves_up_for_a_handshake` |

**Cost.** A handshake when a hub leaves such a link. If a depot's hub fails within 3 s of its taking back a request, its move takes a round trip more.
