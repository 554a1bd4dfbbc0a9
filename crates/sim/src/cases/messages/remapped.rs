//! Kept messages that the fleet reads otherwise than the cut-off depot did.

use serde_json::json;

use super::cases::{SITE, all_at, counted};
use super::devices::Way;
use super::scene::Scene;
use crate::action::Action;

fn cut_off() -> Scene {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    scene.act(Action::cut(SITE, None)).unwrap();
    scene
}

fn values_once_linked(mut scene: Scene) -> Vec<i64> {
    scene.act(Action::Mend { node: SITE }).and_then(|()| scene.run_for(30_000)).unwrap();
    scene.act(Action::Kill { node: SITE }).and_then(|()| scene.act(Action::Start { node: SITE })).unwrap();
    scene.come_to_rest().unwrap();
    counted(&scene).into_iter().map(|it| it.1).collect()
}

/// The first is from before the change, and the last has counted by its old field.
#[test]
fn a_field_that_only_the_new_mapping_reads_counts() {
    let mut scene = cut_off();
    for (no, mut fields) in
        [json!({"probe": 1}), json!({"probe": 2}), json!({"probe": 9, "timed": 3})].into_iter().enumerate()
    {
        fields["at"] = scene.now().into();
        scene.send(Way::Timed, 0, 0);
        scene.brokers[0].take_queue();
        scene.brokers[0].publish(no, "timed".into(), fields.to_string());
        scene.run_for(3000).and_then(|()| scene.change(|it| it.reads_probe = true)).unwrap();
    }
    assert_eq!(values_once_linked(scene), [3, 2]);
}

#[test]
fn a_new_sensors_value_counts_though_a_retired_one_has_the_same() {
    let mut scene = cut_off();
    scene.act(Action::Mend { node: SITE }).unwrap();
    scene.change(|it| it.devices[Way::Changes as usize] = None).and_then(|()| scene.run_for(20_000)).unwrap();
    scene.act(Action::cut(SITE, None)).unwrap();
    scene.change(|it| it.devices.swap(Way::Changes as usize, Way::Timed as usize)).unwrap();
    scene.run_for(3000).unwrap();
    let body = json!(["timed", "changes"].map(|name| json!({"sensor": name, "time": scene.now(), "value": 7})));
    scene.send(Way::Timed, 0, 0);
    scene.brokers[0].take_queue();
    scene.brokers[0].publish(0, "readings/gateway".into(), body.to_string());
    scene.run_for(3000).unwrap();
    assert_eq!(values_once_linked(scene), [7, 7]);
}
