//! Runs that an edit of their rule has just cut.
//!
//! The new rule confirms most runs only at their next reading. The siren must not give an all-clear until then. So while that reading is
//! due, a run that it can confirm is listed, under the id that it will then have.

use std::collections::BTreeMap;

use tiertrack_protocol::timing::STALE_AFTER;
use tiertrack_query::{Extent, Follower, Log, Monitor, RunEnd};

use super::{LocalExcursion, Record};
use crate::Depot;

impl Record {
    pub fn awaiting_a_reading<L: Log>(
        &self,
        (name, depot): (&str, &Depot<L>),
        follower: &Follower,
    ) -> Vec<LocalExcursion> {
        let (numbering, silent_before) = (&depot.numbering, follower.time() - STALE_AFTER);
        let successor = |cut: &LocalExcursion| {
            let cut_at = cut.extent.end.filter(|_| cut.extent.is_cut && !cut.is_explained)?;
            let last = numbering.relabels.newest(cut.sensor, &depot.log.tip().last)?;
            // A cut has the true date, as a reading has, though the log may be ahead.
            (cut_at > silent_before.min(last.time - STALE_AFTER)).then_some(())?;
            let is_named = |rule| numbering.layout.site.rule(rule).is_some_and(|it| it.name == cut.rule.name);
            let applies =
                |it: &&Monitor| it.terms.ended.is_none() && is_named(it.rule) && it.sensors.contains(&last.sensor);
            let monitor = numbering.layout.monitors.iter().find(applies)?;
            let (first, extremes) = follower.run_of(monitor.rule, last.sensor)?;
            let key = (last.sensor, monitor.rule, first.time);
            let is_due = last.logged_at > silent_before && depot.retired_at(last.sensor).is_none();
            let is_long = last.time - first.time >= monitor.terms.held_for;
            let extent = Extent::of_run(first.time, RunEnd::Open, extremes);
            (is_due && is_long && self.overlapping(depot, key, RunEnd::Open.limit()).is_empty())
                .then(|| Some((key, self.new_excursion((name, depot), key, extent, cut_at)?)))?
        };
        BTreeMap::from_iter(self.all().filter_map(successor)).into_values().collect()
    }
}
