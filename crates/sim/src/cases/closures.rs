//! A depot is closed: its truck is moved to another, and it is retired with its other sensor.
//!
//! The oracle sees to it that nothing counts twice, and at rest that every acknowledged reading counts or is shown as pending.

use tiertrack_depot::{Pace, Receipt};
use tiertrack_protocol::END_OF_TIME;
use tiertrack_protocol::pending::{Chosen, PendingAction};
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Millis, Reading, SensorNo, Time};
use tiertrack_root::{Change, Command};

use super::fixtures::{
    self, COLD, CUT, DEPOT, MEND, START, WIPE, change, excursion_starts, hushed, now, play, put_rule,
};
use super::loans::{dump, plan};
use super::{HOME, after, calm};
use crate::action::Action;
use crate::clock::DAY;
use crate::forms::Forms;
use crate::hub_disks::DiskFault;
use crate::oracle::Edit;
use crate::plan::Plan;
use crate::question::{Aggregate, Question};
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

const TRUCK: &str = "s1-0";
const FRIDGE: &str = "s1-1";
const NEXT: Node = Node::Depot(2);
const MOVE: Action = Action::MoveSensor { depot: 1, sensor: 0, to: 2 };
const RETIRE: Action = Action::Retire { node: DEPOT };
const KILL: Action = Action::Kill { node: DEPOT };

fn network() -> World {
    network_with(None)
}

fn network_with(vault: Option<Millis>) -> World {
    let mut world = hushed(Plan { true_clocks: false, has_archive: true, vault, ..plan() });
    put_rule(&mut world, 5000);
    world.run_for(10_000).unwrap();
    world
}

fn send(world: &mut World, depot: usize, name: &str, readings: &[(Time, i64)]) -> Receipt {
    let sensor = world.oracle.roster.depots[depot].sensors.iter().rposition(|it| it.name == name).unwrap() as SensorNo;
    let batch = Vec::from_iter(readings.iter().map(|&(time, value)| Reading { sensor, time, value }));
    world.send_to(Node::Depot(depot), &batch).unwrap().expect("the depot takes readings")
}

fn read(world: &mut World, name: &str) {
    let reading = (now(world), COLD);
    assert_eq!(send(world, 1, name, &[reading]).accepted, 1);
}

/// In one change.
fn close(world: &mut World, millis: Millis) {
    let mut roster = world.oracle.roster.clone();
    roster.correct(MOVE).unwrap();
    roster.depots[1].retired = true;
    let time = world.control.time(world.now);
    change(world, time, Change::ApplyFleet(roster.fleet().into()), Edit::Fleet(roster));
    world.run_for(millis).unwrap();
}

/// How many readings count and how many are pending, at the closed depot and at the truck's next.
fn tallies(world: &World) -> [(u64, u32); 2] {
    let sources = || world.shown.0.sources.iter().chain(&world.shown.0.retired);
    ["d1", "d2"].map(|name| sources().find(|it| it.depot == name).map(|it| (it.readings, it.pending)).unwrap())
}

/// The same, once the closed depot has nothing left to do.
fn outcome(world: &mut World) -> [(u64, u32); 2] {
    world.run_for(60_000).unwrap();
    come_to_rest(world).unwrap();
    let [source, ..] = &world.shown.0.retired[..] else { panic!("it is still a source") };
    assert_eq!((&source.lost[..], source.archived_to), (&[][..], source.covered_to));
    tallies(world)
}

