//! Plans in which damage takes the record of an earlier loss.

use super::fixtures::{COLD, CUT, MEND, START, hushed, plan, play, read};
use crate::action::Action;
use crate::trial::come_to_rest;

#[test]
fn a_loss_is_listed_though_the_power_fails_just_after_it_is_logged_and_damage_cuts_that_off() {
    for spared_writes in 0..8 {
        let mut world = hushed(plan());
        play(&mut world, &[(CUT, 30_000)]);
        (0..5).for_each(|_| read(&mut world, 0, COLD, 1000));
        play(&mut world, &[(Action::Damage { depot: 1, percent: 50, batches: 1 }, 5000), (MEND, 5000)]);
        world.sites[1].disk().spared_writes = spared_writes;
        play(&mut world, &[(Action::Tear { depot: 1, durable: true }, 40_000)]);
        play(&mut world, &[(Action::DamageEnd { depot: 1, batches: 1, spared: 0 }, 0), (START, 40_000)]);
        come_to_rest(&mut world).unwrap();
    }
}
