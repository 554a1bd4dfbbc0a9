//! What every root knows of [the vault](crate::vault): how far the log has got, and whether the vault has it all.

mod quorum;
mod vouching;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::{Act, Revocations};
use tiertrack_protocol::{Token, TokenHash};
use tiertrack_query::Time;

use self::quorum::Quorum;
use self::vouching::Vouching;
use super::State;
use super::founding::in_parts;
use super::restore::Origin;
use crate::vault::{Position, deflate, inflate};
use crate::{Change, Command};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// The last leader had no vault.
    #[default]
    None,
    /// The state is a backup's, and no leader has looked for a later one.
    Unread,
    /// The state is the vault's, or is thought to be, and nothing has counted since.
    /// Nothing does until the vault is whole again, or has failed.
    Loaded {
        has_heard_hubs: bool,
    },
    Behind,
    Whole,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum VaultStep {
    /// A leader's first command, which is not shipped. Nothing of an earlier leader's can commit after it. With a vault, it has
    /// a number for the group, in case that needs one.
    Reign {
        group: Option<u64>,
    },
    /// What follows has not been shipped.
    Gap {
        reign: u64,
    },
    /// Why the vault is behind.
    Failed(String),
    /// The vault has all that came before.
    Whole,
    /// A part of a state that takes the place of this one. It is not shipped.
    Part {
        number: usize,
        is_last: bool,
        bytes: Arc<[u8]>,
    },
    /// The roots' disks may be old copies, and the vault has not shown that they are not. It is not shipped.
    Doubt(Time),
    /// The vault has been read since and has no later state, or an operator vouches for the disks. It is not shipped.
    EndOfDoubt,
    /// No root has shown that its disk is no old copy, and the vault may be a copy of the same age. It is not shipped, so it only
    /// withholds answers, and has each leader begin with [`VaultStep::AskHubs`].
    Reboot,
    AskHubs,
}

/// Whether the roots may write to a vault that others have written to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Title {
    #[default]
    None,
    /// They were restored or may have been, and no hub has linked. It may be a rehearsal, beside roots that still use the vault.
    Unproven,
    /// Their disks may be old copies, and the vault may have all that those lack.
    Doubted,
    Heir,
}

