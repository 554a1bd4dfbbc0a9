//! The settled record: what depots have reported of ended windows.
//!
//! Entries are exact and are only ever added, so a window is exact once nobody has it open. The one exception is an
//! **unknown part**: the interval that a lost disk left in a window, which can never be made exact.

use std::borrow::Cow;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, Every, Fold, Key, QueryId, Span, Time};

use super::State;
use tiertrack_protocol::calendar::Calendar;
use tiertrack_protocol::retention::{kept_for, oldest_kept};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::LEAD_BELIEVED_AFTER;
use tiertrack_protocol::{Shared, YEAR_2000};

const MOST_IN_PAGE: u32 = 256;
/// The last waits 256 weeks, which is longer than any window is kept.
const SLOWER_CALENDARS: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pages: BTreeMap<(QueryId, Time), Shared<Page>>,
    /// A time that has certainly passed. Retention is counted back from it.
    today: Time,
    /// It keeps `today` from following clocks that leap. With it, the state's clock when it was last advanced.
    calendar: Option<(Calendar, Mono)>,
    /// For windows that are kept for longer than that one waits: up to twice as long, four times, and so on.
    slower: Vec<Calendar>,
    /// The pages that are not wholly packed, and each query's last.
    #[serde(skip)]
    open: BTreeSet<(QueryId, Time)>,
    #[serde(skip)]
    last_windows: foldhash::HashMap<QueryId, Time>,
}

/// One window of one query, by group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Page {
    Open(BTreeMap<u32, Span>),
    /// A tenth of the size. Coldway keeps nine million rows.
    Packed(Box<[u8]>),
    /// By group over [`MOST_IN_PAGE`], so that an entry does not unpack or copy the rows of a whole fleet.
    Split(BTreeMap<u32, Shared<Page>>),
}

impl Page {
    pub fn spans(&self) -> Cow<'_, BTreeMap<u32, Span>> {
        match self {
            Page::Open(spans) => Cow::Borrowed(spans),
            Page::Packed(bytes) => Cow::Owned(Page::unpack(bytes)),
            Page::Split(parts) => Cow::Owned(parts.values().flat_map(|part| part.spans().into_owned()).collect()),
        }
    }

    pub fn get(&self, group: u32) -> Option<Span> {
        match self {
            Page::Split(parts) => parts.get(&(group / MOST_IN_PAGE))?.get(group),
            Page::Open(spans) => spans.get(&group).copied(),
            Page::Packed(bytes) => {
                Page::rows(bytes).find(|row| row.0 >= group).filter(|row| row.0 == group).map(|row| row.1)
            }
        }
    }

    /// Visits those of some groups that it has, and reads no part that has none of them. They are in order.
    pub fn each_of(&self, groups: &[u32], visit: &mut impl FnMut(u32, Span)) {
        let Page::Split(parts) = self else {
            let spans = self.spans();
            return groups
                .iter()
                .filter_map(|it| spans.get_key_value(it))
                .for_each(|(&group, &span)| visit(group, span));
        };
        for groups in groups.chunk_by(|a, b| a / MOST_IN_PAGE == b / MOST_IN_PAGE) {
            parts.get(&(groups[0] / MOST_IN_PAGE)).into_iter().for_each(|part| part.each_of(groups, visit));
        }
    }

    /// The rows that a group's is among.
    fn open_at(&mut self, group: u32) -> &mut BTreeMap<u32, Span> {
        if let Page::Packed(bytes) = self {
            *self = Page::Open(Page::unpack(bytes));
        }
        if let Page::Open(spans) = self
            && spans.len() > MOST_IN_PAGE as usize
        {
            let spans = std::mem::take(spans);
            *self = Page::Split(BTreeMap::new());
            spans.into_iter().for_each(|(group, span)| _ = self.open_at(group).insert(group, span));
        }
        match self {
            Page::Open(spans) => spans,
            Page::Split(parts) => parts.entry(group / MOST_IN_PAGE).or_insert_with(Page::empty).open_at(group),
            Page::Packed(_) => unreachable!("it has just been unpacked"),
        }
    }

    fn empty() -> Shared<Page> {
        Page::Open(BTreeMap::new()).into()
    }

    fn close(page: &mut Shared<Page>) {
        match &**page {
            Page::Open(spans) => *page = Page::pack(spans).into(),
            Page::Split(parts) => {
                let mut parts = parts.clone();
                parts.values_mut().for_each(Page::close);
                *page = Page::Split(parts).into();
            }
            Page::Packed(_) => {}
        }
    }

    fn pack(spans: &BTreeMap<u32, Span>) -> Page {
        let rows: Vec<_> = spans.iter().map(|(group, span)| (group, span.low, span.width(), span.count)).collect();
        Page::Packed(postcard::to_stdvec(&rows).expect("numbers can be serialised").into())
    }

    fn unpack(bytes: &[u8]) -> BTreeMap<u32, Span> {
        let spans = BTreeMap::from_iter(Page::rows(bytes));
        tiertrack_query::work::count(spans.len());
        spans
    }

    /// In order of group.
    fn rows(bytes: &[u8]) -> impl Iterator<Item = (u32, Span)> {
        let (count, mut rest) = postcard::take_from_bytes::<usize>(bytes).expect("only `pack` writes a page");
        (0..count).map(move |_| {
            let (row, more) = postcard::take_from_bytes(rest).expect("only `pack` writes a page");
            let (group, low, width, count): (u32, i128, i128, i64) = row;
            rest = more;
            (group, Span { low, high: low + width, count })
        })
    }
}

