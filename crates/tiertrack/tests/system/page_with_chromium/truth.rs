//! Nothing is shown as true, whole or live that is not, and what is still out of range stays in sight.

use std::fs;

use serde_json::json;

use super::{NORTH, go, open, sign_in};
use crate::common::{Browser, Network, Sensors, eventually, now, until};

#[test]
fn a_sensors_chart_follows_its_readings_and_says_when_it_cannot() {
    let (mut network, sensors, mut page) = open();
    page.evaluate("const plain = fetch; window.asked = []; window.fetch = (url, ...rest) => (asked.push(url), plain(url, ...rest)); 0");
    go(&mut page, "#/sensors?sensor=t1&span=10+min");
    page.see(".freshness", "last read 9.5 in");
    sensors.set("t1", -16.0);
    page.see(".freshness", "last read −16 in");
    let tail = "asked.some((url) => url.includes('history?') && url.split('points=')[1] < 60)";
    until("it has asked for only the newest stretches", || page.evaluate(tail) == true);

    network.kill("d1");
    page.see(".freshness .badge", "not current");
    page.see(".history .unreachable", "d1");
    page.see(".history canvas", "");
    page.check_layouts("sensor-behind");
    sensors.set("t1", -20.0);
    network.restart("d1");
    page.see(".freshness", "last read −20 in");
    page.see_none(".freshness .badge, .unreachable");
    assert_eq!(page.errors, [""; 0]);
}

/// How each tenth of the chart's width is painted: `c` with the band of what was current, `d` as doubtful, or `.` not at all.
fn bands(page: &mut Browser) -> Option<String> {
    let script = "{
        const [canvas, area] = ['canvas', '.u-over'].map((part) => document.querySelector(`.focus ${part}`));
        [...Array(10).keys()].map((tenth) => {
          const x = area.offsetLeft + ((tenth + 0.5) * area.offsetWidth) / 10;
          // A line of the grid dulls the colour of its column, and where those fall depends on the time of day.
          const columns = [x - 4, x + 4].map((at) => canvas.getContext('2d').getImageData(at, area.offsetTop, 1, area.offsetHeight).data);
          const count = (test) => Math.max(...columns.map((data) => data.filter((red, at) => at % 4 === 0 && test(red, data[at + 2])).length));
          return count((red, blue) => red > blue + 100) > 20 ? 'd' : count((red, blue) => blue > red + 100) > 20 ? 'c' : '.';
        }).join('') }";
    page.evaluate(script).as_str().map(Into::into)
}

