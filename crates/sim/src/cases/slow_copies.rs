//! A depot's records on their way to its hub, which must keep nobody stale. Run with `--nocapture` for the times.

use std::collections::BTreeMap;

use fastrand::Rng;
use tiertrack_protocol::answers::Source;
use tiertrack_query::{Millis, Reading};

use super::after;
use crate::action::Action;
use crate::clock::{DAY, EPOCH};
use crate::plan::Plan;
use crate::question::Question;
use crate::roster::Node;
use crate::world::World;

const DEPOT: Node = Node::Depot(0);

/// One depot, whose answers are so few that only its records can fill its link. That takes 75 ms each way.
pub(super) fn network(sensors: usize, bytes_per_s: Option<i64>, is_fed: bool) -> World {
    let questions = BTreeMap::from([("q0".to_owned(), Question { every: None, ..Plan::history_question() })]);
    let mut world = World::new(Plan { retention: DAY, ..Plan::quiet(&[1, 0], sensors, questions) }, false).unwrap();
    world.feeding = is_fed;
    world.net.speeds.extend(bytes_per_s.map(|speed| (DEPOT, speed)));
    lengthen_path(&mut world);
    world.run_for(40_000).unwrap();
    world
}

fn lengthen_path(world: &mut World) {
    after(world, Action::Cut { node: DEPOT, other: None, delay: Some(75), deaf: false, mute: false }, 0);
}

fn source(world: &World) -> &Source {
    &world.shown.0.sources[0]
}

/// Ends an outage of this length, and returns how long the depot then stays stale.
fn outage(world: &mut World, millis: Millis) -> Millis {
    after(world, Action::cut(DEPOT, None), millis);
    after(world, Action::Mend { node: DEPOT }, 0);
    lengthen_path(world);
    let ended_at = world.now;
    while source(world).stale {
        assert!(world.now < ended_at + 30_000, "it is still stale");
        world.run_for(50).unwrap();
    }
    world.now - ended_at
}

/// Runs until the copy has caught up, and returns how long that took.
fn copy_without_going_stale(world: &mut World) -> Millis {
    let began = world.now;
    while source(world).copied_to != source(world).covered_to {
        assert!(
            world.now < began + 600_000 && !source(world).stale,
            "after {} ms: {:?}",
            world.now - began,
            source(world)
        );
        world.run_for(100).unwrap();
    }
    world.now - began
}

#[test]
fn the_records_of_a_short_outage_are_copied_before_they_are_covered() {
    for speed in [None, Some(2000)] {
        let mut world = network(40, speed, true);
        let stale_for = outage(&mut world, 60_000);
        println!("1 minute at {speed:?} B/s: current after {stale_for} ms");
        assert_eq!(source(&world).copied_to, source(&world).covered_to);
    }
}

#[test]
fn the_records_of_a_long_outage_follow_its_report() {
    for speed in [None, Some(2000)] {
        let mut world = network(40, speed, true);
        let stale_for = outage(&mut world, 1_200_000);
        assert!(
            stale_for < 5000 && source(&world).copied_to < Some(EPOCH + 60_000),
            "{stale_for}: {:?}",
            source(&world)
        );
        let copied_in = copy_without_going_stale(&mut world);
        println!("20 minutes at {speed:?} B/s: current after {stale_for} ms, and copied {copied_in} ms later");
    }
}

/// No cursor can fall inside the batch, but a piece of the copy can.
#[test]
fn a_month_in_one_batch_makes_no_depot_stale_on_the_slowest_link() {
    let (mut world, mut rng) = (network(1, Some(2000), false), Rng::with_seed(1));
    let reading =
        |ago: i64| Reading { sensor: 0, time: EPOCH - 60_000 * ago + rng.i64(0..400), value: rng.i64(3000..5000) };
    let month = Vec::from_iter((1..=43_200).map(reading));
    world.send(0, &month).unwrap();
    world.run_for(3000).unwrap();
    assert!(source(&world).readings == 43_200 && source(&world).copied_to < source(&world).covered_to);
    println!("a month at 2000 B/s: copied after {} ms", 3000 + copy_without_going_stale(&mut world));
}
