//! What a link remembers of one cell or measure, and how that shortens its next value.
//!
//! An interval is coded as its width, count and middle. Width and count seldom change. The middle is usually a round
//! number, just outside the last interval, and it often moves as some other value in the same report did, because one
//! sensor is behind both.

use std::mem::take;

use tiertrack_query::{Span, Time};

use super::coder::{Coder, Field};
use super::mixer::{Context, context};
use crate::intervals::{grid, mean_grid};

/// Values are in thousandths, and a relative bound on a large sum is coarser still.
const MOST_ZEROS: u8 = 6;
const WHOLE_ZEROS: u8 = 3;
/// This many middles in a row must be rounder than expected before more zeros are.
const STREAK: u8 = 3;

/// Why a value is being sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Change,
    /// The exact value of every open key.
    Opening,
    /// An exact addition to an ended window.
    Entry,
}

/// A [`Span`] in the terms that change independently. Wrapping arithmetic makes the two forms one to one.
#[derive(Clone, Copy, Default)]
struct Shape {
    middle: i128,
    width: i128,
    count: i64,
}

impl Shape {
    fn of(Span { low, high, count }: Span) -> Shape {
        let width = high.wrapping_sub(low);
        Shape { middle: low.wrapping_add(width >> 1), width, count }
    }

    fn span(self) -> Span {
        let low = self.middle.wrapping_sub(self.width >> 1);
        Span { low, high: low.wrapping_add(self.width), count: self.count }
    }
}

/// A [`Shape`] cut to 64 bits, since a hub keeps one for every measure of every depot. It is only ever a guess.
#[derive(Clone, Copy, Default)]
struct Sketch([i64; 3]);

impl Sketch {
    fn of(shape: Shape) -> Sketch {
        Sketch([shape.middle as i64, shape.width as i64, shape.count])
    }

    fn shape(self) -> Shape {
        let [middle, width, count] = self.0;
        Shape { middle: middle.into(), width: width.into(), count }
    }
}

/// How a value moved, as a hint for those that tend to move with it. Hints are cut to 64 bits.
#[derive(Clone, Copy, Default)]
pub(super) struct Move {
    pub middle: i64,
    pub rise: i64,
    is_ceiling: bool,
}

/// What the values in one list have had in common so far.
#[derive(Clone, Default)]
pub(super) struct Run {
    /// Names its table among all the contexts of the link.
    pub name: Context,
    /// Beats since the link began.
    pub clock: u32,
    /// The last few windows that could not be guessed, and the last distance between two of one key.
    windows: [Option<Time>; 3],
    every: i64,
    /// The value before this one.
    previous: Shape,
    zeros: u8,
    /// A slot's last change of width, from and to.
    resized: (i128, i128),
    /// The last few different widths. Depots list the same queries in the same order, so this hints at the query.
    widths: u32,
    /// Whether each of the last few values was a ceiling.
    ceilings: u8,
}

impl Run {
    pub fn new(name: Context) -> Run {
        Run { name, ..Run::default() }
    }
}

#[derive(Clone, Default)]
pub(super) struct Slot {
    /// Names it among all the contexts of its link.
    pub name: u32,
    /// Shared with slots that are likely to behave alike, such as the groups of one query.
    pub family: u32,
    /// Sums up what decides how often it moves.
    pub kind: u32,
    is_known: bool,
    /// Its open window, and whether an entry has ended that.
    window: Option<Time>,
    pub has_ended: bool,
    every: i64,
    open: Sketch,
    /// When `open` was sent, and its growth in sixteen beats, which is used if it would have helped last time.
    pub sent_at: u32,
    slope: i64,
    count_slope: i32,
    is_linear: bool,
    /// The first middle and count of its last window, and its last entry's.
    first: (i64, i64),
    entry: (i64, i64),
    zeros: u8,
    rounder: u8,
    /// It has had a middle that was not on the grid of its width, so its sender does not round it.
    is_off_grid: bool,
    /// Its last value was a ceiling, which is kept as the middle of `open`.
    is_ceiling: bool,
    /// Its last two misses, roughly.
    misses: [i8; 2],
    /// Whether it last moved against its partner.
    is_contrary: bool,
}

