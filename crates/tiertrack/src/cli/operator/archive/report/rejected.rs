//! The readings that a depot refused. They are in no figure, so a report has to name them.

use std::ops::Range;

use tiertrack_archive::Rejection;
use tiertrack_protocol::rejections::Reason;
use tiertrack_query::{Millis, Time};

/// Rejections for one reason, with no long wait between them.
#[derive(Debug, PartialEq)]
pub struct Spell {
    pub reason: u8,
    /// At most so many are of the period. It is exact unless a note of several reaches beyond that.
    pub count: u64,
    pub is_exact: bool,
    /// The first and last of the readings' own times, or of when they were refused if their clock was wrong.
    pub dates: (Time, Time),
    pub values: (i64, i64),
    /// Those may be of a time with labels that the report leaves out.
    pub is_shared: bool,
}

impl Spell {
    pub fn why(&self) -> &'static str {
        // A later release may have more reasons.
        postcard::from_bytes(&[self.reason]).map_or("readings that it could not take", Reason::describe)
    }
}

/// A note has the times of only its first and last reading.
pub fn has_some_in(note: &Rejection, times: &Range<Time>) -> bool {
    times.contains(&note.dates().0) || times.contains(&note.dates().1)
}

pub fn may_have_some_in(note: &Rejection, times: &Range<Time>) -> bool {
    has_some_in(note, times) || note.count > 2 && note.dates().0 < times.start && note.dates().1 >= times.end
}

/// In order of time. A depot notes its rejections once a minute, so a probe that stays broken would otherwise fill pages.
pub fn spells(
    rejections: impl IntoIterator<Item = Rejection>,
    period: &Range<Time>,
    longest_wait: Millis,
) -> Vec<Spell> {
    let spell = |it: Rejection| {
        let outside = <[Time; 2]>::from(it.dates()).iter().filter(|time| !period.contains(time)).count() as u32;
        let (count, is_exact) = (it.count.saturating_sub(outside).into(), outside == 0 || it.count == 2);
        Spell { reason: it.reason, count, is_exact, dates: it.dates(), values: it.values, is_shared: false }
    };
    let mut spells = Vec::from_iter(rejections.into_iter().filter(|it| may_have_some_in(it, period)).map(spell));
    spells.sort_by_key(|it| (it.reason, it.dates));
    spells.dedup_by(|next, last| {
        let joins = next.reason == last.reason && next.dates.0 - last.dates.1 <= longest_wait + 60_000;
        if joins {
            (last.count, last.dates.1) = (last.count + next.count, last.dates.1.max(next.dates.1));
            last.is_exact &= next.is_exact;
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
