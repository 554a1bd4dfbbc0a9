//! A gap in the log is never an answer to a rule.
//!
//! The evaluator reads as far as it can, and says which gaps stopped it. **A step that has met one is not reported until that has been
//! fetched, or given up.** It is given up once nobody in reach has it, or once it has held a page up for too long. A run then keeps the
//! bounds that were listed, and a start that no spell is known to explain pages. When the log has come, that run is
//! [rechecked](super::recheck), and that start is explained again.

use std::io;

use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::HOLE_AFTER;
use tiertrack_query::{ExcursionEvent, Gap, Layout, Log, Step, Time, explain};

use super::Depot;
use super::numbering::Numbering;

/// It outlasts a fetch that finds nothing.
const WAIT_FOR_A_RUN: Duration = HOLE_AFTER.plus(Duration::from_secs(3));
/// All that is at stake is a page for a defrost.
const WAIT_FOR_A_SPELL: Duration = Duration::from_secs(5);
/// Of the starts that are to be explained again. Any more have paged, and stay so.
const MOST_UNEXPLAINED: usize = 4096;

#[derive(Default)]
pub(super) struct RuleGaps {
    /// Since when the next report has waited.
    met_at: Option<Mono>,
    /// The events whose starts were explained without some log, and the gaps that there were.
    unexplained: (Vec<ExcursionEvent>, Vec<Gap>),
}

/// The gaps that one step is still to wait for.
pub(super) struct Patience {
    for_runs: Vec<Gap>,
    for_spells: Vec<Gap>,
    /// For the step to explain again.
    pub unexplained: Vec<ExcursionEvent>,
}

impl Patience {
    pub fn may_wait(&self) -> bool {
        !self.for_runs.is_empty()
    }

    /// For the step over `after < logged_at <= to`.
    pub fn awaits(
        &self,
        log: &dyn Log,
        numbering: &Numbering,
        (after, to): (Time, Time),
        step: &Step,
    ) -> io::Result<Option<Gap>> {
        let layout = &*numbering.layout;
        // A spell that turns in this step may have begun in a gap that is recent.
        let is_recent = |gap: &Gap| layout.site.unless.iter().any(|it| gap.newest >= after - 2 * it.reach());
        let turns = match self.for_spells.iter().any(is_recent) {
            true => explain(log, (layout, &numbering.relabels), (after, to), &[])?,
            false => Vec::new(),
        };
        let for_run = self.for_runs.iter().rfind(|gap| step.gaps.iter().any(|it| it.gap.to == gap.to));
        let hides_a_spell = |gap: &&Gap| step.excursions.iter().chain(&turns).any(|it| may_explain(layout, **gap, it));
        Ok(for_run.or_else(|| self.for_spells.iter().rfind(hides_a_spell)).copied())
    }
}

/// Whether a gap may hold part of a spell that explains a start which an event tells of.
fn may_explain(layout: &Layout, gap: Gap, event: &ExcursionEvent) -> bool {
    let mut groups = layout.site.unless.iter().filter(|it| it.rule == event.rule);
    event.stage.starts().is_some_and(|(start, _)| groups.any(|it| gap.newest >= start - it.reach()))
}

impl<L: Log> Depot<L> {
    /// None from before the last break, since no run or spell goes on across that.
    fn gaps_for_rules(&self) -> Vec<Gap> {
        let broke_at: Time = self.log.tip().facts.broke.map_or(-1, |it| it.logged_at);
        self.log.gaps().into_iter().filter(|gap| gap.to > broke_at).collect()
    }

    pub(super) fn patience(&self, mono: Mono) -> Patience {
        let (gaps, RuleGaps { met_at, unexplained: (starts, known) }) = (self.gaps_for_rules(), &self.rule_gaps);
        let within = |wait: Duration| {
            let may_come = |gap: &Gap| !self.holes.has_had(gap.end) && met_at.is_none_or(|at| mono < at + wait);
            gaps.iter().copied().filter(may_come).collect()
        };
        let unexplained = if *known == gaps { Vec::new() } else { starts.clone() };
        Patience { for_runs: within(WAIT_FOR_A_RUN), for_spells: within(WAIT_FOR_A_SPELL), unexplained }
    }

    pub(super) fn await_gap(&mut self, mono: Mono, gap: Gap) {
        self.rule_gaps.met_at.get_or_insert(mono);
        self.fetch_gap(gap);
        if let Some(session) = &mut self.session {
            session.postpone(mono);
            session.is_held_up = true;
        }
    }

    /// Call with the events of each report. Their sensors are numbered as at the roots.
    pub(super) fn note_unexplained(&mut self, reported: &[ExcursionEvent]) {
        let (gaps, numbering) = (self.gaps_for_rules(), &self.numbering);
        let in_log = |it: &ExcursionEvent| Some(ExcursionEvent { sensor: numbering.in_log(it.sensor)?, ..*it });
        let (starts, known) = &mut self.rule_gaps.unexplained;
        starts.extend(reported.iter().filter(|_| !gaps.is_empty()).filter_map(in_log));
        starts.retain(|event| gaps.iter().any(|&gap| may_explain(&numbering.layout, gap, event)));
        starts.truncate(MOST_UNEXPLAINED);
        (*known, self.rule_gaps.met_at) = (gaps, None);
    }
}
