//! Answers, built and serialised once for everyone who wants them at about the same time.
//!
//! A [`Frame`] is the answers at one moment. It serves every reader who asked before its barrier began,
//! so sharing it never shows anything older than a root has already served. Screens ask on a common
//! beat and so share frames, and each is sent the change from the last frame that *it* took. One that
//! reads slowly just skips frames: nothing queues for it, and nobody waits for it. A frame holds only
//! the queries that somebody has lately asked for, so a few rows of a large fleet cost little.
//!
//! Frames and their JSON are held on [leases](super::memory), so slow readers cannot keep many of them alive.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tiertrack_protocol::answers::{Answers, Row, Source};
use tiertrack_root::{Selection, SelectionError, State};
use tokio::sync::{Mutex, OnceCell};

use super::change::{Change, Names};
use super::events::{Coding, Piece};
use super::handle::blocking;
use super::memory::{Evicted, Lease, Pool};
use super::{Root, Sure};
use crate::http::ApiError;

const BEAT: Duration = Duration::from_millis(200);
/// Screens skip up to this many beats when frames are slow to build, so that a root short of CPU spends it on its hubs.
const MOST_SKIPPED_BEATS: u32 = 9;
/// Threads that may serialise at once: the current windows, and past ones.
const CURRENT_WRITERS: usize = 4;
const PAST_WRITERS: usize = 2;
/// How long a query stays in frames after it was last asked for.
const INTEREST: Duration = Duration::from_millis(500);
/// Bytes for frames of the current windows, and their JSON. A frame takes about 3 MB at Coldway, and screens that keep up
/// share one.
const CURRENT_BUDGET: usize = 256 << 20;
/// Bytes for past windows and other large replies. They are kept apart so that no amount of them ends or delays a screen's stream.
const PAST_BUDGET: usize = 128 << 20;
/// A stream of past windows makes all of its rows five times a second. A snapshot may have far more.
const MOST_STREAMED_ROWS: usize = 100_000;

pub(super) struct Feed {
    started: Instant,
    frames: AtomicU64,
    /// How long the last frame of the current windows took to build.
    build_time: parking_lot::Mutex<Duration>,
    /// The newest proof that any reader has brought. A frame is built under it, and so serves the whole crowd that waited.
    surest: parking_lot::Mutex<Sure>,
    /// Held while a frame of the current windows is built.
    latest: Arc<Mutex<Latest>>,
    /// Held while a frame of other windows is built.
    history: Arc<Mutex<()>>,
    pub current: Arc<Pool>,
    pub past: Arc<Pool>,
}

impl Default for Feed {
    fn default() -> Self {
        let (frames, build_time, latest, history) = Default::default();
        let started = Instant::now();
        let surest = Sure { asked: started }.into();
        let [current, past] = [(CURRENT_BUDGET, CURRENT_WRITERS), (PAST_BUDGET, PAST_WRITERS)]
            .map(|(budget, writers)| Arc::new(Pool::new(budget, writers)));
        Self { started, frames, build_time, surest, latest, history, current, past }
    }
}

#[derive(Default)]
struct Latest {
    frame: Option<Arc<Frame>>,
    /// What the frame was built for.
    names: Names,
    /// When each name, or with `None` every query, was last asked for. Each request drops those past [`INTEREST`].
    asked: BTreeMap<Option<String>, Instant>,
}

impl Latest {
    /// Notes a request, and returns the frame if that will do for it.
    fn ask(&mut self, queries: Option<&[String]>, since: Instant) -> Option<Arc<Frame>> {
        let now = Instant::now();
        self.asked.retain(|_, at| now - *at < INTEREST);
        match queries {
            Some(names) => self.asked.extend(names.iter().map(|name| (Some(name.clone()), now))),
            None => self.asked.extend([(None, now)]),
        }
        let has_all = |names: &[String]| names.iter().all(|name| self.names.contains(name));
        self.frame
            .clone()
            .filter(|frame| frame.asked >= since && (self.names.is_empty() || queries.is_some_and(has_all)))
    }

    fn renew(&mut self, root: &Root, sure: Sure) -> Result<Arc<Frame>, SelectionError> {
        let names: Option<Names> = self.asked.keys().cloned().collect();
        let started = Instant::now();
        // A stream outlives the queries that it names.
        let frame = root.build(sure, &root.feed.current, usize::MAX, |state| {
            let known =
                |names: &Names| names.iter().filter(|name| state.catalog().query(name).is_some()).cloned().collect();
            Selection { queries: names.as_ref().map(known), ..Selection::default() }
        })?;
        *root.feed.build_time.lock() = started.elapsed();
        (self.frame, self.names) = (Some(frame.clone()), names.unwrap_or_default());
        Ok(frame)
    }
}

/// What a screen remembers of the last frame that it took.
#[derive(Clone)]
pub(super) struct Seen {
    frame: u64,
    pub answers: Lease<Answers>,
}

/// The frame that a change starts from, and the queries that it is for.
type Edition = (Option<u64>, Names);

/// Each is made once. There is at most one for each reader of the frame.
type Cache<K, T> = parking_lot::Mutex<HashMap<K, Arc<OnceCell<Result<T, Evicted>>>>>;

pub(super) struct Frame {
    pub seen: Seen,
    pub asked: Instant,
    pool: Arc<Pool>,
    snapshots: Cache<Names, Lease<Vec<u8>>>,
    events: Cache<(Edition, Coding), Arc<Piece>>,
}

