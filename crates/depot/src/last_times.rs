//! Keeps the root's bound on each sensor's last time true, and as tight as a small budget allows.
//!
//! A bound that a new reading has passed must be raised. Lowering one only narrows what would be in doubt after a lost disk,
//! so it is paid for from a bucket, and as that drains only the loosest bounds are lowered. Giving an entry up is free, so
//! each token stands for two changes at most.

use tiertrack_query::{Logged, Millis, Tip};

use super::numbering::Numbering;
use tiertrack_protocol::lasts::MOST_EXACT;
use tiertrack_protocol::{Cursor, ExactLasts, Last, Lasts};

/// A sensor that reads once a second is never this far behind the newest, or this long without a reading.
const TOLERANCE: Millis = 1500;
/// An empty bucket has doubled the tolerance this often, to about six minutes.
const DOUBLINGS: i64 = 8;
/// A sensor that passes its bound by less than this is reading steadily, so it gets one that moves with the cursor.
const STEADY: Millis = 5000;
/// The room that such a bound leaves for a reading that arrives sooner than the last did.
const JITTER: Millis = 250;
/// The bucket holds a token for each sensor, and this many more.
const SPARE_TOKENS: i64 = 64;
/// It gains a token for each sensor, and for this many more, in this much log time. For 40 sensors that is a token
/// in 2.6 s, of about six bytes: 0.36% of their raw volume.
const REFILL: (i64, Millis) = (75, 300_000);

#[derive(Default)]
pub(super) struct LastTimes {
    lasts: Lasts,
    /// The tokens that the bucket lacks, times the length of a refill.
    spent: i64,
    refilled_to: Millis,
}

impl LastTimes {
    /// The bounds at `cursor`, where the readings above the floor amount to `tip`, and the times that they are furthest from.
    pub fn at(&mut self, cursor: Cursor, tip: &Tip, numbering: &Numbering) -> (&Lasts, ExactLasts) {
        let sensors = numbering.layout.sensors.len() as i64;
        let elapsed = (cursor.time - std::mem::replace(&mut self.refilled_to, cursor.time)).clamp(0, 2 * REFILL.1);
        self.spent = (self.spent - elapsed * (sensors + REFILL.0)).max(0);
        let (old, mut loose) = (std::mem::take(&mut self.lasts), Vec::new());
        for (name, no) in numbering.layout.sensors.iter().map(|sensor| &sensor.name).zip(0..) {
            let numbers = numbering.all_of_name(name);
            let first = numbers.iter().find_map(|&no| Some((no, numbering.at_root(no)?)));
            let Some((_, at_root)) = first.filter(|first| first.0 == no) else { continue };
            let last = numbers.iter().filter_map(|&no| *tip.last.get(usize::from(no))?).max_by_key(|last| last.time);
            let entry = self.next(old.0.get(&at_root).copied(), last, cursor, (sensors + SPARE_TOKENS) * REFILL.1);
            self.lasts.0.extend(entry.map(|entry| (at_root, entry)));
            let time = last.map_or(-1, |last| last.time);
            loose.extend(Some((time - Last::at(entry, cursor), at_root, time)).filter(|it| it.0 < 0));
        }
        if loose.len() > MOST_EXACT {
            loose.select_nth_unstable(MOST_EXACT);
        }
        let mut exact = Vec::from_iter(loose.into_iter().take(MOST_EXACT).map(|(_, sensor, time)| (sensor, time)));
        exact.sort_unstable();
        (&self.lasts, exact)
    }

    fn next(&mut self, old: Option<Last>, last: Option<Logged>, cursor: Cursor, capacity: i64) -> Option<Last> {
        let time = last.map_or(-1, |last| last.time);
        let lively = last.filter(|last| cursor.time - last.logged_at <= TOLERANCE);
        let shortage = (2 * self.spent - capacity).max(0) * DOUBLINGS / capacity;
        let tolerance = if lively.is_none() && shortage == 0 { 0 } else { TOLERANCE << shortage.min(DOUBLINGS) };
        let slack = Last::at(old, cursor) - time;
        let (kept, slack_if_kept) = if slack < 0 { (None, cursor.newest - time) } else { (old, slack) };
        if slack_if_kept <= tolerance || self.spent + REFILL.1 > capacity {
            return kept;
        }
        self.spent += REFILL.1;
        let steady = lively.filter(|_| (-STEADY..0).contains(&slack));
        Some(steady.map_or(Last::By(time), |last| Last::Within(time - last.logged_at + JITTER)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tiertrack_query::{Layout, Sensor, Time};

    use super::*;
    use crate::incarnations::Incarnations;

    /// How many changes 40 sensors cost in an hour, and the loosest bound at its end. `last` gives a sensor's last log time and
    /// own time.
    fn hour(last: impl Fn(Time, i64) -> (Time, Time)) -> (usize, Millis) {
        let sensors = (0..40).map(|no| Sensor { name: format!("s{no}"), ..Sensor::default() }).collect();
        let layout = Arc::new(Layout { sensors, ..Layout::default() });
        let numbering = Numbering::new(&layout, Incarnations::default().follow(&layout, 0, 0)).unwrap();
        let (mut times, mut told, mut changes, mut loosest) = (LastTimes::default(), Lasts::default(), 0, 0);
        for now in (1_000_000..4_600_000).step_by(2000) {
            let last = (0..40).map(|no| last(now, no)).map(|(logged_at, time)| Logged { logged_at, time, value: 0 });
            let tip = Tip { last: last.map(Some).collect(), ..Tip::default() };
            let own_times = || tip.last.iter().flatten().map(|last| last.time);
            let cursor = Cursor { time: now, newest: own_times().max().unwrap(), ..Cursor::START };
            let news = told.changes_to(times.at(cursor, &tip, &numbering).0);
            told.apply(Some(&news));
            let slacks = || own_times().zip(0..).map(|(time, no)| Last::at(told.0.get(&no).copied(), cursor) - time);
            assert!(slacks().all(|slack| slack >= 0));
            (changes, loosest) = (changes + news.len(), slacks().max().unwrap());
        }
        (changes, loosest)
    }

    #[test]
    fn sensors_that_keep_step_cost_nothing_and_skewed_ones_two_changes_each() {
        assert_eq!(hour(|now, no| (now - 25 * no, now - 25 * no)), (0, 975));
        assert_eq!(hour(|now, no| (now, now + if no == 0 { 50_000 } else { 0 })), (78, JITTER));
    }

    /// The root would need every sensor's time in every report, which the traffic limit has no room for.
    #[test]
    #[should_panic(expected = "a bound is loose")]
    fn known_issue_sensors_that_do_not_keep_step_have_a_longer_doubt() {
        let (_, loosest) = hour(|now, no| [(now + 250 * no) / 10_000 * 10_000 - 250 * no; 2].into());
        assert!(loosest <= TOLERANCE, "a bound is loose: by {loosest} ms");
    }

    #[test]
    fn a_quiet_sensors_bound_is_exact() {
        assert_eq!(hour(|now, no| if no == 0 { (900_000, 800_123) } else { (now, now) }), (1, 0));
    }

    #[test]
    fn sensors_that_never_keep_step_stay_within_the_budget() {
        let (changes, _) = hour(|now, no| [(now + 250 * no) / 10_000 * 10_000 - 250 * no; 2].into());
        assert!(changes as i64 <= 2 * (40 + SPARE_TOKENS + 12 * (40 + REFILL.0)), "{changes}");
    }
}
