//! The people at the depots. They see each depot's own list of excursions, and write notes on it, with or without an uplink.
//!
//! At rest that list must be the roots', and each note that the depot's disk or its log still has must be at the roots once. They must list no note that nobody wrote,
//! and take none as the answer to more than its author saw.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;

use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use tiertrack_depot::{FOLLOW_EVERY, Listing, LocalExcursions, NoteError, SideFiles};
use tiertrack_protocol::notes::GivenNote;
use tiertrack_query::{DepotId, Extent, Log, Record, Time};
use tiertrack_root::{Acknowledgement, Excursion, ExcursionId};

use crate::clock::{EPOCH, Instant};
use crate::disk::Disk;
use crate::explanations::Unless;
use crate::pick;
use crate::plan::Plan;
use crate::sights::Seen;
use crate::site::Site;
use crate::world::World;

const STAFF: [&str; 2] = ["day-shift", "night-shift"];
/// One look at the list in this many ends with a note.
const ODDS: u32 = 40;

pub fn is_staffs(note: &Acknowledgement) -> bool {
    STAFF.contains(&&*note.by)
}

/// A disk's small files, and the notes whose authors were told that they are among those.
#[derive(Clone, Debug, Default)]
pub struct Files {
    contents: BTreeMap<String, Vec<u8>>,
    is_full: bool,
    promised: BTreeSet<Promised>,
}

/// A note, and the excursion that it was written on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Promised {
    id: String,
    sensor: String,
    rule: String,
    start: Time,
    by: String,
    words: String,
    at: Time,
    /// The depot took it for one that it had, whose date it has.
    is_repeat: bool,
}

impl Files {
    fn take_from(disk: &mut Disk) -> Files {
        Files { is_full: disk.full, ..std::mem::take(&mut disk.side_files) }
    }
}

impl Promised {
    fn is(&self, note: &Acknowledgement) -> bool {
        (&self.by, &self.words, self.at) == (&note.by, &note.note, note.at)
    }
}

/// Those that have a record in a log, whichever disk first had it.
fn notes_in(log: &Disk) -> Result<Vec<Acknowledgement>> {
    let mut texts = Vec::new();
    log.batches(-1, Time::MAX, &mut |_, batch| {
        texts.extend(
            batch.others.iter().filter_map(|it| if let Record::Note(text) = it { Some(text.clone()) } else { None }),
        );
        ControlFlow::Continue(())
    })?;
    let read = |text: &str| {
        serde_json::from_value(serde_json::from_str::<serde_json::Value>(text)?["note"]["acknowledgement"].take())
    };
    Ok(texts.iter().map(|text| read(text)).collect::<Result<_, _>>()?)
}

impl SideFiles for Files {
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.contents.get(name).cloned())
    }

    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        if self.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.contents.insert(name.into(), bytes.into());
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.contents.remove(name);
        Ok(())
    }
}

pub struct Staff {
    rng: Rng,
    pub list: Option<LocalExcursions>,
    look_at: Instant,
    /// Whether they write notes unasked.
    pub is_busy: bool,
    /// On any of their depot's disks.
    written: BTreeSet<Promised>,
    /// What the author of each had before them. A note that is given again is here again.
    sights: Vec<(Promised, Seen)>,
}

impl Staff {
    pub fn new(seed: u64, depot: usize) -> Staff {
        Staff {
            rng: Rng::with_seed(seed ^ 0x57_aff0 ^ (depot as u64) << 32),
            list: None,
            look_at: 0,
            is_busy: true,
            written: BTreeSet::new(),
            sights: Vec::new(),
        }
    }
}

impl Plan {
    /// One seed in three has people at its depots, and half of those have rules with an `unless`.
    pub fn with_staff(self) -> Plan {
        let (has_staff, rng) = (self.seed % 3 == 1, &mut Rng::with_seed(self.seed ^ 0xde_f057));
        Plan { has_staff, unless: (has_staff && rng.bool()).then(|| Unless::random(rng)), ..self }
    }
}

impl Site {
    pub fn listing(&self) -> Option<&Listing> {
        self.staff.list.as_ref()?.listing()
    }
}

impl World {
    pub fn write_note(
        &mut self,
        depot: usize,
        id: &str,
        given: &Acknowledgement,
    ) -> Result<Acknowledgement, NoteError> {
        let site = &mut self.sites[depot];
        let (list, process) = site.staff.list.as_mut().zip(site.process.as_mut()).expect("it is running");
        let (mut files, Acknowledgement { by, at, note }) = (Files::take_from(process.log_mut()), given.clone());
        let (now, note) = (site.clock.now(self.now), GivenNote { by, at, note, seen_at: None });
        let kept = list.acknowledge((process, now), &[id.into()], &note, &mut files);
        process.log_mut().side_files = files;
        let kept = kept?;
        let (listing, GivenNote { by, note: words, .. }) = (list.listing().expect("it took the note"), note);
        let noted = listing.excursions().find(|it| it.id == id).expect("it took the note");
        let (sensor, rule, start) = (listing.name_of(noted.sensor).into(), noted.rule.name.clone(), noted.extent.start);
        let promised =
            Promised { id: id.into(), sensor, rule, start, by, words, at: kept.at, is_repeat: kept.at != at };
        site.staff.sights.push((promised.clone(), Seen { id: id.into(), extent: noted.extent }));
        site.staff.written.insert(promised.clone());
        process.log_mut().side_files.promised.insert(promised);
        Ok(kept)
    }

