//! Which page an excursion is owed.
//!
//! Take from an excursion's own time what is explained, and what lies within a maintenance of its sensor. The last stretch that is left is
//! owed a page. If none is left, nothing is owed. When the roots learned of any of that has no part in it, so an outage only delays a page.
//!
//! Alertmanager pages once for each set of labels. So a page that may follow another has a time of its own, which becomes a label.

use std::collections::HashMap;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_query::{Catalog, DepotId, Relabels, Shared, Time};

use super::maintenance::Whereabouts;
use super::{Excursion, ExcursionId, ExcursionRecord, MaintenanceWindow};
use crate::state::timeline::Timeline;
use crate::{Notice, State};

/// What an excursion keeps of its alerts, since it outlives their [`Notice`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct AlertHistory {
    /// When the roots last stopped showing it as explained, or as over. Whoever wrote a note before that saw no cause for alarm.
    pub renewed_at: Option<Time>,
    /// It had an alert before that.
    pub has_alerted: bool,
    /// Its notice was dropped, since maintenance covered it. Late readings may yet widen it.
    pub is_excused: bool,
    /// When a root was last sent one of its notes again. That may be a person who used the same words, or a retry that came late.
    pub repeated_at: Option<Time>,
    /// That of its last page, once it has a note. One from before that counts in the list no more than it does for the page.
    pub noticed_at: Option<Time>,
}

/// The last page that an excursion is owed, or has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OwedPage {
    /// Tells it from the excursion's earlier pages, whose times are less.
    pub noticed_at: Option<Time>,
    /// When it could first be sent.
    pub since: Time,
    /// It waits for the end of a maintenance.
    pub is_held: bool,
    /// Somebody has written a note while it could page.
    pub is_taken: bool,
    /// It has paged, or somebody took it and it then ended in a maintenance.
    pub is_paid: bool,
}

impl OwedPage {
    /// Whether its alert fires. One that is over does so until it has paged.
    pub fn fires_for(self, excursion: &Excursion) -> bool {
        !self.is_held && (excursion.end.is_none() || !self.is_paid)
    }
}

impl Excursion {
    /// Of those up to a time. A note from the future was dated by a wrong clock, and may have been written at any time.
    fn note_times(&self, repeated_at: Option<Time>, to: Time) -> impl Iterator<Item = [Time; 2]> {
        self.notes_count_at().chain(repeated_at.map(|at| [at; 2])).filter(move |&[at, _]| at <= to)
    }

    /// Call when it is no longer explained, excused or over.
    pub(super) fn renew(&mut self, now: Time) {
        let after = self
            .note_times(self.alerts.repeated_at, now + CLOCK_TOLERANCE)
            .map(|[at, _]| at)
            .chain(self.alerts.renewed_at)
            .map(|at| at + 1);
        (self.alerts.renewed_at, self.is_explained) = (Some(after.fold(now, Time::max)), false);
        self.alerts.is_excused = false;
    }

    /// If its readings are dated ahead, a note from its depot may be older than both its start and its listing.
    fn earliest(&self, id: ExcursionId, now: Time) -> Time {
        self.notes_count_at().flatten().fold(self.start(id).min(self.listed_at).min(now), Time::min)
    }

    /// `held` has the times at which its sensor is under maintenance.
    fn page(&self, id: ExcursionId, notice: &Notice, held: &RangeSet<Time>, now: Time) -> Option<OwedPage> {
        let (start, AlertHistory { renewed_at, has_alerted, .. }) = (self.start(id), self.alerts);
        let first = self.explained_until.map_or(start, |until| until.max(start));
        let unexplained = first..self.end.unwrap_or(now + 1).max(first + 1);
        let Some(stretch) = held.gaps(&unexplained).last() else {
            return self.end.is_none().then_some(OwedPage { is_held: true, ..OwedPage::default() });
        };
        let freed_at = held.iter().map(|span| span.end).rfind(|end| (start + 1..=stretch.start).contains(end));
        let noticed_at = freed_at.max(renewed_at.filter(|_| has_alerted));
        let free_from = freed_at.max(renewed_at).max(self.explained_until).unwrap_or(Time::MIN);
        let is_held_at = |time| held.get(&time).is_some_and(|span| self.end.is_none_or(|end| span.start < end));
        // A note that is sent again may only be a late retry, so it stops no page but one that has been sent.
        let repeated_at = self.alerts.repeated_at.filter(|_| notice.has_paged(noticed_at));
        // One that is dated ahead waits for its date, since a maintenance may begin first.
        let is_taken = self
            .note_times(repeated_at, now)
            .any(|[seen_at, made_at]| seen_at >= free_from && !is_held_at(seen_at) && !is_held_at(made_at));
        let is_paid = self.is_withdrawn() || notice.has_paged(noticed_at) || is_taken && self.end > Some(stretch.end);
        Some(OwedPage {
            noticed_at,
            since: free_from.max(self.listed_at),
            is_held: is_held_at(now) && (self.end.is_none() || !is_paid),
            is_taken,
            is_paid,
        })
    }
}

/// All that decides which pages are owed, at one moment.
pub struct Pages {
    pub catalog: Shared<Catalog>,
    pub record: Shared<ExcursionRecord>,
    timeline: Shared<Timeline>,
}