#[test]
fn a_rows_band_is_amber_where_it_was_not_current_and_absent_where_the_root_has_no_record() {
    let (mut network, sensors, mut page) = open();
    // The root keeps a change that lasted seconds, and an outage.
    let trend =
        |network: &Network| network.api("r1").get("/api/v1/trend?query=total").unwrap().as_array().unwrap().clone();
    sensors.set("t1", 100.0);
    until("the peak is recorded", || trend(&network).iter().any(|step| step["high"] == 108.0));
    sensors.set("t1", 9.5);
    network.kill("d3");
    network.await_source("d3", "is stale", |source| source["stale"] == true);
    let stale_at = now();
    until("the outage is recorded", || {
        trend(&network).iter().any(|step| step["until"].as_i64() > Some(stale_at) && step["current"] == false)
    });
    assert!(trend(&network).iter().any(|step| step["high"] == 108.0));

    // Ten hours of such a record, in steps of an hour.
    let step = |(hour, mark): (i64, char)| {
        let time = stale_at - (10 - hour) * 3_600_000;
        (mark != '.').then(
            || json!({"time": time, "until": time + 3_600_000, "low": hour % 3, "high": 6, "current": mark == 'c'}),
        )
    };
    let steps = json!(Vec::from_iter((0..).zip("ccdcc..ccc".chars()).filter_map(step)));
    page.evaluate(&format!(
        "const plain = fetch; window.fetch = async (url, options) => url.includes('trend?') ? Response.json({steps}) : plain(url, options); 0"
    ));
    go(&mut page, NORTH);
    page.see(".focus canvas", "");
    until("the bands are drawn", || bands(&mut page).as_deref() == Some("ccdcc..ccc"));
    page.check_layouts("trend");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_new_sliding_row_is_not_called_exact_or_current_until_it_is_whole() {
    let (network, _sensors, mut page) = open();
    let put = |name: &str, every, over| {
        let from =
            tiertrack_query::Every::parse(every, Default::default()).unwrap().end_of(crate::common::now() - 5000);
        let text =
            json!({"sql": "SELECT max(value) FROM readings", "within": 0, "every": every, "over": over, "from": from});
        network.api("r1").put(&format!("/api/v1/queries/{name}"), &text).unwrap()["since"].as_i64().unwrap()
    };
    let (_, midnight) = (put("filling", "10s", "1h"), put("waiting", "1d", "7d"));
    go(&mut page, "#/answers?query=filling");
    page.see(".focus .figure", "9.5 so far only since");
    page.see(".focus .value.doubtful", "9.5");
    page.see_none(".badge.good");
    page.see(".finder a", "filling partial");
    page.click("button", "Pin to overview");
    go(&mut page, "#/answers?query=waiting");
    until("it shows no value", || {
        page.texts(".focus .figure").iter().any(|it| it.contains("— nothing yet starts")) || now() > midnight
    });
    page.click("button", "Pin to overview");
    go(&mut page, "#/overview");
    page.see(".watched .line", "9.5 so far only since");
    page.check_layouts("sliding");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_window_or_a_row_that_was_chosen_is_never_swapped_for_another() {
    let (network, _sensors, mut page) = open();
    let window = now() / 10_000 * 10_000;
    go(&mut page, &format!("#/answers?query=readings&window={window}"));
    let title = eventually("it is shown", || page.texts(".focus h2").pop());
    until("it has left the newest three", || page.texts(".tabs.windows a").len() == 5);
    until("it shows what the root has", || {
        let past = network.api("r1").get(&format!("/api/v1/answers?query=readings&from={window}&to={window}")).unwrap();
        page.texts(".focus .figure") == [format!("{} exact settled", past["answers"][0]["rows"][0]["value"])]
    });
    assert_eq!(page.texts(".focus h2"), [title]);

    go(&mut page, "#/answers?query=readings&window=10000");
    page.see(".rows .empty", "no such window");
    go(&mut page, r#"#/answers?query=warm_units&group={"region":"west"}"#);
    page.see(".warning", "is not in this answer now");
    page.see_none(".focus");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_unit_that_is_still_warm_stays_in_sight_above_a_hundred_that_are_over() {
    let fleet = |folder: &std::path::Path| {
        crate::excursions::fleet_with_rule(folder);
        let sensors = "sensor,depot,kind,max_c\nt1,d1,temperature,-17\nt2,d2,temperature,8\nt3,d3,temperature,8\ndoor1,d1,door,\n";
        fs::write(folder.join("sensors.csv"), sensors).unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    network
        .api("r1")
        .put("/api/v1/rules/door_open", &json!({"when": "kind = 'door' AND value = 1", "for": "5s"}))
        .unwrap();
    let start = now() - 3_600_000;
    let reading =
        |no: i64| json!({"sensor": "t2", "time": start + no * 6000, "value": if no % 3 == 2 { 4 } else { 9 }});
    assert_eq!(network.api("d2").post("/api/v1/readings", &(0..360).map(reading).collect()).unwrap()["accepted"], 360);
    let (sensors, mut page) = (Sensors::start(&network), sign_in(&network, &network.token));
    sensors.set("t1", 25.0);
    page.see(".excursion.open", "t1 at d1 warm · kind=temperature · max_c=-17 · region=north 25 °C");
    page.see(".headline", "121 to acknowledge");
    page.click(".excursion.open button", "Acknowledge");
    page.fill("[name=note]", "engineer called");
    page.click("button", "Save");
    page.see(".excursion.open.answered", "engineer called");
    page.see(".headline", "1 in hand, still out of range");
    page.check_layouts("still-warm");
    for (width, height) in [(360, 740), (1440, 900)] {
        page.resize(width, height);
        assert_eq!(
            page.evaluate("document.querySelector('.excursion.open').getBoundingClientRect().bottom < innerHeight"),
            true
        );
    }
    sensors.set("door1", 1.0);
    page.see(".excursion.open", "door open its sensor read 1");

    // The oldest of those that are over can be reached, and its own link finds it among more than its sensor's page lists.
    page.click("a", "There are more");
    until("the rest are listed", || page.texts(".excursion").len() == 20);
    page.click(".excursion:last-child a", "t2");
    page.see(".history h2", "t2 at d2");
    page.see(".excursion[aria-selected=true]", "t2");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_wall_screen_keeps_its_overview_when_a_query_is_added() {
    let (network, _sensors, mut page) = open();
    until("three are watched", || page.texts(".watched h2").len() == 3);
    let watched = page.texts(".watched h2");
    let text = json!({"sql": "SELECT max(value) FROM latest", "within": 0, "alarm": {"above": 0}});
    network.api("r1").put("/api/v1/queries/a", &text).unwrap();
    page.see(".alarm", "a breached");
    go(&mut page, "#/answers?query=a");
    page.see(".facts", "alarm above 0");
    go(&mut page, "#/overview");
    page.see(".watched h2", "total");
    assert_eq!(page.texts(".watched h2"), watched);
    network.api("r1").delete("/api/v1/queries/total").unwrap();
    page.see(".watched .card", "This query has been deleted");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn the_history_names_each_depot_whose_excursions_it_may_lack() {
    let (_network, _sensors, mut page) = open();
    let list =
        json!({"excursions": [], "next": null, "lacking": {"d1": [1_796_083_200_000_i64, 1_796_086_800_000_i64]}});
    page.evaluate(&format!(
        "const plain = fetch; window.fetch = async (url, options) => url.includes('excursions?') ? Response.json({list}) : plain(url, options); 0"
    ));
    go(&mut page, "#/excursions?history=yes");
    page.see(".lacking", "may lack excursions of d1 around 2026-12-01");
    assert_eq!(page.errors, [""; 0]);
}
