//! Real messages through real intake: each counts once, at the right depot, under the right labels and by the right mapping.
//!
//! `MESSAGE_SEEDS=FIRST..LAST` chooses the seeds, and `TRACE=1` tells the story of each.

mod broker;
mod cases;
mod changes;
mod devices;
mod door;
mod earlier;
mod one_moment;
mod oracle;
mod queues;
mod quick_moves;
mod remapped;
mod replays;
mod scene;
mod two_depots;
mod two_disks;
mod wrong_clocks;

use std::ops::Range;

use anyhow::Result;
use fastrand::Rng;
use rayon::prelude::*;

use self::devices::{Placing, WAYS, Way};
use self::scene::{DEPOTS, Scene};
use crate::action::Action;
use crate::roster::Node;

/// What a seed may do beside cutting links, restarting depots, and losing packets and replies.
#[derive(Debug)]
struct Harshness {
    changes_fleet: bool,
    loses_disks: bool,
    has_clones: bool,
    crashes_brokers: bool,
}

/// Each has lost or doubled a message, or was wrongly said to, and is run beside any others.
const ONCE_FAILED: [u64; 10] = [117, 131, 171, 233, 235, 250, 284, 502, 523, 605];

fn run(seed: u64) -> Result<()> {
    let rng = &mut Rng::with_seed(seed);
    let devices = [(); WAYS.len()].map(|()| (rng.u32(0..3) > 0).then(|| (rng.usize(0..DEPOTS), 0)));
    let (mut scene, mut one_in) =
        (Scene::new(seed, Placing { devices, ..Placing::default() })?, |count| rng.u32(0..count) == 0);
    let harshness = Harshness {
        changes_fleet: !one_in(5),
        loses_disks: one_in(2),
        has_clones: one_in(4),
        crashes_brokers: one_in(4),
    };
    (scene.is_shared, scene.losses) = (one_in(2), if one_in(3) { 0 } else { 10 });
    scene.shares_untimed = seed % 3 == 1;
    // Without times, a broker that does both leaves nothing to go by.
    scene.brokers.iter_mut().for_each(|broker| broker.reuses_ids = !harshness.crashes_brokers && one_in(3));
    scene.world.note(format_args!("== {harshness:?}"));
    let mut last_values = [0; WAYS.len()];
    for _ in 0..120 {
        for way in WAYS.into_iter().filter(|_| rng.u32(0..3) == 0).collect::<Vec<_>>() {
            send(&mut scene, way, &mut last_values[way as usize]);
        }
        if rng.u32(0..4) == 0 {
            disturb(&mut scene, &harshness)?;
        }
        scene.run_for(rng.i64(1000..2000))?;
    }
    scene.finish()
}

fn send(scene: &mut Scene, way: Way, last: &mut i64) {
    let (now, is_equal) =
        (scene.now(), matches!(way, Way::Untimed | Way::Keyed) && *last > 0 && scene.rng.u32(0..3) == 0);
    *last = if is_equal { *last } else { 10 * (scene.messages.len() as i64 + 1) };
    let message = scene.send(way, *last, now);
    match way {
        // Open, shut and perhaps open.
        Way::Changes => (0..scene.rng.i64(0..3)).for_each(|no| _ = scene.send(way, *last + 1 - no, now)),
        Way::Frames | Way::Keyed | Way::Lines if scene.rng.bool() => {
            let after = scene.rng.i64(100..25_000);
            scene.send_again(message, after, now + after);
        }
        _ => {}
    }
}

fn disturb(scene: &mut Scene, harshness: &Harshness) -> Result<()> {
    let rng = &mut scene.rng.fork();
    let (depot, way) = (rng.usize(0..DEPOTS), rng.usize(0..WAYS.len()));
    let (node, owner) = (Node::Depot(depot), scene.messages.len());
    match rng.u32(0..24) {
        0..2 => scene.act(Action::cut(node, None)),
        2..4 => scene.act(Action::Mend { node }),
        4 => scene.act(Action::Kill { node }),
        5..7 => {
            let disk = scene.world.sites[depot].disk();
            (disk.fails_in_write, disk.spared_writes) = (Some(rng.bool()), rng.usize(0..6));
            Ok(())
        }
        7 => {
            scene.door(node).files.fail_after(rng.usize(0..4));
            Ok(())
        }
        8..12 => (0..DEPOTS).try_for_each(|depot| scene.act(Action::Start { node: Node::Depot(depot) })),
        12..16 if harshness.changes_fleet => scene.change(|it| it.devices[way] = Some((depot, owner))),
        16 if harshness.changes_fleet => scene.change(|it| it.devices[way] = None),
        17 if harshness.changes_fleet => scene.change(|it| it.mappings += 1),
        18 => scene.act(Action::Backup { depot }),
        19 if harshness.loses_disks => {
            scene.act(if rng.bool() { Action::Wipe { depot } } else { Action::Restore { depot } })?;
            scene.act(Action::Start { node })
        }
        20 if harshness.has_clones => scene.act(Action::Displace { depot }),
        21..23 if harshness.crashes_brokers => {
            scene.brokers[depot].save();
            Ok(())
        }
        23 if harshness.crashes_brokers => {
            scene.crash_broker(depot);
            Ok(())
        }
        _ => Ok(()),
    }
}

fn seeds(by_default: &str) -> Range<u64> {
    let chosen = std::env::var("MESSAGE_SEEDS").unwrap_or_else(|_| by_default.to_owned());
    let (first, last) = chosen.split_once("..").expect("the seeds are FIRST..LAST");
    first.parse().unwrap()..last.parse().unwrap()
}

#[test]
fn each_message_counts_once_and_in_its_place_whatever_befalls_its_depots() {
    let seeds = seeds("0..100").into_par_iter().chain(ONCE_FAILED);
    let failures: Vec<_> =
        seeds.filter_map(|seed| run(seed).err().map(|error| format!("seed {seed}: {error:.600}"))).collect();
    assert!(failures.is_empty(), "{} fail:\n{}", failures.len(), failures.join("\n"));
}