impl Slot {
    pub fn new(name: Context, family: Context) -> Slot {
        Slot { name: short(name), family: short(family), ..Slot::default() }
    }

    /// Takes `span` as its last value, as if the link had carried it.
    pub fn recall(&mut self, run: &Run, window: Option<Time>, span: Span) {
        if span.is_ceiling() {
            return self.take_ceiling(run, window, span.high);
        }
        let shape = Shape::of(span);
        self.is_ceiling = false;
        (self.open, self.window, self.has_ended) = (Sketch::of(shape), window, false);
        if !self.is_known {
            let grid = grid(shape.width).filter(|_| shape.count == 0);
            let zeros = zeros_of(shape.middle).min(WHOLE_ZEROS);
            // A single zero is often a coincidence.
            self.zeros = if zeros >= 2 && shape.middle != 0 { zeros } else { 0 };
            (self.sent_at, self.is_off_grid) = (run.clock, grid.is_some_and(|grid| shape.middle % grid != 0));
            self.classify(grid.filter(|_| !self.is_off_grid), window);
        }
    }

    fn take_ceiling(&mut self, run: &Run, window: Option<Time>, ceiling: i128) {
        self.open = Sketch::of(Shape { middle: ceiling, ..self.open.shape() });
        (self.window, self.has_ended, self.sent_at) = (window, false, run.clock);
        (self.kind, self.is_known, self.is_ceiling) = (zeros_of(ceiling).min(WHOLE_ZEROS).into(), true, true);
    }

    /// Codes whether a depot's maximum is sent as a ceiling, and if so its value.
    pub fn code_ceiling(
        &mut self,
        coder: &mut Coder,
        run: &mut Run,
        window: Option<Time>,
        partner: Option<Move>,
        span: &mut Span,
    ) -> Option<Move> {
        let state = context!(self.is_known, self.is_ceiling);
        let led = partner.map_or(0, |partner| 1 + u8::from(partner.is_ceiling));
        let contexts = [
            context!(state, self.kind, self.misses[0].signum()),
            context!(state, led, run.ceilings & 3),
            context!(state, self.family),
            context!(state, self.name),
        ];
        let is_ceiling = coder.is(Field::Ceiling, &contexts, span.is_ceiling());
        run.ceilings = run.ceilings << 1 | u8::from(is_ceiling);
        if !is_ceiling {
            return None;
        }
        let mut zeros = zeros_of(span.high).min(WHOLE_ZEROS);
        let contexts = [state, context!(state, self.kind), context!(state, self.name)];
        coder.int(Field::Ceiling, &contexts, WHOLE_ZEROS.into(), &mut zeros);
        let (unit, state) = (10_i128.pow(zeros.min(WHOLE_ZEROS).into()), context!(state, zeros));
        let (mut units, guessed) = (span.high / unit, self.open.shape().middle.div_euclid(unit));
        let near = partner.map_or(run.previous.middle, |partner| partner.middle.into()).div_euclid(unit);
        let contexts = [
            state,
            context!(state, self.kind, self.misses[0].signum()),
            context!(state, led, near.wrapping_sub(guessed).clamp(-40, 40)),
            context!(state, led, partner.map_or(0, |partner| i128::from(partner.rise) / unit)),
            context!(state, self.family, guessed),
            context!(state, run.name, guessed),
        ];
        let miss = coder.int(Field::Value, &contexts, guessed, &mut units);
        *span = Span::at_most(units.wrapping_mul(unit));
        self.misses = [if self.is_known { miss.clamp(-9, 9) as i8 } else { 0 }, self.misses[0]];
        self.take_ceiling(run, window, span.high);
        run.previous.middle = span.high;
        Some(Move { middle: span.high as i64, rise: miss.wrapping_mul(unit) as i64, is_ceiling })
    }

