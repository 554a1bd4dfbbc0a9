//! What must page and what must not, from the contract's words. It takes the list of excursions as true, since that has judges of its own.
//!
//! "Every excursion pages once, unless all of it was explained or lay within a maintenance, or someone took it while it could page."
//! "A maintenance holds pages only for its own span of time, and for sensors that have its labels then. A note that was made while a page
//! was held does not stop that page." "Pages for those sensors are held until `to`, and sent then for what is still open."
//! "A note stops a page only for what its author saw."

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use tiertrack_protocol::maintenance::{Maintenance, MaintenanceWindow};
use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_query::{Extent, Time, Version};
use tiertrack_root::{Acknowledgement, Change, Command, Excursion, ExcursionId, State};

use crate::roster::{Node, Roster};
use crate::sights::Seen;
use crate::staff::is_staffs;

struct Arrival {
    /// The note's date may be anything, and is true if it is within a second of this.
    at: Time,
    /// The ids of those that there were.
    windows: Vec<String>,
    /// Its excursion had ended then, at this time, which the roots' had stepped back from.
    after_end: Option<Time>,
}

#[derive(Default)]
pub struct Judge {
    /// As the operator asked for them, each with when it was ended.
    windows: Vec<(MaintenanceWindow, Option<Time>)>,
    /// When the change was asked for that would make each version of the catalog.
    versions: BTreeMap<Version, Time>,
    /// By the ids that people see.
    pages: BTreeMap<String, Vec<Time>>,
    /// Of each note that was made at the roots.
    arrivals: BTreeMap<(String, String, String), Arrival>,
    /// What the list had when each of those came, by its date too, since the same words may be written again.
    sights: BTreeMap<(String, String, String, Time), Seen>,
    /// At rest, those of which no depot's staff saw all.
    outgrown: BTreeSet<ExcursionId>,
    /// The ids of the windows before the last command. Notes are made at the roots just ahead of a command.
    earlier_windows: Vec<String>,
    /// The latest that the roots' time has been.
    latest: Time,
    /// Those that were over, and were owed nothing, when the last change of maintenance came, dated before their ends by a clock that is behind.
    owed_nothing: Vec<(ExcursionId, Extent)>,
    /// Those of them that such a change alone made seem owed a page. It cannot undo what had already happened, so they may page, and need not.
    paid: BTreeMap<String, Extent>,
    /// How many of those did not.
    excused: usize,
}

impl Judge {
    pub fn note(&mut self, command: &Command, state: &State, roster: &Roster) {
        self.earlier_windows = self.windows.iter().map(|it| it.0.id.clone()).collect();
        let Command::Admin { time, change, .. } = command else { return };
        // Roots that take a change have gathered all that a restore can bring back.
        self.forget_what_a_restore_undid(state);
        let is_of_maintenance = matches!(change, Change::Maintain(_));
        let ends_later = |(_, it): &(ExcursionId, &Excursion)| is_of_maintenance && it.end > Some(*time);
        for (id, it) in state.excursions().newest_first(None, false).filter(ends_later) {
            if self.check_is_not_missed((id, it), *time, state, roster).is_ok() {
                self.owed_nothing.push((id, it.extent(id)));
            }
        }
        match change {
            Change::Maintain(Maintenance::Add(window)) => self.windows.push(((**window).clone(), None)),
            Change::Maintain(Maintenance::End(id)) => {
                // One that was ended has a longer id, and can be ended again once the roots' time has stepped back.
                let is_it = |it: &MaintenanceWindow| id.split('-').next() == Some(&it.id);
                self.windows.iter_mut().filter(|it| is_it(&it.0)).for_each(|it| it.1 = Some(*time));
            }
            _ => drop(self.versions.insert(state.catalog().version + 1, *time)),
        }
    }

    /// Call after each commit.
    pub fn note_commit(&mut self, now: Time, state: &State, roster: &Roster) {
        self.latest = self.latest.max(now);
        let record = state.excursions();
        for (id, extent) in std::mem::take(&mut self.owed_nothing) {
            if record.get(id).is_some_and(|it| self.check_is_not_missed((id, it), now, state, roster).is_err()) {
                self.paid.insert(text_of(id, state), extent);
            }
        }
        for (id, it) in state.excursions().newest_first(None, false) {
            for note in it.notes().filter(|note| !is_staffs(note)) {
                let after_end = it.end.filter(|&end| now < end.min(self.latest) - CLOCK_TOLERANCE);
                let arrival = || Arrival { at: now, windows: self.earlier_windows.clone(), after_end };
                let (text, by, words) = (text_of(id, state), note.by.clone(), note.note.clone());
                let seen = Seen { id: text.clone(), extent: it.extent(id) };
                self.sights.entry((text.clone(), by.clone(), words.clone(), note.at)).or_insert(seen);
                self.arrivals.entry((text, by, words)).or_insert_with(arrival);
            }
        }
    }

