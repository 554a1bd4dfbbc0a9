//! The notes that are made at a depot.
//!
//! Each is [a record of the log](logged), so hubs copy it as they do a reading. It is [sent](sending) until the roots say that they have it. They
//! list a note once however often it comes, so all are simply sent again to roots that have been restored, and from a disk that has been rebuilt.

mod logged;
mod sending;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Now;
use tiertrack_protocol::clock::LogClock;
use tiertrack_protocol::notes::{Acknowledgement, DepotNote, GivenNote, Sight};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::CLOCKS_AGREE;
use tiertrack_query::{Log, Millis, Time};
use xxhash_rust::xxh3::xxh3_64;

use self::logged::Searched;
use self::sending::{Attempt, Reply};
use super::SideFiles;
use super::record::{LocalExcursion, Record};
use crate::Depot;
use crate::numbering::Numbering;

/// Releases 0.4.0 and 0.5.0 kept the notes only here.
const EARLIER_FILE: &str = "notes.json";
const DAMAGED_FILE: &str = "notes.json.damaged";
/// All are saved with the list. This is some 10,000 of a sentence each.
const MOST_BYTES: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum NoteError {
    #[error("{0:.60} is not the id of an excursion at this depot")]
    Unknown(String),
    #[error("{0}")]
    NoRoom(String),
    #[error("cannot save the note: {0}")]
    Disk(#[from] io::Error),
}

/// It stays the same if a note follows its run to another id.
type NoteId = u64;

fn id_of(note: &DepotNote) -> NoteId {
    xxh3_64(&postcard::to_stdvec(note).expect("a note can be serialised"))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Kept {
    #[serde(default)]
    id: NoteId,
    /// It keeps the id that it was written on, wherever it is filed. So every disk sends the same note, whatever its own list shows meanwhile.
    pub note: DepotNote,
    /// That of its record, if it is known to have one on the log's line.
    logged_at: Option<Time>,
    /// The restore id of the roots that have it.
    taken_by: Option<u64>,
    /// The `listed_to` and `sight` with which its words were last given again.
    said_again: Option<(Time, Sight)>,
    /// It was written just after this, by a clock that has yet to be compared with the roots'.
    #[serde(skip)]
    unconfirmed_at: Option<Mono>,
    /// How far ahead of the roots' time its date may be. Until that clock has been compared, it is as far as they were last known to have
    /// got. Only the roots are to allow for it, since the depot's own list went by the same clock.
    #[serde(default)]
    lead: Millis,
}

impl Kept {
    fn new(id: NoteId, note: DepotNote, lead: Millis) -> Kept {
        Kept { id, note, logged_at: None, taken_by: None, said_again: None, unconfirmed_at: None, lead }
    }

    pub fn sights(&self) -> impl Iterator<Item = (Time, Sight)> {
        self.said_again.into_iter().chain([(self.note.listed_to, self.note.sight)])
    }

    /// To the roots with this restore id.
    pub fn is_unsent(&self, roots: u64) -> bool {
        self.taken_by != Some(roots)
    }

    /// By its date. A note may be filed elsewhere later, so none is dropped, even beside one in the same words.
    fn file_in(self, all: &mut ByExcursion, under: String) {
        let own = all.entry(under).or_default();
        let earlier = own.iter().rposition(|it| it.note.acknowledgement.at <= self.note.acknowledgement.at);
        own.insert(earlier.map_or(0, |it| it + 1), self);
    }
}

/// One excursion's notes as the roots list them: without any that repeats an earlier one.
pub(super) fn shown(own: &[Kept]) -> impl Iterator<Item = &Acknowledgement> {
    let repeats = |note: &DepotNote, earlier: &[Kept]| {
        earlier.iter().any(|it| it.note.rule_id == note.rule_id && note.is_copy_of(&it.note.acknowledgement))
    };
    let distinct = own.iter().enumerate().filter(move |&(place, kept)| !repeats(&kept.note, &own[..place]));
    distinct.map(|it| &it.1.note.acknowledgement)
}

/// By the id that each run has now. Each one's are oldest first.
pub(super) type ByExcursion = BTreeMap<String, Vec<Kept>>;

/// What is saved with the list, so that a restart has little to read and nothing to send again.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Book {
    all: Arc<ByExcursion>,
    searched: Searched,
}

/// What the depot's own steps and its notes leave for each other.
#[derive(Default)]
pub(crate) struct NoteMail {
    /// The bundles that are on their way, by the ids of their messages.
    replies: BTreeMap<u64, Option<Reply>>,
    /// The records of notes that are off the log's line.
    offered: BTreeSet<Box<str>>,
    last_logged_at: Option<Time>,
}

#[derive(Default)]
pub(super) struct Notes {
    book: Book,
    /// In the present session.
    attempts: BTreeMap<NoteId, Attempt>,
    is_unsaved: bool,
    has_earlier_file: bool,
    /// When it was last tended, if the roots' time had yet to be heard.
    alone_at: Option<Mono>,
}

impl Notes {
    pub fn open(book: Book, files: &mut dyn SideFiles) -> io::Result<Notes> {
        let mut notes = Notes { book, ..Notes::default() };
        let Some(bytes) = files.read(EARLIER_FILE)? else { return Ok(notes) };
        match serde_json::from_slice::<ByExcursion>(&bytes) {
            Ok(earlier) => {
                let known = BTreeSet::from_iter(notes.book.all.values().flatten().map(|it| it.id));
                let earlier = earlier.into_values().flatten().map(|kept| Kept { id: id_of(&kept.note), ..kept });
                for kept in earlier.filter(|it| !known.contains(&it.id)) {
                    Arc::make_mut(&mut notes.book.all).entry(kept.note.excursion.clone()).or_default().push(kept);
                }
                notes.has_earlier_file = true;
            }
            Err(error) => {
                tracing::error!(%error, "an earlier release's notes are damaged, and are set aside as {DAMAGED_FILE}");
                notes.has_earlier_file = files.replace(DAMAGED_FILE, &bytes).is_ok();
            }
        }
        notes.is_unsaved = true;
        Ok(notes)
    }

    pub fn all(&self) -> Arc<ByExcursion> {
        self.book.all.clone()
    }

    pub fn is_unsaved(&self) -> bool {
        self.is_unsaved
    }

    pub fn for_saving(&mut self) -> &Book {
        self.is_unsaved = false;
        &self.book
    }

    /// Call once they have been saved.
    pub fn drop_earlier_file(&mut self, files: &mut dyn SideFiles) {
        self.has_earlier_file = self.has_earlier_file && files.remove(EARLIER_FILE).is_err();
    }

    /// Returns the first as it is kept, if that is a repeat, and whether any is new. Room is made from the oldest excursions whose notes the roots have.
    pub fn add(
        &mut self,
        notes: Vec<DepotNote>,
        (given, roots_time): (&GivenNote, Time),
    ) -> Result<(Option<Acknowledgement>, bool), NoteError> {
        let (mut all, mut repeats) = (ByExcursion::clone(&self.book.all), Vec::new());
        for note in notes {
            let own = all.entry(note.excursion.clone()).or_default();
            // One that was written on another id may yet be filed elsewhere, so it cannot stand for this.
            let is_copied = |it: &DepotNote| it.excursion == note.excursion && given.is_copy_of(&it.acknowledgement);
            let copied = own.iter().rposition(|kept| is_copied(&kept.note));
            if let Some(limit) = note.acknowledgement.lacks_room(shown(own)).filter(|_| copied.is_none()) {
                return Err(NoteError::NoRoom(format!("excursion {} already has {limit}", note.excursion)));
            }
            let repeat = copied.map(|place| own[place].note.acknowledgement.clone());
            let lead = self.alone_at.map_or(0, |_| (given.at - roots_time).max(0));
            match copied {
                Some(place) => own[place].said_again = Some((note.listed_to, note.sight)),
                None => own.push(Kept { unconfirmed_at: self.alone_at, ..Kept::new(id_of(&note), note, lead) }),
            }
            repeats.push(repeat);
        }
        let is_news = repeats.contains(&None);
        if is_news {
            let size = |own: &Vec<Kept>| own.iter().map(|kept| kept.note.size()).sum::<usize>();
            let mut excess = all.values().map(size).sum::<usize>().saturating_sub(MOST_BYTES);
            all.retain(|_, own| {
                let stays = own.iter().any(|kept| kept.taken_by.is_none()) || excess == 0;
                excess = excess.saturating_sub(if stays { 0 } else { size(own) });
                stays
            });
            if excess > 0 {
                return Err(NoteError::NoRoom("this depot can keep no more notes until its uplink is back".into()));
            }
        }
        self.book.all = all.into();
        Ok((repeats.into_iter().next().flatten(), is_news))
    }

    /// Undoes an [`add`](Notes::add) that no disk has.
    pub fn go_back_to(&mut self, all: Arc<ByExcursion>) {
        self.book.all = all;
    }

    pub fn tend<L: Log>(&mut self, depot: &mut Depot<L>, now: Now, record: &Record) {
        self.confirm_dates(depot.clock, now.mono);
        self.take_replies(depot, now.mono);
        if let Err(error) = self.search(depot) {
            depot.note_failure(&error, "cannot read the log for notes");
        }
        self.log_unsent(depot, now);
        self.send(depot, now.mono, record);
    }

    /// Files each note under the id that its run has now. An old id may go to the same run under another version of its rule.
    /// Call only with a list that is whole, and with the runs that are shown beside that until their readings count.
    pub fn follow_runs(&mut self, record: &Record, provisional: &[&LocalExcursion], numbering: &Numbering) {
        if self.book.all.is_empty() {
            return;
        }
        let listed = record.rules_by_id();
        let place_of = |note: &DepotNote, under: &str| {
            let is_listed = note.rule_id.is_some() && listed.get(&*note.excursion) == note.rule_id.as_ref();
            match is_listed || provisional.iter().any(|it| it.id == note.excursion) {
                true => (note.excursion != under).then(|| note.excursion.clone()),
                false => record.other_id_for(note, under, numbering).map(String::from),
            }
        };
        let filed = self.book.all.iter().flat_map(|(under, own)| own.iter().map(move |kept| (under, kept)));
        let ids = BTreeMap::from_iter(filed.filter_map(|(under, it)| Some((it.id, place_of(&it.note, under)?))));
        if ids.is_empty() {
            return;
        }
        let (all, mut moved) = (Arc::make_mut(&mut self.book.all), Vec::new());
        all.retain(|_, own| {
            moved.extend(own.extract_if(.., |kept| ids.contains_key(&kept.id)));
            !own.is_empty()
        });
        for kept in moved {
            let under = ids[&kept.id].clone();
            self.attempts.remove(&kept.id);
            kept.file_in(all, under);
        }
        self.is_unsaved = true;
    }

    /// Once the roots' time has been heard, works out when the notes since this start were really written.
    fn confirm_dates(&mut self, clock: LogClock, mono: Mono) {
        let was_alone = self.alone_at.is_some();
        self.alone_at = clock.alone_since().map(|_| mono);
        if !was_alone || self.alone_at.is_some() {
            return;
        }
        for kept in Arc::make_mut(&mut self.book.all).values_mut().flatten() {
            if let Some(written_at) = kept.unconfirmed_at.take().and_then(|mono| clock.roots_time(mono)) {
                let lead = kept.note.acknowledgement.at - written_at;
                (kept.lead, self.is_unsaved) = (if lead > CLOCKS_AGREE.as_millis() { lead } else { 0 }, true);
            }
        }
    }
}
