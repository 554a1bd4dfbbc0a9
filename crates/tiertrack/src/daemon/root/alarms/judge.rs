//! From signs to verdicts: raise promptly, and clear only on proof.
//!
//! A depot that has just died looks current for some seconds, and in those seconds its last values may let a row look
//! well. So time passing clears nothing. The row must look well without a break until its *coverage* has moved on by
//! [`PROOF`], which it can only do if every one of its depots and sensors has been heard from since.

use std::collections::BTreeMap;

use tiertrack_protocol::root::{Alarms, Trouble, Verdicts};
use tiertrack_query::{Millis, Time};

use super::signs::{Sign, Signs};

/// Longer than the 3 s after which a depot lists a sensor as silent. It also keeps an alarm from flapping.
const PROOF: Millis = 5000;
/// An alarm for an ended window stands at least this long. Alertmanager waits 30 s by default before it pages, and tells
/// nobody of an alert that was resolved meanwhile.
const LATE_STANDS_FOR: Millis = 60_000;

/// Remembers only the troubles whose sign disagreed with their alarm in the last round.
#[derive(Default)]
pub struct Judge {
    present_since: BTreeMap<Trouble, Time>,
    /// The coverage when each was first seen to be absent, or the time then if that is later.
    absent_since: BTreeMap<Trouble, Time>,
}

impl Judge {
    pub fn weigh(&mut self, alarms: &Alarms, Signs { time, mut of, waiting }: Signs) -> Verdicts {
        let before = std::mem::take(self);
        let mut verdicts = Verdicts { time, ..Verdicts::default() };
        for (trouble, episode) in alarms.iter().filter(|(_, episode)| episode.stands()) {
            match (of.remove(trouble), trouble) {
                (Some(Sign::Present { .. } | Sign::Unknown), _) => {}
                (Some(Sign::Absent(covered_to)), _) => {
                    let since = before.absent_since.get(trouble).copied().unwrap_or(time.max(covered_to));
                    self.absent_since.insert(trouble.clone(), since);
                    // A clock that has stepped back must not keep it standing.
                    let is_heard = !episode.is_late || (time - episode.raised_at).abs() >= LATE_STANDS_FOR;
                    verdicts.clear.extend((is_heard && covered_to - since >= PROOF).then(|| trouble.clone()));
                }
                (None, Trouble::Breached(row) | Trouble::PossiblyBreached(row)) if waiting.contains(&row.query) => {}
                // An administrator has removed the query, its limit, the group's sensors or the depot.
                (None, _) => verdicts.clear.push(trouble.clone()),
            }
        }
        for (trouble, sign) in of {
            let Sign::Present { reason, patience } = sign else { continue };
            let since = before.present_since.get(&trouble).copied().unwrap_or(time);
            self.present_since.insert(trouble.clone(), since);
            verdicts.raise.extend((time - since >= patience).then_some((trouble, reason)));
        }
        verdicts
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::root::{AlarmRecord, Episode};

    use super::*;

    fn present(patience: Millis) -> Option<Sign> {
        Some(Sign::Present { reason: String::new(), patience })
    }

    /// Whether the alarm stands after each round, which is a time in seconds and a sign.
    fn standing<const N: usize>(rounds: [(Time, Option<Sign>); N]) -> [bool; N] {
        let (mut judge, mut alarms, trouble) = (Judge::default(), AlarmRecord::default(), Trouble::Stale("d1".into()));
        rounds.map(|(seconds, sign)| {
            let of = sign.into_iter().map(|sign| (trouble.clone(), sign)).collect();
            alarms.apply(judge.weigh(&alarms.latest, Signs { time: seconds * 1000, of, waiting: Vec::new() }));
            alarms.latest.get(&trouble).is_some_and(|episode| episode.stands())
        })
    }

    #[test]
    fn patience_starts_again_after_a_break() {
        let rounds = [(0, present(5000)), (4, Some(Sign::Unknown)), (6, present(5000)), (11, present(5000))];
        assert_eq!(standing(rounds), [false, false, false, true]);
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
        let late = Episode { raised_at: 0, cleared_at: None, reason: String::new(), is_late: true, windows: None };
        let (mut judge, alarms) = (Judge::default(), Alarms::from([(trouble.clone(), late)]));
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
