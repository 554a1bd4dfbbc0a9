//! Lists of keyed values, coded against the keys that the link has already carried.
//!
//! A key is spelled out once, and gets a slot. After that a list is one flag for each slot, nearly all of them well
//! guessed: from how often that slot moves, and from whether its *partner* has moved in this list. The partner is the
//! earlier slot that has most nearly moved with it, and both ends work it out for themselves.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tiertrack_query::{Cell, Key, MeasureNo, Span, Spans};

use super::coder::{Coder, Field};
use super::mixer::{Context, context};
use super::slot::{Move, Purpose, Run, Slot, magnitude};
use crate::{Changes, Intervals};

/// A slot that has not moved for this many beats (two hours or so) is dropped, since its query may be gone.
const IDLE_BEATS: u32 = 4096;
/// A partner is sought among this many of the latest slots to move.
const CANDIDATES: usize = 128;
/// A slot takes about as much memory as this many items.
const ITEMS_PER_SLOT: usize = 3;

/// An id as two numbers: a family whose members behave alike, and a place in it.
pub(super) trait Id: Copy + Ord + Default + Serialize + DeserializeOwned {
    fn split(self) -> (u32, u32);
    fn join(family: u32, place: u32) -> Self;

    /// Codes an id that is probably a little after `previous`.
    fn code(&mut self, coder: &mut Coder, on: Context, previous: Self) {
        let ((mut family, mut place), (last_family, last_place)) = (self.split(), previous.split());
        let contexts = [context!(on, 0), context!(on, 0, last_place), context!(on, 0, last_family, last_place)];
        let is_next = coder.int(Field::NewKey, &contexts, last_family.into(), &mut family) != 0;
        let from = if is_next { 0 } else { last_place };
        let contexts = [context!(on, 1, is_next), context!(on, 1, is_next, from), context!(on, 1, family, from)];
        coder.int(Field::NewKey, &contexts, from.into(), &mut place);
        *self = Self::join(family, place);
    }
}

impl Id for Cell {
    fn split(self) -> (u32, u32) {
        (self.query, self.group)
    }

    fn join(query: u32, group: u32) -> Cell {
        Cell { query, group }
    }
}

/// The measures of one query are neighbours.
impl Id for MeasureNo {
    fn split(self) -> (u32, u32) {
        (self / 8, self % 8)
    }

    fn join(family: u32, place: u32) -> MeasureNo {
        family.wrapping_mul(8).wrapping_add(place)
    }

    fn code(&mut self, coder: &mut Coder, on: Context, previous: MeasureNo) {
        coder.int(Field::NewKey, &[context!(on, 2), context!(on, 2, previous / 8)], previous.into(), self);
    }
}

/// Which table of a link.
#[derive(Clone, Copy)]
pub(super) enum Sort {
    Main,
    Direct,
    Adopted,
    Parked,
}

#[derive(Clone)]
struct Row<I> {
    id: I,
    /// Whether it was in each of the last lists of changes, the latest lowest.
    history: u64,
    /// Its own id stands for none, since a partner is an earlier slot.
    partners: [I; 2],
    slot: Slot,
}

struct Mover<I> {
    id: I,
    history: u64,
    moved: Move,
}

#[derive(Clone)]
pub(super) struct Table<I> {
    /// Says which of the link's other tables it is like.
    sort: Context,
    /// In order.
    rows: Vec<Row<I>>,
    run: Run,
}

