//! Fleets that change while the roots go back to any earlier backup, or start anew, again and again.
//!
//! Two in three have a vault, which may fail just before the roots do. The restored root has its own file of the history.
//!
//! These worlds have a checker of their own, which knows only what each depot acknowledged and under which labels. Every covered reading
//! must count under just those, in windows, in `latest` and in excursions, and nothing may be listed as lost. Each ends with one more
//! restore, which must lead back to the same catalog, settled rows and excursion ids.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tiertrack_depot::Incoming;
use tiertrack_protocol::answers::{Answers, Row};
use tiertrack_query::{Catalog, Fleet, Millis, SensorNo, Time, Version};
use tiertrack_root::{Change, Command, State};

use super::action::Action;
use super::clock::EPOCH;
use super::control::VaultFault;
use super::excursions::Rule;
use super::net::Host;
use super::pick;
use super::plan::Plan;
use super::question::{Aggregate, Bound, Column, Condition, Question};
use super::roster::{KINDS, Node, REGIONS};
use super::world::World;

/// So many seeds must between them meet this.
pub const OUTCOME: &str = "changes_made_again";
const WINDOW: Millis = 10_000;
const BY_SPARE: &str = "by_spare";
const HELD_FOR: Millis = 5000;
/// Every name that a sensor may have. Each depot is sent readings under all of them.
const NAMES: [&str; 6] = ["s0-0", "s0-1", "s1-0", "s1-1", "s2-0", "extra"];

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// Adds the sensor if the fleet lacks it.
    Relabel {
        sensor: usize,
        kind: usize,
    },
    RelabelDepot {
        depot: usize,
        region: usize,
    },
    Move {
        sensor: usize,
        depot: usize,
    },
    Retire {
        sensor: usize,
    },
    ToggleColumn,
    /// Gives every sensor this text in the spare column, and has a query group by it. Or drops both.
    #[cfg(test)]
    Column(Option<&'static str>),
    /// This sensor stops reading, and any other starts again.
    #[cfg(test)]
    Hush(Option<usize>),
    /// Applies the fleet that was last applied, as an operator would after a restore.
    ApplyAgain,
    Backup,
    /// Of so many backups ago.
    Restore(usize),
    /// From the fleet that was last applied.
    StartAnew,
    Fault(Action),
}

struct Acknowledged {
    logged_at: Time,
    time: Time,
    value: i64,
    kind: String,
    region: String,
    spare: Option<String>,
}

#[derive(Clone)]
struct Backup {
    snapshot: Vec<u8>,
    /// The fleets that its history has.
    versions: Vec<(Version, Fleet)>,
}

