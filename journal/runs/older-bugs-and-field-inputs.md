# Older bugs and field inputs, tried on 0.4

Each bug that earlier releases had was once shown by a script that drives real processes. The 78 older scripts were run on a dev build of 8c4d8cd7, on a machine at a load of 100 to 200.

| Their bugs | Scripts | Pass as written | Pass with the new outcome | Still show | Cannot run |
|---|---|---|---|---|---|
| Lost or doubled data | 27 | 25 | 2 | | |
| Wrong answers, alarms and reports | 19 | 16 | 3 | | |
| A stuck network | 19 | 18 | | 1 | |
| One hostile credential | 13 | 10 | | | 3 |

The one that shows is a root that reboots while another of three is down, which stops the group. It has never been fixed.
The three that cannot run forge a depot in an old wire version, which hubs now refuse, so they prove nothing. Their stories are tests:
`a_depot_that_makes_up_excursions_pushes_out_only_its_own`, `a_piece_with_too_many_stretches_or_readings_at_one_time_is_refused` and `a_heavy_frame_is_decoded_elsewhere_in_its_turn_and_holds_up_no_other_depot`.

## Five that expected what 0.4 has ended

| Story | It expected | With the new outcome |
|---|---|---|
| Every clock is 30 days ahead for a minute | That the roots follow at once, both ways | They followed forward in 570 s, and back on `clock accept`. All 1,360 readings were in their windows. A first try sent that command only once, 5 s after the root started, and got 503 |
| A restore from before a change of fleet | That a moved sensor's readings are `accepted` | Counting those that are `pending` too, 67 of 67 count, in settled windows |
| A report over a lost disk | `unarchived` | The report still does not call the stretch compliant |
| A second lost disk under a standing alarm | `unarchived` | `reset_at` changes, and so does the alarm |
| A rule changes at a depot whose log is ahead | Rules by log time | A run that was over before the rule is not listed under it, and a later one is listed once |

One pass is less good than it looks. With 2,500 exact sensors under the least traffic limit and their hub paused, every depot was stale for about three minutes, with ingress mostly near the limit.
Release 0.3.0 takes as long, though its other hub's depot turned stale 45 s later.

## Inputs from public bug reports

Seven inputs had needed new features. Each was sent to the same build, with Mosquitto for the one that comes by MQTT, and each gave the right result.

| Input | Result |
|---|---|
| A LoRaWAN logger's stored history, under the `chirpstack` preset | Both readings, at their own times |
| Live values, and then the back-fill between them | Six readings, and one excursion of an hour |
| Tasmota's local time, with a `zone` | 4.5 at 12:00 UTC |
| Ruuvi tags keyed by address | Each under its address and its own time |
| Home Assistant's default lines, under its preset | Each under its `entity_id` |
| A day's maximum in Los Angeles | 7, where the day in UTC has 9 |
| An hourly upload that ends on a warm reading | No excursion, with `uploads_every`. The hour was scaled to 20 s. Without that column there is one, as documented |
