//! The notes that are made at a depot.
//!
//! Each is on disk before its author is answered, and is sent until the roots say that they have it. They list a note once however often
//! it comes, so all are simply sent again to roots that have been restored.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Conn;
use tiertrack_protocol::clock::LogClock;
use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::notes::{Acknowledgement, DepotNote, GivenNote, Sight};
use tiertrack_protocol::relay::{Body, Outcome, Relayed};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{CLOCKS_AGREE, RELAY_TIMEOUT};
use tiertrack_query::{Log, Millis, RuleId, Time};

use super::SideFiles;
use super::record::Record;
use crate::Depot;

/// It is JSON, since nothing else has what it holds and so every release must read it.
const FILE: &str = "notes.json";
const DAMAGED_FILE: &str = "notes.json.damaged";
/// All are written again for each new one. This is some 10,000 of a sentence each.
const MOST_BYTES: usize = 1 << 20;
const MOST_ON_THE_WAY: usize = 16;
/// The wait after the roots have said that they do not list a note's excursion yet. It doubles each time, up to about an hour.
const FIRST_RETRY: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u32 = 11;
/// One that its hub could not pass on has cost the roots nothing.
const MOST_UNHEARD_DOUBLINGS: u32 = 3;

#[derive(Debug, thiserror::Error)]
pub enum NoteError {
    #[error("{0:.60} is not the id of an excursion at this depot")]
    Unknown(String),
    #[error("{0}")]
    NoRoom(String),
    #[error("cannot save the note: {0}")]
    Disk(#[from] io::Error),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Kept {
    pub note: DepotNote,
    /// The restore id of the roots that have it.
    pub taken_by: Option<u64>,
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
    pub fn sights(&self) -> impl Iterator<Item = (Time, Sight)> {
        self.said_again.into_iter().chain([(self.note.listed_to, self.note.sight)])
    }
}

/// Each one's are oldest first.
pub(super) type ByExcursion = BTreeMap<String, Vec<Kept>>;

struct Attempt {
    /// The id of its message, until that is answered.
    awaited: Option<u64>,
    again_at: Mono,
    failures: u32,
    /// The end of the log at the first attempt. A rebase logs an excursion's readings again, and perhaps later than it was listed.
    logged_to: Time,
}

pub(super) struct Notes {
    all: Arc<ByExcursion>,
    /// By excursion and place, in the present session.
    attempts: BTreeMap<(String, usize), Attempt>,
    is_unsaved: bool,
    /// When it was last tended, if the roots' time had yet to be heard.
    alone_at: Option<Mono>,
}

impl Notes {
    pub fn open(files: &mut dyn SideFiles) -> io::Result<Notes> {
        let bytes = files.read(FILE)?;
        let all = bytes.as_deref().map(serde_json::from_slice).transpose().unwrap_or_else(|error| {
            tracing::error!(%error, "the notes are damaged, and are set aside as {DAMAGED_FILE}");
            files.replace(DAMAGED_FILE, bytes.as_deref().unwrap_or_default()).ok();
            None
        });
        Ok(Notes { all: all.unwrap_or_default(), attempts: BTreeMap::new(), is_unsaved: false, alone_at: None })
    }

    pub fn all(&self) -> Arc<ByExcursion> {
        self.all.clone()
    }

