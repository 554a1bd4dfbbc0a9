//! Which page an excursion is owed.
//!
//! Take from an excursion's own time what is explained, and what lies within a maintenance of its sensor. The last stretch that is left is
//! owed a page. If none is left, nothing is owed. When the roots learned of any of that has no part in it, so an outage only delays a page.
//!
//! Alertmanager pages once for each set of labels. So a page that may follow another has a time of its own, which becomes a label.

use std::collections::HashMap;
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tiertrack_protocol::timing::CLOCKS_AGREE;
use tiertrack_query::{Catalog, DepotId, Relabels, Shared, Time};

use super::answers::{Answer, Weight};
use super::maintenance::Whereabouts;
use super::{Excursion, ExcursionId, ExcursionRecord, MaintenanceWindow};
use crate::state::timeline::Timeline;
use crate::{Notice, State};

/// What an excursion keeps of its alerts, since it outlives their [`Notice`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct AlertHistory {
    /// When the roots last stopped showing it as explained, or as over. Whoever wrote a note before that saw no cause for alarm.
    pub renewed_at: Option<Time>,
    /// When late readings last made it worse. That is after `renewed_at` if it had no note then, and so began no page.
    pub worsened_at: Option<Time>,
    /// It had an alert before that.
    pub has_alerted: bool,
    /// Its notice was dropped, since maintenance covered it. Late readings may yet widen it.
    pub is_excused: bool,
    /// The end of the last maintenance that it is known to have outlasted. It outlives that window, and goes back only if the
    /// excursion proves to have ended sooner.
    pub freed_at: Option<Time>,
    pub answer: Option<Answer>,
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
    /// Call when late readings have opened it again, or made it worse than a note knew.
    pub(super) fn renew(&mut self, now: Time) {
        self.begin_page(now);
        self.alerts.worsened_at = self.alerts.renewed_at;
    }

    /// Call when late readings have made it worse before it has a note, since somebody may be writing one.
    pub(super) fn outdate_unsent_notes(&mut self, now: Time) {
        self.alerts.worsened_at = self.alerts.worsened_at.max(Some(now));
    }

    /// Call when it is no longer explained, excused or over.
    pub(super) fn begin_page(&mut self, now: Time) {
        let now = self.past_note_dates(now);
        let after = self.alerts.renewed_at.max(self.alerts.freed_at).map_or(now, |at| now.max(at + 1));
        let (renewed_at, worsened_at) = (Some(after), self.alerts.worsened_at.min(self.alerts.renewed_at));
        self.alerts = AlertHistory { renewed_at, worsened_at, is_excused: false, answer: None, ..self.alerts };
        self.is_explained = false;
    }

    /// The last stretch of it that is neither explained nor `held`, and the end of the maintenance that came before.
    fn last_free(&self, id: ExcursionId, held: &RangeSet<Time>, now: Time) -> (Option<Range<Time>>, Option<Time>) {
        let start = self.start(id);
        let first = self.explained_until.map_or(start, |until| until.max(start));
        let stretch = held.gaps(&(first..self.end.unwrap_or(now + 1).max(first + 1))).last();
        let ends = held.iter().map(|span| span.end);
        let freed_at = ends.filter(|end| stretch.as_ref().is_some_and(|it| (start + 1..=it.start).contains(end))).max();
        let known = self.alerts.freed_at.filter(|&at| at < self.end.unwrap_or(Time::MAX) && at <= now + CLOCKS_AGREE);
        (stretch, freed_at.max(known))
    }

    /// A maintenance that began after its end holds nothing.
    fn is_held_within(&self, held: &RangeSet<Time>, times: Range<Time>) -> bool {
        held.overlapping(&times).any(|span| self.end.is_none_or(|end| span.start < end))
    }

    /// `held` has the times at which its sensor is under maintenance.
    fn page(&self, id: ExcursionId, notice: &Notice, held: &RangeSet<Time>, now: Time) -> Option<OwedPage> {
        let AlertHistory { renewed_at, has_alerted, answer, .. } = self.alerts;
        let (Some(stretch), freed_at) = self.last_free(id, held, now) else {
            return self.end.is_none().then_some(OwedPage { is_held: true, ..OwedPage::default() });
        };
        let noticed_at = freed_at.max(renewed_at.filter(|_| has_alerted));
        let answer = answer.or_else(|| self.answer_by_dates(freed_at, |at| self.is_held_within(held, at..at + 1), now));
        let enough = if notice.has_paged(noticed_at) { Weight::Repeated } else { Weight::Taken };
        let is_taken = answer.is_some_and(|it| it.after >= freed_at && it.weight >= enough);
        let is_paid = self.is_withdrawn() || notice.has_paged(noticed_at) || is_taken && self.end > Some(stretch.end);
        Some(OwedPage {
            noticed_at,
            since: freed_at
                .max(renewed_at)
                .max(self.thin_until.filter(|&until| until <= now))
                .unwrap_or(Time::MIN)
                .max(self.listed_at),
            is_held: self.is_held_within(held, now..now + 1) && (self.end.is_none() || !is_paid),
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
            Some((id, notice, it.page(id, notice, &self.held((id, it), &mut relabels, now..now + 1), now)))
        })
    }

    /// Whether all of it that is not explained lay within maintenance.
    pub(super) fn excuses(&self, id: ExcursionId, now: Time) -> bool {
        let page = |it: &Excursion| {
            it.page(id, &Notice::default(), &self.held((id, it), &mut HashMap::new(), now..now + 1), now)
        };
        self.record.get(id).is_some_and(|it| page(it).is_none())
    }

    /// Whether, with this notice, its page is taken only because that has been sent and a note was then repeated.
    pub(super) fn is_taken_by_repeat(&self, id: ExcursionId, notice: &Notice, now: Time) -> bool {
        let may_be_repeated =
            |it: &&Excursion| it.alerts.answer.map_or(it.note_dates.is_some(), |it| it.weight == Weight::Repeated);
        self.record.get(id).filter(may_be_repeated).is_some_and(|it| {
            let held = self.held((id, it), &mut HashMap::new(), now..now + 1);
            let is_taken = |notice| it.page(id, notice, &held, now).is_some_and(|page| page.is_taken);
            is_taken(notice) && !is_taken(&Notice::default())
        })
    }

    /// The end of the maintenance that an excursion's page follows at the last of these times, and whether it was held at any of them.
    pub(super) fn holds(&self, id: ExcursionId, times: Range<Time>) -> Option<(Option<Time>, bool)> {
        let it = self.record.get(id)?;
        let held = self.held((id, it), &mut HashMap::new(), times.clone());
        Some((it.last_free(id, &held, times.end - 1).1, it.is_held_within(&held, times)))
    }

    /// At these `times`, and for all of the excursion.
    fn held(
        &self,
        (id, it): (ExcursionId, &Excursion),
        relabels: &mut HashMap<DepotId, Relabels>,
        times: Range<Time>,
    ) -> RangeSet<Time> {
        let from = it.start(id).min(it.listed_at).min(times.start).min(it.earliest_note_date());
        let last = [it.end, it.explained_until].into_iter().flatten().fold(times.end.max(it.start(id)), Time::max);
        let during = from..if it.note_dates.is_some() { Time::MAX } else { last.saturating_add(1) };
        if !self.record.maintenance.times().overlaps(&during) {
            return RangeSet::new();
        }
        let kinds = self.whereabouts(id, relabels, from).held_by(&self.record.maintenance, during);
        kinds.into_iter().flat_map(|it| it.1).collect()
    }

    fn whereabouts(&self, id: ExcursionId, relabels: &mut HashMap<DepotId, Relabels>, from: Time) -> Whereabouts<'_> {
        let stay = relabels.entry(id.depot).or_insert_with(|| self.catalog.relabels_at(id.depot)).stay(&id.sensor);
        Whereabouts::new((&self.catalog, &self.timeline), (id.depot, stay), from)
    }

    /// Gives a window that holds an open excursion `now`, if any does.
    pub fn holding<'a>(&'a self, now: Time) -> impl FnMut(ExcursionId) -> Option<&'a MaintenanceWindow> {
        let (mut relabels, windows) = (HashMap::new(), &self.record.maintenance);
        move |id| {
            self.record.get(id).filter(|it| it.end.is_none() && windows.times().contains(&now))?;
            let kinds = self.whereabouts(id, &mut relabels, now).held_by(windows, now..now + 1);
            let places = kinds.iter().filter(|it| it.1.contains(&now)).flat_map(|it| &it.0.places);
            places.filter(|&&at| (windows[at].from..windows[at].to).contains(&now)).min().map(|&at| &windows[at])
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
        self.note_freed(now, |it| it.alerts.answer.is_some() || it.note_dates.is_some());
    }

    /// Has some of the excursions that are owed a page keep the end of the maintenance that it follows.
    pub(super) fn note_freed(&mut self, now: Time, is_wanted: impl Fn(&Excursion) -> bool) {
        if self.excursions.maintenance().is_empty() {
            return;
        }
        let (pages, mut relabels) = (self.pages(), HashMap::new());
        let changed = Vec::from_iter(pages.record.notices().filter_map(|(id, _)| {
            let it = pages.record.get(id).filter(|it| is_wanted(it))?;
            let (_, freed_at) = it.last_free(id, &pages.held((id, it), &mut relabels, now..now + 1), now);
            (freed_at != it.alerts.freed_at).then_some((id, freed_at))
        }));
        drop(pages);
        for (id, freed_at) in changed {
            self.excursions.recounting(id, |it| it.alerts.freed_at = freed_at);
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
