//! Asks the roots for their list, whenever a depot's own may have come to differ from it. See [`tiertrack_protocol::lists`].
//!
//! Readings that come in order, under rules that stay as they are, give both the same. All else is a **doubt**: a start, another disk,
//! other roots, a change of rules or sensors, a run that began before one of those, and a late reading that changes an excursion.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use tiertrack_protocol::Cursor;
use tiertrack_protocol::lists::{AFTER_ALL, BEFORE_ALL, Key, ListDifference, ListDigests, ListPart};
use tiertrack_protocol::relay::{Body, Relayed};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{READING_AHEAD, RELAY_TIMEOUT};
use tiertrack_protocol::unread::OwedRecheck;
use tiertrack_query::{ExcursionEvent, Layout, Log, SensorNo, Stage, Time};

use super::record::{MOST_KEPT, Record, RootsList};
use crate::Depot;
use crate::hearing::rule_ends_after;
use crate::paying::gap_since;

/// Time for a report to reach the roots. It doubles with each comparison that follows on another, up to 16 s.
const FIRST_WAIT: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub(super) struct Comparing {
    /// The boot, the roots and the layout that the list was last followed under.
    basis: Option<(u64, u64, Arc<Layout>)>,
    /// When the log last heard of a change. On a full disk that is long after the layout had it.
    heard_at: Option<Time>,
    /// How much log time the log's gaps spanned then.
    lacked: Time,
    /// What the last cursor owed.
    owed: Option<OwedRecheck>,
    doubts_all: bool,
    /// The log time at which it last did.
    doubted_at: Time,
    /// The first number of each stay that is in doubt besides.
    doubted: BTreeSet<SensorNo>,
    /// The log time of the last event that only the roots can judge. A list that does not cover it is of no use.
    awaited: Time,
    /// How far the roots' last list reached. There is no use in asking again until more has been reported.
    compared_to: Time,
    /// The log time that the roots must cover, for their list to be of use, and when to ask for that.
    due: Option<(Time, Mono)>,
    round: Option<Round>,
    /// How many rounds have followed on one another, and when the last began.
    streak: (u32, Option<Mono>),
}

struct Round {
    /// Up to `after` it is theirs. The rest is still the depot's own.
    roots: RootsList,
    after: Key,
    /// The end of the part that is being asked about.
    through: Key,
    /// The latest log time that any answer has covered.
    newest: Time,
    /// The id of the question that is on its way, and when it is given up.
    asked: Option<(u64, Mono)>,
}

impl Comparing {
    pub fn doubt_all(&mut self, time: Time) {
        (self.doubts_all, self.doubted_at, self.due, self.round, self.streak) = (true, time, None, None, (0, None));
        self.awaited = self.awaited.min(time);
    }

    /// Call for an event at this log time that only the roots can judge, with the first number of its sensor's stay.
    pub fn await_event(&mut self, stay: SensorNo, at: Time) {
        self.doubted.insert(stay);
        (self.awaited, self.due, self.round) = (self.awaited.max(at), None, None);
    }

    /// Call before the list is followed up to `time`.
    pub fn note_changes<L: Log>(&mut self, depot: &Depot<L>, time: Time) {
        let (boot, roots, layout) = (depot.boot, depot.restore_id(), &depot.numbering.layout);
        let is_alike = |old: &Arc<Layout>| {
            Arc::ptr_eq(old, layout) || (&old.monitors, &old.sensors) == (&layout.monitors, &layout.sensors)
        };
        let old = self.basis.replace((boot, roots, layout.clone()));
        if !old.is_some_and(|old| (old.0, old.1) == (boot, roots) && is_alike(&old.2)) {
            self.doubt_all(time);
        }
        let heard_at = depot.log.tip().facts.heard.last().map(|it| it.0);
        if std::mem::replace(&mut self.heard_at, heard_at) != heard_at && self.compared_to > self.doubted_at {
            self.doubt_all(time);
        }
        // The roots are told again of what was explained without that.
        let lacked = depot.log.gaps().iter().map(|gap| gap.to - gap.after).sum();
        let is_explained_again = std::mem::replace(&mut self.lacked, lacked) > lacked && !layout.site.unless.is_empty();
        // Nor does the log show a recheck that was owed.
        let owed = depot.session.as_ref().map_or(self.owed, |it| it.cursor.unread.owed);
        if std::mem::replace(&mut self.owed, owed).is_some_and(|was| Some(was) != owed) || is_explained_again {
            self.doubt_all(time);
            self.awaited = time;
        }
    }

    /// Call for each event that has changed the list, with the first number of its sensor's stay.
    pub fn note_event(&mut self, stay: SensorNo, event: ExcursionEvent) {
        let is_doubtful = match event.stage {
            Stage::Confirmed(start) => start <= self.doubted_at + READING_AHEAD,
            stage => matches!(
                stage,
                Stage::Found { .. }
                    | Stage::Restated { .. }
                    | Stage::Explained { .. }
                    | Stage::ExplainedAtMost { .. }
                    | Stage::Likewise(_)
            ),
        };
        self.doubted.extend(is_doubtful.then_some(stay));
    }

