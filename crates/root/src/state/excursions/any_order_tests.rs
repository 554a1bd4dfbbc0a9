//! A depot's evaluator and the root's record together, over one sensor's readings in any order, against the definition of a run.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tiertrack_protocol::Tuning;
use tiertrack_query::{
    Batch, Catalog, Evaluator, Fleet, FleetDepot, FleetHub, FleetSensor, Floor, Log, MemoryLog, Reading, Record,
    RuleText,
};

use super::*;
use crate::{Change, Command};

const T: Time = 1_800_000_000_000;

/// Its start, its end, and whether it is cut. Times are in seconds after [`T`].
type Listed = (Time, Option<Time>, bool);

struct Network {
    state: State,
    log: MemoryLog,
    evaluator: Evaluator,
    readings: BTreeMap<Time, Reading>,
    period: &'static str,
    now: Time,
}

fn fleet(line: &str, period: &str) -> Fleet {
    Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
        sensor_labels: vec!["line".into(), "period".into()],
        sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![line.into(), period.into()] }],
        ..Fleet::default()
    }
}

impl Network {
    fn new(when: &str, held_for: Time, period: &'static str) -> Network {
        let rules =
            [("r".into(), RuleText { when: when.into(), held_for: format!("{held_for}s"), ..RuleText::default() })]
                .into();
        let catalog = Catalog::found(&fleet("a", period), &Default::default()).unwrap().with_rules(&rules).unwrap();
        let (mut state, log, now) = (State::default(), MemoryLog::new(), T + 1_000_000);
        let evaluator = Evaluator::at(&log, catalog.compiler().layout(0).into(), Floor::NONE, now).unwrap();
        state.apply(Command::Found { catalog: catalog.into(), tuning: Tuning::default(), admin: [0; 32], time: T });
        Network { state, log, evaluator, readings: BTreeMap::new(), period, now }
    }

    fn relabel(&mut self, line: &str) {
        let change = Change::ApplyFleet(fleet(line, self.period).into());
        self.state.apply(Command::Admin { who: String::new(), time: self.now, change });
    }

    /// Logs a batch of seconds and whole degrees as intake would, and reports it. A depot that `forgets` has only its log.
    fn send(&mut self, batch: &[(Time, i64)], forgets: bool) {
        let layout = Arc::new(self.state.catalog.compiler().layout(0));
        let evaluator = match forgets {
            true => Evaluator::at(&self.log, layout.clone(), Floor::NONE, self.now),
            false => self.evaluator.under(&self.log, &layout),
        };
        (self.evaluator, self.now) = (evaluator.unwrap(), self.now + 4000);
        let (mut logged, sensor) = (Batch::of_readings(self.now, 1, Vec::new()), layout.sensors.len() as SensorNo - 1);
        for &(second, degrees) in batch.iter().sorted() {
            let reading = Reading { sensor, time: T + 1000 * second, value: 1000 * degrees };
            let before = self.readings.range(..reading.time).next_back().map(|it| *it.1);
            match self.readings.range(reading.time..).next() {
                Some((&time, _)) if time == reading.time => continue,
                Some((_, &after)) => logged.others.push(Record::Late { reading, before, after }),
                None => logged.readings.push(reading),
            }
            self.readings.insert(reading.time, reading);
        }
        self.log.append_batch(logged).unwrap();
        let events = self.evaluator.advance(&self.log, self.now, usize::MAX, u64::MAX).unwrap().excursions;
        let (before, cursor) = (self.state.cursor(0), &mut self.state.depots[0].reported.cursor);
        (cursor.time, cursor.fleet, cursor.version) = (self.now, layout.fleet, layout.version);
        self.state.take_excursions(0, before, &events);
    }

    fn listed(&self) -> Vec<Listed> {
        let seconds = |time: Time| (time - T) / 1000;
        let all = self.state.excursions.newest_first(None, false);
        all.map(|(id, it)| (seconds(it.start(id)), it.end.map(seconds), it.is_cut)).collect()
    }

    /// By own times alone: the readings of each run that is an excursion, and the time of the one that ends it.
    fn true_runs(&self, reads_label: bool) -> Vec<(Vec<Reading>, Option<Time>)> {
        let (all, monitor) =
            (Vec::from_iter(self.readings.values().copied()), self.state.catalog.monitors(0).remove(0));
        let holds = |&at: &usize| monitor.predicate.holds(all[at], at.checked_sub(1).map(|at| all[at]));
        let is_alike = |a: usize, b: usize| !reads_label || all[a].sensor == all[b].sensor;
        let places = Vec::from_iter((0..all.len()).filter(holds));
        let run = |places: &[usize]| {
            let (first, last) = (places[0], places[places.len() - 1]);
            let end = all.get(last + 1).filter(|_| is_alike(last, last + 1)).map(|it| it.time);
            let length = end.filter(|_| monitor.is_periodic).unwrap_or(all[last].time) - all[first].time;
            (length >= monitor.terms.held_for).then(|| (all[first..=last].to_vec(), end))
        };
        places.chunk_by(|&a, &b| a + 1 == b && is_alike(a, b)).filter_map(run).collect()
    }
}

fn readings(most: usize) -> impl Strategy<Value = Vec<(Time, i64)>> {
    vec((0..90_i64, prop_oneof![4 => 9..30_i64, 1 => Just(4)]), 0..most)
}

