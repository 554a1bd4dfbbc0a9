//! Sends one depot's backlog in pieces, so that it delays nobody else.
//!
//! A batch of readings has one log time, so all of its entries and events must count in the same command as the cursor that
//! covers it. Weeks of history can make megabytes of them. The hub therefore holds such a report back, and goes on speaking for
//! the depot at its old cursor. It sends them [a piece at a time](super::backlog_pace), and the root keeps them aside. That goes on
//! whether or not the depot is there, and one that comes back is welcomed at the cursor that is held.
//!
//! By the time that the root has them all, that cursor is old. So the depot is asked for its next report, and the hub's own
//! then tells the root to publish the backlog together with that.
//!
//! A backlog is named by a digest of its content. One that is made again, as under a new layout or at another hub, carries on where it was.

use std::ops::RangeInclusive;

use tiertrack_query::{Cell, DepotId, ExcursionEvent, Fold, Key, Layout, MeasureNo, Span, Spans, Time};
use xxhash_rust::xxh3::Xxh3;

use super::backlog_pace::Waiting;
use super::member::Member;
use crate::Hub;
use crate::depots::index::MemberIndex;
use crate::indexed::ALL_TIME;
use tiertrack_protocol::Cursor;
use tiertrack_protocol::backlog::Items;
use tiertrack_protocol::message::{BacklogId, HubToRoot, Received};
use tiertrack_protocol::retention::oldest_kept;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{FOLLOW_UP_WAIT, GIVE_UP, PIECES_KEPT, TODAY_LAGS};
use tiertrack_protocol::validate::{Fault, MOST_STAGED};

/// The first piece is the smallest, unless the share allows more. The largest takes a few hundredths of a second to encode.
const PIECE_ENTRIES: RangeInclusive<usize> = 1000..=20_000;

/// The pieces that a depot has sent ahead of a report. They outlast its link, and its parking.
pub(crate) struct Arriving {
    items: Items<MeasureNo>,
    digest: Xxh3,
    /// Its present session has sent a piece, so they are all part of its next report.
    is_claimed: bool,
    heard_at: Mono,
}

impl Arriving {
    fn new(clock: Mono) -> Arriving {
        Arriving { items: Items::default(), digest: Xxh3::new(), is_claimed: false, heard_at: clock }
    }
}

pub(super) struct Backlog {
    /// The member as it will be once this is published.
    pub ahead: Member,
    pub id: BacklogId,
    items: Items<Cell>,
    piece: usize,
    came_at: Mono,
    /// When the root was known to have it all.
    pub staged_at: Option<Mono>,
}

impl Backlog {
    /// The rows and events that lie between a cursor at `from` and that of `ahead`.
    pub fn new(depot: DepotId, from: Time, items: Items<Cell>, ahead: Member, clock: Mono) -> Backlog {
        let mut digest = Xxh3::with_seed(from.cast_unsigned());
        items.digest(0..items.len(), &mut digest);
        let id = BacklogId { depot, through: ahead.cursor().time, digest: digest.digest() };
        Backlog { ahead, id, items, piece: *PIECE_ENTRIES.start(), came_at: clock, staged_at: None }
    }
}

/// Turns a depot's entries into those of the rows that it has at `version`, but for windows that the root had forgotten by
/// `today`. That moves, so it is taken from the cursor instead once it has passed that. The same entries then give the same rows.
///
/// Of the forgotten windows, each measure's greatest is passed on. If any is past a limit by itself, that one is.
pub(super) fn rows_of<'a>(
    layout: &'a Layout,
    Cursor { version, time: through, debt, .. }: Cursor,
    entries: &'a [(Key<MeasureNo>, Span)],
    today: Time,
) -> impl Iterator<Item = (Key<Cell>, Span)> + Clone + 'a {
    let today = today.min(through - TODAY_LAGS);
    entries.chunk_by(|a, b| a.0.id == b.0.id).flat_map(move |windows| {
        let measure = &layout.measures[windows[0].0.id as usize];
        let oldest = measure.rule.every.map(|every| oldest_kept(today, every));
        let (forgotten, kept) = windows.split_at(windows.partition_point(|(key, _)| key.window < oldest));
        let greatest = forgotten.iter().max_by_key(|(_, span)| span.low).filter(|_| measure.rule.fold != Fold::Mean);
        let feeds = measure.feeds.iter().filter(move |feed| feed.born <= version);
        feeds.flat_map(move |feed| {
            let is_due = move |it: &&(_, _)| debt.of_entry(layout, it.0).is_none() || layout.may_slide(feed.cell);
            let due = greatest.into_iter().chain(kept).filter(is_due);
            due.map(|&(key, span)| (Key { id: feed.cell, window: key.window }, span))
        })
    })
}

