//! A command's cost follows what it changes. Each story is told in two fleets, and its counted work must be the same in both.

mod rig;

use tiertrack_protocol::message::{HubReport, HubToRoot};
use tiertrack_protocol::{Split, Tuning};
use tiertrack_query::work;

use self::rig::Rig;
use crate::LinkEvent;

/// The first four hubs have 20 depots each. The fifth has 400, and then ten times as many. `story` returns the work that matters.
#[track_caller]
fn assert_same_work(tuning: Tuning, story: impl Fn(&mut Rig) -> Vec<usize>) {
    let [small, large] = [400, 4000].map(|size| {
        let mut rig = Rig::running(&[20, 20, 20, 20, size], tuning);
        let work = story(&mut rig);
        rig.state.assert_invariants();
        work
    });
    assert_eq!(small, large);
}

/// Routine reviews are left out, since they grow with a fleet until they reach their bound.
fn without_allowances() -> Tuning {
    Tuning { split: Split::Exact, ..Tuning::default() }
}

#[test]
fn a_report_a_tick_and_a_snapshot_cost_the_same_in_any_fleet() {
    assert_same_work(without_allowances(), |rig| {
        let version = rig.state.version();
        let report = (rig.report(0, 0..20), rig.work).1;
        assert!(report > 0 && rig.state.depots_changed_since(version).unwrap().eq(0..20));
        let tick = (rig.tick(), rig.work).1;
        drop((rig.state.capture(), rig.state.digest()));
        vec![report, tick, work::take()]
    });
}

#[test]
fn a_hubs_death_and_return_cost_the_same_in_any_fleet() {
    assert_same_work(without_allowances(), |rig| {
        let death = (rig.happen(2, LinkEvent::Silent), rig.work).1;
        assert_eq!(rig.placed_at(3, 40..60), 20);
        let steps: [fn(&mut Rig); 4] = [
            |rig| rig.tick(),
            |rig| rig.adopt(3, 40..60),
            |rig| rig.tick(),
            |rig| rig.say(2, HubToRoot::Hello { run: 2, seeking: None }),
        ];
        steps.iter().map(|step| (step(rig), rig.work).1).chain([death]).collect()
    });
}

#[test]
fn leaving_a_cohort_costs_the_same_whatever_its_size() {
    assert_same_work(Tuning::default(), |rig| {
        let report = HubReport { parked: vec![(80, Default::default())], ..rig.next_report(4, 80..81) };
        let message = HubToRoot::Report(report);
        rig.happen(
            4,
            LinkEvent::Heard { message, steps: Vec::new(), cost: 0, transit: Default::default(), is_timely: false },
        );
        let parking = rig.work;
        assert_eq!(rig.state.hub_of(80), None);
        rig.happen(4, LinkEvent::Silent);
        rig.adopt(0, 81..90);
        let adoption = rig.work;
        assert_eq!(rig.state.hub_of(81), Some(0));
        vec![parking, adoption]
    });
}

#[test]
fn depots_that_stay_with_a_dead_hub_cost_a_tick_nothing() {
    assert_same_work(without_allowances(), |rig| {
        // With no standby links at all, the bounded round of sending them configs is left out too.
        (0..5).for_each(|hub| rig.state.placement.forget_hub(hub));
        rig.happen(4, LinkEvent::Closed);
        (0..4).for_each(|_| rig.tick());
        assert!(rig.state.hubs[4].is_down());
        vec![rig.work]
    });
}

#[test]
fn a_reader_that_is_far_behind_is_told_to_read_every_depot() {
    let mut rig = Rig::running(&[20, 20, 20], Tuning::default());
    let version = rig.state.version();
    (0..7).for_each(|_| rig.report(0, 0..20));
    assert!(rig.state.depots_changed_since(version).is_none());
    let restored = crate::State::restore(&rig.state.snapshot()).unwrap();
    assert_eq!(restored.depots_changed_since(version).map(Iterator::count), Some(60));
    assert_eq!(restored.digest()(), rig.state.digest()());
}

#[test]
fn a_dead_hubs_depots_are_all_placed_at_once_and_spread_over_their_standbys() {
    let mut rig = Rig::running(&[4000, 20, 20], Tuning::default());
    rig.happen(0, LinkEvent::Silent);
    let placed = [1, 2].map(|hub| rig.placed_at(hub, 0..4000));
    assert!(placed[0] + placed[1] == 4000 && placed[0].abs_diff(placed[1]) <= 128, "{placed:?}");
}

#[test]
fn depots_that_come_back_in_a_crowd_are_left_longer_to_reach_their_own_hub_than_one_that_comes_alone() {
    let seconds_until_placed = |count| {
        let mut rig = Rig::running(&[40, 20, 20], Tuning::default());
        (0..60).for_each(|_| rig.tick());
        rig.report(0, count..40);
        rig.announce(1, 0..count, 1, true);
        (1..).find(|_| (rig.tick(), rig.placed_at(1, 0..count) > 0).1).unwrap() / 2
    };
    assert_eq!([1, 40].map(seconds_until_placed), [4, 12]);
}

#[test]
fn a_hub_that_stalls_while_its_depots_are_coming_back_keeps_them_for_a_while() {
    let mut rig = Rig::running(&[40, 20, 20], Tuning::default());
    (0..60).for_each(|_| rig.tick());
    rig.report(0, 0..0);
    rig.tick();
    rig.happen(0, LinkEvent::Silent);
    assert_eq!((1..100).find(|_| (rig.tick(), rig.placed_at(1, 0..40) > 0).1), Some(24));
}