const CONDITIONS: &[&str] = &["value > 8", "previous > 8", "value > 20 OR previous > 15", "line <> '' AND value > 8"];

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn each_true_run_lies_in_one_excursion_whatever_the_order(
        (when, held_for, period) in (select(CONDITIONS), select(&[5, 12, 40][..]), select(&["", "1m"][..])),
        batches in vec((readings(4), any::<bool>(), proptest::bool::weighted(0.05)), 1..25),
    ) {
        let (mut network, reads_label) = (Network::new(when, held_for, period), when.contains("line"));
        let (mut known, close) = (BTreeMap::<ExcursionId, Excursion>::new(), (vec![(98, 4), (99, 4)], true, false));
        for (no, (batch, forgets, is_relabelled)) in batches.into_iter().chain([close]).enumerate() {
            is_relabelled.then(|| network.relabel(&no.to_string()));
            network.send(&batch, forgets);
            let (record, shown) = (&network.state.excursions, network.listed());
            let listed = BTreeMap::from_iter(record.newest_first(None, false).map(|(id, it)| (id, it.clone())));
            prop_assert!(shown.is_sorted_by_key(|it| -it.0) && shown.len() == record.count);
            for (&id, old) in &known {
                let has_shrunk = listed[&id].start(id) > old.start(id) || listed[&id].end.is_some_and(|end| Some(end) < old.end);
                prop_assert!(!has_shrunk, "{old:?} in {shown:?}");
            }
            for (run, end) in network.true_runs(reads_label) {
                let (first, last) = (run[0].time, run[run.len() - 1].time);
                let overlapping = listed.iter().filter(|(id, it)| it.start(**id) <= last && it.end.is_none_or(|end| first < end));
                let uncut = Vec::from_iter(overlapping.clone().filter(|it| !it.1.is_cut));
                prop_assert!(overlapping.count() > 0 && uncut.len() <= 1, "{run:?} in {shown:?}");
                if !reads_label {
                    let (&id, it) = uncut[0];
                    prop_assert!(it.start(id) <= first && it.end.is_none_or(|ours| end.is_some_and(|end| end <= ours)));
                    let is_within = |reading: &Reading| (it.extremes.min..=it.extremes.max).contains(&reading.value);
                    prop_assert!(it.end.is_none() || run.iter().all(is_within), "{run:?} in {it:?}");
                }
            }
            known = listed;
        }
        prop_assert!(known.values().all(|it| it.end.is_some()), "one never ends: {:?}", network.listed());
    }

    /// The sensor's newest reading came first.
    #[test]
    fn history_that_comes_in_one_batch_gives_exactly_the_true_runs(
        (when, held_for) in (select(CONDITIONS), select(&[5, 12, 40][..])),
        history in readings(60),
    ) {
        let mut network = Network::new(when, held_for, "");
        network.send(&[(99, 9)], false);
        network.send(&history, false);
        let seconds = |time: Time| (time - T) / 1000;
        let truth = network.true_runs(false).into_iter().rev().map(|(run, end)| (seconds(run[0].time), end.map(seconds), false));
        prop_assert_eq!(network.listed(), Vec::from_iter(truth));
    }
}

fn one_at_a_time(network: &mut Network, readings: &[(Time, i64)]) {
    readings.iter().for_each(|&reading| network.send(&[reading], false));
}

/// To read only `for` each way from the last two would list two.
#[test]
fn a_run_that_is_filled_in_at_both_ends_keeps_one_id() {
    let mut network = Network::new("value > 8", 30, "");
    one_at_a_time(&mut network, &[(100, 9), (110, 9), (120, 9), (300, 4), (200, 9), (0, 9)]);
    assert_eq!(network.listed(), [(0, Some(300), false)]);
    assert!(network.state.excursions.get(ExcursionId { start: T + 100_000, depot: 0, sensor: 0, rule: 0 }).is_some());
}

#[test]
fn a_late_reading_that_fails_splits_no_excursion() {
    let mut network = Network::new("value > 8", 30, "");
    one_at_a_time(&mut network, &[(0, 9), (40, 9), (35, 4)]);
    assert_eq!(network.listed(), [(0, None, false)]);
    network.send(&[(50, 4)], true);
    assert_eq!(network.listed(), [(0, Some(50), false)]);
}

#[test]
fn a_relabel_cuts_a_run_only_if_the_rule_reads_the_changed_label() {
    let cuts = |when| {
        let mut network = Network::new(when, 30, "");
        one_at_a_time(&mut network, &[(0, 9), (40, 9)]);
        network.relabel("b");
        one_at_a_time(&mut network, &[(50, 9), (90, 9), (100, 4)]);
        Vec::from_iter(network.listed().into_iter().map(|(start, _, is_cut)| (start, is_cut)))
    };
    assert_eq!(cuts("value > 8"), [(0, false)]);
    assert_eq!(cuts("line IN ('a', 'b') AND value > 8"), [(50, false), (0, true)]);
}

/// The last reading confirms a run, then fails for its new `previous`, and then passes again.
#[test]
fn a_run_that_begins_where_an_ended_one_was_first_listed_opens_that_again() {
    let mut network = Network::new("previous > 8", 5, "1m");
    network.send(&[(0, 9), (87, 9)], false);
    network.send(&[], false);
    one_at_a_time(&mut network, &[(1, 9), (19, 4), (20, 9)]);
    assert_eq!(network.listed(), [(1, None, false)]);

    let mut network = Network::new("previous > 8", 5, "1m");
    for batch in [&[(11, 4), (23, 9), (82, 9)][..], &[(0, 9)], &[(12, 9)], &[(13, 9), (66, 4)], &[(67, 9)]] {
        network.send(batch, false);
    }
    assert_eq!(network.listed(), [(23, Some(82), true), (11, None, false)]);
}
