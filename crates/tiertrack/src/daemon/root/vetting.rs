//! What stands between an operator's request and the replicated log, and whose turn it is to use a root's processors.
//!
//! A change is tried on a copy of the state first, and refused if it panics there, is slow, or is more than a depot can take. It
//! is then committed with the hash of its token, which is judged again when it is applied, since a request can stay open for as long
//! as its sender likes.
//!
//! The other roots try a change of fleet at the same time. Each keeps what it has worked out, so that applying it holds up no report.

use std::sync::Arc;
use std::time::Duration;

use tiertrack_group::Question;
use tiertrack_protocol::TokenHash;
use tiertrack_query::Version;
use tiertrack_root::{Change, Command, Outcome, State};
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep_until, timeout};

use super::acknowledging::Allowances;
use super::api::preconditions::Precondition;
use super::scans::Scans;
use super::{Root, effort};
use crate::http::ApiError;

/// Answers wait while a change is applied. Depots that report every 2 s are stale after 7 s at the soonest.
const LONGEST_CHANGE: Duration = Duration::from_secs(4);
/// The log says where the time of so slow a change went.
const WORTH_TELLING: Duration = Duration::from_millis(500);
/// How often a change is tried again because one from another root came first.
const ATTEMPTS: usize = 20;

/// Who asks for a change.
pub struct Author {
    /// The token's name.
    pub name: String,
    pub(super) is_admin: bool,
    pub(super) token: TokenHash,
    /// It may be empty.
    pub(super) reason: String,
}

impl Author {
    pub(super) fn asks(&self, command: Command, tried_on: Option<Version>) -> Command {
        Command::Vetted { token: self.token, tried_on, command: Box::new(command), reason: self.reason.clone() }
    }
}

/// A request that is dropped while it waits for its turn costs nothing.
#[derive(Default)]
pub(super) struct Turns {
    /// Held from a change's trial until it is committed, so that changes at one root do not overtake each other.
    change: Mutex<()>,
    /// When the last change was let through, and the last new token.
    paced: [Mutex<Option<Instant>>; 2],
    /// There is one copy of the state at a time.
    trial: Arc<Mutex<()>>,
    pub scans: Scans,
    /// Held until an acknowledgement is committed, so that a flood of them leaves the leader room for a revocation.
    pub acknowledgement: Mutex<Allowances>,
}

impl Root {
    /// Has the leader commit a change in `who`'s name. After a 503 it may or may not have been made.
    pub async fn change(&self, who: &Author, change: Change) -> Result<Outcome, ApiError> {
        self.change_if(who, change, Precondition::default()).await
    }

    /// The same, unless a query or rule is not as the request expects.
    pub(super) async fn change_if(
        &self,
        who: &Author,
        change: Change,
        only_if: Precondition,
    ) -> Result<Outcome, ApiError> {
        let outcome = self.commit_change(who, change, only_if).await?;
        // A root that has confirmed a change can restore it, though it stops before any hub has heard.
        if self.catches_up().await {
            self.save_history().await;
        }
        Ok(outcome)
    }