impl<I: Id> Table<I> {
    pub fn new(sort: Sort, number: u32) -> Table<I> {
        let sort = sort as Context;
        Table { sort, rows: Vec::new(), run: Run::new(context!(sort, number)) }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Lets time pass, and keeps at most `most` slots.
    pub fn advance(&mut self, beats: u32, most: usize) {
        let (before, clock) = (self.run.clock, self.run.clock.wrapping_add(beats));
        if before / IDLE_BEATS != clock / IDLE_BEATS {
            self.rows.retain(|row| before.wrapping_sub(row.slot.sent_at) < IDLE_BEATS);
        }
        self.run.clock = clock;
        self.limit(most);
    }

    pub fn limit(&mut self, most: usize) {
        if self.rows.len() > most {
            self.rows.truncate(most);
            self.rows.shrink_to_fit();
        }
    }

    /// Makes `intervals` the last values of their keys, as if the link had just carried them.
    pub fn recall(&mut self, intervals: &Intervals<I>) {
        let ids = intervals.iter().map(|(key, _)| key.id);
        let mut newcomers: Vec<I> = ids.filter(|id| self.find(id).is_none()).collect();
        newcomers.dedup();
        self.add(&newcomers);
        for (key, span) in intervals.iter() {
            self.find(&key.id).into_iter().for_each(|at| self.rows[at].slot.recall(&self.run, key.window, span));
        }
    }

    fn find(&self, id: &I) -> Option<usize> {
        self.rows.binary_search_by_key(id, |row| row.id).ok()
    }

    pub fn spans(&mut self, coder: &mut Coder, purpose: Purpose, spans: &mut Spans<I>) {
        let mut changes = std::mem::take(spans).into_iter().map(|(key, span)| (key, Some(span))).collect();
        self.code(coder, purpose, &mut changes);
        *spans = changes.into_iter().filter_map(|(key, span)| Some((key, span?))).collect::<BTreeMap<_, _>>();
    }

    pub fn code(&mut self, coder: &mut Coder, purpose: Purpose, changes: &mut Changes<I>) {
        let on = context!(self.sort, purpose);
        if coder.is(Field::Flag, &[on, context!(self.run.name, purpose)], changes.is_empty()) {
            return;
        }
        if !coder.is(Field::Flag, &[0], changes.is_sorted_by_key(|change| change.0.id)) {
            return coder.plain(changes);
        }
        let newcomers = self.admit(coder, on, changes);
        coder.expect_slots(self.rows.len());

        let given = std::mem::take(changes);
        let (mut given, mut movers) = (given.iter().peekable(), Vec::<Mover<I>>::new());
        let mut recent = 0_u8;
        for row in &mut self.rows {
            if coder.has_failed() {
                break;
            }
            let find = |id: I| {
                let earlier = if id == row.id { &[][..] } else { &movers };
                earlier.binary_search_by_key(&id, |mover| mover.id).ok().map(|at| movers[at].moved)
            };
            let [first, second] = row.partners.map(find);
            let is_next = given.peek().is_some_and(|change| change.0.id == row.id);
            let is_in = newcomers.binary_search(&row.id).is_ok() || {
                let (slot, history) = (&row.slot, row.history);
                let partners = context!(first.is_some(), second.is_some(), row.partners[0] != row.id);
                let state = context!(on, slot.has_ended, slot.is_windowed());
                let idle = magnitude(self.run.clock.wrapping_sub(slot.sent_at).into());
                let habit = magnitude(history.count_ones().into());
                // Most slots are quiet, and they are most of the work. They get two contexts, which many of them share.
                if history & 0xf == 0 && first.or(second).is_none() && recent & 1 == 0 {
                    coder.is(Field::Stirred, &[context!(state, habit), context!(state, slot.kind, idle)], is_next)
                } else {
                    let contexts = [
                        context!(state, recent & 3, magnitude(movers.len() as i128) / 2),
                        context!(state, slot.kind, idle),
                        context!(state, partners, habit, history & 1),
                        context!(state, history & 0xff, first.is_some()),
                        context!(state, slot.name, partners),
                    ];
                    coder.is(Field::Moved, &contexts, is_next)
                }
            };
            recent = recent << 1 | u8::from(is_in);
            if purpose == Purpose::Change {
                row.history = row.history << 1 | u64::from(is_in);
            }

            let (slot, mut earlier, mut moved, mut more) = (&mut row.slot, None, None, is_in);
            while more && coder.afford(1) {
                let blank = (Key { id: row.id, window: None }, None);
                let (Key { mut window, .. }, mut span) = given.next().copied().unwrap_or(blank);
                slot.code_window(coder, &mut self.run, purpose, earlier, &mut window);
                let state = context!(purpose, window.is_some(), slot.is_over(window), earlier.is_some());
                if coder.is(Field::Present, &[state, context!(state, slot.name)], span.is_some()) {
                    let span: &mut Span = span.get_or_insert_default();
                    let (run, partner) = (&mut self.run, first.or(second));
                    let is_per_depot = self.sort == Sort::Direct as Context;
                    moved = is_per_depot.then(|| slot.code_ceiling(coder, run, window, partner, span)).flatten();
                    moved = moved.or_else(|| Some(slot.code_span(coder, run, (purpose, window), partner, span)));
                }
                changes.push((Key { id: row.id, window }, span));
                earlier = Some(window);
                let state = context!(purpose, window.is_some(), span.is_some());
                let contexts = [state, context!(state, slot.name), context!(state, window.unwrap_or(0))];
                more = coder.is(Field::More, &contexts, given.peek().is_some_and(|change| change.0.id == row.id));
            }
            if let Some(moved) = moved {
                let mover = Mover { id: row.id, history: row.history, moved };
                if purpose != Purpose::Entry {
                    row.choose_partner(&mover, &movers);
                }
                movers.push(mover);
            }
        }
    }

    /// Codes the ids that have no slot yet, gives them one, and returns them.
    fn admit(&mut self, coder: &mut Coder, on: Context, changes: &Changes<I>) -> Vec<I> {
        let is_new = |id: &I| self.find(id).is_none();
        let mut newcomers: Vec<I> = changes.iter().map(|change| change.0.id).filter(is_new).collect();
        newcomers.dedup();
        let mut previous = I::default();
        coder.list(on, &mut newcomers, |coder, id| {
            id.code(coder, self.sort, previous);
            previous = *id;
        });
        let is_paid = coder.afford(newcomers.len() * ITEMS_PER_SLOT);
        if !is_paid || !newcomers.is_sorted_by(|a, b| a < b) || !newcomers.iter().all(is_new) {
            coder.fail();
        } else {
            self.add(&newcomers);
        }
        newcomers
    }

    fn add(&mut self, newcomers: &[I]) {
        if !newcomers.is_empty() {
            // Sorting visits every row anyway, and doubling would waste a quarter of a hub's tables.
            self.rows.reserve_exact(newcomers.len());
            self.rows.extend(newcomers.iter().map(|&id| {
                let (family, place) = id.split();
                let slot = Slot::new(context!(self.run.name, family, place), context!(self.run.name, family));
                Row { id, history: 0, partners: [id; 2], slot }
            }));
            self.rows.sort_by_key(|row| row.id);
        }
    }
}

impl<I: Id> Row<I> {
    fn choose_partner(&mut self, me: &Mover<I>, movers: &[Mover<I>]) {
        let likeness = |other: &Mover<I>| {
            let (both, either) = (me.history & other.history, me.history | other.history);
            // On a new link, where every slot is looking for a partner, none has a history yet.
            let overlap = if both == 0 { 0 } else { 64 * both.count_ones() / (either.count_ones() + 1) };
            let same =
                |part: fn(Move) -> i64| u32::from(part(me.moved).unsigned_abs() == part(other.moved).unsigned_abs());
            let is_twin = same(|moved| moved.middle) * u32::from(me.moved.middle.unsigned_abs() >= 100);
            let is_partner = u32::from(self.partners[0] == other.id);
            overlap + 8 * same(|moved| moved.rise) + 24 * is_twin + 6 * is_partner
        };
        let best = movers[movers.len().saturating_sub(CANDIDATES)..].iter().max_by_key(|other| likeness(other));
        if let Some(best) = best.filter(|best| likeness(best) >= 20 && self.partners[0] != best.id) {
            self.partners = [best.id, self.partners[0]];
        }
    }
}
