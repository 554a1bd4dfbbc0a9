//! A backlog on its way to the hub.
//!
//! It goes in [paced](super::pace) pieces. The hub keeps what has arrived, and its next welcome says how much that is.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_query::{ExcursionEvent, Key, Layout, Log, MeasureNo, Stage, Time};
use xxhash_rust::xxh3::Xxh3;

use tiertrack_protocol::backlog::{Items, Quota, late_entries, late_excursions};
use tiertrack_protocol::message::{DepotReport, DepotToHub, Received};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{CHUNK_EVERY, LONG_BACKLOG};
use tiertrack_protocol::validate::MOST_STAGED;

use super::Depot;
use super::pace::Pace;

/// A hub can read this many in a few milliseconds.
const PIECE_ITEMS: usize = 5000;

pub(super) struct Upload {
    items: Items<MeasureNo>,
    /// What is left of the report. It follows the last piece.
    report: DepotReport,
    sent: usize,
    pace: Pace,
    /// When the piece that has yet to arrive was sent.
    sent_at: Option<Mono>,
    next_at: Mono,
}

impl Upload {
    /// Starts after what the hub has `received`, if this backlog begins with just that.
    pub fn new(mut report: DepotReport, received: Option<Received>, mono: Mono) -> Upload {
        let mut items = Items::take_from(&mut report);
        drop_oldest_excursions(&mut items.events, MOST_STAGED);
        let is_ours = |received: &Received| {
            let mut digest = Xxh3::new();
            items.digest(0..received.items.min(items.len()), &mut digest);
            received.items <= items.len() && received.digest == digest.digest()
        };
        let sent = received.filter(is_ours).map_or(0, |received| received.items);
        Upload { items, report, sent, pace: Pace::default(), sent_at: None, next_at: mono }
    }

    pub fn with_piece_bytes(self, bytes: usize) -> Upload {
        Upload { pace: Pace::from(bytes), ..self }
    }

    pub fn piece_bytes(&self) -> usize {
        self.pace.bytes
    }

    pub fn due_at(&self) -> Option<Mono> {
        self.sent_at.is_none().then_some(self.next_at)
    }

    /// The next piece, and the report too if that is the last.
    pub fn next(&mut self, mono: Mono) -> (DepotToHub, Option<DepotReport>) {
        let range = self.items.piece(self.sent, PIECE_ITEMS, self.pace.bytes);
        let (entries, events) = self.items.get(range.clone());
        let entries = entries.iter().copied().collect();
        let piece = DepotToHub::Piece { after: self.sent as u32, entries, excursions: events.to_vec() };
        (self.sent, self.sent_at, self.next_at) = (range.end, Some(mono), mono + CHUNK_EVERY);
        (piece, (self.sent == self.items.len()).then(|| std::mem::take(&mut self.report)))
    }

    pub fn piece_taken(&mut self, mono: Mono) {
        self.sent_at.take().into_iter().for_each(|at| self.pace.took(mono - at));
    }
}

impl<L: Log> Depot<L> {
    /// Whether it has a hub, and its reports have yet to get past the last late reading and be current again.
    pub fn is_reporting_history(&self) -> bool {
        let last_late = self.log.tip().facts.late.values().max();
        self.session.as_ref().is_some_and(|session| session.is_held_up || last_late > Some(&session.cursor.time))
    }
}

/// Leaves out whole excursions, oldest first, until `most` events remain. Intake allows far fewer, but an earlier release's did
/// not. With a million newer ones in the same report, the roots would not have kept these.
fn drop_oldest_excursions(events: &mut Vec<ExcursionEvent>, most: usize) {
    if events.len() <= most {
        return;
    }
    let (mut running, mut whole) = (BTreeMap::new(), Vec::new());
    for (place, event) in events.iter().enumerate() {
        match (running.remove(&(event.rule, event.sensor)), event.stage) {
            // A run that was open before this report is confirmed in it only if that is a repeat, and so comes first.
            (Some(None), Stage::Confirmed(start)) => {
                _ = running.insert((event.rule, event.sensor), Some((start, place)))
            }
            (earlier, Stage::Ended(_) | Stage::Cut(_)) => {
                whole.extend(earlier.flatten().map(|(start, first)| (start, first, place)));
                running.insert((event.rule, event.sensor), None);
            }
            _ => {}
        }
    }
    whole.sort_unstable();
    let mut is_kept = vec![true; events.len()];
    for &(_, first, last) in whole.iter().take((events.len() - most).div_ceil(2)) {
        (is_kept[first], is_kept[last]) = (false, false);
    }
    let mut is_kept = is_kept.into_iter();
    events.retain(|_| is_kept.next() == Some(true));
}

