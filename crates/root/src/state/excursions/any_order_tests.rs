//! A depot's evaluator and the root's record together, over one sensor's readings in any order, against the definition of a run.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tiertrack_protocol::Tuning;
use tiertrack_protocol::notes::GivenNote;
use tiertrack_query::{
    Batch, Catalog, Evaluator, Extent, Fleet, FleetDepot, FleetHub, FleetSensor, Floor, Log, MemoryLog, Reading,
    Record, RuleText, RunEnd,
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
    /// Those of all its reports.
    events: Vec<ExcursionEvent>,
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
        Network { state, log, evaluator, readings: BTreeMap::new(), period, now, events: Vec::new() }
    }

    fn relabel(&mut self, line: &str) {
        let change = Change::ApplyFleet(fleet(line, self.period).into());
        self.state.apply(Command::Admin { who: String::new(), time: self.now, change });
    }

    /// Logs a batch of seconds and whole degrees as intake would, and reports it. A depot that `forgets` has only its log.
    fn send(&mut self, batch: &[(Time, i64)], forgets: bool) {
        self.send_with(None, batch, forgets);
    }

    fn send_with(&mut self, record: Option<Record>, batch: &[(Time, i64)], forgets: bool) {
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
        logged.others.extend(record);
        self.log.append_batch(logged).unwrap();
        let events = self.evaluator.advance(&self.log, self.now, usize::MAX, u64::MAX).unwrap().excursions;
        let (before, cursor) = (self.state.cursor(0), &mut self.state.depots[0].reported.cursor);
        (cursor.time, cursor.fleet, cursor.version) = (self.now, layout.fleet, layout.version);
        self.state.ticked_at = Some(self.now);
        self.state.take_excursions(0, before, &events);
        self.events.extend(events);
    }

    fn listed(&self) -> Vec<Listed> {
        let seconds = |time: Time| (time - T) / 1000;
        let all = self.state.excursions.newest_first(None, false).filter(|it| !it.1.is_withdrawn());
        all.map(|(id, it)| (seconds(it.start(id)), it.end.map(seconds), it.is_cut)).collect()
    }

    /// The excursion whose id has this second.
    fn at(&self, second: Time) -> (ExcursionId, &Excursion) {
        self.state.excursions.newest_first(None, false).find(|it| it.0.start == T + 1000 * second).unwrap()
    }

    fn note(&mut self, second: Time) {
        let (id, note) = (self.at(second).0, format!("seen at {}", self.now));
        self.state.acknowledge(&[id], GivenNote { by: "ann".into(), at: self.now + 1, note, seen_at: None });
    }

    /// The second in the id of each excursion that pages, so many seconds from now.
    fn paging(&self, after: Time) -> Vec<Time> {
        let pages = self.state.pages();
        let owed = pages.owed(self.now + 1000 * after);
        let firing = owed.filter(|(id, _, page)| page.fires_for(pages.record.get(*id).unwrap()) && !page.is_taken);
        firing.map(|it| (it.0.start - T) / 1000).collect()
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
    fn the_list_is_the_true_runs_after_each_batch_whatever_the_order(
        (when, held_for, period) in (select(CONDITIONS), select(&[5, 12, 40][..]), select(&["", "1m"][..])),
        batches in vec((readings(6), any::<bool>(), proptest::bool::weighted(0.05)), 1..25),
    ) {
        let (mut network, reads_label) = (Network::new(when, held_for, period), when.contains("line"));
        let (mut known, close) = (BTreeMap::new(), (vec![(98, 4), (99, 4)], true, false));
        for (no, (batch, forgets, is_relabelled)) in batches.into_iter().chain([close]).enumerate() {
            is_relabelled.then(|| network.relabel(&no.to_string()));
            network.send(&batch, forgets);
            let (record, shown) = (&network.state.excursions, network.listed());
            let listed = extents(&network.state);
            prop_assert!(shown.is_sorted_by_key(|it| -it.0) && listed.len() == record.count);
            prop_assert!(known.keys().all(|id| listed.contains_key(id)));
            prop_assert!(record.open().eq(listed.iter().filter(|it| it.1.end.is_none()).map(|it| *it.0)));
            let mut others = BTreeMap::from_iter(listed.values().filter(|it| it.withdrawn.is_none()).map(|it| (it.start, *it)));
            prop_assert_eq!(others.len(), shown.len());
            for (run, end) in network.true_runs(reads_label) {
                let it = others.remove(&run[0].time);
                prop_assert_eq!(it.map(|it| it.end.filter(|_| !it.is_cut)), Some(end), "{:?} in {:?}", run, shown);
                let (it, whole) = (it.unwrap(), run.iter().map(|it| Extremes::of(it.value)).reduce(Extremes::merge).unwrap());
                prop_assert!(it.extremes.merge(whole) == whole && (end.is_none() || it.extremes == whole), "{run:?} in {it:?}");
                prop_assert!(!it.has_only_bounds);
            }
            // With a period, log time can make an excursion of a run that no reading has ended.
            prop_assert!(others.values().all(|it| !period.is_empty() && (it.is_cut || it.end.is_none())), "{others:?}");
            for (id, it) in &listed {
                let holder = listed.iter().find(|it| it.1.overlaps(id.start, id.start + 1)).map(|it| (0, it.0.start));
                match it.withdrawn {
                    Some(withdrawal) if !reads_label => prop_assert_eq!(withdrawal.joined_to, holder),
                    Some(_) => {}
                    None => prop_assert!(reads_label || holder == Some((0, id.start))),
                }
            }
            known = listed;
        }
        prop_assert!(known.values().all(|it| it.end.is_some()), "one never ends: {:?}", network.listed());
    }

    #[test]
    fn the_list_and_its_ids_do_not_depend_on_restarts_or_on_how_reports_are_joined(
        (when, held_for, period) in (select(CONDITIONS), select(&[5, 12, 40][..]), select(&["", "1m"][..])),
        batches in vec((readings(6), any::<bool>()), 1..25),
    ) {
        let [mut steady, mut restarted, mut joined] = [(); 3].map(|()| Network::new(when, held_for, period));
        for (batch, forgets) in batches.into_iter().chain([(vec![(98, 4), (99, 4)], false)]) {
            steady.send(&batch, false);
            restarted.send(&batch, forgets);
        }
        let before = std::mem::replace(&mut joined.state.depots[0].reported.cursor, steady.state.cursor(0));
        joined.state.take_excursions(0, before, &steady.events);
        // One that is withdrawn while it is open keeps the extremes that had been told.
        let outline = |state| {
            let brief = |it: Extent| Extent { extremes: it.withdrawn.map_or(it.extremes, |_| Extremes::default()), ..it };
            Vec::from_iter(extents(state).into_iter().map(|(id, it)| (id, brief(it))))
        };
        prop_assert_eq!(outline(&steady.state), outline(&restarted.state));
        prop_assert_eq!(extents(&steady.state), extents(&joined.state));
    }
}