impl Feed {
    /// When screens next ask.
    pub fn next_beat(&self) -> Instant {
        let skipped = (2 * self.build_time.lock().as_nanos() / BEAT.as_nanos()) as u32;
        let (now, stride) = (Instant::now(), BEAT * (1 + skipped.min(MOST_SKIPPED_BEATS)));
        now + stride - Duration::from_nanos(((now - self.started).as_nanos() % stride.as_nanos()) as u64)
    }

    fn note(&self, sure: Sure) {
        let mut surest = self.surest.lock();
        surest.asked = surest.asked.max(sure.asked);
    }

    /// The whole frame's JSON.
    pub async fn json(&self, frame: &Frame, names: &Names) -> Result<Lease<Vec<u8>>, Evicted> {
        let cell = frame.snapshots.lock().entry(names.clone()).or_default().clone();
        cell.get_or_init(|| self.write(frame, None, names, Pool::keep_bytes)).await.clone()
    }

    /// The frame as an event: whole, or as a change from `since`.
    pub async fn event(
        &self,
        frame: &Frame,
        since: Option<&Seen>,
        names: &Names,
        coding: Coding,
    ) -> Result<Arc<Piece>, Evicted> {
        let edition = (since.map(|since| since.frame), names.clone());
        let cell = frame.events.lock().entry((edition, coding)).or_default().clone();
        let name = if since.is_some() { "change" } else { "snapshot" };
        let wrap = move |pool: &Pool, json: Vec<u8>| Arc::new(Piece::new(name, &json, coding, pool));
        cell.get_or_init(|| self.write(frame, since, names, wrap)).await.clone()
    }

    async fn write<T: Send + 'static>(
        &self,
        frame: &Frame,
        since: Option<&Seen>,
        names: &Names,
        wrap: impl FnOnce(&Pool, Vec<u8>) -> T + Send + 'static,
    ) -> Result<T, Evicted> {
        let (old, new, names) = (since.map(|since| since.answers.clone()), frame.seen.answers.clone(), names.clone());
        let pool = frame.pool.clone();
        frame
            .pool
            .in_turn(move || {
                let (old, new) = (old.map(|old| old.get()).transpose()?, new.get()?);
                let change = Change::between(old.as_deref(), &new, &names);
                Ok(wrap(&pool, serde_json::to_vec(&change).expect("answers can be serialised")))
            })
            .await
    }
}

pub(super) fn refusal(error: SelectionError) -> ApiError {
    match error {
        SelectionError::UnknownQuery(_) => ApiError::not_found(error),
        SelectionError::TooManyRows(_) => ApiError::bad_request(error),
        SelectionError::UnknownLeader => ApiError::unavailable(error),
    }
}

/// Roughly the bytes that these take. Groups' labels are shared with the state.
fn size_of_answers(answers: &Answers) -> usize {
    // A name and a time in a map.
    const ENTRY: usize = 80;
    let source = |source: &Source| size_of::<Source>() + ENTRY * (1 + source.silent.len());
    let row = |row: &Row| size_of::<Row>() + ENTRY * (row.coverage.len() + row.lacks.len());
    let rows = answers.answers.iter().flat_map(|answer| &answer.rows);
    answers.sources.iter().chain(&answers.retired).map(source).chain(rows.map(row)).sum()
}

impl Root {
    /// Answers no older than any that a root had served at `since`, which is no later than `sure.asked`.
    /// They may hold more queries than were selected.
    pub(super) async fn frame(
        &self,
        selection: &Selection,
        since: Instant,
        sure: Sure,
    ) -> Result<Arc<Frame>, ApiError> {
        let (root, selection) = (self.clone(), selection.clone());
        // Each lock moves to its thread, so a client that hangs up cannot start a second build beside its first.
        let built = if selection.from.is_none() && selection.to.is_none() {
            self.feed.note(sure);
            let mut latest = self.feed.latest.clone().lock_owned().await;
            if let Some(frame) = latest.ask(selection.queries.as_deref(), since) {
                return Ok(frame);
            }
            let sure = *self.feed.surest.lock();
            blocking(move || {
                latest.renew(&root, sure).or_else(|error| {
                    if error == SelectionError::UnknownLeader {
                        return Err(error);
                    }
                    // What others have asked for must not make this request too large.
                    latest.asked.clear();
                    latest.ask(selection.queries.as_deref(), since);
                    latest.renew(&root, sure)
                })
            })
            .await
        } else {
            let turn = self.feed.history.clone().lock_owned().await;
            blocking(move || {
                let _turn = turn;
                root.build(sure, &root.feed.past, MOST_STREAMED_ROWS, |_| selection)
            })
            .await
        };
        built.map_err(refusal)
    }

    /// The current answers, shared with whoever else is reading them.
    pub(super) async fn answers(&self, sure: Sure) -> Result<Lease<Answers>, ApiError> {
        Ok(self.frame(&Selection::default(), sure.asked, sure).await?.seen.answers.clone())
    }

    fn build(
        &self,
        sure: Sure,
        pool: &Arc<Pool>,
        most_rows: usize,
        select: impl FnOnce(&State) -> Selection,
    ) -> Result<Arc<Frame>, SelectionError> {
        let snapshot =
            self.group.read(|state| state.0.read_for_answer(&select(&state.0), self.time(), &self.leader_clocks()))?;
        if snapshot.rows() > most_rows {
            return Err(SelectionError::TooManyRows(most_rows));
        }
        let answers = snapshot.answers();
        let size = size_of_answers(&answers);
        let seen = Seen { frame: self.feed.frames.fetch_add(1, Ordering::Relaxed), answers: pool.keep(answers, size) };
        let (snapshots, events) = Default::default();
        Ok(Arc::new(Frame { seen, asked: sure.asked, pool: pool.clone(), snapshots, events }))
    }
}