#[test]
fn a_linked_depots_last_readings_count_there_whenever_it_is_closed() {
    for (phase, is_late) in (0..2000).step_by(250).flat_map(|phase| [(phase, false), (phase, true)]) {
        let mut world = network();
        is_late.then(|| read(&mut world, TRUCK));
        world.run_for(4000 + phase).unwrap();
        let dump = dump(&world);
        [TRUCK, FRIDGE].into_iter().for_each(|name| drop(send(&mut world, 1, name, &dump)));
        close(&mut world, 500);
        send(&mut world, 2, TRUCK, &dump);
        world.run_for(10_000).unwrap();
        assert_eq!(world.shown.0.retired.len(), 1, "it is kept for too long");
        assert_eq!(outcome(&mut world), [(20 + u64::from(is_late), 0), (0, 0)], "{phase} {is_late}");
        assert_eq!(excursion_starts(&world), [dump[0].0; 2]);
    }
}

#[test]
fn so_do_a_quiet_depots() {
    let mut world = network();
    after(&mut world, Action::SetStaleAfter { depot: 1, millis: 300_000 }, 100_000);
    let dump = dump(&world);
    send(&mut world, 1, TRUCK, &dump[8..]);
    close(&mut world, 20_000);
    assert_eq!((world.shown.0.retired.len(), tallies(&world)), (1, [(2, 0), (0, 0)]));
}

#[test]
fn what_a_cut_off_depot_took_before_it_heard_counts_once_it_is_back() {
    for (is_late, is_restarted) in [(false, false), (true, false), (true, true)] {
        let mut world = network();
        [TRUCK, FRIDGE].into_iter().filter(|_| is_late).for_each(|name| read(&mut world, name));
        play(&mut world, &[(MEND, 5000), (CUT, 1000)]);
        let dump = dump(&world);
        [TRUCK, FRIDGE].into_iter().for_each(|name| drop(send(&mut world, 1, name, &dump)));
        close(&mut world, 30_000);
        assert_eq!(world.shown.0.retired.len(), 1, "a depot that is away is waited for");
        [TRUCK, FRIDGE].into_iter().for_each(|name| read(&mut world, name));
        is_restarted.then(|| play(&mut world, &[(KILL, 0), (START, 0)]));
        after(&mut world, MEND, 0);
        assert_eq!(outcome(&mut world), [(21 + 2 * u64::from(is_late), 0), (1, 0)]);
        assert_eq!(excursion_starts(&world), [dump[0].0; 2]);
    }
}

/// The closed depot is cut off with seven of ten readings, of which three are covered. The next depot has counted the last five.
fn answered_for() -> World {
    let mut world = network();
    after(&mut world, Action::BackupRoots, 1000);
    let dump = dump(&world);
    send(&mut world, 1, TRUCK, &dump[..3]);
    play(&mut world, &[(MEND, 6000), (CUT, 1000)]);
    send(&mut world, 1, TRUCK, &dump[..7]);
    close(&mut world, 5000);
    send(&mut world, 2, TRUCK, &dump[5..]);
    world.run_for(60_000).unwrap();
    assert_eq!(tallies(&world), [(3, 0), (5, 0)]);
    world
}

#[test]
fn once_a_hub_has_answered_for_it_the_rest_is_passed_on_and_none_counts_twice() {
    let (back, restore) = (Action::BringBack { node: DEPOT }, Action::RestoreRoots);
    let cases: [&[_]; 6] =
        [&[MEND], &[back, MEND], &[restore, MEND], &[MEND, restore], &[restore, back, MEND], &[back, restore, MEND]];
    for actions in cases {
        let mut world = answered_for();
        actions.iter().for_each(|&action| after(&mut world, action, 60_000));
        after(&mut world, RETIRE, 0);
        assert_eq!(outcome(&mut world), [(3, 0), (7, 0)], "{actions:?}");
    }
}

/// The closed depot has a reading to pass on, and the next is cut off.
fn with_a_reading_to_pass_on() -> World {
    let mut world = network();
    play(&mut world, &[(CUT, 0), (Action::cut(NEXT, None), 0), (MOVE, 5000)]);
    read(&mut world, TRUCK);
    play(&mut world, &[(MEND, 20_000), (RETIRE, 90_000)]);
    assert_eq!(tallies(&world), [(0, 1), (0, 0)]);
    world
}

