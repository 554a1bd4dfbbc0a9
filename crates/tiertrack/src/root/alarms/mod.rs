//! Alarms: the leader judges the answers, commits what it finds, and only then is anyone told.
//!
//! ```text
//! answers -> signs -> judge -> Command::Alarms -> replicated state -> the API, and each Alertmanager
//! ```
//!
//! A new leader inherits every standing alarm, and loses only the few seconds that the judge had spent waiting.

mod alertmanager;
mod judge;
mod signs;

use std::time::Duration;

use tiertrack_protocol::root::{Command, Selection, State};
use tokio::time::sleep;

pub(super) use self::alertmanager::Alertmanager;
use self::judge::Judge;
use self::signs::{Limits, Signs};
use super::Root;
use super::handle::blocking;
use crate::http::ApiError;

const ROUND: Duration = Duration::from_secs(1);
/// A few hundred kB, well within one entry of the group's log. The rest are found again in the next round.
const MOST_VERDICTS: usize = 2000;

/// Raises and clears alarms whenever this root leads.
pub(super) async fn watch(root: Root) {
    let mut judge = Judge::default();
    loop {
        sleep(ROUND).await;
        if !root.leads() || review(&root, &mut judge).await.is_err() {
            // It waits for unbroken evidence, and this round had none.
            judge = Judge::default();
        }
    }
}

async fn review(root: &Root, judge: &mut Judge) -> Result<(), ApiError> {
    root.be_sure().await?;
    let clock = root.clone();
    let look = move |state: &State| {
        let queries = state.catalog().queries.values();
        let limits: Limits = queries.filter_map(|it| Some((it.name.clone(), (it.alarm?, it.rule)))).collect();
        let selection = Selection { queries: Some(limits.keys().cloned().collect()), ..Selection::default() };
        let copied: Vec<_> = state.copied_depots().map(str::to_owned).collect();
        (state.sight(&selection, clock.time(), &clock.leader_clocks()), limits, state.alarms().clone(), copied)
    };
    let (sight, limits, alarms, copied) = root.read(look).await;
    let answers = blocking(|| sight.map(|sight| sight.answers())).await.map_err(ApiError::internal)?;
    let mut verdicts = judge.weigh(&alarms, Signs::read(&answers, &limits).with_copies(copied));
    verdicts.raise.truncate(MOST_VERDICTS);
    verdicts.clear.truncate(MOST_VERDICTS);
    if !verdicts.is_empty() {
        root.commit(Command::Alarms(verdicts)).await?;
    }
    Ok(())
}
