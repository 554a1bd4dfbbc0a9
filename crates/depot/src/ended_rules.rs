//! What a depot still says under a rule that has ended: whatever corrects the excursions from before its end.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{ExcursionEvent, Facts, Log, Logged, Monitor, Reading, RuleId, RuleTerms, Stage, Time};

use crate::Depot;

/// Whether an ended rule may have an excursion that starts at this time.
pub(crate) fn may_have_listed(rule: RuleTerms, facts: &Facts, start: Time) -> bool {
    rule.ended.and_then(|ended| facts.heard_at(ended)).is_some_and(|heard_at| start <= heard_at + READING_AHEAD)
}

/// Whether an event is part of a restatement. Those of an ended rule have no later reading, and each must go whole.
pub(crate) fn restates(stage: Stage) -> bool {
    matches!(stage, Stage::Restated { .. } | Stage::Run { .. } | Stage::History)
}

/// The ended rules whose excursions some news of spells may bear on. A rule's news goes whole too, since one event can stand for others.
pub(crate) fn explained_anew(
    ended: &BTreeMap<RuleId, RuleTerms>,
    facts: &Facts,
    news: &[ExcursionEvent],
) -> BTreeSet<RuleId> {
    let bears = |event: &&ExcursionEvent| {
        let starts = ended.get(&event.rule).zip(event.stage.starts());
        starts.is_some_and(|(&rule, (first, _))| may_have_listed(rule, facts, first))
    };
    news.iter().filter(bears).map(|it| it.rule).collect()
}

impl<L: Log> Depot<L> {
    /// The log time at which the last of the layout's ended rules did.
    pub(crate) fn last_rule_end(&self) -> Option<Time> {
        self.log.tip().facts.heard_at(self.numbering.layout.monitors.iter().filter_map(|it| it.terms.ended).max()?)
    }

    /// Whether a reading that is its stay's newest is from before the end of a rule, which may have cut the run that it follows.
    pub(crate) fn follows_a_cut_run(&self, reading: Reading) -> bool {
        let tip = self.log.tip();
        let Some(newest) = self.numbering.relabels.newest(reading.sensor, &tip.last) else { return false };
        let may_have_cut = |it: &Monitor| {
            it.terms.ended.and_then(|ended| tip.facts.heard_at(ended)) >= Some(reading.time)
                && (it.predicate.reads_previous() || it.predicate.holds(newest.logged, None::<Logged>))
                && it.sensors.contains(&newest.sensor)
        };
        self.numbering.layout.monitors.iter().any(may_have_cut)
    }
}
