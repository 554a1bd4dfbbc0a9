//! Worlds in which an operator plans maintenance, and the leading root sends excursions to an Alertmanager.

mod alertmanager;
mod judge;

use anyhow::Result;
use fastrand::Rng;
use tiertrack_protocol::Selector;
use tiertrack_protocol::maintenance::{Maintenance, MaintenanceWindow};
use tiertrack_query::{Millis, Time};
use tiertrack_root::{Change, Command};

use self::alertmanager::Alertmanager;
use self::judge::Judge;
use crate::clock::Instant;
use crate::pick;
use crate::plan::Plan;
use crate::roster::Node;
use crate::world::World;

const LOOK_EVERY: Millis = 500;
/// One look in this many ends with a change of maintenance.
const ODDS: u32 = 50;
const OPERATOR: &str = "planner";

pub struct OnCall {
    rng: Rng,
    look_at: Instant,
    alertmanager: Alertmanager,
    judge: Judge,
}

impl OnCall {
    pub fn new(seed: u64) -> OnCall {
        let mut rng = Rng::with_seed(seed ^ 0x9a_9e5);
        OnCall { alertmanager: Alertmanager::new(rng.fork()), rng, look_at: 0, judge: Judge::default() }
    }

    pub fn outcomes(&self) -> [(&'static str, u64); 4] {
        self.judge.outcomes()
    }
}

impl Plan {
    /// One of a seed's worlds that has rules is played again with pagers.
    pub fn with_pagers(plans: &[Plan]) -> Option<Plan> {
        let with_rules = Vec::from_iter(plans.iter().filter(|plan| !plan.rules.is_empty()));
        let plan = Rng::with_seed(plans.first()?.seed ^ 0x0_ca11).choice(with_rules)?;
        Some(Plan { has_pagers: true, ..plan.clone() })
    }
}

impl World {
    /// Call with each command, before it is applied.
    pub fn note_for_pagers(&mut self, command: &Command) {
        if let Some(on_call) = &mut self.on_call {
            on_call.judge.note(command, &self.control.state, &self.oracle.roster);
        }
    }

    /// Call after each commit.
    pub fn page(&mut self) -> Result<()> {
        let at = self.now;
        let Some(on_call) = self.on_call.as_mut() else { return Ok(()) };
        let Some((leader, time)) = self.control.leader.zip(self.control.time_in_use(at)) else { return Ok(()) };
        on_call.judge.note_commit(time, &self.control.state, &self.oracle.roster);
        if at < on_call.look_at {
            return Ok(());
        }
        on_call.look_at = at + LOOK_EVERY;
        let (paged, delivered) = on_call.alertmanager.look(&self.control.state, (at, time), leader);
        for id in paged {
            on_call.judge.take_page(id, time, &self.control.state, &self.oracle.roster)?;
        }
        let is_moved = on_call.rng.u32(0..ODDS) == 0 && self.feeding && self.control.takes_changes();
        if let Some(time) = self.control.confirmed_time(at).filter(|_| is_moved)
            && let Some(change) = self.draw_maintenance(time).map(Change::Maintain)
        {
            self.control.administer(at, Command::Admin { who: OPERATOR.into(), time, change }, None);
        }
        delivered.into_iter().for_each(|it| self.control.administer(at, Command::Delivered(it), None));
        Ok(())
    }

    fn draw_maintenance(&mut self, time: Time) -> Option<Maintenance> {
        let (rng, roster) = (&mut self.on_call.as_mut()?.rng, &self.oracle.roster);
        let record = self.control.state.excursions();
        let unended = Vec::from_iter(record.maintenance().iter().filter(|it| time < it.to));
        if let Some(window) = rng.choice(unended).filter(|_| rng.u32(0..3) == 0) {
            return Some(Maintenance::End(window.id.clone()));
        }
        let depot = rng.choice(Vec::from_iter(roster.working_depots()))?;
        let sensor = rng.choice(&roster.depots[depot].sensors)?;
        let depot = Node::Depot(depot).to_string();
        let labels = [("kind", sensor.labels.kind), ("depot", &depot), ("sensor", &sensor.name)];
        let labels = pick(rng, &[&labels[..0], &labels[..1], &labels[..1], &labels[1..2], &labels[..2], &labels[2..]]);
        let labels = Selector::from_iter(labels.iter().copied());
        let from = time + pick(rng, &[0, 0, 5000, 30_000]);
        let (id, to) = (format!("{:x}", rng.u64(..)), from + pick(rng, &[2000, 15_000, 60_000]));
        let window = MaintenanceWindow { id, labels, from, to, note: "seals".into(), by: OPERATOR.into(), at: time };
        Some(Maintenance::Add(window.into()))
    }

    /// Call at rest.
    pub fn check_pages(&mut self) -> Result<()> {
        let (state, record) = (&self.control.state, self.control.state.excursions());
        let all = record.newest_first(None, false).filter(|_| self.on_call.is_some());
        let outgrown = all.filter(|&(id, it)| self.outgrew_its_notes((id, it), &record.text_of(state.catalog(), id)));
        let outgrown = outgrown.map(|it| it.0).collect();
        let Some(on_call) = &mut self.on_call else { return Ok(()) };
        let time = self.control.time(self.now);
        on_call.judge.check_none_is_missed(time, outgrown, &self.control.state, &self.oracle.roster)?;
        on_call.alertmanager.firing().try_for_each(|id| judge::check_may_fire(id, &self.control.state))
    }
}