    fn classify(&mut self, grid: Option<i128>, window: Option<Time>) {
        let (zeros, unit) = grid.map_or((self.zeros, 10_i128.pow(self.zeros.into())), |grid| (u8::MAX, grid));
        let Shape { middle, width, count } = self.open.shape();
        let room = width / unit / i128::from(count.max(1));
        self.kind = short(context!(window.is_some(), count > 0, zeros, magnitude(room), middle == 0));
        self.is_known = true;
    }

    pub fn is_windowed(&self) -> bool {
        self.window.is_some()
    }

    /// `earlier` is the window of this slot's value before, if the list has one.
    pub fn code_window(
        &mut self,
        coder: &mut Coder,
        run: &mut Run,
        purpose: Purpose,
        earlier: Option<Option<Time>>,
        window: &mut Option<Time>,
    ) {
        let from = earlier.unwrap_or(self.window);
        let after = |every: i64| from.map(|from| from.wrapping_add(every));
        let [a, b, c] = run.windows;
        let state =
            context!(purpose, self.is_known, self.has_ended, earlier.is_some(), from.is_some(), self.every != 0);
        let likely = [from, after(self.every), after(run.every), a, b, c, None];
        if !coder.one_of(Field::Window, &[state, context!(state, self.family)], &likely, window) {
            let mut seconds = window.unwrap_or(0).div_euclid(1000);
            let mut millis = window.unwrap_or(0).rem_euclid(1000);
            coder.int(Field::Window, &[0], (from.or(a).unwrap_or(0) / 1000).into(), &mut seconds);
            coder.int(Field::Window, &[1], 0, &mut millis);
            *window = Some(seconds.wrapping_mul(1000).wrapping_add(millis));
            run.windows = [*window, a, b];
        }
        if let Some((from, to)) = from.zip(*window).filter(|(from, to)| from < to) {
            run.every = to.wrapping_sub(from);
            self.every = if self.every == 0 { run.every } else { self.every.min(run.every) };
        }
    }

    /// Whether a change to `window` may be expected to remove it.
    pub fn is_over(&self, window: Option<Time>) -> bool {
        self.has_ended && window == self.window
    }