    /// Returns the first as it is kept, if that is a repeat. Room is made from the oldest excursions whose notes the roots have.
    pub fn add(
        &mut self,
        notes: Vec<DepotNote>,
        (given, roots_time): (&GivenNote, Time),
        files: &mut dyn SideFiles,
    ) -> Result<Option<Acknowledgement>, NoteError> {
        let (mut all, mut repeats) = (ByExcursion::clone(&self.all), Vec::new());
        for note in notes {
            let own = all.entry(note.excursion.clone()).or_default();
            let copied = own.iter().rposition(|kept| given.is_copy_of(&kept.note.acknowledgement));
            let earlier = own.iter().map(|kept| &kept.note.acknowledgement);
            if let Some(limit) = note.acknowledgement.lacks_room(earlier).filter(|_| copied.is_none()) {
                return Err(NoteError::NoRoom(format!("excursion {} already has {limit}", note.excursion)));
            }
            let repeat = copied.map(|place| own[place].note.acknowledgement.clone());
            let lead = self.alone_at.map_or(0, |_| (given.at - roots_time).max(0));
            match copied {
                Some(place) => own[place].said_again = Some((note.listed_to, note.sight)),
                None => own.push(Kept { note, taken_by: None, said_again: None, unconfirmed_at: self.alone_at, lead }),
            }
            repeats.push(repeat);
        }
        if repeats.contains(&None) {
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
            save(&all, files)?;
            self.attempts.retain(|(id, _), _| all.contains_key(id));
        } else {
            // Failing this, the siren only sounds again after a restart.
            save(&all, files).ok();
        }
        self.all = all.into();
        Ok(repeats.into_iter().next().flatten())
    }

    /// Has notes follow their runs to the ids that the roots gave those. An old id may yet go to the same run under a later rule.
    pub fn rename(&mut self, mut ids: Vec<(String, RuleId, String)>) {
        ids.retain(|(old, rule, _)| {
            self.all.get(old).is_some_and(|own| own.iter().any(|it| it.note.rule_id == Some(*rule)))
        });
        for (old, rule, id) in ids {
            let all = Arc::make_mut(&mut self.all);
            let (moved, others): (Vec<_>, _) =
                all.remove(&old).into_iter().flatten().partition(|it| it.note.rule_id == Some(rule));
            self.attempts.retain(|key, _| key.0 != old);
            all.extend((!others.is_empty()).then_some((old, others)));
            let own = all.entry(id.clone()).or_default();
            for kept in moved {
                if !own
                    .iter()
                    .any(|it| it.note.rule_id == kept.note.rule_id && kept.note.is_copy_of(&it.note.acknowledgement))
                {
                    own.push(Kept { note: DepotNote { excursion: id.clone(), ..kept.note }, ..kept });
                }
            }
            self.is_unsaved = true;
        }
    }

    /// Once the roots' time has been heard, works out when the notes since this start were really written.
    fn confirm_dates(&mut self, clock: LogClock, mono: Mono) {
        let was_alone = self.alone_at.is_some();
        self.alone_at = clock.alone_since().map(|_| mono);
        if !was_alone || self.alone_at.is_some() {
            return;
        }
        for kept in Arc::make_mut(&mut self.all).values_mut().flatten() {
            if let Some(written_at) = kept.unconfirmed_at.take().and_then(|mono| clock.roots_time(mono)) {
                let lead = kept.note.acknowledgement.at - written_at;
                (kept.lead, self.is_unsaved) = (if lead > CLOCKS_AGREE.as_millis() { lead } else { 0 }, true);
            }
        }
    }

