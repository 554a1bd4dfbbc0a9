//! Whose [backlog](super::backlog) is sent next, and when its next piece goes.
//!
//! Backlogs go one after another, oldest first, out of spare budget. With none to spare they still have a least share, whether or not
//! the hub has credit in hand.
//!
//! Nothing excuses a depot that is stale for a *short* one. That goes between the pieces of a long one, and needs only room in the
//! minute. A stream of short ones is a long one, so each depot may have one in a minute.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tiertrack_protocol::backlog::STEP_ENTRIES;
use tiertrack_protocol::message::BacklogId;
use tiertrack_protocol::packets::{IN_USE_PERCENT, SPARE_PERCENT};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{LONGEST_WAIT_FOR_SPARE, MINUTE};
use tiertrack_query::DepotId;

use crate::Hub;

/// Each piece waits for the last to be acknowledged, and is sized by what that cost to take this part of the hub's share of a
/// minute. One that goes just as the spare budget runs out then still leaves room for reports. One a minute is the least share.
const WHOLE_SHARE: u64 = 8;
/// With no budget to spare, a piece takes this part instead.
const SMALL_SHARE: u64 = 32;
const PIECE_BYTES: RangeInclusive<u64> = 300..=16_000;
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
    /// When there was last budget to spare.
    spare_at: Mono,
    /// When the last piece went, or nothing was waiting.
    moved_at: Mono,
    /// Whose that piece was, and how many of that backlog's have gone in a row.
    turn: Option<(BacklogId, usize)>,
    /// Each depot's last short backlog, and when its first piece went.
    short: BTreeMap<DepotId, (BacklogId, Mono)>,
}

impl BacklogPacer {
    pub fn new(clock: Mono) -> BacklogPacer {
        BacklogPacer { spare_at: clock, moved_at: clock, ..BacklogPacer::default() }
    }

    /// Call in each step.
    pub(super) fn pass_time(&mut self, clock: Mono, has_spare: bool, is_any_waiting: bool) {
        self.spare_at = if has_spare { clock } else { self.spare_at };
        self.moved_at = if is_any_waiting { self.moved_at } else { clock };
    }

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

    pub(super) fn note_piece(&mut self, backlog: &Waiting, clock: Mono) {
        let pieces = self.turn.filter(|turn| turn.0 == backlog.id).map_or(0, |turn| turn.1);
        (self.moved_at, self.turn) = (clock, Some((backlog.id, pieces + 1)));
        if pieces == 0 && self.is_short(backlog) {
            self.short.insert(backlog.id.depot, (backlog.id, clock));
        }
    }
}

impl Hub {
    /// About how many bytes of this backlog are to go now, if any.
    pub(super) fn piece_due(&self, backlog: &Waiting) -> Option<usize> {
        let (clock, pacer) = (self.clock, &self.backlogs);
        let [whole, small] =
            [WHOLE_SHARE, SMALL_SHARE].map(|part| (self.share / part).clamp(*PIECE_BYTES.start(), *PIECE_BYTES.end()));
        let used = self.uplink.heartbeat()?.usage.percent();
        let has_room = |percent| pacer.is_short(backlog) && used < percent;
        // Where routine reports alone use the budget, there will never be any to spare. But they need not be as frequent as that.
        let never_has_spare = clock - pacer.spare_at >= LONGEST_WAIT_FOR_SPARE;
        let is_trickle = never_has_spare && self.schedule.is_prompt_since(pacer.moved_at) && !self.uplink.is_blocked();
        let is_owed = never_has_spare && clock - pacer.moved_at >= small as i64 * MINUTE / whole as i64;
        // A small piece follows a report, and does not take the credit that was granted for one. But a report that has waited may go
        // after its beat.
        let is_its_turn = self.schedule.has_reported_since(pacer.moved_at)
            && (is_owed || (self.schedule.has_reported(self.beat()) && (is_trickle || has_room(IN_USE_PERCENT))));
        if self.has_spare_budget() || (has_room(SPARE_PERCENT) && !self.uplink.is_blocked()) {
            return Some(whole as usize);
        }
        (is_its_turn && self.uplink.is_free()).then_some(small as usize)
    }
}
