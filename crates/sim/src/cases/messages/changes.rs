//! Values that change under one time, while their sensor moves.

use anyhow::{Result, ensure};
use rayon::prelude::*;
use tiertrack_protocol::rejections::Reason;
use tiertrack_query::Millis;

use super::cases::all_at;
use super::devices::Way;
use super::oracle::{all_sources, counted_in};
use super::scene::{DEPOTS, Scene};

#[derive(Clone, Copy, Debug)]
enum Sharing {
    /// The later values come so long after the move, to both depots.
    Both(Millis),
    /// They wait for the old depot until it has released the sensor.
    OldOnly,
}

/// The first so many values come before the move. The others come `apart`.
fn change_through_a_move(values: &[i64], before: usize, sharing: Sharing, apart: Millis) -> Result<()> {
    let mut scene = Scene::new(0, all_at(Some((0, 0))))?;
    scene.shares_changes = matches!(sharing, Sharing::Both(_));
    let time = scene.now();
    values[..before].iter().for_each(|&value| _ = scene.send(Way::Changes, value, time));
    scene.run_for(3000)?;
    scene.off_broker = (!scene.shares_changes).then_some(0);
    scene.apply(all_at(Some((1, 0))))?;
    scene.run_for(if let Sharing::Both(after) = sharing { after } else { 35_000 })?;
    scene.connect_together();
    for &value in &values[before..] {
        let message = scene.send(Way::Changes, value, time);
        if !scene.shares_changes {
            let queued = scene.brokers[1].take_queue().remove(0).expect("it has just been published");
            scene.brokers[0].publish(message, queued.topic, queued.payload);
        }
        scene.run_for(apart)?;
    }
    scene.come_to_rest()?;
    let mut counted = Vec::new();
    for depot in 0..DEPOTS {
        counted.extend(
            counted_in(&scene.world, depot, scene.world.sites[depot].log())?.iter().map(|it| (it.time, it.value)),
        );
    }
    counted.sort_unstable();
    ensure!(counted.iter().map(|it| &it.1).eq(values), "they count as {counted:?}");
    let sources = all_sources(&mut scene.world)?;
    ensure!(sources.iter().all(|it| it.pending == 0 && !it.rejecting.contains(&Reason::Conflict)), "one is rejected");
    Ok(())
}

#[test]
fn each_counts_once_and_in_order_wherever_the_move_falls_among_them() {
    let histories: [&[i64]; 6] = [&[4, 5], &[4, 5, 6], &[4, 5, 4], &[4, 5, 4, 6], &[4, 5, 4, 5], &[4, 5, 6, 4]];
    let splits = histories.into_iter().flat_map(|values| (1..values.len()).map(move |before| (values, before)));
    let ways = [Sharing::Both(500), Sharing::Both(10_000), Sharing::OldOnly].map(|it| [(it, 0), (it, 100), (it, 8000)]);
    let all = Vec::from_iter(splits.flat_map(|split| ways.as_flattened().iter().map(move |&way| (split, way))));
    let failure = |case @ ((values, before), (sharing, apart))| {
        change_through_a_move(values, before, sharing, apart).err().map(|error| format!("{case:?}: {error:.300}"))
    };
    let failures: Vec<_> = all.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} fail:\n{}", failures.len(), failures.join("\n"));
}