    pub fn code_span(
        &mut self,
        coder: &mut Coder,
        run: &mut Run,
        (purpose, window): (Purpose, Option<Time>),
        partner: Option<Move>,
        span: &mut Span,
    ) -> Move {
        let (mut shape, open) = (Shape::of(*span), self.open.shape());
        let continues = self.is_known && window == self.window && !self.has_ended;
        let age = run.clock.wrapping_sub(self.sent_at);
        let grown = open.middle.wrapping_add(i128::from(self.slope) * i128::from(age) / 16);
        let (guess, count) = match purpose {
            _ if continues => {
                let count = open.count.wrapping_add(i64::from(self.count_slope).wrapping_mul(age.into()) / 16);
                (if self.is_linear { grown } else { open.middle }, count)
            }
            Purpose::Entry => (self.entry.0.into(), self.entry.1),
            _ => (self.first.0.into(), self.first.1),
        };
        let state = context!(purpose, self.is_known, continues, window.is_some(), take(&mut self.is_ceiling));

        let counted = run.previous.count != 0;
        let contexts =
            [state, context!(state, count != 0, counted), context!(state, self.family), context!(state, self.name)];
        coder.int(Field::Count, &contexts, count.into(), &mut shape.count);
        self.code_width(coder, run, purpose, state, &mut shape);
        let grid = self.code_grid(coder, state, shape);
        let unit = grid.unwrap_or_else(|| self.code_unit(coder, run, state, shape));
        let zeros = if grid.is_some() { u8::MAX } else { self.zeros };

        // A window's sum grows with its count, which has just been given.
        let guess = match (window, open.count) {
            (Some(_), 1..) if shape.count > 0 => open.middle.wrapping_mul(shape.count.into()) / i128::from(open.count),
            _ => guess,
        };
        let (mut units, guessed) = (shape.middle / unit, guess.wrapping_add(unit / 2).div_euclid(unit));
        let miss = if self.is_known {
            let room = context!(state, zeros, open.width / unit, if window.is_some() { 0 } else { open.count });
            let sign = if self.is_contrary { -1 } else { 1 };
            let echo = partner.map_or(i128::MAX, |partner| i128::from(partner.rise) * sign / unit);
            let twin = partner.map(|partner| i128::from(partner.middle) * sign / unit);
            let twin = twin.map_or(i128::MAX, |twin| twin.wrapping_sub(guessed));
            let contexts = [
                context!(state, zeros, magnitude(open.width / unit), self.misses[0].signum()),
                context!(room, self.misses[0].signum(), self.misses[1].signum(), guessed == 0),
                context!(state, zeros, echo, open.count != 0),
                context!(state, zeros, twin.clamp(-40, 40), open.count != 0),
                context!(state, self.name, echo.signum(), partner.is_some()),
                context!(state, self.name, if zeros == 0 { guessed } else { self.misses[0].into() }),
                // Values that were equal are likely to be twins, and to move as one.
                context!(state, run.name, run.clock, guess, unit),
            ];
            coder.int(Field::Value, &contexts, guessed, &mut units)
        } else {
            units = self.code_first(coder, run, context!(state, zeros), shape, unit);
            units
        };
        shape.middle = units.wrapping_mul(unit);
        if units != 0 {
            self.rounder = if units % 10 == 0 { (self.rounder + 1).min(STREAK) } else { 0 };
        }
        (*span, run.previous) = (shape.span(), shape);

        let moved = Move { middle: shape.middle as i64, rise: miss.wrapping_mul(unit) as i64, is_ceiling: false };
        if let Some(partner) = partner.filter(|partner| partner.rise != 0 && moved.rise != 0) {
            self.is_contrary = (partner.rise < 0) != (moved.rise < 0);
        }
        if purpose == Purpose::Entry {
            self.entry = (moved.middle, shape.count);
            (self.has_ended, self.window) = (self.has_ended || window >= self.window, self.window.or(window));
        } else {
            if !continues {
                self.first = (moved.middle, shape.count);
            } else if window.is_some() && age > 0 {
                self.is_linear = shape.middle.abs_diff(grown) < shape.middle.abs_diff(open.middle);
                self.slope = (shape.middle.wrapping_sub(open.middle).wrapping_mul(16) / i128::from(age)) as i64;
                self.count_slope = (shape.count.wrapping_sub(open.count).wrapping_mul(16) / i64::from(age)) as i32;
            }
            self.misses = [if self.is_known { miss.clamp(-9, 9) as i8 } else { 0 }, self.misses[0]];
            (self.open, self.window, self.has_ended, self.sent_at) = (Sketch::of(shape), window, false, run.clock);
        }
        self.classify(grid, window);
        moved
    }

    /// Codes a slot's first middle, and returns it in `unit`s. Neighbours repeat each other's values on different grids,
    /// so whole powers of ten go first, and then the rest.
    fn code_first(&self, coder: &mut Coder, run: &Run, on: Context, shape: Shape, unit: i128) -> i128 {
        let parts = match unit / 10_i128.pow(unit.ilog10()) {
            1 => 1,
            digit => 10 / digit,
        };
        let (mut whole, mut rest) = ((shape.middle / unit).div_euclid(parts), (shape.middle / unit).rem_euclid(parts));
        let like = context!(on, shape.count.min(3));
        let previous = (run.previous.middle / unit).div_euclid(parts);
        let each = previous / i128::from(run.previous.count.max(1));
        let contexts = [
            like,
            context!(like, magnitude(shape.width), magnitude(shape.count.into())),
            context!(like, magnitude(each), each < 0),
            context!(like, run.widths, run.previous.middle < 0),
            context!(like, run.name),
            context!(like, self.family),
            context!(like, previous),
        ];
        coder.int(Field::FirstValue, &contexts, 0, &mut whole);
        if parts > 1 {
            coder.int(Field::Rest, &[context!(parts), context!(parts, run.name, whole)], 0, &mut rest);
        }
        whole.wrapping_mul(parts).wrapping_add(rest)
    }

