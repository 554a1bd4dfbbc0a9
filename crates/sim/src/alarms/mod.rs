//! Worlds whose queries have limits, and whose leading root raises and clears alarms.

mod judge;

use anyhow::Result;
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use tiertrack_query::{AlarmText, Millis, QueryText};
use tiertrack_root::Command;

use self::judge::{Judge, Scene};
use crate::clock::Instant;
use crate::pick;
use crate::plan::Plan;
use crate::question::Question;
use crate::world::World;

const ROUND: Millis = 1000;
/// Among the values that sensors read, and the counts of a few sensors and of a window.
const LIMITS: [f64; 6] = [0.5, 1.5, 3.5, 5.0, 9.5, 40.0];

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Limits {
    pub above: Option<f64>,
    pub below: Option<f64>,
}

impl Plan {
    /// One of a seed's worlds is played again with a limit on each query.
    pub fn with_alarms(plans: &[Plan]) -> Option<Plan> {
        let rng = &mut Rng::with_seed(plans.first()?.seed ^ 0xa1_a53);
        let plan = rng.choice(plans)?.clone();
        let mut draw = |number| {
            let limit = pick(rng, &LIMITS);
            let sides = [(Some(limit), None), (None, Some(limit)), (Some(2.0 * limit), Some(limit))];
            let (above, below) = pick(rng, &sides);
            (format!("q{number}"), Limits { above, below })
        };
        Some(Plan { limits: (0..8).map(&mut draw).collect(), ..plan })
    }

    /// What an operator writes for the query of this name.
    pub fn query_text(&self, name: &str, question: &Question) -> QueryText {
        let limits = self.limits.get(name).filter(|_| question.ranking.is_none());
        QueryText { alarm: limits.map(|&Limits { above, below }| AlarmText { above, below }), ..question.text() }
    }
}

#[derive(Default)]
pub struct Alarms {
    round_at: Instant,
    /// The product's judge, and the root that has it.
    leader: Option<(usize, tiertrack_root::alarms::Judge)>,
    judge: Judge,
}

impl Alarms {
    pub fn outcomes(&self) -> [(&'static str, u64); 3] {
        self.judge.outcomes()
    }
}

impl World {
    /// Call after each commit. The leader makes a round, once the verdicts of the last have been committed or lost.
    pub fn judge_alarms(&mut self) -> Result<()> {
        let at = self.now;
        if self.plan.limits.is_empty() || at < self.alarms.round_at || self.control.awaits_verdicts() {
            return Ok(());
        }
        let last = self.alarms.leader.take();
        let Some(leader) = self.control.leader.filter(|_| self.control.can_judge(at)) else { return Ok(()) };
        let last = last.filter(|it| it.0 == leader);
        if last.is_none() {
            self.alarms.judge.note_election(at);
        }
        let mut own = last.unwrap_or_default().1;
        let verdicts = self.control.judge_round(at, &mut own)?;
        (self.alarms.round_at, self.alarms.leader) = (at + ROUND, Some((leader, own)));
        let answers = self.control.answers(at, (!verdicts.breaches.is_empty()).then_some(0))?;
        let scene = Scene { at, answers: &answers, state: &self.control.state, oracle: &self.oracle, plan: &self.plan };
        let verdict = self.alarms.judge.check_round(&verdicts, &scene);
        if !verdicts.is_empty() {
            self.control.administer(at, Command::Alarms(verdicts), None);
        }
        self.if_judged(verdict)
    }

    /// Call at rest.
    pub fn check_alarms(&mut self) -> Result<()> {
        if self.plan.limits.is_empty() {
            return Ok(());
        }
        let (at, answers) = (self.now, self.control.answers(self.now, Some(0))?);
        let scene = Scene { at, answers: &answers, state: &self.control.state, oracle: &self.oracle, plan: &self.plan };
        self.alarms.judge.check_no_window_is_missed(&scene)
    }
}