#[test]
fn a_retired_depot_passes_on_what_is_pending_and_honours_no_token_meanwhile() {
    for faults in [&[][..], &[KILL], &[WIPE], &[CUT]] {
        let mut world = with_a_reading_to_pass_on();
        assert!(world.sites[1].process.as_ref().unwrap().config().unwrap().tokens.is_empty());
        faults.iter().for_each(|&fault| after(&mut world, fault, 30_000));
        assert_eq!(world.shown.0.retired.len(), 1);
        play(&mut world, &[(Action::Heal, 0), (START, 0)]);
        assert_eq!(outcome(&mut world), [(0, 0), (1, 0)], "{faults:?}");
    }
}

fn discard(world: &mut World, sensor: Option<String>) {
    let (chosen, time) = (Chosen { sensor, from: 0, to: END_OF_TIME }, world.control.time(world.now));
    let change = Change::SettlePending { depot: "d1".into(), action: PendingAction::Discard, chosen };
    world.control.administer(world.now, Command::Admin { who: "operator".into(), time, change }, None);
    world.run_for(2000).unwrap();
}

#[test]
fn an_operator_can_give_up_what_is_pending_at_a_retired_depot_that_is_gone() {
    let mut world = with_a_reading_to_pass_on();
    after(&mut world, KILL, 30_000);
    for (sensor, left) in [(Some(TRUCK.to_owned()), 1), (None, 0)] {
        discard(&mut world, sensor);
        assert_eq!(tallies(&world)[0], (0, left));
    }
}

#[test]
fn readings_that_were_discarded_while_their_depot_was_retired_and_away_stay_so_if_it_is_brought_back() {
    let mut world = with_a_reading_to_pass_on();
    after(&mut world, KILL, 30_000);
    discard(&mut world, None);
    play(&mut world, &[(Action::Heal, 0), (START, 0), (Action::BringBack { node: DEPOT }, 90_000)]);
    assert_eq!(tallies(&world), [(0, 0), (0, 0)], "a discarded reading counts");
}

#[test]
fn a_retired_depots_last_values_never_return_to_latest() {
    let (back, full) = (Action::BringBack { node: DEPOT }, Action::FillDisk { depot: 1 });
    for actions in [&[START][..], &[back, START], &[full, START, back], &[full, START, Action::Kill { node: HOME }]] {
        let latest = |aggregate| Question { every: None, aggregate, ..fixtures::count(60_000) };
        let questions = [("q0".into(), latest(Aggregate::Count)), ("q1".into(), latest(Aggregate::Min))].into();
        let mut world = hushed(Plan { questions, true_clocks: false, ..plan() });
        read(&mut world, FRIDGE);
        play(&mut world, &[(MEND, 10_000), (KILL, 0), (RETIRE, 40_000)]);
        for &action in actions {
            after(&mut world, action, 0);
            for _ in 0..1000 {
                world.run_for(20).unwrap();
                let values = [0, 1].map(|query| fixtures::all_rows(&mut world, query)[0].value);
                assert_eq!(values, [Some(0.0), None], "a retired depot's last value is back: {actions:?}");
            }
        }
    }
}

/// The oracle sees to it that no row waits for it for long.
#[test]
fn a_depot_whose_disk_is_too_full_to_note_its_retirement_is_let_go_and_hands_over_once_it_has_room() {
    let mut world = network();
    read(&mut world, FRIDGE);
    play(&mut world, &[(Action::FillDisk { depot: 1 }, 10_000), (RETIRE, 60_000)]);
    assert_eq!(world.shown.0.retired.len(), 1);
    after(&mut world, Action::FreeDisk { depot: 1 }, 0);
    assert_eq!(outcome(&mut world), [(1, 0), (0, 0)]);
}

