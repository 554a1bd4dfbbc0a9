//! Slow sensors, replayed at their own spacing.

use std::collections::BTreeSet;

use tiertrack_query::{Millis, Profile, Reading};

use super::calm;
use crate::clock::EPOCH;
use crate::roster::Roster;
use crate::world::World;

/// Replays readings, whose times are from the start and in order. Fails unless each sensor is listed as silent in just those
/// of its gaps that the contract says. Returns how many gaps were listed.
fn replay(period: Millis, trace: &[Reading]) -> usize {
    let (mut plan, sensors) = (calm(1, 1), trace.iter().map(|it| usize::from(it.sensor) + 1).max().unwrap());
    plan.roster = Roster { hubs: vec![true], ..Roster::default() };
    plan.roster.add_depot(0, sensors);
    let profile = Profile { period: Some(period), ..Profile::default() };
    plan.roster.depots[0].sensors.iter_mut().for_each(|sensor| sensor.profiles = vec![(Some(0), profile)]);
    // The checker's work for each snapshot would grow with the trace.
    plan.questions.clear();
    let mut world = World::new(plan, false).unwrap();
    world.feeding = false;
    world.run_for(20_000).unwrap();

    let (start, mut listed) = (world.now, BTreeSet::new());
    for batch in trace.chunk_by(|a, b| a.time == b.time) {
        while world.now < start + batch[0].time {
            world.run_for((start + batch[0].time - world.now).min(1000)).unwrap();
            let source = &world.shown.0.sources[0];
            assert!(!source.stale, "{source:?}");
            listed.extend(source.silent.iter().filter_map(|(name, since)| Some((name.clone(), (*since)?))));
        }
        let batch = Vec::from_iter(batch.iter().map(|&reading| Reading { time: EPOCH + world.now, ..reading }));
        world.send(0, &batch).unwrap();
    }
    for (no, sensor) in world.oracle.roster.depots[0].sensors.iter().enumerate() {
        let mut next = world.oracle.truths[0].covered_to;
        for logged_at in world.oracle.truths[0].chain(no, next).map(|fact| fact.logged.logged_at) {
            let (gap, is_listed) = (next - logged_at, listed.contains(&(sensor.name.clone(), logged_at)));
            assert!(if is_listed { gap > 2 * period } else { gap <= 2 * period + 10_000 }, "{}: {gap} ms", sensor.name);
            next = logged_at;
        }
    }
    listed.len()
}

#[test]
fn a_sensor_with_a_period_is_silent_only_in_its_real_gaps() {
    let seconds = [0, 300, 305, 610, 1209, 1900, 2200];
    assert_eq!(replay(300_000, &seconds.map(|second| Reading { sensor: 0, time: second * 1000, value: 4000 })), 1);
}

/// `TRACE` names a CSV file of `series,seconds,value` with a header, and `PERIOD` gives the seconds between readings.
#[test]
#[ignore = "it needs a recorded trace"]
fn a_recorded_trace_is_silent_only_in_its_real_gaps() {
    let [path, period] = ["TRACE", "PERIOD"].map(|name| std::env::var(name).expect(name));
    let rows: Vec<(String, i64, f64)> =
        csv::Reader::from_path(path).unwrap().deserialize().map(Result::unwrap).collect();
    let names = Vec::from_iter(BTreeSet::from_iter(rows.iter().map(|row| &row.0)));
    let reading = |(name, seconds, value): &(String, i64, f64)| Reading {
        sensor: names.binary_search(&name).unwrap() as u16,
        time: seconds * 1000,
        value: (value * 1000.0).round() as i64,
    };
    let mut trace = Vec::from_iter(rows.iter().map(reading));
    trace.sort_by_key(|reading| (reading.time, reading.sensor));
    trace.dedup_by_key(|reading| (reading.time, reading.sensor));
    let gaps = replay(period.parse::<i64>().unwrap() * 1000, &trace);
    println!("{} readings of {} sensors, listed as silent in {gaps} gaps", trace.len(), names.len());
}
