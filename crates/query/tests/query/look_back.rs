//! Looking back in slices gives what one pass would, and no slice is long.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use tiertrack_query::{
    Catalog, Evaluator, ExcursionEvent, Floor, Layout, Log, LookBack, MemoryLog, Queries, QueryText, Reading, RuleText,
    SensorNo, Stage,
};

use crate::random;
use crate::{DEPOTS, exact, fleet};

/// Looks back for all of `layout` from `present`, and catches up with it.
pub fn finish(
    look_back: &mut LookBack,
    log: &dyn Log,
    (present, layout): (&Evaluator, &Arc<Layout>),
    aim: u64,
) -> (Evaluator, Vec<ExcursionEvent>) {
    while !look_back.has_reached(layout, present.time()) {
        look_back.work(log, layout, present.time(), aim).unwrap();
    }
    look_back.hand_over(log, present, layout).unwrap().unwrap()
}

fn rule(when: &str, held_for: &str) -> RuleText {
    RuleText { when: when.into(), held_for: held_for.into(), ..RuleText::default() }
}

proptest! {
    /// The depot goes on, and a query is deleted, while it looks back.
    #[test]
    fn looking_back_in_slices_gives_what_a_fresh_start_would(
        fleet in random::fleet(),
        asked in vec(random::query(), 1..12),
        history in random::history(),
        floor in random::floor(),
        mut steps in vec((random::time(), 0..4), 1..6),
        (aim, looked_back) in (1..40_u64, 0..6_u32),
    ) {
        steps.sort_unstable();
        let (log, mut catalog) = (history.log(), Catalog::found(&fleet, &Queries::new())?);
        for (no, asked) in asked.iter().enumerate() {
            catalog.put_query(&no.to_string(), &asked.text, 0)?;
        }
        let mut layout = Arc::new(catalog.compiler().layout(0));
        let mut present = Evaluator::at(&log, layout.looked_back_to(looked_back), floor, steps[0].0)?;
        let mut look_back = LookBack::new(&log, &present, &layout, looked_back)?;
        for (no, (time, slices)) in steps.into_iter().enumerate() {
            if no == 2 && layout.version > looked_back {
                catalog.delete_query("3");
                layout = Arc::new(catalog.compiler().layout(0));
                present = present.under(&log, &layout.looked_back_to(looked_back))?;
            }
            present.advance(&log, time, usize::MAX, u64::MAX)?;
            (0..slices).try_for_each(|_| look_back.work(&log, &layout, time, aim).map(drop))?;
        }
        let (mut whole, _) = finish(&mut look_back, &log, (&present, &layout), aim);
        let layout = layout.looked_back_to(looked_back.max(*look_back.versions().end()));
        let mut fresh = Evaluator::at(&log, layout, floor, present.time())?;
        for later in [0, 4_000, 60_000] {
            let steps = [&mut whole, &mut fresh].map(|it| it.advance(&log, present.time() + later, usize::MAX, u64::MAX).unwrap());
            prop_assert_eq!((&steps[0], whole.open(0)), (&steps[1], fresh.open(0)));
        }
    }
}