#[test]
fn a_restore_leaves_a_closed_depots_readings_where_they_counted() {
    for (is_one_change, is_back) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = network();
        after(&mut world, Action::BackupRoots, 1000);
        let dump = dump(&world);
        [TRUCK, FRIDGE].into_iter().for_each(|name| drop(send(&mut world, 1, name, &dump)));
        match is_one_change {
            true => close(&mut world, 20_000),
            false => play(&mut world, &[(MOVE, 20_000), (RETIRE, 20_000)]),
        }
        is_back.then(|| after(&mut world, Action::BringBack { node: DEPOT }, 20_000));
        after(&mut world, Action::RestoreRoots, 60_000);
        come_to_rest(&mut world).unwrap();
        assert_eq!(tallies(&world), [(20, 0), (0, 0)], "{is_one_change} {is_back}");
    }
}

#[test]
fn a_reading_is_passed_on_to_a_depot_that_has_been_retired_with_its_sensor() {
    let mut world = network();
    play(&mut world, &[(CUT, 0), (MOVE, 5000)]);
    read(&mut world, TRUCK);
    play(&mut world, &[(CUT, 5000), (Action::Retire { node: NEXT }, 30_000), (MEND, 0)]);
    assert_eq!(outcome(&mut world), [(0, 0), (1, 0)]);
}

#[test]
fn what_only_an_old_image_holds_counts_though_its_depot_has_been_let_go() {
    let (mut world, swap) = (network(), Action::Swap { depot: 1 });
    play(&mut world, &[(CUT, 0), (Action::Backup { depot: 1 }, 0)]);
    read(&mut world, FRIDGE);
    play(&mut world, &[(swap, 0), (MEND, 0), (START, 30_000)]);
    close(&mut world, 30_000);
    play(&mut world, &[(swap, 0), (START, 0)]);
    assert_eq!(outcome(&mut world), [(1, 0), (0, 0)]);
}

#[test]
fn a_depot_that_is_retired_while_it_looks_back_lists_what_it_finds() {
    let look_back = Pace { slice: 24, passes: 1, before_report: 1, rest: Duration::from_secs(2) };
    let mut world = hushed(Plan { look_back, true_clocks: true, ..plan() });
    (0..600).for_each(|_| fixtures::read(&mut world, 0, fixtures::WARM, 1000));
    put_rule(&mut world, 300_000);
    (0..3).for_each(|_| fixtures::read(&mut world, 0, fixtures::WARM, 1000));
    assert!(excursion_starts(&world).is_empty());
    after(&mut world, RETIRE, 300_000);
    assert_eq!((excursion_starts(&world).len(), world.shown.0.retired.len()), (1, 1));
}

#[test]
fn a_retired_depot_whose_log_nobody_has_breaks_and_is_let_go_for_good() {
    let mut world = hushed(plan());
    read(&mut world, FRIDGE);
    play(&mut world, &[(MEND, 10_000), (KILL, 0), (RETIRE, 40_000)]);
    fixtures::wipe(&mut world, 1, true);
    after(&mut world, START, 120_000);
    come_to_rest(&mut world).unwrap();
    assert!(world.shown.0.retired[0].broke_at.is_some());
}

fn total(world: &mut World) -> f64 {
    fixtures::all_rows(world, 1).iter().filter_map(|row| row.value).sum()
}

#[test]
fn a_restore_leaves_a_retired_depot_in_the_past_that_it_had_filled_in() {
    let mut world = network();
    after(&mut world, Action::BackupRoots, 1000);
    let mut question = fixtures::count(10_000);
    question.forms.from = Some(now(&world) - 10_000);
    (0..20).for_each(|_| fixtures::read(&mut world, 0, COLD, 30_000));
    let time = world.control.time(world.now);
    fixtures::put_query(&mut world, time, question);
    play(&mut world, &[(MEND, 120_000), (RETIRE, 30_000)]);
    assert_eq!(total(&mut world), 20.0);
    after(&mut world, Action::RestoreRoots, 180_000);
    assert_eq!(total(&mut world), 20.0);
}

