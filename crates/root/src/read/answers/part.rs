//! How far a row covers a depot, and so whether that depot is done with it. Rows, exports and alarms all go by [`Parts::of`].
//!
//! A window waits for each depot that may have logged for it, until *that row* covers the depot past the window's end. The cursor does not
//! decide, since a row that is owed, held or not yet filled in covers less.
//!
//! All that lets a window off waiting is fixed once it is known, and a row's coverage never moves back. So a window that has stopped waiting
//! never starts again.

use std::cell::RefCell;
use std::ops::Range;

use tiertrack_protocol::Cursor;
use tiertrack_query::{Cell, DepotId, Key, Query, Time, Version};

use crate::read::snapshot::ReadSnapshot;
use crate::state::derived::index::{Group, SensorVersions};
use crate::state::derived::presence::CellSensors;
use crate::state::rows::Coverage;

/// What a depot is to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Part {
    /// The row has all that it logged in the window.
    Done,
    /// It may have logged more. So it is with every depot that is in a row over `latest`.
    Awaited,
    /// It may have logged more, but had been let go, so the row does without.
    Lacking,
    /// It joined after the window had ended, and is covered past that. Whatever it logs for the window is late, and amends it.
    Joined,
    /// It had left when the window began, and the row has all that it logged until it heard of that. Some of that may be dated in the window.
    Left,
    /// It has nothing for the row.
    Out,
}

/// Which row, and when.
#[derive(Clone, Copy)]
pub(super) struct RowAt<'a> {
    pub query: &'a Query,
    pub group: &'a Group,
    /// That of the first of its cells.
    pub key: Key<Cell>,
    pub window_end: Option<Time>,
    /// If its cells are held, they are as they were at this coverage.
    pub held: Option<&'a Coverage>,
}

impl RowAt<'_> {
    pub fn tumbling(&self) -> Option<Range<Time>> {
        self.key.window.zip(self.window_end).filter(|_| self.query.over.is_none()).map(|(start, end)| start..end)
    }

    /// `None` if the depot has had a sensor in it ever since the founding.
    pub fn versions_of(&self, id: DepotId) -> Option<SensorVersions> {
        self.group.changed.binary_search_by_key(&id, |it| it.0).ok().map(|at| self.group.changed[at].1)
    }
}

pub(super) struct Parts<'a> {
    snapshot: &'a ReadSnapshot,
    sensors: RefCell<CellSensors<'a>>,
}