    /// The grid of its width, if the middle is on that.
    fn code_grid(&mut self, coder: &mut Coder, state: Context, shape: Shape) -> Option<i128> {
        if shape.count != 0 {
            let grid = mean_grid(shape.width)?;
            let contexts = [context!(state, u16::MAX), context!(state, u16::MAX, self.name)];
            return coder.is(Field::Zeros, &contexts, shape.middle % grid == 0).then_some(grid);
        }
        let grid = grid(shape.width).filter(|_| !self.is_off_grid)?;
        let contexts = [context!(state, u8::MAX), context!(state, u8::MAX, shape.width)];
        self.is_off_grid = coder.is(Field::Zeros, &contexts, shape.middle % grid != 0);
        (!self.is_off_grid).then_some(grid)
    }

    /// A mean's width is in proportion to its count, and neighbours tend to be resized together.
    fn code_width(&self, coder: &mut Coder, run: &mut Run, purpose: Purpose, state: Context, shape: &mut Shape) {
        let scaled = |like: Shape| (like.width / i128::from(like.count.max(1))).wrapping_mul(shape.count.max(1).into());
        let open = self.open.shape();
        let old = if purpose == Purpose::Change { open.width } else { 0 };
        let likely = [old, scaled(open), run.previous.width, scaled(run.previous), run.resized.1];
        let hint = context!(state, old == 0, old == run.resized.0, run.previous.width == 0, shape.count != 0);
        let contexts = [
            hint,
            context!(hint, self.zeros, old),
            context!(hint, run.widths),
            context!(hint, self.family),
            context!(state, self.name, old),
        ];
        if !coder.one_of(Field::Width, &contexts, &likely, &mut shape.width) {
            let count = i128::from(shape.count.max(1));
            let by = if count > 1 && coder.is(Field::Width, &[0], shape.width % count == 0) { count } else { 1 };
            let (mut each, was) = (shape.width / by, old / by);
            let contexts = [
                context!(by > 1),
                context!(by > 1, magnitude(was), self.zeros),
                context!(by > 1, was),
                context!(by > 1, was, run.widths as u16),
                context!(by > 1, was, run.widths),
            ];
            coder.int(Field::Amount, &contexts, was, &mut each);
            shape.width = each.wrapping_mul(by);
        }
        if shape.width != run.previous.width {
            run.widths = run.widths << 8 | magnitude(shape.width);
        }
        if shape.width != old {
            run.resized = (old, shape.width);
        }
    }

    /// Codes a power of ten that divides the middle.
    fn code_unit(&mut self, coder: &mut Coder, run: &mut Run, state: Context, shape: Shape) -> i128 {
        let has = zeros_of(shape.middle);
        let expected = if self.is_known { self.zeros } else { run.zeros };
        let is_open = !self.is_known || self.rounder >= STREAK || self.open.shape().middle == 0;
        let mut zeros = match has {
            _ if shape.middle == 0 => expected,
            _ if has < expected => has,
            _ if self.rounder >= STREAK && has > expected => expected + 1,
            // Tenths are common, and a round count is a coincidence.
            2.. if is_open => expected.max(2),
            _ => expected,
        };
        let hint = context!(state, expected, is_open, shape.count != 0);
        let contexts = [hint, context!(hint, magnitude(shape.width)), context!(hint, self.family)];
        coder.int(Field::Zeros, &contexts, expected.into(), &mut zeros);
        self.rounder = if zeros == self.zeros { self.rounder } else { 0 };
        (self.zeros, run.zeros) = (zeros.min(MOST_ZEROS), zeros.min(MOST_ZEROS));
        10_i128.pow(self.zeros.into())
    }
}

fn zeros_of(middle: i128) -> u8 {
    (1..=MOST_ZEROS).take_while(|&zeros| middle % 10_i128.pow(zeros.into()) == 0).count() as u8
}

/// The best-stirred half of a hash, which is plenty to tell slots apart.
fn short(context: Context) -> u32 {
    (context >> 32) as u32
}

/// A number's size, in half octaves.
pub(super) fn magnitude(value: i128) -> u32 {
    match value.unsigned_abs() {
        small @ 0..4 => small as u32,
        large => 2 * large.ilog2() + (large >> (large.ilog2() - 1) & 1) as u32,
    }
}