impl Hub {
    /// Takes a piece that comes `after` so many items.
    pub(crate) fn take_piece(
        &mut self,
        depot: DepotId,
        after: usize,
        entries: Spans<MeasureNo>,
        events: Vec<ExcursionEvent>,
    ) -> Result<(), Fault> {
        let clock = self.clock;
        let arriving = self.arriving.entry(depot).or_insert_with(|| Arriving::new(clock));
        if after == 0 {
            *arriving = Arriving::new(clock);
        }
        let Arriving { items, digest, is_claimed, heard_at } = arriving;
        let (before, last) = (items.len(), items.entries.last().map(|entry| &entry.0));
        let is_in_order = entries.keys().next().is_none_or(|first| Some(first) > last && items.events.is_empty());
        if !is_in_order || after != before {
            return Err("its pieces are out of order");
        }
        if items.entries.len() + entries.len() > MOST_STAGED || items.events.len() + events.len() > MOST_STAGED {
            self.arriving.remove(&depot);
            return Err("its backlog is too large");
        }
        items.entries.extend(entries);
        items.events.extend(events);
        items.digest(before..items.len(), digest);
        (*is_claimed, *heard_at) = (true, clock);
        Ok(())
    }

    /// What a depot that is being welcomed need not send again.
    pub(crate) fn offer_pieces(&mut self, depot: DepotId) -> Option<Received> {
        let arriving = self.arriving.get_mut(&depot)?;
        (arriving.is_claimed, arriving.heard_at) = (false, self.clock);
        Some(Received { items: arriving.items.len(), digest: arriving.digest.digest() })
    }

    /// The pieces that belong to the report that has just come.
    pub(crate) fn take_pieces(&mut self, depot: DepotId) -> Option<Items<MeasureNo>> {
        self.arriving.remove(&depot).filter(|arriving| arriving.is_claimed).map(|arriving| arriving.items)
    }

    /// Sends the next piece, or publishes a backlog whose pieces are all at the root. The root keeps one for each hub.
    pub(crate) fn stage_backlog(&mut self) {
        let clock = self.clock;
        if clock >= self.arriving_until {
            let idle = self.arriving.extract_if(.., |_, arriving| clock - arriving.heard_at >= PIECES_KEPT);
            // Its next report would lack them.
            for (depot, _) in Vec::from_iter(idle) {
                self.hang_up(self.conns_of(depot));
            }
            self.arriving_until = self.arriving.values().map(|it| it.heard_at).min().unwrap_or(clock) + PIECES_KEPT;
        }
        let Some(stream) = self.stream.as_ref().filter(|stream| !stream.has_piece_in_flight()) else { return };
        if self.members.first(MemberIndex::Published).is_some() {
            return;
        }
        let sent = |id| stream.staged.filter(|staged| staged.0 == id).map_or(0, |staged| staged.1);
        let staging = self.members.find(MemberIndex::Staging, ALL_TIME);
        let members = staging.iter().map(|depot| &self.members[depot]).filter(|member| member.is_adopted());
        let waiting = members.filter_map(|member| member.backlog.as_ref());
        let waiting =
            waiting.map(|it| Waiting { id: it.id, items: it.items.len(), sent: sent(it.id), since: it.came_at });
        let Some(next) = self.backlogs.next(&Vec::from_iter(waiting)) else { return };
        if next.sent >= next.items { self.publish_if_due(next.id) } else { self.send_piece_if_due(next) }
    }