impl<'a> Parts<'a> {
    pub fn new(snapshot: &'a ReadSnapshot) -> Parts<'a> {
        Parts { snapshot, sensors: CellSensors::new(&snapshot.index).into() }
    }

    /// `covered` is what [`Parts::coverage`] gives.
    pub fn of(&self, id: DepotId, row: &RowAt, covered: Time) -> Part {
        let (snapshot, own) = (self.snapshot, row.versions_of(id).unwrap_or(SensorVersions::ALWAYS));
        let (entry, depot) = (&snapshot.catalog.depots[id as usize], &snapshot.depots[id as usize]);
        let Some((start, end)) = row.key.window.zip(row.window_end) else {
            let has_left = row.held.is_none() && own.retired <= depot.cursor.fleet && own.ended < depot.cursor.time;
            return if has_left || depot.released { Part::Out } else { Part::Awaited };
        };

        let (mut may_have_logged, mut has_joined, mut may_have_read) = (false, false, false);
        self.each_spell(id, row, own, |Range { start: added, end: retired }| {
            let had_ended = retired != Version::MAX && snapshot.timeline.time_of(retired) <= start;
            let hearing = had_ended.then(|| depot.hearings.of(retired, depot.cursor)).flatten();
            let has_all = |time: Time| time <= covered && own.ended < covered;
            if let Some(hearing) = hearing.filter(|it| has_all(it.time) || it.newest < start && own.ended < 0) {
                may_have_read |= start <= hearing.newest;
            } else if self.came_after(id, row, added) {
                has_joined = true;
            } else {
                may_have_logged = true;
            }
        });

        let reached = depot.reached(covered);
        if !may_have_logged {
            return match (has_joined && reached > end, may_have_read) {
                (true, _) => Part::Joined,
                (false, true) => Part::Left,
                (false, false) => Part::Out,
            };
        }
        if depot.released && reached < end {
            // Nobody knows what it has logged since it was retired, unless it has said.
            return match Some(start) < entry.retired_at.max(depot.uncounted.map(|it| it.0 + 1)) {
                true => Part::Lacking,
                false if start <= depot.cursor.newest => Part::Left,
                false => Part::Out,
            };
        }
        match !depot.released && self.was_let_go(id, row) {
            true if reached <= end || depot.broke_in(start..end) => Part::Lacking,
            _ if reached < end => Part::Awaited,
            _ => Part::Done,
        }
    }

    /// Whether a row may have settled while the depot was out of the fleet.
    pub fn was_let_go(&self, id: DepotId, row: &RowAt) -> bool {
        let depot = &self.snapshot.depots[id as usize];
        depot.released || row.query.born < depot.back_in && self.came_after(id, row, depot.back_in)
    }

    /// Visits runs of versions that together are those in which a depot had a sensor in a row.
    fn each_spell(&self, id: DepotId, row: &RowAt, own: SensorVersions, mut visit: impl FnMut(Range<Version>)) {
        let catalog = &self.snapshot.catalog;
        let entry = &catalog.depots[id as usize];
        // A revived sensor joins late, so as to unsettle nothing. A depot that was let go cannot do that, and is to be named.
        let is_never_late = entry.has_late_joiners() && self.was_let_go(id, row);
        if !own.has_gap && !is_never_late {
            return visit(own.added..own.retired);
        }
        for &no in self.sensors.borrow_mut().of(id, row.key.id) {
            let (sensor, joined) = (&entry.sensors[usize::from(no)], entry.joined(no, row.query));
            let added = if is_never_late { joined.min(sensor.added) } else { joined };
            visit(added..sensor.retired.map_or(Version::MAX, |it| it.min(catalog.fleet_version)));
        }
    }

    /// Whether the window may have settled before this version brought a depot into its row. One that was there when the query came, and
    /// had reported, may have uploaded older readings by then, and so is waited for in all of the query's past.
    fn came_after(&self, id: DepotId, row: &RowAt, version: Version) -> bool {
        let (depot, born) = (&self.snapshot.depots[id as usize], row.query.born);
        version > 0
            && (version > born || !depot.hearings.had_reported_by(born, depot.cursor))
            && row.tumbling().is_some_and(|window| window.end <= self.snapshot.timeline.ended_before(version))
    }

    /// The log time up to which a row has a depot's readings, or -1.
    pub fn coverage(&self, id: DepotId, row: &RowAt) -> Time {
        let (snapshot, RowAt { query, key, held, .. }) = (self.snapshot, *row);
        let depot = &snapshot.depots[id as usize];
        let covered = match held {
            Some(then) => then.get(id as usize).copied().unwrap_or(Cursor::START.covered()),
            None => depot.cursor.covered(),
        };
        // A depot that has not heard of the query has not heard of a later sensor either, and so owes it nothing.
        let own = row.versions_of(id);
        let revived_at = snapshot.holds.covered_by_revivals(id, (query.born, own.map(|it| it.added)), key.window);
        let own = own.filter(|it| !snapshot.holds.is_revival(id, it.added));
        let is_in = covered.has_query(query.born, query.rule, query.held_for.is_some())
            && query.is_filled(covered.filled, key.window);
        let owed = row.tumbling().and_then(|window| covered.debt.of_window(query.born, window));
        // A row lacks nothing from a depot until that hears of its first sensor in the row, which may be after the outage.
        let owed_after = owed.map(|outage| match own.filter(|it| it.added > outage.version) {
            Some(it) if covered.version < it.added => covered.time,
            Some(it) => snapshot.holds.covered_before(id, it.added).unwrap_or(-1).max(outage.after),
            None => outage.after,
        });
        let time = match own.filter(|it| it.added > query.born) {
            _ if is_in => owed_after.unwrap_or(covered.time),
            Some(it) if covered.version < it.added => covered.time,
            // It has heard of both, and is looking back.
            Some(it) => snapshot.holds.covered_before(id, it.added).unwrap_or(-1),
            None => -1,
        };
        // Likewise a held row lacks nothing from a depot until that hears of its first sensor in the row.
        let time = match own.filter(|it| covered.version < it.added && (time >= 0 || it.added > query.born)) {
            Some(it) if depot.cursor.version < it.added => depot.cursor.time,
            Some(it) => snapshot.holds.covered_before(id, it.added).unwrap_or(time).max(time),
            None => time,
        };
        let is_left_out = covered.is_left_out_of(query.born, query.rule) || snapshot.is_left_out(id, query);
        if is_left_out { -1 } else { time.max(revived_at) }
    }
}