fn extents(state: &State) -> BTreeMap<ExcursionId, Extent> {
    state.excursions.newest_first(None, false).map(|(id, it)| (id, it.extent(id))).collect()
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

/// These seconds, at the degrees that `degrees` gives.
fn batch(seconds: std::ops::Range<Time>, degrees: impl Fn(Time) -> i64) -> Vec<(Time, i64)> {
    seconds.map(|second| (second, degrees(second))).collect()
}

#[test]
fn a_backlog_that_pauses_at_a_warm_reading_lists_a_run_that_never_pages_and_is_then_withdrawn() {
    let (mut network, degrees) =
        (Network::new("value > 8", 30, "1s"), |at| if (98..101).contains(&at) { 9 } else { 4 });
    network.send(&[(0, 4), (600, 4)], false);
    network.send(&batch(1..100, degrees), false);
    assert_eq!(
        (network.listed(), network.paging(29), network.paging(30)),
        (vec![(98, Some(600), false)], vec![], vec![98])
    );
    network.send(&batch(100..200, degrees), false);
    let (id, it) = network.at(98);
    assert_eq!((it.is_withdrawn(), it.end, it.is_waiting()), (true, Some(id.start), false));
    assert!(network.state.excursions.notice(id).is_none() && network.state.excursions.unacknowledged() == 0);
}

#[test]
fn the_page_of_a_thin_run_waits_only_until_readings_prove_it() {
    for live in [4, 9] {
        let mut network = Network::new("value > 8", 30, "1s");
        network.send(&[(0, 4), (600, live)], false);
        network.send(&batch(90..100, |_| 9), false);
        assert_eq!(network.paging(0), [0; 0]);
        network.send(&batch(100..200, |_| 9), false);
        assert_eq!(network.paging(0), [90]);
    }
}

#[test]
fn a_thaw_that_is_split_off_a_run_with_a_note_pages() {
    let mut network = Network::new("value > 8", 30, "");
    let degrees = |at| {
        if (60..110).contains(&at) {
            9
        } else if (300..345).contains(&at) {
            25
        } else {
            4
        }
    };
    network.send(&[(0, 4), (600, 4)], false);
    network.send(&batch(1..100, degrees), false);
    network.note(60);
    (1..6).for_each(|hundreds| network.send(&batch(100 * hundreds..100 * hundreds + 100, degrees), true));
    assert_eq!(network.listed(), [(300, Some(345), false), (60, Some(110), false)]);
    assert_eq!((network.paging(0), network.at(60).1.extremes.max), (vec![300], 9000));
}

#[test]
fn a_note_stops_counting_if_late_readings_make_its_excursion_longer_or_worse_or_bring_it_back() {
    let needs_a_note = |when, late: &[(Time, i64)]| {
        let mut network = Network::new(when, 30, "");
        network.send(&[(0, 9), (10, 12), (50, 12), (60, 4), (70, 4)], false);
        let anchor = network.listed()[0].0;
        network.note(anchor);
        one_at_a_time(&mut network, late);
        assert_eq!(network.at(anchor).1.is_waiting(), network.paging(300) == [anchor]);
        network.at(anchor).1.is_waiting()
    };
    assert!(needs_a_note("value > 10", &[(20, 25)]) && needs_a_note("value > 10", &[(5, 12)]));
    assert!(!needs_a_note("value > 10", &[(20, 11)]) && !needs_a_note("value > 10", &[(55, 4)]));
    assert!(!needs_a_note("previous > 8", &[(5, 4)]) && needs_a_note("previous > 8", &[(5, 4), (6, 9)]));
}

#[test]
fn a_note_that_comes_after_late_readings_counts_only_if_its_author_saw_what_they_added() {
    let mut network = Network::new("value > 8", 30, "");
    network.send(&[(0, 9), (20, 9), (40, 9), (50, 4)], false);
    let before = network.now;
    network.send(&[(30, 25)], false);
    for (seen_at, paging) in [(before, vec![0]), (network.now, vec![])] {
        let (at, note) = (network.now + 1, format!("seen at {seen_at}"));
        network.state.acknowledge(&[network.at(0).0], GivenNote { by: "ann".into(), at, note, seen_at: Some(seen_at) });
        assert_eq!((network.at(0).1.is_waiting(), network.paging(300)), (!paging.is_empty(), paging));
    }
}

#[test]
fn a_run_that_was_listed_too_long_is_corrected_though_for_is_raised() {
    let mut network = Network::new("value > 8", 30, "");
    network.send(&[(0, 4), (600, 4)], false);
    network.send(&batch(60..100, |_| 9), false);
    let text = RuleText { when: "value > 8".into(), held_for: "60s".into(), ..RuleText::default() };
    let change = Change::PutRule { name: "r".into(), text };
    network.state.apply(Command::Admin { who: String::new(), time: network.now, change });
    network.send(&[(601, 4)], true);
    assert_eq!(network.listed(), [(60, Some(600), false)]);
    network.send(&batch(100..600, |_| 4), true);
    network.send_with(Some(Record::Recheck { sensor: 0, from: T, to: T + 700_000 }), &[], true);
    assert_eq!(network.listed(), [(60, Some(100), false)], "it is still too long");
}

#[test]
fn of_two_that_are_joined_one_is_withdrawn_and_a_note_on_the_other_stops_counting() {
    let mut network = Network::new("previous > 8", 30, "");
    network.send(&[(0, 9), (10, 9), (50, 4), (60, 9), (70, 9), (100, 9)], false);
    network.note(70);
    network.send(&[(55, 9), (51, 9)], false);
    assert_eq!(network.listed(), [(55, None, false), (10, Some(51), false)]);

    let mut network = Network::new("value > 8 OR previous > 20", 30, "");
    network.send(&[(0, 9), (40, 9), (50, 4), (60, 9), (100, 9)], false);
    network.note(60);
    network.send(&[(45, 21)], false);
    let [(joined, _), (whole, it)] = [network.at(0), network.at(60)];
    assert_eq!((network.listed(), it.is_waiting(), network.paging(0)), (vec![(0, None, false)], true, vec![60]));
    assert_eq!(network.state.excursions.joined_to(joined, |_| true), Some(whole));
}

#[test]
fn a_value_that_stood_only_while_its_end_was_held_up_is_withdrawn() {
    let mut network = Network::new("value > 8", 5, "1m");
    one_at_a_time(&mut network, &[(0, 9), (0, 9), (0, 9)]);
    assert_eq!((network.listed(), network.paging(0)), (vec![(0, None, false)], vec![0]));
    network.send(&[(2, 4)], true);
    assert_eq!((network.listed(), network.paging(0)), (vec![], vec![]));
    assert!(network.state.excursions.notice(network.at(0).0).is_some_and(|it| it.ended_at.is_some()));
}

#[test]
fn a_part_that_is_too_long_to_read_again_has_only_bounds() {
    let mut network = Network::new("value > 8", 30, "");
    network.now += 300_000_000;
    network.send(&Vec::from_iter((0..100_200).map(|no| (2 * no, if no == 7 { 30 } else { 9 }))), false);
    network.send(&[(101, 4)], false);
    assert_eq!(network.listed(), [(102, None, false), (0, Some(101), false)]);
    let outline = |(id, it): (ExcursionId, &Excursion)| (it.extremes.max, it.extent(id).has_only_bounds);
    assert_eq!([0, 102].map(|anchor| outline(network.at(anchor))), [(30_000, false), (30_000, true)]);
}

#[test]
fn a_split_beside_log_that_is_gone_keeps_what_was_listed_beyond_that() {
    let mut network = Network::new("value > 8", 5, "");
    one_at_a_time(&mut network, &[(0, 30), (10, 9), (20, 9), (30, 9), (40, 9), (50, 9), (60, 4)]);
    network.log.trim(network.now - 4 * 4000).unwrap();
    network.send(&[(35, 4)], false);
    assert_eq!(network.listed(), [(40, Some(60), false), (0, Some(35), false)]);
    assert_eq!([0, 40].map(|anchor| network.at(anchor).1.extremes.max), [30_000, 9000]);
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
fn a_run_that_has_the_first_reading_of_one_that_was_withdrawn_brings_that_back() {
    let mut network = Network::new("previous > 8", 5, "1m");
    one_at_a_time(&mut network, &[(0, 9), (87, 9), (87, 9), (87, 9), (19, 4)]);
    assert!(network.at(87).1.is_withdrawn());
    network.send(&[(20, 9)], false);
    assert_eq!((network.listed()[0], network.at(87).1.is_waiting()), ((87, None, false), true));
}

#[test]
fn history_from_before_a_sensor_was_in_the_fleet_pages_nobody_until_another_reading_changes_it() {
    let mut network = Network::new("value > 8", 30, "");
    let degrees = |at: Time| if at.rem_euclid(200) < 100 { 9 } else { 4 };
    network.send(&[(300, 4)], false);
    for from in [50, -150, -350] {
        network.send_with(
            Some(Record::History),
            &Vec::from_iter((from..from + 200).step_by(2).map(|at| (at, degrees(at)))),
            true,
        );
    }
    let imported = |network: &Network| {
        let all = network.state.excursions.newest_first(None, false);
        Vec::from_iter(all.filter(|it| it.1.is_imported).map(|(id, it)| (it.start(id) - T) / 1000))
    };
    assert_eq!((imported(&network), network.paging(300)), (vec![-200, -350], vec![50, 200]));
    network.send_with(Some(Record::Recheck { sensor: 0, from: T - 400_000, to: T + 400_000 }), &[], false);
    assert_eq!((imported(&network), network.state.excursions.unacknowledged()), (vec![-200, -350], 2));
    network.send(&[(-199, 25)], false);
    assert_eq!((imported(&network), network.paging(300)), (vec![-350], vec![-150, 50, 200]));
}

#[test]
fn history_that_takes_in_another_excursion_is_no_longer_only_history() {
    let mut network = Network::new("value > 8 OR previous > 20", 30, "");
    network.send_with(Some(Record::History), &[(-200, 9), (-180, 9), (-160, 9), (-150, 4)], false);
    network.send(&[(-140, 9), (-120, 9), (-100, 9), (-90, 4)], false);
    assert_eq!((network.at(-200).1.is_imported, network.paging(300)), (true, vec![-140]));
    network.send_with(Some(Record::History), &[(-155, 21)], false);
    assert_eq!(network.listed(), [(-200, Some(-90), false)]);
    assert_eq!((network.at(-200).1.is_waiting(), network.paging(300)), (true, vec![-200]));
}

#[test]
fn a_recheck_finds_the_runs_that_release_0_5_had_listed_as_one() {
    for (to, live) in [(200, 4), (200, 9), (900, 4), (900, 9)] {
        let mut network = Network::new("value > 8", 30, "");
        let degrees = |at| {
            if (60..110).contains(&at) {
                9
            } else if (150..190).contains(&at) {
                25
            } else if at < 500 {
                4
            } else {
                live
            }
        };
        network.send(&batch(0..600, degrees), false);
        *network.state.excursions = ExcursionRecord::default();
        let (end, extremes) =
            (if live == 9 { RunEnd::Open } else { RunEnd::At(T + 599_000) }, Some(Extremes::of(9000)));
        let found = ExcursionEvent {
            at: network.now,
            stage: Stage::Found { start: T + 60_000, end },
            extremes,
            ..Default::default()
        };
        network.state.take_excursions(0, Cursor::default(), &[found]);
        network.note(60);
        network.send_with(Some(Record::Recheck { sensor: 0, from: T, to: T + 1000 * to }), &[], false);
        let (mut listed, paging) = (network.listed(), network.paging(0));
        assert_eq!(listed.split_off(usize::from(live == 9)), [(150, Some(190), false), (60, Some(110), false)]);
        assert_eq!((paging[0], paging.len(), listed.len()), (150, 1 + listed.len(), usize::from(live == 9)));
    }
}

#[test]
fn late_readings_correct_an_excursion_whose_for_has_been_edited_and_withdraw_it_unless_that_was_raised() {
    for (held_for, listed) in [(60, vec![(58, Some(65), false)]), (20, vec![])] {
        let mut network = Network::new("value > 8", 30, "1s");
        network.send(&[(0, 4), (600, 4)], false);
        network.send(&batch(58..60, |_| 9), false);
        assert_eq!(network.listed(), [(58, Some(600), false)]);
        let text = RuleText { when: "value > 8".into(), held_for: format!("{held_for}s"), ..RuleText::default() };
        let change = Change::PutRule { name: "r".into(), text };
        network.state.apply(Command::Admin { who: String::new(), time: network.now, change });
        network.send(&[], true);
        network.send(&batch(60..100, |at| if at < 65 { 9 } else { 4 }), true);
        assert_eq!(network.listed(), listed);
    }
}

/// The late reading is of no run, and the one that comes with it is no news either. But the track then reads its run again.
#[test]
fn a_peak_that_no_checkpoint_has_told_of_outlasts_a_late_reading_that_changes_nothing() {
    let mut network = Network::new("value > 8", 5, "");
    network.send(&[(0, 4), (2, 4), (10, 9), (20, 9)], false);
    network.send(&[(30, 25), (40, 9), (45, 9), (50, 9), (55, 9)], false);
    network.send(&[(1, 4), (60, 9)], false);
    network.send(&[(70, 4)], false);
    assert_eq!(network.at(10).1.extremes.max, 25_000);
}
