//! What evaluation costs on the real log, in counts of work, as a depot or its history grows tenfold.

use std::ops::Range;
use std::sync::Arc;

use tiertrack_log::{Directory, DiskLog};
use tiertrack_query::{
    Batch, Catalog, Evaluator, ExcursionEvent, Fleet, FleetDepot, FleetHub, FleetSensor, Floor, Layout, Log, QueryText,
    Reading, Record, RuleText, SensorNo, Side, Sought, Stage, Time, UnlessText, explain, work,
};

const T: Time = 1_800_000_000_000;

/// It may grow so many `times`.
fn assert_growth(size: usize, times: usize, cost: impl Fn(usize) -> usize) {
    let [small, large] = [size, 10 * size].map(cost);
    println!("{small} at {size}, and {large} at ten times that");
    assert!(small > 0 && large <= times * small);
}

/// Its sensors are given by their kinds and units, and numbered in that order.
fn catalog(sensors: impl Iterator<Item = (&'static str, usize)>, queries: &[QueryText]) -> Catalog {
    let sensor = |(no, (kind, unit)): (usize, (&str, usize))| FleetSensor {
        name: format!("s{no:05}"),
        depot: "d".into(),
        labels: vec![kind.into(), unit.to_string()],
    };
    let fleet = Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
        sensor_labels: vec!["kind".into(), "unit".into()],
        sensors: sensors.enumerate().map(sensor).collect(),
        ..Fleet::default()
    };
    Catalog::found(&fleet, &queries.iter().map(|it| ("q".into(), it.clone())).collect()).unwrap()
}

/// The causes come first. Each has the unit of one probe.
fn under_unless(causes: usize, probes: usize, same: &str) -> Layout {
    let when = "kind = 'cause' AND value = 1".into();
    let unless = Some(UnlessText { when, same: same.into(), grace: Some("20m".into()), at_most: None });
    let when = "kind = 'probe' AND value > 8".into();
    let rule = RuleText { when, held_for: "10m".into(), unless, ..RuleText::default() };
    let sensors = (0..causes).map(|unit| ("cause", unit)).chain((0..probes).map(|unit| ("probe", unit)));
    catalog(sensors, &[]).with_rules(&[("r".into(), rule)].into()).unwrap().compiler().layout(0)
}

/// Each sensor reads in each of these seconds after [`T`]. Returns the log time of the last.
fn read(log: &mut DiskLog, sensors: usize, seconds: Range<Time>, value: impl Fn(SensorNo) -> i64) -> Time {
    log.defer_syncs();
    for time in seconds.clone().map(|second| T + 1000 * second) {
        let reading = |sensor| Reading { sensor, time, value: 1000 * value(sensor) };
        log.append(time, 1, &Vec::from_iter((0..sensors as SensorNo).map(reading))).unwrap();
    }
    T + 1000 * (seconds.end - 1)
}

fn log_late(log: &mut DiskLog, logged_at: Time, late: impl Iterator<Item = (Option<Reading>, Reading, Reading)>) {
    let others = late.map(|(before, reading, after)| Record::Late { reading, before, after }).collect();
    log.append_batch(Batch { logged_at, boot: 1, others, ..Batch::default() }).unwrap();
}

/// The first search decodes the last segment, which is left out of the count.
fn begin_counting(log: &DiskLog) {
    let time = log.tip().newest().unwrap();
    log.nearest_kept(Sought { sensor: 0, time, side: Side::At, after: -1, to: Time::MAX }).unwrap();
    work::take();
}

/// The events of the last second, and what they cost.
fn explained(log: &DiskLog, layout: &Layout, to: Time) -> (Vec<ExcursionEvent>, usize) {
    begin_counting(log);
    (explain(log, (layout, &layout.relabels()), (to - 1000, to), &[]).unwrap(), work::take())
}

/// At the larger size, the readings that bear on them are more than the searches' cache holds. The smaller has too few segments to
/// compare with, so each is held to a few steps for each reading.
#[test]
fn defrosts_on_one_schedule_cost_no_more_than_the_log_that_they_touch() {
    for units in [15, 150] {
        let (folder, layout) = (tempfile::tempdir().unwrap(), under_unless(units, units, "unit"));
        let (mut log, defrosting) = (DiskLog::open(folder.path()).unwrap(), |no| i64::from(usize::from(no) < units));
        read(&mut log, 2 * units, 0..5000, |_| 0);
        let began_at = read(&mut log, 2 * units, 5000..5001, defrosting);
        let (_, of_start) = explained(&log, &layout, began_at);
        read(&mut log, 2 * units, 5001..8000, defrosting);
        let ended_at = read(&mut log, 2 * units, 8000..8001, |_| 0);
        let (events, of_end) = explained(&log, &layout, ended_at);
        let stage = Stage::Explained { from: began_at, to: ended_at - 601_000, until: ended_at + 1_200_000 };
        assert_eq!(Vec::from_iter(events.iter().map(|it| it.stage)), vec![stage; units]);
        println!("{of_start} and {of_end} at {units}");
        assert!(of_start <= 8 * units && of_end <= 8 * 2 * units * 8000);
    }
}

#[test]
fn a_door_that_is_briefly_open_costs_nothing_for_the_depots_other_doors() {
    assert_growth(10, 2, |doors| {
        let (folder, layout) = (tempfile::tempdir().unwrap(), under_unless(doors, 1, "depot"));
        let mut log = DiskLog::open(folder.path()).unwrap();
        read(&mut log, doors + 1, 0..1000, |_| 0);
        read(&mut log, doors + 1, 1000..1060, |no| i64::from(no == 0));
        let shut_at = read(&mut log, doors + 1, 1060..1061, |_| 0);
        explained(&log, &layout, shut_at).1
    });
}

