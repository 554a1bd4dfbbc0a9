//! Finds in a log of 0.2.0 or 0.3.0 what one depot reported, in case it cannot send that again.
//!
//! A hub gives a depot's exact open values when it parks it, as it does before a reset or a retirement. But it merges its depots' entries
//! for ended windows, and the log does not say which reports were void. So not every depot's part can be told.

use std::collections::BTreeMap;

use tiertrack_protocol::{Cursor, LostRange};
use tiertrack_query::{Cell, DepotId, ExcursionEvent, Key, MeasureNo, Span, Spans, Time};
use tiertrack_root::{LastReport, State};

use crate::depot::mark_of_cursor;
use crate::{Error, Value};

#[derive(Default)]
pub struct Trails(BTreeMap<DepotId, Trail>);

/// A depot's reports since the snapshot, up to its first reset.
#[derive(Default)]
struct Trail {
    cursor: Option<Cursor>,
    entries: Parts,
    /// That of the reports in which each of those came.
    generations: BTreeMap<Key<Cell>, u64>,
    events: Vec<ExcursionEvent>,
    /// Its open values when it was last parked, with the time of that cursor.
    parked: Option<(Time, Parts)>,
    /// The log time after which it started afresh.
    floor: Option<Time>,
    is_in_doubt: bool,
}

type Parts = Vec<(Key<Cell>, Span)>;

impl Trails {
    pub fn follow(&mut self, state: &State, report: &Value) -> Result<(), Error> {
        let mut members = Vec::new();
        for member in report.get("members")?.items() {
            let depot: DepotId = member.copy("depot")?;
            if (depot as usize) < state.catalog().depots.len() {
                self.0.entry(depot).or_default().follow(state.cursor(depot), member)?;
                members.push(depot);
            }
        }
        if let Some(backlog) = report.get("staging")?.of_variant("Publish") {
            let trail = self.0.entry(backlog.copy("depot")?).or_default();
            trail.is_in_doubt |= trail.floor.is_none();
        }
        let generation = report.copy("generation")?;
        for (key, span) in report.copy::<Spans<Cell>>("entries")? {
            let authors = Vec::from_iter(members.iter().filter(|&&depot| state.can_contribute(depot, key.id)));
            for depot in &authors {
                let Some(trail) = self.0.get_mut(depot).filter(|it| it.floor.is_none()) else { continue };
                // What was in a void report comes again in a later generation, and looks just like a late reading.
                trail.is_in_doubt |=
                    authors.len() > 1 || *trail.generations.entry(key).or_insert(generation) != generation;
                trail.entries.push((key, span));
            }
        }
        for (depot, values) in report.copy::<Vec<(DepotId, Spans<MeasureNo>)>>("parked")? {
            let trail = self.0.entry(depot).or_default();
            if trail.floor.is_none() && (depot as usize) < state.catalog().depots.len() {
                let cursor = trail.cursor.unwrap_or(state.cursor(depot));
                trail.parked = state.parts_of(depot, cursor, values).map(|parts| (cursor.time, parts));
            }
        }
        Ok(())
    }

    /// Gives the state the last report of each depot that was reset or retired. Says what became of those whose parts cannot be told.
    pub fn hand_over(self, state: &mut State) -> Vec<String> {
        let mut beyond_recall = Vec::new();
        for (depot, trail) in self.0 {
            let Some(entry) = state.catalog().depots.get(depot as usize) else { continue };
            let (first, is_retired) = (state.cursor(depot), entry.retired_at.is_some());
            let mut cursor = Cursor { reset_at: first.reset_at, ..trail.cursor.unwrap_or(first) };
            let fate = match trail.floor {
                Some(_) => format!("depot {} was reset", entry.name),
                None if is_retired && cursor.time > first.time => {
                    format!("retired depot {} made its last report", entry.name)
                }
                None => continue,
            };
            let is_last = trail.floor.is_none_or(|floor| floor == cursor.time + 1 && !is_retired);
            let Some((_, open)) = trail.parked.filter(|it| it.0 == cursor.time && is_last && !trail.is_in_doubt) else {
                beyond_recall.push(fate);
                continue;
            };
            cursor.mark = trail.floor.map(|floor| mark_of_cursor(None, floor, cursor.mark)).or(cursor.mark);
            let parts = trail.entries.into_iter().chain(open).collect();
            state.end_with(depot, LastReport { cursor, parts, events: trail.events });
        }
        beyond_recall
    }
}

impl Trail {
    fn follow(&mut self, first: Cursor, member: &Value) -> Result<(), Error> {
        let floor: Time = member.copy("cursor.floor.logged_at")?;
        if floor > first.time {
            self.is_in_doubt |= *self.floor.get_or_insert(floor) != floor;
        } else if self.floor.is_none() {
            let lost: Vec<Option<LostRange>> = member.copy("cursor.losses.latest")?;
            self.is_in_doubt |= lost.into_iter().flatten().any(|range| range.1 > first.time);
            self.cursor = Some(member.copy("cursor")?);
            self.events.extend(member.copy::<Vec<ExcursionEvent>>("excursions")?);
        }
        Ok(())
    }
}
