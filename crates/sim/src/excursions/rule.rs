//! The rules that seeds draw.

use fastrand::Rng;
use tiertrack_query::{Millis, RuleText};

use crate::action::Action;
use crate::pick;
use crate::plan::{Ending, Plan};
use crate::question::{Condition, LONGEST_FOR};
use crate::roster::{KINDS, LIMITS, Labels, REGIONS};

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Rule {
    pub condition: Condition,
    pub held_for: Millis,
}

impl Rule {
    pub fn random(rng: &mut Rng) -> Rule {
        Rule { condition: Condition::random(rng, 1), held_for: pick(rng, &[5000, 5000, 8000, LONGEST_FOR]) }
    }

    /// Tries every label, and every value at or between the constants that conditions have.
    pub(super) fn means(&self, other: &Rule) -> bool {
        let labels = |region, kind, limit| Labels { region, kind, limit, depot: String::new(), sensor: String::new() };
        let all = REGIONS.into_iter().flat_map(|region| KINDS.map(|kind| LIMITS.map(|it| labels(region, kind, it))));
        let values = || (-6..=14).map(|halves| halves * 500);
        let agree = |labels: &Labels, value, previous| {
            let holds = |rule: &Rule| rule.condition.holds(labels, value, previous) == Some(true);
            holds(self) == holds(other)
        };
        self.held_for == other.held_for
            && all.flatten().all(|labels| {
                values().all(|value| values().map(Some).chain([None]).all(|previous| agree(&labels, value, previous)))
            })
    }

    pub fn text(&self) -> RuleText {
        RuleText { when: self.condition.to_string(), held_for: format!("{}ms", self.held_for), ..RuleText::default() }
    }
}

impl Plan {
    /// Three seeds in four have rules, and half of those change them just when something else is happening.
    pub fn with_rules(mut self) -> Plan {
        let rng = &mut Rng::with_seed(self.seed ^ 0xe7c0_5510);
        self.rules = (0..rng.u32(0..4)).map(|number| (format!("x{number}"), Rule::random(rng))).collect();
        let changes = if self.rules.is_empty() || self.ending == Ending::Calm { 0 } else { pick(rng, &[0, 0, 2, 6]) };
        for _ in 0..changes {
            let near = rng.choice(&self.steps).map_or(0, |step| step.0);
            let (at, number) = (near + pick(rng, &[0, 300, 4000, 15_000]), rng.usize(0..4));
            let put = Action::PutRule { number, seed: rng.u64(..) };
            self.steps.push((at, pick(rng, &[put, put, Action::DeleteRule { number }])));
        }
        self.steps.sort_by_key(|step| step.0);
        self
    }
}

#[test]
fn only_a_rule_with_the_same_meaning_may_be_taken_for_a_rewording() {
    let between = |low, high| Condition::Between(low, high);
    let means =
        |condition| Rule { condition, held_for: 5000 }.means(&Rule { condition: between(1, 3), held_for: 5000 });
    assert!(means(Condition::Or([between(1, 2), between(2, 3)].into())));
    assert!(!means(Condition::Or([between(1, 2), between(3, 3)].into())));
}