impl VaultStep {
    pub(crate) fn parts_of(state: &State) -> Vec<Command> {
        let part = |number, is_last, bytes| Command::Vault(VaultStep::Part { number, is_last, bytes });
        in_parts(&deflate(&state.snapshot()), part)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct VaultRecord {
    standing: Standing,
    failure: Option<String>,
    /// That of the last command.
    position: Position,
    /// The group and reign of the next.
    writer: (u64, u64),
    /// These roots were restored, and have yet to take the vault over from those that were lost.
    is_heir: bool,
    /// The groups that these disks wrote as, before a reboot that the vault has not vouched for. If the disks are old copies, then the
    /// roots that they were copied from went on as one of those. So they go on as a new group, which takes the vault over.
    former_groups: BTreeSet<u64>,
    /// Some roots of this network have had a vault, or may have.
    was_used: bool,
    vouching: Vouching,
    quorum: Quorum,
}

impl VaultRecord {
    pub fn count_command(&mut self) {
        if self.standing != Standing::Unread {
            let (group, reign) = self.writer;
            self.position = Position { group, reign, commands: self.position.commands + 1 };
        }
    }

    pub fn note_restore(&mut self) {
        // What it has applied since a load is no reason to prefer it to the vault.
        let position = if self.is_loaded() { Position { group: 1, ..Position::default() } } else { self.position };
        let (standing, writer) = (Standing::Unread, self.writer);
        let VaultRecord { was_used, former_groups, .. } = std::mem::take(self);
        *self =
            VaultRecord { standing, position, writer, is_heir: true, was_used, former_groups, ..Default::default() };
    }

    /// The new roots may take over what the old ones wrote, and nothing else.
    pub fn note_upgrade(&mut self) {
        let VaultRecord { was_used, mut former_groups, writer: (group, _), .. } = std::mem::take(self);
        former_groups.extend((group > 0).then_some(group));
        *self = VaultRecord { was_used, former_groups, ..Default::default() };
    }

    /// This state is to take the place of one that the vault may have whole.
    pub fn note_unshipped_state(&mut self) {
        self.standing = if self.standing == Standing::Whole { Standing::Behind } else { self.standing };
    }

    pub fn note_use(&mut self) {
        self.was_used = true;
    }

    pub fn is_loaded(&self) -> bool {
        matches!(self.standing, Standing::Loaded { .. })
    }

    /// What counts from now on does not follow from what the vault has.
    pub fn note_epoch(&mut self) {
        self.standing = if self.is_loaded() { Standing::Behind } else { self.standing };
        self.vouching.note_epoch();
        self.quorum = Quorum::default();
    }

    pub fn hear_hubs(&mut self) {
        if let Standing::Loaded { has_heard_hubs } = &mut self.standing {
            *has_heard_hubs = true;
        }
    }
}

impl State {
    pub fn vault(&self) -> Standing {
        self.vault.standing
    }

    /// Why it is behind, if it has failed.
    pub fn vault_failure(&self) -> Option<&str> {
        self.vault.failure.as_deref().filter(|_| self.vault() == Standing::Behind)
    }

    pub fn vault_position(&self) -> Position {
        self.vault.position
    }

    /// The group and reign of the next command.
    pub fn vault_writer(&self) -> (u64, u64) {
        self.vault.writer
    }

    /// Whether nothing but the store itself keeps the vault from being whole.
    pub fn may_write_to_the_vault(&self) -> bool {
        self.vault() != Standing::Loaded { has_heard_hubs: false }
            && !matches!(self.title_to_the_vault(), Title::Unproven | Title::Doubted)
    }

    pub(crate) fn title_to_the_vault(&self) -> Title {
        match self.vault.is_heir {
            _ if self.doubted_place().is_some() => Title::Doubted,
            false if self.vault.former_groups.is_empty() => Title::None,
            _ if self.restore.shown.is_empty() => Title::Unproven,
            false => Title::None,
            true => Title::Heir,
        }
    }

    /// What these have written is the roots' own to take over.
    pub(crate) fn former_vault_groups(&self) -> &BTreeSet<u64> {
        &self.vault.former_groups
    }

    /// While the vault is whole this changes nothing but the reign, so whoever replays the log needs no more than that.
    pub(super) fn begin_reign(&mut self, group: Option<u64>) {
        self.founding_parts.clear();
        let VaultRecord { standing, writer, .. } = self.vault;
        if self.restore.origin == Origin::Founding && self.ticks == 0 {
            self.vault.quorum.note_founding();
        }
        let may_be_a_copy = self.has_yet_to_ask_hubs() && standing != Standing::Whole;
        self.vault.former_groups.extend(group.and(Some(writer.0)).filter(|&own| may_be_a_copy && own > 0));
        let is_new = standing == Standing::Unread || writer.0 == 0 || may_be_a_copy;
        self.vault.writer = (group.filter(|_| is_new).map_or(writer.0, |it| it.max(writer.0 + 1)), writer.1 + 1);
        match (standing, group) {
            (Standing::Whole | Standing::Loaded { .. }, Some(_)) => {}
            // A backup from before its first vault learns of that from the history.
            (Standing::None, Some(_)) if !self.vault.was_used && self.ticks > 0 => {
                self.leave_the_vault(Standing::Behind)
            }
            (Standing::None | Standing::Unread, Some(_)) => self.vault.standing = Standing::Behind,
            (Standing::None | Standing::Unread, None) => self.vault.standing = Standing::None,
            // The last leader may have shipped the end of a gap, and failed before that was applied.
            (_, Some(_)) => self.leave_the_vault(Standing::Behind),
            (_, None) => self.leave_the_vault(Standing::None),
        }
        self.vault.was_used |= group.is_some();
    }

    /// Stands for the [`VaultStep::Reign`]s before some commands from the vault.
    pub fn replay_reign(&mut self, reign: u64) {
        self.vault.writer.1 = reign;
    }

    pub(super) fn take_vault_step(&mut self, step: VaultStep) {
        match step {
            VaultStep::Reign { .. } | VaultStep::Part { .. } | VaultStep::Reboot => {
                unreachable!("it has no place in the shipped log")
            }
            VaultStep::AskHubs => self.ask_hubs_after_a_reboot(),
            VaultStep::Gap { reign } => {
                self.vault.writer.1 = reign;
                self.leave_the_vault(Standing::Behind);
            }
            VaultStep::Failed(why) => self.vault.failure = Some(why),
            VaultStep::Doubt(time) => self.doubt_the_disk(time),
            VaultStep::EndOfDoubt => self.stop_doubting_the_disk(),
            VaultStep::Whole => {
                (self.vault.standing, self.vault.failure, self.vault.is_heir) = (Standing::Whole, None, false);
                self.vault.former_groups.clear();
                self.review_restore();
            }
        }
    }

    fn leave_the_vault(&mut self, standing: Standing) {
        self.vault.standing = standing;
        self.leave_earlier_states_behind(self.ticked_at.unwrap_or(0));
        self.give_up_awaiting_the_vault();
        self.review_restore();
    }

    /// Call as an epoch begins. No vault from before it may pass for whole.
    pub(super) fn disown_vaults(&mut self, time: Time) {
        if self.vault.was_used {
            self.leave_earlier_states_behind(time);
        }
    }

    /// Every root and hub will have this entry, and no earlier backup or vault has. So none of those can pass for the last state.
    pub(super) fn leave_earlier_states_behind(&mut self, time: Time) {
        self.record(self.entry(String::new(), time, Act::Unshipped));
    }

    pub(super) fn take_part_of_state(&mut self, number: usize, is_last: bool, bytes: Arc<[u8]>) {
        if let Some(Ok(state)) = self.gather_snapshot(number, is_last, bytes).as_deref().map(State::restore) {
            *self = state;
        }
    }

    /// Takes a [`VaultStep::Part`]. With the last, gives the snapshot that is to take this state's place, in the format of the release that made it.
    pub fn gather_snapshot(&mut self, number: usize, is_last: bool, bytes: Arc<[u8]>) -> Option<Vec<u8>> {
        inflate(&self.gather_part(number, is_last, bytes)?)
    }

    /// Call once the vault has been replayed. The operator vouches that the tokens which were `brought` have not been revoked.
    pub(crate) fn go_on_from_the_vault(
        &mut self,
        group: u64,
        time: Time,
        brought: BTreeSet<TokenHash>,
        accepts_an_epoch: bool,
    ) {
        let (standing, last) = (Standing::Loaded { has_heard_hubs: false }, std::mem::take(&mut self.vault));
        self.vault = VaultRecord { standing, failure: None, writer: (group, 0), is_heir: true, was_used: true, ..last };
        self.doubt_the_vault(brought, accepts_an_epoch, time);
        self.access.record(AuditEntry { time, who: "the roots".into(), what: "loaded the vault".into() });
    }

    /// Makes again the tokens and revocations of the state that this one replaces.
    pub(crate) fn carry_over(&mut self, tokens: &[(String, Token)], revocations: &Revocations, time: Time) {
        let known = self.revocations();
        let is_new = |token: &Token| self.authorize(&token.hash).is_none() && !known.tokens.contains(&token.hash);
        let new = tokens.iter().filter(|it| is_new(&it.1)).cloned();
        let mut changes = Vec::from_iter(new.map(|(name, token)| Change::CreateToken { name, token }));
        let revoked = revocations.without(&known);
        changes.extend((revoked != Revocations::default()).then_some(Change::RevokeAgain(revoked)));
        changes.into_iter().for_each(|change| drop(self.change_at_once("restore".into(), time, change)));
    }
}
