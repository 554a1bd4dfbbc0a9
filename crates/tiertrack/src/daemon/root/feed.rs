//! Frames, built once for everyone who wants them at about the same time.
//!
//! A [`Frame`] serves every reader who asked before its barrier began, so sharing it never shows anything older than a root has
//! already served. Screens ask on a common beat and so share frames, and each is sent the change from the last frame that *it*
//! took. One that reads slowly just skips frames: nothing queues for it, and nobody waits for it. A frame holds only the queries
//! that somebody has lately asked for, so a few rows of a large fleet cost little.
//!
//! A view of a few depots has frames of its own, which read nothing of the other depots. So does a token that is limited to some sensors.
//!
//! Frames and their JSON are held on [leases](super::memory), so slow readers cannot keep many of them alive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tiertrack_protocol::Selector;
use tiertrack_root::{Scope, Selection, SelectionError, State};
use tokio::sync::Mutex;

use super::change::Names;
use super::frame::{Frame, Shown};
use super::handle::blocking;
use super::memory::{Lease, Pool};
use super::{Root, Sure};
use crate::http::ApiError;

/// Connections, beside those that any node takes. Each may hold 64 kB.
pub(super) const MOST_SCREENS: usize = 7000;
const BEAT: Duration = Duration::from_millis(200);
/// A depot reports at most every two seconds, and there may be thousands of these views.
const DEPOT_BEAT: Duration = Duration::from_secs(1);
/// Screens skip up to this many beats when frames are slow to build, so that a root short of CPU spends it on its hubs.
const MOST_SKIPPED_BEATS: u32 = 9;
/// Threads that may serialise at once: the current windows, past ones, and views of depots.
const CURRENT_WRITERS: usize = 4;
const PAST_WRITERS: usize = 2;
const DEPOT_WRITERS: usize = 4;
/// How long a query stays in frames after it was last asked for.
const INTEREST: Duration = Duration::from_millis(500);
/// Bytes for frames of the current windows, and their JSON. A frame takes about 3 MB at Coldway, and screens that keep up
/// share one.
const CURRENT_BUDGET: usize = 256 << 20;
/// Bytes for past windows and other large replies, and for views of depots. They are kept apart so that no amount of them ends or
/// delays a screen's stream.
const PAST_BUDGET: usize = 128 << 20;
const DEPOT_BUDGET: usize = 128 << 20;
/// A frame that is not shared makes all of its rows for one reader, again and again. A snapshot of past windows may have far more.
const MOST_UNSHARED_ROWS: usize = 100_000;

pub(super) struct Feed {
    started: Instant,
    frames: AtomicU64,
    /// The newest proof that any reader has brought. A frame is built under it, and so serves the whole crowd that waited.
    surest: parking_lot::Mutex<Sure>,
    /// When the last screen began to make sure, and what came of that.
    last_check: Mutex<Option<(Instant, Result<Sure, ApiError>)>>,
    /// Those who name their queries do not wait for those who want them all.
    named: Crowd,
    everything: Crowd,
    /// Held while a frame of other windows is built.
    history: Arc<Mutex<()>>,
    pub current: Arc<Pool>,
    pub past: Arc<Pool>,
    of_depots: Arc<Pool>,
    /// All of one version of the catalog.
    pub scopes: parking_lot::Mutex<BTreeMap<Selector, Arc<Scope>>>,
}

impl Default for Feed {
    fn default() -> Self {
        let (frames, last_check, named, everything, history, scopes) = Default::default();
        let started = Instant::now();
        let surest = Sure { asked: started }.into();
        let [current, past, of_depots] =
            [(CURRENT_BUDGET, CURRENT_WRITERS), (PAST_BUDGET, PAST_WRITERS), (DEPOT_BUDGET, DEPOT_WRITERS)]
                .map(|(budget, writers)| Arc::new(Pool::new(budget, writers)));
        Self { started, frames, surest, last_check, named, everything, history, current, past, of_depots, scopes }
    }
}

/// Readers who share frames.
#[derive(Default)]
struct Crowd {
    /// Held while a frame is built.
    latest: Arc<Mutex<Latest>>,
    /// How long the last one took.
    build_time: parking_lot::Mutex<Duration>,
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
        let has_all =
            self.names.as_ref().is_none_or(|had| queries.is_some_and(|it| it.iter().all(|name| had.contains(name))));
        self.frame.clone().filter(|frame| frame.asked >= since && has_all)
    }

    fn renew(&mut self, root: &Root, sure: Sure) -> Result<Arc<Frame>, SelectionError> {
        let names: Names = self.asked.keys().cloned().collect();
        // A stream outlives the queries that it names.
        let frame = root.build(sure, &root.feed.current, usize::MAX, |state| Selection {
            queries: names.as_ref().map(|names| known(state, names)),
            ..Selection::default()
        })?;
        (self.frame, self.names) = (Some(frame.clone()), names);
        Ok(frame)
    }
}

