//! From signs to verdicts: raise promptly, and clear only on proof.
//!
//! A depot that has just died looks current for some seconds, and in those seconds its last values may let a row look
//! well. So time passing clears nothing. The row must look well without a break until its *coverage* has moved on by
//! [`PROOF`], which it can only do if every one of its depots and sensors has been heard from since.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_query::{Millis, Time};

use super::signs::{Sign, Signs};
use crate::state::alarms::EASED;
use crate::{Account, AlarmRecord, Cause, Episode, RowName, Side, Subject, Trouble, Verdicts};

/// Longer than the 3 s after which a depot lists a sensor as silent. It also keeps an alarm from flapping.
const PROOF: Millis = 5000;
/// An alarm for an ended window stands at least this long, so that it is seen on the page. Its alert may fire for longer.
const LATE_STANDS_FOR: Millis = 60_000;
/// Waits are committed in steps of this, which is the most that an election costs them.
const WAIT_STEP: Millis = 2000;
/// More than the time between two rounds. A clock that has stepped ahead is no evidence.
const LONGEST_ROUND: Millis = 10_000;
/// In one round's verdicts, which are one entry of the group's log. The rest are found again in the next round.
const MOST_WAITS: usize = 2000;
const MOST_CAUSES: usize = 50_000;
/// What a row's alarm stands for once it has [`EASED`], and the row is past its limit again.
const RETURNED: Cause = 1;
/// And once its only limit has been changed for one on the other side, and it is past that. These take turns, so each is news.
const CROSSED: Cause = 2;
const CROSSED_AGAIN: Cause = 3;

/// Remembers only the troubles whose sign disagreed with their alarm in the last round.
#[derive(Default)]
pub struct Judge {
    /// The last round's time. A judge that has had none takes its waits from the replicated state.
    time: Option<Time>,
    /// How long each has been seen, and whether it was in the last round.
    waits: BTreeMap<Trouble, (Millis, bool)>,
    /// The coverage when each was first seen to be absent, or the time then if that is later. And how long ago that was.
    absent_since: BTreeMap<Trouble, (Time, Millis)>,
}

