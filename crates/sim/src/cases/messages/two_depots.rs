//! One message that comes to both depots of a move.

use super::super::pending::accept;
use super::cases::all_at;
use super::devices::{Placing, Way};
use super::oracle::{counted_in, twins_at};
use super::scene::{DEPOTS, Scene};
use crate::action::Action;
use crate::roster::Node;

/// How many readings count, and how many twins wait, at all depots together.
fn tally(scene: &Scene) -> (usize, usize) {
    let counted = |depot: usize| counted_in(&scene.world, depot, scene.world.sites[depot].log()).unwrap().len();
    ((0..DEPOTS).map(counted).sum(), (0..DEPOTS).map(|depot| twins_at(&scene.world, depot).unwrap().len()).sum())
}

/// The second depot is cut off from before the devices come until they have gone `on` to each of these. In each stay, each sends a new
/// message, and again all that it has sent.
#[test]
fn a_repeat_that_was_kept_counts_once_wherever_its_sensor_has_gone_since_and_a_new_message_counts_for_its_own_owner() {
    for on in [&[][..], &[2], &[0], &[0, 1], &[0, 1, 0], &[2, 1, 2, 0]] {
        let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
        scene.act(Action::cut(Node::Depot(1), None)).unwrap();
        for (owner, &depot) in (1..).zip([1].iter().chain(on)) {
            send_new_and_old(&mut scene, owner);
            scene.apply(all_at(Some((depot, owner)))).and_then(|()| scene.run_for(4000)).unwrap();
        }
        send_new_and_old(&mut scene, 9);
        scene.finish().unwrap_or_else(|error| panic!("{on:?}: {error}"));
        assert_eq!(tally(&scene), (scene.messages.len(), 0), "{on:?}");
    }
}

fn send_new_and_old(scene: &mut Scene, value: usize) {
    let now = scene.now();
    (0..scene.messages.len()).for_each(|message| scene.send_again(message, 0, now + 1 + message as i64));
    [Way::Keyed, Way::Frames].into_iter().for_each(|way| _ = scene.send(way, value as i64, now));
    scene.run_for(4000).unwrap();
}

/// A door opens and shuts twice before it moves from the first depot to the second, and twice after. Meanwhile one of the two cannot reach
/// its broker, and one may be cut off.
fn door_moves(is_shared: bool, off_broker: Option<usize>, cut_off: Option<usize>) -> Scene {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    (scene.shares_untimed, scene.off_broker) = (is_shared, off_broker);
    cut_off.into_iter().for_each(|depot| scene.act(Action::cut(Node::Depot(depot), None)).unwrap());
    for depot in [1, 1] {
        for value in [1, 2, 1, 2] {
            scene.run_for(3000).unwrap();
            scene.send(Way::Untimed, value, 0);
        }
        scene.run_for(3000).and_then(|()| scene.apply(all_at(Some((depot, 0))))).unwrap();
    }
    // The old depot stops waiting for its broker after a while, and then rejects what that has.
    scene.off_broker.take_if(|it| *it == 0);
    // What the old depot passes on may come before the new one has its queue.
    scene.act(Action::Mend { node: Node::Depot(0) }).and_then(|()| scene.run_for(20_000)).unwrap();
    scene.finish().unwrap_or_else(|error| panic!("{off_broker:?} {cut_off:?}: {error}"));
    scene
}

#[test]
fn a_message_without_a_time_that_waits_for_either_depot_of_a_move_counts_once() {
    for (off_broker, cut_off) in [0, 1].into_iter().flat_map(|off| [None, Some(0), Some(1)].map(|cut| (off, cut))) {
        let (counted, twins) = tally(&door_moves(true, Some(off_broker), cut_off));
        assert!(counted == 8 && twins <= 8, "{off_broker} {cut_off:?}: {counted} count, and {twins} wait");
    }
}

#[test]
fn nothing_waits_for_an_operator_if_both_were_at_their_brokers() {
    for (is_shared, cut_off) in [true, false].into_iter().flat_map(|it| [None, Some(0), Some(1)].map(|cut| (it, cut))) {
        assert_eq!(tally(&door_moves(is_shared, None, cut_off)), (8, 0), "{is_shared} {cut_off:?}");
    }
}

