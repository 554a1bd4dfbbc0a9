//! What the page says of notes, maintenance and windows that it has not got.

use serde_json::json;

use super::{go, sign_in};
use crate::common::{Browser, DEPOTS, Network, now, succeeded, until};
use crate::on_site::{await_excursion, defrosting, fleet_with_defrosts, warm_up};

/// With the id of an open excursion of `t1`.
fn warm() -> (Network, String) {
    let network = Network::start_with(fleet_with_defrosts, &["--no-sensors"]);
    warm_up(&network);
    let id = await_excursion(&network, "r1", "")["id"].as_str().unwrap().to_owned();
    (network, id)
}

#[test]
fn a_depot_does_not_say_that_nobody_has_what_the_control_room_has() {
    let ((network, id), mut page) = (warm(), Browser::start());
    succeeded(network.cli("r1", &["excursions", "acknowledge", &id, "--note", "On my way"]));
    page.open(&format!("{}/#token={}", network.node("d1").http, network.token));
    page.see(".excursions", "t1 at d1");
    let text = page.texts(".excursions").concat().to_lowercase();
    assert!(text.contains("no note made here") && !text.contains("nobody"), "{text}");
}

#[test]
fn a_charts_mark_of_maintenance_stands_just_while_that_holds_and_one_of_no_sensor_says_so() {
    let (network, id) = warm();
    let add = |depot: &str| {
        let window = json!({"labels": {"depot": depot}, "to": now() + 3_600_000, "note": "New seals"});
        network.api("r1").post("/api/v1/maintenance", &window).unwrap()["id"].take()
    };
    let ([window, _], mut page) = (["d1", "d9"].map(add), Browser::start());
    page.open(&format!("{}/#/sensors?sensor=t1&excursion={id}", network.node("r1").http));
    page.fill("[name=token]", &network.token);
    page.click("button", "Enter");
    page.see(".excursion .badge", "in maintenance");
    succeeded(network.cli("r1", &["maintenance", "end", window.as_str().unwrap()]));
    until("the mark has gone", || page.texts(".excursion").iter().any(|it| !it.contains("in maintenance")));
    go(&mut page, "#/excursions");
    page.see(".maintenance .badge", "no sensor has these labels");
}

#[test]
fn the_mark_of_maintenance_goes_by_the_labels_that_a_sensor_has_now() {
    let (network, _) = warm();
    let window = json!({"labels": {"region": "workshop"}, "to": now() + 3_600_000, "note": "New seals"});
    network.api("r1").post("/api/v1/maintenance", &window).unwrap();
    let folder = network.path("relabelled");
    fleet_with_defrosts(&folder);
    std::fs::write(folder.join("depots.csv"), DEPOTS.replace("north", "workshop")).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", folder.to_str().unwrap(), "--yes"]));
    sign_in(&network, &network.token).see(".excursion .badge", "in maintenance");
}

#[test]
fn words_that_are_written_again_are_another_note() {
    let (network, _) = warm();
    let mut page = sign_in(&network, &network.token);
    for (earlier, note) in ["still warm", "called", "still warm"].into_iter().enumerate() {
        page.click(".owner button", "");
        page.fill("[name=note]", note);
        page.click(".answer button", "Save");
        until("it is listed", || page.texts(".excursion .notes li").get(earlier).is_some_and(|it| it.contains(note)));
    }
}

#[test]
fn an_answer_says_that_it_has_windows_before_those_on_show() {
    let network = Network::start();
    let from = &tiertrack::utc::rfc3339(now() - 6 * 86_400_000)[..10];
    let query = json!({"sql": "SELECT count(*) FROM readings", "every": "1d", "within": 0, "from": from});
    network.api("r1").put("/api/v1/queries/daily", &query).unwrap();
    let mut page = sign_in(&network, &network.token);
    go(&mut page, "#/answers?query=daily");
    page.see(".rows .note", &format!("it began on {from}"));
}

#[test]
fn a_note_that_the_browser_kept_through_the_end_of_a_defrost_is_asked_for_again() {
    let mut network = Network::start_with(fleet_with_defrosts, &["--no-sensors"]);
    let (sensors, mut page) = (defrosting(&network), sign_in(&network, &network.token));
    until("all are explained", || page.texts(".excursion.answered").len() == 3);
    page.click("button", "Add a note");
    page.fill("[name=note]", "only the defrost");
    network.kill("r1");
    page.click("button", "Save");
    page.see(".unsaved", "is not saved yet");
    page.open("about:blank");
    ["door1", "door2", "door3"].into_iter().for_each(|door| sensors.set(door, 0.0));
    network.restart("r1");
    for probe in ["t1", "t2", "t3"] {
        await_excursion(&network, "r1", &format!("sensor={probe}&explained=false"));
    }
    page.open(&format!("{}/#token={}", network.node("r1").http, network.token));
    page.see(".excursion .notes li", "only the defrost");
    page.see("button", "Acknowledge these 3");
}
