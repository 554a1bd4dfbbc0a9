//! A snapshot of past windows, written out as the client reads it.
//!
//! The ledger's pages are packed and shared, so a [`ReadSnapshot`] of millions of rows is small. Only one part of it at a time
//! is turned into rows and JSON.

mod sheet;

use std::io;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tiertrack_protocol::answers::Answer;
use tiertrack_root::{Position, ReadSnapshot, Selection};

use self::sheet::Sheet;
use super::Root;
use super::feed::refusal;
use super::frame::{Edition, SourceDetail};
use super::memory::Evicted;
use crate::http::ApiError;

/// About 3 MB of JSON.
const ROWS_A_PART: usize = 20_000;

/// How much of a snapshot's JSON has been written.
#[derive(Default)]
struct Progress {
    has_begun: bool,
    position: Position,
    /// The query whose list of rows is open.
    open: Option<u32>,
    /// If CSV is wanted instead.
    sheet: Option<Sheet>,
}

impl Progress {
    /// The next part, and whether it is the last.
    fn write(&mut self, snapshot: &ReadSnapshot, detail: SourceDetail) -> (Vec<u8>, bool) {
        let (mut json, is_first) = (Vec::new(), !std::mem::replace(&mut self.has_begun, true));
        let answers = snapshot.next_rows(&mut self.position, ROWS_A_PART);
        let is_last = answers.is_empty();
        match &self.sheet {
            Some(sheet) => return (sheet.write(is_first, &answers), is_last),
            None if is_first => {
                detail.write(&mut json, None, snapshot.sources());
                json.extend(br#","answers":["#);
            }
            None => {}
        }
        for mut answer in answers {
            let rows = std::mem::take(&mut answer.rows);
            let mut is_first = self.open != Some(answer.id);
            if is_first {
                json.extend(self.open.replace(answer.id).map_or(&b""[..], |_| b"]},"));
                begin::<Answer>(&mut json, &answer);
            }
            for row in rows {
                json.extend((!std::mem::take(&mut is_first)).then_some(b','));
                serde_json::to_writer(&mut json, &row).expect("a row can be serialised");
            }
        }
        if is_last {
            json.extend(b"]}".repeat(if self.open.is_some() { 2 } else { 1 }));
        }
        (json, is_last)
    }
}

/// Writes an object whose last field is an empty list, and leaves both open.
fn begin<T: Serialize>(json: &mut Vec<u8>, object: &T) {
    serde_json::to_writer(&mut *json, object).expect("answers can be serialised");
    assert!(json.ends_with(b"[]}"), "the list must be the object's last field");
    json.truncate(json.len() - b"]}".len());
}

impl Root {
    /// The JSON or CSV of one consistent snapshot.
    pub(super) async fn history(
        &self,
        selection: Selection,
        Edition { detail, .. }: Edition,
        as_csv: bool,
    ) -> Result<impl Stream<Item = io::Result<Bytes>> + Send + use<>, ApiError> {
        let root = self.clone();
        let look = move || {
            let snapshot = root.group.read(|state| root.read_for_answer(&state.0, &selection))?;
            let size = snapshot.size();
            let sheet = as_csv.then(|| Sheet::new(snapshot.queries()));
            Ok((root.feed.past.keep(snapshot, size), Progress { sheet, ..Progress::default() }))
        };
        let (snapshot, progress) = self.feed.past.in_turn(look).await.map_err(refusal)?;
        let parts = stream::try_unfold(Some((self.clone(), snapshot, progress)), move |reply| async move {
            let Some((root, snapshot, mut progress)) = reply else { return Ok(None) };
            let feed = root.feed.clone();
            let write = move || {
                let (json, is_last) = progress.write(&*snapshot.get()?, detail);
                Ok::<_, Evicted>(Some((
                    root.feed.past.keep_bytes(json),
                    (!is_last).then_some((root, snapshot, progress)),
                )))
            };
            feed.past.in_turn(write).await.map_err(io::Error::other)
        });
        Ok(parts.map(|part| part.map(|json| json.slices())).try_flatten())
    }
}
