//! The one thread that owns the depot, its log and its link, and the handle through which all else reaches it.
//!
//! It waits for the disk but never for a client: it is handed only batches that are authorised, complete and parsed.
//! Between any two of them it attends to the link and the clock, so a report is late by one batch at most.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::time::{Duration, Instant};

use arc_swap::{ArcSwap, ArcSwapOption};
use tiertrack_depot::{
    Depot, FOLLOW_EVERY, IntakeError, LastReading, Listing, LocalExcursions, Malformed, NoteError, Origin, Status,
    TokenClock,
};
use tiertrack_intake::vocabulary::Vocabulary;
use tiertrack_intake::{Delivery, Intake, Taken};
use tiertrack_log::{DiskLog, Lookup, Reader, Scrub};
use tiertrack_protocol::DepotConfig;
use tiertrack_protocol::inquiry::Sample;
use tiertrack_protocol::notes::{Acknowledgement, GivenNote};
use tiertrack_protocol::rejections::{Reason, Rejections};
use tiertrack_protocol::time::ClockOffset;
use tiertrack_query::{Layout, Log, Time, Version};
use tokio::sync::{mpsc, oneshot, watch};

use super::api::Gaps;
use super::background::Background;
use super::csv::Selection;
use super::folder::Folder;
use super::metrics::Metrics;
use super::unreported::Unreported;
use super::witness::Witness;
use crate::clock;
use crate::daemon::supervisor::Pulse;
use crate::enrolment::vouching::Vouchers;
use crate::link::Links;

/// A batch of history of this many readings waits for the last to be reported, but only so long. Otherwise intake outruns reporting,
/// and the depot is stale until the upload is over.
const LARGE_HISTORY: (usize, Duration) = (10_000, Duration::from_secs(5));
/// Callers beyond this wait in turn. Each connection has one call at most.
const QUEUE: usize = 16;
/// How long an export waits for log that is being fetched. It outlasts a fetch that finds nothing.
const FETCH_WAIT: Duration = Duration::from_secs(20);
/// While the depot searches for earlier messages. A client would rather be answered a few seconds late than refused.
const SEARCH_WAIT: Duration = Duration::from_secs(4);

type Call = Box<dyn FnOnce(&mut DepotTask) + Send>;

pub struct DepotTask {
    depot: Depot<DiskLog>,
    calls: mpsc::Receiver<Call>,
    shown: Arc<Shown>,
    metrics: Metrics,
    scrub: Scrub,
    unreported: Unreported,
    witness: Witness,
    intake: Intake,
    excursions: LocalExcursions,
    token_clock: TokenClock,
    folder: Folder,
    /// The log time of the log's end when a write last failed. The disk works again once the log has grown.
    failed_at: Option<Option<Time>>,
}

/// What other threads may know without asking.
#[derive(Default)]
struct Shown {
    config: ArcSwapOption<DepotConfig>,
    vocabulary: ArcSwap<Vocabulary>,
    listing: watch::Sender<Option<Listing>>,
    warm: AtomicBool,
    takes_readings: AtomicBool,
    takes_messages: AtomicBool,
    /// Its last attempt to log or to report failed.
    failing: AtomicBool,
    /// Log time less monotonic time.
    clock: AtomicI64,
    /// The same of [`Depot::date`].
    date: AtomicI64,
    /// The same of the [`TokenClock`].
    token_clock: AtomicI64,
    /// [`Depot::awaits_broker_to`], or zero.
    awaits_broker_to: AtomicI64,
}

impl Shown {
    fn log_time(&self) -> Time {
        ClockOffset::from_millis(self.clock.load(Relaxed)).at(clock::now().mono)
    }
}

#[derive(Clone)]
pub struct Handle {
    calls: mpsc::Sender<Call>,
    shown: Arc<Shown>,
    pub background: Background,
    pub metrics: Arc<Metrics>,
}