/// The first depot is cut off, and takes each. It passes them on to the third, which has to ask the second.
#[test]
fn a_message_that_waited_for_a_depot_which_its_sensor_has_left_again_counts_once() {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    scene.shares_untimed = true;
    scene.act(Action::cut(Node::Depot(0), None)).and_then(|()| scene.apply(all_at(Some((1, 0))))).unwrap();
    scene.run_for(5000).unwrap();
    scene.off_broker = Some(1);
    for value in 1..=3 {
        scene.run_for(1000).unwrap();
        scene.send(Way::Untimed, value, 0);
    }
    scene.run_for(3000).unwrap();
    scene.off_broker = None;
    scene.run_for(5000).and_then(|()| scene.apply(all_at(Some((2, 0))))).unwrap();
    scene.finish().unwrap();
    assert_eq!(tally(&scene), (3, 3));
}

/// The second depot has readings of one sensor pending under two numbers, and another sensor's between them.
#[test]
fn a_hub_that_answers_for_a_depot_finds_the_readings_of_a_sensor_that_has_come_back() {
    let mut scene = Scene::new(0, all_at(Some((1, 0)))).unwrap();
    (scene.is_shared, scene.shares_untimed) = (true, true);
    scene.act(Action::cut(Node::Depot(1), None)).and_then(|()| scene.apply(all_at(Some((0, 0))))).unwrap();
    scene.run_for(5000).unwrap();
    let time = scene.now();
    [Way::Timed, Way::Untimed].into_iter().for_each(|way| _ = scene.send(way, 1, time));
    scene.run_for(10_000).and_then(|()| scene.act(Action::cut(Node::Depot(0), None))).unwrap();
    scene.apply(all_at(Some((1, 0)))).and_then(|()| scene.act(Action::Mend { node: Node::Depot(1) })).unwrap();
    scene.run_for(30_000).unwrap();
    scene.send(Way::Timed, 2, time + 1);
    scene.run_for(30_000).unwrap();
    assert_eq!(accept(&mut scene.world).settled, 3);
    assert_eq!(counted_in(&scene.world, 1, scene.world.sites[1].log()).unwrap().len(), 1);
}

/// The old depot is cut off, and loses its broker for a while. It passes on its queue first, which must leave the others their twins.
#[test]
fn a_stream_of_equal_messages_counts_once_though_some_waited_for_the_old_depot() {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    scene.shares_untimed = true;
    scene.act(Action::cut(Node::Depot(0), None)).and_then(|()| scene.apply(all_at(Some((1, 0))))).unwrap();
    scene.run_for(5000).unwrap();
    for no in 0..100 {
        scene.off_broker = (no >= 68).then_some(0);
        scene.send(Way::Untimed, 1, 0);
        scene.run_for(200).unwrap();
    }
    scene.off_broker = None;
    scene.run_for(30_000).and_then(|()| scene.finish()).unwrap();
    assert_eq!(tally(&scene), (100, 32));
}

#[test]
#[should_panic(expected = "a message counts too often")]
fn known_issue_a_message_counts_at_both_depots_if_a_link_to_their_broker_stalls_through_a_move() {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    (scene.shares_untimed, scene.stalled) = (true, Some(1));
    scene.send(Way::Untimed, 1, 0);
    scene.run_for(3000).and_then(|()| scene.apply(all_at(Some((1, 0))))).unwrap();
    scene.run_for(4000).and_then(|()| scene.finish()).unwrap();
}

/// Its sensor has left and come back, so the first depot is asked about it again once it is accepted.
#[test]
fn a_twin_that_is_accepted_after_another_move_counts() {
    let mut scene = door_moves(false, Some(1), None);
    scene.apply(all_at(Some((0, 0)))).and_then(|()| scene.run_for(30_000)).unwrap();
    scene.apply(all_at(Some((1, 0)))).and_then(|()| scene.run_for(30_000)).unwrap();
    accept(&mut scene.world);
    scene.finish().unwrap();
    assert_eq!(tally(&scene), (8, 0));
}

#[test]
fn equal_messages_at_a_broker_of_its_own_count_once_an_operator_accepts_them() {
    let mut scene = door_moves(false, Some(1), None);
    assert_eq!(tally(&scene), (4, 4));
    assert_eq!(accept(&mut scene.world).settled, 4);
    scene.finish().unwrap();
    assert_eq!(tally(&scene), (8, 0));
}

/// The old depot is cut off, so it dates each too, and reads it by its old mapping. It passes them on newest first, in several parcels.
#[test]
fn a_steady_stream_of_equal_messages_that_both_depots_take_counts_once() {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    scene.shares_untimed = true;
    scene.act(Action::cut(Node::Depot(0), None)).unwrap();
    for no in 0..200 {
        scene.send(Way::Untimed, 1, 0);
        if no == 50 { scene.apply(Placing { mappings: 1, ..all_at(Some((1, 0))) }) } else { scene.run_for(150) }
            .unwrap();
    }
    scene.finish().unwrap();
    assert_eq!(tally(&scene), (200, 0));
}
