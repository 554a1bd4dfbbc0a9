//! A depot's own list of its excursions, for the people and the siren beside it. It needs no uplink.
//!
//! The roots own the list, and its ids. A depot has a copy, which it carries on by following its log, so that it is never behind a
//! reading. Whenever that could give anything but what the roots will list, it [compares](comparing) the two and takes theirs. Reports
//! take nothing from it. It is saved so that a restart has little to read, and needs no uplink.

mod comparing;
mod listing;
mod notes;
mod record;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Now;
use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::notes::{Acknowledgement, DepotNote, GivenNote, Sight};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::STALE_AFTER;
use tiertrack_query::{Floor, Follower, Log, Millis, News, RuleId, SensorNo, Stage, Time, Tip, is_gone};
use xxhash_rust::xxh3::xxh3_64;

use self::comparing::Comparing;
pub use self::listing::Listing;
pub use self::notes::NoteError;
pub(crate) use self::notes::NoteMail;
use self::notes::{Book, Notes};
pub use self::record::LocalExcursion;
use self::record::Record;
use super::Depot;

/// How often to [tend](LocalExcursions::tend) the list. With a delivery, that is within the 2 s that a siren is promised.
pub const FOLLOW_EVERY: Duration = Duration::from_millis(500);
/// A list that is made afresh goes back this far. A day of 40 sensors at a reading a second takes about a second to read.
const LOOK_BACK: Millis = 86_400_000;
/// The readings of one slice, which takes some 20 ms.
const SLICE: u64 = 100_000;
/// It is saved after this much log time, or this many readings, so that a restart is up to date in a few slices.
const SAVE_AFTER: (Millis, u64) = (3_600_000, 3 * SLICE);
/// A list of another format is made afresh. Raise this whenever [`Progress`] or [`Book`] changes. The notes are then those that the log still has.
const FORMAT: u8 = 7;
const LIST_FILE: &str = "excursions";

/// Small files beside the log.
pub trait SideFiles {
    /// `None` if there is none.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>>;

    /// Atomically and durably.
    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()>;

    /// It need not be there.
    fn remove(&mut self, name: &str) -> io::Result<()>;
}

/// The list, as of a place in the log.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    record: Arc<Record>,
    /// A log time, and the [`readings_digest`] there. `None` until it has begun.
    place: Option<(Time, u64)>,
    /// Those that it has all the events of.
    rules: BTreeSet<RuleId>,
    /// Restored roots may give a rule's id to another, which this tells apart.
    rules_since: BTreeMap<RuleId, Option<Time>>,
    broke_at: Time,
    /// The end of the log's last gap when it began, or last looked back. What that held may add to the list, if it is fetched.
    began_after: Time,
    /// A run reaches back to that.
    lacks_a_beginning: bool,
    /// The last that it knew of. After a restart, it is all that dates a note until the roots are heard again.
    roots_time: Time,
}

/// Tells one log's readings from another's. A mark would not do, since news of the catalog is logged at the first log time that is not sealed,
/// which the list may have passed. So are readings that are offered. The tip shows no more late ones at a log time that has some, so the
/// records of that time are counted while it is the last with readings.
fn readings_digest(log: &dyn Log, tip: &Tip) -> u64 {
    let in_order = tip.last.iter().flatten().map(|it| it.logged_at).max();
    let late = tip.facts.late.values().max().filter(|&&late| Some(late) >= in_order);
    let records = late.and_then(|&late| Some(log.tip_at(late).ok()?.mark.count));
    let readings = (tip.readings(), &tip.last, &tip.facts.late, records);
    xxh3_64(&postcard::to_stdvec(&readings).expect("a tip can be serialised"))
}

pub struct LocalExcursions {
    name: Arc<str>,
    progress: Progress,
    follower: Option<Follower>,
    ahead_of_clock: Arc<[LocalExcursion]>,
    awaiting_a_reading: Arc<[LocalExcursion]>,
    /// The last that was whole and up to date.
    listing: Option<Listing>,
    notes: Notes,
    comparing: Comparing,
    /// When the depot last had a session, or told its hubs what it has without one.
    unplaced_since: Option<Mono>,
    /// The log time and the rules that were last saved, and the readings that have been read since.
    saved: (Time, BTreeSet<RuleId>, u64),
}

