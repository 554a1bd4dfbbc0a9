//! Invitations, and what is known of each node's release and certificate. No answer's content depends on any of it.
//!
//! An invitation is kept as the public half of its secret, so neither a root's disk nor a backup can be used to join. It
//! is used up by the first key that is presented with it. That key may present it again, since replies get lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, HubId, Problems, Time};

use super::State;
use crate::Outcome;
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::enrolment::{NodeFacts, PublicKey};
use tiertrack_protocol::history::Act;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Registry {
    /// A depot has one at most. A new one replaces it.
    invitations: BTreeMap<DepotId, Invitation>,
    /// The serial numbers of the certificates that were issued to machines that joined, oldest first.
    joined: BTreeMap<DepotId, Vec<u64>>,
    depots: BTreeMap<DepotId, NodeFacts>,
    hubs: BTreeMap<HubId, NodeFacts>,
    roots: BTreeMap<String, NodeFacts>,
    /// The id of the network's archive, which never changes.
    pub archive: Option<u64>,
    /// Until then, what each hub has offered, in the order and with the times of their first offers.
    pub archive_offers: Vec<(HubId, u64, tiertrack_protocol::time::Mono)>,
    /// What roots have been given as `--archive`, and the hubs whose offers have named one of those.
    #[serde(default)]
    pub archive_urls: BTreeSet<String>,
    #[serde(default)]
    pub named_offers: BTreeSet<HubId>,
    /// The joins that a restore took out of `joined`. They go by name, since it may have taken their depots too.
    recalled_joins: BTreeSet<(String, u64)>,
    pub moves: super::moves::Moves,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Invitation {
    key: PublicKey,
    expires_at: Time,
    /// The serial number of the certificate that it was used for.
    used_for: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RegistryChange {
    Invite {
        who: String,
        time: Time,
        depot: String,
        key: PublicKey,
        expires_at: Time,
    },
    /// The proposer has checked that the joiner holds the secret of `key`. `serial` follows from the joiner's own key.
    Redeem {
        time: Time,
        depot: String,
        key: PublicKey,
        serial: u64,
    },
    RootFacts {
        root: String,
        facts: NodeFacts,
    },
    /// A root has been given this `--archive`.
    NameArchive(String),
}

impl State {
    pub fn depot_facts(&self, depot: DepotId) -> Option<&NodeFacts> {
        self.registry.depots.get(&depot)
    }

    pub fn hub_facts(&self, hub: HubId) -> Option<&NodeFacts> {
        self.registry.hubs.get(&hub)
    }

    pub fn root_facts(&self, root: &str) -> Option<&NodeFacts> {
        self.registry.roots.get(root)
    }

    /// The serial numbers of the machines that have joined as this depot: oldest first, and then any that a restore had forgotten.
    pub fn joined(&self, depot: DepotId) -> Vec<u64> {
        let name = &self.catalog.depots[depot as usize].name;
        let recalled = self.registry.recalled_joins.range((name.clone(), 0)..=(name.clone(), u64::MAX));
        self.registry.joined.get(&depot).into_iter().flatten().chain(recalled.map(|it| &it.1)).copied().collect()
    }

    /// Whether every certificate that a depot is known to have has been revoked.
    pub(super) fn is_shut_out(&self, depot: DepotId) -> bool {
        let last_seen = self.depot_facts(depot).map(|it| self.is_revoked_key(it.serial_tag));
        let last_joined = self.joined(depot).last().map(|&serial| self.is_revoked(serial));
        last_seen.into_iter().chain(last_joined).reduce(|one, other| one && other) == Some(true)
    }

    pub(super) fn is_hub_shut_out(&self, hub: HubId) -> bool {
        !self.hubs[hub as usize].has_links() && self.hub_facts(hub).is_some_and(|it| self.is_revoked_key(it.serial_tag))
    }

    fn is_revoked_key(&self, serial_tag: u64) -> bool {
        self.revoked().any(|serial| is_tag_of(serial_tag, serial))
    }

    pub(super) fn joins(&self) -> BTreeSet<(String, u64)> {
        let named = self.registry.joined.iter().flat_map(|(&depot, serials)| {
            serials.iter().map(move |&serial| (self.catalog.depots[depot as usize].name.clone(), serial))
        });
        named.chain(self.registry.recalled_joins.iter().cloned()).collect()
    }

    pub(super) fn recall_joins(&mut self, joins: &BTreeSet<(String, u64)>) {
        for join in joins {
            if self.index.depots.get(&join.0).is_none_or(|&depot| !self.joined(depot).contains(&join.1)) {
                self.registry.recalled_joins.insert(join.clone());
            }
        }
    }

    /// Ends the invitations that have not been used, as far as this state knows, and names their depots.
    pub fn end_invitations(&mut self) -> Vec<String> {
        let unused = self.registry.invitations.extract_if(.., |_, invitation| invitation.used_for.is_none());
        unused.map(|(depot, _)| self.catalog.depots[depot as usize].name.clone()).collect()
    }

    /// The depot of this name, unless it has left the fleet.
    pub fn working_depot(&self, name: &str) -> Option<DepotId> {
        self.index.depots.get(name).copied().filter(|&id| self.catalog.depots[id as usize].retired_at.is_none())
    }

    pub(super) fn change_registry(&mut self, change: RegistryChange) -> Outcome {
        let outcome = match change {
            RegistryChange::Invite { who, time, depot, key, expires_at } => {
                self.invite(who, time, &depot, Invitation { key, expires_at, used_for: None })
            }
            RegistryChange::Redeem { time, depot, key, serial } => self.redeem(time, depot, key, serial),
            RegistryChange::NameArchive(url) => {
                self.registry.archive_urls.insert(url);
                Ok(())
            }
            RegistryChange::RootFacts { root, facts } => {
                self.registry.roots.insert(root, facts);
                Ok(())
            }
        };
        outcome.map_or_else(|why| Outcome::Refused(Problems(vec![why])), |()| Outcome::Done)
    }

    fn invite(&mut self, who: String, time: Time, name: &str, invitation: Invitation) -> Result<(), String> {
        let depot = self.working_depot(name).ok_or_else(|| format!("there is no depot named {name} in the fleet"))?;
        self.registry.invitations.insert(depot, invitation);
        self.access.record(AuditEntry { time, who, what: format!("invited depot {name}") });
        Ok(())
    }

    /// Why this invitation cannot be used for this certificate, if it cannot. A stranger's is refused without a commit.
    pub fn check_invitation(&self, time: Time, name: &str, key: PublicKey, serial: u64) -> Result<DepotId, String> {
        let found = self.working_depot(name).and_then(|depot| Some((depot, self.registry.invitations.get(&depot)?)));
        let Some((depot, invitation)) = found.filter(|(_, invitation)| invitation.key == key) else {
            return Err("this network did not make that invitation, or has replaced it with a newer one".into());
        };
        match invitation.used_for {
            Some(used_for) if used_for != serial => Err("the invitation has been used by another machine".into()),
            _ if self.is_revoked(serial) => Err("the certificate that the invitation gave has been revoked".into()),
            None if time > invitation.expires_at => Err("the invitation has expired".into()),
            _ => Ok(depot),
        }
    }

    fn redeem(&mut self, time: Time, name: String, key: PublicKey, serial: u64) -> Result<(), String> {
        let depot = self.check_invitation(time, &name, key, serial)?;
        let invitation = self.registry.invitations.get_mut(&depot).expect("it has just been checked");
        if invitation.used_for.replace(serial).is_none() {
            // A key that joins again gets the serial number that it had.
            self.registry.recalled_joins.remove(&(name.clone(), serial));
            self.registry.joined.entry(depot).or_default().push(serial);
            self.record(self.entry(name.clone(), time, Act::Join { depot: name.clone(), serial }));
            self.access.record(AuditEntry { time, who: name, what: format!("joined with certificate {serial}") });
        }
        Ok(())
    }

    /// A hub may speak for itself and for any depot.
    pub(super) fn hear_facts(&mut self, hub: HubId, nodes: Vec<(String, NodeFacts)>) {
        for (name, mut facts) in nodes {
            if name == self.catalog.hubs[hub as usize].name {
                self.note_watcher(hub, &facts.watches);
                self.registry.hubs.insert(hub, facts);
            } else if let Some(depot) = self.working_depot(&name) {
                // A link outlives a renewal, so one hub may still know only the certificate from before.
                let known =
                    self.registry.depots.get(&depot).filter(|known| is_tag_of(known.serial_tag, facts.serial_tag));
                facts.expires = known.map_or(facts.expires, |known| known.expires.max(facts.expires));
                self.registry.depots.insert(depot, facts);
            }
        }
    }
}

/// See [`NodeFacts::serial_tag`].
fn is_tag_of(tag: u64, serial: u64) -> bool {
    tag == serial || tag == u64::from(serial as u16)
}
