//! What was done to the system and when, and what follows for who had a path to a root.
//!
//! Nearly every fault takes one node out of the tree for a while. So a depot has a path when it has no fault itself, some hub
//! has none, and most roots have none.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::fleet::Fleet;
use super::{GRACE, Ms};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// An everyday loss of a depot's cellular link. Like `Cut`, but no recovery target applies.
    Drop,
    /// All packets between the node and other nodes are dropped.
    Cut,
    /// Only those that it sends.
    Mute,
    /// Only those sent to it.
    Deaf,
    /// Only those between a hub and the roots.
    CutFromRoots,
    Pause,
    /// Killed, and started again at the end.
    Kill,
    /// Killed, and started again with an empty disk.
    Wipe,
    /// Killed, and started again with an old copy of its disk.
    OldCopy,
    /// Its disk refuses writes.
    FullDisk,
    /// Its clock is wrong. It keeps its path and its promises, but the times that it gives may be wrong too.
    Clock,
    /// Killed, and started again without the writes that it had not synced.
    PowerLoss,
    /// Every root is killed and emptied, and they start again from a backup. It excuses no more than a kill, unless they begin an [epoch](super::epochs).
    Restore,
    /// Killed, and started again with one bit of its files flipped.
    Damage,
    /// A copy of a depot runs beside it. The depot keeps its path and its promises.
    Clone,
    /// A depot drops the oldest part of its log.
    Trim,
    /// Like `Clock`, but by years and from the moment that it boots. This does not excuse rejecting a good reading.
    WrongYear,
    /// A hub's disk refuses writes. The hub keeps its path and its promises, but for `copied_to`.
    FullStore,
}

impl Fault {
    pub fn kills(self) -> bool {
        use Fault::*;
        matches!(self, Kill | Wipe | OldCopy | PowerLoss | Restore | Damage)
    }

    pub fn is_clock(self) -> bool {
        matches!(self, Fault::Clock | Fault::WrongYear)
    }

    /// Whether it takes its node out of the tree. The others excuse no staleness.
    pub fn takes_out(self) -> bool {
        !self.is_clock() && !matches!(self, Fault::Clone | Fault::Trim | Fault::FullStore)
    }

    /// Whether the node's process does not run meanwhile.
    pub fn stops(self) -> bool {
        self.kills() || self == Fault::Pause
    }

    /// Whether it is made by dropping packets.
    pub fn cuts(self) -> bool {
        matches!(self, Fault::Drop | Fault::Cut | Fault::Mute | Fault::Deaf | Fault::CutFromRoots)
    }

    /// Whether nothing from the node can reach a root.
    fn silences(self) -> bool {
        self.stops() || self.cuts() && self != Fault::Deaf
    }
}

/// One line of a faults file. `from` is read once the fault is in force, and `to` before it is lifted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub node: String,
    pub fault: Fault,
    pub from: Ms,
    pub to: Ms,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Node {
    Depot(usize),
    Hub(usize),
    Root,
}

pub struct Faults {
    pub outages: Vec<(Node, Outage)>,
    /// For each depot, when it had no path. Everything before the start counts as such a time.
    pathless: Vec<Vec<Range<Ms>>>,
    leeways: Vec<Ms>,
    /// When no majority of roots was working.
    rootless: Vec<Range<Ms>>,
    /// For each root, when it was not part of a working majority.
    pub roots_out: Vec<Vec<Range<Ms>>>,
    /// When most roots' clocks were wrong at once. Fewer have no effect on the time.
    misled: Vec<Range<Ms>>,
    /// When half of the hubs or more were out.
    few_hubs: Vec<Range<Ms>>,
}

impl Faults {
    pub fn new(fleet: &Fleet, roots: &[String], start: Ms, outages: Vec<Outage>) -> Result<Faults> {
        let place = |outage: Outage| {
            let node = fleet.depot(&outage.node).map(Node::Depot).or(fleet.hub(&outage.node).map(Node::Hub));
            ensure!(node.is_some() || roots.contains(&outage.node), "a fault names {}, which is no node", outage.node);
            Ok((node.unwrap_or(Node::Root), outage))
        };
        let outages: Vec<_> = outages.into_iter().map(place).collect::<Result<_>>()?;
        let real = || outages.iter().filter(|(_, outage)| outage.fault.takes_out());
        let of = |role: fn(&Node) -> bool| real().filter(|(node, _)| role(node)).map(|(_, outage)| outage).collect();
        let mut rootless = at_least(roots.len().div_ceil(2), of(|node| *node == Node::Root));
        rootless.push(Ms::MIN..start);
        let hubless = at_least(fleet.hubs.len(), of(|node| matches!(node, Node::Hub(_))));
        let few_hubs = at_least(fleet.hubs.len().div_ceil(2), of(|node| matches!(node, Node::Hub(_))));
        let mut pathless = vec![[rootless.clone(), hubless].concat(); fleet.depots.len()];
        for (node, outage) in real() {
            if let Node::Depot(depot) = node {
                pathless[*depot].push(outage.from..outage.to);
            }
        }
        let out = |root: &String| {
            let own = real().filter(|(_, outage)| outage.node == *root).map(|(_, outage)| outage.from..outage.to);
            own.chain(rootless.iter().cloned()).collect()
        };
        let roots_out = roots.iter().map(out).collect();
        let root_clocks = outages.iter().filter(|(node, outage)| *node == Node::Root && outage.fault.is_clock());
        let misled = at_least(roots.len() / 2 + 1, root_clocks.map(|(_, outage)| outage).collect());
        let leeways = fleet.depots.iter().map(|depot| depot.leeway()).collect();
        Ok(Faults { outages, pathless, leeways, rootless, roots_out, misled, few_hubs })
    }