    /// Call before each step of a depot.
    pub fn attend(&mut self, depot: usize) -> Result<()> {
        let (at, site) = (self.now, &mut self.sites[depot]);
        let Some(process) = site.process.as_mut().filter(|_| self.plan.has_staff && site.staff.look_at <= at) else {
            return Ok(());
        };
        let mut files = Files::take_from(process.log_mut());
        let list = match &mut site.staff.list {
            Some(list) => list,
            none => none.insert(LocalExcursions::open(&format!("d{depot}"), &mut files)?),
        };
        let has_more = list.tend(process, site.clock.now(at), &mut files).unwrap_or(false);
        process.log_mut().side_files = files;
        site.staff.look_at = if has_more { at } else { at + FOLLOW_EVERY.as_millis() };

        let rng = &mut site.staff.rng;
        let is_moved = self.feeding && site.staff.is_busy && rng.u32(0..ODDS) == 0;
        let listed = Vec::from_iter(list.listing().filter(|_| is_moved).into_iter().flat_map(Listing::excursions));
        let Some(id) = rng.choice(listed).map(|it| it.id.clone()) else { return Ok(()) };
        let (by, note) = (pick(rng, &STAFF).into(), pick(rng, &["seen", "moved"]).into());
        match self.write_note(depot, &id, &Acknowledgement { by, at: EPOCH + at, note }) {
            Ok(_) | Err(NoteError::Disk(_)) => Ok(()),
            Err(error) => bail!("a depot refused a note: {error}"),
        }
    }

    pub fn count_excursions(&self, is_counted: impl Fn(&Excursion) -> bool) -> u64 {
        self.control.state.excursions().newest_first(None, false).filter(|it| is_counted(it.1)).count() as u64
    }

    /// Call at rest.
    pub fn check_depots_lists(&self) -> Result<()> {
        let mut depots = self.oracle.roster.working_depots().filter(|_| self.plan.has_staff && self.is_judged());
        depots.try_for_each(|depot| self.check_list_of(depot).with_context(|| format!("at d{depot}")))?;
        self.check_notes_are_listed_once()?;
        self.check_notes_answer_only_what_was_seen()
    }

    /// Whether the staff's notes on an excursion, which has this `text` for its id, were all written of something less.
    pub fn outgrew_its_notes(&self, (id, it): (ExcursionId, &Excursion), text: &str) -> bool {
        let sensor = &self.oracle.roster.depots[id.depot as usize].sensors[usize::from(id.sensor)].name;
        let sights = self.sites.iter().flat_map(|site| &site.staff.sights).filter(|it| it.0.sensor == *sensor);
        let is_listed =
            |promised: &Promised| it.notes().any(|note| (&note.by, &note.note) == (&promised.by, &promised.words));
        !sights.filter(|it| is_listed(&it.0)).any(|(_, seen)| seen.covers(text, it.extent(id), it.limit))
    }

    fn check_notes_answer_only_what_was_seen(&self) -> Result<()> {
        let (state, record) = (&self.control.state, self.control.state.excursions());
        let taken = record.newest_first(None, false).filter(|(_, it)| it.is_acknowledged() && !it.is_withdrawn());
        for (id, it) in taken.filter(|(_, it)| self.is_judged() && !it.is_explained && it.notes().all(is_staffs)) {
            let text = record.text_of(state.catalog(), id);
            let seen = self
                .sites
                .iter()
                .flat_map(|site| &site.staff.sights)
                .filter(|sight| it.notes().any(|note| sight.0.is(note)));
            ensure!(
                !self.outgrew_its_notes((id, it), &text),
                "a note answers more than its author saw: {text}, {:?}, by {:?}",
                it.extent(id),
                Vec::from_iter(seen)
            );
        }
        Ok(())
    }

    /// Under each version of a rule, a note is on no more excursions than it was written on, whatever their ids and depots.
    fn check_notes_are_listed_once(&self) -> Result<()> {
        let (record, mut listed) = (self.control.state.excursions(), BTreeMap::<_, Vec<_>>::new());
        for (id, it) in record.newest_first(None, false).filter(|_| self.plan.has_staff && self.is_judged()) {
            let sensor = &self.oracle.roster.depots[id.depot as usize].sensors[usize::from(id.sensor)].name;
            for note in it.notes().filter(|it| is_staffs(it)) {
                let ids = listed.entry((sensor, id.rule, note.at, &note.by, &note.note)).or_default();
                ids.push(id);
                let is_it = |it: &&Promised| {
                    (&it.sensor, &it.rule) == (sensor, &record.rule(id.rule).name) && it.is(note) && !it.is_repeat
                };
                let written = self.sites.iter().flat_map(|it| &it.staff.written).filter(is_it).count();
                ensure!(written > 0, "the roots list a note that nobody wrote: {note:?}, on {id:?}");
                ensure!(ids.len() <= written, "a note is on more excursions than it was written on: {note:?}, {ids:?}");
            }
        }
        Ok(())
    }

