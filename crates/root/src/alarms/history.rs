//! The signs that the roots lack part of the catalog's history or of what they had covered, or would if they were lost.

use tiertrack_query::Millis;

use super::signs::Sign;
use crate::vault::Standing;
use crate::{State, Trouble};

/// The command that ends the wait for depots.
pub const STOP_WAITING: &str = "tiertrack migrate --call-it-a-restore";
/// Nodes that are running reach restored roots within a few dials. This leaves Alertmanager half of the minute in which someone must be paged.
const AWAITED_FOR: Millis = 20_000;
/// A gap that one slow write has caused is mended well within this.
const BEHIND_FOR: Millis = 15_000;
/// So that a page can still be read.
const MOST_NAMED: usize = 20;

pub(super) fn signs(state: &State) -> Vec<(Trouble, Sign)> {
    let depots =
        (0..).zip(&state.catalog().depots).filter(|(id, depot)| state.is_held(*id) && depot.retired_at.is_none());
    let held = depots.map(|(_, depot)| {
        let reason =
            "it has heard of a change of its sensors that the roots lack. It logs on, and nothing new of it counts";
        (Trouble::Held(depot.name.clone()), Sign::Present { reason: reason.into(), patience: 0 })
    });
    // Roots that doubt their disks take no token, so no hub can be given up.
    let doubt = state.why_disks_are_doubted().map(|why| {
        let meanwhile = match state.counts_in_doubt() {
            true => "excursions page, but no token is taken",
            false => "no reading counts, and an excursion pages only as `unlisted`",
        };
        (Trouble::Epoch, Sign::Present { reason: format!("{meanwhile}: {why}"), patience: AWAITED_FOR })
    });
    let quorum = state.why_a_quorum_is_awaited().map(|why| {
        let hubs = Vec::from_iter(state.unheard_hubs().take(MOST_NAMED)).join(" ");
        let reason = format!("{why}. To do without those that are away, run `tiertrack catalog give-up {hubs}`");
        (Trouble::Epoch, Sign::Present { reason, patience: AWAITED_FOR })
    });
    let awaited = state.awaited_hubs().filter(|_| !state.doubts_its_disk()).map(|(hub, differs)| {
        let (reason, patience) = match differs {
            true => (
                "it has more of the catalog's history than the roots, so no change can be made. Restore again with its file \
                 `history` in place of the root's. If that can be done without",
                0,
            ),
            false => ("no reading counts until over half the hubs have linked to the restored roots. If it is gone", AWAITED_FOR),
        };
        let reason = format!("{reason}, run `tiertrack catalog give-up {hub}`");
        (Trouble::HistoryAwaited(hub.to_owned()), Sign::Present { reason, patience })
    });
    let behind = state.depots_to_catch_up().take_while(|_| state.is_catching_up()).map(|depot| {
        let reason = format!(
            "answers get 503 until it has sent again what was covered before the upgrade. Connect it, or let its \
             coverage move back with `{STOP_WAITING}`"
        );
        (Trouble::CoverageAwaited(depot.to_owned()), Sign::Present { reason, patience: AWAITED_FOR })
    });
    let vault = (state.vault() == Standing::Behind).then(|| {
        let why = state.vault_failure().unwrap_or("their state is still being written");
        let reason = format!("if every root were lost now, the vault could not bring them back whole: {why}");
        (Trouble::VaultBehind, Sign::Present { reason, patience: BEHIND_FOR })
    });
    let epoch = state.awaits_an_operator().then(|| {
        let reason = format!(
            "they were restored without a whole vault, so coverage has gone back. Accept that with `{STOP_WAITING}`"
        );
        (Trouble::Epoch, Sign::Present { reason, patience: 0 })
    });
    held.chain(awaited)
        .chain(behind)
        .chain(vault)
        .chain(doubt.or(epoch).or(quorum.filter(|_| !state.is_resuming())))
        .collect()
}

#[test]
fn roots_that_doubt_their_disks_page_with_what_ends_that_and_name_no_hub() {
    let mut state = crate::vault::tests::founded();
    state.apply(crate::Command::Vault(crate::vault::VaultStep::Doubt(9)));
    let signs = signs(&state);
    assert!(matches!(&signs[..], [(Trouble::Epoch, Sign::Present { reason, .. })] if reason.contains("--trust-disk")));
}
