//! Takes up operators' changes, at the moment when that disturbs least.
//!
//! Most are [amendments](tiertrack_protocol::amendment), which disturb nobody, and are taken up as they come. But a depot whose sensors or
//! rules change is welcomed again, and says nothing for a round trip. So a change of rules waits for the lull after a report, when depots
//! have most of a beat to spare. However fast changes come, those that need welcomes have one short turn in a beat, so depots report in
//! between. The root can read reports under the old configs meanwhile.

use std::collections::VecDeque;
use std::sync::Arc;

use tiertrack_protocol::DepotConfig;
use tiertrack_protocol::amendment::ConfigAmendment;
use tiertrack_protocol::message::{LayoutChange, MemberRevision, Revision};
use tiertrack_protocol::time::Mono;

use super::Hub;
use crate::chores::work_to_amend;
use crate::depots::index::MemberIndex;
use crate::indexed::ALL_TIME;
use crate::workers;

/// A hub with no more members than this welcomes them all in a tenth of a second.
const FEW_MEMBERS: usize = 60;

/// Heard, and not yet taken up.
#[derive(Default)]
pub(crate) struct Revisions {
    queue: VecDeque<Revision>,
    /// When the last turn began, and how many of the queue came in time for it.
    turn: Option<(Mono, usize)>,
}

impl Revisions {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }
}

impl Hub {
    /// Revocations, and depots that have joined the fleet, do not wait.
    pub(super) fn hear_revision(&mut self, revision: Revision) {
        self.revoked.extend(revision.revoked.iter());
        self.review_links();
        self.retry_held();
        let Revisions { queue, turn } = &mut self.chores.revisions;
        queue.push_back(revision);
        // One change comes to a large hub in many parts.
        if let Some((_, count)) = turn.as_mut().filter(|turn| self.clock - turn.0 < self.tuning.beat / 4) {
            *count = queue.len();
        }
    }

    /// Takes up the next revision if it is due, and returns whether it was.
    pub(crate) fn revise_next(&mut self) -> bool {
        let Revisions { queue, turn } = &self.chores.revisions;
        let Some(next) = queue.front() else { return false };
        let is_amended = |it: &MemberRevision| {
            self.conns_of(it.depot).is_empty() || keeps_head(it) && self.amendable_link(it.depot).is_some()
        };
        if turn.is_none_or(|turn| turn.1 == 0)
            && !self.is_inbox_behind_revisions()
            && !next.members.iter().all(is_amended)
        {
            let had_turn = turn.is_some_and(|turn| turn.0 >= self.clock.round_down(self.tuning.beat));
            if had_turn
                || !(self.is_lull()
                    || queue.iter().flat_map(|it| &it.members).any(|it| self.is_urgent(it))
                    || next.members.iter().all(keeps_head))
            {
                return false;
            }
            self.chores.revisions.turn = Some((self.clock, queue.len()));
        }
        let Revisions { queue, turn } = &mut self.chores.revisions;
        turn.iter_mut().for_each(|turn| turn.1 = turn.1.saturating_sub(1));
        let revision = queue.pop_front().expect("it was there a moment ago");
        self.take_up(revision);
        true
    }

    /// A depot turns readings away until it knows their sensor or their token. So those do not wait for a lull, unless the hub is so large
    /// that it needs all of one.
    fn is_urgent(&self, revision: &MemberRevision) -> bool {
        self.members.len() <= FEW_MEMBERS
            && (revision.tokens.is_some() || matches!(revision.layout, LayoutChange::Replaced(_)))
    }

    fn take_up(&mut self, Revision { deleted, revoked, members }: Revision) {
        self.stream.iter_mut().for_each(|stream| stream.revisions += 1);
        self.allowances.forget(&deleted);
        let mut changes = Vec::new();
        for revision in members {
            let Some(member) = self.members.get_mut(&revision.depot) else { continue };
            member.follow(&revision);
            self.chores.charge(work_to_amend(member.config()));
            let (amendment, config) = match revision.layout {
                LayoutChange::Replaced(whole) => (None, whole),
                _ => (revision.amendment(&deleted, &revoked), Some(member.config().clone())),
            };
            changes.push(((revision.depot, revision.warrant), amendment, config));
        }
        for ((depot, warrant), amendment, config) in self.amended(changes) {
            // With no config, it lacks the one that this amends, and fetches the whole.
            let Some(config) = config else { continue };
            match amendment.filter(ConfigAmendment::suits_a_session).zip(self.amendable_link(depot)) {
                Some((amendment, conn)) => self.amend(conn, (amendment, config), warrant),
                None => self.reconfigure(depot, config, warrant),
            }
        }
        self.take_back_past_moves();
    }

    /// Keeps up the configs that it holds for depots which stand by here.
    pub(crate) fn amend_standbys(&mut self, amendments: Vec<(String, ConfigAmendment)>) {
        let mut changes = Vec::new();
        for (name, amendment) in amendments {
            // The root now takes that one as held, and is told if it is not.
            self.announcer.note_config(&name, amendment.digest);
            let config = self.standby_config(&name);
            self.chores.charge(config.as_deref().map_or(1, work_to_amend));
            changes.push((name, Some(amendment), config));
        }
        for (name, _, config) in self.amended(changes) {
            config.into_iter().for_each(|config| self.keep_for_standby(&name, config));
        }
    }

    /// Applies each amendment to the config beside it.
    fn amended<T: Send>(&self, mut changes: Vec<Change<T>>) -> Vec<Change<T>> {
        let apply = |(_, amendment, config): &mut Change<T>| {
            amendment.iter().for_each(|it| *config = config.take().and_then(|old| it.apply(&old)).map(Arc::new));
        };
        match workers::is_large(self.links.len()) {
            true => workers::for_each(&mut changes, apply),
            false => changes.iter_mut().for_each(apply),
        }
        changes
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

type Change<T> = (T, Option<ConfigAmendment>, Option<Arc<DepotConfig>>);

fn keeps_head(revision: &MemberRevision) -> bool {
    match &revision.layout {
        LayoutChange::None => true,
        LayoutChange::Amended(amendment) => amendment.keeps_head(),
        LayoutChange::Replaced(_) => false,
    }
}