    /// Takes the roots' replies, and sends what is due.
    pub fn send<L: Log>(&mut self, depot: &mut Depot<L>, (mono, record): (Mono, &Record), files: &mut dyn SideFiles) {
        self.confirm_dates(depot.clock, mono);
        let (roots, replies) = (depot.roots_for_notes(), std::mem::take(&mut depot.note_replies));
        let mut is_changed = std::mem::take(&mut self.is_unsaved);
        for ((id, place), attempt) in &mut self.attempts {
            let Some(&(by, outcome)) = attempt.awaited.and_then(|id| replies.get(&id)?.as_ref()) else { continue };
            attempt.failures =
                attempt.failures.min(if outcome.is_some() { MOST_DOUBLINGS } else { MOST_UNHEARD_DOUBLINGS });
            (attempt.awaited, attempt.again_at) = (None, mono + (1 << attempt.failures) * FIRST_RETRY);
            if let Some(own) =
                Arc::make_mut(&mut self.all).get_mut(id).filter(|_| outcome.is_some_and(|it| it != Outcome::Unknown))
            {
                (own[*place].taken_by, is_changed) = (Some(by), true);
            }
        }
        // Failing this, they are only sent once more.
        is_changed.then(|| save(&self.all, files).ok());
        let is_current = depot.session.as_ref().is_none_or(|session| session.is_current());
        let Some(conn) = depot.link_for_notes().filter(|_| is_current) else { return self.attempts.clear() };
        self.attempts.retain(|(id, place), _| self.all[id][*place].taken_by != Some(roots));
        let awaited = self.attempts.values().filter(|it| mono < it.again_at).filter_map(|it| it.awaited);
        depot.note_replies.extend(awaited.map(|id| (id, None)));
        let all = self.all.values().flat_map(|own| own.iter().enumerate());
        for (place, kept) in all.filter(|(_, kept)| kept.taken_by != Some(roots)) {
            let key = (kept.note.excursion.clone(), place);
            let earlier = self.attempts.get(&key);
            // One excursion's go one at a time, so that the roots list them in the order in which they were made.
            let is_next = place == 0 || self.all[&key.0][place - 1].taken_by == Some(roots);
            if is_next && earlier.is_none_or(|it| it.again_at <= mono) && depot.note_replies.len() < MOST_ON_THE_WAY {
                let (id, failures) =
                    (depot.next_relay_id(), earlier.map_or(0, |it| (it.failures + 1).min(MOST_DOUBLINGS)));
                depot.note_replies.insert(id, None);
                let logged_to = earlier.map(|it| it.logged_to).or(depot.log.last_time()).unwrap_or(0);
                let age = (kept.note.sight.age + kept.lead).min(kept.note.acknowledgement.at);
                let listed = record.all().find(|it| it.id == kept.note.excursion);
                let is_outdated = listed.is_some_and(|it| it.was_renewed_since(kept.note.listed_to, kept.note.sight));
                let sight =
                    Sight { age, was_explained: kept.note.sight.was_explained || is_outdated, ..kept.note.sight };
                let note = DepotNote { listed_to: kept.note.listed_to.max(logged_to), sight, ..kept.note.clone() };
                let message = DepotToHub::Relayed(
                    Relayed { peer: 0, id, body: Body::Note(note.into()) }.signed_by(&*depot.notary),
                );
                depot.parents.send(mono, conn, message, &mut depot.out);
                self.attempts
                    .insert(key, Attempt { awaited: Some(id), again_at: mono + RELAY_TIMEOUT, failures, logged_to });
            }
        }
    }
}

fn save(all: &ByExcursion, files: &mut dyn SideFiles) -> io::Result<()> {
    files.replace(FILE, &serde_json::to_vec(all)?)
}

impl<L: Log> Depot<L> {
    /// A retired depot has no session once its readings have counted, and needs none for its notes.
    fn link_for_notes(&self) -> Option<Conn> {
        self.session.as_ref().map(|it| it.conn).or(self.farewell.map(|it| it.0).filter(|&it| self.parents.has(it)))
    }

    /// The restore id of the roots that must have them.
    pub(super) fn roots_for_notes(&self) -> u64 {
        let is_retired = self.session.is_none() && self.config().is_some_and(|it| it.is_retired());
        self.farewell.filter(|_| is_retired).map_or(self.restore_id(), |it| it.1)
    }

    /// Keeps a message for [`Notes::send`], and says so, if it is the reply to a note.
    pub(crate) fn hear_of_note(&mut self, conn: Conn, message: &Relayed) -> bool {
        let (Body::Reply(runs), true) = (&message.body, self.link_for_notes() == Some(conn)) else { return false };
        let reply = (self.roots_for_notes(), runs.first().map(|run| run.0));
        self.note_replies.get_mut(&message.id).map(|awaited| *awaited = Some(reply)).is_some()
    }
}
