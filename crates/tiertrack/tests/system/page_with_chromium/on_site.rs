//! A depot's own page, and what the control room's shows of defrosts and maintenance.

use super::{go, sign_in};
use crate::common::{Browser, Flow, Network, Sensors, succeeded};
use crate::on_site::{await_excursion, cut_off, fleet_with_defrosts};
use crate::scoped_tokens::{assert_no_leak, two_customers};

#[test]
fn a_depot_that_is_cut_off_shows_what_is_warm_and_takes_a_note() {
    let mut network = Network::start_with(fleet_with_defrosts, &["--no-sensors"]);
    let (uplink, mut page) = (cut_off(&mut network), Browser::start());
    let sensors = Sensors::start(&network);
    page.open(&network.node("d1").http);
    page.fill("[name=token]", &network.token);
    page.click("button", "See this depot");
    page.see(".uplink", "The control room cannot hear this depot");
    sensors.set("t1", 25.0);
    page.see(".excursion.open", "t1 at d1");
    page.see(".readings .past", "25 °C");
    page.click(".excursion button", "Acknowledge");
    page.fill("[name=note]", "Moved the <stock>");
    page.click(".answer button", "Save");
    page.see(".notes", "Moved the <stock>");
    page.see(".uplink", "1 note saved here, not yet sent");
    page.check_layouts("depot");

    page.click(".readings a", "t1");
    page.see(".history canvas", "");
    page.see(".freshness", "25 °C");
    page.check_layouts("depot-chart");

    network.kill("d1");
    page.see(".banner", "the depot does not answer");
    network.restart("d1");
    uplink.iter().for_each(|relay| relay.set(Flow::Open));
    page.click("nav a", "Excursions");
    page.see(".uplink", "The control room hears this depot");
    page.see_none(".banner, .uplink .open");
    assert_eq!(await_excursion(&network, "r1", "acknowledged=true")["acknowledged"]["note"], "Moved the <stock>");
}

#[test]
fn the_control_room_shows_what_is_explained_and_what_is_in_maintenance() {
    let network = Network::start_with(fleet_with_defrosts, &["--no-sensors"]);
    let (sensors, mut page) = (Sensors::start(&network), sign_in(&network, &network.token));
    [("door1", 1.0), ("t1", 12.0), ("t2", 14.0)].into_iter().for_each(|(sensor, value)| sensors.set(sensor, value));
    succeeded(network.cli("r1", &["maintenance", "add", "depot=d2", "--for", "2h", "--note", "New <seals>"]));
    page.see(".maintenance", "New <seals>");
    page.see(".excursion .badge", "in maintenance");
    page.see(".excursion .badge", "explained until");
    page.see(".headline", "2 open excursions 1 to acknowledge");
    page.check_layouts("explained");
    sensors.set("door1", 0.0);
    page.see(".excursion .badge", "past its grace");
    page.see(".headline", "2 to acknowledge");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_customers_token_shows_every_view_with_nothing_of_another() {
    let (network, token) = two_customers();
    let mut page = sign_in(&network, &token);
    for (address, selector, text) in [
        ("#/excursions", ".excursion.open", "own at d1"),
        ("#/sensors", "main", "own-mute"),
        ("#/alarms", "main", "warmest"),
        ("#/overview", ".watched", "12.5"),
        ("#/answers?query=warmest", "main", "12.5"),
        ("#/network?depot=d1", "main", "12.5"),
    ] {
        go(&mut page, address);
        page.see(selector, text);
        page.see(".only", "customer=acme");
        assert_no_leak(address, &page.texts("body").concat());
        page.check_layouts(&format!("only-{}", address[2..].split('?').next().unwrap()));
    }
    page.see(".live", "Live");
    assert_eq!(page.errors, [""; 0]);
}
