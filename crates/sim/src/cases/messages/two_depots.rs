//! One message that comes to both depots of a move.

use std::ops::{ControlFlow, Range};

use anyhow::{Result, ensure};
use fastrand::Rng;
use rayon::prelude::*;
use tiertrack_query::{Batch, Log, Millis, Time};

use super::super::pending::accept;
use super::broker::Queued;
use super::cases::all_at;
use super::devices::{Placing, Way};
use super::oracle::{counted_in, twins_at};
use super::scene::{DEPOTS, Scene};
use crate::action::Action;
use crate::roster::Node;

/// How many readings count, and how many twins wait, at all depots together.
pub(super) fn tally(scene: &Scene) -> (usize, usize) {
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

/// The gateway was out of reach meanwhile. What it sends once the stay is ten minutes old waits for nobody.
#[test]
fn a_request_counts_once_though_it_comes_again_an_hour_after_a_move() {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    let message = scene.send(Way::Keyed, 1, 0);
    scene
        .run_for(3000)
        .and_then(|()| scene.apply(all_at(Some((1, 0)))))
        .and_then(|()| scene.run_for(3_600_000))
        .unwrap();
    scene.send(Way::Keyed, 2, 0);
    scene.send_again(message, 60_000, 0);
    scene.run_for(620_000).and_then(|()| scene.act(Action::Kill { node: Node::Depot(0) })).unwrap();
    scene.send(Way::Keyed, 3, 0);
    scene.run_for(1000).unwrap();
    assert_eq!(tally(&scene), (3, 0));
    scene.finish().unwrap();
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
    // The old depot stops waiting for its broker after a while.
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

/// Sends a message, which the first depot gets a tick after the others. Two readings with one time would be one, whatever their stamps.
fn send_unevenly(scene: &mut Scene) {
    scene.send(Way::Untimed, 1, 0);
    scene.stalled = Some(0);
    scene.run_for(50).unwrap();
    scene.stalled = None;
    scene.run_for(150).unwrap();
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
        send_unevenly(&mut scene);
    }
    scene.off_broker = None;
    scene.run_for(30_000).and_then(|()| scene.finish()).unwrap();
    assert_eq!(tally(&scene), (100, 32));
}

/// Equal messages wait for the new depot, and one more follows just as it has taken them. It asks about those in one parcel, and about the
/// last in another. Either may be answered first.
fn fresh_one_follows_a_wait(is_stall: bool) {
    for cut_for in [0, 2000, 5000, 10_000] {
        let mut scene = sharing(false);
        *if is_stall { &mut scene.stalled } else { &mut scene.off_broker } = Some(1);
        for _ in 0..32 {
            scene.send(Way::Untimed, 1, 0);
            scene.run_for(100).unwrap();
        }
        scene.run_for(1000).and_then(|()| scene.act(Action::cut(Node::Depot(0), None))).unwrap();
        scene.apply(all_at(Some((1, 0)))).and_then(|()| scene.run_for(300)).unwrap();
        if scene.off_broker.take().is_some() {
            scene.doors.get_mut(&Node::Depot(1)).unwrap().connect(&scene.world.sites[1], scene.world.now);
        }
        scene.stalled = None;
        scene.run_for(700).unwrap();
        send_unevenly(&mut scene);
        scene.run_for(cut_for).and_then(|()| scene.finish()).unwrap();
        assert_eq!(tally(&scene).0, 33, "{cut_for}");
    }
}

#[test]
fn a_queue_leaves_its_twin_to_a_fresh_message_that_follows_it_closely() {
    fresh_one_follows_a_wait(false);
}

#[test]
fn a_message_counts_once_if_it_closely_follows_equal_ones_that_a_stall_held_back() {
    fresh_one_follows_a_wait(true);
}

/// The first depot and the second share a broker, and the devices are about to move.
fn sharing(are_brokers_far: bool) -> Scene {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    (scene.shares_untimed, scene.are_brokers_far) = (true, are_brokers_far);
    scene
}

/// A door opens and shuts so many times, with this long after each.
pub(super) fn swing(scene: &mut Scene, times: usize, rest: Millis) {
    for value in [1, 2].into_iter().cycle().take(2 * times) {
        scene.send(Way::Untimed, value, 0);
        scene.run_for(rest).unwrap();
    }
}

/// More wait than the broker sends at once.
#[test]
fn a_message_counts_once_if_either_depots_link_to_their_broker_stalls_through_a_move() {
    for (are_far, stalled) in [false, true].into_iter().flat_map(|far| [(far, 0), (far, 1)]) {
        for cut_off in [None, Some(0), Some(1)] {
            let mut scene = sharing(are_far);
            swing(&mut scene, 1, 2000);
            scene.stalled = Some(stalled);
            cut_off.into_iter().for_each(|depot| scene.act(Action::cut(Node::Depot(depot), None)).unwrap());
            swing(&mut scene, 4, 400);
            scene.apply(all_at(Some((1, 0)))).and_then(|()| scene.run_for(3000)).unwrap();
            swing(&mut scene, 4, 400);
            scene.stalled = None;
            scene.run_for(3000).and_then(|()| scene.finish()).unwrap();
            assert_eq!(tally(&scene).0, 18, "{are_far} {stalled} {cut_off:?}");
        }
    }
}

#[test]
fn nothing_waits_for_an_operator_at_a_far_broker_that_is_seldom_pinged() {
    for cut_off in [None, Some(0), Some(1)] {
        let mut scene = sharing(true);
        cut_off.into_iter().for_each(|depot| scene.act(Action::cut(Node::Depot(depot), None)).unwrap());
        swing(&mut scene, 2, 2000);
        scene.apply(all_at(Some((1, 0)))).and_then(|()| scene.run_for(3000)).unwrap();
        swing(&mut scene, 2, 2000);
        scene.finish().unwrap();
        assert_eq!(tally(&scene), (8, 0), "{cut_off:?}");
    }
}

/// It has been sent the first ones before its crash, so they must make no twins of those from after the move.
#[test]
fn the_new_depots_crash_makes_twins_of_only_the_messages_that_waited_for_it() {
    for are_far in [false, true] {
        let mut scene = sharing(are_far);
        swing(&mut scene, 5, 2000);
        scene.act(Action::Kill { node: Node::Depot(1) }).unwrap();
        swing(&mut scene, 1, 2000);
        scene.apply(all_at(Some((1, 0)))).and_then(|()| scene.run_for(3000)).unwrap();
        swing(&mut scene, 4, 2000);
        scene.finish().unwrap();
        assert_eq!(tally(&scene), (20, 2), "{are_far}");
    }
}

/// A retirement takes effect at a depot when that hears of it. This message would have counted, had it come straight there.
#[test]
fn a_message_that_is_passed_on_counts_if_it_came_before_the_new_depot_heard_of_its_sensors_retirement() {
    let mut scene = sharing(false);
    scene.off_broker = Some(0);
    scene.apply(all_at(Some((1, 0)))).and_then(|()| scene.run_for(4000)).unwrap();
    scene.act(Action::cut(Node::Depot(1), None)).unwrap();
    scene.apply(all_at(None)).and_then(|()| scene.run_for(4000)).unwrap();
    scene.send(Way::Untimed, 1, 0);
    scene.brokers[1].take_queue();
    scene.off_broker = None;
    scene.run_for(5000).and_then(|()| scene.finish()).unwrap();
    assert_eq!(tally(&scene), (1, 0));
}

/// A door moves again and again, while depots crash, are cut off, or lose their broker. All are well for `rest` between two moves.
fn door_tours(seed: u64, rest: Range<Millis>) -> Result<()> {
    let (mut scene, rng) = (sharing(seed % 2 == 1), &mut Rng::with_seed(seed));
    for _ in 0..6 {
        let [from, to] = [scene.placing().devices[0].map_or(0, |it| it.0), rng.usize(0..DEPOTS)];
        for depot in [from, to] {
            match rng.u32(0..6) {
                0 => scene.act(Action::Kill { node: Node::Depot(depot) })?,
                1 => scene.act(Action::cut(Node::Depot(depot), None))?,
                2 => scene.off_broker = Some(depot),
                3 => scene.stalled = Some(depot),
                _ => {}
            }
        }
        swing(&mut scene, rng.usize(0..3), 2000);
        scene.apply(all_at(Some((to, 0)))).and_then(|()| scene.run_for(3000))?;
        swing(&mut scene, rng.usize(0..3), 2000);
        (scene.off_broker, scene.stalled) = (None, None);
        for node in [from, to].map(Node::Depot) {
            scene.act(Action::Start { node }).and_then(|()| scene.act(Action::Mend { node }))?;
        }
        scene.run_for(rng.i64(rest.clone()))?;
        swing(&mut scene, rng.usize(0..3), 2000);
    }
    scene.finish()?;
    let (counted, sent) = (tally(&scene).0, scene.messages.len());
    ensure!(counted == sent, "{counted} count of {sent}");
    Ok(())
}

/// Where outages follow each other closely, one depot's queue is dated after the other's seems to have begun.
#[test]
fn a_doors_twins_at_a_shared_broker_have_all_counted() {
    let rest = |seed: u64| [0..3000, 90_000..100_000, 5000..15_000][seed as usize % 3].clone();
    let failure = |seed| door_tours(seed, rest(seed)).err().map(|error| format!("seed {seed}: {error:.300}"));
    let failures: Vec<_> = super::seeds("0..24").into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} fail:\n{}", failures.len(), failures.join("\n"));
}

