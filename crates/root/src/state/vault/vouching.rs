//! Who vouches that the state which roots begin with is the newest.
//!
//! No state can show that of itself: an old copy of a vault or of a disk is as valid as the last. So each root tells its hubs the
//! `version` that it has reached, and roots that cannot be sure ask them. A hub that was told of a later one proves that this state is old.
//!
//! | The roots begin with | Who vouches | Until then |
//! |---|---|---|
//! | Disks that are proven not to be old copies | Nobody need | |
//! | Disks that a whole vault agrees with, or that have no vault | [Half the hubs](super::quorum) | No answer is given |
//! | Any other disks | The vault once it can be read, or over half the hubs | No token is taken. Nothing counts until a hub has vouched, and the others have had time to link |
//! | The vault's state | Over half the hubs | Nothing counts, and only the tokens that the operator brought are taken |
//! | A founding | [Over half the hubs](super::quorum) | No answer is given |
//!
//! What a hub was told is not signed, so it is believed only at that hub's first link.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::TokenHash;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{HubId, Time};

use super::{Standing, State};
use crate::vault::Position;

/// Hubs that are running link within a few dials. One that shows old disks before anything has counted spares the network an epoch.
const FOR_HUBS_TO_LINK: Duration = Duration::from_secs(10);

/// How far a doubt of the disks has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    /// Since then. It ends with the wait for hubs.
    Waiting(Mono),
    /// A node has shown that they are old.
    Old,
    /// Too few hubs have vouched, and no excursion may go unpaged for that. It ends with the wait for witnesses.
    Counting {
        may_ask_the_vault: bool,
    },
    Epoch,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Source {
    #[default]
    Own,
    /// With the tokens that the operator vouches for.
    Vault(BTreeSet<TokenHash>),
    /// One that may be an old copy, with where its log had got to.
    Disk { position: Position, writer: (u64, u64), stage: Stage },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Vouching {
    source: Source,
    /// For each hub that has yet to be asked, the last version that it may have been told of.
    known_to: BTreeMap<HubId, u64>,
}

impl Vouching {
    /// It explains whatever any hub has been told.
    pub fn note_epoch(&mut self) {
        self.known_to.clear();
        self.enter(Stage::Epoch);
    }

    fn stage(&self) -> Option<Stage> {
        if let Source::Disk { stage, .. } = self.source { Some(stage) } else { None }
    }

    fn enter(&mut self, next: Stage) {
        if let Source::Disk { stage, .. } = &mut self.source {
            *stage = next;
        }
    }
}

impl State {
    /// Call before the version moves on. A hub that has not answered an earlier question can have been told of nothing since.
    pub(in crate::state) fn note_known_version(&mut self) {
        let known_to = &mut self.vault.vouching.known_to;
        (0..self.hubs.len() as HubId).for_each(|hub| _ = known_to.entry(hub).or_insert(self.version));
    }

    fn ask_hubs(&mut self, source: Source, accepts_an_epoch: bool, time: Time) {
        self.vault.vouching.source = source;
        self.note_known_version();
        self.await_most_hubs(accepts_an_epoch);
        self.await_witnesses();
        self.pass_unknown_versions(time);
    }

    pub(super) fn doubt_the_vault(&mut self, brought: BTreeSet<TokenHash>, accepts_an_epoch: bool, time: Time) {
        self.ask_hubs(Source::Vault(brought), accepts_an_epoch, time);
    }

    pub(super) fn doubt_the_disk(&mut self, time: Time) {
        let (position, writer) = (self.vault.position, self.vault.writer);
        if self.vault.standing == Standing::Whole {
            self.vault.standing = Standing::Loaded { has_heard_hubs: false };
        }
        self.ask_hubs(Source::Disk { position, writer, stage: Stage::Waiting(self.now) }, false, time);
    }

    /// Call at each tick. Whatever shows the disks to be old from then on begins an epoch, since the vault lacks what has counted.
    pub(in crate::state) fn review_doubt(&mut self) {
        let has_waited = |stage| matches!(stage, Stage::Waiting(since) if self.now - since >= FOR_HUBS_TO_LINK);
        let is_open = self.is_resuming() && self.awaits_witnesses();
        if !is_open || !self.vault.vouching.stage().is_some_and(has_waited) || self.restore.shown.is_empty() {
            return;
        }
        let may_ask_the_vault = self.doubted_place().is_some();
        self.vault.vouching.enter(Stage::Counting { may_ask_the_vault });
        if may_ask_the_vault {
            self.vault.failure = Some("the roots write nothing to it while their data may be an old copy".into());
            self.leave_the_vault(Standing::Behind);
        }
        self.end_wait();
    }

    /// Whether readings count and excursions page, though the roots [doubt their disks](State::doubts_its_disk).
    pub fn counts_in_doubt(&self) -> bool {
        matches!(self.vault.vouching.stage(), Some(Stage::Counting { .. })) && self.awaits_witnesses()
    }

    /// What has been applied during the doubt is not in the vault, so there is a gap until the next state is.
    pub(super) fn stop_doubting_the_disk(&mut self) {
        if self.doubts_its_disk() {
            self.leave_the_vault(Standing::Behind);
        }
        if self.doubts_its_disk() {
            self.stop_awaiting_witnesses();
            self.end_wait();
        }
    }

    /// Whether the roots are waiting to learn that their disks were not old copies.
    pub fn doubts_its_disk(&self) -> bool {
        self.is_resuming() && self.is_from_a_doubted_disk() || self.counts_in_doubt()
    }

    /// For an operator. It names no node, since no token is taken meanwhile.
    pub fn why_disks_are_doubted(&self) -> Option<&'static str> {
        self.doubts_its_disk().then(|| match self.awaits_the_vault() {
            true => {
                "the roots' data is an old copy, and they are waiting to load the vault. To do without what it holds, give them an \
                 empty one"
            }
            false => {
                "the roots' data may be an old copy, and they are waiting for the vault, or for over half the hubs, to show that it \
                 is not. If you know that it is not, start them once with --trust-disk"
            }
        })
    }

    /// If so, the roots' files of the history may be as old.
    pub(in crate::state) fn is_from_a_doubted_disk(&self) -> bool {
        matches!(self.vault.vouching.source, Source::Disk { .. })
    }

    /// The position and writer that the disks had, while the vault could still settle the doubt.
    pub fn doubted_place(&self) -> Option<(Position, (u64, u64))> {
        let Source::Disk { position, writer, stage } = self.vault.vouching.source else { return None };
        let may_ask = match stage {
            Stage::Counting { may_ask_the_vault } => may_ask_the_vault && self.counts_in_doubt(),
            _ => self.vault.standing == Standing::Loaded { has_heard_hubs: false },
        };
        may_ask.then_some((position, writer))
    }

    /// Whether the disks have been shown to be old. The vault may have all that they lack, so the roots wait for it as restored ones do.
    pub fn awaits_the_vault(&self) -> bool {
        self.vault.vouching.stage() == Some(Stage::Old)
    }

    /// Some node knows of more than this state. Returns whether the vault is to be awaited, in place of an epoch.
    pub(in crate::state) fn turns_to_the_vault(&mut self) -> bool {
        let may_ask = self.doubted_place().is_some() && !self.counts_in_doubt();
        self.vault.vouching.enter(if may_ask { Stage::Old } else { Stage::Epoch });
        may_ask
    }

    /// Begins an epoch if the roots were waiting for a vault, and are to do without it.
    pub(super) fn give_up_awaiting_the_vault(&mut self) {
        if self.awaits_the_vault() {
            self.takes_proof(self.vault.position.commands, "the roots' data was an old copy, and no vault has more");
        }
    }

    /// What a hub may be told, once it has been asked.
    pub(crate) fn version_for(&self, hub: HubId) -> Option<u64> {
        (!self.is_resuming() && self.known_to(hub).is_none()).then_some(self.version)
    }

    pub(in crate::state) fn known_to(&self, hub: HubId) -> Option<u64> {
        self.vault.vouching.known_to.get(&hub).copied()
    }

    /// No earlier epoch explains that, since its versions have passed all before it.
    pub(in crate::state) fn hear_of_later_version(&mut self, hub: HubId) {
        if let Some(version) = self.known_to(hub) {
            self.learn_of_being_old(
                version.rotate_left(32),
                "a hub has been told of a later state than these roots had",
            );
        }
    }

    pub(in crate::state) fn note_vouched(&mut self, hub: HubId) {
        self.vault.vouching.known_to.remove(&hub);
    }

    /// Whether one of so many `roots` must not take this token yet. A lone one that was restored with its file has missed no change.
    pub fn may_have_missed_revocation_of(&self, token: &TokenHash, roots: usize) -> bool {
        self.awaits_witnesses()
            && match &self.vault.vouching.source {
                Source::Own => roots > 1,
                Source::Vault(brought) => !brought.contains(token),
                Source::Disk { .. } => true,
            }
    }
}
