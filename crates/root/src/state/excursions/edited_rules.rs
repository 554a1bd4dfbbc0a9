//! Late readings of a run that ended, and was listed, before its rule was edited.
//!
//! Only the new rule sees them. What it finds is the listed run if both rules have one condition, or if it has the same start and end.
//! Anything else may be another breach, which must page, so it is listed by itself.

use tiertrack_protocol::signing::hash_of;
use tiertrack_query::{Catalog, ExcursionRule, RuleId};

use super::ExcursionRecord;
use crate::State;

/// It takes in `unless`, since a run that the old rule explained may have to page under the new one.
fn condition_of(rule: &ExcursionRule) -> u64 {
    let hash = hash_of(&(&rule.name, &rule.text.when, &rule.text.unless));
    u64::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes"))
}

impl ExcursionRecord {
    /// Call at each change of rules, while the catalog still has the one that was replaced. A rule that has its runs takes over its digest,
    /// however either is worded. One that comes back after a time does not, since nothing corrected its excursions meanwhile.
    pub(super) fn note_conditions(&mut self, catalog: &Catalog, is_as_release_0_5: bool) {
        self.conditions.retain(|id, _| self.rules.contains_key(id) || catalog.rules.get(*id).is_some());
        self.lengths.retain(|id, _| self.conditions.contains_key(id));
        for (id, rule) in catalog.rules.all() {
            self.lengths.insert(id, rule.terms.held_for);
            if !self.conditions.contains_key(&id) {
                let is_replaced = |it: &ExcursionRule| is_as_release_0_5 || it.terms.ended == Some(rule.terms.born);
                let alike = catalog.rules.all().filter(|it| it.1.name == rule.name && it.1.has_the_runs_of(rule));
                let digest = alike.filter(|it| is_replaced(it.1)).find_map(|it| self.conditions.get(&it.0).copied());
                let own = || condition_of(rule) ^ if is_as_release_0_5 { 0 } else { id.into() };
                self.conditions.insert(id, digest.unwrap_or_else(own));
            }
        }
    }
}

impl State {
    /// The other versions of a rule that differ from it only in their `for`.
    pub(super) fn rules_like(&self, id: RuleId) -> Vec<RuleId> {
        let condition = self.excursions.conditions.get(&id).copied();
        let alike = self.excursions.conditions.iter().filter(|it| *it.0 != id && Some(*it.1) == condition);
        alike.map(|it| *it.0).collect()
    }
}
