//! The faults of each scenario, drawn from the seed before the run begins.
//!
//! Every fault falls at a random millisecond, so that over a run it meets the system's beat at many phases.

use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::cascade;
use super::plan::{Dice, FIRST_READINGS, Plan, Scenario, Variant};
use tiertrack_check::Ms;
use tiertrack_check::faults::Fault;
use tiertrack_check::fleet::Fleet;

/// Outside chaos and cascades, no fault comes before every depot is owed progress.
pub const WARM_UP: Ms = 35_000;
/// The time between one hub's or root's failure and the next, and how long each lasts.
const EVERY: Ms = 50_000;
const DOWN_FOR: Ms = 25_000;
/// The same in a barrage, for each hub that it strikes.
const BARRAGE_ROUND: Ms = 80_000;
const BARRAGE_DOWN_FOR: Ms = 12_000;
/// How long a node is away while its package is replaced.
const RESTART_TAKES: Ms = 1000;
/// How long before its loss a disk's old copy is taken.
pub const COPY_AGE: Ms = 20_000;
/// The least time between two faults of one node, so that it is up again before the second.
pub(super) const REST: Ms = 10_000;
/// Half of promise 6 applies only once *every* depot has had a path for 30 s. So chaos stops for a lull this often.
pub(super) const LULL_EVERY: Ms = 450_000;
const LULL: Ms = 45_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Depot(usize),
    Hub(usize),
    Root(usize),
    /// The root that leads when the fault begins.
    Leader,
    /// The root that is this many places after it.
    Follower(usize),
}

/// Times count from the start of the load.
#[derive(Clone, Debug)]
pub struct Planned {
    pub target: Target,
    pub fault: Fault,
    pub during: Range<Ms>,
}

pub(super) struct Planner<'a> {
    pub fleet: &'a Fleet,
    pub plan: &'a Plan,
    pub rng: ChaCha8Rng,
    pub end: Ms,
    pub planned: Vec<Planned>,
}

pub fn draw(fleet: &Fleet, plan: &Plan) -> Vec<Planned> {
    let mut planner = Planner { fleet, plan, rng: plan.dice(Dice::Drops, 0), end: plan.restore_at(), planned: vec![] };
    planner.drops();
    planner.rng = plan.dice(Dice::Faults, 0);
    match (plan.scenario, plan.variant) {
        (Scenario::Calm | Scenario::Thrash | Scenario::Flood | Scenario::Edits, _) | (_, Some(Variant::History)) => {}
        (Scenario::Cascade, _) => planner.planned.extend(cascade::draw(fleet, planner.end, &mut planner.rng)),
        (Scenario::Nation, _) => plan.rounds().for_each(|start| planner.nation(start)),
        (Scenario::Storm, _) => planner.storms(),
        (Scenario::Reparent, None) => planner.hub_failures(&[Fault::Kill, Fault::Wipe]),
        (Scenario::Reparent, Some(_)) => planner.region_lost(),
        (Scenario::Blackhole, None) => planner.hub_failures(&[Fault::Cut]),
        (Scenario::Blackhole, Some(Variant::Paused)) => planner.hub_failures(&[Fault::Pause]),
        (Scenario::Blackhole, Some(Variant::Barrage)) => planner.barrage(),
        (Scenario::Blackhole, Some(_)) => planner.hub_failures(&[Fault::CutFromRoots]),
        (Scenario::Failover, None) => planner.leader_failures(Fault::Wipe),
        (Scenario::Failover, Some(Variant::Follower)) => planner.follower_pauses(),
        (Scenario::Failover, Some(_)) => planner.leader_failures(Fault::Pause),
        (Scenario::Chaos, None | Some(Variant::Corrections)) => planner.chaos(),
        (Scenario::Chaos, Some(Variant::Upgrade)) => planner.upgrade_and_roll_back(),
        (Scenario::Chaos, Some(Variant::Resend)) => {
            planner.chaos();
            planner.resend();
        }
        (Scenario::Chaos, Some(_)) => {
            planner.chaos();
            planner.rng = plan.dice(Dice::Harsh, 0);
            planner.harsh();
        }
    }
    planner.planned
}

