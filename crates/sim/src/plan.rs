//! What one seed stands for: a small world, and what is done to it when.
//!
//! Each seed uses only a few kinds of fault, so that those few meet each other often. Faults come in bursts, since most
//! bugs need a second one to land in the middle of the recovery from the first.

use std::collections::BTreeMap;
use std::fmt;

use fastrand::Rng;
use tiertrack_depot::Pace;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::{Split, Tuning};
use tiertrack_query::Millis;

use super::action::Action;
use super::clock::{DAY, HOUR};
use super::excursions::Rule;
use super::gap::Gap;
use super::net::Weather;
use super::pick;
use super::question::{Aggregate, Bound, Column, Question};
use super::roster::{Node, Roster};
use super::sensors::Temper;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Ending {
    /// There were no faults, so nothing may ever be stale or held.
    Calm,
    /// Every fault ends, and the network must come to rest.
    Healed,
    /// Some faults last for ever, and whatever has a path must carry on.
    Unhealed,
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Plan {
    pub seed: u64,
    pub roots: usize,
    pub roster: Roster,
    pub questions: BTreeMap<String, Question>,
    pub rules: BTreeMap<String, Rule>,
    /// That of every rule.
    pub unless: Option<super::explanations::Unless>,
    /// Whether depots keep lists of their own, and people write notes there.
    pub has_staff: bool,
    /// Whether there are maintenances and an Alertmanager.
    #[serde(default)]
    pub has_pagers: bool,
    /// By the names of queries. If there are any, the leader judges alarms.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub limits: BTreeMap<String, super::alarms::Limits>,
    /// If the roots have a vault, the longest that a request to it takes while all is well.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vault: Option<Millis>,
    pub tuning: Tuning,
    pub weather: Weather,
    pub commit_delay: Millis,
    pub retention: Millis,
    pub look_back: Pace,
    /// Whether a gap of two beats makes a debt.
    #[serde(default)]
    pub owes_readily: bool,
    pub has_archive: bool,
    pub true_clocks: bool,
    pub unruly_sensors: bool,
    pub may_damage_nothing: bool,
    /// Each with when it is due, not counting outages. In order.
    pub steps: Vec<(Millis, Action)>,
    pub ending: Ending,
    pub forbidden: Vec<Gap>,
    /// Of the two gaps that excuse no seed, those that a case is known to meet.
    #[serde(default)]
    pub tolerated: Vec<Gap>,
    /// This depot loses its disk once the network is at rest.
    pub rebuilt_at_rest: Option<usize>,
}

#[derive(Clone, Copy, PartialEq)]
enum Theme {
    Hubs,
    Depots,
    Roots,
    Links,
    Disks,
    Clocks,
    Sensors,
    Queries,
    Fleet,
}

impl Plan {
    /// One root, default tuning and no faults. Each hub is home to so many `depots`, which have so many `sensors` each.
    pub fn quiet(depots: &[usize], sensors: usize, questions: BTreeMap<String, Question>) -> Plan {
        let mut roster = Roster { hubs: vec![true; depots.len()], ..Roster::default() };
        for (hub, &count) in depots.iter().enumerate() {
            (0..count).for_each(|_| roster.add_depot(hub, sensors));
        }
        Plan {
            seed: 0,
            roots: 1,
            roster,
            questions,
            tuning: Tuning::default(),
            weather: Weather { latency: 40, user_timeout: false, split_percent: 0, loss_percent: 0 },
            commit_delay: 10,
            retention: DAY,
            look_back: Pace::default(),
            owes_readily: false,
            has_archive: false,
            true_clocks: true,
            unruly_sensors: false,
            may_damage_nothing: false,
            steps: Vec::new(),
            ending: Ending::Healed,
            forbidden: Vec::new(),
            tolerated: Vec::new(),
            rebuilt_at_rest: None,
            unless: None,
            has_staff: false,
            has_pagers: false,
            limits: BTreeMap::new(),
            vault: None,
            rules: BTreeMap::new(),
        }
    }

    pub fn random(seed: u64) -> Plan {
        let rng = &mut Rng::with_seed(seed.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let mut roster = Roster { hubs: vec![true; pick(rng, &[1, 2, 2, 3, 3, 4])], ..Roster::default() };
        for _ in 0..rng.usize(2..=10).min(rng.usize(2..=14)) {
            let home = rng.usize(0..roster.hubs.len()).min(rng.usize(0..roster.hubs.len() + 2));
            roster.add_depot(home, pick(rng, &[0, 1, 1, 2, 2, 2, 3, 3, 4, 7]));
        }
        let beat = pick(rng, &[1000, 2000, 2000, 2000, 2000, 3000]);
        let tuning = Tuning {
            beat: Duration::from_millis(beat),
            beats_per_heartbeat: if beat > 2000 { 1 } else { pick(rng, &[1, 2, 2]) },
            limit_ppm: pick(rng, &[20_000, 20_000, 20_000, 20_000, 1_000_000, 1_000_000, 10_000, 6000]),
            predict: rng.u32(0..4) > 0,
            split: if seed % 4 == 3 { Split::Even } else { Split::Adaptive },
            lend_percent: pick(rng, &[0, 25, 25, 50]),
            ..Tuning::default()
        };
        rng.u64(..); // A setting that is gone drew this. Seeds named in tests and the journal keep their worlds.
        let ending = match rng.u32(0..10) {
            0 => Ending::Calm,
            1 | 2 => Ending::Unhealed,
            _ => Ending::Healed,
        };
        let mut plan = Plan {
            seed,
            roots: pick(rng, &[1, 3]),
            roster,
            questions: (0..rng.u32(1..=7)).map(|number| (format!("q{number}"), Question::random(rng))).collect(),
            tuning,
            weather: Weather {
                latency: pick(rng, &[1, 5, 30, 100, 200]),
                user_timeout: rng.u32(0..3) > 0,
                split_percent: pick(rng, &[0, 0, 5, 25]),
                loss_percent: pick(rng, &[0, 0, 1, 4]),
            },
            commit_delay: pick(rng, &[1, 10, 10, 60, 300]),
            retention: pick(rng, &[0, 20_000, 400 * DAY]),
            look_back: Pace::default(),
            owes_readily: seed / 8 % 4 == 1,
            has_archive: false,
            true_clocks: rng.u32(0..3) > 0,
            unruly_sensors: rng.bool(),
            may_damage_nothing: false,
            steps: Vec::new(),
            ending,
            forbidden: Vec::new(),
            tolerated: Vec::new(),
            unless: None,
            has_staff: false,
            has_pagers: false,
            limits: BTreeMap::new(),
            vault: None,
            rebuilt_at_rest: None,
            rules: BTreeMap::new(),
        };
        if rng.u32(0..80) == 0 {
            plan.flood(rng);
        }
        if ending != Ending::Calm {
            plan.schedule(rng);
        }
        plan
    }

    /// One seed in sixteen has another world, in which one or two depots begin by uploading a day or two of readings.
    pub fn with_history(&self) -> Option<Plan> {
        let (mut plan, rng) = (self.clone(), &mut Rng::with_seed(self.seed ^ 0x0ba6_c106));
        let is_suited = plan.ending != Ending::Calm && plan.questions.len() < 8;
        (is_suited && rng.u32(0..16) == 0).then_some(())?;
        plan.questions.insert("history".to_owned(), Plan::history_question());
        for _ in 0..rng.u32(1..=2) {
            let (depot, minutes) = (rng.usize(0..plan.roster.depots.len()), rng.i64(700..2800));
            plan.steps.insert(0, (0, Action::UploadHistory { depot, minutes }));
        }
        Some(plan)
    }

    /// It has an entry for each reading of an upload.
    pub fn history_question() -> Question {
        let (aggregate, every, bound) = (Aggregate::Sum, Some(60_000), Bound::Absolute(1.0));
        let (over, held_for, ranking, condition, group_by) = Default::default();
        Question { aggregate, every, over, held_for, ranking, condition, group_by, bound, forms: Default::default() }
    }

    pub fn has_poor_weather(&self) -> bool {
        self.weather.latency >= 100 || self.weather.loss_percent > 0
    }

    pub fn slows_a_link(&self) -> bool {
        self.steps.iter().any(|step| matches!(step.1, Action::Cut { delay: Some(_), .. }))
    }

    fn schedule(&mut self, rng: &mut Rng) {
        use Theme::{Clocks, Depots, Disks, Fleet, Hubs, Links, Queries, Roots, Sensors};
        let all =
            [Hubs, Hubs, Hubs, Depots, Roots, Links, Links, Disks, Disks, Clocks, Sensors, Queries, Queries, Fleet];
        let themes: Vec<Theme> = (0..rng.u32(1..=5)).map(|_| pick(rng, &all)).collect();
        self.true_clocks &= !themes.contains(&Clocks);
        let mut at = if rng.u32(0..6) == 0 { 0 } else { rng.i64(5000..25_000) };
        for _ in 0..rng.u32(1..=16) {
            let theme = pick(rng, &themes);
            let (action, undo) = self.draw(rng, theme);
            let longest = if rng.u32(0..600) == 0 { HOUR / 2 } else { pick(rng, &[500, 4000, 12_000, 45_000]) };
            let lasts = self.ending == Ending::Unhealed && rng.u32(0..3) == 0;
            if rng.u32(0..6) == 0 {
                let node = self.any_node(rng);
                self.steps
                    .push((at, Action::Ambush { node, within: pick(rng, &[0, 50, 400, 1500]), pause: rng.bool() }));
                self.steps.push((at + rng.i64(2000..20_000), Action::Start { node }));
            }
            self.steps.push((at, action));
            self.steps.extend(undo.filter(|_| !lasts).map(|undo| (at + rng.i64(2..longest), undo)));
            let gap = pick(rng, &[2, 300, 1500, 6000, 6000, 25_000]);
            at += rng.i64(0..gap);
        }
        if rng.u32(0..60) == 0 {
            self.steps.push((rng.i64(0..=at), Action::Outage { millis: rng.i64(HOUR / 10..3 * HOUR) }));
        }
        self.steps.sort_by_key(|step| step.0);
    }

    pub fn any_node(&self, rng: &mut Rng) -> Node {
        match rng.u32(0..6) {
            0 => Node::Root(rng.usize(0..self.roots)),
            1 | 2 => Node::Depot(rng.usize(0..self.roster.depots.len())),
            _ => Node::Hub(rng.usize(0..self.roster.hubs.len())),
        }
    }

    /// So many exact rows that the data cannot fit even the contract's limit.
    fn flood(&mut self, rng: &mut Rng) {
        for number in 8..rng.u32(20..70) {
            let (group_by, bound) = (vec![Column::Depot, Column::Kind], Bound::Absolute(0.0));
            self.questions.insert(format!("q{number}"), Question { group_by, bound, ..Question::random(rng) });
        }
        self.tuning.limit_ppm = Tuning::default().limit_ppm;
        // One reading from 1970 would make all windows of so many rows more than the root will send at once.
        self.unruly_sensors = false;
        self.steps
            .extend((0..self.roster.depots.len()).map(|depot| (0, Action::SetTemper { depot, temper: Temper::Wild })));
    }

    /// An action, and what undoes it.
    fn draw(&self, rng: &mut Rng, theme: Theme) -> (Action, Option<Action>) {
        let (hubs, depot) = (self.roster.hubs.len(), rng.usize(0..self.roster.depots.len()));
        let nodes = [Node::Depot(depot), Node::Hub(rng.usize(0..hubs)), Node::Root(rng.usize(0..self.roots))];
        let [site, hub, root] = nodes;
        let crash = |rng: &mut Rng, node| {
            let ways = [Action::Kill { node }, Action::Unplug { node }, Action::Pause { node }];
            (pick(rng, &ways), Some(Action::Start { node }))
        };
        let once = |action| (action, None);
        let restart = Some(Action::Start { node: site });
        match (theme, rng.u32(0..8)) {
            (Theme::Hubs, 0) => (Action::cut(hub, None), Some(Action::Mend { node: hub })),
            (Theme::Hubs, 1) => (Action::cut(hub, Some(Node::Root(0))), Some(Action::Mend { node: hub })),
            (Theme::Hubs, _) => crash(rng, hub),
            (Theme::Depots, 0..3) => (Action::Tear { depot, durable: rng.bool() }, restart),
            (Theme::Depots, 3) => (Action::FillDisk { depot }, Some(Action::FreeDisk { depot })),
            (Theme::Depots, _) => crash(rng, site),
            (Theme::Roots, 0) => once(Action::Depose),
            (Theme::Roots, 1 | 2) => {
                once(Action::Isolate { root: rng.usize(0..self.roots), millis: rng.i64(100..20_000) })
            }
            (Theme::Roots, _) => crash(rng, root),
            (Theme::Links, 0) => once(Action::Reset { node: pick(rng, &nodes) }),
            (Theme::Links, 1 | 2) => (Action::cut(site, None), Some(Action::Mend { node: site })),
            (Theme::Links, _) => {
                let home = Node::Hub(self.roster.depots[depot].home);
                let (node, other) = pick(rng, &[(site, None), (site, Some(home)), (hub, Some(root)), (hub, None)]);
                let (deaf, mute) = pick(rng, &[(false, false), (false, false), (true, false), (false, true)]);
                let delay = (rng.u32(0..3) == 0).then(|| pick(rng, &[600, 1500, 4000, 15_000]));
                (Action::Cut { node, other, delay, deaf, mute }, Some(Action::Mend { node }))
            }
            (Theme::Disks, 0..3) => once(Action::Backup { depot: depot % 2 }),
            (Theme::Disks, kind @ 3..6) => {
                let loss =
                    if kind == 3 { Action::Swap { depot: depot % 2 } } else { Action::Restore { depot: depot % 2 } };
                (loss, Some(Action::Start { node: Node::Depot(depot % 2) }))
            }
            (Theme::Disks, _) => (Action::Wipe { depot }, restart),
            (Theme::Clocks, 0 | 1) => {
                let error = pick(rng, &[-HOUR, -8000, -2500, -1500, -1000, 0, 5000, HOUR]);
                (Action::Reboot { depot, error }, Some(Action::SetClock { node: site, error: 0 }))
            }
            (Theme::Clocks, _) => {
                let (node, error) = (pick(rng, &[site, site, hub, root]), pick(rng, &[HOUR, HOUR, 40_000, 8000, 1500]));
                let error = if rng.bool() { error } else { -error };
                (Action::SetClock { node, error }, Some(Action::SetClock { node, error: 0 }))
            }
            (Theme::Sensors, 0..3) => once(Action::Silence { depot, millis: rng.i64(2000..40_000) }),
            (Theme::Sensors, _) => once(Action::SetTemper { depot, temper: pick(rng, &[Temper::Still, Temper::Wild]) }),
            (Theme::Queries, 0) => once(Action::ToggleToken { depot }),
            (Theme::Queries, 1 | 2) => once(Action::DeleteQuery { number: rng.usize(0..8) }),
            (Theme::Queries, _) => once(Action::PutQuery { number: rng.usize(0..8), seed: rng.u64(0..1_000_000) }),
            (Theme::Fleet, 0) => once(Action::AddSensor { depot }),
            (Theme::Fleet, 1) => once(Action::RetireSensor { depot, sensor: rng.usize(0..3) }),
            (Theme::Fleet, 2) => once(Action::AddDepot { hub: rng.usize(0..=hubs) }),
            (Theme::Fleet, 3) => once(Action::AddHub),
            (Theme::Fleet, 4 | 5) => once(Action::Retire { node: pick(rng, &[site, site, hub]) }),
            (Theme::Fleet, _) => once(Action::Rehome { depot, hub: rng.usize(0..=hubs) }),
        }
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Plan { seed, roots, ending, true_clocks, commit_delay, retention, .. } = self;
        let homes: Vec<_> = self.roster.depots.iter().map(|depot| depot.home).collect();
        writeln!(f, "seed {seed}: {ending:?}, {roots} roots, {} hubs, homes {homes:?}", self.roster.hubs.len())?;
        if self.roster.most_leeway() > 0 {
            writeln!(
                f,
                "stale after {:?}",
                Vec::from_iter(self.roster.depots.iter().map(|it| it.stale_after.as_millis()))
            )?;
        }
        writeln!(f, "{:?}\n{:?}", self.tuning, self.weather)?;
        writeln!(f, "true clocks: {true_clocks}, commits within {commit_delay} ms, logs kept for {retention} ms")?;
        if self.owes_readily {
            writeln!(f, "a gap of two beats makes a debt")?;
        }
        self.vault.iter().try_for_each(|delay| writeln!(f, "a vault answers within {delay} ms"))?;
        writeln!(f, "archive: {}, unruly sensors: {}", self.has_archive, self.unruly_sensors)?;
        self.questions.iter().try_for_each(|(name, it)| writeln!(f, "{name} = {:?}", self.query_text(name, it)))?;
        self.rules.iter().try_for_each(|(name, rule)| writeln!(f, "{name} = {:?}", rule.text()))?;
        self.steps.iter().try_for_each(|(at, action)| writeln!(f, "at {at} ms: {action:?}"))?;
        self.rebuilt_at_rest.iter().try_for_each(|depot| writeln!(f, "at rest: d{depot} loses its disk"))
    }
}