    fn check_list_of(&self, depot: usize) -> Result<()> {
        let (state, site) = (&self.control.state, &self.sites[depot]);
        let (record, listing) = (state.excursions(), site.listing().context("a depot has no list of its own")?);
        let at_root = record.newest_first(None, false).filter(|(id, _)| id.depot == depot as DepotId);
        let at_root = BTreeMap::from_iter(at_root.map(|(id, it)| (record.text_of(state.catalog(), id), (id, it))));
        let name_of = |no| &*self.oracle.roster.depots[depot].sensors[usize::from(no)].name;

        // What a siren sounds for.
        let ours = listing.excursions().filter(|it| it.extent.end.is_none());
        let mut ours = Vec::from_iter(ours.map(|it| (name_of(it.sensor), &it.rule.name)));
        let theirs = at_root.values().filter(|it| it.1.end.is_none());
        let mut theirs = Vec::from_iter(theirs.map(|(id, _)| (name_of(id.sensor), &record.rule(id.rule).name)));
        [&mut ours, &mut theirs].into_iter().for_each(|all| all.sort());
        ensure!(ours == theirs, "a depot and the roots differ on what is open: {ours:?}, not {theirs:?}");

        // An open excursion's extremes reach the roots only now and then.
        let shown = |it: Extent, is_explained| {
            (it.start, it.end.map(|end| (end, it.is_cut, it.extremes)), is_explained, it.withdrawn)
        };
        let ours = BTreeMap::from_iter(listing.excursions().map(|it| (&it.id, shown(it.extent, it.is_explained))));
        let theirs = at_root.iter().map(|(text, (id, it))| (text, shown(it.extent(*id), it.is_explained)));
        let theirs = BTreeMap::from_iter(theirs);
        ensure!(ours.len() == listing.excursions().count(), "a depot has two excursions under one id");
        if let Some(id) = ours.keys().chain(theirs.keys()).find(|&id| ours.get(id) != theirs.get(id)) {
            bail!("a depot's list is not the roots': {id} is {:?}, not {:?}", ours.get(id), theirs.get(id));
        }
        let (written, logged) = (&site.staff.written, notes_in(site.log())?);
        let is_held =
            |it: &&Promised| site.log().side_files.promised.contains(it) || logged.iter().any(|note| it.is(note));
        for Promised { id, sensor, rule, start, by, words, at, .. } in written.iter().filter(is_held) {
            let is_it = |it: &&Acknowledgement| (&it.by, &it.note) == (by, words);
            // The same words may have been written on another part of the run, when the depot had it in parts. That is another note.
            let is_another = |note: &Acknowledgement| {
                let is_elsewhere =
                    |it: &Promised| it.id != *id && (&it.sensor, &it.rule) == (sensor, rule) && it.is(note);
                note.at != *at && written.iter().any(is_elsewhere)
            };
            let copies = at_root.get(id).map(|it| {
                let all = Vec::from_iter(it.1.notes().filter(is_it));
                let others = BTreeSet::from_iter(all.iter().filter(|it| is_another(it)).map(|it| it.at));
                (all.len() - others.len()).max(all.len().min(1))
            });
            // The roots may have the run under another id, or not at all if it was of readings that have not counted so.
            let is_its_run = |(id, it): &&(ExcursionId, &Excursion)| {
                (name_of(id.sensor), &record.rule(id.rule).name) == (sensor, rule)
                    && (it.start(*id)..it.end.unwrap_or(Time::MAX)).contains(start)
            };
            // If so, they may have this id for the same run under another version of its rule. The depot must agree on which has the note.
            let has_moved = |(other, it): (&String, &(ExcursionId, &Excursion))| {
                let copies = [it.1.notes().filter(is_it).count(), listing.notes_on(other).filter(is_it).count()];
                is_its_run(&it) && it.0.rule != at_root[id].0.rule && copies == [1, 1]
            };
            if copies == Some(0) && !listing.notes_on(id).any(|it| is_it(&it)) && at_root.iter().any(has_moved) {
                continue;
            }
            ensure!(
                copies.is_none_or(|it| it == 1),
                "a depot's note is not at the roots once: on {id}, {copies:?} times"
            );
            let others = Vec::from_iter(at_root.values().filter(is_its_run).filter(|_| copies.is_none()));
            ensure!(
                others.is_empty() || others.iter().any(|it| it.1.notes().any(|it| is_it(&it))),
                "a depot's note is not on its run at the roots: {id}, {others:?}"
            );
            let is_shown =
                || state.audit().any(|it| it.what.contains(sensor) && it.what.ends_with(&format!("for {by}: {words}")));
            ensure!(
                copies.is_some() || !others.is_empty() || is_shown(),
                "a depot's note is nowhere at the roots: on {id}"
            );
            let is_kept = listing.notes_on(id).any(|it| is_it(&it)) || listing.excursions().all(|it| it.id != *id);
            ensure!(is_kept, "a depot has lost a note: on {id}");
        }
        Ok(())
    }
}