pub struct Rewinds {
    pub world: World,
    rng: Rng,
    /// The fleet that the roots have, and the one that was last applied.
    pub fleet: Fleet,
    applied: Fleet,
    /// Every fleet that any roots have had.
    versions: Vec<(Version, Fleet)>,
    backups: Vec<Backup>,
    values: [i64; NAMES.len()],
    /// By depot, name and the first number of a spell with one kind.
    readings: BTreeMap<(usize, &'static str, SensorNo), Vec<Acknowledged>>,
    /// How the catalog's history begins.
    founding: u64,
    is_feeding: bool,
    hushed: Option<usize>,
    /// When `throttled` last waived promise 6.
    throttled_at: Option<Millis>,
}

/// One seed in eight has such a world. Returns how many changes of the catalog the last roots made again.
pub fn run_seed(seed: u64, trace: bool) -> Option<Result<u64>> {
    let rng = &mut Rng::with_seed(seed ^ 0x2e71_2d50);
    (rng.u32(0..8) == 0).then(|| {
        let vault = pick(rng, &[None, Some(20), Some(100)]);
        let mut rewinds = Rewinds::with_vault(seed, trace, vault)?;
        for _ in 0..rng.u32(4..24) {
            if vault.is_some() && rng.u32(0..4) == 0 {
                let fault = pick(rng, &[VaultFault::Down, VaultFault::Ungrateful, VaultFault::Hung, VaultFault::Well]);
                rewinds.after(Step::Fault(Action::SetVault { fault }), pick(rng, &[0, 300, 3000]))?;
            }
            let step = draw(rng);
            rewinds.after(step, pick(rng, &[0, 300, 3000, 8000, 15_000]))?;
        }
        rewinds.come_to_rest()?;
        Ok(rewinds.world.control.state.catalog().version.into())
    })
}

/// Such a world in which a column comes and goes with changing texts, and sensors fall quiet.
#[cfg(test)]
pub fn run_seed_with_columns(seed: u64) -> Result<()> {
    let (rng, mut rewinds) = (&mut Rng::with_seed(seed), Rewinds::new(seed, false)?);
    for _ in 0..rng.u32(10..30) {
        let step = match (rng.u32(0..18), draw(rng)) {
            (0..6, _) | (_, Step::ToggleColumn) => Step::Column(pick(rng, &[None, Some("x"), Some("y")])),
            (6, _) => Step::Hush(pick(rng, &[None, Some(0), Some(1)])),
            (7, _) => Step::Backup,
            (8 | 9, _) => Step::Restore(rng.usize(0..3)),
            (10, _) => Step::Fault(Action::cut(Node::Depot(rng.usize(0..2)), None)),
            (11, _) => Step::Fault(Action::Heal),
            // The roots may have a query that needs the column, and then refuse a fleet without it.
            (_, Step::ApplyAgain) if !rewinds.applied.sensor_labels.contains(&"spare".to_owned()) => Step::Column(None),
            (_, step) => step,
        };
        rewinds.after(step, pick(rng, &[0, 300, 3000, 8000, 15_000]))?;
    }
    rewinds.after(Step::Hush(None), 0)?;
    rewinds.come_to_rest()
}

fn draw(rng: &mut Rng) -> Step {
    let (sensor, depot, hub) = (rng.usize(0..NAMES.len()).min(rng.usize(0..9)), rng.usize(0..3), rng.usize(0..2));
    let node = pick(rng, &[Node::Depot(depot), Node::Hub(hub)]);
    match rng.u32(0..24) {
        0..5 => Step::Relabel { sensor, kind: rng.usize(0..2) },
        5 => Step::RelabelDepot { depot, region: rng.usize(0..3) },
        6 | 7 => Step::Move { sensor, depot },
        8 => Step::Retire { sensor },
        9 => Step::ToggleColumn,
        10 | 11 => Step::ApplyAgain,
        12..15 => Step::Backup,
        15..18 => Step::Restore(rng.usize(0..4)),
        18 => Step::StartAnew,
        19 => Step::Fault(Action::Kill { node }),
        20 => Step::Fault(Action::cut(node, None)),
        21 => Step::Fault(Action::Pause { node }),
        _ => Step::Fault(Action::Heal),
    }
}

impl Rewinds {
    #[cfg(test)]
    pub fn new(seed: u64, trace: bool) -> Result<Rewinds> {
        Rewinds::with_vault(seed, trace, None)
    }

    pub fn with_vault(seed: u64, trace: bool, vault: Option<Millis>) -> Result<Rewinds> {
        let mut rewinds = Rewinds::unfed(seed, trace, vault)?;
        rewinds.run_for(10_000).map(|()| rewinds)
    }

    fn unfed(seed: u64, trace: bool, vault: Option<Millis>) -> Result<Rewinds> {
        let question = |aggregate, every, group_by: &[Column]| {
            let (group_by, bound) = (group_by.to_vec(), Bound::Absolute(0.0));
            Question { aggregate, every, group_by, bound, ..Plan::history_question() }
        };
        let questions = [
            ("count", question(Aggregate::Count, None, &[Column::Depot, Column::Sensor])),
            ("latest", question(Aggregate::Sum, None, &[Column::Kind, Column::Region])),
            ("top", question(Aggregate::Max, None, &[Column::Kind, Column::Region])),
            ("windows", question(Aggregate::Sum, Some(WINDOW), &[Column::Kind, Column::Region])),
        ];
        let parts = [Condition::Is(Column::Kind, KINDS[0]), Condition::Value(std::cmp::Ordering::Greater, 4)];
        let rules = [("hot".to_owned(), Rule { condition: Condition::And(parts.into()), held_for: HELD_FOR })].into();
        let plan = Plan::quiet(&[2, 1], 2, questions.map(|(name, it)| (name.to_owned(), it)).into());
        let mut rng = Rng::with_seed(seed);
        let plan = Plan { seed, rules, vault, roots: pick(&mut rng, &[1, 3]), ..plan };
        let (fleet, mut world) = (plan.roster.fleet(), World::new(plan, trace)?);
        (world.feeding, world.has_own_checker) = (false, true);
        let (applied, versions) = (fleet.clone(), vec![(0, fleet.clone())]);
        let (backups, readings) =
            (vec![Backup { snapshot: world.control.state.snapshot(), versions: versions.clone() }], BTreeMap::new());
        let values = [1000; NAMES.len()];
        Ok(Rewinds {
            founding: world.control.state.history().head().first,
            world,
            rng,
            fleet,
            applied,
            versions,
            backups,
            values,
            readings,
            is_feeding: true,
            hushed: None,
            throttled_at: None,
        })
    }

