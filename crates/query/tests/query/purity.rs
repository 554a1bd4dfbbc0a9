//! However an evaluator gets to a log time, it says the same.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use tiertrack_query::{
    Catalog, Edition, Evaluator, Fleet, Floor, Layout, Log, MeasureNo, MemoryLog, Millis, Queries, QueryText, Reading,
    Spans, Step, Time, Version,
};

use crate::random::{self, Asked};
use crate::{DEPOTS, SENSORS, exact, fleet};

/// The first depot's layout, with every query added at `now`, as version 1 and up.
fn layout(fleet: &Fleet, queries: &[QueryText], now: Time) -> Arc<Layout> {
    let mut catalog = Catalog::found(fleet, &Queries::new()).unwrap();
    for (n, text) in queries.iter().enumerate() {
        catalog.put_query(&n.to_string(), text, now).unwrap();
    }
    Arc::new(catalog.compiler().layout(0))
}

fn texts() -> impl Strategy<Value = Vec<QueryText>> {
    vec(random::query().prop_map(|Asked { text, .. }| text), 1..12)
}

fn join(whole: &mut Step, step: Step, layout: &Layout) {
    whole.counted += step.counted;
    whole.newest = whole.newest.max(step.newest);
    for (key, span) in step.entries {
        let fold = layout.measures[key.id as usize].rule.fold;
        whole.entries.entry(key).and_modify(|earlier| *earlier = fold.merge(*earlier, span)).or_insert(span);
    }
}

/// Trims as far as `evaluator` allows.
fn trim(log: &mut MemoryLog, evaluator: &Evaluator, version: Version, longest_for: Millis) {
    let search = if log.tip().mark.count.is_multiple_of(2) { Evaluator::trimmable } else { Evaluator::most_trimmable };
    if let Some(time) = search(evaluator, log, version, version, Time::MAX, longest_for).unwrap() {
        log.trim(time).unwrap();
    }
}

fn longest_for(layout: &Layout) -> Millis {
    layout.measures.iter().filter_map(|measure| measure.held_for).max().unwrap_or(0)
}

proptest! {
    #[test]
    fn a_change_of_layout_gives_what_a_fresh_start_would(
        fleets in [random::fleet(), random::fleet()],
        is_same_fleet in any::<bool>(),
        queries in vec((random::query(), 0..4), 1..16),
        history in random::history(),
        floor in random::floor(),
        times in [random::time(), random::time()],
    ) {
        let without = |lot| queries.iter().filter(|it| it.1 != lot).map(|it| it.0.text.clone()).collect::<Vec<_>>();
        let old = layout(&fleets[0], &without(0), 0);
        let new = layout(&fleets[usize::from(!is_same_fleet)], &without(1), 0);
        let (log, changed_at, later) = (history.log(), times[0].min(times[1]), times[0].max(times[1]) + 1);
        let mut walker = Evaluator::at(&log, old, floor, 0)?;
        walker.advance(&log, changed_at, usize::MAX, u64::MAX)?;
        let [changed, fresh] = [walker.under(&log, &new)?, Evaluator::at(&log, new.clone(), floor, changed_at)?].map(|mut it| {
            (it.open(new.version), it.advance(&log, later, usize::MAX, u64::MAX).unwrap(), it.open(new.version))
        });
        prop_assert_eq!(changed, fresh);
    }

    #[test]
    fn a_query_added_over_a_trimmed_log_gives_the_same_values(
        fleet in random::fleet(),
        queries in texts(),
        history in random::history(),
        floor in random::floor(),
        times in [random::time(), random::time()],
    ) {
        let (trimmed_at, asked_at) = (times[0].min(times[1]), times[0].max(times[1]));
        let (mut queries, log) = (queries, history.log());
        queries.retain(|query| query.every.is_none());
        let (before, after) = (layout(&fleet, &[], 0), layout(&fleet, &queries, 0));
        let mut trimmed = log.clone();
        trim(&mut trimmed, &Evaluator::at(&log, before, floor, trimmed_at)?, 0, longest_for(&after));
        let values = |log| Evaluator::at(log, after.clone(), floor, asked_at).unwrap().open(after.version);
        prop_assert_eq!(values(&trimmed), values(&log));
    }

    #[test]
    fn any_path_to_a_time_gives_the_same_values(
        fleet in random::fleet(),
        queries in texts(),
        added_at in 200_000..330_000_i64,
        history in random::history(),
        floor in random::floor(),
        mut legs in vec((random::time(), 0..4_usize, 0..8_u64, any::<bool>()), 1..8),
    ) {
        let (layout, log) = (layout(&fleet, &queries, added_at), history.log());
        let start = Evaluator::at(&log, layout.clone(), floor, 0)?;
        let (mut walker, mut walked, mut trimmed) = (start.clone(), Step::default(), log.clone());
        let (version, mut open_cache) = (layout.version, tiertrack_query::OpenCache::default());
        legs.sort();
        for (to, max_entries, max_readings, rebuild) in legs {
            while walker.time() < to {
                let from = walker.time();
                join(&mut walked, walker.advance(&trimmed, to, max_entries, max_readings)?, &layout);
                prop_assert!(from < walker.time() && walker.time() <= to);
                prop_assert_eq!(open_cache.open(&walker, version), walker.open(version));
                trim(&mut trimmed, &walker, version, longest_for(&layout));
                for log in [&log, &trimmed] {
                    let rebuilt = Evaluator::at(log, layout.clone(), floor, walker.time())?;
                    prop_assert_eq!(rebuilt.open(version), walker.open(version));
                }
            }
            prop_assert_eq!(&start.clone().advance(&log, to, usize::MAX, u64::MAX)?, &walked);

            let is_new = |id: MeasureNo| layout.measures[id as usize].feeds[0].born > version / 2;
            let unsent: Spans<_> = walked.entries.clone().into_iter().filter(|(key, _)| is_new(key.id)).collect();
            let mut kept = log.clone();
            trim(&mut kept, &walker, version / 2, longest_for(&layout));
            prop_assert_eq!(walker.backfill(&kept, version / 2)?, unsent);
            if rebuild {
                walker = Evaluator::at(&trimmed, layout.clone(), floor, to)?;
            }
        }
    }
}

