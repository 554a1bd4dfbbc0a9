//! The notes that people write on excursions, at a root or at a depot.
//!
//! A note may arrive any number of times, by any way, with others' notes in between, and is listed once. It is known by its author and
//! its words, unless it says when its author last saw the list. One who has seen their own note there, and writes it again, means another.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Millis, RuleId, Time};

use crate::END_OF_TIME;
use crate::relay::Parcel;
use crate::timing::CLOCKS_AGREE;

/// In characters.
pub const LONGEST_NOTE: usize = 1000;
/// On one excursion. That is under a megabyte.
const MOST_NOTES: usize = 200;
/// So no one token can leave the others without room.
const MOST_NOTES_A_TOKEN: usize = MOST_NOTES / 2;
/// In bytes. No id, and no name of a sensor, rule or token, is as long.
const LONGEST_NAME: usize = 1024;
/// The notes that a depot sends together take up to this, and then travel even while the budget has nothing to spare. It is about 25 in the same
/// words, or the longest in ASCII. Their signature takes nearly as much again.
pub const BUNDLE_BYTES: usize = 1200;
/// What a note's times take.
const TIMES_BYTES: usize = 24;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Acknowledgement {
    /// The name of the token that was used.
    pub by: String,
    pub at: i64,
    pub note: String,
}

impl Acknowledgement {
    pub fn check_words(note: &str) -> Result<(), String> {
        match note.trim().is_empty() || note.chars().count() > LONGEST_NOTE {
            true => Err(format!("say in `note` what was done, in up to {LONGEST_NOTE} characters")),
            false => Ok(()),
        }
    }

    pub fn repeats(&self, other: &Acknowledgement) -> bool {
        (&self.by, &self.note) == (&other.by, &other.note)
    }

    /// Why an excursion that has these notes has no room for this one.
    pub fn lacks_room<'a>(&self, notes: impl Iterator<Item = &'a Acknowledgement>) -> Option<String> {
        let (by, authors) = (&self.by, Vec::from_iter(notes.map(|it| &it.by)));
        if authors.iter().filter(|&&author| author == by).count() >= MOST_NOTES_A_TOKEN {
            return Some(format!("{MOST_NOTES_A_TOKEN} notes from {by}, which is the most from one token"));
        }
        (authors.len() >= MOST_NOTES).then(|| format!("{MOST_NOTES} notes, which is the most"))
    }
}

/// A note as its author gives it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GivenNote {
    pub by: String,
    pub at: Time,
    pub note: String,
    /// When the list was current that they wrote it from. It answers nothing that has happened since.
    pub seen_at: Option<Time>,
}

impl GivenNote {
    pub fn as_listed(&self) -> Acknowledgement {
        Acknowledgement { by: self.by.clone(), at: self.at, note: self.note.clone() }
    }

    /// Whether it has a `seen_at` that can be true.
    pub fn is_dated_by_author(&self) -> bool {
        self.seen_at.is_some_and(|seen_at| seen_at <= self.at + CLOCKS_AGREE)
    }

    /// Whether it may be that note sent again.
    pub fn is_copy_of(&self, listed: &Acknowledgement) -> bool {
        let has_seen_it = self.is_dated_by_author() && self.seen_at > Some(listed.at + CLOCKS_AGREE);
        (&self.by, &self.note) == (&listed.by, &listed.note) && !has_seen_it
    }

    /// The time that it is judged by.
    pub fn counts_at(&self) -> Time {
        self.seen_at.map_or(self.at, |seen_at| seen_at.max(0).min(self.at))
    }
}

/// How a depot showed an excursion to a note's author. The roots may never see it so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sight {
    /// The longest before the note's date that this may have been. It is rounded up to be odd if its author said when that was, and even
    /// if not, since a type that is in the history can gain no field.
    pub age: Millis,
    /// Or as less than late readings had shown it to be by the time that the note was sent.
    pub was_explained: bool,
    pub was_over: bool,
}

impl Sight {
    pub fn age_of(given: &GivenNote) -> Millis {
        (given.at - given.counts_at()) | Millis::from(given.is_dated_by_author())
    }

    fn is_dated_by_author(self) -> bool {
        self.age % 2 == 1
    }

    /// For a note whose date, `at`, may be ahead by `lead`.
    #[must_use]
    pub fn allowing_for(self, lead: Millis, at: Time) -> Sight {
        let age = self.age.saturating_add(lead).min(at);
        Sight { age: age + (age - self.age).rem_euclid(2), ..self }
    }
}

/// A note that was made at a depot. It names its excursion in two ways, since the roots may have listed that run under another id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepotNote {
    pub excursion: String,
    pub sensor: String,
    pub rule: String,
    /// What the excursion spanned when the note was made.
    pub from: Time,
    pub to: Time,
    /// The log time that the depot had listed up to.
    pub listed_to: Time,
    pub acknowledgement: Acknowledgement,
    #[serde(default)]
    pub sight: Sight,
    /// Which version of `rule` that excursion is under. The roots may have its id for the same run under another.
    pub rule_id: Option<RuleId>,
}

impl DepotNote {
    fn names(&self) -> [&str; 4] {
        [&self.excursion, &self.sensor, &self.rule, &self.acknowledgement.by]
    }

    /// Whether it may be that note sent again. If its author said when they saw the list, its depot has told it from its copies.
    pub fn is_copy_of(&self, listed: &Acknowledgement) -> bool {
        listed.repeats(&self.acknowledgement)
            && (!self.sight.is_dated_by_author() || listed.at == self.acknowledgement.at)
    }

    /// In bytes, roughly.
    pub fn size(&self) -> usize {
        self.names().iter().map(|name| name.len()).sum::<usize>() + self.acknowledgement.note.len() + TIMES_BYTES
    }

    pub fn is_sound(&self) -> bool {
        self.names().iter().all(|name| name.len() <= LONGEST_NAME)
            && [self.from, self.to, self.acknowledgement.at, self.sight.age]
                .iter()
                .all(|time| (0..END_OF_TIME).contains(time))
            && Acknowledgement::check_words(&self.acknowledgement.note).is_ok()
    }
}

/// In bytes, roughly. The wire deflates them, so a text that they share counts once. The very longest note fills a message.
pub fn size_together(notes: &[DepotNote]) -> usize {
    let texts = notes.iter().flat_map(|it| it.names().into_iter().chain([&*it.acknowledgement.note]));
    let bytes = HashSet::<&str>::from_iter(texts).into_iter().map(str::len).sum::<usize>();
    (bytes + notes.len() * TIMES_BYTES).min(Parcel::MOST_BYTES)
}

/// One that is longer than a bundle goes alone.
pub fn can_go_together(notes: &[DepotNote]) -> bool {
    notes.len() == 1 || (!notes.is_empty() && size_together(notes) <= BUNDLE_BYTES)
}
