//! When `throttled` or a backlog waives promise 6, and how much of it a run waived.
//!
//! The system itself says who is throttled. The contract believes it only while ingress, which the lab counts for
//! itself, has lately been near the limit. Otherwise a system could keep the promise by calling every hub throttled.

use std::ops::{Add, Range, RangeInclusive};

use super::faults::{Faults, clear_of};
use super::fleet::Fleet;
use super::history::History;
use super::record::{Answered, Sighting, Source, Timeline, Watched};
use super::violation::{Kind, Violations};
use super::{Ms, STALE_AFTER};

/// Ingress is averaged over each of these, and the greater counts.
const WINDOWS: [Ms; 2] = [10_000, 60_000];
/// Samples are a few milliseconds off their seconds.
const SAMPLE_SLACK: Ms = 50;
/// `throttled` counts for this long after ingress ran at `BUSY` of the limit's rate.
const MEMORY: Ms = 20_000;
const BUSY: f64 = 0.75;
/// A depot with readings that span more than this to report may be stale while ingress runs at `DRAINING` of that rate.
const BACKLOG: Ms = 3_600_000;
const DRAINING: f64 = 0.5;

/// How near ingress ran to its limit: for each sample, its time and the fraction of the limit's rate.
pub struct Ingress(Vec<(Ms, f64)>);

impl Ingress {
    /// `totals` are times with the bytes sent until then, in order. `limit` is in bytes a second. Where a sample is
    /// missing a window takes in more bytes, so a gap can excuse the system but cannot accuse it.
    pub fn new(totals: &[(Ms, u64)], limit: f64) -> Ingress {
        let fraction = |&(at, total): &(Ms, u64)| {
            let over = |window: Ms| {
                let first = totals.partition_point(|sample| sample.0 <= at - window + SAMPLE_SLACK).saturating_sub(1);
                total.saturating_sub(totals[first].1) as f64 * 1000.0 / window as f64 / limit
            };
            (at, WINDOWS.map(over).into_iter().fold(0.0, f64::max))
        };
        Ingress(totals.iter().map(fraction).collect())
    }

    /// Whether a window that ended in `during` reached this fraction. The first sample after it speaks for its end.
    fn reached(&self, fraction: f64, during: RangeInclusive<Ms>) -> bool {
        let [first, last] = [during.start(), during.end()].map(|time| self.0.partition_point(|it| it.0 < *time));
        self.0.iter().take(last + 1).skip(first).any(|sample| sample.1 >= fraction)
    }

    fn was_busy(&self, moment: Ms) -> bool {
        self.reached(BUSY, moment - MEMORY..=moment)
    }

    /// Whether the answer names a throttled hub, and may.
    pub(super) fn waives(&self, answer: &Answered) -> bool {
        !answer.throttled.is_empty() && self.was_busy(answer.moment)
    }

    /// Whether a depot may be stale at `moment` because of its own backlog. A rate shows in an average only later, so
    /// every 10 s that contains the moment counts too.
    pub(super) fn drains(&self, backlogs: &[Range<Ms>], moment: Ms) -> bool {
        !clear_of(backlogs, moment, moment) && self.reached(DRAINING, moment - MEMORY..=moment + WINDOWS[0])
    }
}

/// The contract says "its hub" both of a depot's home and of the one that it last came through. Either will do.
pub(super) fn names_its_hub(answer: &Answered, source: &Source, home: usize) -> bool {
    answer.throttled.iter().any(|&hub| Some(hub) == source.hub || hub as usize == home)
}

/// When the depot had logged over an hour of readings that were not yet shown as covered.
pub(super) fn backlogs(history: &History, timeline: &Timeline) -> Vec<Range<Ms>> {
    let times = |place: usize| history.batches[place].1.iter().map(|reading| reading.time);
    let newest: Vec<_> = (0..history.batches.len()).map(|place| times(place).max()).collect();
    let backlog = |Sighting { source, from, until, .. }: &Sighting| {
        let mut uncovered = history.batches_to(source.covered_to)..history.batches_to(Some(*until));
        let oldest = times(uncovered.clone().next()?).min()?;
        let tipping = uncovered.find(|&place| newest[place] > Some(oldest + BACKLOG))?;
        Some(history.batches[tipping].0.max(*from)..until + 1)
    };
    let mut backlogs: Vec<_> = timeline.sightings.iter().filter_map(backlog).collect();
    backlogs.sort_by_key(|backlog| backlog.start);
    // One backlog is seen in many states of its source, with no answer between one and the next.
    backlogs.dedup_by(|later, earlier| {
        let joins = later.start <= earlier.end + STALE_AFTER;
        if joins {
            earlier.end = earlier.end.max(later.end);
        }
        joins
    });
    backlogs
}