    /// Takes a step, and lets time pass.
    pub fn after(&mut self, step: Step, millis: Millis) -> Result<()> {
        self.world.note(format_args!("== {step:?}"));
        let is_fault = matches!(step, Step::Backup | Step::Restore(_) | Step::StartAnew | Step::Fault(_));
        #[cfg(test)]
        let is_fault = is_fault || matches!(step, Step::Hush(_));
        let may_back_up = self.is_first_founding() && self.world.control.gives_backups();
        if !is_fault && !self.await_history()? || matches!(step, Step::Backup) && !may_back_up {
            return self.run_for(millis);
        }
        match step {
            Step::Backup => {
                let state = &self.world.control.state;
                let versions = self.versions.iter().filter(|it| it.0 <= state.catalog().fleet_version);
                self.backups.push(Backup { snapshot: state.snapshot(), versions: versions.cloned().collect() })
            }
            Step::Restore(age) => {
                let Backup { snapshot, versions } = self.backups[self.backups.len().saturating_sub(age + 1)].clone();
                // It brings back any change that only it has.
                self.versions.extend(versions.into_iter().skip(self.versions.len()));
                self.restore(snapshot, true)?
            }
            Step::StartAnew => {
                let plan = &self.world.plan;
                let queries = plan.questions.iter().map(|(name, it)| (name.clone(), it.text())).collect();
                let rules = plan.rules.iter().map(|(name, it)| (name.clone(), it.text())).collect();
                let catalog = Box::new(Catalog::found(&self.applied, &queries)?.with_rules(&rules)?);
                let mut state = State::default();
                state.apply(Command::Found { catalog, tuning: plan.tuning, admin: [255; 32], time: self.time() });
                self.restore(state.snapshot(), false)?;
            }
            Step::Fault(action) => self.world.act(action)?,
            Step::ApplyAgain => self.apply(self.applied.clone())?,
            #[cfg(test)]
            Step::Hush(sensor) => self.hushed = sensor,
            #[cfg(test)]
            Step::Column(text) => self.set_column(text)?,
            change => self.apply(changed(self.fleet.clone(), change))?,
        }
        self.run_for(millis)
    }

    fn is_first_founding(&self) -> bool {
        self.world.control.state.history().head().first == self.founding || self.world.histories.may_be_lost
    }

    /// Says whether the roots have all changes that they can get. If so, any others had yet to reach a hub, and are lost.
    fn forget_lost_changes(&mut self) -> bool {
        let has_all = self.is_first_founding() && self.world.control.takes_changes();
        let version = self.world.control.state.catalog().fleet_version;
        self.versions.retain(|it| !has_all || it.0 <= version);
        has_all
    }

    fn drop_backups_with_lost_changes(&mut self) {
        self.backups.retain(|it| it.versions.len() <= self.versions.len());
    }

    /// Waits a while for the roots to have all changes that they can get, and says whether they have.
    fn await_history(&mut self) -> Result<bool> {
        let end = self.world.now + 30_000;
        while !self.forget_lost_changes() {
            if self.world.now >= end {
                return Ok(false);
            }
            self.run_for(50)?;
        }
        let version = self.world.control.state.catalog().fleet_version;
        self.fleet = self
            .versions
            .iter()
            .rfind(|it| it.0 == version)
            .context("the roots have a fleet that nobody applied")?
            .1
            .clone();
        Ok(true)
    }

