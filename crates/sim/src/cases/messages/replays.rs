//! Messages of which a packet id cannot say whether they are new.

use super::super::pending::accept_at;
use super::cases::{SITE, all_at, counted};
use super::devices::Way;
use super::scene::Scene;
use super::two_depots::tally;

/// The depot has seen its broker's ids, and has these messages counted.
fn in_use(reuses_ids: bool) -> Scene {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    scene.brokers[0].reuses_ids = reuses_ids;
    (0..2).for_each(|_| send(&mut scene, Way::Untimed, &[4]));
    scene
}

fn send(scene: &mut Scene, way: Way, values: &[i64]) {
    let time = scene.now() / 600_000 * 600_000;
    values.iter().for_each(|&value| _ = scene.send(way, value, time));
    scene.run_for(5000).unwrap();
}

fn queue(scene: &mut Scene, way: Way, values: &[i64]) {
    scene.off_broker = Some(0);
    send(scene, way, values);
}

fn reconnect(scene: &mut Scene) {
    scene.connect_together();
    scene.run_for(5000).unwrap();
}

#[test]
fn a_steady_fridges_queues_make_no_twins() {
    for reuses_ids in [false, true] {
        let mut scene = in_use(reuses_ids);
        for _ in 0..5 {
            queue(&mut scene, Way::Untimed, &[4; 12]);
            reconnect(&mut scene);
        }
        assert_eq!(tally(&scene), (62, 0));
    }
}

/// The broker had saved them, and sends them again. Or it had not, and the fridge sends as many again before the depot is back.
#[test]
fn a_queue_that_a_crashed_broker_may_be_sending_again_waits_for_an_operator() {
    for is_replayed in [true, false] {
        let mut scene = in_use(false);
        scene.brokers[0].save();
        queue(&mut scene, Way::Untimed, &[4; 10]);
        is_replayed.then(|| scene.brokers[0].save());
        reconnect(&mut scene);
        scene.crash_broker(0);
        queue(&mut scene, Way::Untimed, &[4; 10][..if is_replayed { 0 } else { 10 }]);
        scene.losses = 20;
        reconnect(&mut scene);
        scene.come_to_rest().unwrap();
        send(&mut scene, Way::Untimed, &[4]);
        assert_eq!(tally(&scene), (13, 10), "{is_replayed}");
        accept_at(&mut scene.world, SITE).unwrap();
        assert_eq!(tally(&scene), (23, 0), "{is_replayed}");
    }
}

/// The second is on its way as the connection fails.
#[test]
fn a_new_message_under_a_reused_id_waits_for_an_operator() {
    let mut scene = in_use(true);
    scene.are_brokers_far = true;
    scene.send(Way::Untimed, 4, 0);
    scene.run_for(50).unwrap();
    scene.send(Way::Untimed, 4, 0);
    scene.brokers[0].send();
    scene.door(SITE).held = None;
    reconnect(&mut scene);
    assert_eq!(tally(&scene), (3, 1));
    accept_at(&mut scene.world, SITE).unwrap();
    assert_eq!(tally(&scene), (4, 0));
}

/// The door opens and shuts. The broker forgets that it has used those ids, and the door opens again.
#[test]
fn a_change_back_under_an_id_that_a_crashed_broker_gives_out_again_counts_or_waits() {
    for is_queued in [false, true] {
        let mut scene = in_use(false);
        scene.brokers[0].save();
        send(&mut scene, Way::Changes, &[1, 0]);
        scene.crash_broker(0);
        if is_queued {
            queue(&mut scene, Way::Changes, &[1])
        } else {
            reconnect(&mut scene)
        }
        if is_queued {
            reconnect(&mut scene)
        } else {
            send(&mut scene, Way::Changes, &[1])
        }
        assert_eq!(tally(&scene).1, usize::from(is_queued));
        accept_at(&mut scene.world, SITE).unwrap();
        assert_eq!(Vec::from_iter(counted(&scene).iter().map(|it| it.1)), [4, 4, 1, 0, 1], "{is_queued}");
    }
}
