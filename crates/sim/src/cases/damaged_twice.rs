//! Plans in which a loss could go unlisted, since damage takes its record or a break follows it.

use super::fixtures::{COLD, CUT, MEND, RESTORE, START, hushed, now, plan, play, read, source, wipe};
use crate::action::Action;
use crate::plan::Plan;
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

#[test]
fn a_damaged_disk_that_comes_back_to_a_hole_lists_what_it_lost_and_dates_the_reset_before_that() {
    let damage =
        [Action::Damage { depot: 1, percent: 50, batches: 1 }, Action::DamageEnd { depot: 1, batches: 1, spared: 1 }];
    for damage in damage {
        let mut world = hushed(Plan { has_archive: false, ..plan() });
        read(&mut world, 0, COLD, 5000);
        play(&mut world, &[(CUT, 5000)]);
        (0..2).for_each(|_| read(&mut world, 0, COLD, 1000));
        let destroyed_by = now(&world) + 2000;
        (0..2).for_each(|_| read(&mut world, 0, COLD, 1000));
        play(&mut world, &[(damage, 1000), (Action::Swap { depot: 1 }, 0), (MEND, 0), (START, 30_000)]);
        read(&mut world, 0, COLD, 5000);
        wipe(&mut world, 1, true);
        play(&mut world, &[(RESTORE, 0), (START, 60_000)]);
        come_to_rest(&mut world).unwrap();
        let source = source(&mut world);
        assert!(source.broke_at.is_some() && source.lost.len() == 1, "{damage:?}: {source:?}");
        assert!(source.reset_at < Some(destroyed_by), "{damage:?}: {source:?}");
    }
}
