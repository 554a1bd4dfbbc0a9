# A second reading of the tests that the redesign changed

A test that expects what 0.4 has ended keeps its story and gets the new outcome. Any other must stay as strict as it was. This is a check of that, by a model that wrote none of the changes.

**Read:** every change from 15f79c9f to d8fc292a that removes or alters a test, a judge, an excuse, a transcript, a planted patch, a known issue or a step of CI. And the new judge, `sim/src/distinct`, against the contract.
**Not done:** tests that were only added were not read, but for the judges of time and of receipts. The planted patches were compared by eye, and not run. Of the system tests, one was run.

## Loosened, and mended

| Where | What had happened | Now |
|---|---|---|
| `sim/src/excursions.rs`, b923c1dd | While a cursor said `looking_back`, no excursion was owed. Promise 7 has no such exception, and nothing counted it | Still a breach, but shown: a known issue with two tests, the excuse `ListedLate`, and a sentence in the guides |
| `sim/src/progress.rs`, 63c894f9 | No progress was owed while the roots said that they had no time, even with every clock true | That is an excuse only if a root's clock is wrong, or most have been. 400 seeds pass, as did 660 with a stricter form |
| `sim/src/wrong_boots.rs`, 63c894f9 | A restore put every root's year right, so one wrong root of three was no longer tried there | One is left wrong (71ffda19). The guide says to check the dates before a restore |
| `the_second_format_is_read`, 13d153cd | It was ignored, since its sample was out of date | It runs again |
| Two tests of changes of period, 13d153cd | They went with their code, and nothing took their place | `facts.rs` has that story and both limits |
| `every_earlier_backup_is_restored_and_its_depots_carry_on`, 2f0dbe4b | The depot no longer took its reading before any hub was up. And 30 settled rows would do, in place of 100 | Both restored (0fbb5800) |
| `a_backlog_that_is_too_wide_for_one_batch_is_logged_in_parts` | By `Spread`'s arithmetic its 2,500 readings made 2,500 entries, of a million. That was so before 15f79c9f | It has 500 more sensors, and asserts that there is more than one log time |
| `PROMISES.md` | It named a test that was gone | Mended |

Following up the wide batch found a bug. One that came newest first had its newer half logged, and the rest rejected. That is fixed in 1a026117.

## Changed timings: luck, or a regression?

Four cases failed after a change of traffic. Three were run over other draws, at 15f79c9f and after.

| Case | Tried over | Failures before | After | Verdict |
|---|---|---|---|---|
| `throttled_does_not_name_a_dead_hub_whose_depot_is_off`, for 300 s | Nine limits from 1,600 to 3,000 ppm | 4 | 6 | An old bug, rightly a known issue. Its twin at 2,500 is thin, since 2,300 fails on both sides |
| `depots_go_to_a_hub_that_has_mended_before_one_that_is_still_slow`, at its old delay of 1,500 ms | 20 seeds, 4 phases | 29 of 80 | 25 of 80 | It had passed by luck: a packet can then take under a second, and one such makes a hub mending. At the new 2,100 ms none fails |
| `a_depot_that_has_taken_back_its_request_is_not_moved_to_a_slow_hub` | 30 seeds, 16 timings | 5 of 480 | 2 of 480 | An old bug, which now falls on the case's own seed. That one timing is a known issue, and the others stay a test. That split has had no second reader |
| `damage_around_a_lost_range_causes_no_reset_when_a_quiet_sensor_next_reads`, at its old wait of 70 s | Its own seed | | Fails | The totals have not been saved by then, so it meets the known issue `ResetForDamage`. It now asserts that premise |

Two `known_issue_` cases had their sweeps widened until they failed again, which loosens nothing.

**A wrong guess.** The second looked like a regression at first: six delays all passed before, and all failed after. But those 48 worlds had one seed, and so shared their draws. To tell luck from a regression, vary the seed.

## Still weaker than before

- **One story is lost.** `an_image_from_before_a_floor_of_the_last_release_lists_what_it_logs_under_that` made its state with the old writer of 0.2.0's format. Such cursors are still migrated, and no test puts an image back under one.
- **Seven untraced known issues no longer have their seeds,** since new traffic redrew them: a missing excursion, a good reading rejected, a reading left out of the archive, a minute over the limit, a row that was not current,
  a stale depot with a path, and one that waited for its hub's dial. Their files stay, and only the last has a scripted case.
- **Seed 101008204 has two stale depots.** One is the new known issue about a rule's end. The other is untraced, and the test's expectation was widened to take it in.
- **Some known issues were not fixed, but became limits in the guides.** So their count fell by more than the bugs did.

| Former known issue | Stated in | A test shows it |
|---|---|---|
| A spare machine, a reading with no time, a reused packet id, two filters under MQTT 3.1.1 | `ingest.md` | Yes |
| `stale` shows early on a link that is always slow | `api.md` | Yes |
| An alarm, though no longer an excursion, counts as paged while only some notifications fail | `alarms.md` | Only that it is in doubt |
| Four things that 0.2.0 did for good, and the zero of 0.1.0 | `operations.md` | No |

## Rightly changed

The votes on the time, offers of log times, older wire versions and the replay of 0.2.0's commands are gone, and the tests of their parts with them. The stories of wrong clocks and of rules' ends were kept, with the contract's outcomes.
The transcripts differ by the records' bytes, by a second here and there, and by which depots of the storm take a second hub. The lab's checker became stricter about one root's clock, notes, and the archive's log times. CI lost no step.

## The judge of distinct readings

It demands nothing that the contract denies, but for one corner: `came_in_order` goes by log time, which two batches can share. Its fault is in what it leaves out. With `--all-terms` it would still pass a product that breaks these:

| The contract | Why it is not judged |
|---|---|
| A relabel cuts a run only if the rule reads the changed label | `runs::check` demands the exact runs only of a stay with no relabel. The running judge expects the old cut |
| The first value stands | `Offers` excuses any rejection once two values have been sent, and the readings' keys have no value |
| A reading counts if any disk holds it | `Counted` reads only a working depot's present disk, and no image, clone, hub or archive |
| Readings dated after `moved_at` count only at the new depot | A reading's depot is taken from where it was logged |
| Late readings never split or remove an excursion | That needs the earlier lists, and it looks only at rest |
| A `superseded` row's interval | Rows that are missing, held or not settled are passed over. The running judge sees to those only for readings in order |

So deleting `Plan::outruns` is not enough to show that the redesign is done. And `Windows` and `Runs` have hardly met a late reading, since intake still rejects those.

## A further reading, of the last six changes

Another model read 85688e2b, d8fc292a, 027f537e, fbedc840, 2cd272fe and 678a5013. It accepted all but one.

- **027f537e is an open failure, and was not approved.** The test was right, and one of its timings is now expected to fail. A hub that is short of credit sends a request that the depot has since
  taken back, and the root moves the depot there. Fix that, and put 6500 back in the sweep.
- **fbedc840 is a little looser than it need be.** It holds a retired depot to the last edit before it heard, and not to the moment that it heard. A restart since that edit drops the bound, and the
  judge takes the depot's word that it is retired.
- **d8fc292a** still excuses roots that have no time if only one clock of three is wrong.