    /// Call when the list has been followed up to `time`. Returns the roots' once it has all of that, and the stays that are ahead of it.
    pub fn tend<L: Log>(
        &mut self,
        depot: &mut Depot<L>,
        mono: Mono,
        (record, time): (&Record, Time),
    ) -> Option<(RootsList, BTreeSet<SensorNo>)> {
        let answer = depot.heard_list.take();
        let reported = depot.session.as_ref().filter(|it| it.is_current()).map(|it| it.cursor);
        let reported = reported.filter(|it| it.time >= self.awaited);
        let has_doubts = |time| self.doubts_all || !self.doubted.is_empty() && time > self.compared_to;
        let Some(reported) = reported.filter(|&cursor| has_doubts(cursor.time) && depot.has_told_all_by(cursor)) else {
            (self.due, self.round) = (None, None);
            return None;
        };
        if self.streak.1.is_some_and(|at| mono - at > 2 * RELAY_TIMEOUT) {
            self.streak = (0, None);
        }
        let (needed, due_at) = *self.due.get_or_insert((reported.time, mono + (1 << self.streak.0) * FIRST_WAIT));
        if mono < due_at {
            return None;
        }
        let round = self.round.get_or_insert_with(|| {
            self.streak = (MOST_DOUBLINGS.min(self.streak.0 + 1), Some(mono));
            Round { roots: record.as_roots_list(depot), after: BEFORE_ALL, through: AFTER_ALL, newest: -1, asked: None }
        });
        let again_at = mono + (1 << self.streak.0) * FIRST_WAIT;
        if let Some((_, it)) = answer.filter(|it| Some(it.0) == round.asked.map(|it| it.0))
            && !(it.cursor.time >= needed && depot.has_told_all_by(it.cursor) && round.take(*it))
        {
            (self.due, self.round) = (Some((needed, again_at)), None);
            return None;
        } else if round.asked.take_if(|it| it.1 <= mono).is_some() {
            // A long answer may have spent the credit for the next question. To begin afresh would only spend that again.
            (self.due, self.streak) = (Some((needed, again_at)), (MOST_DOUBLINGS.min(self.streak.0 + 1), Some(mono)));
            return None;
        } else if round.after < AFTER_ALL && round.asked.is_none() {
            let id = depot.next_relay_id();
            depot.send_relayed(mono, Relayed { peer: 0, id, body: Body::Compare(round.digests()) });
            round.asked = Some((id, mono + RELAY_TIMEOUT));
        }
        let Round { roots, .. } = self.round.take_if(|it| it.after == AFTER_ALL && it.newest <= time)?;
        let ahead = record.stays_ahead_of(&depot.numbering, roots.covered_to);
        self.doubted = if std::mem::take(&mut self.doubts_all) { ahead.clone() } else { &ahead & &self.doubted };
        (self.due, self.compared_to) = (None, roots.covered_to);
        Some((roots, ahead))
    }
}

impl<L: Log> Depot<L> {
    /// Whether a cursor is on this log, is past every change of rules or sensors that the depot knows of, and owes no run that the log has.
    fn has_told_all_by(&self, cursor: Cursor) -> bool {
        let layout = &self.numbering.layout;
        layout.monitors.iter().all(|it| it.terms.born <= cursor.looked_back())
            && rule_ends_after(cursor, layout).next().is_none()
            && cursor.debt.outages().all(|it| it.owed_runs().is_none() || gap_since(&self.log, it).is_some())
            && cursor.fleet >= layout.fleet
            && self.log.tip_at(cursor.time).is_ok_and(|tip| tip.mark == cursor.mark())
    }
}

impl Round {
    fn digests(&self) -> ListDigests {
        let own = self.roots.entries.range((Excluded(self.after), Included(self.through)));
        let own = Vec::from_iter(own.map(|(&key, &entry)| (key, entry)));
        let size = own.len().div_ceil(ListDigests::MOST_PARTS).clamp(ListPart::FEW_ENTRIES, ListPart::MOST_ENTRIES);
        let (others, last) = own.split_at(own.len().saturating_sub(1) / size * size);
        let parts = others.chunks(size).map(|part| ListPart::of(part, part[size - 1].0));
        let parts = parts.chain([ListPart::of(last, self.through)]).take(ListDigests::MOST_PARTS).collect();
        ListDigests { oldest: self.roots.oldest, after: self.after, parts }
    }

    /// Returns whether it answers the question.
    fn take(&mut self, ListDifference { cursor, after, through, entries, rules }: ListDifference) -> bool {
        if ![self.after, after, through, self.through].is_sorted() || through == self.after {
            return false;
        }
        let roots = &mut self.roots;
        (roots.covered_to, self.newest) = (roots.covered_to.min(cursor.time), self.newest.max(cursor.time));
        (self.after, self.through, self.asked) = (after, through, None);
        if let Some(entries) = entries {
            roots.entries.extract_if((Excluded(after), Included(through)), |_, _| true).for_each(drop);
            roots.entries.extend(entries);
            roots.rules.extend(rules.into_iter().map(|(id, caption)| (id, caption.into())));
            (self.after, self.through) = (through, AFTER_ALL);
        }
        // An empty disk asks for all, and the roots may have far more than a depot keeps.
        let mut ended = Vec::from_iter(roots.entries.iter().filter(|it| it.1.extent.end.is_some()).map(|it| it.0.2));
        if let Some(surplus @ 1..) = ended.len().checked_sub(MOST_KEPT) {
            roots.oldest = *ended.select_nth_unstable(surplus).1;
            roots.entries.retain(|key, it| key.2 >= roots.oldest || it.extent.end.is_none());
        }
        true
    }
}