/// "No other may be for its sake": `throttled` excuses no other depot during a backlog, unless ingress was near the limit
/// before it began. Without either excuse, the check of the depot's own source has already objected.
pub(super) fn check_neighbours(
    fleet: &Fleet,
    watched: &Watched,
    faults: &Faults,
    ingress: &Ingress,
    backlogs: &[Vec<Range<Ms>>],
    found: &mut Violations,
) {
    let all = backlogs.iter().zip(&fleet.depots).flat_map(|(own, depot)| own.iter().map(move |it| (&depot.name, it)));
    for (culprit, backlog) in all.filter(|(_, backlog)| !ingress.was_busy(backlog.start)) {
        let during = backlog.start..backlog.end + MEMORY;
        let waiving: Vec<_> =
            watched.answers.iter().filter(|it| during.contains(&it.moment) && ingress.waives(it)).collect();
        for (depot, timeline) in watched.depots.iter().enumerate() {
            let suffers = |answer: &&&Answered| {
                let is_excused = |source| names_its_hub(answer, source, fleet.depots[depot].home);
                timeline.source_at(answer.moment).is_some_and(|source| source.stale && is_excused(source))
                    && faults.is_owed(depot, answer.moment)
                    && clear_of(&backlogs[depot], answer.moment - MEMORY, answer.moment)
            };
            if let Some(answer) = waiving.iter().find(suffers) {
                let name = &fleet.depots[depot].name;
                found.add(Kind::Progress, answer.moment, || format!("{name} is stale for the backlog of {culprit}"));
            }
        }
    }
}

/// Seconds, added up over depots.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Excuses {
    /// The depot had had a path for 30 s.
    pub owed: u64,
    /// Of those, its hub was named.
    pub waived: u64,
    /// Of the waived, ingress was too low for the name to excuse anything.
    pub unfounded: u64,
    /// Of the waived, it was stale.
    pub used: u64,
    /// Of the used, only its home was named, and not the hub that it was shown under.
    pub used_by_home: u64,
}

impl Excuses {
    pub(super) fn of_depot(
        fleet: &Fleet,
        depot: usize,
        watched: &Watched,
        faults: &Faults,
        ingress: &Ingress,
    ) -> Excuses {
        let seconds = watched.answers.chunk_by(|a, b| a.received / 1000 == b.received / 1000).map(|all| &all[0]);
        let count = |answer: &Answered| {
            let source = watched.depots[depot].source_at(answer.moment)?;
            let waived = names_its_hub(answer, source, fleet.depots[depot].home);
            let used = waived && source.stale;
            let by_home = used && source.hub.is_some_and(|hub| !answer.throttled.contains(&hub));
            let [waived, unfounded, used, used_by_home] =
                [waived, waived && !ingress.waives(answer), used, by_home].map(u64::from);
            Some(Excuses { owed: 1, waived, unfounded, used, used_by_home })
        };
        seconds
            .filter(|answer| faults.is_owed(depot, answer.moment))
            .filter_map(count)
            .fold(Excuses::default(), Add::add)
    }
}

impl Add for Excuses {
    type Output = Excuses;

    fn add(self, other: Excuses) -> Excuses {
        Excuses {
            owed: self.owed + other.owed,
            waived: self.waived + other.waived,
            unfounded: self.unfounded + other.unfounded,
            used: self.used + other.used,
            used_by_home: self.used_by_home + other.used_by_home,
        }
    }
}

/// The stretches in which every answer named this hub.
pub fn spells(answers: &[Answered], hub: usize) -> Vec<Range<Ms>> {
    let names = |answer: &Answered| answer.throttled.contains(&(hub as u32));
    let runs = answers.chunk_by(|a, b| names(a) == names(b)).filter(|run| names(&run[0]));
    runs.map(|run| run[0].received..run[run.len() - 1].received).collect()
}
