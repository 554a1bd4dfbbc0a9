//! Plans in which the roots go back past changes of the fleet. The first sensor starts as a thermometer.

use tiertrack_query::{FleetSensor, MAX_GROUPS};

use crate::sim::action::Action;
use crate::sim::rewinds::Step::{ApplyAgain, Backup, Fault, Move, Relabel, RelabelDepot, Restore, StartAnew};
use crate::sim::rewinds::{Rewinds, Step, run_seed};
use crate::sim::roster::Node;

const HUBS: [Node; 2] = [Node::Hub(0), Node::Hub(1)];

fn relabel(kind: usize) -> Step {
    Relabel { sensor: 0, kind }
}

fn play(steps: &[Step]) -> Rewinds {
    let mut rewinds = Rewinds::new(0, false).unwrap();
    steps.iter().for_each(|&step| rewinds.after(step, 25_000).unwrap());
    rewinds
}

#[test]
fn readings_of_sensors_that_a_restore_forgot_count_under_their_own_labels() {
    let changes = [relabel(1), Move { sensor: 1, depot: 2 }, Relabel { sensor: 5, kind: 0 }];
    let steps = [&[Backup][..], &changes, &[RelabelDepot { depot: 1, region: 2 }, Restore(0), ApplyAgain]].concat();
    play(&steps).come_to_rest().unwrap();
}

#[test]
fn two_relabels_that_are_applied_again_as_one_are_kept_apart() {
    let [first, second] = HUBS.map(|node| Fault(Action::Kill { node }));
    play(&[Backup, relabel(1), relabel(2), first, second, Restore(0), ApplyAgain]).come_to_rest().unwrap();
}

/// The two fleets have one version, and their layouts one digest.
#[test]
fn a_relabel_after_a_restore_is_not_taken_for_another_that_the_restore_undid() {
    let [first, second] = HUBS.map(|node| Fault(Action::Kill { node }));
    let mut rewinds = play(&[Backup]);
    for (region, steps) in [("east", &[first, second, Restore(0)][..]), ("west", &[])] {
        let mut fleet = rewinds.fleet.clone();
        fleet.depots[0].labels[0] = region.to_owned();
        rewinds.apply(fleet).and_then(|()| rewinds.run_for(20_000)).unwrap();
        steps.iter().for_each(|&step| rewinds.after(step, 0).unwrap());
    }
    rewinds.come_to_rest().unwrap();
}

#[test]
fn roots_that_start_anew_after_a_relabel_count_what_was_logged_under_both_labels() {
    play(&[relabel(1), StartAnew]).come_to_rest().unwrap();
    play(&[relabel(1), relabel(0), StartAnew]).come_to_rest().unwrap();
}

#[test]
fn restoring_an_older_backup_and_then_a_newer_one_neither_merges_nor_misses_excursions() {
    play(&[relabel(1), Backup, relabel(0), Backup, Restore(1), Restore(0), Restore(1)]).come_to_rest().unwrap();
}

/// No other depot has been in the third region. The backup has this one as having left it, and it has gone back since.
#[test]
fn no_window_of_a_retired_group_settles_after_a_restore_until_its_depot_has_been_heard() {
    let [first, second] = HUBS.map(|node| Fault(Action::Kill { node }));
    let [there, back] = [2, 0].map(|region| RelabelDepot { depot: 0, region });
    let mut rewinds = play(&[there, back, Backup, there, first, second, Restore(0)]);
    let settled = |rewinds: &mut Rewinds| {
        let answer = rewinds.answers().unwrap().answers.into_iter().find(|it| it.query == "windows").unwrap();
        Vec::from_iter(answer.rows.into_iter().filter(|row| row.settled).map(|it| (it.window, it.group, it.value)))
    };
    let early = settled(&mut rewinds);
    rewinds.come_to_rest().unwrap();
    let last = settled(&mut rewinds);
    assert_eq!(early.iter().find(|row| !last.contains(row)), None);
}

/// The roots fill the column of the sensor's old number from its new row, so its depot takes that number for another sensor's.
#[test]
#[should_panic(expected = "a row is not of what was logged under its labels")]
fn known_issue_an_open_window_loses_a_relabelled_sensors_readings_if_a_column_came_back_while_its_depot_was_off() {
    let (off, toggle) = (Fault(Action::Kill { node: Node::Depot(0) }), Step::ToggleColumn);
    play(&[toggle, off, Relabel { sensor: 1, kind: 0 }, toggle, toggle, Backup, Restore(0)]).come_to_rest().unwrap();
}

/// One query has a group for each sensor.
#[test]
fn readings_that_restored_roots_have_no_room_for_are_listed_as_lost() {
    let [first, second] = HUBS.map(|node| Fault(Action::Kill { node }));
    let mut rewinds = play(&[Backup, Relabel { sensor: 5, kind: 0 }, first, second, Restore(0)]);
    let (mut fleet, last) = (rewinds.fleet.clone(), rewinds.fleet.sensors[5].clone());
    let more = (fleet.sensors.len()..MAX_GROUPS).map(|no| FleetSensor { name: format!("x{no}"), ..last.clone() });
    fleet.sensors.extend(more);
    rewinds.apply(fleet).unwrap();
    rewinds.may_lose = true;
    rewinds.come_to_rest().unwrap();
    assert!(rewinds.answers().unwrap().sources.iter().map(|source| source.lost.len()).eq([1, 0, 0]));
}

/// Each costs every hub three handshakes. The simulation holds every minute to the limit.
#[test]
fn restores_in_quick_succession_keep_to_the_traffic_limit() {
    for (seed, millis) in (0..12).flat_map(|seed| [3000, 8000, 13_000].map(|millis| (seed, millis))) {
        let mut rewinds = Rewinds::new(seed, false).unwrap();
        (0..5).for_each(|_| rewinds.after(Restore(0), millis).unwrap());
    }
}

#[test]
fn random_restores_and_changes_of_fleet_lose_nothing() {
    let outcomes =
        (0..160).filter_map(|seed| run_seed(seed, false).map(|it| it.unwrap_or_else(|e| panic!("{seed}: {e:#}"))));
    assert!(outcomes.sum::<u64>() > 0, "no restore undid a change");
}

/// Each time that the column is added, the sensor's first incarnation is given the text that its name has by then.
#[test]
fn a_retired_sensor_is_known_again_though_other_roots_filled_a_later_column_otherwise() {
    let (node, mut rewinds) = (Node::Depot(0), Rewinds::new(0, false).unwrap());
    let unheard = [relabel(1), Fault(Action::cut(node, None)), Step::ToggleColumn, Backup, Restore(1)];
    let otherwise = [Fault(Action::Heal), Step::ToggleColumn, Restore(0)];
    unheard.into_iter().for_each(|step| rewinds.after(step, 3000).unwrap());
    otherwise.into_iter().for_each(|step| rewinds.after(step, 25_000).unwrap());
    // It has had three changes of kind. With one more, the roots would have its first readings under another number.
    let sensors = &rewinds.world.control.state.catalog().depots[0].sensors;
    assert_eq!(sensors.iter().filter(|sensor| sensor.name == "s0-0").count(), 4);
    rewinds.come_to_rest().unwrap();
}