    fn time(&self) -> Time {
        EPOCH + self.world.now
    }

    pub fn restore(&mut self, snapshot: Vec<u8>, is_backup: bool) -> Result<()> {
        self.world.restore_roots_from(&snapshot, is_backup.then(|| self.rng.u64(1..)))
    }

    #[cfg(test)]
    fn set_column(&mut self, text: Option<&str>) -> Result<()> {
        let (name, mut fleet) = (BY_SPARE.to_owned(), self.fleet.clone());
        if fleet.sensor_labels.iter().any(|column| column == "spare") != text.is_some() {
            fleet = changed(fleet, Step::ToggleColumn);
        }
        let Some(text) = text else {
            return self.administer(Change::DeleteQuery { name }).and_then(|()| self.apply(fleet));
        };
        let labels = fleet.sensors.iter_mut().filter_map(|sensor| sensor.labels.last_mut());
        labels.for_each(|label| text.clone_into(label));
        self.apply(fleet)?;
        let sql = "SELECT spare, count(*) FROM readings GROUP BY spare".to_owned();
        self.administer(Change::PutQuery {
            name,
            text: tiertrack_query::QueryText { sql, ..self.world.plan.questions["windows"].text() },
        })
    }

    fn administer(&mut self, change: Change) -> Result<()> {
        while !self.world.control.takes_changes() {
            self.run_for(50)?;
        }
        // This change takes a lost one's version, and these worlds know fleets by their versions alone.
        self.drop_backups_with_lost_changes();
        let command = Command::Admin { who: "operator".to_owned(), time: self.time(), change };
        self.world.control.administer(self.world.now, command, None);
        while !self.world.control.takes_changes() {
            self.world.run_for(1)?;
        }
        Ok(())
    }

    pub fn apply(&mut self, fleet: Fleet) -> Result<()> {
        self.administer(Change::ApplyFleet(fleet.clone().into()))?;
        self.versions.push((self.world.control.state.catalog().fleet_version, fleet.clone()));
        (self.fleet, self.applied) = (fleet.clone(), fleet);
        Ok(())
    }

    pub fn run_for(&mut self, millis: Millis) -> Result<()> {
        let end = self.world.now + millis;
        while self.world.now < end {
            self.world.run_for((1000 - self.world.now % 1000).min(end - self.world.now))?;
            if self.world.now % 1000 == 0 {
                if !self.world.histories.may_be_lost {
                    self.forget_lost_changes();
                }
                let outcome = self.feed().and_then(|()| self.check_rows());
                outcome.with_context(|| format!("at {} s", self.world.now / 1000))?;
            }
        }
        Ok(())
    }

