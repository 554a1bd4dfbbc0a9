//! Bytes on the links, sampled from the kernel's counters every second.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::client::Node;
use super::firewall::Flow;
use tiertrack_check::Ms;
use tiertrack_check::fleet::Fleet;

/// A little short, because samples are a few milliseconds off their seconds.
const MINUTE: Ms = 60_000 - 50;

/// Totals since before any node started.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sample {
    pub at: Ms,
    /// The counters were read some time from `at` to this.
    read_by: Ms,
    /// From hubs to roots.
    pub ingress: u64,
    /// The same for each hub, if the firewall can tell them apart.
    by_hub: BTreeMap<usize, u64>,
    pub between_roots: u64,
    /// For each depot that is metered here, both ways. One machine of hundreds has few of them.
    uplink: BTreeMap<usize, u64>,
}

impl Sample {
    pub fn of(&self, depot: usize) -> u64 {
        self.uplink.get(&depot).copied().unwrap_or(0)
    }

    pub fn all_uplink(&self) -> u64 {
        self.uplink.values().sum()
    }

    fn add_uplink(&mut self, depot: usize, bytes: u64) {
        *self.uplink.entry(depot).or_default() += bytes;
    }
}

/// Samples in order of time. The first is the empty one from before the start.
#[derive(Serialize, Deserialize)]
pub struct Traffic(Vec<Sample>);

impl Traffic {
    pub fn new(launched: Ms) -> Traffic {
        Traffic(vec![Sample { at: launched, ..Sample::default() }])
    }

    /// From a root's machine that counted for itself: each time, and all ingress until then.
    pub fn of_ingress(counts: Vec<(Ms, u64)>) -> Option<Traffic> {
        let mut traffic = Traffic::new(counts.first()?.0);
        let sample = |(at, ingress)| Sample { at, read_by: at, ingress, ..Sample::default() };
        traffic.0.extend(counts.into_iter().map(sample));
        Some(traffic)
    }

    pub fn sample(
        &mut self,
        Range { start: at, end: read_by }: Range<Ms>,
        counts: Vec<(Flow, u64)>,
        nodes: &[Node],
        fleet: &Fleet,
    ) {
        let depots: Vec<_> = nodes.iter().map(|node| fleet.depot(&node.name)).collect();
        let mut sample = Sample { at, read_by, ..Sample::default() };
        for (flow, bytes) in counts {
            match flow {
                Flow::Ingress(node) => {
                    sample.ingress += bytes;
                    if let Some(hub) = node.and_then(|node| fleet.hub(&nodes[node].name)) {
                        *sample.by_hub.entry(hub).or_default() += bytes;
                    }
                }
                Flow::BetweenRoots => sample.between_roots += bytes,
                Flow::Uplink(node) => depots[node].into_iter().for_each(|depot| sample.add_uplink(depot, bytes)),
            }
        }
        // A listing can miss counters while the kernel is growing their table. The next one has them again.
        let last = &self.0[self.0.len() - 1];
        sample.ingress = sample.ingress.max(last.ingress);
        sample.between_roots = sample.between_roots.max(last.between_roots);
        for (&depot, before) in &last.uplink {
            sample.add_uplink(depot, before.saturating_sub(sample.of(depot)));
        }
        if at >= last.at {
            self.0.push(sample);
        }
    }

    /// Adds up the machines of a run, at the times of the one with the most samples.
    pub fn combine(machines: &[Traffic]) -> Option<Traffic> {
        let total_at = |at: Ms| {
            let mut total = Sample { at, read_by: at, ..Sample::default() };
            for sample in machines.iter().map(|machine| machine.before(at + 500)) {
                total.read_by = total.read_by.max(sample.read_by);
                total.ingress += sample.ingress;
                total.by_hub.extend(&sample.by_hub);
                total.between_roots += sample.between_roots;
                sample.uplink.iter().for_each(|(&depot, &bytes)| total.add_uplink(depot, bytes));
            }
            total
        };
        let longest = machines.iter().max_by_key(|machine| machine.0.len())?;
        let later = longest.0[1..].iter().map(|sample| total_at(sample.at));
        Some(Traffic([longest.0[0].clone()].into_iter().chain(later).collect()))
    }

