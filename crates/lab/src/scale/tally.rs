//! What the depots logged, set against what a screen sees: counts, lag and recovery.
//!
//! A depot is covered as far as its slowest row, so a held row holds back the lag and the recovery of every depot that
//! it names. Values are not checked here; `bench` does that.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use serde::Deserialize;
use tiertrack_protocol::answers::{Row, Source};
use tiertrack_query::{Millis, Time};

use super::histogram::Histogram;

/// A depot has recovered once it is not stale, and is covered past the fault and to within this and its leeway of the present.
const CURRENT: Millis = 3000;
/// Promise 6: a depot that has had a path for this long and its `stale_after` is not stale, unless its hub is throttled.
pub const FRESH_WITHIN: Millis = 30_000;

/// The log time of each batch that a depot logged, and how many readings it had logged by then.
#[derive(Default)]
pub struct Diary {
    batches: Mutex<Vec<(Time, u64)>>,
    /// From the loss of its disk until all has been sent again. Coverage that ends in this time may lack readings.
    doubt: Mutex<Range<Time>>,
}

impl Diary {
    pub fn note(&self, logged_at: Time, readings: u64) {
        let mut batches = lock(&self.batches);
        let before = batches.last().map_or(0, |last| last.1);
        batches.push((logged_at, before + readings));
    }

    pub fn begin_doubt(&self, at: Time) {
        *lock(&self.doubt) = at..Time::MAX;
    }

    pub fn end_doubt(&self, at: Time) {
        lock(&self.doubt).end = at;
    }

    fn allows(&self, covered_to: Time, readings: u64) -> bool {
        let logged = self.readings_by(covered_to);
        readings == logged || readings < logged && lock(&self.doubt).contains(&covered_to)
    }