impl Ledger {
    /// The date that windows of this length are forgotten by.
    pub fn today(&self, every: Every) -> Time {
        let is_too_quick = |no: &u32| LEAD_BELIEVED_AFTER.as_millis() << no < kept_for(every);
        let slower = self.slower.iter().take((0..).take_while(is_too_quick).count());
        slower.map(|calendar| calendar.passed()).fold(self.today, Time::min)
    }

    /// Returns the date of the quickest.
    fn advance_calendars(&mut self, now: Mono, time: Time, newest: Time) -> Time {
        let (quickest, advanced_at) = self.calendar.get_or_insert((Calendar::default(), now));
        self.slower.resize(SLOWER_CALENDARS, *quickest);
        let elapsed = now - std::mem::replace(advanced_at, now);
        for (calendar, no) in [&mut *quickest].into_iter().chain(&mut self.slower).zip(0..) {
            calendar.start_from(self.today);
            calendar.advance(elapsed, time, newest, Duration::from_millis(LEAD_BELIEVED_AFTER.as_millis() << no));
        }
        quickest.passed()
    }

    /// The start of the oldest window that is kept.
    pub fn horizon(&self, every: Every) -> Time {
        oldest_kept(self.today(every), every)
    }

    pub fn first_window(&self, query: QueryId) -> Option<Time> {
        self.pages.range((query, Time::MIN)..=(query, Time::MAX)).next().map(|((_, window), _)| *window)
    }

    /// Those of these windows that have a page.
    pub fn windows(&self, query: QueryId, among: RangeInclusive<Time>) -> impl Iterator<Item = Time> {
        self.pages.range((query, *among.start())..=(query, *among.end())).map(|((_, window), _)| *window)
    }

    pub fn get(&self, key: Key<Cell>) -> Option<Span> {
        let window = key.window.filter(|window| self.last_windows.get(&key.id.query) >= Some(window))?;
        self.page(key.id.query, window)?.get(key.id.group)
    }

    pub fn page(&self, query: QueryId, window: Time) -> Option<&Shared<Page>> {
        self.pages.get(&(query, window))
    }

    pub fn add(&mut self, cell: Cell, window: Time, fold: Fold, span: Span) {
        let entry = self.open_page(cell, window).entry(cell.group);
        entry.and_modify(|old| *old = clamped(fold.merge(*old, span))).or_insert(span);
    }

    /// The rows that a cell's is among, by group.
    pub fn open_page(&mut self, cell: Cell, window: Time) -> &mut BTreeMap<u32, Span> {
        let entry = self.pages.entry((cell.query, window));
        if !matches!(&entry, Entry::Occupied(page) if matches!(**page.get(), Page::Open(_))) {
            self.open.insert((cell.query, window));
            note_window(&mut self.last_windows, cell.query, window);
        }
        entry.or_insert_with(Page::empty).open_at(cell.group)
    }

    /// Works out what is not saved.
    pub fn rederive(&mut self) {
        for (&(query, window), page) in &self.pages {
            self.open.extend((!matches!(**page, Page::Packed(_))).then_some((query, window)));
            note_window(&mut self.last_windows, query, window);
        }
    }

    pub fn forget(&mut self, query: QueryId) {
        self.forget_before(query, Time::MAX);
        self.last_windows.remove(&query);
    }

    fn forget_before(&mut self, query: QueryId, window: Time) {
        let keys = (query, Time::MIN)..(query, window);
        self.pages.extract_if(keys.clone(), |_, _| true).for_each(drop);
        self.open.extract_if(keys, |_| true).for_each(drop);
    }
}

fn note_window(last_windows: &mut foldhash::HashMap<QueryId, Time>, query: QueryId, window: Time) {
    last_windows.entry(query).and_modify(|last| *last = window.max(*last)).or_insert(window);
}

/// Honest sums never get near the limit, so this only stops a liar from causing an overflow.
pub(super) fn clamped(span: Span) -> Span {
    let [low, high] = [span.low, span.high].map(|end| end.clamp(-Span::LIMIT, Span::LIMIT));
    Span { low, high, ..span }
}