impl DepotTask {
    pub fn new(
        mut depot: Depot<DiskLog>,
        intake: Intake,
        witness: Witness,
        metrics: Metrics,
        (name, data): (&str, &Path),
    ) -> io::Result<(DepotTask, Handle)> {
        let mut folder = Folder(data.into());
        let excursions = LocalExcursions::open(name, &mut folder)?;
        let token_clock = TokenClock::open(&folder, clock::now().mono)?;
        let unreported = Unreported::find(data)?;
        depot.inherit_rejections(unreported.reasons);
        let (sender, calls) = mpsc::channel(QUEUE);
        let shown = Arc::<Shown>::default();
        let handle = Handle {
            calls: sender,
            shown: shown.clone(),
            background: Background::default(),
            metrics: metrics.clone().into(),
        };
        let mut task = DepotTask {
            depot,
            calls,
            shown,
            metrics,
            scrub: Scrub::default(),
            unreported,
            witness,
            intake,
            excursions,
            token_clock,
            folder,
            failed_at: None,
        };
        task.show();
        Ok((task, handle))
    }

    /// Runs until every handle is gone.
    pub async fn run(mut self, mut links: Links, vouchers: Vouchers, pulse: Pulse) {
        // Calls wait out the warm-up: a client would rather be answered a second late than refused.
        let mut warm_up = std::pin::pin!(tokio::time::sleep(self.depot.warm_up(clock::now()).to_std()));
        let mut scrub_rest = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        let mut list_rest = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            self.depot.config().into_iter().for_each(|config| links.shun(&vouchers.still_revoked(&config.revoked)));
            links.take_shunned().into_iter().for_each(|(hub, serial)| vouchers.ask_about(hub, serial));
            let warm = self.shown.warm.load(Relaxed);
            tokio::select! {
                arrival = links.next() => {
                    pulse.enter("reporting, trimming or hearing a hub");
                    links.apply(self.depot.step(clock::now(), arrival.event()));
                }
                () = &mut warm_up, if !warm => self.shown.warm.store(true, Relaxed),
                () = &mut scrub_rest, if warm => {
                    pulse.enter("checking the log");
                    scrub_rest.set(tokio::time::sleep(self.scrub()));
                }
                () = &mut list_rest => {
                    pulse.enter("listing excursions");
                    self.save_token_clock();
                    list_rest.set(tokio::time::sleep(self.list_excursions()));
                    self.tick(&mut links, &pulse);
                }
                call = self.calls.recv(), if warm => {
                    let Some(call) = call else { return };
                    pulse.enter("logging a batch or serving a request");
                    call(&mut self);
                    // A tick that is due comes before the next call. One that is not does no harm.
                    self.tick(&mut links, &pulse);
                }
            }
            pulse.enter("tending kept messages and small files");
            self.intake.tend(&mut self.depot, clock::now());
            self.show();
            // Lets the link's task send and receive before this thread next waits for the disk.
            tokio::task::yield_now().await;
        }
    }

    fn tick(&mut self, links: &mut Links, pulse: &Pulse) {
        pulse.enter("reporting or trimming");
        links.apply(self.depot.step(clock::now(), tiertrack_protocol::Event::Tick));
    }

    /// Returns how long the next step can wait.
    fn scrub(&mut self) -> Duration {
        let now = clock::now();
        let saved_to = self.depot.status(now).totals_saved_to;
        if let Err(error) = self.scrub.step(self.depot.log_mut(), now.mono.as_millis(), saved_to) {
            self.note_failure(&error, "cannot check the log");
        }
        Duration::from_millis(self.scrub.rest(self.depot.log(), now.mono.as_millis()).unsigned_abs())
    }

    /// Returns how long the next slice can wait.
    fn list_excursions(&mut self) -> Duration {
        let outcome = self.excursions.tend(&mut self.depot, clock::now(), &mut self.folder);
        self.show_listing();
        let has_more = outcome.inspect_err(|error| self.note_failure(error, "cannot list excursions")).unwrap_or(false);
        if has_more { Duration::ZERO } else { FOLLOW_EVERY.to_std() }
    }

    fn save_token_clock(&mut self) {
        let tokens = self.depot.config().map_or(&[][..], |config| &config.tokens);
        if let Err(error) = self.token_clock.save_if_due(tokens, clock::now().mono, &mut self.folder) {
            self.note_failure(&error, "cannot save the time that tokens end by");
        }
    }

    fn show_listing(&self) {
        let is_news = |new: &&Listing| self.shown.listing.borrow().as_ref().is_none_or(|old| !old.is_same(new));
        if let Some(new) = self.excursions.listing().filter(is_news) {
            let sounding = new.excursions().filter(|it| it.extent.end.is_none() && !it.is_explained);
            self.metrics.open_excursions.set(sounding.count() as i64);
            self.shown.listing.send_replace(Some(new.clone()));
        }
    }

    /// Ever more rarely, since clients keep trying and the disk may be full.
    fn note_failure(&mut self, error: &io::Error, what: &str) {
        if (self.metrics.log_failures.inc() + 1).is_power_of_two() {
            tracing::error!(%error, times = self.metrics.log_failures.get(), "{what}");
        }
        if let Err(error) = self.depot.log_mut().recover(error) {
            tracing::error!(%error, "cannot set the damage aside");
        }
    }

    fn show(&mut self) {
        let now = clock::now();
        let status = self.depot.status(now);
        self.unreported.set(self.depot.unconfirmed_rejections());
        self.shown.clock.store(ClockOffset::new(status.log_time, now.mono).as_millis(), Relaxed);
        self.shown.date.store(ClockOffset::new(self.depot.date(now), now.mono).as_millis(), Relaxed);
        self.shown.token_clock.store(self.token_clock.follow(&self.depot, now.mono).as_millis(), Relaxed);
        self.shown.awaits_broker_to.store(self.depot.awaits_broker_to().unwrap_or(0), Relaxed);
        let takes_readings = self.shown.warm.load(Relaxed) && self.depot.check_ready().is_ok();
        self.shown.takes_readings.store(takes_readings, Release);
        let takes_messages = self.shown.warm.load(Relaxed) && self.depot.check_ready_for(Origin::Broker).is_ok();
        self.shown.takes_messages.store(takes_messages, Release);
        self.failed_at.take_if(|end| *end != self.depot.log().last_time());
        self.shown.failing.store(status.fault.is_some() || status.has_no_room || self.failed_at.is_some(), Relaxed);
        self.metrics.damaged_files.set(self.depot.log().damaged_files().into());
        self.metrics.connected.set(status.hub.is_some().into());
        self.metrics.confirmed.set(status.confirmed.unwrap_or(0) / 1000);
        let shown = self.shown.config.load().as_ref().map(|config| config.digest);
        if let Some(config) = self.depot.config().filter(|config| Some(config.digest) != shown) {
            self.shown.vocabulary.store(self.intake.vocabulary().clone());
            self.shown.config.store(Some(config.clone()));
        }
    }

    /// The search through history that logging this batch would need, if any.
    fn lookup(&self, Delivery { batch, .. }: &Delivery) -> Option<Lookup> {
        let dated = batch.readings().filter(|&(index, _)| !batch.is_undated(index));
        self.depot.log().lookup(dated.flat_map(|(_, incoming)| self.depot.twins_of(incoming)))
    }

    fn take(&mut self, delivery: &Delivery) -> Result<Taken, IntakeError> {
        let started = Instant::now();
        let outcome = self.intake.take(&mut self.depot, clock::now(), delivery);
        self.metrics.ingest.observe(started.elapsed().as_secs_f64());
        self.unreported.set(self.depot.unconfirmed_rejections());
        match &outcome {
            Ok(Taken { receipt, .. }) => {
                receipt.logged_at.into_iter().for_each(|time| self.witness.note(time));
                self.metrics.accepted.inc_by(receipt.accepted as u64);
                self.metrics.duplicate.inc_by(receipt.duplicate as u64);
                self.metrics.rejected.inc_by((receipt.rejected.len() - receipt.expected.len()) as u64);
            }
            Err(IntakeError::Log(error)) => {
                self.failed_at = Some(self.depot.log().last_time());
                self.note_failure(error, "cannot log a batch");
            }
            // Whoever parses it again must find the new vocabulary.
            Err(_) => self.show(),
        }
        outcome
    }
}

