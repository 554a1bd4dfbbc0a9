//! A door goes round depots that share a broker, sooner than the first has released it.

use anyhow::{Result, ensure};
use fastrand::Rng;
use rayon::prelude::*;
use tiertrack_query::Millis;

use super::cases::all_at;
use super::devices::Way;
use super::scene::{DEPOTS, Scene};
use super::two_depots::tally;
use crate::action::Action;
use crate::roster::Node;

/// It sends a message, which each depot dates a little differently.
fn swing(scene: &mut Scene, rng: &mut Rng, rest: Millis) -> Result<()> {
    scene.stalled = Some(rng.usize(0..DEPOTS));
    scene.send(Way::Untimed, rng.i64(1..3), 0);
    scene.run_for(50)?;
    scene.stalled = None;
    scene.run_for(rest)
}

fn door_hurries(seed: u64, rest: Millis) -> Result<()> {
    let (mut scene, rng) = (Scene::new(seed, all_at(Some((0, 0))))?, &mut Rng::with_seed(seed));
    scene.shares_untimed = true;
    // A fast clock puts the time of a move that far ahead.
    let lead = if seed.is_multiple_of(2) { 25_000 } else { 0 };
    scene.send(Way::Timed, 1, scene.now() + lead);
    (0..4).try_for_each(|_| swing(&mut scene, rng, rest))?;
    let mut depot = 0;
    for _ in 0..rng.usize(3..=5) {
        depot = (depot + rng.usize(1..DEPOTS)) % DEPOTS;
        if rng.u32(0..4) == 0 {
            scene.act(Action::cut(Node::Depot(rng.usize(0..DEPOTS)), None))?;
        }
        scene.apply(all_at(Some((depot, 0))))?;
        (0..rng.i64(1..=1 + 5000 / rest)).try_for_each(|_| swing(&mut scene, rng, rest))?;
        scene.act(Action::Heal)?;
    }
    (0..6 + lead / rest).try_for_each(|_| swing(&mut scene, rng, rest))?;
    scene.finish()?;
    let (counted, sent) = (tally(&scene).0, scene.messages.len());
    ensure!(counted == sent, "{counted} count of {sent}");
    Ok(())
}

fn sweep(seeds: Vec<u64>, rest: Millis) {
    let failure = |seed| door_hurries(seed, rest).err().map(|error| format!("seed {seed}: {error:.600}"));
    let failures: Vec<_> = seeds.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "quick moves miscount a door:\n{}", failures.join("\n"));
}

#[test]
fn a_doors_messages_count_once_however_quickly_it_moves() {
    sweep(super::seeds("0..40").collect(), 1500);
}

#[test]
#[should_panic(expected = "quick moves miscount a door")]
fn known_issue_quick_moves_miscount_equal_messages_that_are_under_half_a_second_apart() {
    sweep(vec![87, 203, 215, 349, 421], 300);
}