    fn readings_by(&self, time: Time) -> u64 {
        lock(&self.batches).iter().rfind(|batch| batch.0 <= time).map_or(0, |batch| batch.1)
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A `snapshot` or `change` event.
#[derive(Deserialize)]
pub struct Frame {
    throttled: Vec<String>,
    sources: Vec<Source>,
    answers: Vec<Amendment>,
}

#[derive(Deserialize)]
struct Amendment {
    id: u32,
    rows: Vec<Row>,
    #[serde(default)]
    dropped_windows: Vec<Time>,
}

type RowKey = (u32, Option<Time>, Arc<BTreeMap<String, String>>);

struct Watched {
    diary: Arc<Diary>,
    covered_to: Time,
    stale: bool,
    /// Since the measured time began.
    has_been_stale: bool,
    has_had_no_excuse: bool,
    /// Since when it has been running, and has had a path to the roots.
    path_since: Option<Time>,
    name: String,
    hub: String,
    is_home: bool,
    /// Its `stale_after`, if it has one. Nothing but its own recovery and the close then waits for it.
    leeway: Millis,
    /// How many of the diary's batches every row has been seen to cover.
    seen: usize,
    /// When it had no path to the root, or had not had one for long. Readings logged then have no lag.
    excused: Vec<Range<Time>>,
}

impl Watched {
    fn is_quiet(&self) -> bool {
        self.leeway > 0
    }

    fn is_short_of(&self, time: Time) -> bool {
        self.seen == 0 || lock(&self.diary.batches).get(self.seen).is_some_and(|next| next.0 < time)
    }
}

pub struct Loss {
    at: Time,
    pub waiting: Vec<usize>,
    /// How long each depot took that has recovered.
    pub each: Histogram,
    recovery: Option<Millis>,
}

#[derive(Default)]
pub struct Tally {
    numbers: HashMap<String, usize>,
    depots: Vec<Watched>,
    /// The rows that cover some depots less far than `sources` says.
    behind: HashMap<RowKey, Vec<(usize, Time)>>,
    losses: Vec<Loss>,
    throttled: usize,
    frames: u64,
    /// Readings logged in this time are measured.
    pub measured: Range<Time>,
    /// Of each batch, and of each reading.
    pub lags: Vec<Millis>,
    pub reading_lags: Histogram,
    pub counts_checked: u64,
    pub wrong_counts: u64,
    /// How often a depot has been seen to change its hub, and to turn stale.
    pub moves: u64,
    pub turned_stale: u64,
    pub most_throttled: usize,
    pub most_rows_behind: usize,
}

impl Tally {
    /// Depots are numbered in the order that they are added.
    pub fn add_depot(&mut self, name: &str) -> Arc<Diary> {
        let diary = Arc::<Diary>::default();
        self.numbers.insert(name.into(), self.depots.len());
        self.depots.push(Watched {
            diary: diary.clone(),
            covered_to: -1,
            stale: true,
            has_been_stale: false,
            has_had_no_excuse: false,
            path_since: None,
            name: name.into(),
            hub: String::new(),
            is_home: true,
            leeway: 0,
            seen: 0,
            excused: Vec::new(),
        });
        diary
    }

    pub fn excuse(&mut self, depot: usize, during: Range<Time>) {
        self.depots[depot].excused.push(during);
    }

    pub fn set_path_since(&mut self, depot: usize, since: Option<Time>) {
        self.depots[depot].path_since = since;
    }

    pub fn set_quiet(&mut self, depot: usize, stale_after: Millis) {
        self.depots[depot].leeway = stale_after;
        self.excuse(depot, 0..Time::MAX);
    }

    /// Starts timing the recovery of these depots, and returns the number of that [`Loss`].
    pub fn await_recovery(&mut self, at: Time, depots: Vec<usize>) -> usize {
        self.losses.push(Loss { at, waiting: depots, each: Histogram::default(), recovery: None });
        self.losses.len() - 1
    }

    pub fn loss(&self, number: usize) -> &Loss {
        &self.losses[number]
    }

    /// Forgets what was measured before.
    pub fn begin_measuring(&mut self, at: Time) {
        self.measured = at..Time::MAX;
        (self.lags, self.reading_lags, self.most_throttled, self.most_rows_behind) = Default::default();
        self.depots.iter_mut().for_each(|depot| (depot.has_been_stale, depot.has_had_no_excuse) = (depot.stale, false));
    }

    /// How many depots have been stale in the measured time, apart from these, which are in order.
    pub fn have_been_stale_but(&self, depots: &[usize]) -> usize {
        let stale = self.depots.iter().enumerate().filter(|(_, depot)| depot.has_been_stale);
        stale.filter(|(number, _)| depots.binary_search(number).is_err()).count()
    }

    /// How many depots have been stale in the measured time when promise 6 says that they are not.
    pub fn stale_without_excuse(&self) -> usize {
        self.depots.iter().filter(|depot| depot.has_had_no_excuse).count()
    }

    /// How many depots, quiet ones included, are stale, away or not covered for all that they logged before `time`.
    pub fn not_at_rest(&self, time: Time) -> usize {
        self.depots.iter().filter(|depot| depot.stale || !depot.is_home || depot.is_short_of(time)).count()
    }

    /// The few depots on the 10 s rule that are covered least far.
    pub fn hindmost(&self, now: Time) -> String {
        let mut prompt = Vec::from_iter(self.depots.iter().filter(|depot| !depot.is_quiet()));
        prompt.sort_by_key(|depot| depot.covered_to);
        let describe = |depot: &&Watched| match depot.covered_to {
            ..0 => format!("{} at {} never", depot.name, depot.hub),
            time => format!("{} at {} {} ms ago", depot.name, depot.hub, now - time),
        };
        Vec::from_iter(prompt.iter().take(4).map(describe)).join(", ")
    }

    /// How many depots are under another hub than their home.
    pub fn away(&self) -> usize {
        self.depots.iter().filter(|depot| !depot.is_home && !depot.is_quiet()).count()
    }

    /// How many depots' counts may still lack what a lost disk had.
    pub fn in_doubt(&self) -> usize {
        self.depots.iter().filter(|depot| depot.covered_to < lock(&depot.diary.doubt).end).count()
    }

    /// `None` for a loss that has not been recovered from.
    pub fn recoveries(&self) -> Vec<Option<Millis>> {
        self.losses.iter().map(|loss| loss.recovery).collect()
    }

    /// How many depots have yet to be seen covered, in every row, for all that they logged before `time`.
    pub fn short_of(&self, time: Time) -> usize {
        self.depots.iter().filter(|depot| !depot.is_quiet() && depot.is_short_of(time)).count()
    }

    pub fn stale(&self) -> usize {
        self.depots.iter().filter(|depot| depot.stale).count()
    }

    pub fn summary(&self) -> String {
        let (stale, moves) = (self.stale(), self.moves);
        let (throttled, held, frames) = (self.throttled, self.behind.len(), self.frames);
        format!(
            "{stale} depots stale, {throttled} hubs throttled, {held} rows held, {moves} moves and {frames} events so far"
        )
    }

    pub fn observe(&mut self, frame: Frame, at: Time) {
        for source in frame.sources {
            let depot = &mut self.depots[self.numbers[source.depot.as_str()]];
            let covered_to = source.covered_to.unwrap_or(-1);
            let is_right = covered_to >= depot.covered_to && depot.diary.allows(covered_to, source.readings);
            self.moves += u64::from(source.hub != depot.hub && !depot.hub.is_empty());
            self.turned_stale += u64::from(source.stale && !depot.stale);
            depot.has_been_stale |= source.stale;
            depot.is_home = source.hub == source.home;
            if !is_right && (self.wrong_counts + 1).is_power_of_two() {
                let (logged, before) = (depot.diary.readings_by(covered_to), depot.covered_to);
                let Source { depot, readings, .. } = &source;
                eprintln!("{depot} shows {readings} of {logged} readings, covered to {covered_to} after {before}");
            }
            (depot.covered_to, depot.stale, depot.hub) = (covered_to, source.stale, source.hub.into());
            self.counts_checked += 1;
            self.wrong_counts += u64::from(!is_right);
        }
        frame.answers.into_iter().for_each(|answer| self.amend(answer));
        (self.throttled, self.frames) = (frame.throttled.len(), self.frames + 1);
        if self.measured.contains(&at) {
            self.most_throttled = self.most_throttled.max(self.throttled);
            self.most_rows_behind = self.most_rows_behind.max(self.behind.len());
        }

        let mut slowest: Vec<Time> = self.depots.iter().map(|depot| depot.covered_to).collect();
        self.behind.values().flatten().for_each(|&(depot, time)| slowest[depot] = slowest[depot].min(time));
        for (depot, &covered_to) in self.depots.iter_mut().zip(&slowest) {
            let is_promised = depot.path_since.is_some_and(|since| at - since > FRESH_WITHIN + depot.leeway);
            depot.has_had_no_excuse |= depot.stale && is_promised && !frame.throttled.contains(&depot.hub);
            let batches = lock(&depot.diary.batches);
            for &(logged_at, total) in batches[depot.seen..].iter().take_while(|batch| batch.0 <= covered_to) {
                let readings = total - batches[..depot.seen].last().map_or(0, |before| before.1);
                depot.seen += 1;
                if self.measured.contains(&logged_at) && !depot.excused.iter().any(|time| time.contains(&logged_at)) {
                    self.lags.push(at - logged_at);
                    self.reading_lags.add(at - logged_at, readings);
                }
            }
        }
        for loss in self.losses.iter_mut().filter(|loss| loss.recovery.is_none()) {
            let waited = loss.waiting.len();
            loss.waiting.retain(|&number| {
                let depot = &self.depots[number];
                depot.stale || slowest[number] <= loss.at.max(at - CURRENT - depot.leeway)
            });
            loss.each.add(at - loss.at, (waited - loss.waiting.len()) as u64);
            loss.recovery = loss.waiting.is_empty().then_some(at - loss.at);
        }
    }

    fn amend(&mut self, Amendment { id, rows, dropped_windows }: Amendment) {
        for window in dropped_windows {
            self.behind.retain(|row, _| (row.0, row.1) != (id, Some(window)));
        }
        for Row { window, group, coverage, .. } in rows {
            if !coverage.is_empty() {
                let depots = coverage.iter().map(|(depot, time)| (self.numbers[depot], time.unwrap_or(-1)));
                self.behind.insert((id, window, group), depots.collect());
            } else if !self.behind.is_empty() {
                self.behind.remove(&(id, window, group));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn frame(covered_to: Time, readings: u64, held_at: Option<Time>) -> Frame {
        let source = json!({"depot": "d", "hub": "h", "home": "h", "covered_to": covered_to, "readings": readings,
                            "stale": false, "silent": {}});
        let coverage = held_at.map_or(json!({}), |time| json!({"d": time}));
        let row = json!({"group": {}, "settled": false, "stale_sources": 0, "coverage": coverage});
        let frame = json!({"throttled": [], "sources": [source], "answers": [{"id": 0, "rows": [row]}]});
        serde_json::from_value(frame).unwrap()
    }

    #[test]
    fn a_held_row_delays_lag_and_recovery_and_a_wrong_count_is_caught() {
        let mut tally = Tally { measured: 0..Time::MAX, ..Tally::default() };
        let diary = tally.add_depot("d");
        [1000, 2000].into_iter().for_each(|time| diary.note(time, 5));
        tally.await_recovery(1500, vec![0]);
        tally.observe(frame(2100, 10, Some(1100)), 2200);
        assert_eq!((tally.lags.clone(), tally.recoveries(), tally.short_of(2500)), (vec![1200], vec![None], 1));
        tally.observe(frame(2100, 10, None), 2600);
        assert_eq!(
            (tally.lags.clone(), tally.recoveries(), tally.wrong_counts),
            (vec![1200, 600], vec![Some(1100)], 0)
        );
        tally.observe(frame(2200, 11, None), 2700);
        assert_eq!(tally.wrong_counts, 1);
    }

    #[test]
    fn a_quiet_depot_has_recovered_with_its_first_report_after_the_fault_though_that_took_over_3_s() {
        let mut tally = Tally::default();
        tally.add_depot("d");
        tally.set_quiet(0, 300_000);
        tally.await_recovery(1500, vec![0]);
        tally.observe(frame(1400, 0, None), 2000);
        assert_eq!(tally.recoveries(), [None]);
        tally.observe(frame(105_400, 0, None), 109_000);
        assert_eq!(tally.recoveries(), [Some(107_500)]);
    }

    #[test]
    fn a_stale_depot_has_no_excuse_after_30_s_of_a_path_unless_its_hub_is_throttled() {
        let count = |(since, at, throttled): (Option<Time>, Time, &str)| {
            let (mut tally, mut frame) = (Tally::default(), frame(0, 0, None));
            tally.add_depot("d");
            tally.set_path_since(0, since);
            (frame.sources[0].stale, frame.throttled) = (true, vec![throttled.into()]);
            tally.observe(frame, at);
            tally.stale_without_excuse()
        };
        let cases = [(Some(0), 31_000, "g"), (Some(0), 31_000, "h"), (Some(0), 29_000, "g"), (None, 31_000, "g")];
        assert_eq!(cases.map(count), [1, 0, 0, 0]);
    }

    #[test]
    fn a_wiped_depot_may_lack_readings_only_until_they_are_sent_again_and_never_has_more() {
        let diary = Diary::default();
        diary.note(1000, 5);
        diary.begin_doubt(1500);
        diary.end_doubt(3000);
        let allowed =
            [(1200, 4), (2000, 4), (2000, 6), (3000, 4), (3000, 5)].map(|(to, count)| diary.allows(to, count));
        assert_eq!(allowed, [false, true, false, false, true]);
    }
}