    fn feed(&mut self) -> Result<()> {
        for value in &mut self.values {
            *value = if self.rng.u32(0..7) == 0 { self.rng.i64(1..10) * 1000 } else { *value };
        }
        let (at, time) = (self.world.now, self.time());
        for (number, site) in self.world.sites.iter_mut().enumerate().filter(|_| self.is_feeding) {
            let is_up = self.world.net.host(Node::Depot(number)) == Host::Up;
            let Some(depot) = site.process.as_mut().filter(|_| is_up) else { continue };
            let mut names = NAMES;
            self.hushed.into_iter().for_each(|hushed| names[hushed] = "unknown");
            // The oracle's worlds judge what is sent to the wrong side of a move.
            let layout = depot.config().map(|config| config.layout.clone()).unwrap_or_default();
            for name in &mut names {
                let later = self.versions.iter().filter(|it| it.0 > layout.fleet).flat_map(|it| &it.1.sensors);
                let has_left =
                    later.filter(|it| it.name == *name).any(|it| it.depot != Node::Depot(number).to_string());
                let stays = layout.stays.iter().filter(|(no, _)| layout.sensors[usize::from(**no)].name == *name);
                if has_left || stays.filter_map(|(_, stay)| stay.came).any(|came| came >= time) {
                    *name = "unknown";
                }
            }
            let batch = names.iter().zip(self.values).map(|(sensor, value)| Ok(Incoming { sensor, time, value }));
            let Ok(receipt) = depot.ingest(site.clock.now(at), batch) else { continue };
            let (config, in_log) = depot.config().zip(depot.layout()).context("a depot with no layout has logged")?;
            for (index, name) in names.into_iter().enumerate() {
                let is_working = |sensor: &tiertrack_query::Sensor| sensor.name == name && sensor.retired.is_none();
                let working = config.layout.sensors.iter().position(is_working);
                let is_rejected = receipt.rejected.iter().any(|it| it.0 == index);
                ensure!(is_rejected == working.is_none(), "a receipt is not by the depot's fleet: {name}: {receipt:?}");
                let Some(logged_at) = working.and(receipt.logged_at) else { continue };
                let labels = labels_under(&self.versions, receipt.fleet, number, name)?;
                let (kind, region) = (labels["kind"].clone(), labels["region"].clone());
                let mut no = in_log.sensors.iter().position(is_working).context("a working sensor has no number")?;
                // A relabel cuts a run only if the rule reads that label.
                while let Some(earlier) =
                    in_log.sensors.iter().position(|it| it.name == name && it.retired == Some(in_log.sensors[no].added))
                    && labels_under(&self.versions, in_log.sensors[earlier].added, number, name)?["kind"] == kind
                {
                    no = earlier;
                }
                let spare = labels.get("spare").cloned();
                let reading = Acknowledged { logged_at, time, value: self.values[index], kind, region, spare };
                self.readings.entry((number, name, no as SensorNo)).or_default().push(reading);
            }
        }
        Ok(())
    }

    pub fn answers(&mut self) -> Result<Answers> {
        self.world.control.answers(self.world.now, Some(0))
    }

    fn check_rows(&mut self) -> Result<()> {
        let answers = self.answers()?;
        if !answers.throttled.is_empty() && self.world.ingress.is_in_use(self.world.now) {
            self.throttled_at = Some(self.world.now);
        }
        let lost = answers.sources.iter().find(|source| !source.lost.is_empty() || source.reset_at.is_some());
        ensure!(lost.is_none(), "an intact disk has a loss: {lost:?}");
        let twice = rows(&answers, "count").find(|row| row.value > Some(1.0));
        ensure!(twice.is_none(), "a sensor is in `latest` twice: {twice:?}");

        let (mut sums, mut counts) = (BTreeMap::new(), vec![0; answers.sources.len()]);
        for (&(depot, ..), readings) in &self.readings {
            for it in readings.iter().filter(|it| Some(it.logged_at) <= answers.sources[depot].covered_to) {
                *sums.entry((Some(it.time - it.time % WINDOW), &*it.kind, &*it.region)).or_default() += it.value;
                counts[depot] += 1;
            }
        }
        let shown = Vec::from_iter(answers.sources.iter().map(|source| source.readings));
        ensure!(shown == counts, "readings are miscounted: {shown:?} are shown, of {counts:?}");
        self.check_spare(&answers)?;
        compare(rows(&answers, "windows"), sums)
    }

    /// A reading that was logged without the column may count under any text.
    fn check_spare(&self, answers: &Answers) -> Result<()> {
        for row in rows(answers, BY_SPARE).filter(|row| row.coverage.is_empty()) {
            let all = self.readings.iter().flat_map(|(&(depot, ..), all)| all.iter().map(move |it| (depot, it)));
            let covered = all.filter(|(depot, it)| Some(it.logged_at) <= answers.sources[*depot].covered_to);
            let within = covered.filter(|(_, it)| Some(it.time - it.time % WINDOW) == row.window);
            let texts = Vec::from_iter(within.map(|(_, it)| it.spare.as_deref()));
            let count = |text| texts.iter().filter(|&&it| it == text).count() as f64;
            let own = count(Some(&*row.group["spare"]));
            let is_right = (own..=own + count(None)).contains(&row.value.unwrap_or(0.0));
            ensure!(is_right, "readings count under another text than their own: {own}: {row:?}");
        }
        Ok(())
    }

