//! Answers that are withheld after a restore, or a migration from a root's folder.

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use tiertrack_root::Change;
use tiertrack_root::alarms::STOP_WAITING;
use tiertrack_root::vault::Standing;
use utoipa::ToSchema;

use super::{Admin, Refusal};
use crate::daemon::root::Root;
use crate::http::ApiError;

/// What `/-/ready` adds meanwhile.
pub(crate) const CATCHING_UP: &str = "answers are withheld after a restore or an upgrade";
/// Enough for a hub's worth of depots, and still a line that can be read.
const MOST_NAMED: usize = 50;

impl Root {
    /// Fails while an answer would move coverage back. Call once the root is sure.
    pub(in crate::daemon::root) async fn be_caught_up(&self) -> Result<(), ApiError> {
        let why = self.glance(|state| state.withholds_answers().then(|| why_no_answer(state))).await;
        why.map_or(Ok(()), |why| Err(ApiError::unavailable(why)))
    }
}

fn why_no_answer(state: &tiertrack_root::State) -> String {
    if let Some(why) = state.why_disks_are_doubted() {
        return why.to_owned();
    }
    if state.vault() == (Standing::Loaded { has_heard_hubs: true }) {
        return "the restored roots are writing their state to the vault".to_owned();
    }
    let has_a_longer_wait = state.is_resuming() || state.is_catching_up() || state.awaits_an_operator();
    if let Some(why) = state.why_a_quorum_is_awaited().filter(|_| !has_a_longer_wait) {
        let hubs = first_few(state.unheard_hubs());
        return format!("{why}. Connect these, or do without them by `tiertrack catalog give-up`: {hubs}");
    }
    match first_few(state.depots_to_catch_up()) {
        _ if state.is_resuming() => format!(
            "the roots have loaded the vault, and are waiting for over half the hubs to show that it was whole. Connect these, or \
             name any that is gone for good with `tiertrack catalog give-up`: {}",
            first_few(state.awaited_hubs().map(|(hub, _)| hub))
        ),
        depots if state.awaits_an_operator() => format!(
            "the roots were restored without a whole vault, so an epoch has begun, and coverage has gone back. Accept that with \
             `{STOP_WAITING}`. {}",
            if depots.is_empty() {
                "Every depot has reported again".into()
            } else {
                format!("These depots have yet to report again: {depots}.")
            }
        ),
        depots if depots.is_empty() => "every depot has caught up; waiting for the last rows".to_owned(),
        depots => format!(
            "waiting for depots to send again what had been covered before the migration: {depots}. Upgrade and connect them, or \
             let their coverage move back with `{STOP_WAITING}`"
        ),
    }
}

fn first_few<'a>(mut names: impl Iterator<Item = &'a str>) -> String {
    let named = Vec::from_iter(names.by_ref().take(MOST_NAMED)).join(", ");
    match names.count() {
        0 => named,
        more => format!("{named}, and {more} more"),
    }
}

fn awaited(state: &tiertrack_root::State) -> Vec<String> {
    state.depots_to_catch_up().map(str::to_owned).collect()
}

#[derive(Serialize, ToSchema)]
pub(super) struct GivenUp {
    /// The depots that were still awaited, whose coverage has moved back.
    depots: Vec<String>,
    /// Whether an epoch was awaiting this.
    epoch: bool,
}

/// Accepts an epoch, or ends the wait for depots that follows a migration from a root's folder.
///
/// The roots then answer at once. Coverage moves back for the depots that have yet to catch up.
#[utoipa::path(post, path = "/api/v1/migration/restore",
    responses((status = 200, body = GivenUp), (status = "default", body = Refusal)))]
pub(super) async fn call_it_a_restore(State(root): State<Root>, Admin(who): Admin) -> Result<Json<GivenUp>, ApiError> {
    let (depots, epoch) = root.glance(|state| (awaited(state), state.awaits_an_operator())).await;
    root.change(&who, Change::CallItARestore).await?;
    Ok(Json(GivenUp { depots, epoch }))
}
