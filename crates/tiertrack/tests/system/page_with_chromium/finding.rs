//! Finding things, and links to them.

use std::fs;

use super::{go, open, sign_in};
use crate::common::{Browser, Network, until, write_fleet};

/// Three hundred sensors with nine labels each.
fn many() -> (Network, Browser) {
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        let line = |no: usize| {
            let product = ["dairy", "frozen", "vaccines"][no % 3];
            format!("unit-{no}-t,d{},temperature,{product},Acme Foods,8,2,5,Europe/London,unit-{no}\n", no / 100 + 1)
        };
        let header = "sensor,depot,kind,product_line,customer,max_c,min_c,setpoint,tz,unit\n";
        fs::write(folder.join("sensors.csv"), header.to_owned() + &String::from_iter((0..300).map(line))).unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    let mut page = sign_in(&network, &network.token);
    page.click("nav a", "Sensors");
    page.see(".finder h2", "300 SENSORS");
    (network, page)
}

#[test]
fn every_sensor_shows_its_name_and_opens_at_the_top_of_a_phone() {
    let (network, mut page) = many();
    for (width, height) in [(1920, 1080), (360, 740)] {
        page.resize(width, height);
        let whole = "[...document.querySelectorAll('.finder nav b')].filter(it => it.clientWidth > 50 && it.scrollWidth <= it.clientWidth).length";
        assert_eq!(page.evaluate(whole), 300);
    }
    page.check_layouts("sensor-names");

    // From far down one long list to another.
    let start = crate::common::now() - 3_600_000;
    let reading = |no: i64| serde_json::json!({"sensor": "unit-0-t", "time": start + no * 6000, "value": if no % 3 == 2 { 4 } else { 9 }});
    network.api("r1").put("/api/v1/rules/warm", &serde_json::json!({"when": "value > 8", "for": "5s"})).unwrap();
    network.api("d1").post("/api/v1/readings", &(0..90).map(reading).collect()).unwrap();
    page.resize(360, 740);
    page.click(".finder a", "unit-0-t");
    until("its excursions are listed", || page.texts(".excursion").len() == 30);
    // The chart is above them, and moves the page by its height when it comes.
    page.see(".history canvas", "");
    page.evaluate("scrollTo(0, 2000)");
    assert_eq!(page.evaluate("scrollY"), 2000);
    page.click(".excursion:last-child a", "unit-0-t");
    page.see(".excursion[aria-selected=true]", "");
    assert_eq!(page.evaluate("scrollY"), 0);
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn no_search_drops_a_key_or_heeds_case_and_each_takes_a_column() {
    let (_network, mut page) = many();
    for (view, field, typed, (selector, found)) in [
        ("sensors", ".finder input", "Product_Line=DAIRY d2", (".finder nav a", 33)),
        ("answers", ".finder input", "WARM_ Region", (".finder nav a", 1)),
        ("answers?query=warm_units", ".rows input", "region=NORTH", (".rows tbody tr", 1)),
        ("network", "input[type=search]", "HOME=H2", ("input[type=search] ~ .scroll tbody tr", 1)),
    ] {
        go(&mut page, &format!("#/{view}"));
        until("the search is empty", || page.evaluate(&format!("document.querySelector({field:?}).value")) == "");
        // The page redraws between each key and the next, before any event that the key has queued.
        page.evaluate(&format!(
            "for (const key of {typed:?}) {{
               document.querySelector({field:?}).focus();
               document.execCommand('insertText', false, key);
               dispatchEvent(new Event('redraw'));
             }}"
        ));
        page.see_value(field, typed);
        until(&format!("{typed} finds {found}"), || page.texts(selector).len() == found);
    }
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn what_could_not_be_fetched_comes_by_itself_when_the_root_is_back() {
    let (mut network, _sensors, mut page) = open();
    network.kill("r1");
    go(&mut page, "#/sensors?sensor=t1");
    page.see(".finder .problem", "the root does not answer");
    network.restart("r1");
    page.see(".finder h2", "6 SENSORS");
    page.see(".history .facts", "region north");
    page.see(".history canvas", "");
    page.see_none(".problem");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_link_to_a_sensors_day_opens_its_day() {
    let (network, _sensors, mut page) = open();
    go(&mut page, "#/sensors?sensor=t1");
    page.click(".history .tabs a", "day");
    page.see(".history [aria-current]", "day");
    let (address, mut other) = (page.evaluate("location.hash"), sign_in(&network, &network.token));
    go(&mut other, address.as_str().unwrap());
    other.see(".history [aria-current]", "day");
    // A day's steps are 6 min long, and the parts of its last are 6 s.
    let is_of_a_day = |text: &String| ["in the 6 min from", "in the 6.0 s from"].iter().any(|it| text.contains(it));
    until("the chart has a day's steps", || other.texts(".freshness").iter().any(is_of_a_day));
}
