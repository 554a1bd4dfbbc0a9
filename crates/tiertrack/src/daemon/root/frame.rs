//! The answers at one moment, and the JSON that is made of them.
//!
//! A reply has two parts: its sources, and then its rows. Each is written once for all the readers who want the same of it, so
//! screens of different queries still share their sources, which in a large fleet are nearly all of the bytes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use serde::Serialize;
use tiertrack_protocol::answers::{Answer, Answers, Row, Source, Summary};
use tiertrack_root::{ReadSnapshot, Sources};
use tokio::sync::OnceCell;

use super::change::{Change, Names};
use super::events::{Coding, Piece};
use super::memory::{Evicted, Lease, Pool};

pub(super) struct Shown {
    pub sources: Sources,
    pub answers: Vec<Answer>,
}

/// What a screen remembers of the last frame that it took.
#[derive(Clone)]
pub(super) struct Seen {
    frame: u64,
    pub shown: Lease<Shown>,
}

/// What a reader wants of a frame.
#[derive(Clone)]
pub(super) struct Edition {
    pub queries: Names,
    pub detail: SourceDetail,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SourceDetail {
    pub has_sources: bool,
    pub has_summary: bool,
    pub most_silent: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Format {
    Json,
    Event(Coding),
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Part {
    Head(SourceDetail),
    Rows(Names),
}

/// A part, and the frame that its change starts from.
type PartKey = (Part, Format, Option<u64>);
type Written = Arc<OnceCell<Result<Arc<Piece>, Evicted>>>;

pub(super) struct Frame {
    pub seen: Seen,
    pub asked: Instant,
    pool: Arc<Pool>,
    /// There are at most two for each reader of the frame.
    parts: parking_lot::Mutex<HashMap<PartKey, Written>>,
}

/// The fields that come before `answers`.
#[derive(Serialize)]
struct Head {
    version: u64,
    time: i64,
    /// This and the summary are always complete.
    throttled: Vec<String>,
    spacing: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    summary: Option<Summary>,
    sources: Vec<Source>,
    /// Depots that have left `sources`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    retired: Vec<Source>,
}

impl Frame {
    pub fn new(number: u64, snapshot: &ReadSnapshot, asked: Instant, pool: &Arc<Pool>) -> Frame {
        let shown = Shown { sources: snapshot.sources().kept(), answers: snapshot.all_rows() };
        let size = shown.sources.size() + size_of_rows(&shown.answers);
        let seen = Seen { frame: number, shown: pool.keep(shown, size) };
        Frame { seen, asked, pool: pool.clone(), parts: Default::default() }
    }

    /// The whole frame, or its change from `since`.
    pub async fn write(
        &self,
        since: Option<&Seen>,
        edition: &Edition,
        format: Format,
    ) -> Result<[Arc<Piece>; 2], Evicted> {
        let Edition { queries, detail } = edition.clone();
        let head = self.part(since, Part::Head(detail), format);
        Ok(tokio::try_join!(head, self.part(since, Part::Rows(queries), format))?.into())
    }

    async fn part(&self, since: Option<&Seen>, part: Part, format: Format) -> Result<Arc<Piece>, Evicted> {
        let cell = self.parts.lock().entry((part.clone(), format, since.map(|it| it.frame))).or_default().clone();
        let (old, new, pool) = (since.map(|it| it.shown.clone()), self.seen.shown.clone(), self.pool.clone());
        let write = move || {
            let text = part.text(old.map(|old| old.get()).transpose()?.as_deref(), &*new.get()?, format);
            let coding = if let Format::Event(coding) = format { coding } else { Coding::Plain };
            Ok(Arc::new(Piece::new(text, coding, &pool)))
        };
        cell.get_or_init(|| self.pool.in_turn(write)).await.clone()
    }
}

impl SourceDetail {
    /// Writes a reply's first fields, and leaves it open.
    pub fn write(self, text: &mut Vec<u8>, old: Option<&Sources>, new: &Sources) {
        let (old, new) =
            (old.map(|old| old.with_most_silent(self.most_silent)), new.with_most_silent(self.most_silent));
        let Answers { version, time, throttled, spacing, sources, retired, .. } = match old {
            _ if !self.has_sources => new.none(),
            Some(old) => new.changed_since(&old),
            None => new.all(),
        };
        let head = Head {
            version,
            time,
            throttled,
            spacing,
            summary: self.has_summary.then(|| new.summary()),
            sources,
            retired,
        };
        serde_json::to_writer(&mut *text, &head).expect("sources can be serialised");
        text.pop();
    }
}

impl Part {
    /// Each is written as an object, and the two are joined by a comma in place of their inner braces.
    fn text(&self, old: Option<&Shown>, new: &Shown, format: Format) -> Vec<u8> {
        let (opening, closing) = match (format, old) {
            (Format::Json, _) => ("", ""),
            (_, None) => ("event: snapshot\ndata: ", "\n\n"),
            (_, Some(_)) => ("event: change\ndata: ", "\n\n"),
        };
        match self {
            Part::Head(detail) => {
                let mut text = Vec::from(opening);
                detail.write(&mut text, old.map(|old| &old.sources), &new.sources);
                text
            }
            Part::Rows(names) => {
                let change = Change::between(old.map_or(&[], |old| &old.answers), &new.answers, names);
                let mut text = serde_json::to_vec(&change).expect("answers can be serialised");
                text[0] = b',';
                text.extend(closing.bytes());
                text
            }
        }
    }
}

/// Roughly the bytes that these take. Groups' labels are shared with the state.
fn size_of_rows(answers: &[Answer]) -> usize {
    // A name and a time in a map.
    const ENTRY: usize = 80;
    let row = |row: &Row| size_of::<Row>() + ENTRY * (row.coverage.len() + row.lacks.len());
    answers.iter().flat_map(|answer| &answer.rows).map(row).sum()
}
