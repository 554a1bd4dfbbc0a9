//! Which parts of which logs may have readings that a reader of the archive has missed.

use std::collections::BTreeMap;

use tiertrack_protocol::inquiry::{Inquiry, Sample};
use tiertrack_protocol::unarchived::{DepotRead, Tail, Unarchived, UnarchivedReadings, UnknownTail};
use tiertrack_query::DepotId;

use crate::State;

#[derive(Default)]
pub(super) struct Tails(BTreeMap<DepotId, Tail>);

impl Tails {
    pub fn of(state: &State, inquiry: &Inquiry) -> Tails {
        let &Inquiry::Unarchived { from, ref depots, furthest, .. } = inquiry else { return Tails::default() };
        let tails = depots.iter().filter_map(|&DepotRead { depot, ref sensors, to: read_to, mark }| {
            let (name, cursor) = (state.catalog.depots.get(depot as usize)?.name.clone(), state.cursor(depot));
            // Whatever has been archived since the reader looked is later than all that it saw.
            let after = read_to.unwrap_or(cursor.archival.to.min(furthest));
            let tail = Tail { depot, name, end: cursor.mark(), after, to: cursor.time, sensors: sensors.clone() };
            (after < cursor.time && mark != Some(tail.end) && cursor.readings > 0 && cursor.newest >= from)
                .then_some((depot, tail))
        });
        Tails(tails.collect())
    }

    pub fn depots(&self) -> impl Iterator<Item = DepotId> {
        self.0.keys().copied()
    }

    pub fn at(&self, depots: &[DepotId]) -> Vec<Tail> {
        depots.iter().map(|depot| self.0[depot].clone()).collect()
    }

    /// Both are only of depots that have a tail here.
    pub fn outcome(&self, state: &State, samples: &[(DepotId, Sample)], missing: &[DepotId]) -> Unarchived {
        let found = samples.iter().map(|&(depot, Sample { sensor, least, greatest, .. })| {
            let (tail, sensors) = (&self.0[&depot], &state.catalog.depots[depot as usize].sensors);
            let sensor = sensors.get(usize::from(sensor)).filter(|_| tail.has_sensor(sensor)).map(|it| it.name.clone());
            UnarchivedReadings { depot: tail.name.clone(), sensor, first: least, last: greatest }
        });
        let unknown = missing.iter().map(|depot| &self.0[depot]);
        let unknown = unknown.map(|tail| UnknownTail { depot: tail.name.clone(), after: tail.after, to: tail.to });
        Unarchived { found: found.collect(), unknown: unknown.collect() }
    }
}
