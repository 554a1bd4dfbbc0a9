//! What the leader knows of other machines' system clocks. Each is kept as an offset from its own monotonic clock.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Now;
use tiertrack_protocol::clock::PeerClock;
use tiertrack_protocol::time::{ClockOffset, Duration, Mono, Wall};
use tiertrack_protocol::timing::{CLOCK_TOLERANCE, HUB_CLOCK_KEPT, HUB_SECONDS_WITHIN, LEADERLESS};
use tiertrack_query::HubId;

use super::KeptTime;
use crate::RootId;

/// One root's clocks at one moment, which it sends with each heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    root: String,
    mono: Mono,
    wall: Wall,
    kept: Option<KeptTime>,
}

#[derive(Clone, Copy, Debug)]
struct OtherRoot {
    run: RootId,
    /// Its monotonic clock, by the quickest of its heartbeats. So a slow one does not pass for a step.
    mono: PeerClock,
    wall: ClockOffset,
    heard_at: Mono,
}

#[derive(Clone, Debug)]
pub(super) struct Clocks {
    own_name: String,
    group_size: usize,
    roots: BTreeMap<String, OtherRoot>,
    /// With when each was heard.
    hubs: BTreeMap<HubId, (ClockOffset, Mono)>,
}

impl Clocks {
    pub fn new(own_name: &str, group_size: usize) -> Clocks {
        Clocks { own_name: own_name.to_owned(), group_size, roots: BTreeMap::new(), hubs: BTreeMap::new() }
    }

    pub fn own_reading(&self, now: Now, kept: Option<KeptTime>) -> ClockReading {
        ClockReading { root: self.own_name.clone(), mono: now.mono, wall: now.wall, kept }
    }

    /// Takes a reading that arrived `at` some moment, and returns the time that its root keeps.
    pub fn hear_root(&mut self, at: Mono, run: RootId, reading: ClockReading) -> Option<KeptTime> {
        if reading.root == self.own_name {
            return None;
        }
        let known = self.roots.get(&reading.root).filter(|it| it.run == run);
        let mut mono = known.map_or(PeerClock::new(reading.mono, at), |it| it.mono);
        mono.hear(reading.mono, at);
        let lead = at - mono.at(at);
        let wall = ClockOffset::new(reading.wall.to_time(), reading.mono + lead);
        self.roots.insert(reading.root, OtherRoot { run, mono, wall, heard_at: at });
        reading.kept.map(|kept| kept.shifted(lead))
    }

    pub fn hear_hub(&mut self, at: Mono, hub: HubId, wall: ClockOffset) {
        self.hubs.insert(hub, (wall, at));
    }

    /// This root's clock, and those of the others that are in touch.
    pub fn of_roots(&self, now: Now) -> impl Iterator<Item = (&str, ClockOffset)> {
        let others = self.roots.iter().filter(move |(_, it)| now.mono - it.heard_at < LEADERLESS);
        [(self.own_name.as_str(), now.wall_offset())]
            .into_iter()
            .chain(others.map(|(name, it)| (name.as_str(), it.wall)))
    }

    pub fn has_heard_all(&self, now: Now) -> bool {
        self.of_roots(now).count() >= self.group_size
    }

    /// The median of the largest set of clocks that agree, if they are a majority of the group. For an even number of them it is
    /// the range between the middle two, so that the loss of a root need not move the time.
    pub fn agreed(&self, now: Now) -> Option<RangeInclusive<ClockOffset>> {
        let mut clocks = Vec::from_iter(self.of_roots(now).map(|(_, offset)| offset));
        clocks.sort_unstable();
        let agreeing =
            |first: usize| &clocks[first..clocks.partition_point(|&it| it - clocks[first] <= CLOCK_TOLERANCE)];
        let spread = |set: &[ClockOffset]| set[set.len() - 1] - set[0];
        let most = (0..clocks.len()).map(agreeing).max_by_key(|set| (set.len(), -spread(set)))?;
        (2 * most.len() > self.group_size).then(|| most[(most.len() - 1) / 2]..=most[most.len() / 2])
    }

    fn of_hub(&self, now: Now, hub: HubId) -> Option<ClockOffset> {
        self.hubs.get(&hub).filter(|(_, at)| now.mono - *at < HUB_CLOCK_KEPT).map(|&(offset, _)| offset)
    }

    pub fn hubs_agreeing_with(&self, now: Now, time: ClockOffset) -> usize {
        let clocks = self.hubs.keys().filter_map(|&hub| self.of_hub(now, hub));
        clocks.filter(|&offset| (offset - time).abs() <= HUB_SECONDS_WITHIN).count()
    }

    /// A hub that has said nothing for long enough, while this root has been `listening_from` some time, has the time that is `used`.
    pub fn error_of_hub(&self, now: Now, hub: HubId, used: ClockOffset, listening_from: Mono) -> Option<Duration> {
        let by_silence = (now.mono - listening_from >= HUB_CLOCK_KEPT).then_some(Duration::ZERO);
        self.of_hub(now, hub).map(|offset| offset - used).or(by_silence)
    }
}