fn warm_for_a_minute() -> QueryText {
    QueryText { held_for: Some("1m".into()), ..exact("SELECT count(*) FROM latest WHERE value > 8") }
}

/// Each of `sensors` reads 9 °C at each of `seconds`.
fn warm(log: &mut MemoryLog, sensors: &[u16], seconds: std::ops::Range<Time>) {
    for time in seconds.map(|second| second * 1_000) {
        let readings: Vec<_> = sensors.iter().map(|&sensor| Reading { sensor, time, value: 9_000 }).collect();
        log.append(time, 1, &readings).unwrap();
    }
}

#[test]
fn a_long_run_keeps_only_a_short_log() {
    let mut log = MemoryLog::new();
    warm(&mut log, &[0], 0..3_600);
    let layout = layout(&fleet(&DEPOTS, &SENSORS), &[warm_for_a_minute()], 0);
    let mut evaluator = Evaluator::at(&log, layout, Floor::NONE, 0).unwrap();
    evaluator.advance(&log, 3_600_000, usize::MAX, u64::MAX).unwrap();
    assert_eq!(evaluator.contributors(0, 1), [0]);
    assert!(evaluator.trimmable(&log, 1, 1, Time::MAX, 60_000).unwrap() >= Some(3_600_000 - 2 * 61_000));
}

#[test]
fn history_that_was_logged_a_moment_ago_can_be_trimmed() {
    let (mut log, now) = (MemoryLog::new(), 3_600_000);
    for minute in 0..50 {
        log.append(now + minute, 1, &[Reading { sensor: 0, time: minute * 60_000, value: 9_000 }]).unwrap();
    }
    warm(&mut log, &[0], 3_601..3_605);
    let layout = layout(&fleet(&DEPOTS, &SENSORS), &[warm_for_a_minute()], 0);
    let evaluator = Evaluator::at(&log, layout, Floor::NONE, now + 5_000).unwrap();
    assert_eq!(evaluator.trimmable(&log, 1, 1, Time::MAX, 60_000).unwrap(), Some(now + 49));
    assert_eq!(evaluator.most_trimmable(&log, 1, 1, Time::MAX, 60_000).unwrap(), Some(now + 49));
}

/// The second sensor's clock is far behind, so the readings' own times do not show where to trim.
#[test]
fn a_full_disk_can_trim_history_that_the_quick_search_passes_over() {
    let (mut log, now) = (MemoryLog::new(), 3_600_000);
    let both = |time, slow| [(0, time), (1, slow)].map(|(sensor, time)| Reading { sensor, time, value: 9_000 });
    for minute in 0..50 {
        log.append(now + minute, 1, &both(minute * 60_000, minute * 10_000)).unwrap();
    }
    log.append(now + 4_000, 1, &both(now + 4_000, 500_000)).unwrap();
    let layout = layout(&fleet(&DEPOTS, &SENSORS), &[warm_for_a_minute()], 0);
    let evaluator = Evaluator::at(&log, layout, Floor::NONE, now + 5_000).unwrap();
    assert!(evaluator.trimmable(&log, 1, 1, Time::MAX, 60_000).unwrap() < Some(now + 44));
    assert_eq!(evaluator.most_trimmable(&log, 1, 1, Time::MAX, 60_000).unwrap(), Some(now + 44));
}