#[test]
#[should_panic(expected = "counts too often")]
fn known_issue_a_door_can_count_twice_if_moves_and_outages_follow_closely() {
    door_tours(177, 0..3000).unwrap();
}

/// The new depot had been sent the first, a moment before it lost its broker. The old depot's clock may be that far behind.
#[test]
fn a_new_message_is_no_twin_though_an_equal_one_came_just_before_its_queue_began() {
    let mut scene = sharing(false);
    scene.run_for(3000).unwrap();
    send_unevenly(&mut scene);
    scene.off_broker = Some(1);
    scene.run_for(3000).and_then(|()| scene.apply(all_at(Some((1, 0))))).unwrap();
    scene.run_for(4000).unwrap();
    send_unevenly(&mut scene);
    scene.finish().unwrap();
}

/// One depot loses the broker, and then the other. The first comes back, and the door moves while the second is away.
#[test]
fn only_messages_that_have_counted_are_twins_if_both_depots_were_away_from_their_broker() {
    for (are_far, first) in [false, true].into_iter().flat_map(|far| [(far, 0), (far, 1)]) {
        let mut scene = sharing(are_far);
        swing(&mut scene, 2, 2000);
        scene.off_broker = Some(first);
        swing(&mut scene, 5, 2000);
        scene.act(Action::Kill { node: Node::Depot(1 - first) }).unwrap();
        swing(&mut scene, 2, 2000);
        scene.off_broker = None;
        swing(&mut scene, 1, 2000);
        scene.apply(all_at(Some((1, 0)))).and_then(|()| scene.run_for(3000)).unwrap();
        swing(&mut scene, 4, 2000);
        scene.finish().unwrap_or_else(|error| panic!("{are_far} {first}: {error}"));
        assert_eq!(tally(&scene).0, 28, "{are_far} {first}");
    }
}