impl Judge {
    pub(super) fn weigh(&mut self, record: &AlarmRecord, Signs { time, mut of, waiting }: Signs) -> Verdicts {
        let mut before = std::mem::replace(self, Judge { time: Some(time), ..Judge::default() });
        if before.time.is_none() {
            before.waits = record.waits.iter().map(|(trouble, &waited)| (trouble.clone(), (waited, false))).collect();
        }
        let passed = before.time.map_or(0, |last| (time - last).clamp(0, LONGEST_ROUND));
        let mut verdicts = Verdicts { time, ..Verdicts::default() };
        for (trouble, episode) in record.latest.iter().filter(|(_, episode)| episode.awaits_proof()) {
            match (of.get(trouble), trouble) {
                (Some(Sign::Present { .. } | Sign::Several { .. } | Sign::Eased | Sign::Unknown), _) => {}
                (Some(&Sign::Absent(covered_to)), _) => {
                    // A clock that has stepped back must not keep it standing.
                    let last = before.absent_since.get(trouble);
                    let since = time.max(covered_to).min(last.map_or(Time::MAX, |it| it.0));
                    // Nor must a depot's clock that has stepped ahead clear it.
                    let waited = last.map_or(0, |it| it.1 + passed);
                    self.absent_since.insert(trouble.clone(), (since, waited));
                    let is_heard = !episode.is_late || (time - episode.raised_at).abs() >= LATE_STANDS_FOR;
                    verdicts
                        .clear
                        .extend((is_heard && waited.min(covered_to - since) >= PROOF).then(|| trouble.clone()));
                }
                (None, Trouble::Breached(row) | Trouble::PossiblyBreached(row) | Trouble::TooLate(row))
                    if waiting.contains(&row.query) => {}
                // An administrator has removed the query, its limit, the group's sensors or the depot.
                (None, _) => verdicts.clear.push(trouble.clone()),
            }
        }
        // A row that keeps going stale never clears. Its time inside the limit must add up all the same, current or not.
        for (trouble, _) in record.latest.iter().filter(|(_, it)| it.stands() && it.windows.is_none()) {
            match (of.get_mut(trouble), before.absent_since.get(trouble), trouble.describe().subject) {
                (Some(sign @ Sign::Absent(_)), _, Subject::Row(_)) if before.waits.contains_key(trouble) => {
                    *sign = Sign::Eased;
                }
                (Some(Sign::Eased), Some(&(since, _)), _) => {
                    let waited = (time - since).max(0);
                    before.waits.entry(trouble.clone()).or_insert((waited, false));
                }
                _ => {}
            }
        }
        of.retain(|_, sign| !matches!(sign, Sign::Absent(_)));
        let mut accounted = 0;
        for (trouble, sign) in of {
            let standing_for = |trouble: &Trouble| record.latest.get(trouble).filter(|it| it.stands());
            let standing = standing_for(&trouble);
            // A row has one wait, which runs while it is past either limit. An alarm that stands has ended it.
            let at_other_limit = || {
                let other = past_other_limit(&trouble).filter(|it| standing.or(standing_for(it)).is_none())?;
                before.waits.get(&other)
            };
            let last = before.waits.get(&trouble).or_else(at_other_limit);
            // The least patience of what is not yet in an alarm.
            let has_eased = standing.is_some_and(Episode::has_eased);
            let is_easing = sign == Sign::Eased;
            let (reason, causes, patience) = match sign {
                Sign::Present { reason, patience } if has_eased => (reason, [RETURNED].into(), Some(patience)),
                Sign::Present { reason, patience }
                    if let Some((was, is)) =
                        standing.and_then(|it| Side::named_in(&it.reason).zip(Side::named_in(&reason)))
                        && was != is
                        && matches!(trouble, Trouble::Breached(_)) =>
                {
                    let has_crossed = standing.is_some_and(|it| it.causes.contains(&CROSSED));
                    (reason, [if has_crossed { CROSSED_AGAIN } else { CROSSED }].into(), Some(patience))
                }
                Sign::Eased if !has_eased && let Some(episode) = standing => {
                    (episode.reason.clone(), [EASED].into(), Some(PROOF))
                }
                Sign::Present { reason, patience } => (reason, BTreeSet::new(), standing.is_none().then_some(patience)),
                Sign::Several { reason, causes } => {
                    // An alarm that release 0.2.0 raised has only its text.
                    let is_told = |cause| {
                        standing
                            .is_some_and(|it| it.causes.contains(cause) || it.causes.is_empty() && it.reason == reason)
                    };
                    let patience = causes.iter().filter(|(cause, _)| !is_told(cause)).map(|it| *it.1).min();
                    (reason, causes.into_keys().collect(), patience)
                }
                // A node that is out of sight has not been seen to recover. A row's wait is for data that could undo it.
                _ => {
                    let paused = last.filter(|_| !matches!(trouble.describe().subject, Subject::Row(_)));
                    self.waits.extend(paused.map(|&(waited, _)| (trouble, (waited, false))));
                    continue;
                }
            };
            if let Some(patience) = patience {
                let waited = last.map_or(0, |&(waited, was_seen)| waited + if was_seen { passed } else { 0 });
                self.waits.insert(trouble.clone(), (waited, true));
                if waited < patience {
                    continue;
                }
            }
            if standing.is_none() {
                verdicts.raise.push((trouble.clone(), reason.clone()));
            }
            if !causes.is_empty() && standing.is_none_or(|it| it.causes != causes) && accounted < MOST_CAUSES {
                // Its text takes about as much room as a hundred.
                accounted += causes.len() + 100;
                self.waits.remove(&trouble);
                verdicts.accounts.push(Account { trouble, reason, causes, is_news: patience.is_some() && !is_easing });
            }
        }
        let stepped = self.waits.iter().filter(|(_, (waited, _))| *waited >= WAIT_STEP).take(MOST_WAITS);
        let waits = stepped.map(|(trouble, (waited, _))| (trouble.clone(), waited - waited % WAIT_STEP)).collect();
        verdicts.waits = Some(waits).filter(|waits| *waits != record.waits);
        verdicts
    }
}