    /// Each sample's time, and all ingress until then.
    pub fn ingress(&self) -> Vec<(Ms, u64)> {
        self.0.iter().map(|sample| (sample.at, sample.ingress)).collect()
    }

    /// The last sample at or before `time`.
    pub fn before(&self, time: Ms) -> &Sample {
        &self.0[self.0.partition_point(|sample| sample.at <= time).saturating_sub(1)]
    }

    /// The first sample at or after `time`.
    pub fn after(&self, time: Ms) -> &Sample {
        &self.0[self.0.partition_point(|sample| sample.at < time).min(self.0.len() - 1)]
    }

    /// The most ingress in any minute that begins at a sample from `from` on, in bytes, and when it began.
    pub fn worst_minute(&self, from: Ms) -> (f64, Ms) {
        let bytes = |first: &Sample| self.after(first.at + MINUTE).ingress - first.ingress;
        let worst = self.0.iter().filter(|first| first.at >= from).map(|first| (bytes(first), first.at)).max();
        worst.map_or((0.0, from), |(bytes, at)| (bytes as f64, at))
    }

    /// What no minute can exceed, wherever between two samples it begins. Missed samples can only raise this.
    ///
    /// The start-up has no samples in it, so of the minutes that begin there only those in its first second are bounded.
    pub fn ceiling(&self) -> f64 {
        let bytes = |[first, next]: &[Sample; 2]| self.after(next.read_by + MINUTE).ingress - first.ingress;
        let start_up = self.after(self.0[0].at + 1000 + MINUTE).ingress;
        self.0[1..].array_windows().map(bytes).fold(start_up, u64::max) as f64
    }

    /// The longest time between two samples. Any more than a second makes [`Traffic::ceiling`] looser.
    pub fn longest_gap(&self) -> Ms {
        self.0[1..].array_windows().map(|[first, next]| next.at - first.at).max().unwrap_or(0)
    }

    /// The least that a hub sent in any `length` of time within `spell`, in bytes a second.
    pub fn least_rate(&self, hub: usize, spell: &Range<Ms>, length: Ms) -> Option<f64> {
        let firsts = self.0.iter().filter(|first| spell.start <= first.at && first.at + length <= spell.end);
        let bytes =
            |first: &Sample| self.after(first.at + length).by_hub.get(&hub)?.checked_sub(*first.by_hub.get(&hub)?);
        firsts.filter_map(bytes).min().map(|bytes| bytes as f64 * 1000.0 / length as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One hub's bytes so far, at some seconds.
    fn traffic(samples: &[(Ms, u64)]) -> Traffic {
        let sample = |&(second, ingress): &(Ms, u64)| Sample {
            at: second * 1000,
            read_by: second * 1000,
            ingress,
            by_hub: [(0, ingress)].into(),
            ..Sample::default()
        };
        Traffic(samples.iter().map(sample).collect())
    }

    #[test]
    fn missed_samples_cannot_hide_two_bursts_in_one_minute() {
        // The bursts may have come at 4 s and at 63 s.
        let traffic = traffic(&[(-1, 0), (0, 0), (5, 100), (60, 100), (61, 100), (65, 200), (130, 200)]);
        assert_eq!(traffic.ceiling(), 200.0);
        assert_eq!(traffic.longest_gap(), 65_000);
    }

    #[test]
    fn a_slow_listing_cannot_hide_two_bursts_in_one_minute() {
        // The listing that began at 1 s may have read a burst that came at 29 s.
        let mut traffic = traffic(&[(-1, 0), (0, 0), (1, 100), (30, 100), (61, 100), (80, 200), (150, 200)]);
        assert_eq!(traffic.ceiling(), 100.0);
        traffic.0[2].read_by = 30_000;
        assert_eq!(traffic.ceiling(), 200.0);
    }

    #[test]
    fn a_hub_that_is_called_throttled_while_it_sends_little_is_found_out() {
        let traffic = traffic(&[(0, 0), (90, 36_000), (180, 36_900), (270, 72_900)]);
        assert_eq!(traffic.least_rate(0, &(0..270_000), 90_000), Some(10.0));
        assert_eq!(traffic.least_rate(0, &(0..170_000), 90_000), Some(400.0));
        assert_eq!(traffic.least_rate(0, &(80_000..170_000), 90_000), None);
    }
}
