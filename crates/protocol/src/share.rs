//! What a token that is limited to some sensors sees of one that has changed hands.
//!
//! A reading is its own if the number that it was logged under has its labels. When the reading was made or sent does not matter.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Extent, Millis, SensorNo, Time, Version};

use crate::Selector;
use crate::timing::READING_AHEAD;

/// The readings that the answer to a question may have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub only: Selector,
    /// For the archive, which has no labels beside its readings: the depots and versions of the fleet at which the sensor was another's.
    pub others: Vec<(String, Range<Version>)>,
}

impl Share {
    /// Whether it has a reading that was logged at this depot under this version of the fleet.
    pub fn has(&self, depot: &str, fleet: Version) -> bool {
        !self.others.iter().any(|(at, versions)| at == depot && versions.contains(&fleet))
    }
}

/// One of the numbers that a run can go on through. Nothing was logged under it before `from` or after `to`.
#[derive(Clone, Copy, Debug)]
pub struct Term {
    pub sensor: SensorNo,
    pub from: Time,
    pub to: Time,
}

/// How many of its stay's numbers a run can go on through, on either side of the one that it is listed under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    earlier: u16,
    later: u16,
}

impl Reach {
    pub fn of(numbers: &[SensorNo], own: SensorNo) -> Reach {
        let earlier = numbers.partition_point(|&no| no < own);
        Reach { earlier: earlier as u16, later: (numbers.len() - earlier - 1) as u16 }
    }

    /// Those numbers. Late readings may have given it the values of one that was added since, which is then `last_told`.
    pub fn within(self, stay: &[SensorNo], own: SensorNo, last_told: Option<SensorNo>) -> &[SensorNo] {
        let place = stay.partition_point(|&no| no < own);
        let end = (place + 1 + usize::from(self.later)).max(stay.partition_point(|&no| Some(no) <= last_told));
        &stay[place.saturating_sub(self.earlier.into())..end.min(stay.len())]
    }
}

/// An excursion, as far as it bears on who sees it.
#[derive(Clone, Copy, Debug)]
pub struct Run {
    pub listed_under: SensorNo,
    /// The newest number that its events have named, if that is known.
    pub last_told: Option<SensorNo>,
    pub extent: Extent,
}

/// What a token has of an excursion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// The number whose labels it is shown under.
    pub sensor: SensorNo,
    /// None of its values or notes can be another's.
    pub is_whole: bool,
    /// It has gone on under another, whose pages a note would stop.
    pub has_passed_on: bool,
}

impl Part {
    pub fn whole(sensor: SensorNo) -> Part {
        Part { sensor, is_whole: true, has_passed_on: false }
    }
}

impl Run {
    /// `terms` are oldest first. It is `None` if the token has no part in it.
    pub fn part(self, terms: &[Term], is_own: impl Fn(SensorNo) -> bool) -> Option<Part> {
        let Run { listed_under, last_told, extent } = self;
        let (start, end) = (extent.start, extent.end.unwrap_or(Time::MAX));
        // An event names the number of the run's last reading, but only an end is sure to make one.
        let may_outlast = last_told.is_none() || extent.end.is_none() || extent.is_cut;
        let (mut through, mut is_whole) = (Vec::new(), true);
        for (place, &Term { sensor, from, to }) in terms.iter().enumerate() {
            let (is_in, may_have_values) = if sensor < listed_under {
                let spans_change = terms.get(place + 1).is_some_and(|next| start < next.from && next.from <= end);
                (spans_change, start <= to.saturating_add(READING_AHEAD.as_millis() as Millis))
            } else {
                let is_told = Some(sensor) <= last_told;
                let is_named = sensor == listed_under || Some(sensor) == last_told;
                (is_named || from <= end && (is_told || may_outlast), is_told)
            };
            through.extend(is_in.then_some(sensor));
            is_whole &= !(is_in || may_have_values) || is_own(sensor);
        }
        let sensor = [listed_under].into_iter().chain(through.iter().rev().copied()).find(|&it| is_own(it))?;
        Some(Part { sensor, is_whole, has_passed_on: through.last().is_some_and(|&it| !is_own(it)) })
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Extremes, RunEnd};

    use super::*;

    const HOUR: Time = 3_600_000;

    /// For three owners who had a sensor for ten hours each, whether they see all of a run, a part, or nothing.
    fn seen(listed_under: SensorNo, last_told: Option<SensorNo>, start: Time, end: Option<Time>) -> [Option<bool>; 3] {
        let term =
            |sensor| Term { sensor, from: Time::from(sensor) * 10 * HOUR, to: Time::from(sensor + 1) * 10 * HOUR };
        let extent =
            Extent::of_run(start * HOUR, end.map_or(RunEnd::Open, |it| RunEnd::At(it * HOUR)), Extremes::of(9));
        let run = Run { listed_under, last_told, extent };
        [0, 1, 2].map(|owner| run.part(&[0, 1, 2].map(term), |it| it == owner).map(|it| it.is_whole))
    }

    #[test]
    fn a_run_within_one_owners_time_is_all_its_own() {
        assert_eq!(seen(0, None, 1, Some(2)), [Some(true), None, None]);
        assert_eq!(seen(1, Some(1), 11, Some(12)), [None, Some(true), None]);
        assert_eq!(seen(2, Some(2), 21, None), [None, None, Some(true)]);
    }

    #[test]
    fn so_is_one_that_ended_before_its_depot_heard_of_the_change() {
        assert_eq!(seen(0, Some(0), 9, Some(12)), [Some(true), None, None]);
    }

    #[test]
    fn each_owner_has_a_part_of_a_run_that_spans_them() {
        assert_eq!(seen(0, Some(1), 9, Some(12)), [Some(false), Some(false), None]);
        assert_eq!(seen(1, Some(1), 9, Some(12)), [Some(false), Some(false), None]);
        assert_eq!(seen(0, None, 9, None), [Some(false); 3]);
    }

    #[test]
    fn late_readings_make_an_old_run_their_owners_too() {
        assert_eq!(seen(0, Some(2), 1, Some(2)), [Some(false), None, Some(false)]);
    }
}
