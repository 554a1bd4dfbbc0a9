//! Two messages that two depots date at one moment, each from a broker or a gateway of its own.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use fastrand::Rng;
use rayon::prelude::*;

use super::super::pending::accept_at;
use super::cases::all_at;
use super::devices::Way;
use super::oracle::counted_in;
use super::scene::{DEPOTS, Scene};
use super::two_depots::{swing, tally};
use crate::action::Action;
use crate::roster::Node;

/// The devices have left the first depot, which is cut off, for the third.
fn left_unawares() -> Scene {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    scene.act(Action::cut(Node::Depot(0), None)).unwrap();
    go(&mut scene, 2);
    scene
}

fn go(scene: &mut Scene, depot: usize) {
    scene.apply(all_at(Some((depot, 0)))).and_then(|()| scene.run_for(6000)).unwrap();
}

/// An operator who gets no answer asks again.
fn accept(scene: &mut Scene, depot: Node) -> Result<()> {
    for _ in 0..10 {
        if accept_at(&mut scene.world, depot).is_some() {
            return Ok(());
        }
        scene.run_for(15_000)?;
    }
    bail!("{depot} does not answer")
}

/// An operator accepts every twin. Returns the values that then count, in order of time. No two may have one time.
fn values_at_last(scene: &mut Scene) -> Result<Vec<i64>> {
    scene.come_to_rest()?;
    (0..DEPOTS).try_for_each(|depot| accept(scene, Node::Depot(depot)))?;
    scene.come_to_rest()?;
    let mut all = BTreeMap::new();
    for depot in 0..DEPOTS {
        for it in counted_in(&scene.world, depot, scene.world.sites[depot].log())? {
            ensure!(all.insert(it.time, it.value).is_none(), "two readings have one time: {it:?}");
        }
    }
    ensure!(tally(scene).1 == 0, "an accepted twin waits again");
    Ok(all.into_values().collect())
}

/// It had waited for the first depot, and an equal one comes to the third so long after. It may be passed on again before it is accepted.
#[test]
fn an_accepted_twin_counts_though_an_equal_message_has_counted_at_that_moment() {
    for (after, route) in [0, 200].into_iter().flat_map(|it| [&[][..], &[1], &[1, 2], &[1, 0]].map(|to| (it, to))) {
        let mut scene = left_unawares();
        scene.off_broker = Some(0);
        scene.run_for(100).and_then(|()| scene.send_at(0, Way::Untimed, 1)).and_then(|()| scene.run_for(2000)).unwrap();
        scene.connect_together();
        scene.run_for(after).and_then(|()| scene.send_at(2, Way::Untimed, 1)).unwrap();
        scene.run_for(3000).unwrap();
        for &depot in route {
            go(&mut scene, depot);
            scene.come_to_rest().unwrap();
        }
        scene.come_to_rest().unwrap();
        assert_eq!(tally(&scene), (1, 1), "{after} {route:?}");
        assert_eq!(values_at_last(&mut scene).unwrap(), [1, 1], "{after} {route:?}");
    }
}

/// The first depot passes its three on to the third, or to the second, which asks the third. Or that is away, and its hub answers.
#[test]
fn messages_that_two_depots_give_one_millisecond_all_count_and_keep_their_order() {
    for (way, has_keys) in [(Way::Untimed, true), (Way::Keyed, true), (Way::Keyed, false)] {
        for (last, is_away) in [(2, false), (1, false), (1, true)] {
            let mut scene = left_unawares();
            scene.has_keys = has_keys;
            [(0, 1), (0, 2), (0, 3), (2, 9)].into_iter().for_each(|it| scene.send_at(it.0, way, it.1).unwrap());
            scene.run_for(3000).unwrap();
            go(&mut scene, last);
            // With keys, the third depot would itself wait for the first.
            if is_away && (way, has_keys) != (Way::Keyed, true) {
                scene.act(Action::Kill { node: Node::Depot(2) }).and_then(|()| scene.run_for(20_000)).unwrap();
                scene.act(Action::Mend { node: Node::Depot(0) }).and_then(|()| scene.run_for(90_000)).unwrap();
                assert_eq!(tally(&scene), (4, 0), "{way:?} {has_keys}");
            }
            assert_eq!(values_at_last(&mut scene).unwrap(), [9, 1, 2, 3], "{way:?} {has_keys} {last}");
        }
    }
}

/// The new depot has heard of the move, whose time has yet to come.
#[test]
fn messages_that_both_depots_give_one_millisecond_before_the_move_both_count() {
    for (way, has_keys, value) in
        [(Way::Untimed, true, 2), (Way::Keyed, true, 1), (Way::Keyed, true, 2), (Way::Keyed, false, 2)]
    {
        let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
        scene.has_keys = has_keys;
        scene.act(Action::cut(Node::Depot(0), None)).and_then(|()| scene.apply(all_at(Some((1, 0))))).unwrap();
        scene.run_for(1000).unwrap();
        [(0, 1), (1, value)].into_iter().for_each(|it| scene.send_at(it.0, way, it.1).unwrap());
        scene.run_for(3000).unwrap();
        assert_eq!(values_at_last(&mut scene).unwrap(), [1, value], "{way:?} {has_keys}");
    }
}

/// A door moves on while the depot that it leaves is cut off. Both have a queue for it, and take those together.
fn door_tours_brokers(seed: u64) -> Result<()> {
    let (mut scene, rng) = (Scene::new(seed, all_at(Some((0, 0))))?, &mut Rng::with_seed(seed));
    let mut from = 0;
    for _ in 0..4 {
        let to = (from + rng.usize(1..DEPOTS)) % DEPOTS;
        scene.act(Action::cut(Node::Depot(from), None))?;
        scene.off_broker = Some(from);
        swing(&mut scene, rng.usize(1..4), 500);
        go(&mut scene, to);
        scene.door(Node::Depot(to)).held = None;
        swing(&mut scene, rng.usize(0..4), 0);
        scene.connect_together();
        swing(&mut scene, rng.usize(0..3), 100);
        scene.run_for(2000)?;
        from = if rng.bool() { to } else { DEPOTS - from - to };
        go(&mut scene, from);
        scene.act(Action::Heal).and_then(|()| scene.run_for(rng.i64(0..8000)))?;
        let node = Node::Depot(rng.usize(0..DEPOTS));
        if rng.bool() {
            scene.act(Action::Kill { node }).and_then(|()| scene.act(Action::Start { node }))?;
        } else {
            scene.come_to_rest()?;
            accept(&mut scene, node)?;
        }
        scene.run_for(8000)?;
    }
    let (counted, sent) = (values_at_last(&mut scene)?.len(), scene.messages.len());
    ensure!(counted == sent, "{counted} count of {sent}");
    Ok(())
}

#[test]
fn a_doors_messages_at_brokers_of_their_own_all_count_once_its_twins_are_accepted() {
    let failure = |seed| door_tours_brokers(seed).err().map(|error| format!("seed {seed}: {error:.300}"));
    let failures: Vec<_> = super::seeds("0..16").into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} fail:\n{}", failures.len(), failures.join("\n"));
}