impl Handle {
    /// `None` until the depot has been admitted.
    pub fn config(&self) -> Option<Arc<DepotConfig>> {
        self.shown.config.load_full()
    }

    /// The time that tokens end by.
    pub fn token_time(&self) -> Time {
        ClockOffset::from_millis(self.shown.token_clock.load(Relaxed)).at(clock::now().mono)
    }

    pub fn vocabulary(&self) -> Arc<Vocabulary> {
        self.shown.vocabulary.load_full()
    }

    pub fn is_ready(&self) -> bool {
        self.shown.takes_readings.load(Acquire) && self.config().is_some()
    }

    /// The same for its broker's messages, which it takes even if it is retired.
    pub fn takes_messages(&self) -> bool {
        self.shown.takes_messages.load(Acquire) && self.config().is_some()
    }

    /// Whether it is ready, and its last attempts to log and to report both worked.
    pub fn is_working(&self) -> bool {
        self.is_ready() && !self.shown.failing.load(Relaxed)
    }

    /// Tells the depot's task that reading the log failed on another thread, so that a second attempt gets past any damage.
    pub async fn report_failure(&self, error: io::Error) -> io::Error {
        self.call(move |task| {
            task.note_failure(&error, "cannot read the log");
            error
        })
        .await
    }

    pub fn log_time(&self) -> Time {
        self.shown.log_time()
    }

