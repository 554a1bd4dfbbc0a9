//! When the archive cannot vouch for a sensor. It knows that only by log time, which is the readings' own unless they came late.

use tiertrack_series::Ranges;

use crate::Selection;

/// Within a selection's period.
#[derive(Debug, PartialEq, Eq)]
pub struct Doubts {
    /// A depot lost what it logged then, before that was archived.
    pub lost: Ranges,
    /// No object accounts for these times.
    pub missing: Ranges,
    /// Nor does any for what the sensor's last depot logged after this. It is not archived yet, or is missing.
    pub reach: i64,
}

impl Selection {
    /// A depot's troubles do not count for the times at which the sensor was reading at another.
    pub fn doubts(&self, sensor: &str) -> Doubts {
        let (stays, start, end) = (self.stays(sensor), self.period.start - 1, self.period.end - 1);
        let (mut lost, mut missing, mut reach) = (Ranges::default(), Ranges::default(), None::<i64>);
        for (depot, coverage) in self.coverage_of(sensor) {
            // A depot that has none of its readings here may have had it before the others.
            let (first, last) = stays.get(depot).copied().unwrap_or((i64::MIN, i64::MIN));
            let came = stays.values().filter(|other| other.0 < first).map(|other| other.1.min(first)).max();
            let left = stays.values().filter(|other| other.1 > last).map(|other| other.0.max(last)).min();
            let stay = Ranges::of(came.unwrap_or(start).max(start), left.unwrap_or(end).min(end));
            let (all, known_to) = (coverage.all(), coverage.known_to());
            let due = if left.is_some() { stay.clone() } else { stay.within(&Ranges::of(-1, known_to)) };
            (lost, missing) = (lost.union(&coverage.lost.within(&stay)), missing.union(&due.without(&all)));
            if left.is_none() {
                reach = Some(reach.map_or(known_to, |other| other.min(known_to)));
            }
        }
        Doubts { lost, missing, reach: reach.unwrap_or(-1) }
    }
}
