//! The readings that a depot refused. They are in no figure, so a report has to name them.

use std::ops::Range;

use tiertrack_archive::Rejection;
use tiertrack_protocol::rejections::Reason;
use tiertrack_query::{Millis, Time};

/// Rejections for one reason, with no long wait between them.
#[derive(Debug, PartialEq)]
pub struct Spell {
    pub reason: u8,
    pub count: u64,
    /// The first and last of the readings' own times, or of when they were refused if their clock was wrong.
    pub dates: (Time, Time),
    pub values: (i64, i64),
}

impl Spell {
    pub fn why(&self) -> &'static str {
        // A later release may have more reasons.
        postcard::from_bytes(&[self.reason]).map_or("readings that it could not take", Reason::describe)
    }

    pub fn touches(&self, times: &Range<Time>) -> bool {
        self.dates.0 < times.end && self.dates.1 > times.start
    }
}

/// In order of time. A depot notes its rejections once a minute, so a probe that stays broken would otherwise fill pages.
pub fn spells(
    rejections: impl IntoIterator<Item = Rejection>,
    period: &Range<Time>,
    longest_wait: Millis,
) -> Vec<Spell> {
    let spell =
        |it: Rejection| Spell { reason: it.reason, count: it.count.into(), dates: it.dates(), values: it.values };
    let mut spells = Vec::from_iter(rejections.into_iter().map(spell));
    spells.retain(|it| it.dates.0 < period.end && it.dates.1 >= period.start);
    spells.sort_by_key(|it| (it.reason, it.dates));
    spells.dedup_by(|next, last| {
        let joins = next.reason == last.reason && next.dates.0 - last.dates.1 <= longest_wait + 60_000;
        if joins {
            (last.count, last.dates.1) = (last.count + next.count, last.dates.1.max(next.dates.1));
            last.values = (last.values.0.min(next.values.0), last.values.1.max(next.values.1));
        }
        joins
    });
    spells.sort_by_key(|it| it.dates);
    spells
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = 1_800_000_000_000;

    #[test]
    fn a_probe_that_stays_broken_is_one_spell_and_a_wrong_clock_is_dated_by_the_depot() {
        let at = |minute: i64, reason: Reason, times| {
            let (logged_at, values) = (START + minute * 60_000, (-127_000, minute));
            Rejection { logged_at, depot: "d1".into(), reason: reason as u8, count: 60, times, values }
        };
        let broken =
            |minute| at(minute, Reason::InvalidValue, (START + (minute - 1) * 60_000, START + minute * 60_000));
        let all = (1..=100).chain([200]).map(broken).chain([at(50, Reason::WrongClock, (0, 59))]);
        let found = spells(all, &(START..START + 86_400_000), 10_000);
        assert_eq!(Vec::from_iter(found.iter().map(|it| (it.count, it.values.1))), [(6000, 100), (60, 50), (60, 200)]);
        assert_eq!((found[1].dates.0, found[1].why()), (START + 3_000_000, Reason::WrongClock.describe()));
    }
}
