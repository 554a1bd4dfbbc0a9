//! The filter, the same at both levels.
//!
//! Sender and receiver each keep a copy of one [`Intervals`], and make the same changes to it. The sender compares its
//! copy with the truth at every report, and sends only what is needed to make every interval contain the truth again.
//! So whatever prediction guesses, the receiver's intervals are true at the report's cursors, and at no other time.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::{Allowance, Key, MeasureNo, Rule, Scale, Span, Spans};

use crate::{Renumbering, Shared, Split};

/// New intervals, in key order. `None` is a key over no readings, or a window that has ended.
pub type Changes<I> = Vec<(Key<I>, Option<Span>)>;

/// In key order, side by side: every report walks them all, and keys come and go only when windows do.
/// Postcard writes a list of pairs as it does a map, and reading it back as one puts a peer's keys in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "BTreeMap<Key<I>, MovingInterval>", bound(deserialize = "I: Ord + Deserialize<'de>"))]
pub struct Intervals<I>(Shared<Vec<(Key<I>, MovingInterval)>>);

/// An interval that moves in a straight line. Most stand still.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovingInterval {
    pub origin: Span,
    /// Beats since `origin`. Counted only for predicted keys.
    age: u32,
    slope: Slope,
}

/// Growth per [`Slope::BEATS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(Rust, packed(4))] // So that it shares a word with the age.
struct Slope {
    value: i64,
    count: i32,
}

impl Slope {
    const BEATS: i128 = 16;

    /// Both ends work this out from what they already have, so it costs no bytes.
    fn between(old: Span, new: Span, beats: u32) -> Slope {
        let (rise, beats) = (new.middle() - old.middle(), i128::from(beats));
        // An exact count of rare events, such as one door's openings, is best predicted to stay where it is.
        let steady = rise.abs() >= 2 && (new.width() > 0 || rise.abs() >= beats);
        let value = if steady { rise * Self::BEATS / beats } else { 0 };
        let count = (i128::from(new.count) - i128::from(old.count)) * Self::BEATS / beats;
        Slope { value: value.try_into().unwrap_or(0), count: count.try_into().unwrap_or(0) }
    }
}

/// All of a [`MovingInterval`] but its origin.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Motion {
    pub age: u32,
    pub value: i64,
    pub count: i32,
}

impl MovingInterval {
    pub fn new(origin: Span, Motion { age, value, count }: Motion) -> MovingInterval {
        MovingInterval { origin, age, slope: Slope { value, count } }
    }

    pub fn motion(self) -> Motion {
        Motion { age: self.age, value: self.slope.value, count: self.slope.count }
    }

    pub fn still(span: Span) -> MovingInterval {
        MovingInterval { origin: span, age: 0, slope: Slope::default() }
    }

    fn after(self, beats: u32) -> Span {
        if self.slope == Slope::default() {
            return self.origin;
        }
        let grown = |slope: i128| slope * i128::from(self.age.saturating_add(beats)) / Slope::BEATS;
        // A decoder calls this on a sync that nobody has checked.
        let (Span { low, high, count }, rise) = (self.origin, grown(self.slope.value.into()));
        let count = count.wrapping_add(grown(self.slope.count.into()) as i64);
        Span { low: low.saturating_add(rise), high: high.saturating_add(rise), count }
    }
}

impl<I> Default for Intervals<I> {
    fn default() -> Self {
        Intervals(Shared::default())
    }
}

impl<I> From<BTreeMap<Key<I>, MovingInterval>> for Intervals<I> {
    fn from(intervals: BTreeMap<Key<I>, MovingInterval>) -> Self {
        Intervals(Vec::from_iter(intervals).into())
    }
}

impl<I: Ord> FromIterator<(Key<I>, Span)> for Intervals<I> {
    fn from_iter<T: IntoIterator<Item = (Key<I>, Span)>>(spans: T) -> Self {
        spans.into_iter().map(|(key, span)| (key, MovingInterval::still(span))).collect::<BTreeMap<_, _>>().into()
    }
}

