//! Whose [backlog](super::backlog) is sent next, and when its next piece goes.
//!
//! Backlogs go one after another, oldest first, out of the hub's [bulk](crate::uplink::bulk). Each piece waits for the last to be acknowledged.
//!
//! Nothing excuses a depot that is stale for a *short* one. That goes between the pieces of a long one, on the credit of reports.
//! A stream of short ones is a long one, so each depot may have one in a minute.

use std::collections::BTreeMap;

use tiertrack_protocol::backlog::STEP_ENTRIES;
use tiertrack_protocol::credit::bulk_pieces;
use tiertrack_protocol::message::BacklogId;
use tiertrack_protocol::packets::SPARE_PERCENT;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::MINUTE;
use tiertrack_query::DepotId;

use crate::Hub;

/// The first piece of a turn may only make the root say how far it had got.
const LEAST_PIECES_IN_A_TURN: usize = 2;

/// A backlog that has yet to be published.
#[derive(Clone, Copy)]
pub(super) struct Waiting {
    pub id: BacklogId,
    pub items: usize,
    /// How many of them the root is keeping for this hub.
    pub sent: usize,
    pub since: Mono,
}

#[derive(Default)]
pub(crate) struct BacklogPacer {
    /// When the last piece went.
    moved_at: Mono,
    /// Whose that piece was, and how many of that backlog's have gone in a row.
    turn: Option<(BacklogId, usize)>,
    /// Each depot's last short backlog, and when its first piece went.
    short: BTreeMap<DepotId, (BacklogId, Mono)>,
}

impl BacklogPacer {
    fn is_short(&self, backlog: &Waiting) -> bool {
        let last = self.short.get(&backlog.id.depot);
        backlog.items <= STEP_ENTRIES && last.is_none_or(|&(id, at)| id == backlog.id || backlog.since - at >= MINUTE)
    }

    pub(super) fn next(&self, waiting: &[Waiting]) -> Option<Waiting> {
        let has_had_turn =
            |it: &Waiting| self.turn.is_some_and(|turn| turn.0 == it.id && turn.1 >= LEAST_PIECES_IN_A_TURN);
        let short = waiting.iter().filter(|it| self.is_short(it)).min_by_key(|it| it.since);
        match waiting.iter().find(|it| it.sent > 0) {
            Some(begun) if begun.sent >= begun.items || self.is_short(begun) || !has_had_turn(begun) => Some(*begun),
            Some(begun) => short.or(Some(begun)).copied(),
            None => waiting.iter().min_by_key(|it| it.since).copied(),
        }
    }

    fn note_piece(&mut self, backlog: &Waiting, clock: Mono) {
        let pieces = self.turn.filter(|turn| turn.0 == backlog.id).map_or(0, |turn| turn.1);
        (self.moved_at, self.turn) = (clock, Some((backlog.id, pieces + 1)));
        if pieces == 0 && self.is_short(backlog) {
            self.short.insert(backlog.id.depot, (backlog.id, clock));
        }
    }
}

impl Hub {
    /// About how many bytes of this backlog are to go now, if any.
    pub(super) fn piece_due(&mut self, backlog: &Waiting) -> Option<usize> {
        let [small, whole] = bulk_pieces(self.share);
        let bytes = if !self.backlogs.is_short(backlog) {
            Some(self.bulk.available(whole).min(whole)).filter(|&bytes| bytes >= small / 2)
        } else if self.uplink.heartbeat()?.usage.percent() < SPARE_PERCENT && !self.uplink.is_blocked() {
            Some(whole)
        } else {
            // It follows a report, and does not take the credit that was granted for one.
            self.schedule.has_reported_since(self.backlogs.moved_at).then_some(small)
        };
        bytes.filter(|_| self.uplink.is_free()).map(|bytes| bytes as usize)
    }

    /// Call when a piece has gone at this `cost`.
    pub(super) fn note_piece(&mut self, backlog: &Waiting, cost: u64) {
        if !self.backlogs.is_short(backlog) {
            self.bulk.spend(cost);
        }
        self.backlogs.note_piece(backlog, self.clock);
    }
}