impl LocalExcursions {
    /// For the depot of this `name`.
    pub fn open(name: &str, files: &mut dyn SideFiles) -> io::Result<LocalExcursions> {
        let read = |bytes: Vec<u8>| {
            let (rest, sum) = bytes.split_last_chunk()?;
            postcard::from_bytes(rest.strip_prefix(&[FORMAT])?).ok().filter(|_| xxh3_64(rest).to_le_bytes() == *sum)
        };
        let (progress, book): (Progress, Book) = files.read(LIST_FILE)?.and_then(read).unwrap_or_default();
        let saved = (progress.place.map_or(-1, |it| it.0), progress.rules.clone(), 0);
        Ok(LocalExcursions {
            name: name.into(),
            progress,
            follower: None,
            ahead_of_clock: Arc::default(),
            awaiting_a_reading: Arc::default(),
            listing: None,
            notes: Notes::open(book, files)?,
            comparing: Comparing::default(),
            unplaced_since: None,
            saved,
        })
    }

    /// `None` until the depot has its rules' names, and its log has been read. A list that is not whole could silence a siren.
    pub fn listing(&self) -> Option<&Listing> {
        self.listing.as_ref()
    }

    /// Does one slice of work, and returns whether there is more. A step of the depot must follow, which sends any notes.
    pub fn tend<L: Log>(&mut self, depot: &mut Depot<L>, now: Now, files: &mut dyn SideFiles) -> io::Result<bool> {
        self.progress.roots_time = depot.clock.roots_time(now.mono).unwrap_or(self.progress.roots_time);
        self.notes.tend(depot, now, &self.progress.record);
        if self.notes.is_unsaved() {
            // Failing this, they are only sent once more.
            self.save(files).ok();
        }
        let has_more = self.follow(depot, now)?;
        if !has_more && let Some(follower) = &self.follower {
            // A siren must not wait for a disk that fails to give those.
            if depot.follow_pending().is_ok() {
                self.ahead_of_clock = self.progress.record.ahead_of_clock((&self.name, depot), follower, now).into();
            }
            self.awaiting_a_reading = self.progress.record.awaiting_a_reading((&self.name, depot), follower).into();
            self.show(depot);
            self.fetch_beginnings(depot, now);
            self.tell_of_unlisted(depot, now);
            self.save_if_due(files);
        }
        Ok(has_more)
    }

    /// Adds a note to all of these, or to none, and returns it as the first of them keeps it. It is on disk by then.
    pub fn acknowledge<L: Log>(
        &mut self,
        (depot, now): (&mut Depot<L>, Now),
        ids: &[String],
        given: &GivenNote,
        files: &mut dyn SideFiles,
    ) -> Result<Acknowledgement, NoteError> {
        let note_for = |id: &String| {
            let listing = self.listing.as_ref()?;
            let it = listing.excursions().find(|it| it.id == *id)?;
            let listed_to = self.progress.place.map_or(it.listed_at, |place| place.0);
            // A reading may be dated ahead.
            let newest = depot.numbering.relabels.newest(it.sensor, &depot.log.tip().last).map(|it| it.time);
            // One that is yet to be confirmed will be so under the rule that is in force.
            let in_force = || {
                let layout = &depot.numbering.layout;
                let rules = layout.monitors.iter().filter(|it| it.terms.ended.is_none()).map(|it| it.rule);
                rules.filter(|&rule| layout.site.rule(rule).is_some_and(|own| own.name == it.rule.name)).max()
            };
            Some(DepotNote {
                excursion: id.clone(),
                sensor: listing.name_of(it.sensor).to_owned(),
                rule: it.rule.name.clone(),
                rule_id: listing.rule_of(id).or_else(in_force),
                from: it.extent.start,
                to: it.extent.end.unwrap_or(given.at.max(newest.unwrap_or(0)).max(it.extent.start)),
                listed_to,
                acknowledgement: given.as_listed(),
                sight: it.sight(listed_to, Sight::age_of(given)),
            })
        };
        let notes = ids.iter().map(|id| note_for(id).ok_or_else(|| NoteError::Unknown(id.clone())));
        let (notes, before) = (notes.collect::<Result<_, _>>()?, self.notes.all());
        let (kept, is_news) = self.notes.add(notes, (given, self.progress.roots_time))?;
        // A depot whose log can take nothing yet must still let someone answer its siren.
        let is_logged = self.notes.log_unsent(depot, now);
        if let Err(error) = self.save(files)
            && is_news
            && !is_logged
        {
            self.notes.go_back_to(before);
            return Err(error.into());
        }
        self.listing.iter_mut().for_each(|listing| listing.notes = self.notes.all());
        Ok(kept.unwrap_or_else(|| given.as_listed()))
    }

