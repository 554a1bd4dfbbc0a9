//! Sends one depot's large backlog in pieces, so that it delays nobody else.
//!
//! A batch of readings has one log time, so all of its entries must count in the same command as the cursor that covers
//! it. Weeks of history can make megabytes of them. The hub therefore holds such a report back, and goes on speaking for
//! the depot at its old cursor. It sends the entries a piece at a time out of spare budget, and the root keeps them
//! aside. Once the root has them all, the hub takes the report in, and the next of its own tells the root to publish them.
//!
//! A backlog is named by a digest of its content. One that is made again after a new welcome carries on where it was.

use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;

use tiertrack_query::{Cell, DepotId, Key, Span, Spans, Time};

use crate::hub::Hub;
use crate::message::{BacklogId, DepotReport, HubToRoot};
use crate::time::Mono;
use crate::timing::LONGEST_WAIT_FOR_SPARE;
use crate::validate::MOST_STAGED;

/// Each piece waits for the last to be acknowledged, and is sized by what that cost to take about this many bytes: two
/// seconds of the limit of a fleet with four hubs.
const PIECE_BYTES: usize = 4000;
/// The first is the smallest, and the largest takes a few hundredths of a second to encode.
const PIECE_ENTRIES: RangeInclusive<usize> = 1000..=20_000;

pub(super) enum Backlog {
    /// The depot's entries are still coming, and none is of a window that ends after this time.
    Arriving {
        entries: Spans<Cell>,
        ends_by: Time,
    },
    Staging {
        report: Box<DepotReport>,
        id: BacklogId,
        entries: Vec<(Key<Cell>, Span)>,
        piece: usize,
        moved_at: Mono,
    },
}

impl Backlog {
    /// Holds a report back until the root has the entries that came before it.
    pub fn new(depot: DepotId, from: Time, entries: Spans<Cell>, report: DepotReport, clock: Mono) -> Backlog {
        assert!(entries.len() <= MOST_STAGED, "the root would refuse it");
        let mut hasher = xxhash_rust::xxh3::Xxh3::new();
        from.hash(&mut hasher);
        entries.iter().for_each(|(key, span)| (key, span.low, span.count).hash(&mut hasher));
        let id = BacklogId { depot, through: report.cursor.time, digest: hasher.finish() };
        let (entries, piece) = (entries.into_iter().collect(), *PIECE_ENTRIES.start());
        Backlog::Staging { report: report.into(), id, entries, piece, moved_at: clock }
    }

    fn id(&self) -> Option<BacklogId> {
        match self {
            Backlog::Arriving { .. } => None,
            Backlog::Staging { id, .. } => Some(*id),
        }
    }
}

/// How many of these entries may go in one piece. What the last piece cost says little where regular values give way to
/// irregular ones, so they must also fit in [`PIECE_BYTES`] when each is written as its difference from the last.
fn affordable(entries: &[(Key<Cell>, Span)]) -> usize {
    let bits = |difference: u128| (u128::BITS - difference.leading_zeros()) as usize;
    let mut room = Some(8 * PIECE_BYTES);
    let fits = |pair: &&[(Key<Cell>, Span)]| {
        let (last, next) = (pair[0].1, pair[1].1);
        let size = bits(next.low.abs_diff(last.low)) + bits(next.count.abs_diff(last.count).into());
        room = room.and_then(|room| room.checked_sub(size));
        room.is_some()
    };
    1 + entries.windows(2).take_while(fits).count()
}

impl Hub {
    /// Sends the next piece, or takes in a report whose pieces are all at the root. The root keeps one backlog for each hub.
    pub(crate) fn stage_backlog(&mut self) {
        let (has_spare, horizon) = (self.has_spare_budget(), self.horizon());
        let Some(stream) = self.stream.as_mut().filter(|stream| !stream.has_piece_in_flight()) else { return };
        if self.members.values().any(|member| member.published().is_some()) {
            return;
        }
        let sent = |id| stream.staged.filter(|staged| staged.0 == id).map_or(0, |staged| staged.1);
        let members = self.members.values_mut().filter(|member| member.is_adopted());
        let waiting = members.filter_map(|member| Some((member.backlog.as_ref()?.id()?, member)));
        let Some((id, member)) = waiting.min_by_key(|(id, member)| (sent(*id) == 0, member.reported_at())) else {
            return;
        };
        let Some(Backlog::Staging { entries, piece, moved_at, .. }) = &mut member.backlog else { return };
        let Some(rest) = entries.get(sent(id)..).filter(|rest| !rest.is_empty()) else {
            match member.publish_backlog(self.tuning, horizon, self.clock) {
                Ok(()) => self.schedule.hurry(),
                Err(why) => self.refuse_member(id.depot, why),
            }
            return;
        };
        let is_its_turn = has_spare || self.clock - *moved_at >= LONGEST_WAIT_FOR_SPARE;
        if let Some(root_clock) = self.uplink.root_clock().filter(|_| is_its_turn && !self.uplink.is_blocked()) {
            *moved_at = self.clock;
            let count = affordable(&rest[..rest.len().min(*piece)]);
            let report = stream.stage(id, rest[..count].iter().copied().collect(), root_clock.at(self.clock));
            let cost = self.uplink.send(&HubToRoot::Report(report), &mut self.out).max(1) as usize;
            *piece = (count * PIECE_BYTES / cost).min(4 * count).clamp(*PIECE_ENTRIES.start(), *PIECE_ENTRIES.end());
        }
    }
}