/// The new depot's queue takes several parcels, and holds a stay at each of the others. The first depot restarts between any two parcels,
/// or is away for good, so that its hub answers.
#[test]
fn a_long_queue_has_as_many_twins_as_have_counted_whoever_answers() {
    for is_away in [false, true] {
        let mut scene = sharing(false);
        swing(&mut scene, 2, 700);
        scene.off_broker = Some(1);
        for depot in [2, 1] {
            swing(&mut scene, 20, 700);
            scene.run_for(1000).and_then(|()| scene.apply(all_at(Some((depot, 0))))).unwrap();
            scene.run_for(6000).unwrap();
        }
        swing(&mut scene, 40, 700);
        scene.act(Action::Kill { node: Node::Depot(0) }).unwrap();
        scene.off_broker = None;
        for _ in 0..40 {
            let node = Node::Depot(0);
            if !is_away {
                scene.act(Action::Kill { node }).and_then(|()| scene.act(Action::Start { node })).unwrap();
            }
            scene.run_for(8000).unwrap();
        }
        assert_eq!(tally(&scene), (164, 80), "{is_away}");
    }
}

/// The new depot takes a long queue just as the old one does. The old one then fails, and passes on what it had missed.
#[test]
fn no_message_counts_twice_though_more_came_before_a_queue_than_a_parcel_tells_of() {
    let mut scene = sharing(false);
    scene.off_broker = Some(1);
    swing(&mut scene, 30, 600);
    scene.act(Action::Kill { node: Node::Depot(0) }).unwrap();
    swing(&mut scene, 3, 600);
    scene.off_broker = None;
    swing(&mut scene, 4, 600);
    scene.act(Action::Start { node: Node::Depot(0) }).unwrap();
    swing(&mut scene, 12, 100);
    scene.act(Action::Kill { node: Node::Depot(0) }).unwrap();
    swing(&mut scene, 3, 600);
    scene.apply(all_at(Some((1, 0)))).and_then(|()| scene.run_for(3000)).unwrap();
    swing(&mut scene, 5, 600);
    scene.finish().unwrap();
}

