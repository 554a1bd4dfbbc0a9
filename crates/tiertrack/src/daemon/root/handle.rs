//! The two ways in to the replicated state: reading it behind a barrier, and changing it through the leader.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tiertrack_group::{Group, Machine, Older, Unavailable};
use tiertrack_protocol::inquiry::{Inquiry, InquiryError, InquiryResult};
use tiertrack_protocol::{Now, time};
use tiertrack_query::Time;
use tiertrack_root::{Applied, Command, Forward, LeaderClock, Outcome, State};
use tiertrack_root::{KeptTime, ReadSnapshot, Reader, Selection, SelectionError, Timekeeper, Told};
use tokio::sync::{mpsc, oneshot, watch};

use super::alarms::Health;
use super::feed::Feed;
use super::hubs::Inquirer;
use super::kept_history::KeptHistory;
use super::leaders::Leaders;
use super::registrar::Registrar;
use super::trends::Trends;
use super::vetting::Turns;
use crate::clock;
use crate::http::ApiError;

/// Long enough to sit out an election, and short enough for a client to try another root in good time.
const PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Replicated(pub State, pub TrialTime);

/// How long the last trial took, and those of the changes of fleet that have lately been applied.
#[derive(Default)]
pub(super) struct TrialTime {
    pub tried: Mutex<Duration>,
    applied: Duration,
}

impl Machine for Replicated {
    type Command = Command;
    type Output = Applied;

    fn apply(&mut self, command: Command) -> Applied {
        let applied = self.0.apply(command);
        if matches!(applied.outcome, Outcome::Fleet(_)) {
            self.1.applied += std::mem::take(self.1.tried.get_mut());
        }
        applied
    }

    fn take_work_done_ahead(&mut self) -> Duration {
        std::mem::take(&mut self.1.applied)
    }

    fn trusts_witness(&self) -> bool {
        self.0.vault() == tiertrack_root::vault::Standing::Whole
    }

    fn convert(older: Older) -> io::Result<Vec<u8>> {
        super::converted(older, None)
    }

    fn snapshot(&self) -> impl FnOnce() -> Vec<u8> + Send + Sync + 'static {
        self.0.capture()
    }

    fn restore(snapshot: &[u8]) -> io::Result<Self> {
        State::restore(snapshot).map(|state| Self(state, TrialTime::default())).map_err(io::Error::other)
    }

    fn digest(&self) -> impl FnOnce() -> u64 + Send + 'static {
        self.0.digest()
    }
}

/// What any root may ask of the leader.
#[derive(Serialize, Deserialize)]
pub(super) enum LeaderRequest {
    Commit(Command),
    Forward(Forward),
}

/// Proof that this root's state holds all that any root had served at `asked`.
#[derive(Clone, Copy, Debug)]
pub struct Sure {
    pub asked: Instant,
}

/// A running root. Clones share it.
#[derive(Clone)]
pub struct Root {
    pub name: Arc<str>,
    pub(super) group: Group<Replicated>,
    pub(super) feed: Arc<Feed>,
    pub(super) trends: Arc<Trends>,
    pub(super) alarm_health: Arc<Health>,
    pub(super) clock: Arc<Mutex<Timekeeper>>,
    /// What is to be saved of that.
    pub(super) kept_time: watch::Sender<Option<KeptTime>>,
    pub(super) registrar: Arc<Registrar>,
    pub(super) history: Arc<KeptHistory>,
    pub(super) turns: Arc<Turns>,
    reader: Arc<Mutex<Reader>>,
    leaders: Arc<Mutex<Leaders>>,
    inquirers: mpsc::Sender<Inquirer>,
}

impl Root {
    pub(super) fn new(
        name: String,
        group: Group<Replicated>,
        clock: Arc<Mutex<Timekeeper>>,
        leaders: Arc<Mutex<Leaders>>,
        inquirers: mpsc::Sender<Inquirer>,
        registrar: Registrar,
        history: KeptHistory,
    ) -> Self {
        Self {
            name: name.into(),
            group,
            feed: Arc::default(),
            trends: Arc::default(),
            alarm_health: Arc::default(),
            clock,
            kept_time: watch::Sender::default(),
            turns: Arc::default(),
            reader: Arc::default(),
            leaders,
            inquirers,
            registrar: registrar.into(),
            history: history.into(),
        }
    }

