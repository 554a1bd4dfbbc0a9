//! A depot loses readings twice before the roots have heard of the first time.

use super::fixtures::{BACKUP, CUT, MEND, RESTORE, START, WIPE, hushed, now, plan, play, read, source};
use crate::action::Action;

#[test]
fn reset_at_is_before_the_first_loss_of_two_in_one_outage() {
    let mut world = hushed(plan());
    world.sites[1].keeps_witness = true;
    play(&mut world, &[(CUT, 5000)]);
    let first = now(&world) + 5000;
    for _ in 0..2 {
        read(&mut world, 0, 1, 0);
        play(&mut world, &[(BACKUP, 5000)]);
        read(&mut world, 0, 2, 1000);
        play(&mut world, &[(RESTORE, 0), (START, 10_000)]);
    }
    play(&mut world, &[(MEND, 30_000), (Action::Reboot { depot: 1, error: 0 }, 30_000)]);
    assert!(source(&mut world).reset_at.is_some_and(|at| at < first));
}

#[test]
fn a_loss_that_follows_one_that_was_shown_moves_it_on() {
    let mut world = hushed(plan());
    let resets = [(); 2].map(|()| {
        read(&mut world, 0, 1, 5000);
        play(&mut world, &[(WIPE, 0), (START, 15_000)]);
        source(&mut world).reset_at.unwrap()
    });
    assert!(resets[0] < resets[1]);
}
