//! Alarms: the leader judges the answers, commits what it finds, and only then is anyone told.
//!
//! ```text
//! answers -> signs -> judge -> Command::Alarms -> replicated state -> the API, and each Alertmanager
//! ```
//!
//! A new leader inherits every standing alarm, every window that has yet to be judged, every alert that has yet to page,
//! and how long the judge has been waiting.

mod alertmanager;
mod clocks;
mod contact;
mod copies;
mod excursion_alerts;
mod health;
mod history;
mod judge;
mod leftovers;
mod losses;
mod pager;
mod round;
mod rows;
mod signs;

use std::time::{Duration, Instant};

use tiertrack_root::Command;
use tokio::time::sleep;

pub(super) use self::alertmanager::Alertmanager;
pub(super) use self::health::Health;
use self::judge::Judge;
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
    let reader = root.clone();
    // A panic is reported like any other failure, and does not end the watch.
    let round = tokio::task::spawn_blocking(move || round::judge(&reader, &mut judge).map(|found| (found, judge)));
    let (verdicts, judge) = round.await.map_err(ApiError::internal)?.map_err(ApiError::internal)?;
    if !verdicts.is_empty() {
        root.commit(Command::Alarms(verdicts)).await?;
    }
    Ok(judge)
}