/// It hands over ten a second, and answers each ping between two of them.
#[test]
fn a_message_counts_once_though_a_shared_broker_paces_a_queue_for_over_a_minute() {
    let mut scene = sharing(false);
    scene.off_broker = Some(1);
    (1..=700).for_each(|value| _ = scene.send(Way::Untimed, value, 0));
    scene.run_for(10_000).and_then(|()| scene.apply(all_at(Some((1, 0))))).unwrap();
    scene.run_for(4000).unwrap();
    let queue = scene.brokers[1].take_queue();
    scene.off_broker = None;
    for Queued { message, topic, payload, .. } in queue {
        scene.brokers[1].publish(message, topic, payload);
        scene.run_for(100).unwrap();
    }
    scene.finish().unwrap();
}

/// The new depot's lost disk had been sent the first two, and the others are new. Or it had not, and there are no others.
#[test]
fn a_new_disk_cannot_tell_where_its_queue_began_and_leaves_that_to_an_operator() {
    for was_sent_them in [true, false] {
        let mut scene = sharing(false);
        scene.off_broker = (!was_sent_them).then_some(1);
        swing(&mut scene, 1, 2000);
        scene.off_broker = Some(1);
        scene.act(Action::Wipe { depot: 1 }).and_then(|()| scene.apply(all_at(Some((1, 0))))).unwrap();
        scene.run_for(4000).unwrap();
        // The old depot hears no more from the broker.
        scene.stalled = Some(0);
        swing(&mut scene, usize::from(was_sent_them), 2000);
        scene.off_broker = None;
        scene.act(Action::Start { node: Node::Depot(1) }).and_then(|()| scene.run_for(60_000)).unwrap();
        assert_eq!(tally(&scene), (2, 2), "{was_sent_them}");
    }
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
fn twins_whose_sensor_has_left_are_said_to_be_accepted_though_they_have_yet_to_be_passed_on() {
    let mut scene = door_moves(false, Some(1), None);
    scene.apply(all_at(Some((0, 0)))).and_then(|()| scene.run_for(30_000)).unwrap();
    assert_eq!(accept(&mut scene.world).settled, 4);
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

/// The old depot has just taken a queue of 80, all of which the new one had been sent before its own queue began.
#[test]
#[should_panic(expected = "new messages wait as twins")]
fn known_issue_new_messages_wait_as_twins_after_a_long_queue_at_the_old_depot() {
    let mut scene = sharing(false);
    scene.off_broker = Some(0);
    swing(&mut scene, 40, 700);
    scene.off_broker = Some(1);
    scene.run_for(5000).and_then(|()| scene.apply(all_at(Some((1, 0))))).and_then(|()| scene.run_for(4000)).unwrap();
    swing(&mut scene, 2, 700);
    scene.come_to_rest().unwrap();
    assert_eq!(tally(&scene), (84, 0), "new messages wait as twins");
}

/// The door shuts before its move, and a shared broker holds that back from the new depot. Or each depot has its own broker, and the door
/// shuts again after the move. Every node has the same log in both.
#[test]
fn a_message_that_a_shared_broker_holds_back_through_answered_pings_cannot_be_told_from_a_new_one() {
    let [held_back, new] = [true, false].map(|is_shared| {
        let mut scene = sharing(false);
        scene.shares_untimed = is_shared;
        scene.send(Way::Untimed, 1, 0);
        let queue = scene.brokers[1].take_queue();
        scene.run_for(5000).and_then(|()| scene.apply(all_at(Some((1, 0))))).unwrap();
        scene.run_for(5000).unwrap();
        queue.into_iter().for_each(|it| scene.brokers[1].publish(it.message, it.topic, it.payload));
        if !is_shared {
            scene.send(Way::Untimed, 1, 0);
        }
        scene.come_to_rest().unwrap();
        assert_eq!(tally(&scene), (2, 0));
        let mut batches = Vec::new();
        for site in &scene.world.sites {
            let mut keep = |_, batch: &Batch| {
                batches.push(batch.clone());
                ControlFlow::Continue(())
            };
            site.log().batches(-1, Time::MAX, &mut keep).unwrap();
        }
        batches
    });
    assert_eq!(held_back, new);
}

/// The old depot is away from its broker for both moves, and is back within the time that it gives that after the second.
#[test]
fn a_queue_is_waited_for_afresh_at_each_move() {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    scene.off_broker = Some(0);
    for (way, rest) in [(Way::Timed, 15_000), (Way::Untimed, 10_000)] {
        swing(&mut scene, 1, 500);
        if way == Way::Untimed {
            scene.send(Way::Changes, 1, scene.now());
            scene.change(|it| it.devices[Way::Changes as usize] = Some((1, 0))).unwrap();
        }
        scene.change(|it| it.devices[way as usize] = Some((1, 0))).and_then(|()| scene.run_for(rest)).unwrap();
    }
    scene.finish().unwrap();
    assert_eq!(tally(&scene), (5, 0));
    assert_eq!(counted_in(&scene.world, 0, scene.world.sites[0].log()).unwrap().len(), 1, "it was passed on");
}

/// A door opens and shuts before its move and after it. The old depot is away from its broker until so long after the move.
fn queue_comes_after_the_release(is_shared: bool, away_for: Millis) {
    let mut scene = sharing(false);
    (scene.shares_untimed, scene.off_broker) = (is_shared, Some(0));
    swing(&mut scene, 1, 2000);
    scene.apply(all_at(Some((1, 0)))).and_then(|()| scene.run_for(5000)).unwrap();
    swing(&mut scene, 1, 2000);
    scene.run_for(away_for).and_then(|()| scene.come_to_rest()).unwrap();
    if !is_shared {
        accept(&mut scene.world);
    }
    scene.finish().unwrap();
    assert_eq!(tally(&scene).0, 4, "a queue is rejected");
}

#[test]
fn a_queue_without_times_is_passed_on_though_it_comes_after_the_release() {
    [true, false].into_iter().for_each(|is_shared| queue_comes_after_the_release(is_shared, 60_000));
}

/// The new depot no longer takes the old one's word for it.
#[test]
fn a_queue_without_times_waits_for_an_operator_ten_minutes_after_a_move() {
    queue_comes_after_the_release(false, 660_000);
}
