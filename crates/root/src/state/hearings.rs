//! Where in each depot's log it heard that sensors had left.
//!
//! A depot logs for a sensor until then. Its cursor says only that it has heard by now, which is not enough for a row that covers it less far.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::{Cursor, Shared};
use tiertrack_query::{DepotId, Time, Version};

use super::State;

/// The first cursor that the roots had under a fleet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hearing {
    fleet: Version,
    pub time: Time,
    pub newest: Time,
}

impl From<Cursor> for Hearing {
    fn from(Cursor { fleet, time, newest, .. }: Cursor) -> Hearing {
        Hearing { fleet, time, newest }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Hearings {
    /// Those that were news of a retired sensor, in order. The present cursor is not yet among them.
    earlier: Shared<Vec<Hearing>>,
    /// The fleet of the last cursor that was considered for those.
    noted: Version,
    /// The catalog's version when the depot first reported.
    first_report_in: Version,
}

impl Hearings {
    /// When a depot that is now at `cursor` heard of the fleet that `retired` some of its sensors, if it has.
    pub fn of(&self, retired: Version, cursor: Cursor) -> Option<Hearing> {
        let first = self.earlier.get(self.earlier.partition_point(|it| it.fleet < retired));
        first.copied().or((retired <= cursor.fleet).then(|| cursor.into()))
    }

    /// Whether it had reported when the catalog got to this version.
    pub fn had_reported_by(&self, version: Version, cursor: Cursor) -> bool {
        cursor.covered_to().is_some() && self.first_report_in < version
    }
}

impl State {
    /// Call before a depot's cursor moves.
    pub(super) fn note_hearing(&mut self, depot: DepotId) {
        if self.is_as_release_0_6() {
            return;
        }
        let (cursor, noted) = (self.cursor(depot), self.depots[depot as usize].hearings.noted);
        if cursor.covered_to().is_none() {
            self.depots[depot as usize].hearings.first_report_in = self.catalog.version;
        } else if noted < cursor.fleet {
            let mut sensors = self.catalog.depots[depot as usize].sensors.iter();
            let is_news = sensors.any(|it| it.is_retired_by(cursor.fleet) && !it.is_retired_by(noted));
            let hearings = &mut self.depots[depot as usize].hearings;
            hearings.noted = cursor.fleet;
            if is_news {
                hearings.earlier.push(cursor.into());
            }
        }
    }
}
