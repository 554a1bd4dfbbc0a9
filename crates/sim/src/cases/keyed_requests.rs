//! A request with a key counts once, though it comes again to a new disk.

use tiertrack_depot::{Dating, Incoming, Origin, Receipt, Sending, Sent, TooWide};
use tiertrack_query::MessageId;

use super::fixtures::{COLD, DEPOT, START, WIPE, hushed, play, read, source};
use super::last_reports::strand_a_report;
use super::{after, calm};
use crate::action::Action;
use crate::clock::HOUR;
use crate::world::World;

/// Sends it, with no time, at the first moment at which the depot takes it. Returns whether it was accepted as new.
fn send_with_a_key(world: &mut World) -> bool {
    send_untimed(world, 1, ("s1-0", 0)).accepted == 1
}

pub(super) fn send_untimed(world: &mut World, key: u64, (sensor, value): (&str, i64)) -> Receipt {
    world.has_own_checker = true;
    let id = MessageId::Key { key, body: 2 };
    for _ in 0..60_000 {
        let (site, sent) = (&mut world.sites[1], &[Sent { id, dating: Dating::OnArrival, ..Sent::default() }]);
        let items = &mut [Ok(Incoming { sensor, time: 0, value })];
        let sending = Sending {
            origin: Origin::Gateway,
            items,
            sent,
            key: Some(id),
            too_wide: TooWide::Rejected,
            is_history: false,
        };
        if let Ok(receipt) = site.process.as_mut().unwrap().take(site.clock.now(world.now), sending) {
            return receipt;
        }
        world.run_for(1).unwrap();
    }
    panic!("it takes no new key");
}

#[test]
fn a_key_in_a_report_that_never_counted_counts_once_though_it_has_come_again_by_then() {
    for has_past in [true, false] {
        let mut world = hushed(calm(1, 2));
        if has_past {
            read(&mut world, 0, COLD, 10_000);
        }
        assert!(send_with_a_key(&mut world));
        strand_a_report(&mut world, 0);
        after(&mut world, START, 0);
        send_with_a_key(&mut world);
        play(&mut world, &[(Action::Kill { node: DEPOT }, 1000), (START, 60_000)]);
        assert_eq!((send_with_a_key(&mut world), source(&mut world).readings), (false, 1 + u64::from(has_past)));
    }
}

#[test]
fn a_key_from_hours_before_the_disk_was_lost_is_waited_for() {
    let mut world = hushed(calm(1, 2));
    assert!(send_with_a_key(&mut world));
    world.feeding = true;
    world.run_for(3 * HOUR).unwrap();
    world.feeding = false;
    play(&mut world, &[(WIPE, 0), (START, 0)]);
    assert!(!send_with_a_key(&mut world));
}
