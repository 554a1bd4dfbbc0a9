//! Clocks, counters and cursors: numbers that mostly rise by what they rose by before.

use tiertrack_query::{Mark, Time};

use super::coder::{Coder, Field};
use super::mixer::{Context, context};
use crate::debt::{Debt, Outage};
use crate::time::Duration;
use crate::timing::ARCHIVE_EVERY;
use crate::{Archival, Cursor, LogId};

/// The size of a step, learned so that one odd step does not spoil the guess at the next.
#[derive(Clone, Copy, Default)]
struct Stride {
    usual: i64,
    last: i64,
}

impl Stride {
    fn learn(&mut self, step: i64) {
        // Between two steps that agree only roughly, the rounder is more likely to be the rhythm behind them.
        let is_odd = |step: i64| step.abs_diff(self.usual) > self.usual.unsigned_abs() / 8;
        if step == self.last {
            self.usual = step;
        } else if is_odd(step) && step.abs_diff(self.last) <= step.unsigned_abs() / 8 {
            self.usual = step.saturating_add(50) / 100 * 100;
        }
        self.last = step;
    }

    fn last_miss(self) -> i64 {
        self.last.wrapping_sub(self.usual)
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Trend {
    last: i128,
    stride: Stride,
    /// Whether it stood still, the last few times.
    stills: u8,
}

impl Trend {
    /// For a number that moves only now and then, by a steady step.
    pub fn code_unless_still(&mut self, coder: &mut Coder, field: Field, name: Context, value: &mut i64) {
        let on = [context!(field, name, self.stills & 1), context!(field, name, self.stills & 7)];
        let is_still = coder.is(Field::Flag, &on, i128::from(*value) == self.last);
        self.stills = self.stills << 1 | u8::from(is_still);
        if is_still { *value = self.last as i64 } else { self.code(coder, field, name, value) }
    }

    /// `name` tells this number from others of its `field`.
    pub fn code<T>(&mut self, coder: &mut Coder, field: Field, name: Context, value: &mut T)
    where
        T: Copy + Into<i128> + TryFrom<i128>,
    {
        let contexts = [name, context!(name, self.stride.last_miss())];
        coder.int(field, &contexts, self.last.wrapping_add(self.stride.usual.into()), value);
        let last = std::mem::replace(&mut self.last, (*value).into());
        self.stride.learn(self.last.wrapping_sub(last) as i64);
    }
}

/// One depot's cursors. In the usual case of one more beat, with as many readings as ever, a cursor is a single flag.
#[derive(Clone, Copy, Default)]
pub(super) struct Cursors {
    last: Cursor,
    time: Stride,
    readings: Stride,
    /// How many readings came in each second, when they last came in whole seconds.
    per_second: i64,
    /// How many have been coded, up to a few, and whether the last few were as guessed.
    seen: u8,
    history: u8,
}

impl Cursors {
    /// A start for a depot that has not been mentioned yet, given one that has.
    pub fn like(other: &Cursors) -> Cursors {
        Cursors { last: other.last, time: other.time, ..Cursors::default() }
    }

    /// For a depot that was at `last`, and has probably moved as far since as `other` just did.
    pub fn beside(last: Cursor, other: &Cursors) -> Cursors {
        let stride = |Stride { last, .. }| Stride { usual: last, last };
        Cursors { last, time: stride(other.time), readings: stride(other.readings), seen: 4, ..Cursors::default() }
    }

    /// Carries on from `cursor`, whatever came last.
    pub fn recall(&mut self, cursor: Cursor, beat: Duration) {
        if self.seen == 0 {
            (self.time.usual, self.seen) = (beat.as_millis(), 1);
        }
        self.last = cursor;
    }

    /// `peer` is the history of the cursor before this one in the same message.
    pub fn code(&mut self, coder: &mut Coder, depot: u32, peer: &Cursors, cursor: &mut Cursor) {
        let (last, seen) = (self.last, self.seen);
        let guess = self.guess(self.time.usual, self.readings.usual);
        let contexts =
            [context!(seen), context!(self.history & 7, peer.history & 1), context!(depot, self.history & 3)];
        let mut archival = std::mem::replace(&mut cursor.archival, last.archival);
        let is_guessed = coder.is(Field::Cursor, &contexts, *cursor == guess);
        if is_guessed {
            *cursor = guess;
        } else {
            self.spell(coder, depot, peer, cursor);
        }
        self.code_archival(coder, peer, cursor.time, &mut archival);
        cursor.archival = archival;
        if seen > 0 {
            let (time, readings) = (cursor.time.wrapping_sub(last.time), cursor.readings.wrapping_sub(last.readings));
            self.time.learn(time);
            self.readings.learn(readings as i64);
            if let Some(seconds @ 1..) = self.whole_seconds_to(cursor.newest) {
                self.per_second = readings as i64 / seconds;
            }
            if seen == 1 {
                self.readings.usual = readings as i64;
            }
        }
        (self.last, self.seen, self.history) = (*cursor, (seen + 1).min(4), self.history << 1 | u8::from(is_guessed));
    }

    /// It moves once a minute, to the last round minute, and at about the same moment for all of a hub's depots.
    fn code_archival(&self, coder: &mut Coder, peer: &Cursors, time: Time, archival: &mut Archival) {
        let (last, minute) = (self.last.archival, time.wrapping_sub(time.rem_euclid(ARCHIVE_EVERY.as_millis())));
        let stage = (last.is_on, last.to < minute, peer.last.archival.to > last.to);
        let on = [context!(u8::MAX - 1, stage.0, stage.1), context!(u8::MAX - 1, stage.1, stage.2)];
        if coder.is(Field::Cursor, &on, *archival == last) {
            *archival = last;
        } else {
            let likely = [
                Archival { to: minute, ..last },
                Archival { is_on: true, ..last },
                Archival { fleet_since: Some(time), ..last },
            ];
            if !coder.one_of(Field::Cursor, &[context!(u8::MAX - 2, last.is_on)], &likely, archival) {
                coder.plain(archival);
            }
        }
    }

    fn guess(&self, time: i64, readings: i64) -> Cursor {
        let last = self.last;
        Cursor {
            time: last.time.wrapping_add(time),
            readings: last.readings.wrapping_add_signed(readings),
            newest: if last.newest < 0 { last.newest } else { last.newest.wrapping_add(time) },
            mark: last.mark.map(|mark| Mark { count: mark.count.wrapping_add_signed(readings), ..mark }),
            copied_to: self.likely_copied_to(last.time.wrapping_add(time)),
            ..last
        }
    }

    /// A copy that has kept up goes on doing so, and one that has not stands still.
    fn likely_copied_to(&self, time: Time) -> Option<Time> {
        if self.last.copied_to == Some(self.last.time) { Some(time) } else { self.last.copied_to }
    }

    fn whole_seconds_to(&self, newest: Time) -> Option<i64> {
        Some(newest.wrapping_sub(self.last.newest))
            .filter(|step| self.last.newest >= 0 && step % 1000 == 0)
            .map(|step| step / 1000)
    }

    /// For a step of an unusual length. Returns false unless the readings have moved on by whole seconds.
    fn spell_by_seconds(&self, coder: &mut Coder, time: Time, newest: &mut Time, readings: &mut u64) -> bool {
        let (last, given) = (self.last, self.whole_seconds_to(*newest));
        if !coder.is(Field::Cursor, &[context!(15)], given.is_some()) {
            return false;
        }
        let (mut seconds, passed) = (given.unwrap_or(0), time.wrapping_sub(last.newest));
        coder.int(
            Field::Cursor,
            &[context!(16), context!(16, passed % 1000 / 64)],
            (passed / 1000).into(),
            &mut seconds,
        );
        *newest = last.newest.wrapping_add(seconds.wrapping_mul(1000));
        let expected = i128::from(last.readings) + i128::from(seconds) * i128::from(self.per_second);
        coder.int(Field::Cursor, &[context!(17, self.per_second == 0, seconds == 0)], expected, readings);
        true
    }

    fn spell_by_strides(&self, coder: &mut Coder, depot: u32, time: Time, newest: &mut Time, readings: &mut u64) {
        let (last, usual, on) = (self.last, self.readings.usual, |part, hint| self.contexts(depot, part, hint));
        let guess = self.guess(self.time.usual, usual);
        let late = time.wrapping_sub(guess.time);
        // A batch that lands on the other side of a seal makes a whole second's difference, to the count and the time.
        let halves =
            |miss: i128| (usual != 0 && miss * 2 % i128::from(usual) == 0).then(|| miss * 2 / i128::from(usual));
        let given = halves(i128::from(*readings) - i128::from(guess.readings)).filter(|halves| halves.abs() <= 8);
        let hint = self.readings.last_miss().signum() + 4 * (late / 500);
        let mut seconds = given.map_or(9, |halves| halves as i8);
        coder.int(Field::Cursor, &on(1, hint), 0, &mut seconds);
        let batches = if seconds == 9 { 0 } else { i128::from(seconds) };
        let expected = i128::from(guess.readings) + batches * i128::from(usual) / 2;
        coder.int(Field::Cursor, &on(2, (seconds == 9).into()), expected, readings);
        let expected = match seconds {
            // The first readings of all are most likely fresh.
            _ if last.newest < 0 && *readings > 0 => i128::from(time),
            _ if last.newest < 0 => i128::from(last.newest),
            9 => i128::from(guess.newest) + i128::from(late),
            _ => i128::from(guess.newest) + batches * i128::from(self.time.usual) / 2,
        };
        coder.int(Field::Cursor, &on(3, (seconds == 9).into()), expected, newest);
    }

    fn contexts(&self, depot: u32, part: u8, hint: i64) -> [Context; 3] {
        [context!(part, self.seen), context!(part, self.seen, hint), context!(part, depot, hint)]
    }

    fn spell(&self, coder: &mut Coder, depot: u32, peer: &Cursors, cursor: &mut Cursor) {
        let Cursor { time, version, fleet, readings, newest, mark, freshness, rejecting, .. } = cursor;
        let (last, seen, usual) = (self.last, self.seen, self.readings.usual);
        let on = |part, hint| self.contexts(depot, part, hint);

        let guess = self.guess(self.time.usual, usual);
        // A report that has had to wait covers as much more of every depot.
        let in_step = last.time.wrapping_add(peer.time.last);
        let hint = i64::from(peer.time.last % 1000 == 0);
        if peer.seen > 1 && in_step != guess.time && coder.is(Field::Cursor, &on(14, hint)[..2], *time == in_step) {
            *time = in_step;
        } else {
            coder.int(Field::Cursor, &on(0, peer.time.last_miss()), guess.time.into(), time);
        }
        let late = time.wrapping_sub(guess.time);
        if (late == 0 && seen > 3) || !self.spell_by_seconds(coder, *time, newest, readings) {
            self.spell_by_strides(coder, depot, *time, newest, readings);
        }

        let guess = self.guess(0, readings.wrapping_sub(last.readings) as i64).mark;
        if coder.is(Field::Cursor, &on(4, 0), *mark == guess) {
            *mark = guess;
        } else if coder.is(Field::Cursor, &on(5, 0), mark.is_some()) {
            let Mark { count, boot } = mark.get_or_insert_default();
            coder.int(Field::Cursor, &on(6, 0), guess.map_or(*readings, |it| it.count).into(), count);
            coder.digest(context!(Field::Cursor, 6), guess.map_or(0, |it| it.boot), boot);
        } else {
            *mark = None;
        }
        let is_same_log = coder.is(Field::Cursor, &[context!(20, seen, *mark == guess)], cursor.log == last.log);
        cursor.log = if is_same_log { last.log } else { LogId(coder.raw(32, cursor.log.0.into()) as u32) };
        coder.int(Field::Cursor, &on(7, 0), last.version.into(), version);
        if coder.is(Field::Cursor, &on(8, 0)[..1], (*fleet, *rejecting) != (last.fleet, last.rejecting)) {
            coder.int(Field::Cursor, &on(9, 0), last.fleet.max(peer.last.fleet).into(), fleet);
            coder.int(Field::Cursor, &on(10, 0), last.rejecting.0.into(), &mut rejecting.0);
        } else {
            (*fleet, *rejecting) = (last.fleet, last.rejecting);
        }
        let likely = [self.likely_copied_to(*time), Some(*time), last.copied_to];
        if !coder.one_of(Field::Cursor, &on(11, 0)[..1], &likely, &mut cursor.copied_to) {
            coder.plain(&mut cursor.copied_to);
        }
        let mut faults =
            (cursor.broke_at, cursor.reset_at, cursor.hole, cursor.damaged_files, cursor.pending, cursor.unread);
        let usual = (last.broke_at, last.reset_at, last.hole, last.damaged_files, last.pending, last.unread);
        coder.usually(context!(Field::Cursor, 12), &usual, &mut faults);
        (cursor.broke_at, cursor.reset_at, cursor.hole, cursor.damaged_files, cursor.pending, cursor.unread) = faults;
        if !coder.one_of(Field::Cursor, &on(13, 0)[..1], &[last.released, *fleet], &mut cursor.released) {
            coder.plain(&mut cursor.released);
        }
        // A hub's depots fill in the past in step.
        if !coder.one_of(
            Field::Cursor,
            &[context!(u8::MAX - 3, peer.last.filling == last.filling)],
            &[last.filling, peer.last.filling],
            &mut cursor.filling,
        ) {
            coder.plain(&mut cursor.filling);
        }
        let (has_debt, is_like_peer) = (last.debt.last().is_some(), last.debt.before() == peer.last.debt.before());
        if coder.is(Field::Cursor, &[context!(u8::MAX - 4, has_debt, is_like_peer)], cursor.debt == last.debt) {
            cursor.debt = last.debt;
        } else {
            spell_debt(coder, (last, peer.last), *time, &mut cursor.debt);
        }
        let mut rare = (cursor.looking_back, cursor.ending, cursor.clock_error, cursor.is_restored, cursor.left_out);
        let usual = (last.looking_back, last.ending, last.clock_error, false, None);
        coder.usually(context!(Field::Cursor), &usual, &mut rare);
        (cursor.looking_back, cursor.ending, cursor.clock_error, cursor.is_restored, cursor.left_out) = rare;
        coder.int(Field::Cursor, &on(u8::MAX, late.signum()), last.freshness.0.into(), &mut freshness.0);
    }
}

/// One that differs from the `last`. A hub's depots pay for their windows in step.
fn spell_debt(coder: &mut Coder, (last, peer): (Cursor, Cursor), time: Time, new: &mut Debt) {
    let (debt, outage) = (last.debt, Outage::between(last.time, time, last.version));
    let likely = [
        debt.paid_back_to(peer.debt.last().map(|it| it.before)),
        debt.paid_back_to(None),
        debt.runs_paid_back_to(None),
        debt.with(outage),
        debt.with(outage.with_runs(last.newest)),
    ];
    if !coder.one_of(Field::Cursor, &[context!(u8::MAX - 5, debt.last().is_some())], &likely, new) {
        coder.plain(new);
    }
}
