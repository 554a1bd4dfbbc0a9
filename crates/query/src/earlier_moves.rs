//! Moves that were made before release 0.4.0, which kept no stays.
//!
//! Without a stay, a sensor's new depot would take a reading that has counted at the old one, and never ask.

use std::collections::BTreeMap;

use crate::stays::Move;
use crate::{Catalog, DepotId, SensorNo, Time};

impl Catalog {
    /// Gives each sensor that has changed depots the stays of one move. `moved_at` is given each depot that it has left, and the latest holds.
    pub fn note_earlier_moves(&mut self, moved_at: impl Fn(DepotId) -> Time) {
        // Those of a change that has been replayed have a `moved_at` which its release knew nothing of.
        self.depots.iter_mut().filter(|it| !it.stays.is_empty()).for_each(|it| it.stays.clear());
        self.note_forgotten_moves(moved_at);
    }

    /// The same for just the sensors that have no stay, since release 0.4.0 made none as it migrated. Says whether there were any.
    pub fn note_forgotten_moves(&mut self, moved_at: impl Fn(DepotId) -> Time) -> bool {
        let mut found_any = false;
        let mut places = BTreeMap::<String, Vec<_>>::new();
        let added = self.depots.iter().flat_map(|it| &it.sensors).filter(|it| it.added > 0);
        for (depot, no) in self.places_of(added.map(|it| it.name.as_str())) {
            let sensor = &self.depots[depot as usize].sensors[usize::from(no)];
            places
                .entry(sensor.name.clone())
                .or_default()
                .push(((sensor.retired.is_none(), sensor.added), (depot, no)));
        }
        for mut places in places.into_values() {
            if places.iter().any(|&(_, (depot, no))| self.depots[depot as usize].stays.contains_key(&no)) {
                continue;
            }
            places.sort_unstable();
            let mut stays: Vec<(DepotId, SensorNo)> = places.into_iter().map(|it| it.1).collect();
            stays.dedup_by_key(|stay| stay.0);
            let Some((&to, ended)) = stays.split_last() else { continue };
            let Some((&from, time)) = ended.last().zip(ended.iter().map(|it| moved_at(it.0)).max()) else { continue };
            self.note_move(&Move { from, to, ended: ended.to_vec() }, self.fleet_version, time);
            found_any = true;
        }
        found_any
    }
}