#[test]
fn history_can_be_trimmed_though_a_long_window_has_begun_since_it_was_logged() {
    let (mut log, hour, day) = (MemoryLog::new(), 100 * 3_600_000, 86_400_000);
    for n in 0..50 {
        log.append(hour - 35_000 + n, 1, &[Reading { sensor: 0, time: hour - 3 * day + n, value: 9_000 }]).unwrap();
    }
    warm(&mut log, &[0], hour / 1000 - 25..hour / 1000 + 25);
    let hourly = QueryText { every: Some("1h".into()), ..exact("SELECT count(*) FROM readings") };
    let layout = layout(&fleet(&DEPOTS, &SENSORS), &[hourly], 0);
    let evaluator = Evaluator::at(&log, layout, Floor::NONE, hour + 25_000).unwrap();
    assert_eq!(evaluator.trimmable(&log, 1, 1, Time::MAX, day).unwrap(), Some(hour - 35_000 + 49));
}

#[test]
fn a_silent_sensor_counts_and_keeps_its_proof_until_it_is_retired() {
    let mut log = MemoryLog::new();
    warm(&mut log, &[0, 1], 0..100);
    warm(&mut log, &[1], 100..3_600);
    let mut catalog = Catalog::found(&fleet(&DEPOTS, &SENSORS), &[("q".into(), warm_for_a_minute())].into()).unwrap();
    catalog.apply(&fleet(&DEPOTS, &SENSORS[1..]), 0).unwrap();
    let evaluator = Evaluator::at(&log, Arc::new(catalog.compiler().layout(0)), Floor::NONE, 3_600_000).unwrap();
    let trimmable = |version| evaluator.trimmable(&log, version, version, Time::MAX, 60_000).unwrap();
    assert_eq!((evaluator.contributors(0, 0), evaluator.contributors(0, 1)), (vec![0, 1], vec![1]));
    assert!(trimmable(0) <= Some(39_000) && trimmable(1) >= Some(3_400_000));
}

#[test]
fn an_opening_leaves_out_a_sensor_that_was_added_after_its_version() {
    let mut log = MemoryLog::new();
    warm(&mut log, &[0, 1], 0..5);
    let queries = ["latest", "readings"].map(|table| (table.into(), exact(&format!("SELECT avg(value) FROM {table}"))));
    let mut catalog = Catalog::found(&fleet(&DEPOTS, &SENSORS[..1]), &queries.into()).unwrap();
    let at =
        |catalog: &Catalog| Evaluator::at(&log, Arc::new(catalog.compiler().layout(0)), Floor::NONE, 5000).unwrap();
    let told = at(&catalog).open(0);
    catalog.apply(&fleet(&DEPOTS, &SENSORS), 0).unwrap();
    let counts =
        |version| at(&catalog).opened_under(&log, version, version).unwrap().into_values().map(|span| span.count);
    assert_eq!(at(&catalog).opened_under(&log, 0, 0).unwrap(), told);
    assert!(counts(0).eq([1, 5]) && counts(1).eq([2, 10]));
}

#[test]
fn a_new_query_or_sensor_does_not_read_the_open_hour_again() {
    let mut log = MemoryLog::new();
    warm(&mut log, &[0], 0..3_500);
    let hourly = QueryText { every: Some("1h".into()), ..exact("SELECT sum(value) FROM readings") };
    let queries = [("a".into(), warm_for_a_minute()), ("b".into(), hourly.clone())];
    let mut catalog = Catalog::found(&fleet(&DEPOTS, &SENSORS[..1]), &queries.into()).unwrap();
    let old = Evaluator::at(&log, Arc::new(catalog.compiler().layout(0)), Floor::NONE, 3_500_000).unwrap();
    catalog.put_query("c", &hourly, 3_500_000).unwrap();
    catalog.apply(&fleet(&DEPOTS, &SENSORS), 3_500_000).unwrap();
    let layout = Arc::new(catalog.compiler().layout(0));
    let fresh = |log| Evaluator::at(log, layout.clone(), Floor::NONE, 3_500_000).unwrap().open(layout.version);

    // Whatever was read from before this is gone, and asking for it fails.
    let mut trimmed = log.clone();
    trimmed.trim(3_495_000).unwrap();
    assert!(tiertrack_query::is_gone(&Evaluator::at(&trimmed, layout.clone(), Floor::NONE, 3_500_000).unwrap_err()));
    assert_eq!(old.under(&trimmed, &layout).unwrap().open(layout.version), fresh(&log));
}

