//! Two batches have one log time.

use tiertrack_query::Log;

use super::fixtures::{BACKUP, CUT, DEPOT, MEND, RESTORE, START, hushed, plan, play, read, source};
use crate::action::Action;
use crate::hub_disks::DiskFault;
use crate::roster::Node;
use crate::trial::come_to_rest;

/// A new reading comes while the log's clock is still at the last reading that a branch gave back.
#[test]
fn a_reading_that_is_destroyed_with_one_that_a_branch_has_is_listed_as_lost() {
    let (mut world, damage) = (hushed(plan()), |spared| (Action::DamageEnd { depot: 1, batches: 1, spared }, 0));
    play(&mut world, &[(CUT, 30_000)]);
    [1000, 1000, 0].into_iter().for_each(|millis| read(&mut world, 0, 1, millis));
    play(&mut world, &[(Action::SetClock { node: DEPOT, error: -1500 }, 0), damage(2), (CUT, 100)]);
    read(&mut world, 0, 1, 0);
    play(&mut world, &[damage(0), (MEND, 40_000)]);
    come_to_rest(&mut world).unwrap();
    assert_eq!(source(&mut world).readings, 2);
}

/// The image is rebuilt from totals, so the second batch comes back only as its gap is filled.
#[test]
fn an_image_that_was_made_between_them_gets_the_second_back() {
    let mut world = hushed(plan());
    read(&mut world, 0, 1, 0);
    play(&mut world, &[(BACKUP, 0)]);
    read(&mut world, 1, 1, 10_000);
    read(&mut world, 0, 1, 10_000);
    // A hub with a new disk asks for totals, and for all the log.
    let (node, lose) = (Node::Hub(0), Action::HubDisk { hub: 0, fault: DiskFault::Lost });
    play(&mut world, &[(Action::Kill { node }, 0), (lose, 0), (Action::Start { node }, 0)]);
    play(&mut world, &[(MEND, 120_000), (RESTORE, 0), (START, 0)]);
    let mut had_gap = false;
    for _ in 0..20_000 {
        world.run_for(1).unwrap();
        had_gap |= !world.sites[1].log().gaps().is_empty();
    }
    assert!(had_gap && world.sites[1].log().gaps().is_empty(), "{had_gap}");
    come_to_rest(&mut world).unwrap();
    assert_eq!(source(&mut world).readings, 3);
}
