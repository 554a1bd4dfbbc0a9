//! Plans in which the roots go back past changes of the fleet. The first sensor starts as a thermometer.

use tiertrack_protocol::history::History;
use tiertrack_root::{Change, Command, Outcome};

use super::fixtures;
use crate::action::Action;
use crate::control::VaultFault;
use crate::rewinds::Step::{ApplyAgain, Backup, Column, Fault, Hush, Move, Relabel, RelabelDepot, Restore, StartAnew};
use crate::rewinds::{Rewinds, Step, run_seed, run_seed_with_columns};
use crate::roster::{Node, REGIONS};
use crate::world::World;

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

#[test]
fn roots_that_start_anew_after_a_relabel_count_what_was_logged_under_both_labels() {
    play(&[relabel(1), StartAnew]).come_to_rest().unwrap();
    play(&[relabel(1), relabel(0), StartAnew]).come_to_rest().unwrap();
}

#[test]
fn no_backup_is_of_a_state_that_the_vault_goes_on_to_replace() {
    let [down, well] = [VaultFault::Down, VaultFault::Well].map(|fault| Fault(Action::SetVault { fault }));
    let mut rewinds = Rewinds::with_vault(0, false, Some(20)).unwrap();
    for step in [down, StartAnew, Backup, well, relabel(1), down, relabel(0), Restore(0), well] {
        rewinds.after(step, 8000).unwrap();
    }
    rewinds.come_to_rest().unwrap();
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

/// Its catch-up takes several steps. The second region has another depot, and the third has none.
#[test]
fn no_window_settles_without_a_sensor_that_restored_roots_took_back_while_its_depot_catches_up() {
    for region in [1, 2] {
        let mut rewinds = play(&[Backup, RelabelDepot { depot: 0, region }]);
        for _ in 0..900 {
            rewinds.world.run_for(9000).and_then(|()| rewinds.run_for(1000)).unwrap();
        }
        rewinds.after(Fault(Action::Kill { node: Node::Depot(0) }), 0).unwrap();
        rewinds.after(Restore(0), 90_000).unwrap();
        let covered_to = |rewinds: &Rewinds| rewinds.world.control.state.cursor(0).time;
        let backup = covered_to(&rewinds);
        rewinds.after(Fault(Action::Start { node: Node::Depot(0) }), 0).unwrap();
        while covered_to(&rewinds) == backup {
            rewinds.run_for(50).unwrap();
        }
        let (from, answers) = (covered_to(&rewinds), rewinds.answers().unwrap().answers);
        let rows = answers.into_iter().find(|it| it.query == "windows").unwrap().rows;
        let owed = rows.iter().filter(|row| (Some(from)..Some(backup + 8_000_000)).contains(&row.window));
        let owed = Vec::from_iter(owed.filter(|row| row.group["region"] == REGIONS[region]));
        let kinds = &rewinds.fleet.sensors;
        let is_fed = |kind: &String| kinds.iter().any(|it| it.depot == "d0" && it.labels[0] == *kind);
        assert!(!owed.is_empty(), "it has caught up in one step");
        let wrong = owed.iter().find(|row| is_fed(&row.group["kind"]) && (row.settled || row.covered_to != Some(from)));
        assert!(wrong.is_none(), "{wrong:?}");
    }
}

#[test]
fn an_open_window_keeps_a_relabelled_sensors_readings_if_a_column_came_back_while_its_depot_was_off() {
    let (off, toggle) = (Fault(Action::Kill { node: Node::Depot(0) }), Step::ToggleColumn);
    play(&[toggle, off, Relabel { sensor: 1, kind: 0 }, toggle, toggle, Backup, Restore(0)]).come_to_rest().unwrap();
}

const DAIRY: Step = Column(Some("dairy"));
const VACCINES: Step = Column(Some("vaccines"));

#[test]
fn after_a_restore_readings_keep_the_text_of_a_column_that_was_dropped_and_added_again() {
    play(&[DAIRY, Backup, Column(None), VACCINES, Restore(0)]).come_to_rest().unwrap();
    play(&[DAIRY, Backup, Column(None), VACCINES, Column(None), DAIRY, Restore(0)]).come_to_rest().unwrap();
}

#[test]
fn a_depot_that_is_cut_off_counts_its_readings_under_the_text_that_a_column_had_before_it_was_dropped() {
    let cut = Fault(Action::cut(Node::Depot(0), None));
    play(&[DAIRY, cut, Column(None), VACCINES]).come_to_rest().unwrap();
}

/// The backup has the sensors without the column, and the depots have had them with each text. A depot that is away keeps its
/// old hub's part of each row standing, so whatever its neighbour fails to take out of that counts twice.
#[test]
fn restored_roots_may_be_given_a_column_with_its_later_texts_before_the_hubs_are_back() {
    let [first, second] = HUBS.map(|node| Fault(Action::Kill { node }));
    let away = Fault(Action::Kill { node: Node::Depot(1) });
    let back = HUBS.map(|node| Fault(Action::Start { node }));
    play(&[Backup, DAIRY, VACCINES, away, first, second, Restore(0), VACCINES, back[0], back[1]])
        .come_to_rest()
        .unwrap();
}

#[test]
fn a_depot_that_is_cut_off_keeps_its_texts_though_restored_roots_fill_the_column_otherwise() {
    let cut = Fault(Action::cut(Node::Depot(0), None));
    play(&[Backup, DAIRY, cut, Restore(0), VACCINES]).come_to_rest().unwrap();
    play(&[Backup, DAIRY, cut, Restore(0), VACCINES, relabel(1)]).come_to_rest().unwrap();
}

/// It is added long after the restore, when the roots take no other offers.
#[test]
fn readings_keep_the_text_of_a_column_that_two_sets_of_roots_filled_differently() {
    let mut rewinds = play(&[Backup, DAIRY, Backup]);
    rewinds.after(Restore(1), 400_000).unwrap();
    [VACCINES, Restore(0)].into_iter().for_each(|step| rewinds.after(step, 25_000).unwrap());
    rewinds.come_to_rest().unwrap();
}

/// The column is added between the roots' taking back two numbers of one name, and the depot's hearing of that.
#[test]
fn sensors_that_are_taken_back_keep_their_texts_in_a_column_that_the_roots_are_yet_to_be_given() {
    run_seed_with_columns(1224).unwrap();
}

/// Whether the first sensor is in `latest`, and what `silent` says of it.
fn first_sensor(rewinds: &mut Rewinds) -> (bool, Option<Option<i64>>) {
    let answers = rewinds.answers().unwrap();
    let rows = &answers.answers.iter().find(|it| it.query == "count").unwrap().rows;
    let is_in_latest = rows.iter().any(|row| &*row.group["sensor"] == "s0-0" && row.value == Some(1.0));
    (is_in_latest, answers.sources[0].silent.get("s0-0").copied())
}

#[test]
fn a_restore_leaves_a_quiet_sensor_as_it_was_in_both_latest_and_silent() {
    for change in [Backup, relabel(1), Move { sensor: 0, depot: 1 }] {
        for steps in [[Hush(Some(0)), Backup, change], [Backup, change, Hush(Some(0))]] {
            let mut rewinds = play(&steps);
            let before = first_sensor(&mut rewinds);
            rewinds.after(Restore(0), 25_000).unwrap();
            assert_eq!(first_sensor(&mut rewinds), before);
            rewinds.after(Hush(None), 0).and_then(|()| rewinds.come_to_rest()).unwrap();
        }
    }
}

fn awaited(rewinds: &Rewinds) -> Vec<(&str, bool)> {
    rewinds.world.control.state.awaited_hubs().collect()
}

fn held(rewinds: &Rewinds) -> Vec<u32> {
    (0..3).filter(|&depot| rewinds.world.control.state.is_held(depot)).collect()
}

fn give_up(rewinds: &mut Rewinds) {
    let world = &mut rewinds.world;
    world.control.give_up(world.now, &HUBS);
    world.histories.may_be_lost = true;
    rewinds.run_for(1000).unwrap();
}

fn administer(Rewinds { world, .. }: &mut Rewinds, change: Change) {
    let time = world.control.time(world.now);
    world.control.administer(world.now, Command::Admin { who: "operator".into(), time, change }, None);
}

/// Restores the last backup at a root that has no history.
fn restore_on_a_new_machine(rewinds: &mut Rewinds) {
    (rewinds.world.control.next_file, rewinds.world.histories.may_be_lost) = (Some(History::default()), true);
    rewinds.after(Restore(0), 40_000).unwrap();
}

fn stale(rewinds: &mut Rewinds) -> Vec<bool> {
    rewinds.answers().unwrap().sources.iter().map(|source| source.stale).collect()
}

#[test]
fn an_epoch_counts_at_once_whichever_nodes_are_away_and_gives_no_answer_until_it_is_accepted() {
    let away = [Fault(Action::Kill { node: HUBS[1] }), Fault(Action::cut(Node::Depot(1), None))];
    let mut rewinds = play(&[Backup, relabel(1), away[0], away[1]]);
    let version = rewinds.answers().unwrap().version;
    rewinds.world.histories.has_no_operator = true;
    rewinds.after(Restore(0), 30_000).unwrap();
    assert!(rewinds.world.control.state.withholds_answers() && rewinds.answers().unwrap().version > version);
    assert_eq!(stale(&mut rewinds), [false, true, false]);
    rewinds.after(Fault(Action::Heal), 60_000).unwrap();
    assert!(rewinds.world.control.state.withholds_answers());
    administer(&mut rewinds, Change::CallItARestore);
    rewinds.run_for(1000).unwrap();
    assert!(!rewinds.world.control.state.withholds_answers());
    rewinds.world.histories.has_no_operator = false;
    rewinds.come_to_rest().unwrap();
}

#[test]
fn hubs_that_have_more_bar_changes_until_the_roots_are_restored_with_their_history() {
    let mut rewinds = play(&[Backup, relabel(1)]);
    administer(&mut rewinds, Change::RevokeCertificate { serial: 77 });
    rewinds.run_for(15_000).unwrap();
    let kept = rewinds.world.histories.at_hubs[&0].clone();
    (rewinds.world.control.next_file, rewinds.world.histories.may_be_lost) = (Some(History::default()), true);
    rewinds.after(Restore(0), 0).and_then(|()| rewinds.world.run_for(40_000)).unwrap();
    assert_eq!((awaited(&rewinds), held(&rewinds)), (vec![("h0", true), ("h1", true)], vec![0]));
    assert!(rewinds.world.control.state.is_revoked(77) && rewinds.world.histories.at_hubs[&0] == kept);
    let change = Command::Admin { who: "operator".into(), time: 0, change: Change::DeleteQuery { name: "top".into() } };
    assert!(matches!(rewinds.world.control.state.duplicate().apply(change).outcome, Outcome::Awaiting(_)));

    rewinds.world.control.next_file = Some(kept);
    rewinds.after(Restore(0), 0).and_then(|()| rewinds.come_to_rest()).unwrap();
    assert_eq!(rewinds.world.control.state.catalog().fleet_version, 1);
}

/// A hub joins while the only other is down, and alone hears of that and of a revocation. The roots are then restored without their history.
fn with_a_hub_that_is_newer_than_the_roots() -> World {
    let mut world = fixtures::running(fixtures::plan());
    fixtures::play(
        &mut world,
        &[(Action::BackupRoots, 0), (Action::Kill { node: HUBS[0] }, 0), (Action::AddHub, 15_000)],
    );
    let change = Change::RevokeCertificate { serial: 77 };
    world.control.administer(world.now, Command::Admin { who: "operator".into(), time: 0, change }, None);
    world.run_for(15_000).unwrap();
    (world.control.next_file, world.histories.may_be_lost, world.has_own_checker) =
        (Some(History::default()), true, true);
    fixtures::play(&mut world, &[(Action::RestoreRoots, 0), (Action::Heal, 30_000)]);
    world.check_hubs_with_more_are_named().unwrap();
    assert!(world.control.state.awaited_hubs().eq([("h1", true)]) && world.control.state.is_revoked(77));
    assert!(!world.control.takes_changes());
    world
}

#[test]
fn a_hub_that_only_a_lost_change_added_is_named_until_the_roots_have_its_history() {
    let mut world = with_a_hub_that_is_newer_than_the_roots();
    world.control.next_file = Some(world.histories.at_hubs[&1].clone());
    fixtures::play(&mut world, &[(Action::RestoreRoots, 60_000)]);
    // The other has the first epoch's own entry for the revocation.
    assert!(world.control.state.awaited_hubs().eq([("h0", true)]));
    fixtures::give_up_on(&mut world, HUBS[0], 10_000);
    assert!(world.control.takes_changes() && world.control.state.catalog().hubs.len() == 2);
    assert!(world.histories.at_hubs.values().all(|it| it.head() == world.control.state.history().head()));
}

#[test]
fn such_a_hub_is_given_up_once_and_can_then_be_added_again() {
    let mut world = with_a_hub_that_is_newer_than_the_roots();
    fixtures::give_up_on(&mut world, HUBS[1], 60_000);
    assert!(world.control.takes_changes());
    let (time, change) = (world.control.time(world.now), Change::ApplyFleet(world.oracle.roster.fleet().into()));
    world.control.administer(world.now, Command::Admin { who: "operator".into(), time, change }, None);
    world.run_for(60_000).unwrap();
    assert!(world.control.takes_changes());
    assert_eq!(world.histories.at_hubs[&1].head(), world.control.state.history().head());
}

/// The two fleets have one version, and their sensors the same names and numbers.
#[test]
fn a_relabel_after_a_restore_is_not_taken_for_another_that_was_given_up_on() {
    let [first, second] = HUBS.map(|node| Fault(Action::Kill { node }));
    let mut rewinds = play(&[Backup, relabel(1), first, second]);
    restore_on_a_new_machine(&mut rewinds);
    give_up(&mut rewinds);
    let covered = rewinds.world.control.state.cursor(0);
    [Hush(Some(0)), relabel(2), Fault(Action::Heal)].into_iter().for_each(|step| rewinds.after(step, 100_000).unwrap());
    assert_eq!((held(&rewinds), rewinds.world.control.state.cursor(0)), (vec![0], covered));
    assert_eq!(stale(&mut rewinds), [true, false, false]);
    let own = rewinds.world.control.state.history().head();
    assert!(rewinds.world.histories.at_hubs.values().all(|history| history.head() == own));
}

/// The change that is lost touched no sensor. Its version then goes to a relabel.
#[test]
fn a_depot_whose_sensors_a_lost_change_left_alone_carries_on() {
    let mut rewinds = play(&[Backup, Step::ToggleColumn]);
    restore_on_a_new_machine(&mut rewinds);
    give_up(&mut rewinds);
    rewinds.after(relabel(1), 40_000).and_then(|()| rewinds.come_to_rest()).unwrap();
}

fn with_a_vault(steps: &[Step]) -> Rewinds {
    let mut rewinds = Rewinds::with_vault(0, false, Some(100)).unwrap();
    rewinds.world.histories.has_no_operator = true;
    steps.iter().for_each(|&step| rewinds.after(step, 25_000).unwrap());
    rewinds
}

#[test]
fn a_whole_vault_answers_within_30_s_of_over_half_the_hubs_however_long_they_were_away_and_awaits_no_depot() {
    for away in [0, 7000, 100_000, 1_000_000] {
        let gone = [HUBS[1], Node::Depot(1)].map(|node| Fault(Action::Kill { node }));
        let mut rewinds = with_a_vault(&[Backup, relabel(1), gone[0], gone[1], Restore(0)]);
        rewinds.run_for(away).unwrap();
        assert_eq!(awaited(&rewinds), [("h1", false)]);
        rewinds.after(Fault(Action::Start { node: HUBS[1] }), 30_000).unwrap();
        assert!(!rewinds.world.control.state.withholds_answers(), "{away}");
        assert_eq!(stale(&mut rewinds), [false, true, false]);
        rewinds.come_to_rest().unwrap();
    }
}

/// The roots have no file, and the one hub that heard of the gap is away and is given up.
#[test]
fn a_gap_that_only_a_late_hub_knows_of_begins_an_epoch_when_that_links() {
    let (fail, [first, second]) =
        (Action::SetVault { fault: VaultFault::Down }, HUBS.map(|node| Action::Kill { node }));
    let mut rewinds = with_a_vault(&[Backup, Fault(first), Fault(fail), Fault(second)]);
    rewinds.world.set_vault(VaultFault::Well);
    restore_on_a_new_machine(&mut rewinds);
    rewinds.world.histories.forget_answers();
    rewinds.world.control.give_up(rewinds.world.now, &HUBS[1..]);
    rewinds.after(Fault(Action::Start { node: HUBS[0] }), 60_000).unwrap();
    assert!(!rewinds.world.control.state.withholds_answers());
    rewinds.after(Fault(Action::Start { node: HUBS[1] }), 30_000).unwrap();
    assert!(rewinds.world.control.state.awaits_an_operator());
    give_up(&mut rewinds);
    rewinds.come_to_rest().unwrap();
}

#[test]
fn random_restores_and_changes_of_columns_count_every_reading_under_its_own_texts() {
    (0..60).for_each(|seed| run_seed_with_columns(seed).unwrap_or_else(|e| panic!("{seed}: {e:#}")));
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
    rewinds.come_to_rest().unwrap();
}