    fn follow<L: Log>(&mut self, depot: &mut Depot<L>, now: Now) -> io::Result<bool> {
        let (log, layout) = (&depot.log, &depot.numbering.layout);
        // A config of an earlier release has no names.
        let has_names = layout.monitors.iter().all(|monitor| layout.site.rule(monitor.rule).is_some());
        if !depot.is_admitted() {
            // A list without a log is what is left of another disk, whose sensors may have had other numbers.
            (self.progress.record, self.progress.place) = Default::default();
        }
        if !depot.is_admitted() || !has_names || depot.is_rebasing() {
            self.follower = None;
            return Ok(false);
        }
        // Another batch may yet share the present log time.
        let past = if depot.clock.is_set() { depot.clock.at(now) - 1 } else { -1 };
        let to = past.max(log.last_time().map_or(-1, |last| last - Time::from(depot.sealed < last)));
        let floor = Floor { logged_at: log.tip().facts.broke.map_or(-1, |it| it.logged_at), time: -1 };
        let last_gap = log.gaps().last().map_or(-1, |gap| gap.to);
        let (earliest, progress) = (last_gap.max(floor.logged_at).max(to - LOOK_BACK), &mut self.progress);
        let since = BTreeMap::from_iter(layout.monitors.iter().map(|it| (it.rule, it.terms.since)));
        let are_same = since.iter().all(|(rule, since)| progress.rules_since.get(rule).is_none_or(|old| old == since));
        (progress.place, progress.rules_since) = (progress.place.filter(|_| are_same), since);
        let is_on_line = |&(time, digest): &(Time, u64)| {
            let is_filled = last_gap.max(to - 2 * LOOK_BACK) < progress.began_after;
            (last_gap <= time && !is_filled && progress.broke_at == floor.logged_at)
                && log.tip_at(time).is_ok_and(|tip| readings_digest(log, &tip) == digest)
        };
        self.comparing.note_changes(depot, to);
        let mut follower = match (self.follower.take(), progress.place.filter(is_on_line)) {
            (Some(follower), Some(_)) if follower.is_of(layout) => follower,
            (old, Some((time, _))) => {
                let mut follower = Follower::at(log, (layout, &progress.rules), floor, (earliest, time), old.as_ref())?;
                progress.record.open().for_each(|(sensor, rule, _)| follower.expect_end(rule, sensor));
                follower
            }
            (_, None) => {
                Arc::make_mut(&mut progress.record).go_back_to(earliest);
                (progress.place, progress.broke_at, progress.began_after) = (None, floor.logged_at, last_gap);
                progress.lacks_a_beginning = false;
                self.comparing.doubt_all(to);
                Follower::at(log, (layout, &BTreeSet::new()), floor, (earliest, to.max(earliest)), None)?
            }
        };
        let (events, read) = follower.advance(log, to, SLICE)?;
        if follower.take_met_gap() && last_gap > floor.logged_at {
            (progress.began_after, progress.lacks_a_beginning) = (last_gap, true);
        }
        let (time, rules) = (follower.time(), follower.rules());
        let tip = log.tip_at(time)?;
        let digest = readings_digest(log, &tip);
        let has_more = time < to || follower.has_newcomers();
        for news in News::of(events) {
            let event = *news.first();
            if depot.numbering.is_belated(&depot.log, &depot.log.tip().facts, &event) || event.stage == Stage::History {
                self.comparing.await_event(depot.numbering.relabels.stay(&event.sensor)[0], event.at);
            }
            let is_of_new_rule = !progress.rules.contains(&event.rule);
            let record = Arc::make_mut(&mut progress.record);
            let is_news = match &news {
                News::Event(_) => record.take((&self.name, depot), event, is_of_new_rule),
                News::Spells(_, spells) => record.take_spells((&self.name, depot), event, spells),
                News::Restatement(told) => record.restate((&self.name, depot), told, is_of_new_rule),
            };
            if is_news {
                self.comparing.note_event(depot.numbering.relabels.stay(&event.sensor)[0], event);
            }
        }
        // Readings under a retired number may begin a run that the log does not tell from the one before.
        for (no, _) in (0..=SensorNo::MAX).zip(&*layout.sensors).filter(|it| read > 0 && it.1.retired.is_some()) {
            let last = tip.last_of(no).map(|it| it.logged_at).filter(|&at| Some(at) > progress.place.map(|it| it.0));
            if let Some(at) = last.filter(|&at| depot.retired_at(no).is_some_and(|retired_at| retired_at < at)) {
                self.comparing.await_event(depot.numbering.relabels.stay(&no)[0], at);
            }
        }
        if !has_more {
            Record::review(&mut progress.record, (&self.name, depot), (time, &tip), depot.date(now));
            if let Some((roots, ahead)) = self.comparing.tend(depot, now.mono, (&progress.record, time))
                && Record::adopt(&mut progress.record, (&self.name, depot), &roots, &ahead)
            {
                Record::review(&mut progress.record, (&self.name, depot), (time, &tip), depot.date(now));
                progress.record.open().for_each(|(sensor, rule, _)| follower.expect_end(rule, sensor));
                // The log would not give that again, so it is saved at once.
                self.saved.2 = SAVE_AFTER.1;
            }
        }
        (progress.place, progress.rules, self.follower) = (Some((time, digest)), rules, Some(follower));
        self.saved.2 += read;
        Ok(has_more)
    }

