//! A depot that is cut off goes on taking messages, while a clone has its place.

use super::cases::{SITE, all_at, counted};
use super::devices::Way;
use super::scene::Scene;
use crate::action::Action;
use crate::roster::Node;

const CLONE: Node = Node::Copy(0);

fn cut_off() -> Scene {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    scene.act(Action::Backup { depot: 0 }).and_then(|()| scene.act(Action::cut(SITE, None))).unwrap();
    scene.run_for(5000).unwrap();
    scene
}

fn displace(scene: &mut Scene) {
    scene.act(Action::Displace { depot: 0 }).and_then(|()| scene.run_for(30_000)).unwrap();
}

fn post(scene: &mut Scene, node: Node, way: Way, request: (String, Option<&str>)) {
    let at = scene.world.now;
    let receipt = scene.doors.get_mut(&node).unwrap().post(scene.world.site_mut(node), at, way.form(), request);
    assert!(receipt.unwrap().accepted > 0);
}

/// The clone is stopped, and the depot takes over again.
fn values_once_joined(mut scene: Scene) -> Vec<i64> {
    scene.run_for(10_000).and_then(|()| scene.act(Action::StopCopy { depot: 0 })).unwrap();
    scene.act(Action::Heal).and_then(|()| scene.run_for(90_000)).unwrap();
    let mut values = Vec::from_iter(counted(&scene).into_iter().map(|it| it.1));
    values.sort_unstable();
    values
}

#[test]
fn two_messages_that_they_give_one_millisecond_both_count() {
    for (keys, values) in [([Some("a"), Some("b")], [1, 2]), ([Some("a"), Some("b")], [1, 1]), ([None; 2], [1, 2])] {
        let mut scene = cut_off();
        displace(&mut scene);
        for (no, node) in [SITE, CLONE].into_iter().enumerate() {
            post(&mut scene, node, Way::Lines, (format!("plc lines={}\n", values[no]).repeat(600), keys[no]));
        }
        let counted = values_once_joined(scene);
        assert!(counted == values.map(|it| [it; 600]).concat(), "{keys:?} {values:?}: {} count", counted.len());
    }
}

/// A limit: one request that was posted to both would leave the same bytes.
#[test]
fn equal_values_with_no_id_that_they_give_one_millisecond_are_one_reading() {
    let mut scene = cut_off();
    displace(&mut scene);
    [SITE, CLONE].into_iter().for_each(|node| post(&mut scene, node, Way::Lines, ("plc lines=1\n".repeat(5000), None)));
    assert!((5000..10_000).contains(&values_once_joined(scene).len()));
}

#[test]
fn a_frame_that_they_read_by_different_mappings_counts_once() {
    let mut scene = cut_off();
    displace(&mut scene);
    scene.change(|it| it.mappings += 1).and_then(|()| scene.run_for(90_000)).unwrap();
    for (node, ago) in [(SITE, 0), (CLONE, 600)] {
        let text = Way::Frames.text(4, scene.now() - ago, 1);
        post(&mut scene, node, Way::Frames, (text, None));
    }
    assert_eq!(values_once_joined(scene), [4]);
}

#[test]
fn what_the_depot_took_before_a_retirement_counts_though_the_clone_heard_of_that_first() {
    // The clone's image is from an earlier fleet than the log that it fetches.
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    scene.act(Action::Backup { depot: 0 }).and_then(|()| scene.apply(all_at(Some((0, 1))))).unwrap();
    scene.run_for(10_000).and_then(|()| scene.act(Action::cut(SITE, None))).unwrap();
    scene.run_for(5000).unwrap();
    post(&mut scene, SITE, Way::Keyed, (Way::Keyed.text(4, 0, 0), Some("a")));
    scene.run_for(10_000).and_then(|()| scene.apply(all_at(None))).unwrap();
    displace(&mut scene);
    assert_eq!(values_once_joined(scene), [4]);
}