    /// Ends every fault, checks the end, and then that one more restore changes nothing of it.
    pub fn come_to_rest(&mut self) -> Result<()> {
        self.check_the_end()?;
        let before = self.lasting()?;
        self.drop_backups_with_lost_changes();
        let step = pick(&mut self.rng, &[Step::Restore(0), Step::Restore(99), Step::StartAnew]);
        self.after(step, 0).and_then(|()| self.heal())?;
        let after = self.lasting()?;
        ensure!(after.0 == before.0, "a restore has changed the catalog: {step:?}");
        let changed = before.1.iter().find(|row| !after.1.contains(row));
        ensure!(changed.is_none(), "a restore has changed a settled row: {changed:?}");
        ensure!(after.2 == before.2, "a restore has changed the excursions: {:?}, then {:?}", before.2, after.2);
        Ok(())
    }

    /// The catalog, the rows that have settled with something in them, and the excursions.
    fn lasting(&mut self) -> Result<(Vec<u8>, Vec<Row>, Vec<String>)> {
        let (answers, state) = (self.answers()?, &self.world.control.state);
        let settled = rows(&answers, "windows").filter(|row| row.settled && row.value > Some(0.0));
        let settled = settled.map(|row| Row { covered_to: None, stale_sources: 0, ..row.clone() }).collect();
        let record = state.excursions();
        let listed = record.newest_first(None, false);
        let listed = listed
            .map(|(id, it)| format!("{} {:?}", record.text_of(state.catalog(), id), it.end.filter(|_| !it.is_cut)));
        Ok((super::histories::lasting(state.catalog()), settled, listed.collect()))
    }

    fn heal(&mut self) -> Result<()> {
        self.after(Step::Fault(Action::Heal), 45_000)?;
        // Several restores in a minute fill the budget with handshakes, and promise 6 then waits for `throttled` to end.
        while self.throttled_at.is_some_and(|at| self.world.now - at < 10_000) {
            ensure!(self.world.now < 3_600_000, "a hub is still throttled: after an hour");
            self.run_for(1000)?;
        }
        ensure!(self.await_history()?, "the roots take no changes: though every hub has a path");
        Ok(())
    }

    /// Checks what can be known only once every depot has the roots' fleet.
    pub fn check_the_end(&mut self) -> Result<()> {
        self.heal()?;
        self.world.check_hubs_with_more_are_named()?;
        let answers = self.answers()?;
        let late = answers.sources.iter().find(|it| it.stale || it.silent.keys().any(|name| NAMES.contains(&&**name)));
        ensure!(late.is_none(), "a depot or sensor with a path is stale: {late:?}");
        self.is_feeding = false;
        self.run_for(10_000)?;

        let (answers, last_time) = (self.answers()?, self.readings.values().flatten().map(|it| it.time).max());
        let (mut sums, mut tops, mut runs) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        for (&(depot, name, _), readings) in &self.readings {
            let last = readings.last().expect("it has an entry for its readings");
            let is_working = Some(last.time) == last_time;
            if is_working {
                let labels = labels_in(&self.fleet, depot, name);
                ensure!(
                    labels == Some((&last.kind, &last.region)),
                    "a depot lacks the last fleet: {name} is {labels:?}"
                );
                *sums.entry((None, &*last.kind, &*last.region)).or_default() += last.value;
                let top = tops.entry((None, &*last.kind, &*last.region)).or_default();
                *top = last.value.max(*top);
            }
            let is_hot = |it: &Acknowledged| it.kind == KINDS[0] && it.value > 4000;
            let mut all = readings.chunk_by(|a, b| is_hot(a) == is_hot(b)).peekable();
            while let Some(run @ [first, ..]) = all.next() {
                let end = all.peek().map(|next| next[0].time);
                if is_hot(first) && run[run.len() - 1].time - first.time >= HELD_FOR {
                    runs.insert((depot, name.to_owned(), first.time, end, end.is_none() && !is_working));
                }
            }
        }
        compare(rows(&answers, "latest"), sums)?;
        compare(rows(&answers, "top"), tops)?;

        let state = &self.world.control.state;
        let (record, depots) = (state.excursions(), &state.catalog().depots);
        let listed = record.newest_first(None, false).map(|(id, it)| {
            let name = depots[id.depot as usize].sensors[usize::from(id.sensor)].name.clone();
            (id.depot as usize, name, id.start, it.end.filter(|_| !it.is_cut), it.is_cut)
        });
        let mut listed = Vec::from_iter(listed);
        listed.sort();
        ensure!(listed.iter().eq(&runs), "the wrong excursions are listed: {listed:?}, and not {runs:?}");
        self.world.control.recover(self.world.now)
    }
}

fn rows<'a>(answers: &'a Answers, query: &'a str) -> impl Iterator<Item = &'a Row> {
    answers.answers.iter().filter(move |answer| answer.query == query).flat_map(|answer| &answer.rows)
}

/// `truth` is in thousandths, by window, kind and region.
fn compare<'a>(
    rows: impl Iterator<Item = &'a Row>,
    mut truth: BTreeMap<(Option<Time>, &'a str, &'a str), i64>,
) -> Result<()> {
    for row in rows {
        let truth = truth.remove(&(row.window, &*row.group["kind"], &*row.group["region"])).unwrap_or(0);
        let is_right = row.value.unwrap_or(0.0) == truth as f64 / 1000.0;
        ensure!(
            is_right || !row.coverage.is_empty(),
            "a row is not of what was logged under its labels: {truth}: {row:?}"
        );
    }
    ensure!(truth.is_empty(), "covered readings are in no row: {truth:?}");
    Ok(())
}