    async fn commit_change(&self, who: &Author, change: Change, only_if: Precondition) -> Result<Outcome, ApiError> {
        let limit = match change {
            // These compile nothing, and a revocation must not wait for the thief's own changes.
            Change::CreateToken { .. }
            | Change::RevokeToken { .. }
            | Change::RevokeCertificate { .. }
            | Change::RevokeAgain(_)
            | Change::CallItARestore
            | Change::NoGoingBack
            | Change::BelieveUnsignedTo(_)
            | Change::GiveUpOnHubs(_)
            | Change::AcceptClock { .. }
            | Change::SettlePending { .. }
            | Change::Maintain(_)
            | Change::Maintenance(_)
            | Change::Acknowledge { .. } => {
                if matches!(change, Change::CreateToken { .. }) {
                    self.keep_pace(&self.turns.paced[1]).await;
                }
                return self.commit(who.asks(self.dated(who, change).await?, None)).await;
            }
            // Whatever was only just quick enough to add can be deleted again.
            Change::DeleteQuery { .. } | Change::DeleteRule { .. } => 2 * LONGEST_CHANGE,
            Change::PutQuery { .. } | Change::PutRule { .. } | Change::ApplyFleet(_) | Change::PatchFleet(_) => {
                LONGEST_CHANGE
            }
        };
        // Deleting a query relieves the limit. Hubs hear of a run of deletions once a second.
        if !matches!(change, Change::DeleteQuery { .. }) {
            self.keep_pace(&self.turns.paced[0]).await;
        }
        let _turn = self.turns.change.lock().await;
        for _ in 0..ATTEMPTS {
            self.be_sure().await?;
            let token = who.token;
            if self.glance(move |state| state.authorize(&token).is_none()).await {
                return Err(ApiError::unauthorized());
            }
            let trial = self.dated(who, change.clone()).await?;
            let (began, others) = (Instant::now(), change.is_of_the_fleet().then(|| self.have_others_try(&trial)));
            let tried = self.try_within(limit, |state| (state.shared_catalog(), state.rehearse(trial)));
            let (catalog, verdict) = tried.await?;
            let version = catalog.version;
            only_if.check(&catalog, &change)?;
            verdict.map_err(ApiError::bad_request)?;
            // One that is much slower, or paused, does the rest when it applies the change.
            let tried = began.elapsed();
            if let Some(others) = others {
                timeout(tried, others).await.ok();
            }
            let waited = began.elapsed() - tried;
            let outcome = self.commit(who.asks(self.dated(who, change.clone()).await?, Some(version))).await?;
            if began.elapsed() >= WORTH_TELLING {
                let made = began.elapsed() - tried - waited;
                tracing::info!(
                    "a change took {tried:.2?} to try, {waited:.2?} more at other roots, and {made:.2?} to make"
                );
            }
            if outcome != Outcome::Overtaken {
                return Ok(outcome);
            }
        }
        Err(ApiError::unavailable("changes at other roots keep coming first, so this one was not made; ask again"))
    }

    /// Gives the end of their trials.
    fn have_others_try(&self, command: &Command) -> tokio::task::JoinHandle<()> {
        let (group, body) = (self.group.clone(), postcard::to_stdvec(command).expect("a command can be serialised"));
        tokio::spawn(async move { group.consult(body.into()).await })
    }

    /// The root that asks has the verdict, so none is given.
    pub(super) async fn try_others_changes(self, mut questions: mpsc::Receiver<Question>) {
        while let Some(Question { body, reply }) = questions.recv().await {
            if self.catches_up().await {
                let rehearse = move |state: State| postcard::from_bytes(&body).map(|command| state.rehearse(command));
                self.try_out(rehearse).await.ok();
            }
            reply.send(Default::default()).ok();
        }
    }

    /// Waits until the traffic limit has room for one more change to go down to the hubs.
    async fn keep_pace(&self, last: &Mutex<Option<Instant>>) {
        let mut last = last.lock().await;
        let gap = self.glance(|state| state.gap_between_changes().as_millis() as u64).await;
        if let Some(at) = *last {
            sleep_until(at + Duration::from_millis(gap)).await;
        }
        *last = Some(Instant::now());
    }

    async fn dated(&self, who: &Author, change: Change) -> Result<Command, ApiError> {
        let time = match change {
            Change::AcceptClock { .. } => crate::clock::now().wall.to_time(),
            _ if change.needs_true_time() => self.confirmed_time().await?,
            _ => self.time(),
        };
        Ok(Command::Admin { who: who.name.clone(), time, change })
    }

    /// Works on a copy of the state, for no longer than a change may take.
    pub(super) async fn try_out<T: Send + 'static>(
        &self,
        work: impl FnOnce(State) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        self.try_within(LONGEST_CHANGE, work).await
    }

    async fn try_within<T: Send + 'static>(
        &self,
        limit: Duration,
        work: impl FnOnce(State) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let turn = self.turns.trial.clone().lock_owned().await;
        let copy = self.read(State::duplicate).await;
        let (began, group) = (Instant::now(), self.group.clone());
        effort::within(limit, turn, move || {
            let done = work(copy);
            group.read(|machine| *machine.1.tried.lock() = began.elapsed());
            done
        })
        .await
    }
}