impl State {
    /// No query's windows are forgotten by an earlier date than this.
    pub(crate) fn ledger_today(&self) -> Time {
        let longest = self.catalog.queries.values().filter_map(|query| query.rule.every).max();
        longest.map_or(self.ledger.today, |every| self.ledger.today(every))
    }

    /// How far half of the depots are covered, and the time that half of those with readings have one as new as.
    fn medians(&self) -> [Time; 2] {
        let cursors =
            || self.depots.iter().filter(|depot| !depot.retirement.is_let_go()).map(|depot| depot.reported.cursor);
        let newest = cursors().map(|cursor| cursor.newest).filter(|&time| time >= YEAR_2000);
        [Vec::from_iter(cursors().map(|cursor| cursor.time)), Vec::from_iter(newest)].map(|mut times| {
            times.sort_unstable();
            times.get(times.len() / 2).copied().unwrap_or(0)
        })
    }

    /// The time by which depots are likely to have trimmed their logs. The ledger's lags that after the roots were away.
    pub(super) fn depots_today(&self) -> Time {
        let [covered, newest] = self.medians();
        self.ledger.today.max(covered.min(newest))
    }

    /// Packs the windows that are no longer shown, and forgets those past keeping.
    pub(super) fn tidy_ledger(&mut self, time: Time) {
        // No clock may erase the record. Half of the depots have to agree with the root's, and so does the calendar.
        let [covered, newest] = self.medians();
        let today = covered.min(time).max(self.ledger.today);
        // It starts no later than the network's age allows.
        let has_begun = self.ledger.today >= YEAR_2000 || self.ledger.calendar.is_some_and(|it| it.0.passed() > 0);
        let latest = self.founded_at.filter(|_| !has_begun).map(|at| at + (self.now - Mono::ZERO));
        let time = latest.map_or(time, |latest| latest.min(time));
        self.ledger.today = today.min(self.ledger.advance_calendars(self.now, time, newest)).max(self.ledger.today);

        let every = |query| self.catalog.queries.get(&query).and_then(|query| query.rule.every);
        let queries = self.catalog.queries.keys();
        let horizons: BTreeMap<_, _> = queries.filter_map(|&id| Some((id, self.ledger.horizon(every(id)?)))).collect();
        let is_kept = |query, window| horizons.get(&query).is_some_and(|&horizon| window >= horizon);
        self.holds.retain(|key| key.window.is_none_or(|window| is_kept(key.id.query, window)));
        horizons.iter().for_each(|(&query, &horizon)| self.ledger.forget_before(query, horizon));
        let is_old = |&(query, window): &(_, Time)| every(query).is_some_and(|it| window + 3 * it.length() < today);
        for key in self.ledger.open.extract_if(.., is_old) {
            self.ledger.pages.entry(key).and_modify(Page::close);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_entry_unpacks_only_its_neighbours() {
        let (mut ledger, cell) = (Ledger::default(), |group| Cell { query: 0, group });
        (0..3000).rev().for_each(|group| ledger.add(cell(group), 0, Fold::Sum, Span::exact(group.into())));
        ledger.pages.values_mut().for_each(Page::close);
        ledger.add(cell(700), 0, Fold::Sum, Span::exact(1));
        assert_eq!(tiertrack_query::work::take(), MOST_IN_PAGE as usize);
        assert_eq!(ledger.get(Key { id: cell(700), window: Some(0) }), Some(Span::exact(701)));
        let mut found = Vec::new();
        ledger.page(0, 0).unwrap().each_of(&[5, 6, 700, 3000], &mut |group, span| found.push((group, span.low)));
        assert_eq!((found, tiertrack_query::work::take()), (vec![(5, 5), (6, 6), (700, 701)], 256 + 3000 % 256));
        let expected = (0..3000).map(|group| (group, Span::exact(i128::from(group) + i128::from(group == 700))));
        assert_eq!(*ledger.page(0, 0).unwrap().spans(), expected.collect());
    }

    #[test]
    fn no_window_is_forgotten_early_however_long_every_clock_is_wrong() {
        let (start, hour) = (1_800_000_000_000, 3_600_000);
        let mut ledger = Ledger { today: start, ..Ledger::default() };
        for age in (0..4000 * 24).map(|hours| hours * hour) {
            let wrong = start + age + 100_000 * hour;
            ledger.today = ledger.advance_calendars(Mono::ZERO + Duration::from_millis(age), wrong, wrong);
            for every in [10_000, 120_000, hour, 24 * hour].map(Every::of) {
                assert!(age >= kept_for(every) || ledger.horizon(every) < start, "{every:?} at {age}");
                assert!(age < 3 * kept_for(every).max(168 * hour) || ledger.today(every) > wrong - 48 * hour);
            }
        }
    }
}
