//! When a group had sensors.
//!
//! A query has a row for every group in every window, even in those from before the group's first sensor, after its last, or
//! between one that left and one that came. This tells such a row from one whose sensors were there and read nothing.

use std::ops::Range;

use foldhash::HashMap;
use rangemap::RangeSet;
use tiertrack_query::{Catalog, Cell, DepotEntry, DepotId, Millis, QueryId, SensorNo, Time, Version};

use super::index::{Group, Index};
use crate::state::timeline::Timeline;

/// A depot is covered a moment before its sensors first read.
const WARM_UP: Millis = 5000;

#[derive(Clone, Debug, PartialEq)]
pub struct Presence {
    /// From when it had a sensor and one of its depots had reported, until its last sensor was retired.
    pub times: Range<Time>,
    /// The times between, in which it had no sensor.
    pub absences: Vec<Range<Time>>,
}

impl Presence {
    /// Whether the group was there for all of a window. If not, too few readings are no breach. One with no `end` is still sliding.
    pub fn was_there(&self, start: Option<Time>, end: Option<Time>) -> bool {
        let (start, end) = (start.map_or(Time::MAX, |it| it.saturating_sub(WARM_UP)), end.unwrap_or(Time::MAX));
        self.times.start <= start
            && end <= self.times.end
            && self.absences.iter().all(|away| away.end <= start || end <= away.start)
    }
}

/// The catalog versions in which any of these sensors was working.
pub(super) fn working_versions(depot: &DepotEntry, sensors: &[SensorNo]) -> RangeSet<Version> {
    let each = sensors.iter().map(|&no| &depot.sensors[usize::from(no)]);
    each.map(|it| it.added..it.retired.unwrap_or(Version::MAX)).filter(|it| !it.is_empty()).collect()
}

/// Works out the presence of one query's groups.
pub(crate) struct Presences<'a> {
    catalog: &'a Catalog,
    index: &'a Index,
    timeline: &'a Timeline,
    query: QueryId,
    sensors: CellSensors<'a>,
}

impl<'a> Presences<'a> {
    pub fn new(catalog: &'a Catalog, index: &'a Index, timeline: &'a Timeline, query: QueryId) -> Self {
        Presences { catalog, index, timeline, query, sensors: CellSensors::new(index) }
    }

    /// `first_covered` is that of the group's depots.
    pub fn of(&mut self, cell: usize, group: &Group, first_covered: Time) -> Presence {
        let times = self.timeline.lifetime(&self.catalog.queries[&self.query], group, first_covered);
        let is_unbroken = group.changed.len() < self.index.sets[group.set].len()
            || matches!(&*group.changed, [(_, own)] if !own.has_gap);
        Presence { times, absences: if is_unbroken { Vec::new() } else { self.absences(cell as u32, group) } }
    }

    fn absences(&mut self, cell: u32, group: &Group) -> Vec<Range<Time>> {
        let mut working = RangeSet::new();
        for &(depot, own) in &group.changed {
            match own.has_gap {
                true => {
                    let sensors = self.sensors.of(depot, Cell { query: self.query, group: cell });
                    working.extend(working_versions(&self.catalog.depots[depot as usize], sensors));
                }
                false => working.extend(Some(own.added..own.retired).filter(|it| !it.is_empty())),
            }
        }
        let whole = working.first().zip(working.last()).map_or(0..0, |(first, last)| first.start..last.end);
        working.gaps(&whole).map(|gap| self.timeline.time_of(gap.start)..self.timeline.time_of(gap.end)).collect()
    }
}

/// Finds the sensors that a depot has in a cell.
pub(crate) struct CellSensors<'a> {
    index: &'a Index,
    /// By group, for those depots and queries that have had to be read.
    known: HashMap<(DepotId, QueryId), HashMap<u32, &'a [SensorNo]>>,
}

impl<'a> CellSensors<'a> {
    pub fn new(index: &'a Index) -> Self {
        CellSensors { index, known: HashMap::default() }
    }

    pub fn of(&mut self, depot: DepotId, cell: Cell) -> &'a [SensorNo] {
        let outline = self.index.outline(depot);
        let of_cells = self.known.entry((depot, cell.query)).or_insert_with(|| {
            let feeds = outline.measures().flat_map(|no| outline.feeds(no).map(move |fed| (fed, no)));
            feeds.filter(|it| it.0.query == cell.query).map(|(fed, no)| (fed.group, outline.sensors(no))).collect()
        });
        of_cells.get(&cell.group).copied().unwrap_or_default()
    }
}
