//! Late readings of a run that ended, and was listed, before its rule was edited.
//!
//! Only the new rule sees them. What it finds is the listed run if both rules have one condition, or if it has the same start and end.
//! Anything else may be another breach, which must page, so it is listed by itself.

use tiertrack_protocol::signing::hash_of;
use tiertrack_query::{Catalog, ExcursionRule, RuleId, RunEnd};

use super::merging::Run;
use super::{ExcursionId, ExcursionRecord};
use crate::State;

/// It takes in `unless`, since a run that the old rule explained may have to page under the new one.
fn condition_of(rule: &ExcursionRule) -> u64 {
    let hash = hash_of(&(&rule.name, &rule.text.when, &rule.text.unless));
    u64::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes"))
}

impl ExcursionRecord {
    /// Call at each change of rules, while the catalog still has the one that was replaced. A rule that has its runs takes over its digest,
    /// however either is worded.
    pub(super) fn note_conditions(&mut self, catalog: &Catalog) {
        self.conditions.retain(|id, _| self.rules.contains_key(id) || catalog.rules.get(*id).is_some());
        self.lengths.retain(|id, _| self.conditions.contains_key(id));
        for (id, rule) in catalog.rules.all() {
            self.lengths.insert(id, rule.terms.held_for);
            if !self.conditions.contains_key(&id) {
                let mut alike = catalog.rules.all().filter(|it| it.1.name == rule.name && it.1.has_the_runs_of(rule));
                let digest = alike.find_map(|it| self.conditions.get(&it.0).copied());
                self.conditions.insert(id, digest.unwrap_or_else(|| condition_of(rule)));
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

    /// Has the excursion that another version of its rule listed take in a run that has ended. Returns whether there is one.
    pub(super) fn widen_under_other_version(&mut self, run: Run) -> bool {
        let (RunEnd::At(end) | RunEnd::After(end), Some(rule)) = (run.end, self.catalog.rules.get(run.id.rule)) else {
            return false;
        };
        let (record, alike) = (&self.excursions, self.rules_like(run.id.rule));
        let is_its_run = |&id: &ExcursionId| {
            let ended = record.get(id).map(|it| it.extent(id)).filter(|it| it.end.is_some() && !it.is_cut);
            ended.is_some_and(|it| match run.end {
                RunEnd::At(_) => alike.contains(&id.rule) || (it.start, it.end) == (run.id.start, Some(end)),
                _ => alike.contains(&id.rule) && it.end > Some(end),
            })
        };
        let under = |rule| record.overlapping(Run { id: ExcursionId { rule, ..run.id }, ..run }, run.end.limit());
        let versions = record.rules.iter().rev().filter(|it| *it.0 != run.id.rule && it.1.name == rule.name);
        let mut listed = versions.map(|it| Vec::from_iter(under(*it.0).into_iter().filter(is_its_run)));
        let Some(ids) = listed.find(|ids| !ids.is_empty()) else { return false };
        // The new values may be those of any number so far, and a former owner must not be shown them.
        for &id in ids.iter().filter(|_| run.numbers.len() > 1) {
            self.excursions.amend(id).last_told = run.numbers.last().copied();
        }
        self.merge_run(run, &ids)
    }
}
