//! Hubs that have more of the history than the roots, and are not in their fleet: the change that added one is among what was lost.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::history::{Block, Head};
use tiertrack_query::{HubId, Time};

use super::{Origin, State};

/// What such a hub has shown: its [`tiertrack_protocol::history::History::proof`]. Each block has a root's signature.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proof {
    pub name: String,
    /// Of the hub's certificate.
    pub serial: u64,
    pub head: Head,
    pub blocks: Vec<Block>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Outsider {
    serial: u64,
    head: Head,
    /// Otherwise it has proved nothing, or has been given up.
    has_more: bool,
}

impl State {
    /// How many blocks a hub that is not in the fleet may skip, if it is to show what this history is. It has no credit, so any but its first
    /// proof waits for spare budget.
    pub(crate) fn proof_wanted(&self, name: &str, head: Head) -> Option<usize> {
        let is_due = self.restore.outsiders.get(name).is_none_or(|it| it.head != head && self.has_spare_budget());
        (is_due && !self.history().has(head)).then(|| self.blocks_known_of(head))
    }

    pub(in crate::state) fn hear_outsider(&mut self, Proof { name, serial, head, mut blocks }: Proof) {
        let hub = self.index.hubs.get(&name).copied();
        if hub.is_some_and(|hub| !self.catalog.hubs[hub as usize].retired) || self.proof_wanted(&name, head).is_none() {
            return;
        }
        let restore = &self.restore;
        let lacks_nothing = matches!(restore.origin, Origin::Folder | Origin::Upgrade) && !restore.was_loaded;
        let is_given_up = hub.is_some_and(|hub| restore.given_up.contains(&hub));
        // The lost roots' key may have been revoked since. A hub that these roots have heard before has no such excuse.
        let is_new = !restore.outsiders.contains_key(&name);
        let proves = |block: &&Block| !self.history().holds(block) && (is_new || self.is_trusted(block));
        let proof = blocks.iter().find(proves).filter(|_| !lacks_nothing && !is_given_up).map(Block::tag);
        if let Some(tag) = proof {
            self.takes_proof(tag, "a hub that these roots do not know has more of the catalog's history");
            blocks.truncate(blocks.iter().take_while(|block| self.is_trusted(block)).count());
            self.revoke_as_in(&mut blocks);
        }
        self.restore.outsiders.insert(name, Outsider { serial, head, has_more: proof.is_some() });
    }

    pub(super) fn awaited_outsiders(&self) -> impl Iterator<Item = &str> {
        let awaited = self.restore.outsiders.iter().filter(|(_, it)| it.has_more && !self.is_revoked(it.serial));
        awaited.map(|(name, _)| name.as_str())
    }

    pub(super) fn give_up_outsiders(&mut self, who: &str, time: Time, names: &[String]) {
        let named = self.restore.outsiders.iter_mut().filter(|(name, _)| names.contains(name));
        let gone =
            Vec::from_iter(named.filter_map(|(name, it)| std::mem::take(&mut it.has_more).then(|| name.clone())));
        if !gone.is_empty() {
            self.audit_giving_up(who.into(), time, &gone);
        }
    }

    /// Whether a hub that has since been added had this history when it was given up.
    pub(super) fn was_given_up_outside(&self, hub: HubId, head: Head) -> bool {
        let outsider = self.restore.outsiders.get(&self.catalog.hubs[hub as usize].name);
        outsider.is_some_and(|it| it.head == head && !it.has_more)
    }
}
