//! A *hole* is covered log that nobody holds. If the answers rest on it there is a *break*, and counting starts afresh.
//!
//! What had counted still does. Only what was covered and not yet copied when the disk was lost makes a break, and only hubs' full disks
//! explain that. With no break, the faults must have struck every copy of a batch. All else that is in a hole must still reach the archive.

use super::faults::{Fault, Faults, Node, Outage};
use super::record::{Sighting, Watched};
use super::sent::Sent;
use super::violation::{Kind, Violations};
use super::{GRACE, Ms};

#[derive(Clone, Copy, Debug)]
pub struct Break {
    /// Its log time, which is just past the last that was covered.
    pub at: Ms,
    copied_to: Option<Ms>,
}

impl Break {
    pub fn has_in_hole(&self, logged_at: Ms) -> bool {
        self.copied_to < Some(logged_at) && logged_at < self.at
    }
}

/// Those that a source has shown, in order.
pub fn breaks(sightings: &[Sighting]) -> Vec<Break> {
    let mut times = Vec::from_iter(sightings.iter().filter_map(|seen| seen.source.broke_at));
    times.sort_unstable();
    times.dedup();
    let with_hole = |at| {
        let before = sightings.iter().filter(|seen| seen.source.covered_to < Some(at));
        Break { at, copied_to: before.filter_map(|seen| seen.source.copied_to.flatten()).max() }
    };
    times.into_iter().map(with_hole).collect()
}

/// The first and last log time of what a depot's own log may lack in the end, though it had counted.
pub fn lacking(sightings: &[Sighting]) -> Option<(Ms, Ms)> {
    let before_break = breaks(sightings).pop().map(|it| (Ms::MIN, it.at - 1));
    let shown = sightings.last().and_then(|seen| seen.source.hole);
    before_break.into_iter().chain(shown).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}

/// "An archive that is down may still have that log. So a depot that cannot report without it stays stale."
pub fn may_await_archive(breaks: &[Break], watched: &Watched, covered_to: Option<Ms>, time: Ms) -> bool {
    let mut outages = watched.archive.iter().flat_map(|it| &it.outages);
    breaks.iter().any(|it| [Some(it.at - 1), Some(it.at)].contains(&covered_to))
        && outages.any(|it| (it.start..it.end + GRACE).contains(&time))
}

pub struct Case<'a> {
    pub name: &'a str,
    pub depot: usize,
    pub sightings: &'a [Sighting],
    pub sent: &'a Sent,
    pub faults: &'a Faults,
}

impl Case<'_> {
    /// Holds each break and the last hole to their causes. Returns those of the batches' log times that the archive may lack.
    pub fn check(&self, breaks: &[Break], log_times: &[Ms], found: &mut Violations) -> Vec<Ms> {
        breaks.iter().for_each(|it| self.check_break(it, found));
        let last = self.sightings.last().map(|seen| &seen.source);
        let is_in = |range: Option<(Ms, Ms)>, at: Ms| range.is_some_and(|(from, to)| (from..=to).contains(&at));
        let (hole, unarchived) = last.map_or((None, None), |it| (it.hole, it.unarchived));
        let is_before_break = |at: Ms| breaks.iter().any(|it| it.has_in_hole(at));
        let is_destroyed = |at: Ms| is_in(hole, at) && self.may_have_no_copy(at);
        if let Some((from, to)) = hole.filter(|it| breaks.iter().all(|broke| broke.at != it.1))
            && !log_times.iter().any(|&at| is_destroyed(at))
        {
            found.add(Kind::Copy, to, || format!("{} has a hole from {from} to {to} for no reason", self.name));
        }
        log_times
            .iter()
            .copied()
            .filter(|&at| is_before_break(at) || is_in(unarchived, at) && is_destroyed(at))
            .collect()
    }

    /// "One lost disk makes no break."
    fn check_break(&self, it @ &Break { at, copied_to }: &Break, found: &mut Violations) {
        let mut full_disks = self.faults.outages.iter().map(|it| &it.1).filter(|it| it.fault == Fault::FullStore);
        let has_cause = it.has_in_hole(at - 1)
            && self.harms().any(|harmed_at| Some(harmed_at) > copied_to)
            && full_disks.any(|full| full.from < at && Some(full.to + GRACE) > copied_to);
        if !has_cause {
            found
                .add(Kind::Reset, at, || format!("{} broke at {at} for no reason, copied to {copied_to:?}", self.name));
        }
    }

    /// When the depot's own disk was lost or damaged.
    fn harms(&self) -> impl Iterator<Item = Ms> {
        self.sent.losses.iter().map(|loss| loss.at).chain(self.sent.damage.map(|damage| damage.at))
    }

    /// Whether a batch was not yet archived when its depot's disk was harmed, and neither the hub that it came through nor a second one had
    /// it. Once their faults have been over for 30 s, hubs must have fetched it again from a depot that has a path.
    fn may_have_no_copy(&self, logged_at: Ms) -> bool {
        let covering = self.sightings.iter().find(|seen| seen.source.covered_to >= Some(logged_at));
        let Some((hub, covered_at)) = covering.and_then(|it| Some((Node::Hub(it.source.hub? as usize), it.from)))
        else {
            return false;
        };
        let takes_a_copy = |it: &Outage| match it.fault {
            Fault::Wipe | Fault::OldCopy | Fault::Damage => it.to > logged_at,
            fault => (fault == Fault::FullStore || fault.takes_out()) && it.from <= covered_at && logged_at <= it.to,
        };
        let of_hubs = self.faults.outages.iter().filter(|it| matches!(it.0, Node::Hub(_)) && takes_a_copy(&it.1));
        self.harms().filter(|&at| at > logged_at).any(|harmed_at| {
            let earlier = self.sightings.iter().filter(|seen| seen.received[0] < harmed_at);
            let last_of = |is_own| of_hubs.clone().filter(|it| (it.0 == hub) == is_own).map(|it| it.1.to).max();
            let is_too_soon =
                |over_at: Ms| harmed_at < over_at + GRACE || !self.faults.is_owed(self.depot, harmed_at - 1);
            earlier.filter_map(|seen| seen.source.archived_to).max() < Some(logged_at)
                && last_of(true).zip(last_of(false)).is_some_and(|(own, second)| is_too_soon(own.max(second)))
        })
    }
}
