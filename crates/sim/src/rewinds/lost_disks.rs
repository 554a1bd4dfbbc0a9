//! The same worlds, whose depots also lose their disks, go back to old copies, and are sent their readings again.
//!
//! A reading's value is a digit of its window's sum, so the rows say just which readings have counted, how often, and under
//! which labels. The checker takes no depot's word for what counts.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_depot::Incoming;
use tiertrack_protocol::answers::Answers;
use tiertrack_query::{Millis, Time};

use super::{NAMES, Rewinds, Step, WINDOW, compare, draw, rows};
use crate::action::Action;
use crate::gap::{Gap, Gaps};
use crate::net::Host;
use crate::pick;
use crate::question::Column;
use crate::roster::Node;

/// How far each sensor's clock is out.
const SKEWS: [Millis; NAMES.len()] = [0, 0, -40_000, 30_000, 0, -7000];
const BASE: i64 = 4;
/// A disk that lacks a sensor's last covered reading may doubt what is up to this much newer.
const DOUBT: Millis = 1500;

/// A depot, a sensor's name and a reading's time.
type Key = (usize, &'static str, Time);
/// The log time of each reading that a disk holds, and its kind and region.
type Disk = BTreeMap<Key, (Time, [String; 2])>;

#[derive(Clone, Copy, Debug)]
enum Turn {
    Step(Step),
    /// The depot's disk and its backup change places.
    Swap {
        depot: usize,
    },
    /// Destroys a second or so of its log, this far through it.
    Damage {
        depot: usize,
        percent: usize,
    },
    /// Takes it out of the fleet for so long.
    Leave {
        depot: usize,
        millis: Millis,
    },
}

struct Trial {
    rewinds: Rewinds,
    disks: [Disk; 3],
    backups: [Disk; 3],
    /// The labels under which any disk has logged each reading.
    acknowledged: BTreeMap<Key, Vec<[String; 2]>>,
    /// The seconds at which the sensors have read, in the last minute.
    seconds: VecDeque<Time>,
    resends: [bool; 3],
    /// What has been seen to count since the roots were last restored.
    seen: BTreeMap<Key, [String; 2]>,
    was_restored: bool,
}

impl Trial {
    fn new(seed: u64, trace: bool) -> Result<Trial> {
        let by = [Column::Depot, Column::Sensor, Column::Kind, Column::Region];
        let rewinds = Rewinds { has_own_checker: true, ..Rewinds::unfed(seed, trace, &by, true)? };
        let (disks, backups, acknowledged, seconds, resends, seen) = Default::default();
        let mut trial = Trial { rewinds, disks, backups, acknowledged, seconds, resends, seen, was_restored: false };
        // The slowest sensor's first reading must be in the queries' windows.
        trial.rewinds.run_for(50_000)?;
        trial.run_for(10_000).map(|()| trial)
    }

    fn after(&mut self, turn: Turn, millis: Millis) -> Result<()> {
        match turn {
            Turn::Step(step) => self.step(step)?,
            Turn::Swap { depot } => {
                let (disk, held) = (self.rewinds.world.sites[depot].disk().copy(), self.disks[depot].clone());
                self.step(Step::Fault(Action::Restore { depot }))?;
                (self.rewinds.world.sites[depot].backup, self.backups[depot]) =
                    (Some((disk, Default::default())), held);
            }
            Turn::Damage { depot, percent } => {
                self.step(Step::Fault(Action::Kill { node: Node::Depot(depot) }))?;
                let mut times = Vec::from_iter(self.disks[depot].values().map(|it| it.0));
                times.sort_unstable();
                let time = times.get(times.len().saturating_sub(1) * percent / 100);
                if let Some(gap) = time.and_then(|&time| self.rewinds.world.sites[depot].disk().damage(time - 1, time))
                {
                    self.disks[depot].retain(|_, it| !gap.holds(it.0));
                }
            }
            Turn::Leave { depot, millis } => {
                let (whole, mut fleet) = (self.rewinds.fleet.clone(), self.rewinds.fleet.clone());
                let name = fleet.depots.remove(depot).name;
                fleet.sensors.retain(|sensor| sensor.depot != name);
                self.rewinds.apply(fleet)?;
                self.run_for(millis)?;
                self.rewinds.apply(whole)?;
            }
        }
        self.run_for(millis)
    }

    fn step(&mut self, step: Step) -> Result<()> {
        match step {
            Step::Fault(Action::Backup { depot }) => self.backups[depot] = self.disks[depot].clone(),
            Step::Fault(Action::Restore { depot }) => self.disks[depot] = self.backups[depot].clone(),
            Step::Fault(Action::Wipe { depot }) => self.disks[depot].clear(),
            Step::Fault(Action::Resend { depot }) => self.resends[depot] = true,
            Step::Restore(_) | Step::StartAnew => (self.seen, self.was_restored) = (BTreeMap::new(), true),
            _ => {}
        }
        self.rewinds.after(step, 0)?;
        let answers = self.rewinds.answers()?;
        let counted = self.counted(&answers)?;
        self.seen.extend(counted);
        Ok(())
    }

    fn run_for(&mut self, millis: Millis) -> Result<()> {
        let end = self.rewinds.world.now + millis;
        while self.rewinds.world.now < end {
            let now = self.rewinds.world.now;
            self.rewinds.run_for((1000 - now % 1000).min(end - now))?;
            if self.rewinds.world.now % 1000 == 0 {
                self.feed();
            }
        }
        Ok(())
    }

    fn feed(&mut self) {
        self.seconds.push_back(self.rewinds.time());
        self.seconds.drain(..self.seconds.len().saturating_sub(60));
        let world = &mut self.rewinds.world;
        for (number, site) in world.sites.iter_mut().enumerate() {
            let is_up = world.net.host(Node::Depot(number)) == Host::Up;
            let Some(depot) = site.process.as_mut().filter(|_| is_up) else { continue };
            let seconds = self.seconds.iter().skip(if self.resends[number] { 0 } else { self.seconds.len() - 1 });
            let readings = seconds.flat_map(|second| NAMES.iter().zip(SKEWS).map(move |it| (*it.0, second + it.1)));
            let is_new = |&(name, time): &(&'static str, Time)| !self.disks[number].contains_key(&(number, name, time));
            let batch = Vec::from_iter(readings.map(|it| (it, is_new(&it))));
            let items = batch.iter().map(|&((sensor, time), _)| Ok(Incoming { sensor, time, value: value_at(time) }));
            let Ok(receipt) = depot.ingest(site.clock.now(world.now), items) else { continue };
            self.resends[number] = false;
            let layout = &depot.config().expect("it has taken a batch").layout;
            for (index, &((name, time), is_new)) in batch.iter().enumerate() {
                if is_new && receipt.rejected.iter().all(|it| it.0 != index) {
                    let working = layout.sensors.iter().position(|it| it.name == name && it.retired.is_none());
                    let labels = working.and_then(|no| layout.labels.of(no)).expect("a sensor has labels");
                    let label = |column| labels.clone().find(|it| it.0 == column).expect("it is a column").1.clone();
                    let (key, labels) = ((number, name, time), ["kind", "region"].map(label));
                    self.acknowledged.entry(key).or_default().push(labels.clone());
                    self.disks[number].insert(key, (receipt.logged_at.expect("it was logged"), labels));
                }
            }
        }
    }

    /// The readings that are in the windows, each of which must have been logged under those labels, and be there once.
    fn counted(&self, answers: &Answers) -> Result<BTreeMap<Key, [String; 2]>> {
        let mut counted = BTreeMap::new();
        for row in rows(answers, "windows").filter(|row| row.low == row.high) {
            let (depot, labels) =
                (row.group["depot"][1..].parse()?, ["kind", "region"].map(|it| row.group[it].clone()));
            let name = NAMES.into_iter().find(|&name| name == row.group["sensor"]).unwrap_or_default();
            for second in 0..WINDOW / 1000 {
                let key = (depot, name, row.window.unwrap_or(0) + second * 1000);
                for _ in 0..row.value.unwrap_or(0.0) as i64 / BASE.pow(second as u32) % BASE {
                    let was_logged = self.acknowledged.get(&key).is_some_and(|all| all.contains(&labels));
                    ensure!(was_logged, "a reading counts under other labels: {key:?} is in {row:?}");
                    ensure!(counted.insert(key, labels.clone()).is_none(), "a reading counts twice: {key:?}");
                }
            }
        }
        Ok(counted)
    }

    fn come_to_rest(&mut self) -> Result<Gaps> {
        self.after(Turn::Step(Step::Fault(Action::Heal)), 180_000)?;
        self.rewinds.run_for(90_000)?;
        let answers = self.rewinds.answers()?;
        let stale = answers.sources.iter().find(|source| source.stale);
        ensure!(stale.is_none(), "a depot with a path is stale: {stale:?}");
        let counted = self.counted(&answers)?;
        let undone = self.seen.iter().find(|&(key, labels)| counted.get(key) != Some(labels));
        ensure!(undone.is_none(), "a reading has stopped counting: {undone:?}");
        let is_stored = |key: &Key| self.rewinds.world.store.named.contains(&(key.0, key.1.to_owned(), key.2));
        let stray =
            self.acknowledged.keys().find(|key| !self.was_restored && is_stored(key) && !counted.contains_key(key));
        ensure!(stray.is_none(), "the archive has a reading that does not count: {stray:?}");
        // One that was sent to two disks may have counted from the other.
        let is_owed = |key: &&Key| self.disks[key.0].contains_key(key) && self.acknowledged[key].len() == 1;
        let missing = counted.keys().filter(is_owed).find(|key| !is_stored(key));
        ensure!(missing.is_none(), "a reading on the disk was never archived: {missing:?}: {:?}", answers.sources);
        let is_unarchived = counted.keys().any(|key| self.disks[key.0].contains_key(key) && !is_stored(key));
        let mut gaps = Gaps::from_iter(is_unarchived.then_some(Gap::UnarchivedThoughOnDisk));
        let mut latest = BTreeMap::new();
        for (&(_, name, time), [kind, region]) in &counted {
            if NAMES.iter().zip(SKEWS).any(|it| *it.0 == name && Some(&(time - it.1)) == self.seconds.back()) {
                *latest.entry((None, &**kind, &**region)).or_default() += value_at(time);
            }
        }
        compare(rows(&answers, "latest"), latest)?;
        for (depot, (source, disk)) in answers.sources.iter().zip(&self.disks).enumerate() {
            let count = counted.keys().filter(|key| key.0 == depot).count();
            ensure!(source.readings == count as u64, "readings are miscounted: {count} are in windows: {source:?}");
            for (&key @ (_, name, time), &(logged_at, _)) in disk.iter().filter(|it| !counted.contains_key(it.0)) {
                let is_listed = source.lost.iter().any(|range| logged_at <= range.1);
                ensure!(is_listed, "a reading was left out: {key:?}, logged at {logged_at}: {source:?}");
                let newer = counted.range((depot, name, time - DOUBT)..(depot, name, Time::MAX)).next();
                ensure!(newer.is_some(), "a reading is listed in vain: {key:?}, logged at {logged_at}: {source:?}");
                gaps.insert(Gap::ReadingInDoubt);
            }
        }
        Ok(gaps)
    }
}

fn value_at(time: Time) -> i64 {
    BASE.pow((time % WINDOW / 1000) as u32) * 1000
}

fn steps(seed: u64) -> Vec<(Turn, Millis)> {
    let (rng, mut steps) = (&mut Rng::with_seed(seed), Vec::new());
    let fault = |action| Turn::Step(Step::Fault(action));
    let (depot, kinds) = (rng.usize(0..2), Vec::from_iter((0..8).map(|_| rng.u32(0..20))));
    let node = Node::Depot(depot);
    let [cut, start] = [Action::cut(node, None), Action::Start { node }].map(fault);
    for _ in 0..rng.u32(4..30) {
        let loss = [fault(Action::Restore { depot }), fault(Action::Wipe { depot }), Turn::Swap { depot }];
        let turns = match if rng.bool() { pick(rng, &kinds) } else { rng.u32(0..20) } {
            0 | 1 => vec![fault(Action::Backup { depot })],
            2 | 3 => vec![pick(rng, &loss), start],
            4 => vec![cut, pick(rng, &loss), start],
            5 => vec![fault(Action::Resend { depot })],
            6 => vec![fault(Action::Reboot { depot, error: pick(rng, &[0, 0, 45_000, -20_000]) })],
            7 => vec![Turn::Damage { depot, percent: pick(rng, &[0, 50, 90, 97, 100]) }, start],
            8 => vec![Turn::Leave { depot, millis: pick(rng, &[0, 5000, 30_000]) }],
            9 => vec![fault(pick(rng, &[Action::FillDisk { depot }, Action::FreeDisk { depot }]))],
            10 => vec![cut],
            11 | 12 => vec![fault(Action::Heal)],
            13 => vec![Turn::Step(Step::Relabel { sensor: 2 * depot, kind: rng.usize(0..2) })],
            14 => vec![Turn::Step(Step::Backup)],
            15 => vec![Turn::Step(Step::Restore(rng.usize(0..3)))],
            _ => vec![Turn::Step(draw(rng))],
        };
        steps.extend(turns.into_iter().map(|turn| (turn, 0)));
        steps.last_mut().expect("one was just added").1 = pick(rng, &[0, 300, 3000, 8000, 15_000, 30_000]);
    }
    steps
}

fn play(seed: u64, steps: &[(Turn, Millis)], trace: bool) -> Result<Gaps> {
    let mut trial = Trial::new(seed, trace)?;
    steps.iter().try_for_each(|&(step, millis)| trial.after(step, millis))?;
    trial.come_to_rest()
}

/// One seed in sixteen has such a world.
pub fn run_seed(seed: u64, trace: bool) -> Result<Gaps> {
    if seed % 16 == 5 { play(seed, &steps(seed), trace) } else { Ok(Gaps::new()) }
}

#[test]
fn no_mix_of_restores_lost_disks_and_changes_of_fleet_loses_repeats_or_mislabels_a_reading() {
    for seed in 0..24 {
        play(seed, &steps(seed), false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

/// The damaged disk has passed over the reading, so it is before `archived_to`.
#[test]
fn a_backup_fills_a_hole_that_damage_left_in_the_archive() {
    let fault = |action| Turn::Step(Step::Fault(action));
    let [backup, restore] = [Action::Backup { depot: 0 }, Action::Restore { depot: 0 }].map(fault);
    let (damage, start) = (Turn::Damage { depot: 0, percent: 0 }, fault(Action::Start { node: Node::Depot(0) }));
    play(0, &[(backup, 3000), (damage, 0), (start, 150_000), (restore, 0)], false).unwrap();
}

#[test]
fn nothing_that_follows_the_return_of_a_backup_counts_a_revived_reading_twice() {
    let (fault, node) = (|action| Turn::Step(Step::Fault(action)), Node::Depot(0));
    for seed in 0..16 {
        let back = [fault(Action::Restore { depot: 0 }), Turn::Swap { depot: 0 }][seed as usize % 2];
        let mut turns = vec![(fault(Action::cut(node, None)), 15_000), (fault(Action::Backup { depot: 0 }), 2000)];
        turns.extend([(Turn::Damage { depot: 0, percent: 70 }, 0), (fault(Action::Heal), 20_000), (back, 0)]);
        turns.push((fault(Action::Start { node }), [0, 3000, 14_000, 30_000][seed as usize / 2 % 4]));
        turns.extend(steps(seed));
        play(seed, &turns, false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

/// The seeds that showed it. The disk that heard of the reset then listed damage, and was lost before it had archived the rest.
#[test]
fn an_image_from_just_before_a_reset_archives_what_a_tally_shows_to_have_counted() {
    for seed in [77_100_373, 77_107_461] {
        play(seed, &steps(seed), false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}