#[test]
fn a_query_that_is_newer_than_a_retirement_has_the_readings_that_count_later() {
    let mut world = network();
    play(&mut world, &[(CUT, 0), (RETIRE, 30_000)]);
    let time = world.control.time(world.now);
    fixtures::put_query(&mut world, time, fixtures::count(10_000));
    world.run_for(30_000).unwrap();
    read(&mut world, FRIDGE);
    after(&mut world, MEND, 60_000);
    assert_eq!(tallies(&world)[0], (1, 0));
    assert_eq!(total(&mut world), 1.0, "a newer query leaves it out");
}

#[test]
fn a_query_and_a_rule_that_come_while_a_retired_depot_is_waited_for_have_its_readings() {
    let mut world = hushed(Plan { true_clocks: false, ..plan() });
    play(&mut world, &[(CUT, 0), (RETIRE, 100)]);
    let time = world.control.time(world.now);
    fixtures::put_query(
        &mut world,
        time,
        Question { forms: Forms { from: Some(time), ..Forms::NONE }, ..fixtures::count(10_000) },
    );
    put_rule(&mut world, 5000);
    (0..3).for_each(|_| fixtures::read(&mut world, 0, fixtures::WARM, 3000));
    assert!(world.shown.0.retired.is_empty());
    after(&mut world, MEND, 60_000);
    assert_eq!((total(&mut world), excursion_starts(&world).len()), (3.0, 1));
}

/// Their hub is lost with every copy of their logs, so nobody can tell the two depots' parts of a window apart.
#[test]
fn depots_that_were_let_go_together_turn_up_with_no_break() {
    for is_brought_back in [false, true] {
        let plan = Plan { questions: [("q0".into(), fixtures::count(DAY))].into(), true_clocks: false, ..calm(1, 3) };
        let (mut world, both) = (hushed(plan), [DEPOT, NEXT]);
        (0..3).for_each(|_| fixtures::read(&mut world, 0, COLD, 3000));
        both.into_iter().for_each(|node| after(&mut world, Action::cut(node, None), 0));
        fixtures::read(&mut world, 0, COLD, 0);
        let lose = Action::HubDisk { hub: 0, fault: DiskFault::Lost };
        play(&mut world, &[(Action::Kill { node: HOME }, 0), (lose, 0), (Action::Start { node: HOME }, 0)]);
        both.into_iter().for_each(|node| after(&mut world, Action::Retire { node }, 100));
        world.run_for(60_000).unwrap();
        assert_eq!(world.shown.0.retired.len(), 2);
        is_brought_back.then(|| after(&mut world, Action::BringBack { node: DEPOT }, 0));
        after(&mut world, MEND, 60_000);
        let (cursor, rows) = (world.control.state.cursor(1), fixtures::all_rows(&mut world, 0));
        assert_eq!((cursor.readings, cursor.broke_at, rows.last().unwrap().value), (4, None, Some(4.0)));
    }
}

#[test]
fn a_newer_query_has_the_readings_of_a_retired_depot_that_turns_up_after_a_restore_while_a_hub_is_down() {
    for (hub, vault) in [0, 1].into_iter().flat_map(|hub| [(hub, None), (hub, Some(100))]) {
        let readings = turn_up_while_a_hub_is_down(hub, vault, |world| after(world, MEND, 40_000));
        assert_eq!(readings, 1.0, "a newer query leaves it out: {hub} {vault:?}");
    }
}

/// That release may have answered for it, and kept no record of that.
#[test]
fn a_stay_that_release_0_4_had_closed_counts_nothing_more() {
    let mut world = network();
    world.control.state.act_as_release_0_4();
    after(&mut world, CUT, 1000);
    read(&mut world, TRUCK);
    close(&mut world, 30_000);
    world.control.state.end_release_0_4();
    after(&mut world, MEND, 0);
    assert_eq!(outcome(&mut world), [(0, 0), (1, 0)]);
}

