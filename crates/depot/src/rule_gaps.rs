//! A gap in the log is never an answer to a rule.
//!
//! The evaluator reads as far as it can, and says which gaps stopped it. A report **waits** for such a gap, though no longer than its depot
//! stays fresh, since every other sensor's page waits too. A run then keeps the bounds that were listed, and a start that no spell is known
//! to explain pages. When the log has come, that run is [rechecked](super::owed_rechecks), and that start is explained again.
//!
//! Only a report after which no recheck could help waits for as long as the gap may yet come.

use std::io;

use tiertrack_protocol::Now;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{HOLE_AFTER, STALE_AFTER};
use tiertrack_query::{ExcursionEvent, Gap, Layout, Log, Step, Time, explain};

use super::Depot;
use super::numbering::Numbering;

/// With a beat, this leaves a depot fresh for 2.8 s more.
const WAIT: Duration = Duration::from_secs(2);
/// A depot that is stale already, as after a rebuild, loses little by more. It spares a page for a defrost.
const WAIT_IF_STALE: Duration = Duration::from_secs(5);
/// It outlasts a fetch that finds nothing.
const LAST_WAIT: Duration = HOLE_AFTER.plus(Duration::from_secs(3));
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
    briefly: Vec<Gap>,
    /// If it is the last that could use them.
    at_length: Vec<Gap>,
    /// For the step to explain again.
    pub unexplained: Vec<ExcursionEvent>,
}

impl Patience {
    pub fn may_wait(&self) -> bool {
        !self.at_length.is_empty()
    }

    /// For the step over `after < logged_at <= to`.
    pub fn awaits(
        &self,
        log: &dyn Log,
        numbering: &Numbering,
        (after, to): (Time, Time),
        step: &Step,
        last_chances: &[Time],
    ) -> io::Result<Option<Gap>> {
        let layout = &*numbering.layout;
        // A spell that turns in this step may have begun in a gap that is recent.
        let is_recent = |gap: &Gap| layout.site.unless.iter().any(|it| gap.newest >= after - 2 * it.reach());
        let turns = match self.briefly.iter().any(is_recent) {
            true => explain(log, (layout, &numbering.relabels), (after, to), &[])?,
            false => Vec::new(),
        };
        let for_good = self.at_length.iter().rfind(|gap| last_chances.iter().any(|&time| gap.holds(time)));
        let for_run = for_good.or(self.briefly.iter().rfind(|gap| step.gaps.iter().any(|it| it.gap.to == gap.to)));
        let hides_a_spell = |gap: &&Gap| step.excursions.iter().chain(&turns).any(|it| may_explain(layout, **gap, it));
        Ok(for_run.or_else(|| self.briefly.iter().rfind(hides_a_spell)).copied())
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

    pub(super) fn patience(&self, now @ Now { mono, .. }: Now) -> Patience {
        let (gaps, RuleGaps { met_at, unexplained: (starts, known) }) = (self.gaps_for_rules(), &self.rule_gaps);
        let within = |wait: Duration| {
            let may_come = |gap: &Gap| !self.holes.has_had(gap.end) && met_at.is_none_or(|at| mono < at + wait);
            gaps.iter().copied().filter(may_come).collect()
        };
        let unexplained = if *known == gaps { Vec::new() } else { starts.clone() };
        let met_in_log = self.clock.at(now) - (mono - met_at.unwrap_or(mono));
        let was_stale = self.session.as_ref().is_some_and(|it| it.reported() + STALE_AFTER < met_in_log);
        let briefly = within(if was_stale { WAIT_IF_STALE } else { WAIT });
        Patience { briefly, at_length: within(LAST_WAIT), unexplained }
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