#[test]
fn a_doors_history_is_told_once_for_all_the_probes_that_it_explains() {
    assert_growth(50, 15, |size| {
        let (folder, layout) = (tempfile::tempdir().unwrap(), under_unless(1, size, "depot"));
        let mut log = DiskLog::open(folder.path()).unwrap();
        let logged_at = read(&mut log, size + 1, 0..1, |_| 0) + 1000;
        let reading =
            |no: usize| Reading { sensor: 0, time: T / 2 + 1_800_000 * no as Time, value: no as i64 % 2 * 1000 };
        let after = Reading { sensor: 0, time: T, value: 0 };
        log_late(&mut log, logged_at, (0..=2 * size).map(|no| (no.checked_sub(1).map(reading), reading(no), after)));
        explained(&log, &layout, logged_at).0.len()
    });
}

#[test]
fn late_readings_within_a_run_cost_nothing_for_its_length() {
    assert_growth(500, 2, |length| {
        let sql = "SELECT count(*) FROM latest WHERE value BETWEEN 2 AND 8".into();
        let query = QueryText { sql, held_for: Some("1d".into()), ..QueryText::default() };
        let layout = catalog((0..40).map(|unit| ("probe", unit)), &[query]).compiler().layout(0);
        let (folder, length) = (tempfile::tempdir().unwrap(), length as Time);
        let mut log = DiskLog::open(folder.path()).unwrap();
        read(&mut log, 40, 0..length, |_| 4);
        let now = read(&mut log, 40, length + 10..length + 11, |_| 4);
        let mut evaluator = Evaluator::at(&log, layout.into(), Floor::NONE, now).unwrap();
        for (second, value) in (0..10).zip([4000; 9].into_iter().chain([9000])) {
            let reading = |sensor, second, value| Reading { sensor, time: T + 1000 * (length + second), value };
            let late = |no| (Some(reading(no, second - 1, 4000)), reading(no, second, value), reading(no, 10, 4000));
            log_late(&mut log, now + 1 + second, (0..40).map(late));
        }
        begin_counting(&log);
        evaluator.advance(&log, now + 10, usize::MAX, u64::MAX).unwrap();
        work::take()
    });
}

/// The last segments have old readings too, as after an upload.
#[test]
fn a_search_of_an_old_reading_passes_over_later_segments_in_blocks() {
    assert_growth(500, 3, |length| {
        let folder = tempfile::tempdir().unwrap();
        let mut log = DiskLog::on(Arc::new(Directory::lock(folder.path()).unwrap()), 150).unwrap();
        let now = read(&mut log, 1, 0..length as Time, |_| 4);
        let reading = |time| Reading { sensor: 0, time: T + time, value: 4000 };
        log_late(&mut log, now + 1, [(Some(reading(10_000)), reading(10_500), reading(11_000))].into_iter());
        read(&mut log, 1, length as Time..length as Time + 20, |_| 4);
        let search = || [Log::reading_before, Log::reading_after].map(|it| it(&log, &[0], T + 10_000, Time::MAX));
        assert_eq!(search().map(|it| it.unwrap().unwrap().time - T), [9000, 10_500]);
        work::take();
        drop(search());
        work::take()
    });
}

/// As the runs of late readings are read. Together they are more than the searches' cache holds.
#[test]
fn searches_of_one_sensor_after_another_do_not_each_decode_every_segment() {
    let (folder, sensors, seconds) = (tempfile::tempdir().unwrap(), 400, 4000);
    let mut log = DiskLog::open(folder.path()).unwrap();
    let now = read(&mut log, sensors, 0..seconds, i64::from);
    work::take();
    for (sensor, second) in (0..sensors as SensorNo).flat_map(|no| (1..seconds / 100).map(move |it| (no, 100 * it))) {
        let found = log.reading_before(&[sensor], now - 1000 * second + 1, now).unwrap().unwrap();
        assert_eq!((found.time, found.value), (now - 1000 * second, 1000 * i64::from(sensor)));
    }
    let cost = work::take();
    println!("{cost}");
    assert!(cost <= 4 * sensors * seconds as usize);
}

/// The outage was longer than the rule's `for`, and the kept batches follow a live one.
#[test]
fn late_readings_within_an_excursion_that_is_proved_cost_nothing_for_the_rules_length() {
    assert_growth(200, 2, |length| {
        let rule = RuleText { when: "value > 8".into(), held_for: format!("{length}s"), ..RuleText::default() };
        let catalog = catalog((0..10).map(|unit| ("probe", unit)), &[]).with_rules(&[("r".into(), rule)].into());
        let (folder, length) = (tempfile::tempdir().unwrap(), length as Time);
        let mut log = DiskLog::open(folder.path()).unwrap();
        let mut evaluator = Evaluator::at(&log, catalog.unwrap().compiler().layout(0).into(), Floor::NONE, -1).unwrap();
        read(&mut log, 10, 0..2 * length, |_| 9);
        let now = read(&mut log, 10, 4 * length..4 * length + 1, |_| 9);
        evaluator.advance(&log, now, usize::MAX, u64::MAX).unwrap();
        for second in 2 * length..2 * length + 10 {
            let reading = |sensor, second| Reading { sensor, time: T + 1000 * second, value: 9000 };
            let late = |no| (Some(reading(no, second - 1)), reading(no, second), reading(no, 4 * length));
            log_late(&mut log, now + second, (0..10).map(late));
        }
        begin_counting(&log);
        evaluator.advance(&log, now + 3 * length, usize::MAX, u64::MAX).unwrap();
        1 + work::take()
    });
}