    /// What hubs are told.
    pub fn now(&self) -> Now {
        self.clock.lock().read(clock::now())
    }

    /// What operators are told.
    pub fn time(&self) -> Time {
        self.clock.lock().shown(clock::now())
    }

    /// What to judge confirmations by.
    pub fn leader_clocks(&self) -> Vec<LeaderClock> {
        self.leaders.lock().at(Instant::now())
    }

    pub(super) fn read_snapshot(&self, state: &State, selection: &Selection) -> Result<ReadSnapshot, SelectionError> {
        self.reader.lock().snapshot(state, selection, self.time(), &self.leader_clocks())
    }

    pub(super) fn read_for_answer(&self, state: &State, selection: &Selection) -> Result<ReadSnapshot, SelectionError> {
        self.reader.lock().for_answer(state, selection, self.time(), &self.leader_clocks())
    }

    /// Whether this root believes that it leads. Two may, briefly.
    pub fn leads(&self) -> bool {
        self.group.leader().borrow().as_ref().is_some_and(|leader| leader.is_self)
    }

    /// Whether the local state has caught up with all that was committed before this call. That is part of being sure.
    pub async fn catches_up(&self) -> bool {
        self.group.barrier(PATIENCE).await.is_ok()
    }

    /// Passes a read barrier, or fails with 503.
    pub async fn be_sure(&self) -> Result<Sure, ApiError> {
        let sure = self.pass_barrier().await?;
        if self.glance(State::is_founded).await {
            self.clock.lock().check().map_err(ApiError::unavailable)?;
            self.history.be_shown().await?;
        }
        let (time, leaders, reader) = (self.time(), self.leader_clocks(), self.reader.clone());
        match self.glance(move |state| (state.is_founded(), reader.lock().can_judge(state, time, &leaders))).await {
            (false, _) => Err(ApiError::unavailable("the network has not been founded yet")),
            (_, false) => Err(ApiError::unavailable("waiting for depots to confirm in again, after a restart")),
            _ => Ok(sure),
        }
    }

    /// The part of being sure that needs no time. The barrier brings the leader's clocks, which a follower goes by.
    pub(super) async fn pass_barrier(&self) -> Result<Sure, ApiError> {
        let barrier = self.group.barrier(PATIENCE).await.map_err(unavailable)?;
        let (clock, told, earlier, not_leading_yet): (_, Told, _, Option<String>) =
            postcard::from_bytes(&barrier.stamp).map_err(ApiError::internal)?;
        not_leading_yet.map_or(Ok(()), |why| Err(ApiError::unavailable(why)))?;
        self.leaders.lock().hear(clock, barrier.asked, Instant::now());
        self.leaders.lock().hear_of_earlier(earlier, barrier.asked);
        let (leads, mut keeper) = (self.leads(), self.clock.lock());
        if !leads {
            keeper.follow(clock::now(), told, time::Duration::from_millis(barrier.asked.elapsed().as_millis() as i64));
        }
        self.kept_time.send_if_modified(|saved| std::mem::replace(saved, keeper.kept()) != keeper.kept());
        Ok(Sure { asked: barrier.asked })
    }