impl Planner<'_> {
    /// Adds a fault, unless it would meet another of the same node. Drops may meet anything, and a wrong clock anything
    /// but another.
    pub fn add(&mut self, target: Target, fault: Fault, from: Ms, length: Ms) {
        let during = from..(from + length).min(self.stop_after(from));
        let needs = |fault, during: &Range<Ms>| {
            during.start - if matches!(fault, Fault::OldCopy | Fault::Clone) { COPY_AGE } else { 0 }..during.end + REST
        };
        // Among restores, the checker follows one lost disk for each depot. Harsh chaos has those, and plain chaos's faults.
        let is_limited = matches!(target, Target::Depot(_)) && self.plan.variant != Some(Variant::Resend);
        let loses_disk = |fault| is_limited && matches!(fault, Fault::Wipe | Fault::OldCopy);
        let ours = needs(fault, &during);
        let clashes = |other: &Planned| {
            let theirs = needs(other.fault, &other.during);
            ours.start < theirs.end && theirs.start < ours.end || loses_disk(fault) && loses_disk(other.fault)
        };
        let is_rival = |other: Fault| other != Fault::Drop && other.is_clock() == fault.is_clock();
        let mut rivals = self.planned.iter().filter(|other| other.target == target && is_rival(other.fault));
        if !during.is_empty() && (fault == Fault::Drop || !rivals.any(clashes)) {
            self.planned.push(Planned { target, fault, during });
        }
    }

    /// When a fault that begins at `from` must be over.
    pub fn stop_after(&self, from: Ms) -> Ms {
        let next_lull = (from / LULL_EVERY + 1) * LULL_EVERY - LULL;
        if self.plan.scenario == Scenario::Chaos { self.end.min(next_lull) } else { self.end }
    }

    /// Keeps about one depot in a hundred offline, each for one to five minutes.
    fn drops(&mut self) {
        for _ in 0..((self.fleet.depots.len() + 50) / 100).max(1) {
            let mut from = self.rng.random_range(5000..15_000);
            while from < self.end {
                let length = self.rng.random_range(60_000..=300_000);
                let depot = self.rng.random_range(0..self.fleet.depots.len());
                self.add(Target::Depot(depot), Fault::Drop, from, length);
                from += length;
            }
        }
    }

    fn shuffled_hubs(&mut self) -> Vec<usize> {
        let mut hubs: Vec<_> = (0..self.fleet.hubs.len()).collect();
        hubs.shuffle(&mut self.rng);
        hubs
    }

    /// Moments for one failure after another, each with time to recover before the end.
    fn moments(&mut self) -> Vec<Ms> {
        let slots = (WARM_UP..(self.end - DOWN_FOR).max(WARM_UP + 1)).step_by(EVERY as usize);
        slots.map(|slot| slot + self.rng.random_range(0..8000)).collect()
    }

    fn cut_region(&mut self, hub: usize, from: Ms, length: Ms) {
        for depot in self.fleet.region(hub) {
            self.add(Target::Depot(depot), Fault::Cut, from, length);
        }
    }

    /// Up to three regions, whose cuts end 20 s apart; or all of them together, or a third of each.
    fn storms(&mut self) {
        let (hubs, length) = (self.shuffled_hubs(), Ms::from(self.plan.storm_seconds) * 1000);
        let first = WARM_UP + self.rng.random_range(0..4000);
        if self.plan.variant == Some(Variant::Country) {
            return hubs.into_iter().for_each(|hub| self.cut_region(hub, first, length));
        }
        if self.plan.variant == Some(Variant::Long) {
            let depots = (0..self.fleet.depots.len()).step_by(3);
            return depots.for_each(|depot| self.add(Target::Depot(depot), Fault::Cut, first + FIRST_READINGS, length));
        }
        for (&hub, place) in hubs.iter().take((hubs.len() / 10).clamp(1, 3)).zip(0..) {
            let from = first + place * 20_000 + self.rng.random_range(0..4000);
            if place == 0 || from + length <= self.end {
                self.cut_region(hub, from, length);
            }
        }
    }

    /// Each fault is over, and depots are home again, before the next. The queries change before the first.
    fn nation(&mut self, start: Ms) {
        let [hubs, cut, wipe, uplinks] =
            [75_000, 135_000, 185_000, 230_000].map(|at| start + at + self.rng.random_range(0..2000));
        (0..self.fleet.hubs.len()).step_by(6).for_each(|hub| self.add(Target::Hub(hub), Fault::Cut, hubs, DOWN_FOR));
        self.add(Target::Leader, Fault::Cut, cut, DOWN_FOR);
        self.add(Target::Leader, Fault::Wipe, wipe, 15_000);
        (0..self.fleet.depots.len()).for_each(|depot| self.add(Target::Depot(depot), Fault::Cut, uplinks, 60_000));
    }

    fn hub_failures(&mut self, faults: &[Fault]) {
        let hubs = self.shuffled_hubs();
        for ((from, &hub), &fault) in self.moments().into_iter().zip(hubs.iter().cycle()).zip(faults.iter().cycle()) {
            self.add(Target::Hub(hub), fault, from, DOWN_FOR);
        }
    }

    /// Every third hub in turn is lost without a word. Half the time the hub after it, to which its depots are moving,
    /// is lost too. The one after that stays up, so there is always a hub to be found at the third try.
    fn barrage(&mut self) {
        use Fault::*;
        let mut firsts = self.shuffled_hubs();
        firsts.retain(|hub| hub % 3 == 0 && hub + 2 < self.fleet.hubs.len());
        let every = BARRAGE_ROUND / firsts.len().max(1) as Ms;
        for (slot, &hub) in (WARM_UP..self.end - BARRAGE_DOWN_FOR).step_by(every as usize).zip(firsts.iter().cycle()) {
            let from = slot + self.rng.random_range(0..4000);
            let first = [Cut, Cut, Pause, Mute, Deaf, CutFromRoots][self.rng.random_range(0..6)];
            self.add(Target::Hub(hub), first, from, BARRAGE_DOWN_FOR);
            if self.rng.random_bool(0.5) {
                let soon = from + self.rng.random_range(0..5000);
                self.add(Target::Hub(hub + 1), Kill, soon, BARRAGE_DOWN_FOR);
            }
        }
    }

    fn leader_failures(&mut self, fault: Fault) {
        for from in self.moments() {
            self.add(Target::Leader, fault, from, DOWN_FOR);
        }
    }

    /// Roots and hubs each get the time of ten depots. The network rests between the two passes.
    fn upgrade_and_roll_back(&mut self) {
        let parents = (0..self.plan.roots()).map(Target::Root).chain((0..self.fleet.hubs.len()).map(Target::Hub));
        let depots = (0..self.fleet.depots.len()).map(|depot| (Target::Depot(depot), 1));
        let turns: Vec<(Target, Ms)> = parents.map(|parent| (parent, 10)).chain(depots).collect();
        let pass = (self.end - WARM_UP - 2 * REST) / 2;
        let (unit, mut at) = (pass / turns.iter().map(|turn| turn.1).sum::<Ms>(), 0);
        for (target, units) in turns {
            self.add(target, Fault::Kill, WARM_UP + at, RESTART_TAKES);
            at += units * unit;
            self.add(target, Fault::Kill, self.end - at - RESTART_TAKES, RESTART_TAKES);
        }
    }

    fn follower_pauses(&mut self) {
        for (from, place) in self.moments().into_iter().zip((1..self.plan.roots()).cycle()) {
            self.add(Target::Follower(place), Fault::Pause, from, DOWN_FOR);
        }
    }

    /// A hub and its depots go together. The hub and one depot stay away for as long as the run lets them.
    fn region_lost(&mut self) {
        let (hub, from) = (self.shuffled_hubs()[0], self.moments()[0]);
        let depots: Vec<_> = self.fleet.region(hub).collect();
        let absent = *depots.choose(&mut self.rng).expect("hubs are known from their depots");
        self.add(Target::Hub(hub), Fault::Kill, from, self.end);
        self.add(Target::Depot(absent), Fault::Drop, from, self.end);
        self.cut_region(hub, from, DOWN_FOR);
    }

    fn chaos(&mut self) {
        use Fault::*;
        let (depots, hubs) = (self.fleet.depots.len(), self.fleet.hubs.len());
        let depot_faults = [&[Kill; 4][..], &[Pause, Pause, Cut, Cut, Mute, Deaf, Wipe, OldCopy]].concat();
        for _ in 0..2 + depots / 150 {
            self.lane(1000..8000, &depot_faults, |planner, fault, from, length| {
                let depot = planner.rng.random_range(0..depots);
                planner.add(Target::Depot(depot), fault, from, length);
            });
        }
        for _ in 0..1 + hubs / 20 {
            let faults = [Kill, Kill, Wipe, OldCopy, Pause, Cut, Mute, Deaf, CutFromRoots];
            self.lane(5000..25_000, &faults, |planner, fault, from, length| {
                let hub = planner.rng.random_range(0..hubs);
                planner.add(Target::Hub(hub), fault, from, length);
                let soon = from + planner.rng.random_range(0..5000);
                let members: Vec<_> = planner.fleet.region(hub).collect();
                let member = Target::Depot(members[planner.rng.random_range(0..members.len())]);
                match planner.rng.random_range(0..10) {
                    0 | 1 => planner.add(Target::Hub((hub + 1) % hubs), Kill, soon, length),
                    2 | 3 => planner.add(member, Kill, soon, length),
                    4 => planner.add(member, Wipe, soon, length),
                    5 => planner.cut_region(hub, soon, length),
                    _ => {}
                }
            });
        }
        // One lane, with rests: a root that lost its disk must catch up before it can be part of a majority again.
        let roots = self.plan.roots();
        self.lane(
            COPY_AGE + REST..50_000,
            &[Kill, Kill, Wipe, OldCopy, Pause, Cut, Mute, Deaf],
            |planner, fault, from, length| match planner.rng.random_range(0..10) {
                0 => (0..roots).for_each(|root| planner.add(Target::Root(root), Kill, from, length / 4)),
                choice if choice < 4 || fault == OldCopy => {
                    planner.add(Target::Root(choice % roots), fault, from, length)
                }
                _ => planner.add(Target::Leader, fault, from, length),
            },
        );
        self.rng = self.plan.dice(Dice::HubDisks, 0);
        self.hub_disks();
    }

    /// Draws one fault after another until the end, with a gap after each.
    pub fn lane(&mut self, gap: Range<Ms>, faults: &[Fault], mut add: impl FnMut(&mut Self, Fault, Ms, Ms)) {
        let mut from = COPY_AGE + self.rng.random_range(5000..20_000);
        while from < self.end {
            let fault = faults[self.rng.random_range(0..faults.len())];
            let longest = if self.rng.random_bool(0.5) { 8000 } else { 40_000 };
            let length = self.rng.random_range(500..longest);
            add(self, fault, from, length);
            from += length + self.rng.random_range(gap.clone());
        }
    }
}