/// `None` unless it is the certain breach of one of a row's two limits.
fn past_other_limit(trouble: &Trouble) -> Option<Trouble> {
    let Trouble::Breached(row) = trouble else { return None };
    let other = if row.limit? == Side::Above { Side::Below } else { Side::Above };
    Some(Trouble::Breached(RowName { limit: Some(other), ..row.clone() }))
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::answers::Answers;

    use super::*;
    use crate::Breach;

    fn present(patience: Millis) -> Option<Sign> {
        Some(Sign::Present { reason: String::new(), patience })
    }

    /// Whether the alarm stands after each round, which is a time in seconds and a sign.
    fn standing<const N: usize>(rounds: [(Time, Option<Sign>); N]) -> [bool; N] {
        let (mut judge, mut alarms, trouble) = (Judge::default(), AlarmRecord::default(), Trouble::Stale("d1".into()));
        rounds.map(|(seconds, sign)| {
            let of = sign.into_iter().map(|sign| (trouble.clone(), sign)).collect();
            alarms.apply(judge.weigh(&alarms, Signs { time: seconds * 1000, of, waiting: Vec::new() }));
            alarms.latest.get(&trouble).is_some_and(|episode| episode.stands())
        })
    }

    #[test]
    fn patience_starts_again_after_a_break() {
        let rounds = [(0, present(5000)), (4, Some(Sign::Unknown)), (6, present(5000)), (11, present(5000))];
        assert_eq!(standing(rounds), [false, false, false, true]);
        let well = Some(Sign::Absent(5000));
        let rounds = [(0, present(5000)), (4, present(5000)), (5, well), (6, present(5000)), (10, present(5000))];
        assert_eq!(standing(rounds), [false; 5]);
    }

    #[test]
    fn a_leap_of_a_depots_clock_is_no_proof() {
        let well = |second: Time, ahead: Millis| (second, Some(Sign::Absent(second * 1000 + ahead)));
        let rounds = [(0, present(0)), well(1, 0), well(2, 300_000), well(5, 300_000), well(6, 300_000)];
        assert_eq!(standing(rounds), [true, true, true, true, false]);
    }

    /// The alarms that a row with two limits has raised after each round. Those are 10 s apart, and it is past this limit in each.
    fn raised_while_past<const N: usize>(sides: [Option<Side>; N]) -> [usize; N] {
        let (mut judge, mut record, mut time) = (Judge::default(), AlarmRecord::default(), 0);
        sides.map(|past| {
            time += 10_000;
            let of = [Side::Above, Side::Below].map(|side| {
                let sign = present(30_000).filter(|_| past == Some(side)).unwrap_or(Sign::Absent(time));
                (Trouble::Breached(RowName { limit: Some(side), ..RowName::whole("q") }), sign)
            });
            record.apply(judge.weigh(&record, Signs { time, of: of.into(), waiting: Vec::new() }));
            record.latest.len()
        })
    }

    #[test]
    fn a_row_that_swings_between_its_limits_has_one_wait() {
        let (above, below) = (Some(Side::Above), Some(Side::Below));
        assert_eq!(raised_while_past([above, below, above, below]), [0, 0, 0, 1]);
        assert_eq!(raised_while_past([above, below, None, above, below]), [0; 5]);
        // A live reading that comes ahead of its backlog must not page for the other limit.
        assert_eq!(raised_while_past([below, below, below, below, above, below]), [0, 0, 0, 1, 1, 1]);
    }

    #[test]
    fn a_wait_carries_on_after_an_outage_and_after_an_election() {
        let unseen = Some(Sign::Unknown);
        let rounds = [(0, present(5000)), (4, present(5000)), (5, unseen), (20, present(5000)), (21, present(5000))];
        assert_eq!(standing(rounds), [false, false, false, false, true]);

        let (mut record, trouble) = (AlarmRecord::default(), Trouble::ArchiveBehind("h1".into()));
        for term in 0..3 {
            let mut judge = Judge::default();
            for second in 0..=10 {
                let of = [(trouble.clone(), present(30_000).unwrap())].into();
                let time = term * 20_000 + second * 1000;
                record.apply(judge.weigh(&record, Signs { time, of, waiting: Vec::new() }));
            }
            assert_eq!(record.latest.contains_key(&trouble), term == 2);
        }
    }

    #[test]
    fn a_new_cause_under_a_standing_alarm_is_named_and_is_a_new_alert() {
        let (mut judge, mut record, trouble) = (Judge::default(), AlarmRecord::default(), Trouble::Silent("d".into()));
        let rounds = [(0, "a"), (5, "a"), (6, "ab"), (11, "ab"), (12, "b"), (13, "ab")].map(|(second, sensors)| {
            let sign =
                Sign::Several { reason: sensors.into(), causes: sensors.chars().map(|it| (it.into(), 5000)).collect() };
            let of = [(trouble.clone(), sign)].into();
            record.apply(judge.weigh(&record, Signs { time: second * 1000, of, waiting: Vec::new() }));
            let firing = record.alerts().filter(|(_, it)| it.is_firing());
            String::from_iter(firing.map(|(_, it)| format!("{} {} {:?}", it.reason, it.raised_at, it.alert.noticed_at)))
        });
        let [first, both, second] = ["a 5000 None", "ab 5000 Some(11000)", "b 5000 Some(11000)"];
        assert_eq!(rounds, ["", first, first, both, second, second]);
    }

    #[test]
    fn a_breach_that_returns_under_an_alarm_that_could_not_clear_is_a_new_alert() {
        let (mut judge, mut record) = (Judge::default(), AlarmRecord::default());
        let trouble = Trouble::Breached(RowName::whole("q"));
        let rounds = [(0, "9"), (1, ""), (2, "10"), (3, ""), (8, ""), (9, ""), (10, "25"), (11, "26")];
        let alerts = rounds.map(|(second, value)| {
            let sign = if value.is_empty() { Sign::Eased } else { Sign::Present { reason: value.into(), patience: 0 } };
            let of = [(trouble.clone(), sign)].into();
            record.apply(judge.weigh(&record, Signs { time: second * 1000, of, waiting: Vec::new() }));
            let episode = &record.latest[&trouble];
            format!("{} {:?} {}", episode.reason, episode.alert.noticed_at, episode.stands())
        });
        assert_eq!(alerts[..6], ["9 None true"; 6]);
        assert_eq!(alerts[6..], ["25 Some(10000) true"; 2]);
    }

    #[test]
    fn so_it_is_if_its_row_goes_from_one_limit_to_the_other() {
        let (mut judge, mut record) = (Judge::default(), AlarmRecord::default());
        let trouble = Trouble::Breached(RowName::whole("q"));
        let alerts = [(0, "above"), (1, "above"), (2, "below"), (3, "below"), (4, "above")].map(|(second, side)| {
            let sign = Sign::Present { reason: format!("it was {second}, with an alarm {side} 5"), patience: 0 };
            let of = [(trouble.clone(), sign)].into();
            record.apply(judge.weigh(&record, Signs { time: second * 1000, of, waiting: Vec::new() }));
            assert!(record.latest[&trouble].reason.contains(side));
            record.latest[&trouble].alert.noticed_at
        });
        assert_eq!(alerts, [None, None, Some(2000), Some(2000), Some(4000)]);
    }

    #[test]
    fn so_it_is_if_late_windows_were_past_that_other_limit_before() {
        for late_windows in 1..=3 {
            let (mut judge, mut record) = (Judge::default(), AlarmRecord::default());
            let trouble = Trouble::Breached(RowName::whole("q"));
            let reason = |side| format!("it was 9, with an alarm {side} 5");
            let mut show = |record: &mut AlarmRecord, time, side| {
                let of = [(trouble.clone(), Sign::Present { reason: reason(side), patience: 0 })].into();
                record.apply(judge.weigh(record, Signs { time, of, waiting: Vec::new() }));
            };
            show(&mut record, 1000, "above");
            for late in 1..=late_windows {
                let (time, windows) = (late * 2000, std::iter::once(late * 100..late * 100 + 10).collect());
                let breaches = vec![Breach { trouble: trouble.clone(), reason: reason("below"), windows }];
                record.apply(Verdicts { time, breaches, ..Verdicts::default() });
                assert_eq!(record.latest[&trouble].reason, reason("below"));
                show(&mut record, time + 1000, "above");
            }
            show(&mut record, 9000, "below");
            assert_eq!(record.latest[&trouble].alert.noticed_at, Some(9000), "nobody is paged after {late_windows}");
        }
    }

    #[test]
    fn an_interval_that_touches_each_limit_in_turn_is_one_warning() {
        let (mut judge, mut record) = (Judge::default(), AlarmRecord::default());
        let trouble = Trouble::PossiblyBreached(RowName::whole("q"));
        for (second, side) in [(0, "above"), (1, "below"), (2, "above")] {
            let sign = Sign::Present { reason: format!("it was 4 to 6, with an alarm {side} 5"), patience: 0 };
            let of = [(trouble.clone(), sign)].into();
            record.apply(judge.weigh(&record, Signs { time: second * 1000, of, waiting: Vec::new() }));
            assert_eq!(record.latest[&trouble].alert.noticed_at, None);
        }
    }

    #[test]
    fn so_it_is_if_its_row_kept_going_stale_and_coming_back() {
        // It is stale and current for so many seconds in turn, and then past its limit at this second.
        for (stale, current, end) in [(2, 2, 60), (1, 4, 60), (4, 1, 60), (4, 4, 9), (1, 1, 4)] {
            let (mut judge, mut record) = (Judge::default(), AlarmRecord::default());
            let trouble = Trouble::Breached(RowName::whole("q"));
            for second in -2..=end {
                let sign = match second {
                    _ if second < 0 || second == end => present(0).unwrap(),
                    _ if second % (stale + current) < current => Sign::Absent(second * 1000),
                    _ => Sign::Eased,
                };
                let of = [(trouble.clone(), sign)].into();
                record.apply(judge.weigh(&record, Signs { time: second * 1000, of, waiting: Vec::new() }));
            }
            assert_eq!(record.latest[&trouble].alert.noticed_at, (end > 5).then_some(end * 1000), "{stale}, {current}");
        }
    }

    #[test]
    fn restored_roots_send_the_end_of_a_warning_again_only_once_current_data_shows_that_it_is_over() {
        let (mut judge, mut record, trouble) = (Judge::default(), AlarmRecord::default(), Trouble::Stale("d1".into()));
        record.latest.insert(trouble.clone(), Episode { cleared_at: Some(1), ..Episode::default() });
        record.note_restore();
        let rounds = [(10, Sign::Unknown), (90, Sign::Absent(0)), (99, Sign::Absent(0)), (100, Sign::Absent(99_000))];
        let held = rounds.map(|(second, sign)| {
            let of = [(trouble.clone(), sign)].into();
            record.apply(judge.weigh(&record, Signs { time: second * 1000, of, waiting: Vec::new() }));
            record.latest[&trouble].alert.is_held
        });
        assert_eq!((held, record.history().count()), ([true, true, true, false], 0));
    }

    #[test]
    fn a_depot_that_keeps_claiming_damage_does_not_hide_anothers_second_lost_disk() {
        let source = |depot: &str, damaged_files: u16, reset_at: Option<Time>| {
            let source = serde_json::json!({"depot": depot, "hub": "h", "home": "h", "covered_to": 900, "readings": 0,
                "stale": false, "silent": {}, "reset_at": reset_at, "damaged_files": damaged_files});
            serde_json::from_value(source).unwrap()
        };
        let (mut judge, mut record) = (Judge::default(), AlarmRecord::default());
        for (time, files, reset_at) in [(1000, 0, 100), (2000, u16::MAX, 200), (3000, u16::MAX - 1, 200)] {
            let sources = vec![source("thief", files, None), source("d", 0, Some(reset_at))];
            record.apply(judge.weigh(&record, Signs::read(&Answers { time, sources, ..Answers::default() }, &[])));
        }
        assert_eq!(record.latest[&Trouble::ReadingsLost("d".into())].alert.noticed_at, Some(2000));
    }

    #[test]
    fn coverage_clears_an_alarm_and_time_does_not() {
        let well = |seconds: Time| Some(Sign::Absent(seconds * 1000));
        assert_eq!(standing([(0, present(0)), (1, well(0)), (7, well(1)), (8, well(6))]), [true, true, true, false]);
        let broken = [(0, present(0)), (1, well(1)), (2, Some(Sign::Unknown)), (9000, well(9000)), (9005, well(9005))];
        assert_eq!(standing(broken), [true, true, true, true, false]);
    }

    #[test]
    fn an_alarm_for_an_ended_window_stands_until_alertmanager_has_paged() {
        let trouble = Trouble::Stale("d1".into());
        let late = Episode { raised_at: 0, is_late: true, ..Episode::default() };
        let (mut judge, mut alarms) = (Judge::default(), AlarmRecord::default());
        alarms.latest.insert(trouble.clone(), late);
        let cleared = [1000, 45_000, 60_000].map(|time| {
            let of = [(trouble.clone(), Sign::Absent(time))].into();
            judge.weigh(&alarms, Signs { time, of, waiting: Vec::new() }).clear.len()
        });
        assert_eq!(cleared, [0, 0, 1]);
    }

    #[test]
    fn an_alarm_goes_with_its_subject_and_can_be_raised_again() {
        assert_eq!(standing([(0, present(0)), (1, None), (2, present(0))]), [true, false, true]);
    }
}