/// The kind and region of a sensor, if a fleet has it at this depot.
fn labels_in<'a>(fleet: &'a Fleet, depot: usize, name: &str) -> Option<(&'a String, &'a String)> {
    let depot = &fleet.depots[depot];
    let sensor = fleet.sensors.iter().find(|it| it.name == name && it.depot == depot.name)?;
    Some((&sensor.labels[0], &depot.labels[0]))
}

fn changed(mut fleet: Fleet, step: Step) -> Fleet {
    let place = |fleet: &Fleet, sensor: usize| fleet.sensors.iter().position(|it| it.name == NAMES[sensor]);
    match step {
        Step::Relabel { sensor, kind } => {
            let place = place(&fleet, sensor).unwrap_or_else(|| {
                // The last sensor of the last depot is never changed, so there is always one.
                fleet.sensors.insert(0, fleet.sensors[0].clone());
                fleet.sensors[0].name = NAMES[sensor].to_owned();
                0
            });
            fleet.sensors[place].labels[0] = KINDS[kind].to_owned();
        }
        Step::RelabelDepot { depot, region } => fleet.depots[depot].labels[0] = REGIONS[region].to_owned(),
        Step::Move { sensor, depot } => {
            let name = fleet.depots[depot].name.clone();
            place(&fleet, sensor).into_iter().for_each(|place| fleet.sensors[place].depot.clone_from(&name));
        }
        Step::Retire { sensor } => fleet.sensors.retain(|it| it.name != NAMES[sensor]),
        _ if fleet.sensor_labels.pop_if(|last| last == "spare").is_some() => {
            fleet.sensors.iter_mut().for_each(|sensor| drop(sensor.labels.pop()));
        }
        _ => {
            fleet.sensor_labels.push("spare".to_owned());
            fleet.sensors.iter_mut().for_each(|sensor| sensor.labels.push(sensor.labels[0].clone()));
        }
    }
    fleet
}

/// The labels that the fleet of this version gave a sensor at a depot.
fn labels_under(
    all: &[(Version, Fleet)],
    version: Version,
    depot: usize,
    name: &str,
) -> Result<BTreeMap<String, String>> {
    let fleet = &all.iter().rfind(|it| it.0 == version).context("a receipt names a version that no fleet has")?.1;
    let depot = fleet.depots.iter().find(|it| it.name == Node::Depot(depot).to_string());
    let sensor = fleet.sensors.iter().find(|it| it.name == name && Some(&it.depot) == depot.map(|it| &it.name));
    let (depot, sensor) =
        depot.zip(sensor).with_context(|| format!("a depot has a sensor that its fleet lacks: {name}"))?;
    let labels = fleet.depot_labels.iter().zip(&depot.labels).chain(fleet.sensor_labels.iter().zip(&sensor.labels));
    Ok(labels.map(|(column, text)| (column.clone(), text.clone())).collect())
}
