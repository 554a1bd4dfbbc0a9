//! A depot that starts with its log and without its note. [`crate::without_note`] compares values at the end of every seed.

use tiertrack_query::Profile;

use super::after;
use super::fixtures::{WARM, delete_rule, excursion_starts, hushed, plan, put_rule, read};
use crate::action::Action;
use crate::clock::{EPOCH, HOUR};
use crate::roster::Node;

const DEPOT: Node = Node::Depot(1);

#[test]
fn a_period_confirms_a_run_before_its_rule_ends_though_the_note_is_lost() {
    for has_note in [true, false] {
        let mut plan = plan();
        plan.true_clocks = true;
        let profile = Profile { period: Some(HOUR), ..Profile::default() };
        plan.roster.depots[1].sensors[0].profiles = vec![(Some(0), profile)];
        let mut world = hushed(plan);
        put_rule(&mut world, 20_000);
        world.run_for(10_000).unwrap();
        let opened = EPOCH + world.now;
        read(&mut world, 0, WARM, 1000);
        after(&mut world, Action::Kill { node: DEPOT }, 30_000);
        if !has_note {
            *world.sites[1].disk() = world.sites[1].log().copy_without_note(false);
        }
        delete_rule(&mut world);
        after(&mut world, Action::Start { node: DEPOT }, 30_000);
        let record = world.control.state.excursions();
        let starts = Vec::from_iter(record.newest_first(None, false).map(|(id, _)| id.start));
        assert_eq!(starts, [opened], "with a note: {has_note}");
    }
}

/// The image hears that the rule has ended in the same welcome that makes it rebase.
#[test]
fn a_period_confirms_a_run_before_its_rule_ends_though_the_disk_is_an_old_image() {
    let mut plan = plan();
    plan.roster.depots[1].sensors[0].profiles = vec![(Some(0), Profile { period: Some(HOUR), ..Profile::default() })];
    let mut world = hushed(plan);
    put_rule(&mut world, 20_000);
    world.run_for(10_000).unwrap();
    after(&mut world, Action::Backup { depot: 1 }, 0);
    let opened = EPOCH + world.now;
    read(&mut world, 0, WARM, 5000);
    after(&mut world, Action::Restore { depot: 1 }, 30_000);
    delete_rule(&mut world);
    after(&mut world, Action::Start { node: DEPOT }, 30_000);
    assert_eq!(excursion_starts(&world), [opened]);
}