/// Finds history that comes a little at a time. Only a trickle of it may go in the hub's own reports.
#[derive(Default)]
pub(super) struct Trickle {
    /// Entries that are over an hour late, less what has been allowed for the time since.
    owed: usize,
    at: Mono,
    /// Those of the last report. A sensor whose clock is slow amends the same few windows again and again, which is no history.
    last: BTreeSet<Key<MeasureNo>>,
}

impl Trickle {
    /// Takes in the report that follows a cursor at `since`, and returns whether that makes too much.
    pub fn overflows(&mut self, layout: &Layout, report: &DepotReport, since: Time, mono: Mono) -> bool {
        let Quota { old: most, earns_every, .. } = Quota::of(layout);
        let allowed = mono.saturating_since(self.at) / earns_every;
        (self.owed, self.at) = (self.owed.saturating_sub(allowed as usize), self.at + allowed * earns_every);
        let old: BTreeSet<_> = late_entries(layout, report, (since, LONG_BACKLOG)).take(most + 1).collect();
        let new = old.difference(&self.last).count() + late_excursions(report, (since, LONG_BACKLOG));
        let overflows = self.owed + new > most;
        self.owed += if overflows { 0 } else { new };
        self.last = if old.is_empty() { std::mem::take(&mut self.last) } else { old };
        overflows
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::backlog::is_backlog;
    use tiertrack_protocol::fixtures::{NOW, layout};
    use tiertrack_query::Span;

    use super::*;

    fn excursion(sensor: u16, start: Time) -> [ExcursionEvent; 2] {
        [Stage::Confirmed(start), Stage::Ended(start + 5)].map(|stage| ExcursionEvent {
            sensor,
            stage,
            ..ExcursionEvent::default()
        })
    }

    #[test]
    fn a_backlog_with_more_events_than_a_hub_takes_loses_only_its_oldest_whole_excursions() {
        let starts = [(0, 0), (0, 30), (0, 50), (1, 10), (1, 20), (1, 40)];
        let mut events: Vec<_> = starts.into_iter().flat_map(|(sensor, start)| excursion(sensor, start)).collect();
        drop_oldest_excursions(&mut events, 8);
        let kept = [(0, 0), (0, 50), (1, 10), (1, 40)];
        assert_eq!(events, Vec::from_iter(kept.into_iter().flat_map(|(sensor, start)| excursion(sensor, start))));
    }

    #[test]
    fn a_stores_reports_hold_a_loggers_memory_but_not_one_after_another() {
        let overflows = |sensors, seconds: [i64; 3]| {
            let (mut layout, mut trickle) = (layout(1, "1m", 1, 0), Trickle::default());
            layout.sensors = (0..sensors).map(|_| layout.sensors[0].clone()).collect();
            seconds.map(|second| {
                let window = |no| Some(NOW / 60_000 * 60_000 - (100 + 3000 * second + no) * 60_000);
                let entries = (0..3000).map(|no| (Key { id: 0, window: window(no) }, Span::exact(1))).collect();
                let report = DepotReport { entries, ..DepotReport::default() };
                let overflows = trickle.overflows(&layout, &report, NOW, Mono::from_millis(1000 * second));
                overflows || is_backlog(&layout, &report, NOW)
            })
        };
        assert_eq!(overflows(1200, [0, 100, 130]), [false, true, false]);
        assert_eq!(overflows(40, [0, 100, 130]), [true; 3]);
    }

    #[test]
    fn an_upload_skips_what_the_hub_has_only_if_that_is_how_it_begins() {
        let report = |step: i128| DepotReport {
            entries: (0..100).map(|no| (Key { id: 0, window: Some(no) }, Span::exact(step * no as i128))).collect(),
            excursions: excursion(0, 0).into(),
            ..DepotReport::default()
        };
        let mut digest = Xxh3::new();
        Items::take_from(&mut report(1)).digest(0..101, &mut digest);
        let received = Some(Received { items: 101, digest: digest.digest() });
        assert_eq!([1, 2].map(|step| Upload::new(report(step), received, Mono::ZERO).sent), [101, 0]);
    }
}
