//! How long a rebase takes, and what interrupting it does. Run with `--nocapture` for the times.

use tiertrack_query::{Log, Millis, Reading};

use super::fixtures::{BACKUP, CUT, DEPOT, MEND, RESTORE, START, hushed, now, plan, play, read, source};
use super::{after, slow_copies};
use crate::action::Action;
use crate::clock::{EPOCH, HOUR};
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

fn time_until(world: &mut World, mut holds: impl FnMut(&World) -> bool) -> Millis {
    let began = world.now;
    while !holds(world) {
        assert!(world.now < began + 600_000, "{:?}: {:?}", world.sites[0].log().gaps(), world.shown.0.sources[0]);
        world.run_for(50).unwrap();
    }
    world.now - began
}

/// The image is of the first 65 minutes, and the disk is lost 110 minutes later, when its last totals are nearly an hour old.
fn rebuild_after_three_hours(sensors: usize, speed: Option<i64>, loss: Action) {
    let mut world = slow_copies::network(sensors, speed, true);
    world.net.speeds.extend(speed.into_iter().flat_map(|speed| [0, 1].map(|hub| (Node::Hub(hub), speed))));
    world.run_for(HOUR + 300_000).unwrap();
    play(&mut world, &[(Action::Backup { depot: 0 }, 2 * HOUR - 600_000), (loss, 15_000)]);
    let (started, counted) = (EPOCH + world.now, world.shown.0.sources[0].readings);
    after(&mut world, Action::Start { node: Node::Depot(0) }, 0);
    let mut kept_to = None;
    let current_in = time_until(&mut world, |world| {
        kept_to = kept_to.or(world.sites[0].log().gaps().first().map(|gap| gap.after));
        world.shown.0.sources[0].covered_to > Some(started)
    });
    // Up to an hour of log has to cross the link, at about a byte a reading.
    let on_the_link = speed.filter(|_| sensors > 3).map_or(0, |speed| HOUR * sensors as i64 / speed);
    assert!(current_in < 30_000 + on_the_link, "it took {current_in} ms");
    assert_eq!(kept_to.map(|time| time > EPOCH + HOUR), Some(loss == Action::Restore { depot: 0 }));

    world.run_for(3000).unwrap();
    let whole_in = time_until(&mut world, |world| {
        assert!(!world.shown.0.sources[0].stale, "fetching the rest has made it stale");
        world.sites[0].log().gaps().is_empty()
    });
    println!(
        "{loss:?} at {speed:?} B/s, {counted} readings: current after {current_in} ms, and whole {} ms later",
        whole_in + 3000
    );
    // Whatever waited for the rest is judged now, and is in the next report.
    world.run_for(3000).unwrap();
    assert_eq!((world.shown.0.sources[0].pending, world.shown.0.sources[0].broke_at), (0, None));
}

#[test]
fn an_empty_disk_is_current_from_its_totals_before_it_has_its_whole_log() {
    rebuild_after_three_hours(3, Some(2000), Action::Wipe { depot: 0 });
}

#[test]
fn an_image_that_is_older_than_the_totals_keeps_what_it_shares_with_the_log() {
    rebuild_after_three_hours(3, Some(2000), Action::Restore { depot: 0 });
}

#[test]
#[ignore = "it measures, and takes minutes"]
fn a_depot_of_forty_sensors_is_rebuilt_as_fast_as_its_link_allows() {
    for loss in [Action::Wipe { depot: 0 }, Action::Restore { depot: 0 }] {
        [None, Some(2000)].into_iter().for_each(|speed| rebuild_after_three_hours(40, speed, loss));
    }
}

/// The image is sent one reading that has counted and three that have not, and then hears of a relabel.
#[test]
fn nothing_is_lost_or_moved_whichever_write_of_a_rebase_fails() {
    for power_fails in [Some(false), Some(true), None] {
        for spared_writes in 0.. {
            let mut world = hushed(plan());
            read(&mut world, 0, 1, 5000);
            after(&mut world, BACKUP, 0);
            let counted = Reading { sensor: 0, time: now(&world), value: 2 };
            read(&mut world, 0, 2, 10_000);
            play(&mut world, &[(CUT, 0), (RESTORE, 0), (START, 15_000)]);
            world.send(1, &[counted]).unwrap();
            let receipts = [0, 1, 0].map(|sensor| {
                world.run_for(1000).unwrap();
                let reading = Reading { sensor, time: now(&world), value: 3 };
                world.send_to(DEPOT, &[reading]).unwrap().and_then(|receipt| receipt.logged_at)
            });
            after(&mut world, Action::Relabel { depot: 1, sensor: 0 }, 1000);

            let disk = world.sites[1].disk();
            (disk.spared_writes, disk.fails_in_write, disk.full) = (spared_writes, power_fails, power_fails.is_none());
            world.sites[1].was_full = power_fails.is_none();
            after(&mut world, MEND, 0);
            let until = world.now + 10_000;
            time_until(&mut world, |world| world.shown.0.sources[1].readings == 5 || world.now >= until);
            let was_spared = world.sites[1].disk().spared_writes > 0;
            play(&mut world, &[(Action::Heal, 40_000)]);

            come_to_rest(&mut world).unwrap();
            let logged_at = Vec::from_iter(world.oracle.truths[1].facts.iter().map(|fact| Some(fact.logged.logged_at)));
            assert_eq!(logged_at[2..], receipts, "write {spared_writes}, {power_fails:?}: {:?}", source(&mut world));
            if was_spared {
                assert!(spared_writes > 6, "a rebase has more writes than that");
                break;
            }
        }
    }
}
