//! Rankings, percentiles, sliding rows, shares, elapsed time and limits from labels.
//!
//! Some seeds are run a second time with such queries in place of their own, so every seed still has its plain run too.

use std::cmp::Ordering;

use fastrand::Rng;

use super::action::Action;
use super::pick;
use super::plan::Plan;
use super::question::{Aggregate, Bound, Column, Condition, Question, Ranking};

impl Plan {
    /// The second plan of this seed, if it has one.
    pub fn with_richer_queries(&self) -> Option<Plan> {
        if self.seed % 3 != 1 && !self.has_forms() {
            return None;
        }
        let (rng, mut plan) = (&mut Rng::with_seed(!self.seed), self.clone());
        plan.questions.values_mut().take(7).for_each(|question| *question = self.richer_question(rng));
        for (_, action) in &mut plan.steps {
            if let Action::PutQuery { number, seed } = *action {
                *action = Action::PutRicherQuery { number, seed };
            }
        }
        Some(plan)
    }

    pub fn richer_question(&self, rng: &mut Rng) -> Question {
        if self.has_forms() { Question::with_forms(rng) } else { Question::richer(rng) }
    }

    /// Whether its second plan has those of [`super::forms`].
    fn has_forms(&self) -> bool {
        self.seed % 6 == 2
    }
}

impl Question {
    pub fn richer(rng: &mut Rng) -> Question {
        let mut question = Question::random(rng);
        let limit = |rng: &mut Rng| Condition::Limit(pick(rng, &[Ordering::Less, Ordering::Greater]));
        if rng.u32(0..4) == 0 {
            question.require(limit(rng));
        }
        match rng.u32(0..8) {
            0 | 1 => {
                let condition = if rng.bool() { limit(rng) } else { Condition::random(rng, 1) };
                question.aggregate = Aggregate::Share(condition);
                question.bound = Bound::Absolute(pick(rng, &[0.0, 0.01, 0.2]));
            }
            2 => question.aggregate = Aggregate::Elapsed,
            3 | 4 => {
                question.aggregate = Aggregate::Percentile(pick(rng, &[0.0, 0.3, 0.5, 0.95, 1.0]));
                question.bound = Bound::Absolute(pick(rng, &[0.25, 0.5, 0.7, 3.0]));
                question.require(Condition::Between(rng.i64(-2..=0), rng.i64(3..=6)));
            }
            _ => {}
        }
        if rng.u32(0..4) > 0 {
            question.over = question.every.map(|every| every * pick(rng, &[1, 2, 3, 6, 1000]));
            question.ranking =
                question.every.is_none().then(|| Ranking { limit: rng.usize(1..=4), descending: rng.bool() });
        }
        if question.ranking.is_some() {
            question.group_by = vec![pick(rng, &[Column::Sensor, Column::Sensor, Column::Depot, Column::Kind])];
            if let Bound::Percent(percent) = question.bound {
                question.bound = Bound::Absolute(percent / 10.0);
            }
        }
        question
    }

    fn require(&mut self, condition: Condition) {
        let before = self.condition.take();
        self.condition =
            Some(before.into_iter().fold(condition, |new, before| Condition::And(Box::new([new, before]))));
    }
}
