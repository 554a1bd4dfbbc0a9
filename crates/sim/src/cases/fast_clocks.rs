//! What a depot's fast clock leaves behind: readings that wait for it, and a log that is ahead.

use tiertrack_query::{Log, Millis, Reading, Time};

use super::after;
use super::fixtures::{WARM, all_rows, count, hushed, now, plan, play, put_rule, read, wipe};
use crate::action::Action;
use crate::clock::HOUR;
use crate::plan::Plan;
use crate::roster::Node;
use crate::world::World;

const DEPOT: Node = Node::Depot(1);
const LEAD: Millis = 12 * HOUR;
pub(super) const BOOT_FAST: Action = Action::Reboot { depot: 1, error: LEAD };
pub(super) const BOOT_TRUE: Action = Action::Reboot { depot: 1, error: 0 };
const MOVE: Action = Action::MoveSensor { depot: 1, sensor: 0, to: 0 };

fn keep_pending(world: &mut World, ahead: Millis) -> Reading {
    let reading = Reading { sensor: 0, time: now(world) + ahead, value: WARM };
    assert_eq!(world.send_to(DEPOT, &[reading]).unwrap().unwrap().pending, 1);
    reading
}

fn logged(world: &mut World) -> [u64; 2] {
    [0, 1].map(|depot| world.sites[depot].disk().tip().readings())
}

#[test]
fn a_move_counts_no_reading_that_waits_for_the_clock() {
    let mut world = hushed(plan());
    after(&mut world, BOOT_FAST, 10_000);
    keep_pending(&mut world, LEAD);
    play(&mut world, &[(MOVE, 30_000), (BOOT_TRUE, 30_000)]);
    assert_eq!((logged(&mut world), world.control.state.cursor(1).pending), ([0, 0], 1));
}

#[test]
fn a_reading_that_only_a_fast_clock_has_vouched_for_is_passed_on_when_its_time_has_come() {
    let (mut world, lead) = (hushed(plan()), 300_000);
    let boot = Action::Reboot { depot: 1, error: lead };
    play(&mut world, &[(Action::cut(DEPOT, None), 1000), (boot, 5000), (MOVE, 5000)]);
    read(&mut world, lead, WARM, 1000);
    play(&mut world, &[(Action::SetClock { node: DEPOT, error: 0 }, 0), (Action::Mend { node: DEPOT }, 90_000)]);
    assert_eq!(logged(&mut world), [0, 0]);
    world.run_for(lead).unwrap();
    assert_eq!(logged(&mut world), [1, 0]);
}

fn restart_counts_nothing_pending_after(fault: Action) {
    let mut world = hushed(plan());
    after(&mut world, fault, 10_000);
    let reading = keep_pending(&mut world, LEAD);
    play(&mut world, &[(Action::cut(DEPOT, None), 1000), (BOOT_FAST, 10_000)]);
    assert_eq!(world.send_to(DEPOT, &[reading]).unwrap().unwrap().pending, 1, "it has counted");
    play(&mut world, &[(Action::Mend { node: DEPOT }, 0), (BOOT_TRUE, 30_000)]);
    assert_eq!((logged(&mut world), world.control.state.cursor(1).pending), ([0, 0], 1));
}

#[test]
fn a_restart_counts_no_reading_that_waits_for_the_clock() {
    restart_counts_nothing_pending_after(BOOT_FAST);
}

#[test]
fn a_restart_after_a_clock_step_counts_no_reading_from_the_future() {
    restart_counts_nothing_pending_after(Action::SetClock { node: DEPOT, error: LEAD });
}

#[test]
fn what_a_slow_clock_held_back_counts_in_an_outage_once_its_sensor_has_a_later_reading() {
    let mut world = hushed(plan());
    let (off, slow) = (Action::Unplug { node: DEPOT }, Action::Reboot { depot: 1, error: -180_000 });
    play(&mut world, &[(Action::cut(DEPOT, None), 0), (off, 200_000), (slow, 5000)]);
    let reading = keep_pending(&mut world, 0);
    after(&mut world, BOOT_TRUE, 5000);
    read(&mut world, 0, WARM, 2000);
    assert_eq!(world.send_to(DEPOT, &[reading]).unwrap().unwrap().duplicate, 1);
}

fn once_fast() -> World {
    let mut world = hushed(Plan { questions: [("q0".into(), count(10_000))].into(), ..plan() });
    put_rule(&mut world, 5000);
    world.run_for(5000).unwrap();
    play(&mut world, &[(BOOT_FAST, 5000), (BOOT_TRUE, 10_000)]);
    (0..3).for_each(|_| read(&mut world, 0, WARM, 5000));
    world
}

#[test]
fn no_window_of_an_outage_settles_because_the_log_is_ahead() {
    let mut world = once_fast();
    let cut_at = now(&world);
    after(&mut world, Action::cut(DEPOT, None), 0);
    (0..8).for_each(|_| read(&mut world, 0, WARM, 5000));
    let row = |world: &mut World, time: Time| {
        all_rows(world, 0).into_iter().find(|row| row.window == Some(time - time % 10_000)).unwrap()
    };
    assert!(row(&mut world, cut_at - 15_000).settled);
    assert!(!row(&mut world, cut_at + 1000).settled && !row(&mut world, cut_at + 20_000).settled);
    after(&mut world, Action::Retire { node: DEPOT }, 90_000);
    assert_eq!(row(&mut world, cut_at + 20_000).lacks, ["d1"]);
}

fn ends(world: &World) -> Vec<Option<Time>> {
    world.control.state.excursions().newest_first(None, false).map(|it| it.1.end).collect()
}

#[test]
fn a_restore_keeps_the_date_of_a_cut_in_a_log_that_is_ahead() {
    let mut world = once_fast();
    world.add_vault();
    play(&mut world, &[(Action::BackupRoots, 0), (Action::RetireSensor { depot: 1, sensor: 0 }, 60_000)]);
    let before = ends(&world);
    assert!(matches!(before[..], [Some(end)] if end < now(&world)));
    after(&mut world, Action::RestoreRoots, 90_000);
    assert_eq!(ends(&world), before);
}

#[test]
fn an_excursion_is_cut_at_the_date_of_the_event_though_the_log_is_ahead() {
    let events: [fn(&mut World); 6] = [
        |world| after(world, MOVE, 0),
        |world| after(world, Action::RetireSensor { depot: 1, sensor: 0 }, 0),
        |world| after(world, Action::Retire { node: DEPOT }, 0),
        |world| play(world, &[(Action::cut(DEPOT, None), 60_000), (Action::Retire { node: DEPOT }, 0)]),
        super::fixtures::delete_rule,
        |world| {
            wipe(world, 1, true);
            after(world, Action::Start { node: DEPOT }, 120_000);
        },
    ];
    for (number, event) in events.into_iter().enumerate() {
        let mut world = once_fast();
        let at = now(&world);
        event(&mut world);
        world.run_for(90_000).unwrap();
        let ends = ends(&world);
        assert!(matches!(ends[..], [Some(end)] if (end - at).abs() < 8000), "event {number} at {at}: {ends:?}");
    }
}