    fn forget_what_a_restore_undid(&mut self, state: &State) {
        if state.awaited_hubs().next().is_none() {
            self.windows = self.in_force(state).map(|(window, end)| (window.clone(), end)).collect();
        }
    }

    /// A restore may undo a change that no hub held. [`crate::histories`] demands that it undoes no other.
    fn in_force<'a>(&'a self, state: &'a State) -> impl Iterator<Item = (&'a MaintenanceWindow, Option<Time>)> {
        self.windows.iter().filter_map(|(window, ended_at)| {
            let record = state.excursions();
            let kept = record.maintenance().iter().find(|it| it.id.starts_with(&window.id))?;
            Some((window, ended_at.filter(|_| kept.id != window.id)))
        })
    }

    fn is_held(&self, id: ExcursionId, time: Time, state: &State, roster: &Roster) -> bool {
        self.is_held_by(|_| true, id, time, state, roster)
    }

    fn is_held_by(
        &self,
        is_among: impl Fn(&MaintenanceWindow) -> bool,
        id: ExcursionId,
        time: Time,
        state: &State,
        roster: &Roster,
    ) -> bool {
        let depot = &roster.depots[id.depot as usize];
        let first = depot.first_of_stay(id.sensor.into());
        let stay = depot.sensors.iter().enumerate().filter(|it| depot.first_of_stay(it.0) == first).map(|it| it.1);
        let (own, last) = (depot.sensors[first].id, stay.map(|it| it.added).max().flatten());
        // A logger may bring a run from the depot that it was at before.
        let places = roster.depots.iter().enumerate().flat_map(|(at, it)| it.sensors.iter().map(move |it| (at, it)));
        let has_begun = |added: Version| self.versions.get(&added).is_none_or(|&at| at <= time);
        let so_far = places.filter(|(_, it)| it.id == own && it.added <= last && it.added.is_some_and(has_begun));
        let Some((at, sensor)) = so_far.max_by_key(|it| it.1.added) else { return false };
        let has_label = |(name, texts): (&String, &BTreeSet<String>)| match name.as_str() {
            "depot" => texts.contains(&Node::Depot(at).to_string()),
            "sensor" => texts.contains(&sensor.name),
            _ => texts.contains(sensor.labels.kind),
        };
        self.in_force(state).filter(|it| is_among(it.0)).any(|(window, ended_at)| {
            (window.from..ended_at.unwrap_or(window.to)).contains(&time) && window.labels.0.iter().all(has_label)
        })
    }

    /// The times at which a hold can end.
    fn turns<'a>(&'a self, state: &'a State) -> impl Iterator<Item = Time> {
        let ends = self.in_force(state).map(|(window, ended_at)| ended_at.unwrap_or(window.to));
        ends.chain(self.versions.values().copied())
    }

    /// The start of the last stretch of an excursion that is neither explained nor held.
    fn last_free(
        &self,
        (id, extent): (ExcursionId, Extent),
        now: Time,
        state: &State,
        roster: &Roster,
    ) -> Option<Time> {
        let first = extent.start.max(extent.explained_until.unwrap_or(Time::MIN));
        let is_held = |time| self.is_held(id, time, state, roster);
        let freed =
            self.turns(state).filter(|&time| first < time && time < extent.end.unwrap_or(now) && is_held(time - 1));
        freed.chain([first]).filter(|&time| !is_held(time)).max()
    }

    pub fn take_page(&mut self, id: ExcursionId, now: Time, state: &State, roster: &Roster) -> Result<()> {
        let record = state.excursions();
        let (it, text) = (record.get(id).expect("it is listed"), text_of(id, state));
        let extent = it.extent(id);
        ensure!(!it.is_explained, "an explained excursion pages: {text}, {extent:?}, at {now}");
        ensure!(!it.is_withdrawn(), "a withdrawn excursion pages: {text}, {extent:?}, at {now}");
        ensure!(!it.is_imported, "an imported excursion pages: {text}, {extent:?}, at {now}");
        let is_held = match extent.end {
            None => self.is_held(id, now, state, roster),
            Some(_) => self.last_free((id, extent), now, state, roster).is_none(),
        };
        ensure!(!is_held, "an excursion pages though it is held: {text}, {extent:?}, at {now}, by {:?}", self.windows);
        // A page of one that has ended comes after that end, however slow the roots' clock is.
        self.pages.entry(text).or_default().push(extent.end.map_or(now, |end| end.max(now)));
        Ok(())
    }

    pub fn check_none_is_missed(
        &mut self,
        now: Time,
        outgrown: BTreeSet<ExcursionId>,
        state: &State,
        roster: &Roster,
    ) -> Result<()> {
        self.outgrown = outgrown;
        for (id, it) in state
            .excursions()
            .newest_first(None, false)
            .filter(|it| !it.1.is_explained && !it.1.is_withdrawn() && !it.1.is_imported)
        {
            match self.check_is_not_missed((id, it), now, state, roster) {
                Err(_) if self.paid.get(&text_of(id, state)) == Some(&it.extent(id)) => self.excused += 1,
                verdict => verdict?,
            }
        }
        Ok(())
    }

    fn check_is_not_missed(
        &self,
        (id, it): (ExcursionId, &Excursion),
        now: Time,
        state: &State,
        roster: &Roster,
    ) -> Result<()> {
        let (extent, text) = (it.extent(id), text_of(id, state));
        let Some(free) = self.last_free((id, extent), now, state, roster) else { return Ok(()) };
        let is_held = |time| self.is_held(id, time, state, roster);
        // A reading may be dated ahead, so only the end of a hold is a time by the roots' clock.
        let from = if extent.start < free && is_held(free - 1) { free } else { Time::MIN };
        let could_page = |(time, windows): (Time, Option<&Vec<String>>)| {
            // A window begins when it is asked for, and holds nothing until the roots have taken it.
            let was_there = |it: &MaintenanceWindow| windows.is_none_or(|ids| ids.contains(&it.id));
            // Once the hold that it ended in is over, no later maintenance holds its page.
            let since = |end| self.turns(state).filter(move |turn| (end..=time).contains(turn)).chain([end - 1]);
            let is_over = extent.end.is_some_and(|end| end <= time && !since(end).all(is_held));
            from.max(extent.explained_until.unwrap_or(from)) <= time
                && (is_over || !self.is_held_by(was_there, id, time, state, roster))
        };
        let made_at = |note: &Acknowledgement| {
            let arrival = self.arrivals.get(&(text.clone(), note.by.clone(), note.note.clone()));
            let came = arrival.map(|it| it.at).filter(|came| (note.at - came).abs() > 1000);
            let times = [came.unwrap_or(note.at)].into_iter().chain(arrival.and_then(|it| it.after_end));
            times.map(move |time| (time, arrival.map(|it| &it.windows)))
        };
        let saw_it = |note: &&Acknowledgement| match self.sights.get(&(
            text.clone(),
            note.by.clone(),
            note.note.clone(),
            note.at,
        )) {
            Some(seen) => seen.covers(&text, extent, it.limit),
            None => !is_staffs(note) || !self.outgrown.contains(&id),
        };
        let (pages, notes) = (self.pages.get(&text), Vec::from_iter(it.notes().filter(saw_it).flat_map(made_at)));
        ensure!(
            pages.is_some_and(|all| all.iter().any(|&at| from <= at)) || notes.iter().copied().any(could_page),
            "a page is missed: {text}, {id:?}, {extent:?}, is free from {free}, and has pages {pages:?} and notes {notes:?} at {now}, under {:?}",
            self.windows
        );
        Ok(())
    }

    pub fn outcomes(&self) -> [(&'static str, u64); 4] {
        let again = self.pages.values().filter(|times| times.len() > 1).count();
        [
            ("maintenances", self.windows.len()),
            ("excursions_paged", self.pages.len()),
            ("excursions_paged_again", again),
            ("pages_excused_by_a_step_back", self.excused),
        ]
        .map(|(name, count)| (name, count as u64))
    }
}

/// Call at rest.
pub fn check_may_fire(id: ExcursionId, state: &State) -> Result<()> {
    let record = state.excursions();
    let it = record.get(id);
    ensure!(it.is_some_and(|it| it.end.is_none() && !it.is_explained), "an alert is left firing: {id:?}, {it:?}");
    Ok(())
}

fn text_of(id: ExcursionId, state: &State) -> String {
    state.excursions().text_of(state.catalog(), id)
}
