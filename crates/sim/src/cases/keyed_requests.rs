//! The keys of requests come back to a new disk before it takes any key for new.

use tiertrack_depot::{Incoming, Searched};
use tiertrack_query::KeyedRequest;

use super::fixtures::{COLD, DEPOT, START, WIPE, hushed, now, play, read, source};
use super::last_reports::strand_a_report;
use super::{after, calm};
use crate::action::Action;
use crate::clock::HOUR;
use crate::world::World;

fn send_with_a_key(world: &mut World) {
    world.has_own_checker = true;
    let (time, site) = (now(world), &mut world.sites[1]);
    let (key, reading) = ([KeyedRequest { time, ..Default::default() }], Incoming { sensor: "s1-0", time, value: 0 });
    let depot = site.process.as_mut().unwrap();
    assert_eq!(
        depot.ingest_request(site.clock.now(world.now), (&key, false), [Ok(reading)], false).unwrap().accepted,
        1
    );
}

/// How many keys its log has at the first moment at which it would take a new one.
fn keys_once_it_is_sure(world: &mut World) -> usize {
    for _ in 0..60_000 {
        let site = &mut world.sites[1];
        let (depot, now) = (site.process.as_mut().unwrap(), site.clock.now(world.now));
        if depot.check_ready().is_ok() && !depot.awaits_requests(now) {
            return depot.search_requests(now, &mut Searched::default()).unwrap().0.len();
        }
        world.run_for(1).unwrap();
    }
    panic!("it takes no new key");
}

#[test]
fn a_key_in_a_report_that_never_counted_is_waited_for_and_logged_again_once() {
    for has_past in [true, false] {
        let mut world = hushed(calm(1, 2));
        if has_past {
            read(&mut world, 0, COLD, 10_000);
        }
        send_with_a_key(&mut world);
        strand_a_report(&mut world, 0);
        after(&mut world, START, 0);
        assert_eq!(keys_once_it_is_sure(&mut world), 1, "{has_past}");
        play(&mut world, &[(Action::Kill { node: DEPOT }, 1000), (START, 60_000)]);
        assert_eq!((keys_once_it_is_sure(&mut world), source(&mut world).readings), (1, 1 + u64::from(has_past)));
    }
}

#[test]
fn a_key_from_hours_before_the_disk_was_lost_is_waited_for() {
    let mut world = hushed(calm(1, 2));
    send_with_a_key(&mut world);
    world.feeding = true;
    world.run_for(3 * HOUR).unwrap();
    world.feeding = false;
    play(&mut world, &[(WIPE, 0), (START, 0)]);
    assert_eq!(keys_once_it_is_sure(&mut world), 1);
}