fn known<'a>(state: &State, names: impl IntoIterator<Item = &'a String>) -> Vec<String> {
    names.into_iter().filter(|name| state.catalog().query(name).is_some()).cloned().collect()
}

impl Feed {
    fn crowd(&self, selection: &Selection) -> &Crowd {
        if selection.queries.is_some() { &self.named } else { &self.everything }
    }

    /// When a screen of this selection next asks. It is always on a beat, so that screens share their barriers.
    pub fn next_beat(&self, selection: &Selection) -> Instant {
        let next_multiple = |after: Instant, stride: Duration| {
            after + stride - Duration::from_nanos(((after - self.started).as_nanos() % stride.as_nanos()) as u64)
        };
        if selection.is_narrow() {
            return next_multiple(Instant::now() + DEPOT_BEAT - BEAT, BEAT);
        }
        let skipped = (2 * self.crowd(selection).build_time.lock().as_nanos() / BEAT.as_nanos()) as u32;
        next_multiple(Instant::now(), BEAT * (1 + skipped.min(MOST_SKIPPED_BEATS)))
    }

    fn note(&self, sure: Sure) {
        let mut surest = self.surest.lock();
        surest.asked = surest.asked.max(sure.asked);
    }
}

pub(super) fn refusal(error: SelectionError) -> ApiError {
    match error {
        SelectionError::UnknownQuery(_) | SelectionError::UnknownDepot(_) => ApiError::not_found(error),
        SelectionError::TooManyRows(_) => ApiError::bad_request(error),
        SelectionError::UnknownLeader => ApiError::unavailable(error),
    }
}

impl Root {
    /// [`Root::be_sure`], once for all the screens of the beat that fell `at`.
    pub(super) async fn be_sure_at_beat(&self, at: Instant) -> Result<Sure, ApiError> {
        let mut last = self.feed.last_check.lock().await;
        if let Some((_, outcome)) = last.as_ref().filter(|(began, _)| *began >= at) {
            return outcome.clone();
        }
        let began = Instant::now();
        last.insert((began, self.be_sure().await)).1.clone()
    }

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
        let built = if selection.from.is_some() || selection.to.is_some() {
            let turn = self.feed.history.clone().lock_owned().await;
            blocking(move || {
                let _turn = turn;
                root.build(sure, &root.feed.past, MOST_UNSHARED_ROWS, |_| selection)
            })
            .await
        } else if selection.is_narrow() {
            let select =
                move |state: &State| Selection { queries: selection.queries.map(|it| known(state, &it)), ..selection };
            self.feed
                .of_depots
                .in_turn(move || root.build(sure, &root.feed.of_depots, MOST_UNSHARED_ROWS, select))
                .await
        } else {
            self.feed.note(sure);
            let mut latest = self.feed.crowd(&selection).latest.clone().lock_owned().await;
            if let Some(frame) = latest.ask(selection.queries.as_deref(), since) {
                return Ok(frame);
            }
            let sure = *self.feed.surest.lock();
            blocking(move || {
                let started = Instant::now();
                let frame = latest.renew(&root, sure).or_else(|error| {
                    if error == SelectionError::UnknownLeader {
                        return Err(error);
                    }
                    // What others have asked for must not make this request too large.
                    latest.asked.clear();
                    latest.ask(selection.queries.as_deref(), since);
                    latest.renew(&root, sure)
                })?;
                *root.feed.crowd(&selection).build_time.lock() = started.elapsed();
                Ok(frame)
            })
            .await
        };
        built.map_err(refusal)
    }

    /// The current answers, shared with whoever else is reading them.
    pub(super) async fn answers(&self, sure: Sure) -> Result<Lease<Shown>, ApiError> {
        Ok(self.frame(&Selection::default(), sure.asked, sure).await?.seen.shown.clone())
    }

    fn build(
        &self,
        sure: Sure,
        pool: &Arc<Pool>,
        most_rows: usize,
        select: impl FnOnce(&State) -> Selection,
    ) -> Result<Arc<Frame>, SelectionError> {
        let snapshot = self.group.read(|state| self.read_for_answer(&state.0, &select(&state.0)))?;
        if snapshot.rows() > most_rows {
            return Err(SelectionError::TooManyRows(most_rows));
        }
        Ok(Arc::new(Frame::new(self.feed.frames.fetch_add(1, Ordering::Relaxed), &snapshot, sure.asked, pool)))
    }
}