    fn send_piece_if_due(&mut self, next: Waiting) {
        let due = self.piece_due(&next).zip(self.uplink.root_clock());
        let member = self.members.get_mut(&next.id.depot).expect("it was there a moment ago");
        let Some(Backlog { items, piece, staged_at, .. }) = member.backlog.as_deref_mut() else { return };
        *staged_at = None;
        let Some(((bytes, root_clock), stream)) = due.zip(self.stream.as_mut()) else { return };
        let range = items.piece(next.sent, (*piece).max(bytes / 4), bytes);
        let (count, (entries, events)) = (range.len(), items.get(range));
        let report =
            stream.stage(next.id, entries.iter().copied().collect(), events.to_vec(), root_clock.at(self.clock));
        let cost = self.uplink.send(&HubToRoot::Report(report), &mut self.out).max(1) as usize;
        *piece = (count * bytes / cost).min(4 * count).clamp(*PIECE_ENTRIES.start(), *PIECE_ENTRIES.end());
        self.note_piece(&next, cost as u64);
    }

    /// If this depot has a backlog here: the one that is being sent, and how many of its items have gone.
    pub fn backlog_ahead_of(&self, depot: DepotId) -> Option<(BacklogId, usize)> {
        self.stream.as_ref()?.staged.filter(|_| self.members.get(&depot).is_some_and(Member::is_staging))
    }

    /// Call while the root has the whole of this backlog.
    fn publish_if_due(&mut self, id: BacklogId) {
        let (clock, link) = (self.clock, self.reporting_link(id.depot));
        let is_far_behind = self.is_far_behind(self.members[&id.depot].latest());
        // The root applies a backlog's events ahead of the others in its report, so the earlier ones must be there by then.
        let Some(member) = self.members.get_mut(&id.depot).filter(|member| member.is_acknowledged()) else { return };
        let Some(Backlog { ahead, staged_at, .. }) = member.backlog.as_deref_mut() else { return };
        // From now on its depot is not told to hold.
        let staged_at = *staged_at.get_or_insert(clock);
        let is_current = ahead.cursor().time > id.through && !ahead.is_behind();
        let is_late = clock - staged_at.max(ahead.reported_at()) >= FOLLOW_UP_WAIT || clock - staged_at >= GIVE_UP;
        let has_more = is_far_behind || ahead.is_full() || self.arriving.contains_key(&id.depot);
        if link.is_none() || is_current || is_late || has_more {
            member.publish_backlog();
            self.schedule.hurry();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tiertrack_protocol::fixtures::{NOW, layout};
    use tiertrack_protocol::message::{DepotReport, Place};
    use tiertrack_protocol::{DepotConfig, Horizon, Tuning};

    /// What a hub stages for a sensor that has read in each of the last `windows`, under `twins` queries.
    fn staged(twins: usize, windows: i64, today: Time) -> Box<Backlog> {
        let config = DepotConfig::new(layout(1, "10s", twins, 0).into(), Vec::new(), [].into());
        let cursor = Cursor { time: NOW, newest: NOW, mark: Some(Default::default()), ..Cursor::START };
        let report = DepotReport { cursor: Cursor { version: config.layout.version, ..cursor }, ..Default::default() };
        let (place, tuning) = (Place { cursor: Cursor::START, ..Place::default() }, Tuning::default());
        let mut member = Member::new("d".into(), place, config.into(), tuning, Mono::ZERO);
        let entries = (-windows..0).map(|no| (Key { id: 0, window: Some(NOW + no * 10_000) }, Span::exact(1)));
        let pieces = Some(Items { entries: entries.collect(), events: Vec::new() });
        member.take_report(0, (pieces, report), tuning, (Horizon(NOW), today), Mono::ZERO).unwrap();
        member.backlog.unwrap()
    }

    /// An earlier release took such batches.
    #[test]
    fn a_backlog_may_have_every_window_that_is_kept_of_all_its_depots_rows() {
        assert_eq!(staged(450, 9400, NOW).items.len(), 450 * 9400);
    }

    #[test]
    fn a_backlog_keeps_its_name_while_the_root_forgets_its_oldest_windows() {
        let [first, later] = [NOW - 70_000, NOW + 600_000].map(|today| staged(1, 11_000, today));
        assert!(first.id == later.id && first.items.len() < 10_100);
    }
}