    /// Looks at the local state, which is current only after [`Root::be_sure`]. Reports wait meanwhile, so
    /// copy out what is needed and do the rest afterwards.
    pub async fn read<T: Send + 'static>(&self, look: impl FnOnce(&State) -> T + Send + 'static) -> T {
        let group = self.group.clone();
        match blocking(move || group.read(|state| (!group.is_faulty()).then(|| look(&state.0)))).await {
            Some(seen) => seen,
            // The fault came after the caller's barrier. Its connection ends when this root starts again.
            None => std::future::pending().await,
        }
    }

    /// [`Root::read`] for a look that takes microseconds. Each screen has ten a second, and waking another thread would
    /// cost more than the look, so that is done only if it has to wait.
    pub async fn glance<T: Send + 'static>(&self, look: impl Fn(&State) -> T + Send + 'static) -> T {
        match self.group.try_read(|state| (!self.group.is_faulty()).then(|| look(&state.0))).flatten() {
            Some(seen) => seen,
            None => self.read(look).await,
        }
    }

    /// The time to date a change by, where that decides which readings count.
    pub(super) async fn confirmed_time(&self) -> Result<Time, ApiError> {
        self.be_sure().await?;
        let why = "the network's time is stepping forward, and this change must wait for that; ask again in 30 s";
        self.clock.lock().confirmed(clock::now()).ok_or_else(|| ApiError::unavailable(why))
    }

    pub(super) async fn commit(&self, command: Command) -> Result<Outcome, ApiError> {
        match self.ask_leader(&LeaderRequest::Commit(command)).await? {
            Outcome::NotFound => Err(ApiError::not_found("there is nothing by that name")),
            Outcome::Refused(problems) => Err(ApiError::bad_request(problems)),
            Outcome::Unauthorized => Err(ApiError::unauthorized()),
            Outcome::Awaiting(hubs) if hubs.is_empty() => Err(ApiError::unavailable(
                "no change can be made until the restored roots have written their state to the vault",
            )),
            Outcome::Awaiting(hubs) => Err(ApiError::unavailable(format!(
                "no change can be made while these hubs may hold some that the restored roots lack: {}. `tiertrack catalog status` \
                 says more, and `tiertrack catalog give-up` does without them",
                hubs.join(", ")
            ))),
            Outcome::MayGoBack => Err(ApiError::unavailable(
                "the release before the upgrade could not read this change, so going back to it would lose this and every later one. \
                 Wait until a depot has reported, or run `tiertrack migrate --no-going-back`",
            )),
            outcome => Ok(outcome),
        }
    }

    /// Puts a question to the depots. Its time limit runs from `since`.
    pub async fn inquire(&self, inquiry: Inquiry, since: Instant) -> Result<InquiryResult, ApiError> {
        let (asker, findings) = oneshot::channel();
        self.inquirers.send((inquiry, since, asker)).await.map_err(ApiError::internal)?;
        findings.await.map_err(ApiError::internal)?.map_err(|error| match error {
            InquiryError::NotFound(_) => ApiError::not_found(error),
            InquiryError::Invalid(_) => ApiError::bad_request(error),
            InquiryError::Busy => ApiError::new(StatusCode::TOO_MANY_REQUESTS, error),
        })
    }

    pub(super) async fn ask_leader<T: DeserializeOwned>(&self, request: &LeaderRequest) -> Result<T, ApiError> {
        let question = postcard::to_stdvec(request).map_err(ApiError::internal)?;
        let answer = self.group.ask(question.into()).await.map_err(unavailable)?;
        postcard::from_bytes(&answer).map_err(ApiError::internal)
    }

    /// Says in the log when this root stops and starts being able to answer, and why. Its barriers also keep
    /// the leader's clock known while nobody is asking.
    pub(super) async fn log_trouble(self) {
        let mut said = None;
        loop {
            let trouble = self.be_sure().await.and(self.be_caught_up().await).err().map(|error| error.message);
            match &trouble {
                _ if trouble == said => {}
                Some(why) => tracing::warn!("not answering: {why}"),
                None => tracing::info!("answering again"),
            }
            said = trouble;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}

fn unavailable(why: Unavailable) -> ApiError {
    let advice = match why {
        Unavailable::TooLarge => return ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, why),
        Unavailable::DataLost => "; if there is none, use `tiertrack restore`, or accept the loss with --trust-disk",
        Unavailable::Unproven => "; if a root is gone for good and this disk is not an old copy, use --trust-disk",
        Unavailable::Pledged(_) => "; if both are gone for good, use --trust-disk",
        Unavailable::Faulty(_) => "; if no other root is working, use `tiertrack restore`",
        _ => "",
    };
    ApiError::unavailable(format!("{why}{advice}"))
}

/// Runs `work` off the async threads. A panic in it carries on in the caller.
pub(super) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(tokio::task::spawn_blocking(work).await).await
}

/// What a task has returned. A panic in it carries on in the caller.
pub(super) async fn joined<T>(outcome: Result<T, tokio::task::JoinError>) -> T {
    match outcome.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // Cancelled, because the process is stopping.
        Err(Err(_)) => std::future::pending().await,
    }
}