/// Half of the sensors have been warm throughout. The log has an upload of history, a long quiet, and then live readings.
#[test]
fn no_slice_is_long_and_little_is_read_twice_at_twenty_thousand_sensors() {
    const SENSORS: SensorNo = 20_000;
    const AIM: u64 = 60_000;
    let sensors = Vec::from_iter((0..SENSORS).map(|no| format!("s{no} d1 temperature dairy")));
    let mut catalog = Catalog::found(&fleet(&[DEPOTS[0].to_owned()], &sensors), &Queries::new()).unwrap();
    let mut log = MemoryLog::new();
    let uploaded = (0..40).map(|no| (1_000_000 + no, 1000 * no));
    for (logged_at, time) in uploaded.chain((0..20).map(|no| 5_000_000 + 1000 * no).map(|time| (time, time))) {
        let reading = |sensor| Reading { sensor, time, value: if sensor % 2 == 0 { 9000 } else { 4000 } };
        log.append(logged_at, 1, &Vec::from_iter((0..SENSORS).map(reading))).unwrap();
    }
    let old = Evaluator::at(&log, catalog.compiler().layout(0).into(), Floor::NONE, 5_010_000).unwrap();
    let sql = "SELECT count(*) FROM latest WHERE value > 8 AND previous > 8";
    catalog.put_query("long", &QueryText { held_for: Some("5001s".into()), ..exact(sql) }, 0).unwrap();
    catalog.put_rule("hot", &rule("value > 8", "30m"), 5_010_000).unwrap();
    catalog.put_rule("hotter", &rule("value > 8.5", "1h"), 5_010_000).unwrap();
    let layout = Arc::new(catalog.compiler().layout(0));

    let mut present = old.under(&log, &layout.looked_back_to(0)).unwrap();
    let mut look_back = LookBack::new(&log, &present, &layout, 0).unwrap();
    assert_eq!(log.take_replayed(), 0);
    present.advance(&log, 5_020_000, usize::MAX, u64::MAX).unwrap();
    let (mut slices, _) = (Vec::new(), log.take_replayed());
    while !look_back.has_reached(&layout, present.time()) {
        look_back.work(&log, &layout, present.time(), AIM).unwrap();
        slices.push(log.take_replayed());
    }
    let (whole, events) = look_back.hand_over(&log, &present, &layout).unwrap().unwrap();
    assert_eq!(log.take_replayed(), 0);
    assert!(slices.iter().all(|&read| read <= AIM * 3 / 2 + 2 * u64::from(SENSORS)), "{slices:?}");
    // One pass for the query and one for both rules.
    assert!(slices.iter().sum::<u64>() <= 2 * log.tip().mark.count * 5 / 4, "{slices:?}");
    assert_eq!(whole.open(0).into_values().next().map(|span| span.low), Some(10_000));
    assert_eq!(events.iter().filter(|event| event.stage == Stage::Confirmed(0)).count(), 20_000);
}

#[test]
fn a_sensor_that_is_added_meanwhile_loses_no_excursion() {
    let (before, after) = (["s1 d1 temperature dairy"], ["s1 d1 temperature dairy", "s2 d1 temperature meat"]);
    let mut catalog = Catalog::found(&fleet(&DEPOTS, &before), &Queries::new()).unwrap();
    let mut log = MemoryLog::new();
    for time in (0..100).map(|second| second * 1000) {
        let sensors = 0..=SensorNo::from(time > 70_000);
        let reading = |sensor| Reading { sensor, time, value: if time < 90_000 { 9000 } else { 0 } };
        log.append(time, 1, &Vec::from_iter(sensors.map(reading))).unwrap();
    }
    catalog.put_rule("hot", &rule("value > 8", "5s"), 60_000).unwrap();
    let layout = Arc::new(catalog.compiler().layout(0));
    let present = Evaluator::at(&log, layout.looked_back_to(0), Floor::NONE, 60_000).unwrap();
    let mut look_back = LookBack::new(&log, &present, &layout, 0).unwrap();
    look_back.work(&log, &layout, 60_000, 4).unwrap();

    catalog.apply(&fleet(&DEPOTS, &after), 70_000).unwrap();
    let layout = Arc::new(catalog.compiler().layout(0));
    let (present, _) = present.carried_to(&log, &layout.looked_back_to(0), 99_000).unwrap();
    let (_, events) = finish(&mut look_back, &log, (&present, &layout), 4);
    let expected =
        [(0, Stage::Confirmed(0)), (1, Stage::Confirmed(71_000)), (0, Stage::Ended(90_000)), (1, Stage::Ended(90_000))];
    assert_eq!(Vec::from_iter(events.iter().map(|event| (event.sensor, event.stage))), expected);
}

#[test]
fn a_query_that_is_the_first_to_read_previous_needs_no_log() {
    let mut catalog = Catalog::found(&fleet(&DEPOTS, &["s1 d1 door dairy"]), &Queries::new()).unwrap();
    let mut log = MemoryLog::new();
    let mut evaluator = Evaluator::at(&log, catalog.compiler().layout(0).into(), Floor::NONE, 0).unwrap();
    [(1000, 0), (2000, 1000)]
        .into_iter()
        .for_each(|(time, value)| log.append(time, 1, &[Reading { sensor: 0, time, value }]).unwrap());
    evaluator.advance(&log, 9_000_000, usize::MAX, u64::MAX).unwrap();
    catalog.put_query("opened", &exact("SELECT count(*) FROM latest WHERE value = 1 AND previous = 0"), 0).unwrap();
    log.take_replayed();
    let evaluator = evaluator.under(&log, &catalog.compiler().layout(0).into()).unwrap();
    assert_eq!((evaluator.open(0).into_values().next().unwrap().low, log.take_replayed()), (1, 0));
}
