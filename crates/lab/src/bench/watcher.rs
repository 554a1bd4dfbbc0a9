//! Reads the roots as operators would: a stream from each, a snapshot from one after another, and a last long look.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use futures_util::TryStreamExt;
use reqwest::Method;
use tokio::io::AsyncBufReadExt;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::client::{Api, Nodes, Role};
use super::clock::{Stopwatch, now};
use super::edits::{self, Editor};
use super::evidence::Evidence;
use super::excursions::Lister;
use tiertrack_check::api::{Frame, Source};
use tiertrack_check::observer::{Client, Event};
use tiertrack_check::record::{Form, Watched};
use tiertrack_check::{Ms, Observer};

const STREAM: &str = "/api/v1/answers/stream";
const POLL_EVERY: Ms = 2000;
const REDIAL: Duration = Duration::from_millis(100);
/// A stream that says nothing for this long is dialled again.
const QUIET: Duration = Duration::from_secs(10);
/// Answers waiting for the observer. When it is full the readers wait, which shows as lag and never hides any.
const BACKLOG: usize = 256;
/// How long the last readings may take to be covered, and how long if hubs are throttled.
const CLOSE_WITHIN: Ms = 10_000;
pub const CLOSE_THROTTLED_WITHIN: Ms = 60_000;
/// An excursion that ended in an outage is to page within this long of the return.
const CLOSE_OWING_WITHIN: Ms = 600_000;
const HOUR: Ms = 3_600_000;

#[derive(clap::Args, Clone, Copy)]
pub struct Screens {
    /// Open this many more streams of answers, one of which is never read.
    #[arg(long, default_value_t = 0)]
    screens: usize,
    // With 200 screens it took the root from 0.64 of a core to 0.29. Off so that the bench shows the worse case. Turn
    // it on to model browsers. See journal/serving-answers.md.
    /// Those streams accept gzip, as a browser's do.
    #[arg(long, requires = "screens")]
    gzip: bool,
}

pub struct Watcher {
    pub(super) roots: Vec<Api>,
    pub(super) clock: Stopwatch,
    /// Streams are dialled again at each change of the queries, so that each reads one known set of them.
    pub(super) queries_changed: watch::Sender<()>,
    /// The queries to ask for. None means all of them.
    pub(super) only: Option<watch::Sender<BTreeSet<String>>>,
    /// How many have begun.
    pub(super) epochs: AtomicUsize,
    events: mpsc::Sender<Event>,
    clients: AtomicU64,
    stream_bytes: AtomicU64,
}

/// Watches until the closing snapshot, which is taken after `load_done`. That gives each depot's last
/// `logged_at`, where it is known. Asks for the queries in `only`, if any.
pub async fn watch(
    (mut observer, mut lister): (Observer, Lister),
    only: &[String],
    nodes: &Nodes,
    editor: Editor,
    screens: Screens,
    start: Ms,
    load_done: impl Future<Output = BTreeMap<String, Ms>>,
) -> Result<Evidence> {
    let (plan, clock, queries) = (editor.plan.clone(), Stopwatch::new(start), observer.names());
    observer.begin(start, start + plan.length());
    let (events, mut inbox) = mpsc::channel(BACKLOG);
    let observing = tokio::task::spawn_blocking(move || -> Result<Watched> {
        while let Some(event) = inbox.blocking_recv() {
            observer.observe(event)?;
        }
        Ok(observer.finish())
    });
    let queries_changed = watch::Sender::new(());
    let (names, roots) = nodes.of(Role::Root).map(|root| nodes.api(root)).unzip();
    let only = (!only.is_empty()).then(|| watch::Sender::new(only.iter().cloned().collect()));
    let watcher = Arc::new(Watcher {
        roots,
        clock,
        queries_changed,
        only,
        epochs: 0.into(),
        events,
        clients: 0.into(),
        stream_bytes: 0.into(),
    });

    let mut tasks = JoinSet::new();
    for root in 0..watcher.roots.len() {
        tasks.spawn(watcher.clone().follow(root));
    }
    for screen in 0..screens.screens {
        tasks.spawn(watcher.clone().screen(screen, screens.gzip));
    }
    tasks.spawn(watcher.clone().poll());
    if plan.no_vault {
        tasks.spawn(super::epochs::accept_each(watcher.clone()));
    }
    let (made, edits) = std::sync::mpsc::channel();
    tasks.spawn(editor.run(watcher.clone(), queries, made));
    let last_logged = tokio::select! {
        last_logged = load_done => last_logged,
        () = lister.follow(&watcher) => BTreeMap::new(),
    };
    let stream_rate =
        watcher.stream_bytes.load(Relaxed) as f64 * 1000.0 / plan.length() as f64 / watcher.roots.len() as f64;
    watcher.close(&last_logged).await;
    let excursions = lister.close(&watcher).await;
    tasks.shutdown().await;
    drop(watcher);
    let (watched, edits) = (Some(Watched { excursions, ..observing.await?? }), edits.try_iter().collect());
    Ok(Evidence { roots: names, watched, stream_rate, edits, ..Evidence::new(plan, start) })
}

impl Watcher {
    pub(super) async fn tell(&self, event: Event) {
        // If the observer has failed, its error is returned when it is joined.
        let _ = self.events.send(event).await;
    }

    fn path(&self, route: &str, from: Option<Ms>) -> String {
        let from = from.map(|from| format!("from={}", from / HOUR * HOUR));
        let only = self.only.iter().flat_map(|only| only.borrow().clone()).map(|name| format!("query={name}"));
        let parameters: Vec<_> = only.chain(from).collect();
        if parameters.is_empty() { route.into() } else { format!("{route}?{}", parameters.join("&")) }
    }

