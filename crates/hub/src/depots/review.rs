//! Which links a step must look at: those that have changed, and those that a change of the whole hub or the passing of time affects.

use std::collections::BTreeSet;

use tiertrack_protocol::Conn;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::LONGEST_WAIT_FOR_SPARE;

use super::index::{LinkIndex, MemberIndex};
use crate::Hub;
use crate::indexed::ALL_TIME;

/// How things stood at the last review.
#[derive(Default)]
pub(crate) struct LinkReview {
    at: Mono,
    /// Whether the hub had an active link, and whether it told depots that it had no root.
    root: Option<(bool, bool)>,
    had_spare: bool,
}

impl LinkReview {
    pub fn review_all(&mut self) {
        self.root = None;
    }
}

impl Hub {
    /// Call in each step. Returns the links that may need a heartbeat.
    pub(crate) fn review_changed_links(&mut self) -> BTreeSet<Conn> {
        let (clock, root) = (self.clock, Some((self.uplink.active().is_some(), self.has_no_root())));
        let now = LinkReview { at: clock, root, had_spare: self.has_spare_budget() };
        let last = std::mem::replace(&mut self.link_review, now);
        for conn in self.links.find(LinkIndex::StrandedUntil, Mono::LONG_AGO..=clock) {
            self.links.modify(conn, |link| link.heartbeats.strand_until(None));
        }
        let mut conns = self.take_changed_links();
        if last.root != root {
            conns.extend(self.links.keys());
        }
        let have_waited = last.at + Duration::from_millis(1) - LONGEST_WAIT_FOR_SPARE..=clock - LONGEST_WAIT_FOR_SPARE;
        let reported = if last.had_spare == self.link_review.had_spare { have_waited } else { ALL_TIME };
        conns.extend(self.members.find(MemberIndex::Behind, reported).into_iter().flat_map(|it| self.conns_of(it)));
        for &conn in &conns {
            self.show_the_way(conn);
            self.resume_if_member(conn);
        }
        conns
    }
}
