//! A hub's part in a [tally](tiertrack_protocol::tally): it passes on what its depots name, as far as a ration allows.
//!
//! All of a hub's depots may take over at once, after a power cut, and their lists would then crowd out the answers.

use std::collections::VecDeque;

use tiertrack_query::Time;

use tiertrack_protocol::tally::{MOST_TALLIED, cost};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::{Cursor, Times, Tuning};

/// Bytes a second under the default limit: a sixth of a hub's part of it, and enough for 40 sensors that keep no step.
const RATE: i64 = 80;
/// The ration can be saved up for this long.
const SAVED: Duration = Duration::from_secs(45);
/// Most copies are soon switched off. So a tally that has this many readings leaves half of the savings to younger ones.
const YOUNG: usize = MOST_TALLIED / 10;

pub(crate) struct Ration {
    spent_to: Mono,
}

/// One member's lists.
#[derive(Default)]
pub(crate) struct Lists {
    /// Those that the root may lack, each with its cursor's time and `readings`.
    unacknowledged: VecDeque<(Time, u64, Times)>,
    /// How many readings have been let through since its opening, and whether any have not.
    passed: usize,
    is_cut: bool,
}

impl Default for Ration {
    fn default() -> Ration {
        Ration { spent_to: Mono::LONG_AGO }
    }
}

impl Ration {
    /// Empties a list that cannot be paid for, or that follows such a one and so is of no use. Returns whether it did.
    pub fn charge(
        &mut self,
        lists: &mut Lists,
        (times, cursor): (&mut Times, Cursor),
        tuning: Tuning,
        clock: Mono,
    ) -> bool {
        if times.is_empty() {
            return false;
        }
        let limit = (tuning.limit_ppm.clamp(1, 1_000_000) as i64, Tuning::default().limit_ppm as i64);
        let price = Duration::from_millis(cost(times, cursor) * 1000 * limit.1 / (RATE * limit.0));
        let spent_to = self.spent_to.max(clock - SAVED) + price;
        lists.passed += times.len();
        lists.is_cut |=
            lists.passed > MOST_TALLIED || spent_to > if lists.passed > YOUNG { clock - SAVED / 2 } else { clock };
        if lists.is_cut {
            *times = Times::new()
        } else {
            self.spent_to = spent_to
        }
        lists.is_cut
    }
}

impl Lists {
    pub fn opened(&mut self) {
        (self.passed, self.is_cut) = (0, false);
    }

    pub fn push(&mut self, cursor: Cursor, times: Times) {
        self.unacknowledged.extend((!times.is_empty()).then_some((cursor.time, cursor.readings, times)));
    }

    pub fn append(&mut self, mut later: Lists) {
        self.unacknowledged.append(&mut later.unacknowledged);
    }

    pub fn acknowledge(&mut self, time: Time) {
        self.unacknowledged.retain(|list| list.0 > time);
    }

    pub fn go_back(&mut self, time: Time) {
        self.unacknowledged.retain(|list| list.0 <= time);
    }

    /// The last readings that count after `told` and by `cursor`, as far back as none is missing.
    pub fn between(&self, told: Cursor, cursor: Cursor) -> Times {
        let mut times = Times::new();
        for (time, readings, list) in self.unacknowledged.iter().rev() {
            if *time <= told.time || readings.wrapping_add(times.len() as u64) != cursor.readings {
                break;
            }
            times.extend(list);
        }
        times.sort_unstable();
        times
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forty_depots_that_take_over_at_once_stay_within_the_ration_and_one_alone_is_passed_on_whole() {
        for depots in [1, 40] {
            let mut ration = Ration::default();
            let (mut lists, mut bytes) = (Vec::from_iter((0..depots).map(|_| Lists::default())), 0);
            for time in (0..400_000).step_by(2000) {
                for lists in &mut lists {
                    let cursor = Cursor { newest: time, ..Cursor::START };
                    let mut times = Vec::from_iter((0..80).map(|it| (it / 2, time + 1000 * i64::from(it % 2), 0)));
                    times.iter_mut().for_each(|it| it.1 += (it.1 / 1000 + i64::from(it.0)).pow(2) % 101);
                    ration.charge(lists, (&mut times, cursor), Tuning::default(), Mono::from_millis(time));
                    bytes += cost(&times, cursor);
                }
            }
            assert!(bytes <= RATE * 445, "{bytes}");
            assert!(depots > 1 || !lists[0].is_cut);
        }
    }
}
