//! Alarms: the leader [judges](tiertrack_root::alarms) the answers, commits what it finds, and only then is anyone told.
//!
//! ```text
//! Judge -> Command::Alarms -> replicated state -> the API, and each Alertmanager
//! ```

mod alertmanager;
mod contact;
mod excursion_alerts;
mod health;
mod leftovers;
mod pager;

use std::time::{Duration, Instant};

use tiertrack_query::{Millis, Time};
use tiertrack_root::alarms::{Judge, StateAccess, Surroundings};
use tiertrack_root::{Command, ReadSnapshot, Selection, SelectionError, State};
use tokio::time::sleep;

pub(super) use self::alertmanager::Alertmanager;
pub(super) use self::health::Health;
pub(super) use self::pager::{Pager, parse_page_url};
use super::Root;
use crate::http::ApiError;

const ROUND: Duration = Duration::from_secs(1);
/// A root that is short of CPU rests for this many times as long as a round took, but for no more than as many rounds.
const REST_PER_ROUND: u32 = 4;

/// Raises and clears alarms whenever this root leads.
pub(super) async fn watch(root: Root) {
    let mut judge = Judge::default();
    let mut rest = ROUND;
    loop {
        sleep(rest).await;
        let started = Instant::now();
        // A round that fails or is skipped is no evidence, so the next judge starts from what was last committed.
        let last = std::mem::take(&mut judge);
        let outcome = if root.leads() { review(&root, last).await } else { Ok(Judge::default()) };
        root.alarm_health.judged(outcome.map(|next| judge = next).map_err(|error| error.message));
        rest = (REST_PER_ROUND * started.elapsed()).clamp(ROUND, REST_PER_ROUND * ROUND);
    }
}

async fn review(root: &Root, mut judge: Judge) -> Result<Judge, ApiError> {
    root.be_sure().await?;
    let leader = Leader(root.clone());
    // A panic is reported like any other failure, and does not end the watch.
    let round =
        tokio::task::spawn_blocking(move || judge.round(&leader, &leader.surroundings()).map(|found| (found, judge)));
    let (verdicts, judge) = round.await.map_err(ApiError::internal)?.map_err(ApiError::internal)?;
    if !verdicts.is_empty() {
        root.commit(Command::Alarms(verdicts)).await?;
    }
    Ok(judge)
}

/// The root as its judge sees it. Every call blocks.
struct Leader(Root);

impl Leader {
    fn surroundings(&self) -> Surroundings {
        let (root, keeper) = (&self.0, self.0.clock.lock().clone());
        Surroundings {
            name: root.name.to_string(),
            roots: root.group.troubles(),
            clocks: self.read(|state| state.judge_clocks(crate::clock::now(), &keeper)),
            certificate_warning: root.registrar.warning().as_millis() as Millis,
            undelivered: root.alarm_health.delivery_sign(&root.name, root.time()),
        }
    }
}

impl StateAccess for Leader {
    fn read<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        self.0.group.read(|state| look(&state.0))
    }

    fn snapshot(&self, state: &State, selection: &Selection) -> Result<ReadSnapshot, SelectionError> {
        self.0.read_snapshot(state, selection)
    }

    fn time(&self) -> Time {
        self.0.time()
    }
}
