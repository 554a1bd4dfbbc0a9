//! Takes up operators' changes, at the moment when that disturbs least.
//!
//! A depot that gets a new config is welcomed again, and says nothing for a round trip. So a change of queries waits for
//! the lull after a report, when depots have most of a beat to spare. However fast changes come, a depot is welcomed
//! once a beat, and reports in between. The root can read reports under the old configs meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use tiertrack_query::QueryId;

use super::Hub;
use crate::depots::index::MemberIndex;
use crate::indexed::ALL_TIME;
use tiertrack_protocol::DepotConfig;
use tiertrack_protocol::message::{LayoutChange, MemberRevision, Revision};

impl Hub {
    /// Revocations, and depots that have joined the fleet, do not wait.
    pub(super) fn hear_revision(&mut self, revision: Revision) {
        self.revoked.extend(revision.revoked.iter());
        self.review_links();
        self.retry_held();
        self.revisions.push(revision);
    }

    /// Whether there are revisions to take up now. A depot turns readings away until it knows their sensor or their token,
    /// so those do not wait for a lull, unless the hub is so large that it needs all of one.
    pub(super) fn has_revisions_for(&self, is_lull: bool) -> bool {
        let is_urgent = |it: &MemberRevision| it.tokens.is_some() || matches!(it.layout, LayoutChange::Replaced(_));
        self.revisions
            .iter()
            .any(|revision| is_lull || (!self.staggers_welcomes() && revision.members.iter().any(is_urgent)))
    }

    /// Also call before acting on anything that the root sent later, and that names members' configs.
    pub(super) fn take_up_revisions(&mut self) {
        let mut changed = BTreeMap::<_, bool>::new();
        for Revision { deleted, revoked, members } in std::mem::take(&mut self.revisions) {
            self.stream.iter_mut().for_each(|stream| stream.revisions += 1);
            self.allowances.forget(&deleted);
            for revision in members {
                let (depot, Some(member)) = (revision.depot, self.members.get_mut(&revision.depot)) else { continue };
                member.follow(&revision);
                let has_new_sensors = matches!(revision.layout, LayoutChange::Replaced(_));
                let warrant = revision.warrant.clone();
                // Otherwise it lacks the config that this one amends, and fetches the whole.
                if let Some(config) = revised(member.config(), revision, &deleted, &revoked) {
                    self.reconfigure(depot, config, warrant);
                    *changed.entry(depot).or_default() |= has_new_sensors;
                }
            }
        }
        if self.staggers_welcomes() {
            self.stagger_welcomes(&changed);
        }
        self.take_back_past_moves();
    }

    /// A member that has reported past a sensor's move must do that stretch again. Were it to carry on, its next report would be merged
    /// with those, and hide from the root that they were made before it had heard.
    pub(super) fn take_back_past_moves(&mut self) {
        if self.stream.is_none() {
            return;
        }
        for depot in self.members.find(MemberIndex::OutrunsMove, ALL_TIME) {
            if self.members.get_mut(&depot).is_some_and(|member| member.go_back_before_move()) {
                self.allowances.reconsider();
                self.invite(depot);
            }
        }
    }
}

fn revised(
    old: &DepotConfig,
    new: MemberRevision,
    deleted: &[QueryId],
    revoked: &Arc<[u64]>,
) -> Option<Arc<DepotConfig>> {
    let layout = match new.layout {
        LayoutChange::Replaced(whole) => return whole,
        LayoutChange::Amended(amendment) => Arc::new(old.layout.amended(deleted, *amendment)?),
        LayoutChange::None => old.layout.clone(),
    };
    let config = DepotConfig::new(layout, new.tokens.unwrap_or_else(|| old.tokens.clone()), revoked.clone());
    (config.digest == new.digest).then(|| config.into())
}