    /// Whether the depot had a path all the time from `from` to `to`.
    pub fn has_path(&self, depot: usize, from: Ms, to: Ms) -> bool {
        clear_of(&self.pathless[depot], from, to)
    }

    /// Whether, at `time`, the depot has had a path for long enough to be owed progress.
    pub fn is_owed(&self, depot: usize, time: Ms) -> bool {
        self.has_path(depot, time - GRACE - self.leeways[depot], time)
    }

    /// A leeway of up to 30 s is not waited for, which is stricter than the contract. No lull of `chaos` would be long enough otherwise.
    pub fn all_are_owed(&self, time: Ms) -> bool {
        let is_owed = |(depot, &leeway): (usize, &Ms)| match leeway {
            ..=GRACE => self.has_path(depot, time - GRACE, time),
            _ => self.is_owed(depot, time),
        };
        self.leeways.iter().enumerate().all(is_owed)
    }

    pub fn roots_work(&self, from: Ms, to: Ms) -> bool {
        clear_of(&self.rootless, from, to)
    }

    /// Whether restored roots had all that they wait for: a majority, a time that it agrees on, and over half of the hubs.
    pub fn roots_can_resume(&self, from: Ms, to: Ms) -> bool {
        [&self.rootless, &self.misled, &self.few_hubs].into_iter().all(|gaps| clear_of(gaps, from, to))
    }

    pub fn of(&self, node: Node) -> impl Iterator<Item = &Outage> {
        self.outages.iter().filter(move |entry| entry.0 == node).map(|entry| &entry.1)
    }

    /// When nothing that a depot or hub sent could arrive. Faults that overlap or touch make one silence.
    pub fn silences(&self, node: Node) -> Vec<Range<Ms>> {
        let mut silences: Vec<_> =
            self.of(node).filter(|outage| outage.fault.silences()).map(|it| it.from..it.to).collect();
        silences.sort_by_key(|silence| silence.start);
        silences.dedup_by(|later, earlier| {
            let joins = later.start <= earlier.end;
            if joins {
                earlier.end = earlier.end.max(later.end);
            }
            joins
        });
        silences
    }

    /// When the depot's clock, or most roots', were wrong.
    pub fn wrong_clocks(&self, depot: Option<usize>) -> Vec<Range<Ms>> {
        let own = depot.into_iter().flat_map(|depot| self.of(Node::Depot(depot))).filter(|it| it.fault.is_clock());
        own.map(|outage| outage.from..outage.to).chain(self.misled.iter().cloned()).collect()
    }

    /// Whether any fault is in force at `time`, or ended in the few seconds before.
    pub fn disturb(&self, time: Ms) -> bool {
        self.outages
            .iter()
            .any(|(_, it)| !matches!(it.fault, Fault::Drop | Fault::Trim) && (it.from..it.to + 5000).contains(&time))
    }
}

pub fn clear_of(gaps: &[Range<Ms>], from: Ms, to: Ms) -> bool {
    gaps.iter().all(|gap| gap.end <= from || gap.start > to)
}

/// Whether wrong clocks explain a wrong log time at `moment`. One that is `ahead` may stay so, since it cannot move back.
pub fn may_be_mistimed(wrong_clocks: &[Range<Ms>], moment: Ms, ahead: bool) -> bool {
    !clear_of(wrong_clocks, if ahead { Ms::MIN } else { moment - GRACE }, moment)
}

/// The times at which `count` or more different nodes are out.
fn at_least(count: usize, outages: Vec<&Outage>) -> Vec<Range<Ms>> {
    let mut edges: Vec<Ms> = outages.iter().flat_map(|outage| [outage.from, outage.to]).collect();
    edges.sort_unstable();
    let out_at = |time: Ms| {
        let out = outages.iter().filter(|outage| (outage.from..outage.to).contains(&time));
        out.map(|outage| &outage.node).collect::<std::collections::HashSet<_>>().len()
    };
    edges.windows(2).filter(|edge| out_at(edge[0]) >= count).map(|edge| edge[0]..edge[1]).collect()
}
