//! The clocks of the present leader and the last few, by which depots' confirmations are judged.
//!
//! A confirmation is stamped with the monotonic clock of the leader that took it. Each read barrier brings
//! back a reading of that clock, made after the barrier began. Adding all the time since it began gives
//! a time that the clock cannot have passed, even if that leader has died since. So a depot that was
//! fresh stays fresh through an election, and any error is towards stale.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tiertrack_protocol::time;
use tiertrack_root::LeaderClock;

/// More than can follow one another in the few seconds for which a confirmation counts.
const KEPT: usize = 8;
/// Two machines' clocks drift apart by less than one part in this many.
const DRIFT: i64 = 1000;

#[derive(Default)]
pub(super) struct Leaders(VecDeque<(LeaderClock, Instant)>);

impl Leaders {
    /// Notes a reading that was made at some moment from `asked` to `now`. A slow barrier gives a loose bound, which
    /// would show depots as stale too soon, so a tighter one is kept unless this reading proves it wrong.
    pub fn hear(&mut self, clock: LeaderClock, asked: Instant, now: Instant) {
        let looser = clock.mono..advance(clock, now - asked).mono;
        if self.at(now).iter().any(|known| known.epoch == clock.epoch && looser.contains(&known.mono)) {
            return;
        }
        self.0.retain(|(known, _)| known.epoch != clock.epoch);
        self.0.push_front((clock, asked));
        self.0.truncate(KEPT);
    }

    /// Notes the leader's own bounds on the clocks before its own, which a root that has restarted lacks.
    pub fn hear_of_earlier(&mut self, clocks: Vec<LeaderClock>, asked: Instant) {
        for clock in clocks {
            if self.0.len() < KEPT && self.0.iter().all(|(known, _)| known.epoch != clock.epoch) {
                self.0.push_back((clock, asked));
            }
        }
    }

    pub fn at(&self, now: Instant) -> Vec<LeaderClock> {
        self.0.iter().map(|&(clock, asked)| advance(clock, now - asked)).collect()
    }
}

fn advance(clock: LeaderClock, elapsed: Duration) -> LeaderClock {
    let elapsed = time::Duration::from_millis(elapsed.as_millis() as i64 + 1);
    LeaderClock { mono: clock.mono.saturating_add(elapsed + elapsed / DRIFT), ..clock }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_former_leaders_clock_runs_on_and_never_slow() {
        let (start, mut leaders) = (Instant::now(), Leaders::default());
        let (at, clock) = (
            |s| start + Duration::from_secs(s),
            |epoch, mono| LeaderClock { epoch, mono: time::Mono::from_millis(mono) },
        );
        leaders.hear(clock(1, 400), at(0), at(0));
        leaders.hear(clock(1, 1000), at(1), at(1));
        leaders.hear(clock(2, 70), at(3), at(3));
        assert_eq!(leaders.at(at(5)), [clock(2, 2073), clock(1, 5005)]);
    }

    #[test]
    fn a_root_that_has_restarted_learns_a_former_leaders_clock_from_the_next() {
        let (start, mut next, mut restarted) = (Instant::now(), Leaders::default(), Leaders::default());
        let (at, former) = (|s| start + Duration::from_secs(s), LeaderClock { epoch: 1, mono: time::Mono::ZERO });
        next.hear(former, at(0), at(0));
        for asked in [12, 13] {
            restarted.hear_of_earlier(next.at(at(asked + 1)), at(asked));
        }
        assert_eq!(restarted.at(at(20)), [LeaderClock { mono: time::Mono::from_millis(21_023), ..former }]);
    }

    #[test]
    fn a_slow_barrier_does_not_loosen_the_bound_but_can_refute_it() {
        let (start, mut leaders) = (Instant::now(), Leaders::default());
        let (at, clock) =
            (|s| start + Duration::from_secs(s), |mono| LeaderClock { epoch: 1, mono: time::Mono::from_millis(mono) });
        leaders.hear(clock(0), at(0), at(0));
        leaders.hear(clock(3000), at(1), at(3));
        assert_eq!(leaders.at(at(3)), [clock(3004)]);
        leaders.hear(clock(9000), at(4), at(4));
        assert_eq!(leaders.at(at(4)), [clock(9001)]);
    }
}