    /// See [`Depot::date`].
    pub fn date(&self) -> Time {
        ClockOffset::from_millis(self.shown.date.load(Relaxed)).at(clock::now().mono)
    }

    /// Tells log time, as a handle does, but does not keep the task running.
    pub fn log_clock(&self) -> impl Fn() -> Time + Send + Sync + use<> {
        let shown = self.shown.clone();
        move || shown.log_time()
    }

    /// The date for readings that come without one. Just after a start the clock may yet change, and that is waited for.
    pub async fn time_for_readings(&self) -> Result<Time, IntakeError> {
        if self.is_ready() {
            return Ok(self.date());
        }
        self.call(|DepotTask { depot, .. }| match depot.check_ready() {
            Ok(()) | Err(IntakeError::Searching) => Ok(depot.date(clock::now())),
            Err(error) => Err(error),
        })
        .await
    }

    /// See [`Depot::note_queue_taken`].
    pub async fn note_queue_taken(&self, fleet: Version) {
        self.call(move |task| task.depot.note_queue_taken(fleet)).await;
    }

    /// Tells the depot how far it has caught up with its broker, if it waits for that. Returns the next time worth telling, if any.
    pub async fn note_caught_up(&self, to: Time) -> Option<Time> {
        let awaited = Some(self.shown.awaits_broker_to.load(Relaxed)).filter(|&it| it > 0)?;
        self.call(move |task| task.depot.note_caught_up(to)).await;
        // One reading may be dated far ahead of the others that wait.
        (to < awaited).then_some(awaited.min(to + 1000))
    }

    /// See [`Depot::list_loss`].
    pub async fn list_loss(&self) -> Result<(), IntakeError> {
        self.call(|task| task.depot.list_loss(clock::now())).await
    }