impl Pages {
    /// Every excursion that has a page to send, hold or resolve, oldest first.
    pub fn owed(&self, now: Time) -> impl Iterator<Item = (ExcursionId, &Notice, OwedPage)> {
        let is_due = move |id| self.record.get(id).is_some_and(|it| !it.awaits_proof(now));
        self.all(now).filter_map(move |(id, notice, page)| Some((id, notice, page.filter(|_| is_due(id))?)))
    }

    fn all(&self, now: Time) -> impl Iterator<Item = (ExcursionId, &Notice, Option<OwedPage>)> {
        let mut relabels = HashMap::new();
        self.record.notices().filter_map(move |(id, notice)| {
            let it = self.record.get(id)?;
            Some((id, notice, it.page(id, notice, &self.held((id, it), &mut relabels, now), now)))
        })
    }

    /// Whether all of it that is not explained lay within maintenance.
    pub(super) fn excuses(&self, id: ExcursionId, now: Time) -> bool {
        let page =
            |it: &Excursion| it.page(id, &Notice::default(), &self.held((id, it), &mut HashMap::new(), now), now);
        self.record.get(id).is_some_and(|it| page(it).is_none())
    }

    /// Whether, with this notice, its page is taken only because that has been sent and a note was then repeated.
    pub(super) fn is_taken_by_repeat(&self, id: ExcursionId, notice: &Notice, now: Time) -> bool {
        self.record.get(id).filter(|it| it.alerts.repeated_at.is_some()).is_some_and(|it| {
            let held = self.held((id, it), &mut HashMap::new(), now);
            let is_taken = |notice| it.page(id, notice, &held, now).is_some_and(|page| page.is_taken);
            is_taken(notice) && !is_taken(&Notice::default())
        })
    }

    /// Whether any page that is owed, or any note on one, is judged by a window.
    pub(super) fn rest_on(&self, window: &MaintenanceWindow, now: Time) -> bool {
        let mut relabels = HashMap::new();
        self.record.notices().any(|(id, _)| {
            let from = self.record.get(id).map(|it| it.earliest(id, now)).filter(|&from| from < window.to);
            from.is_some_and(|from| !self.whereabouts(id, &mut relabels, from).held_by(window).is_empty())
        })
    }

    fn held(
        &self,
        (id, it): (ExcursionId, &Excursion),
        relabels: &mut HashMap<DepotId, Relabels>,
        now: Time,
    ) -> RangeSet<Time> {
        let (from, mut sensor, mut held) = (it.earliest(id, now), None, RangeSet::new());
        for window in self.record.maintenance().iter().filter(|window| from < window.to) {
            held.extend(sensor.get_or_insert_with(|| self.whereabouts(id, relabels, from)).held_by(window));
        }
        held
    }

    fn whereabouts(&self, id: ExcursionId, relabels: &mut HashMap<DepotId, Relabels>, from: Time) -> Whereabouts<'_> {
        let sensors = &self.catalog.depots[id.depot as usize].sensors;
        let stay = relabels.entry(id.depot).or_insert_with(|| Relabels::of(sensors)).stay(&id.sensor);
        Whereabouts::new((&self.catalog, &self.timeline), (id.depot, stay), from)
    }

    /// Gives a window that holds an open excursion `now`, if any does.
    pub fn holding<'a>(&'a self, now: Time) -> impl FnMut(ExcursionId) -> Option<&'a MaintenanceWindow> {
        let mut relabels = HashMap::new();
        let windows = Vec::from_iter(self.record.maintenance().iter().filter(|it| (it.from..it.to).contains(&now)));
        move |id| {
            self.record.get(id).filter(|it| it.end.is_none() && !windows.is_empty())?;
            let sensor = self.whereabouts(id, &mut relabels, now);
            windows.iter().copied().find(|window| sensor.held_by(window).contains(&now))
        }
    }
}

impl State {
    /// Cheap to take, so that it can be read at length while commands are applied.
    pub fn pages(&self) -> Pages {
        Pages { catalog: self.catalog.clone(), record: self.excursions.clone(), timeline: self.timeline.clone() }
    }

    /// Has the list ask for a new note wherever the end of a maintenance has brought a new page.
    pub(in crate::state) fn review_notes(&mut self, now: Time) {
        if self.excursions.maintenance().is_empty() {
            return;
        }
        let (pages, mut relabels) = (self.pages(), HashMap::new());
        let changed = Vec::from_iter(pages.record.notices().filter_map(|(id, notice)| {
            let it = pages.record.get(id).filter(|it| it.acknowledged().is_some())?;
            let page = it.page(id, notice, &pages.held((id, it), &mut relabels, now), now);
            Some((id, page.and_then(|it| it.noticed_at))).filter(|new| new.1 != it.alerts.noticed_at)
        }));
        drop(pages);
        for (id, noticed_at) in changed {
            self.excursions.recounting(id, |it| it.alerts.noticed_at = noticed_at);
        }
    }

    /// Drops the notices of the excursions that are owed nothing.
    pub(super) fn excuse(&mut self, now: Time) {
        let excused = Vec::from_iter(self.pages().all(now).filter(|it| it.2.is_none()).map(|it| it.0));
        for id in excused {
            self.excursions.outbox.forget(id);
            self.excursions.recounting(id, |it| it.alerts.is_excused = true);
        }
    }
}