impl<I: Ord + Copy> Intervals<I> {
    pub fn get(&self, key: Key<I>) -> Option<Span> {
        self.interval(key).map(|interval| interval.after(0))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Key<I>, Span)> + '_ {
        self.0.iter().map(|(key, interval)| (*key, interval.after(0)))
    }

    /// Every window of one cell or measure.
    pub fn of(&self, id: I) -> impl Iterator<Item = (Key<I>, Span)> + '_ {
        self.windows(id).map(|(key, interval)| (*key, interval.after(0)))
    }

    pub fn keys(&self) -> impl Iterator<Item = Key<I>> + Clone + '_ {
        self.0.iter().map(|&(key, _)| key)
    }

    pub fn rows(&self) -> BTreeMap<Key<I>, MovingInterval> {
        self.0.iter().copied().collect()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether one is a copy of the other, and neither has been changed since.
    pub fn is_shared_with(&self, other: &Self) -> bool {
        self.0.is_shared_with(&other.0)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn retain(&mut self, keep: impl Fn(Key<I>) -> bool) {
        self.0.retain(|&(key, _)| keep(key));
    }

    /// Replaces an interval outside the flow of reports, and returns the old one. The other copy must then be replaced.
    pub fn set(&mut self, key: Key<I>, span: Option<Span>) -> Option<Span> {
        self.set_all(&[(key, span)])[0]
    }

    /// The same for several, none of which may come twice. The other intervals are shifted only once.
    pub fn set_all(&mut self, spans: &[(Key<I>, Option<Span>)]) -> Vec<Option<Span>> {
        let (mut fresh, mut gone, mut olds) = (BTreeMap::new(), BTreeSet::new(), Vec::with_capacity(spans.len()));
        for &(key, span) in spans {
            let place = self.find(key);
            olds.push(place.ok().map(|at| self.0[at].1.after(0)));
            match (place, span) {
                (Ok(at), Some(span)) => self.0[at].1 = MovingInterval { origin: span, age: 0, ..self.0[at].1 },
                (Ok(at), None) => _ = gone.insert(at),
                (Err(_), Some(span)) => _ = fresh.insert(key, MovingInterval::still(span)),
                (Err(_), None) => {}
            }
        }
        self.reshape(gone, fresh);
        olds
    }

    /// Brings into the cache what it takes to find these keys.
    pub fn read_ahead(&self, changes: &Changes<I>) {
        // One search of a short list has nothing to overlap with, so the whole is read.
        if self.len() <= 64 {
            return self.0.iter().for_each(|(key, _)| _ = std::hint::black_box(key.id));
        }
        for at in search_together(&self.0, changes, |own, change| own.0.id <= change.0.id) {
            std::hint::black_box(self.0[at].1.age);
        }
    }

    fn find(&self, key: Key<I>) -> Result<usize, usize> {
        self.0.binary_search_by(|(other, _)| other.cmp(&key))
    }

    fn interval(&self, key: Key<I>) -> Option<&MovingInterval> {
        self.find(key).ok().map(|at| &self.0[at].1)
    }

    fn windows(&self, id: I) -> impl Iterator<Item = &(Key<I>, MovingInterval)> {
        self.0[self.0.partition_point(|(key, _)| key.id < id)..].iter().take_while(move |(key, _)| key.id == id)
    }

    /// The changes that make these tracks contain `truth` once `beats` have passed, each no wider than its allowance
    /// unless the truth itself is.
    pub fn drifted(
        &self,
        split: Split,
        beats: u32,
        truth: &Spans<I>,
        terms: impl Fn(I) -> (Rule, Allowance),
    ) -> Changes<I> {
        let (mut changes, mut intervals) = (Changes::new(), self.0.iter().peekable());
        for (&key, &truth) in truth {
            while let Some(&(gone, _)) = intervals.next_if(|(other, _)| *other < key) {
                changes.push((gone, None));
            }
            let (rule, allowance) = terms(key.id);
            let allowance = if matches!(split, Split::Everything | Split::Exact) { 0 } else { allowance };
            let absent = (!rule.fold.is_extreme()).then_some(Span::ZERO);
            let shown =
                intervals.next_if(|(other, _)| *other == key).map(|(_, interval)| interval.after(beats)).or(absent);
            let fits = |shown: Span| shown.width() <= rule.scale.room(allowance, shown).max(truth.width());
            if split == Split::Everything || !shown.is_some_and(|shown| shown.contains(truth) && fits(shown)) {
                let is_futile = shown.is_some_and(|shown| is_leaping(rule, allowance, shown, truth));
                let allowance = if is_futile { 0 } else { allowance };
                // A relative allowance is smaller for the widened interval than for the truth, so ask twice.
                let widest = widen(truth, rule.scale.room(allowance, truth), shown);
                let span = widen(truth, rule.scale.room(allowance, widest), shown);
                let is_roundable = rule.fold.is_extreme() && rule.scale == Scale::Flat && truth.width() == 0;
                let span = match rule.scale {
                    Scale::PerReading => rounded_mean(truth, rule.scale.room(allowance, truth)).unwrap_or(span),
                    _ if is_roundable => rounded(span, shown),
                    _ => span,
                };
                changes.push((key, Some(span)));
            }
        }
        changes.extend(intervals.map(|&(gone, _)| (gone, None)));
        changes
    }

    /// How far each of `changes` is from where its interval would have been after `beats`, for each reading if it
    /// counts them. A change that only resizes an interval is no jump.
    pub fn jumps<'a>(&'a self, beats: u32, changes: &'a Changes<I>) -> impl Iterator<Item = (I, f32)> + 'a {
        changes.iter().filter_map(move |&(key, new)| {
            let (old, new) = (self.interval(key)?.after(beats), new?);
            let has_left = old.count == new.count && !(old.low <= new.low && new.high <= old.high);
            has_left.then(|| (key.id, (new.middle() - old.middle()) as f32 / new.count.max(1) as f32))
        })
    }

    /// Lets `beats` pass and applies `changes`. Calls `moved` with the old and new interval of whatever moves.
    pub fn advance(
        &mut self,
        beats: u32,
        changes: &Changes<I>,
        predicts: impl Fn(I) -> bool,
        mut moved: impl FnMut(Key<I>, Option<Span>, Option<Span>),
    ) {
        if beats > 0 {
            for (key, interval) in self.0.iter_mut().filter(|(key, _)| key.window.is_some() && predicts(key.id)) {
                let (old, new) = (interval.after(0), interval.after(beats));
                interval.age = interval.age.saturating_add(beats);
                if old != new {
                    moved(*key, Some(old), Some(new));
                }
            }
        }
        let mut fresh = BTreeMap::new();
        for (key, span) in changes.iter().filter_map(|&(key, span)| Some((key, span?))) {
            let old = if let Ok(at) = self.find(key) {
                let old = self.0[at].1;
                let slope = if old.age > 0 { Slope::between(old.origin, span, old.age) } else { old.slope };
                self.0[at].1 = MovingInterval { origin: span, age: 0, slope };
                Some(old)
            } else {
                // A new window grows as the one before it did.
                let slope = self.windows(key.id).next().map(|(_, old)| old.slope).unwrap_or_default();
                fresh.insert(key, MovingInterval { origin: span, age: 0, slope })
            };
            moved(key, old.map(|old| old.after(0)), Some(span));
        }
        let mut gone = BTreeSet::new();
        for &(key, _) in changes.iter().filter(|change| change.1.is_none()) {
            let known = self.find(key).ok().filter(|&at| gone.insert(at)).map(|at| self.0[at].1);
            moved(key, known.or_else(|| fresh.remove(&key)).map(|old| old.after(0)), None);
        }
        self.reshape(gone, fresh);
    }

    /// Removes the intervals at some places, and adds others.
    fn reshape(&mut self, gone: BTreeSet<usize>, fresh: BTreeMap<Key<I>, MovingInterval>) {
        if !gone.is_empty() {
            remove_all(&mut self.0, gone.iter().copied());
        }
        if !fresh.is_empty() {
            self.admit(fresh);
        }
    }

    /// Merges in new keys, from the back, so that no track moves twice.
    fn admit(&mut self, fresh: BTreeMap<Key<I>, MovingInterval>) {
        let (mut end, intervals) = (self.0.len(), &mut *self.0);
        intervals.reserve_exact(fresh.len());
        intervals.extend(fresh.iter().map(|(&key, &interval)| (key, interval)));
        for (earlier, (key, interval)) in fresh.into_iter().enumerate().rev() {
            let at = intervals[..end].partition_point(|(other, _)| *other < key);
            intervals.copy_within(at..end, at + earlier + 1);
            (intervals[at + earlier], end) = ((key, interval), at);
        }
    }
}

impl Intervals<MeasureNo> {
    pub fn renumber(&mut self, renumbering: &Renumbering) {
        self.0 = renumbering.apply(&self.0).into();
    }
}

/// For each of `wanted`, the place of the last item that `is_at_most` it, or else zero. The searches take their steps in turn, so that they
/// wait for memory together.
pub fn search_together<T, W>(sorted: &[T], wanted: &[W], is_at_most: impl Fn(&T, &W) -> bool) -> Vec<usize> {
    let (mut places, mut size) = (vec![0; wanted.len()], sorted.len());
    while size > 1 {
        let half = size / 2;
        for (at, wanted) in places.iter_mut().zip(wanted) {
            *at = std::hint::select_unpredictable(is_at_most(&sorted[*at + half], wanted), *at + half, *at);
        }
        size -= half;
    }
    places
}

/// Removes the items at these places, which are in order. No other is shifted twice.
pub fn remove_all<T: Copy>(items: &mut Vec<T>, places: impl ExactSizeIterator<Item = usize> + Clone) {
    let (count, gone) = (items.len(), places.len());
    for (earlier, (at, next)) in places.clone().zip(places.skip(1).chain([count])).enumerate() {
        items.copy_within(at + 1..next, at - earlier);
    }
    items.truncate(count - gone);
}

/// Adds `span` to `spans[key]`.
pub fn merge_into<I: Ord>(spans: &mut Spans<I>, key: Key<I>, rule: Rule, span: Span) {
    spans.entry(key).and_modify(|old| *old = rule.fold.merge(*old, span)).or_insert(span);
}

/// Whether a peer's interval is one that `rule` could have produced. Anything within `limit` can be summed safely.
pub fn is_sane<I>(key: Key<I>, span: Span, rule: Rule, limit: i128) -> bool {
    let window = match (key.window, rule.every) {
        (Some(start), Some(every)) => {
            (0..crate::cursor::END_OF_TIME).contains(&start) && every.start_of(start) == start
        }
        (window, every) => window.is_none() && every.is_none(),
    };
    // A late reading can take a term back from a window that has ended.
    let (most, is_windowed) = ((limit >> 40) as i64, key.window.is_some());
    let counts = match rule.fold {
        tiertrack_query::Fold::Mean => -most * i64::from(is_windowed)..most,
        fold if fold.is_extreme() && is_windowed => 0..4 * tiertrack_query::MAX_TERM,
        _ => 0..1,
    };
    window && -limit <= span.low && span.low <= span.high && span.high <= limit && counts.contains(&span.count)
}

/// Whether a scaled value is better sent exact, because it moves in leaps that no interval would have spared.
///
/// Width is not free. If its hub dies while one depot is away, the root is left with all of it until that depot is back. The
/// row's bound shrinks with its count or its size, and the row is then held for as long. So a value stays exact for as long
/// as it only leaps, and becomes so on a leap that changes its bound by more than the eighth that the root never grants.
fn is_leaping(rule: Rule, allowance: Allowance, shown: Span, truth: Span) -> bool {
    let room = |span: Span| rule.scale.room(allowance, Span { count: span.count, ..Span::exact(span.middle()) });
    let can_shrink = rule.scale != Scale::Flat && rule.every.is_none() && !rule.fold.is_extreme();
    can_shrink
        && (shown.count != truth.count || (truth.middle() - shown.middle()).abs() > room(truth))
        && (shown.width() == 0 || (room(truth) - room(shown)).abs() > room(shown) / 8)
}

/// Pads `truth` evenly to `width`. An odd unit goes to the side that it came from, which silences a flapping sensor.
/// Where one unit is nothing it is left out, so that the middle stays a round number, which is cheaper to send.
fn widen(truth: Span, width: i128, before: Option<Span>) -> Span {
    let padding = (width - truth.width()).max(0);
    let padding = if padding >= 16 { padding / 2 * 2 } else { padding };
    let rose = before.is_some_and(|before| before.high < truth.high);
    let below = (padding + i128::from(rose)) / 2;
    Span { low: truth.low - below, high: truth.high + padding - below, count: truth.count }
}

/// The largest of 100, 200, 500, 1,000 and so on that is at most five sixths of `width`. On a finer grid, a value is so
/// often round by chance that rounding it would save nothing.
pub fn grid(width: i128) -> Option<i128> {
    let most = Some(width / 6 * 5).filter(|&most| most >= 100)?;
    let power = 10_i128.pow(most.ilog10());
    Some([5, 2].into_iter().find(|&digit| digit <= most / power).unwrap_or(1) * power)
}

/// Shifts `span` until its middle is on its [`grid`], which makes it cheaper to send. That is less than half its width,
/// so the old middle stays inside. A tie goes to the side that it came from.
fn rounded(span: Span, before: Option<Span>) -> Span {
    let Some(grid) = grid(span.width()) else { return span };
    let (middle, rose) = (span.low + span.width() / 2, before.is_some_and(|before| before.high < span.high));
    span.plus(Span::exact((middle + grid / 2 - i128::from(rose)).div_euclid(grid) * grid - middle))
}

/// The step between the middles that a mean's interval of this `width` is given. Its sum has far more digits than matter.
pub fn mean_grid(width: i128) -> Option<i128> {
    Some(width / 3).filter(|&grid| grid > 1)
}

/// The interval of this `width` whose middle is on its [`mean_grid`] and nearest to the truth, if that contains it.
fn rounded_mean(truth: Span, width: i128) -> Option<Span> {
    let grid = mean_grid(width)?;
    let low = (truth.middle() + grid / 2).div_euclid(grid) * grid - width / 2;
    Some(Span { low, high: low + width, count: truth.count }).filter(|span| span.contains(truth))
}

#[cfg(test)]
mod tests {
    use tiertrack_query::Fold;

    use super::*;

    /// How many changes it takes to follow `values`, checking the promise at each.
    fn updates(window: Option<i64>, scale: Scale, allowance: Allowance, values: impl Iterator<Item = i128>) -> usize {
        let (key, rule) = (
            Key { id: 0, window },
            Rule { fold: Fold::Sum, scale, every: window.map(|_| tiertrack_query::Every::of(1000)) },
        );
        let mut intervals = Intervals::default();
        let counts = values.map(|value| {
            let changes = intervals.drifted(Split::Even, 1, &[(key, Span::exact(value))].into(), |_| (rule, allowance));
            intervals.advance(1, &changes, |_| true, |_, _, _| {});
            let shown = intervals.get(key).unwrap_or_default();
            assert!(shown.contains(Span::exact(value)) && shown.width() <= scale.room(allowance, shown));
            changes.len()
        });
        counts.sum()
    }

    proptest::proptest! {
        #[test]
        fn a_maximum_is_sent_round_and_still_contains_the_truth(width in 0..5000_u64, values: Vec<i16>) {
            let (key, rule) = (Key { id: 0, window: None }, Rule { fold: Fold::Max, scale: Scale::Flat, every: None });
            let mut intervals = Intervals::default();
            for truth in values.into_iter().map(|value| Span::exact(value.into())) {
                let changes = intervals.drifted(Split::Even, 1, &[(key, truth)].into(), |_| (rule, width));
                intervals.advance(1, &changes, |_| false, |_, _, _| {});
                let shown = intervals.get(key).unwrap();
                assert!(shown.contains(truth) && shown.width() <= width.into());
                assert!(width < 120 || shown.middle() % 100 == 0);
            }
        }

        #[test]
        fn a_mean_is_sent_round_and_still_contains_the_truth(rate in 0..500_u64, parts: Vec<(i16, u8)>) {
            let rule = Rule { fold: Fold::Mean, scale: Scale::PerReading, every: None };
            let (key, mut intervals) = (Key { id: 0, window: None }, Intervals::default());
            for (sum, lent) in parts {
                let truth = Span { low: sum.into(), high: i128::from(sum) + i128::from(lent), count: 7 };
                let changes = intervals.drifted(Split::Even, 1, &[(key, truth)].into(), |_| (rule, rate));
                intervals.advance(1, &changes, |_| false, |_, _, _| {});
                let (shown, room) = (intervals.get(key).unwrap(), 7 * i128::from(rate));
                assert!(shown.contains(truth) && shown.width() <= room.max(truth.width()));
                if !changes.is_empty() && shown.width() == room && 2 * truth.width() <= room {
                    assert!(mean_grid(room).is_none_or(|grid| shown.middle() % grid == 0));
                }
            }
        }

        /// A peer's changes may be in any order, and name a key twice.
        #[test]
        fn changes_act_as_they_would_on_a_map(reports: Vec<Vec<(u8, Option<i8>)>>) {
            let (mut intervals, mut model, mut told) = (Intervals::default(), Spans::new(), Spans::new());
            for report in reports {
                let change = |(id, value): (u8, Option<i8>)| {
                    (Key { id: id % 64, window: None }, value.map(|value| Span::exact(value.into())))
                };
                let changes: Changes<u8> = report.into_iter().map(change).collect();
                model.extend(changes.iter().filter_map(|&(key, span)| Some((key, span?))));
                model.retain(|&key, _| !changes.contains(&(key, None)));
                intervals.advance(1, &changes, |_| true, |key, old, new| {
                    assert_eq!(old, told.remove(&key));
                    told.extend(new.map(|span| (key, span)));
                });
                assert!(intervals.iter().eq(model.clone()) && told == model);
            }
        }
    }

    #[test]
    fn one_unit_of_width_silences_a_flapping_sensor() {
        assert_eq!(updates(None, Scale::Flat, 0, (0..100).map(|i| 5 + i % 2)), 100);
        assert_eq!(updates(None, Scale::Flat, 1, (0..100).map(|i| 5 + i % 2)), 2);
    }

    #[test]
    fn steady_growth_in_a_window_is_predicted() {
        assert_eq!(updates(Some(0), Scale::Flat, 0, (1..100).map(|i| 6 * i)), 2);
        assert_eq!(updates(None, Scale::Flat, 0, (1..100).map(|i| 6 * i)), 99);
    }

    #[test]
    fn a_relative_interval_narrows_to_nothing_through_zero() {
        assert!(updates(None, Scale::Relative, 200_000, -500..500) < 150);
    }
}
