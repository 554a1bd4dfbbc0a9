//! What people meet when they use the page for their daily work.

use std::fs;
use std::path::Path;

use serde_json::json;

use super::{go, sign_in};
use crate::common::{Browser, Network, now, succeeded, until};
use crate::corrections::{applied, await_fleet};
use crate::on_site::{await_excursion, fleet_with_defrosts, warm_up};
use crate::scoped_tokens::two_customers;

const MINUTE: i64 = 60_000;
const DAY: i64 = 1440 * MINUTE;

fn start() -> Network {
    Network::start_with(fleet_with_defrosts, &["--no-sensors"])
}

fn upload(network: &Network, sensor: &str, readings: impl IntoIterator<Item = (i64, f64)>) {
    let batch = readings.into_iter().map(|(time, value)| json!({"sensor": sensor, "time": time, "value": value}));
    network.api(&sensor.replace('t', "d")).post("/api/v1/readings", &batch.collect()).unwrap();
}

fn at_depot(network: &Network, token: &str) -> Browser {
    let mut page = Browser::start();
    page.open(&format!("{}/#token={token}", network.node("d1").http));
    page
}

#[test]
fn a_length_has_two_units_and_a_note_needs_words_and_leaves_the_keyboard_on_its_row() {
    let (network, start) = (start(), now() - 4 * DAY);
    for (sensor, minutes) in [("t1", 175), ("t2", 4260)] {
        let readings = (0..=minutes).step_by(5).map(|it| (start + it * MINUTE, if it < minutes { 12.0 } else { 4.0 }));
        upload(&network, sensor, readings);
    }
    let mut page = sign_in(&network, &network.token);
    page.see(".excursion", "lasted 2 h 55 min");
    page.see(".excursion", "lasted 2 days 23 h");

    go(&mut page, "#/sensors?sensor=t1");
    page.see(".history", "t1");
    page.click(".excursion button", "Acknowledge");
    page.fill("[name=note]", "  ");
    page.click(".answer button", "Save");
    page.see(".answer .problem", "Not saved: write what was found");
    page.fill("[name=note]", "Checked");
    page.click(".answer button", "Save");
    until("the keyboard is on its row", || page.evaluate("document.activeElement.innerText") == "Add a note");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_days_chart_ends_cold_once_its_unit_has_recovered() {
    let network = start();
    // All are in one of the chart's steps, which are six minutes long.
    let step = now() / (6 * MINUTE) * (6 * MINUTE) - 6 * MINUTE;
    upload(&network, "t1", [(step, 12.0), (step + MINUTE, 12.0), (step + 5 * MINUTE, 4.0)]);
    let mut page = sign_in(&network, &network.token);
    go(&mut page, "#/sensors?sensor=t1&span=day");
    page.see(".freshness", "last read 4 °C in the 6.0 s");
    page.check_layouts("recovered");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_depot_that_is_heard_does_not_ask_for_what_the_control_room_may_have_acknowledged() {
    let network = start();
    warm_up(&network);
    let mut page = at_depot(&network, &network.token);
    page.see(".excursion.open", "may be 30 s behind");
    network.log("d1", "t1", 4.0);
    let id = await_excursion(&network, "r1", "open=false")["id"].take();
    network.api("r1").post("/api/v1/excursions/acknowledge", &json!({"ids": [id], "note": "Checked"})).unwrap();
    page.see(".headline", "1 with no note made here");
    page.see_none(".headline.bad, .top .count");
    network.pause("h1");
    network.pause("h2");
    page.see(".headline", "1 to acknowledge");
}

#[test]
fn every_window_of_a_daily_query_can_be_reached() {
    let (network, today) = (start(), now() / DAY * DAY);
    upload(&network, "t1", (1..=6).map(|days| (today - days * DAY + MINUTE, -100.0 * days as f64)));
    let query = json!({"sql": "SELECT min(value) FROM readings", "every": "1d", "within": 0, "from": today - 6 * DAY});
    network.api("r1").put("/api/v1/queries/daily", &query).unwrap();
    let all = format!("/api/v1/answers?query=daily&from={}", today - 6 * DAY);
    until("its past is filled in", || network.api("r1").get(&all).unwrap().to_string().contains("-600"));
    let mut page = sign_in(&network, &network.token);
    go(&mut page, &format!("#/answers?query=daily&window={}", today - 3 * DAY));
    for days in 3..6 {
        page.see(".focus .figure", &format!("−{days}00"));
        page.click(".windows a", "older");
    }
    page.see(".focus .figure", "−600");
    page.check_layouts("older-windows");
    assert!(!page.texts(".windows").concat().contains("older"));
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn the_next_to_sign_in_has_neither_the_last_ones_addresses_nor_its_drafts() {
    let (network, first) = two_customers();
    let mut page = sign_in(&network, &first);
    go(&mut page, "#/sensors?search=secret");
    page.see_value(".finder input", "secret");
    go(&mut page, "#/sensors?sensor=own");
    page.click(".excursion button", "Acknowledge");
    page.fill("[name=note]", "Half a thought");
    page.click("button", "Sign out");
    page.see(".sign-in", "Token");
    assert_eq!(page.evaluate("location.hash"), "#/");

    succeeded(network.cli("r1", &["token", "revoke", "acme"]));
    page.fill(
        "[name=token]",
        succeeded(network.cli("r1", &["token", "create", "acme", "--role", "acknowledge"])).trim(),
    );
    page.click("button", "Enter");
    page.see(".excursion", "own at d1");
    page.see_none("[name=note]");
    page.evaluate("new Promise((done) => (addEventListener('popstate', () => setTimeout(done, 100)), history.back()))");
    until("the earlier address is gone too", || page.evaluate("location.hash") == "#/");
    page.see(".excursion", "own at d1");
}

#[test]
fn a_sensors_new_owner_has_its_own_part_of_the_chart_at_the_depot() {
    let owned =
        |owner: &str| format!("sensor,depot,kind,customer,shelf\nt1,d1,temperature,{owner},top\ndoor1,d1,door,acme,\n");
    let fleet = |folder: &Path| {
        fleet_with_defrosts(folder);
        fs::write(folder.join("sensors.csv"), owned("acme")).unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    network.log("d1", "t1", 7.125);
    let token = succeeded(network.cli("r1", &["token", "create", "bolt", "--role", "view", "--only", "customer=bolt"]));
    await_fleet(&network, "d1", applied(&network, crate::common::DEPOTS, &owned("bolt")));
    network.log("d1", "t1", 5.375);
    let mut page = at_depot(&network, token.trim());
    page.see(".readings", "t1");
    go(&mut page, "#/sensors?sensor=t1&span=day");
    page.see(".freshness", "last read 5.375 °C");

    let mut page = sign_in(&network, &network.token);
    go(&mut page, "#/network?depot=d1");
    page.see(".units tr", "customer=bolt · kind=temperature · shelf=top");
}

#[test]
fn a_cleared_alarms_reason_has_a_phones_width() {
    let network = Network::start();
    let mut page = sign_in(&network, &network.token);
    go(&mut page, "#/alarms");
    network.pause("d1");
    page.see(".alarm", "depot d1 stale");
    network.resume("d1");
    page.see(".cleared tr", "depot d1");
    page.resize(360, 740);
    page.check_layout("phone-cleared");
    assert!(page.evaluate("document.querySelector('.cleared .wide').offsetWidth").as_i64() > Some(280));
}

#[test]
fn an_excursion_that_is_withdrawn_is_apart_and_in_no_count_on_the_page_and_in_a_report() {
    let (network, start) = (Network::start_with(fleet_with_defrosts, &crate::archive::QUICK), now() - DAY);
    upload(&network, "t1", [(start, 12.0), (start + 6000, 12.0), (start + 7000, 4.0)]);
    let id = await_excursion(&network, "r1", "")["id"].take();
    network.api("r1").post("/api/v1/excursions/acknowledge", &json!({"ids": [id], "note": "Looked in"})).unwrap();
    upload(
        &network,
        "t1",
        [(start + 3000, 4.0), (start + MINUTE, 12.0), (start + 2 * MINUTE, 12.0), (start + 3 * MINUTE, 4.0)],
    );
    let mut page = sign_in(&network, &network.token);
    go(&mut page, "#/excursions?history=yes");
    page.see(".withdrawn .disproved", "Looked in");
    page.see(".excursion", "lasted 2 min");
    page.see(".headline", "1 to acknowledge");
    assert_eq!((page.texts(".excursion").len(), page.texts(".withdrawn button").len()), (1, 0));
    page.check_layouts("withdrawn");

    crate::archive::await_past(&network, "d1", "archived_to", now());
    let report = succeeded(crate::archive::with_archive(&network, &["report", "--sensor", "t1"]));
    assert!(["Excursions: 1<", "not counted above: 1<", "Looked in"].iter().all(|it| report.contains(it)), "{report}");
}

#[test]
fn the_overview_says_that_there_is_no_vault() {
    let network = Network::start_without_vault();
    let mut page = sign_in(&network, &network.token);
    go(&mut page, "#/overview");
    page.see(".vault", "No vault");
}