/// It is cut off and retired, a query is added, and it then reads. The roots are restored while a hub is down, and it turns up
/// `meanwhile`. With a `vault`, two of the three are down, and are awaited. Says how many readings the query has.
fn turn_up_while_a_hub_is_down(hub: usize, vault: Option<Millis>, meanwhile: impl FnOnce(&mut World)) -> f64 {
    let (mut world, hub) = (network_with(vault), Node::Hub(hub));
    play(&mut world, &[(CUT, 0), (RETIRE, 30_000)]);
    let time = world.control.time(world.now);
    fixtures::put_query(&mut world, time, fixtures::count(10_000));
    world.run_for(30_000).unwrap();
    read(&mut world, FRIDGE);
    let down = Vec::from_iter([hub].into_iter().chain(vault.map(|_| Node::Hub(2))));
    after(&mut world, Action::BackupRoots, 0);
    down.iter().for_each(|&node| after(&mut world, Action::Kill { node }, 0));
    after(&mut world, Action::RestoreRoots, 0);
    meanwhile(&mut world);
    let (state, is_awaited) = (&world.control.state, vault.is_some());
    assert_eq!((state.awaited_hubs().count(), state.counts_nothing()), (if is_awaited { 2 } else { 0 }, is_awaited));
    down.iter().for_each(|&node| after(&mut world, Action::Start { node }, 0));
    world.run_for(90_000).unwrap();
    assert_eq!(tallies(&world)[0], (1, 0));
    total(&mut world)
}

#[test]
fn a_newer_query_has_a_retired_depot_that_turns_up_after_an_upgrade_while_a_hub_is_down() {
    let readings = turn_up_while_a_hub_is_down(0, None, |world| {
        world.control.state.note_upgrade();
        let upgraded = world.control.state.snapshot();
        world.control.restore(world.now, &upgraded, None).unwrap();
        after(world, MEND, 40_000);
    });
    assert_eq!(readings, 1.0, "a newer query leaves it out");
}

#[test]
fn a_newer_query_has_a_retired_depot_that_had_turned_up_in_a_backup_from_after_a_restore() {
    for vault in [None, Some(100)] {
        let readings = turn_up_while_a_hub_is_down(0, vault, |world| {
            play(world, &[(MEND, 40_000), (Action::BackupRoots, 0), (Action::RestoreRoots, 20_000)]);
        });
        assert_eq!(readings, 1.0, "a newer query leaves it out: {vault:?}");
    }
}

/// An old image of a retired depot has a pending reading, which is discarded while it is away. It is brought back, and its power fails after
/// so many writes. It then starts with no uplink. Says how many readings count.
fn crash_after_a_discard(writes: usize) -> u64 {
    let mut world = network();
    world.has_own_checker = true;
    play(&mut world, &[(fixtures::BACKUP, 0), (RETIRE, 90_000), (CUT, 0), (fixtures::RESTORE, 0), (START, 5000)]);
    read(&mut world, FRIDGE);
    play(&mut world, &[(MEND, 90_000), (KILL, 30_000)]);
    assert_eq!(world.control.state.cursor(1).pending, 1);
    discard(&mut world, None);
    play(&mut world, &[(Action::BringBack { node: DEPOT }, 10_000), (START, 0)]);
    world.sites[1].disk().spared_writes = writes;
    after(&mut world, Action::Tear { depot: 1, durable: false }, 30_000);
    play(&mut world, &[(CUT, 0), (START, 60_000), (MEND, 90_000)]);
    world.control.state.cursor(1).readings
}

#[test]
fn a_discard_outlasts_a_crash_at_any_write_as_its_depot_is_brought_back() {
    assert_eq!([0, 1, 2, 3, 4, 10].map(crash_after_a_discard), [0; 6]);
}