    async fn asking(&self, from: Option<Ms>) -> Client {
        let client = self.clients.fetch_add(1, Relaxed);
        self.tell(Event::Asking { client, at: now(), from }).await;
        client
    }

    async fn received(&self, client: Client, root: usize, form: Form, json: &str) {
        let at = now();
        self.tell(match tokio::task::block_in_place(|| serde_json::from_str(json)) {
            Ok(frame) => Event::Received { client, root, form, at, frame: edits::without_spares(frame) },
            Err(error) => Event::Unreadable { at, error: error.to_string() },
        })
        .await;
    }

    /// Passes on the status of a root's refusal. A request that got no status at all is a matter of progress only.
    async fn unless_refused<T>(&self, root: usize, outcome: reqwest::Result<T>) -> reqwest::Result<T> {
        if let Some(status) = outcome.as_ref().err().and_then(reqwest::Error::status) {
            self.tell(Event::Refused { at: now(), root, status: status.as_u16() }).await;
        }
        outcome
    }

    async fn follow(self: Arc<Self>, root: usize) {
        let mut queries_changed = self.queries_changed.subscribe();
        loop {
            let client = self.asking(None).await;
            tokio::select! {
                _ = self.read_stream(root, client) => sleep(REDIAL).await,
                _ = queries_changed.changed() => {}
            }
            self.tell(Event::Closed { client }).await;
        }
    }

    /// Ends when the stream does. An event is used only once its blank line has come, so a torn one never is.
    async fn read_stream(&self, root: usize, client: Client) -> Result<()> {
        let request = self.roots[root].open(Method::GET, &self.path(STREAM, None));
        let reply = timeout(QUIET, request.send()).await??.error_for_status();
        let reply = self.unless_refused(root, reply).await?;
        let mut lines = tokio_util::io::StreamReader::new(reply.bytes_stream().map_err(std::io::Error::other)).lines();
        let (mut kind, mut data) = (String::new(), String::new());
        while let Some(line) = timeout(QUIET, lines.next_line()).await?? {
            self.stream_bytes.fetch_add(line.len() as u64 + 1, Relaxed);
            match line.split_once(':') {
                Some(("event", name)) => kind = name.trim().into(),
                Some(("data", text)) => data.push_str(text),
                None if line.is_empty() => {
                    let (kind, data) = (std::mem::take(&mut kind), std::mem::take(&mut data));
                    match kind.as_str() {
                        "snapshot" => self.received(client, root, Form::Snapshot, &data).await,
                        "change" => self.received(client, root, Form::Change, &data).await,
                        _ => {}
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// One more open page, which only loads the root. The first never reads what it is sent.
    async fn screen(self: Arc<Self>, screen: usize, gzip: bool) {
        loop {
            let request = self.roots[screen % self.roots.len()].open(Method::GET, STREAM);
            if let Ok(mut reply) =
                request.header("accept-encoding", if gzip { "gzip" } else { "identity" }).send().await
            {
                if screen == 0 {
                    std::future::pending::<()>().await;
                }
                while let Ok(Some(_)) = reply.chunk().await {}
            }
            sleep(REDIAL).await;
        }
    }

    /// Each poll runs by itself, so that a paused root delays no other, and what it says on waking is still checked.
    async fn poll(self: Arc<Self>) {
        let mut polls = JoinSet::new();
        for turn in 0.. {
            self.clock.reach(turn as Ms * POLL_EVERY).await;
            let watcher = self.clone();
            polls.spawn(async move { watcher.snapshot(turn, None).await });
            while polls.try_join_next().is_some() {}
        }
    }

    async fn snapshot(&self, turn: usize, from: Option<Ms>) -> Option<String> {
        let (client, root) = (self.asking(from).await, turn % self.roots.len());
        let reply = self.roots[root].get(&self.path("/api/v1/answers", from)).await;
        let json = self.unless_refused(root, reply).await.ok();
        if let Some(json) = &json {
            self.received(client, root, Form::Reply, json).await;
        }
        self.tell(Event::Closed { client }).await;
        json
    }

    /// Waits for the last readings, new queries' past and what is owed to be covered, and then asks every root for every window of the run.
    /// A log whose time is ahead is covered past the present before its last batch is.
    async fn close(&self, last_logged: &BTreeMap<String, Ms>) {
        let (load_end, waiting_since) = (Some(now()), self.clock.elapsed());
        let (mut patience, mut leeway) = (CLOSE_WITHIN, 0);
        for turn in 0.. {
            sleep(Duration::from_secs(1)).await;
            let frame = self.snapshot(turn, None).await.and_then(|json| serde_json::from_str::<Frame>(&json).ok());
            let covered = frame.is_some_and(|frame| {
                if frame.throttled.is_some_and(|hubs| !hubs.is_empty()) {
                    patience = patience.max(CLOSE_THROTTLED_WITHIN);
                }
                if frame.sources.iter().any(|it| it.owed.is_some()) {
                    patience = CLOSE_OWING_WITHIN;
                }
                leeway = frame.sources.iter().filter_map(|it| it.stale_after).max().map_or(0, |it| it - CLOSE_WITHIN);
                let is_covered = |it: &Source| it.covered_to >= load_end.max(last_logged.get(&it.depot).copied());
                frame.sources.iter().all(|it| is_covered(it) && !it.looking_back && it.owed.is_none())
            });
            if covered || self.clock.elapsed() - waiting_since > patience + leeway {
                break;
            }
        }
        for root in 0..self.roots.len() {
            if self.snapshot(root, Some(self.clock.start)).await.is_none() {
                self.tell(Event::Unanswered { at: now(), root }).await;
            }
        }
    }
}
