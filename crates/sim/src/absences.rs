//! Worlds in which a depot leaves or joins a group while it is cut off for several windows, and then owes them or has to fill them in.

use fastrand::Rng;
use tiertrack_query::Millis;

use super::action::Action;
use super::alarms::Limits;
use super::forms::Forms;
use super::pick;
use super::plan::{Ending, Plan};
use super::question::{Aggregate, Bound, Column, Question};
use super::roster::Node;
use super::sensors::Temper;

const EVERY: Millis = 10_000;

impl Plan {
    /// It has this plan's network, and half the time its faults too.
    pub fn with_absences(&self) -> Plan {
        let (mut plan, rng) = (self.clone(), &mut Rng::with_seed(self.seed ^ 0xab5e_9ce5));
        if rng.bool() {
            plan.steps.clear();
        }
        plan.ending = if plan.ending == Ending::Calm { Ending::Healed } else { plan.ending };
        plan.owes_readily = rng.u32(0..4) > 0;
        let questions = [
            Question::of_short_windows(Aggregate::Count, vec![Column::Kind]),
            Question::of_short_windows(Aggregate::Avg, vec![Column::Depot]),
            Question::of_short_windows(Aggregate::Avg, vec![pick(rng, &[Column::Kind, Column::Region])]),
        ];
        plan.questions = questions.into_iter().zip(0..).map(|(it, number)| (format!("q{number}"), it)).collect();
        let limits = |number| (format!("q{number}"), Limits { above: Some(pick(rng, &[1.5, 2.5, 3.5])), below: None });
        plan.limits = (1..3).map(limits).collect();

        let (depots, mut at) = (plan.roster.depots.len(), 0);
        let depot = rng.usize(0..depots);
        let node = Node::Depot(depot);
        plan.steps.push((0, Action::SetTemper { depot, temper: Temper::Wild }));
        for number in 3..=rng.usize(3..=4) {
            let cut_at = at + rng.i64(15_000..30_000);
            at = cut_at + rng.i64(5 * EVERY..8 * EVERY);
            plan.steps.extend([(cut_at, Action::cut(node, None)), (at, Action::Mend { node })]);
            for _ in 0..rng.u32(1..=3) {
                let (when, sensor, other) = (rng.i64(cut_at - EVERY..at), rng.usize(0..2), rng.usize(0..depots));
                let (change, undo) = match rng.u32(0..7) {
                    0 | 1 => (Action::Relabel { depot, sensor }, None),
                    2 => (Action::RelabelDepot { depot }, None),
                    3 => (Action::MoveSensor { depot, sensor, to: other }, None),
                    4 => (Action::MoveSensor { depot: other, sensor, to: depot }, None),
                    5 => (Action::RetireSensor { depot, sensor }, Some(Action::BringBackSensor { depot, sensor })),
                    _ => (Action::Retire { node }, Some(Action::BringBack { node })),
                };
                plan.steps.push((when, change));
                plan.steps.extend(undo.map(|undo| (when + rng.i64(EVERY..5 * EVERY), undo)));
            }
            plan.steps.push((rng.i64(cut_at..at + 2 * EVERY), Action::CountThePast { number }));
        }
        plan.steps.sort_by_key(|step| step.0);
        plan
    }
}

impl Question {
    pub fn of_short_windows(aggregate: Aggregate, group_by: Vec<Column>) -> Question {
        Question { aggregate, every: Some(EVERY), group_by, bound: Bound::Absolute(0.0), ..Plan::history_question() }
    }

    /// What [`Action::CountThePast`] asks.
    pub fn count_of_the_past() -> Question {
        let forms = Forms { from: Some(20 * EVERY), ..Forms::NONE };
        Question { forms, ..Question::of_short_windows(Aggregate::Count, vec![Column::Kind]) }
    }
}