/// Whether an evaluator that is near the end of its hour can follow this change of sensors without that hour's log.
fn needs_no_log_for(sql: &str, sensors: &[&str]) -> bool {
    let mut log = MemoryLog::new();
    warm(&mut log, &[0], 0..3_500);
    let queries = [("q".into(), QueryText { every: Some("1h".into()), ..exact(sql) })];
    let mut catalog = Catalog::found(&fleet(&DEPOTS, &SENSORS[..1]), &queries.into()).unwrap();
    let old = Evaluator::at(&log, Arc::new(catalog.compiler().layout(0)), Floor::NONE, 3_500_000).unwrap();
    catalog.apply(&fleet(&DEPOTS, sensors), 3_500_000).unwrap();
    let layout = Arc::new(catalog.compiler().layout(0));
    let fresh = Evaluator::at(&log, layout.clone(), Floor::NONE, 3_500_000).unwrap().open(layout.version);
    log.trim(3_495_000).unwrap();
    old.under(&log, &layout).is_ok_and(|new| new.open(layout.version) == fresh)
}

#[test]
fn nor_does_a_relabel_to_another_group_or_a_depots_first_sensor_in_a_query() {
    assert!(needs_no_log_for("SELECT line, sum(elapsed) FROM readings GROUP BY line", &["s1 d1 temperature meat"]));
    assert!(needs_no_log_for("SELECT count(*) FROM readings WHERE kind = 'door'", &SENSORS));
}

#[test]
fn a_distinct_count_keeps_previous_through_a_relabel_unless_an_earlier_release_made_it() {
    let parts_with_a_rise = |edition: Edition| {
        let mut catalog = Catalog::found(&fleet(&DEPOTS, &SENSORS[..1]), &Queries::new()).unwrap();
        let usual = catalog.set_edition(edition);
        let text = exact("SELECT count(DISTINCT line) FROM latest WHERE value > previous");
        catalog.put_query("q", &text, 0).unwrap();
        catalog.set_edition(usual);
        catalog.apply(&fleet(&DEPOTS, &["s1 d1 temperature meat"]), 1500).unwrap();
        let (layout, mut log) = (Arc::new(catalog.compiler().layout(0)), MemoryLog::new());
        log.append(1000, 1, &[Reading { sensor: 0, time: 1000, value: 0 }]).unwrap();
        log.append(2000, 1, &[Reading { sensor: 1, time: 2000, value: 1000 }]).unwrap();
        let open = Evaluator::at(&log, layout.clone(), Floor::NONE, 2000).unwrap().open(layout.version);
        open.values().filter(|span| span.low > 0).count()
    };
    assert!(parts_with_a_rise(Edition::Present) > parts_with_a_rise(Edition::Release0_6));
}

#[test]
fn a_step_stops_at_its_limit() {
    let mut log = MemoryLog::new();
    warm(&mut log, &[0, 1], 1..100);
    let layout = layout(&fleet(&DEPOTS, &SENSORS), &[exact("SELECT count(*) FROM readings")], 0);
    let mut evaluator = Evaluator::at(&log, layout, Floor::NONE, 0).unwrap();
    assert_eq!(evaluator.advance(&log, 100_000, usize::MAX, 6).unwrap().counted, 6);
    assert_eq!(evaluator.advance(&log, 100_000, 2, u64::MAX).unwrap().entries.len(), 2);
    assert_eq!(evaluator.time(), 30_000);
}

#[test]
fn a_malformed_layout_is_refused() {
    let sound = layout(&fleet(&DEPOTS, &SENSORS), &[exact("SELECT count(*) FROM readings")], 0);
    let breakages: [fn(&mut Layout); 4] = [
        |layout| layout.sensors.clear(),
        |layout| layout.predicates.clear(),
        |layout| layout.measures[0].filter.clear(),
        |layout| Arc::make_mut(&mut layout.measures[0].recipe).held_for = Some(-1),
    ];
    for breakage in breakages {
        let mut layout = Layout::clone(&sound);
        breakage(&mut layout);
        assert!(Evaluator::at(&MemoryLog::new(), Arc::new(layout), Floor::NONE, 0).is_err());
    }
}
