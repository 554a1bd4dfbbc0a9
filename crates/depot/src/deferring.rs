//! Incurs a [debt](tiertrack_protocol::debt) with the report that ends an outage, and keeps what is owed out of later ones.

use std::collections::BTreeSet;

use tiertrack_protocol::debt::{Debt, Outage};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::LONG_OUTAGE;
use tiertrack_protocol::{Cursor, Tuning};
use tiertrack_query::{Evaluator, Layout, MeasureNo, Spans, Step, Time, TrackId, Version, withhold_ended};

use super::numbering::Numbering;
use super::paying::Payment;

/// A debt costs about 100 bytes of cursors, so a report that it would make no smaller than twice that is better off whole.
const LEAST_BYTES: usize = 200;
const ENTRY_BYTES: usize = 3;
const EVENT_BYTES: usize = 9;

/// What it takes to leave an outage's history for later.
pub(super) struct Deferral {
    old: Cursor,
    version: Version,
    least_bytes: usize,
    open_windows: Spans<MeasureNo>,
    open_tracks: BTreeSet<TrackId>,
}

impl Deferral {
    /// For a report that ends an outage, from `old` towards `to`, if that may owe anything. The evaluator is at `old`.
    pub fn of(
        (layout, tuning, is_eager): (&Layout, Tuning, bool),
        evaluator: &Evaluator,
        old: Cursor,
        to: Time,
    ) -> Option<Deferral> {
        let (long, least_bytes) = if is_eager { (2 * tuning.beat, 0) } else { (LONG_OUTAGE, LEAST_BYTES) };
        let is_long = old.covered_to().is_some_and(|from| Duration::between(from, to) > long);
        if !is_long || !old.debt.has_room() || old.is_restored {
            return None;
        }
        let unfilled = layout.first_to_fill(old.filling.filled);
        let version = unfilled.map_or(Some(old.version), |it| it.born().checked_sub(1))?.min(old.version);
        let (open_windows, open_tracks) = (evaluator.open_entries(), evaluator.open_tracks());
        Some(Deferral { old, version, least_bytes, open_windows, open_tracks })
    }

    /// Adds the outage to the debt, and takes its ended runs out of its `step`, if that is worth it.
    pub fn incur(
        self,
        Numbering { layout, relabels, .. }: &Numbering,
        (step, to): (&mut Step, Time),
        payment: &mut Payment,
    ) {
        let Deferral { old, version, least_bytes, open_windows, open_tracks } = self;
        let windows = Outage::between(old.time, to, version);
        let all = windows.with_runs(old.newest);
        // The roots compare the runs of a rule's versions as they come, so none waits while those are changing.
        let is_steady = old.looking_back.is_none() && old.ending.is_none();
        let rules =
            layout.monitors.iter().filter(|it| is_steady && it.terms.born <= version && it.terms.ended.is_none());
        let rules = BTreeSet::from_iter(rules.map(|it| it.rule));
        let events = withhold_ended(&step.excursions, all.runs, (relabels, &open_tracks), |it| rules.contains(&it));
        let withheld = step.excursions.len() - events.len();
        let debt = payment.debt.with(if withheld > 0 { all } else { windows });
        let entries = step.entries.keys().filter(|&&key| is_withheld(layout, debt, key)).count();
        if ENTRY_BYTES * entries + EVENT_BYTES * withheld >= least_bytes {
            (payment.debt, step.excursions) = (debt, events);
            payment.entries.extend(open_windows.into_iter().filter(|it| debt.of_entry(layout, it.0).is_some()));
        }
    }
}

/// An entry of an owed window still goes if a sliding row needs it.
pub(super) fn is_withheld(layout: &Layout, debt: Debt, key: tiertrack_query::Key<MeasureNo>) -> bool {
    let may_slide = || layout.measures[key.id as usize].feeds.iter().any(|it| layout.may_slide(it.cell));
    debt.of_entry(layout, key).is_some() && !may_slide()
}