    /// Logs a delivery. `held` travels with it, so that whatever accounts for its memory lasts as long as it does.
    pub async fn take<H: Send + 'static>(
        &self,
        delivery: Arc<Delivery>,
        held: H,
    ) -> Result<(Taken, H), (IntakeError, H)> {
        let (began, mut carried) = (Instant::now(), (delivery, held));
        loop {
            let outcome;
            (outcome, carried) = self.try_to_take(carried).await;
            match outcome {
                Ok(taken) => return Ok((taken, carried.1)),
                Err(IntakeError::Searching) if began.elapsed() < SEARCH_WAIT => {
                    tokio::time::sleep(SEARCH_WAIT / 400).await
                }
                Err(error) => return Err((error, carried.1)),
            }
        }
    }

    async fn try_to_take<H: Send + 'static>(
        &self,
        carried: (Arc<Delivery>, H),
    ) -> (Result<Taken, IntakeError>, (Arc<Delivery>, H)) {
        let attempt = self.call(move |task| match task.lookup(&carried.0) {
            None => (Ok(task.take(&carried.0)), carried),
            Some(lookup) => (Err(lookup), carried),
        });
        let (mut lookup, carried) = match attempt.await {
            (Ok(outcome), carried) => return (outcome, carried),
            (Err(lookup), carried) => (lookup, carried),
        };
        let (is_large, began) = (lookup.left() >= LARGE_HISTORY.0, Instant::now());
        while !lookup.is_done() {
            lookup = match self.background.run(move || lookup.step().map(|()| lookup)).await {
                Ok(lookup) => lookup,
                Err(error) => return (Err(self.report_failure(error).await.into()), carried),
            };
        }
        while is_large && began.elapsed() < LARGE_HISTORY.1 && self.call(|task| task.depot.is_reporting_history()).await
        {
            tokio::time::sleep(LARGE_HISTORY.1 / 100).await;
        }
        self.call(move |task| {
            task.depot.log_mut().prime(lookup);
            (task.take(&carried.0), carried)
        })
        .await
    }

    /// Records a message that could not be split into items.
    pub async fn note_malformed(&self, why: String, excerpt: String) {
        self.call(move |task| task.depot.note_malformed(clock::now(), Malformed { why, excerpt: &excerpt })).await;
    }

    pub async fn note_shared_session(&self, broker: String) {
        self.call(move |task| task.depot.note_shared_session(clock::now(), &broker)).await;
    }

    /// See [`Depot::note_rejection`].
    pub async fn note_rejection(&self, reason: Reason, why: &'static str, what: String) {
        self.call(move |task| task.depot.note_rejection(clock::now(), reason, why, &what)).await;
    }

    /// See [`Depot::gaps_with`] and [`Depot::count_pending`].
    pub async fn gaps(&self, Selection { from, to, sensor }: Selection) -> io::Result<Gaps> {
        let (from, to) = (from.unwrap_or(0), to.unwrap_or(Time::MAX));
        self.call(move |task| {
            Ok(Gaps {
                gaps: task.depot.gaps_with(sensor.as_deref(), from, to),
                pending: task.depot.count_pending(sensor.as_deref(), (from, to))?,
                lost: task.depot.losses_within(from, to),
                elsewhere: sensor.is_some_and(|name| task.depot.has_been_elsewhere(&name)),
            })
        })
        .await
    }

    pub fn listings(&self) -> watch::Receiver<Option<Listing>> {
        self.shown.listing.subscribe()
    }

    /// See [`LocalExcursions::acknowledge`].
    pub async fn acknowledge(&self, ids: Vec<String>, given: GivenNote) -> Result<Acknowledgement, NoteError> {
        self.call(move |task| {
            let depot = (&mut task.depot, clock::now());
            task.excursions.acknowledge(depot, &ids, &given, &mut task.folder).inspect(|_| task.show_listing())
        })
        .await
    }

    pub async fn recheck(
        &self,
        sensor: String,
        range: (Time, Time),
    ) -> Result<Option<tiertrack_depot::Rechecked>, IntakeError> {
        self.call(move |task| task.depot.recheck(clock::now(), &sensor, range)).await
    }

    pub async fn status(&self) -> Status {
        self.call(|task| task.depot.status(clock::now())).await
    }

    pub async fn last_readings(&self) -> Vec<LastReading> {
        self.call(|task| task.depot.last_readings(clock::now())).await
    }

    /// See [`Depot::read_history`]. It is `None` if there is no such sensor.
    pub async fn history(
        &self,
        (sensor, only): (String, tiertrack_protocol::Selector),
        period: (Time, Time),
        points: u16,
    ) -> Result<Option<(Vec<Sample>, bool)>, IntakeError> {
        let Some(mut read) = self.call(move |task| task.depot.begin_history((&sensor, only), period, points)).await
        else {
            return Ok(None);
        };
        loop {
            // Each piece waits its turn among the long jobs, so that readings are never queued behind several.
            let outcome;
            let _turn = self.background.turn().await;
            (outcome, read) = self.call(move |task| (task.depot.read_history(&mut read), read)).await;
            match outcome {
                Ok(None) => {}
                Ok(whole) => return Ok(whole),
                Err(error) => return Err(self.report_failure(error).await.into()),
            }
        }
    }

    pub async fn rejections(&self) -> Rejections {
        self.call(|task| task.depot.rejections()).await
    }

    /// The log once it has all that can be had of these log times, with a layout that names every sensor in it.
    pub async fn reader(&self, (from, to): (Time, Time)) -> Result<(Reader, Arc<Layout>), IntakeError> {
        let started = Instant::now();
        while self.call(move |task| task.depot.is_admitted() && task.depot.fetch_log(clock::now(), from, to)).await {
            if started.elapsed() > FETCH_WAIT {
                return Err(IntakeError::Fetching);
            }
            tokio::time::sleep(FETCH_WAIT / 200).await;
        }
        self.call(|DepotTask { depot, .. }| {
            Ok((depot.log().reader(), depot.layout().ok_or(IntakeError::NotAdmitted)?.clone()))
        })
        .await
    }

    async fn call<T: Send + 'static>(&self, call: impl FnOnce(&mut DepotTask) -> T + Send + 'static) -> T {
        let (reply, answer) = oneshot::channel();
        self.calls.send(Box::new(move |task| drop(reply.send(call(task))))).await.ok();
        match answer.await {
            Ok(answer) => answer,
            // The depot's task is gone, so the process is ending, and the client will see its connection close.
            Err(_) => std::future::pending().await,
        }
    }
}
