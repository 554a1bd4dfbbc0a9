//! Messages that wait at a broker while their sensors, or their depot, leave the fleet.

use anyhow::Result;
use fastrand::Rng;
use rayon::prelude::*;
use tiertrack_protocol::rejections::Reason;

use super::super::pending::accept_at;
use super::cases::{SITE, all_at};
use super::devices::{Placing, WAYS, Way};
use super::oracle::all_sources;
use super::scene::{DEPOTS, Scene};
use super::two_depots::tally;
use crate::action::Action;
use crate::roster::Node;

const BY_BROKER: [Way; 3] = [Way::Timed, Way::Changes, Way::Untimed];

/// Each of a broker's devices sends so many times, a second apart.
fn publish(scene: &mut Scene, rounds: usize) -> Result<()> {
    for _ in 0..rounds {
        let mut lasts = [0; WAYS.len()];
        BY_BROKER.into_iter().for_each(|way| super::send(scene, way, &mut lasts[way as usize]));
        scene.run_for(1000)?;
    }
    Ok(())
}

/// The devices move on, or are retired, while their depot cannot take its messages. It may be retired with the last change.
fn queues_outlast_changes(seed: u64) -> Result<()> {
    let (mut scene, rng) = (Scene::new(seed, all_at(Some((0, 0))))?, &mut Rng::with_seed(seed));
    (scene.is_shared, scene.are_brokers_far, scene.losses) = (rng.bool(), rng.bool(), if rng.bool() { 0 } else { 10 });
    let (mut from, rounds) = (0, rng.usize(1..4));
    for round in 1..=rounds {
        let (node, to) = (Node::Depot(from), (from + rng.usize(1..DEPOTS)) % DEPOTS);
        publish(&mut scene, rng.usize(0..4))?;
        match rng.u32(0..4) {
            0 => scene.stalled = Some(from),
            1 => scene.off_broker = Some(from),
            2 => scene.act(Action::Kill { node })?,
            _ => scene.act(Action::cut(node, None)).map(|()| scene.off_broker = Some(from))?,
        }
        publish(&mut scene, rng.usize(1..12))?;
        let is_last = round == rounds;
        let place = (!is_last || rng.u32(0..3) > 0).then_some((to, round));
        scene.apply(Placing { closed: (is_last && rng.bool()).then_some(from), ..all_at(place) })?;
        publish(&mut scene, rng.usize(0..4))?;
        scene.run_for([1000, 8000, 35_000, 70_000, 660_000][rng.usize(0..5)])?;
        (scene.stalled, scene.off_broker, from) = (None, None, to);
        scene.act(Action::Heal).and_then(|()| scene.run_for(rng.i64(0..8000)))?;
        if rng.u32(0..3) == 0 {
            scene.act(Action::Kill { node }).and_then(|()| scene.act(Action::Start { node }))?;
        }
    }
    scene.finish()
}

#[test]
fn no_queued_message_is_lost_whatever_becomes_of_its_sensor_or_its_depot_meanwhile() {
    let failure = |seed| queues_outlast_changes(seed).err().map(|error| format!("seed {seed}: {error:.600}"));
    let failures: Vec<_> = super::seeds("0..60").into_par_iter().chain([239]).filter_map(failure).collect();
    assert!(failures.is_empty(), "{} fail:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn a_retired_depot_takes_its_queue_and_then_leaves_its_broker_until_it_is_brought_back() {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    scene.off_broker = Some(0);
    (1..=30).for_each(|value| _ = scene.send(Way::Timed, value, scene.now() - value));
    scene.send(Way::Untimed, 1, 0);
    scene.apply(Placing { closed: Some(0), ..all_at(None) }).and_then(|()| scene.run_for(60_000)).unwrap();
    scene.finish().unwrap();
    assert_eq!(tally(&scene).0, 30);
    assert_eq!(accept_at(&mut scene.world, SITE).map(|it| it.settled), Some(1));
    scene.act(Action::Kill { node: SITE }).and_then(|()| scene.act(Action::Start { node: SITE })).unwrap();
    scene.send(Way::Timed, 31, scene.now());
    scene.run_for(30_000).unwrap();
    assert!(!scene.brokers[0].is_empty());
    scene.apply(all_at(Some((0, 1)))).and_then(|()| scene.run_for(60_000)).unwrap();
    assert!(scene.brokers[0].is_empty());
}

#[test]
fn a_sensor_that_goes_on_sending_to_the_depot_that_it_has_left_raises_one_alarm() {
    for (way, place) in BY_BROKER.into_iter().flat_map(|way| [(way, None), (way, Some((1, 0)))]) {
        let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
        scene.run_for(70_000).and_then(|()| scene.apply(all_at(place))).and_then(|()| scene.run_for(30_000)).unwrap();
        let mut is_raised = Vec::new();
        for value in 1..=3 {
            scene.send_at(0, way, value).unwrap();
            scene.run_for(200_000).unwrap();
            is_raised.push(all_sources(&mut scene.world).unwrap()[0].rejecting.contains(&Reason::RetiredSensor));
        }
        assert_eq!(is_raised, [true, false, false], "{way:?} {place:?}");
    }
}