    /// Call once the list is whole and up to date.
    fn show<L: Log>(&mut self, depot: &Depot<L>) {
        let mut listing = Listing::of(self, depot);
        if let Some(new) = listing.as_mut().filter(|new| self.listing.as_ref().is_none_or(|old| !old.is_same(new))) {
            let provisional = Vec::from_iter(self.ahead_of_clock.iter().chain(&*self.awaiting_a_reading));
            self.notes.follow_runs(&self.progress.record, &provisional, &depot.numbering);
            new.notes = self.notes.all();
        }
        self.listing = listing;
    }

    /// With no session, or one that holds, nothing else reads the log. So only this list knows what has happened since.
    fn tell_of_unlisted<L: Log>(&mut self, depot: &mut Depot<L>, now: Now) {
        let newest = || self.progress.record.all().filter_map(LocalExcursion::pages_from).max();
        if let Some(session) = &mut depot.session
            && let Some(word) = session.word_of_unlisted(newest)
        {
            depot.parents.send(now.mono, session.conn, word, &mut depot.out);
        }
        let since = self.unplaced_since.filter(|_| depot.session.is_none() && !depot.is_retired());
        let is_due = since.is_some_and(|at| now.mono - at >= STALE_AFTER);
        if let Some(at) = is_due.then(newest).flatten().filter(|&at| at > depot.confirmed) {
            for conn in depot.parents.open() {
                depot.parents.send(now.mono, conn, DepotToHub::Unlisted(at), &mut depot.out);
            }
        }
        self.unplaced_since = since.filter(|_| !is_due).or(Some(now.mono));
    }

    /// A rebuilt disk has only the end of its log. An open run's id needs the start of that run, and an explanation that of a spell.
    fn fetch_beginnings<L: Log>(&self, depot: &mut Depot<L>, now: Now) {
        let (numbering, log, time) = (&depot.numbering, &depot.log, depot.clock.at(now));
        if log.gaps().last().is_none_or(|gap| gap.to < time - 2 * LOOK_BACK || gap.to <= self.progress.broke_at) {
            return;
        }
        let begins_at_gap = |it: &LocalExcursion| {
            let before = log.reading_before(numbering.relabels.stay(&it.sensor), it.extent.start, time);
            before.is_err_and(|error| is_gone(&error))
        };
        let for_runs = self.progress.record.all().filter(|it| it.extent.end.is_none()).any(begins_at_gap);
        let for_spells = numbering.layout.site.unless.iter().map(|unless| 2 * unless.reach()).max();
        if let Some(length) = for_runs.then_some(2 * LOOK_BACK).or(for_spells) {
            depot.fetch_log(now, time - length, time);
        }
        // What there is of a run may be shorter than its rule's `for`, and the siren must not wait for that again.
        if self.progress.lacks_a_beginning {
            depot.fetch_even_if_expired(self.progress.began_after, self.progress.began_after);
        }
    }

    fn save_if_due(&mut self, files: &mut dyn SideFiles) {
        let (time, rules) = (self.progress.place.map_or(-1, |it| it.0), &self.progress.rules);
        if (0..SAVE_AFTER.0).contains(&(time - self.saved.0)) && *rules == self.saved.1 && self.saved.2 < SAVE_AFTER.1 {
            return;
        }
        self.saved = (time, rules.clone(), 0);
        self.save(files).ok();
    }

    fn save(&mut self, files: &mut dyn SideFiles) -> io::Result<()> {
        let saved = (&self.progress, self.notes.for_saving());
        let mut bytes = postcard::to_extend(&saved, vec![FORMAT]).expect("a list can be serialised");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        files
            .replace(LIST_FILE, &bytes)
            .inspect_err(|error| tracing::warn!(%error, "cannot save the list of excursions"))?;
        self.notes.drop_earlier_file(files);
        Ok(())
    }
}
