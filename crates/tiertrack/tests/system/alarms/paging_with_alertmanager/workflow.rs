//! What the shift is paged for, under the route that `docs/alarms.md` gives.

use serde_json::json;

use super::{Alertmanager, is};
use crate::common::{Network, Sensors, eventually, now, refusal, succeeded, until};
use crate::on_site::{await_excursion, fleet_with_defrosts};

impl Alertmanager {
    /// Only its timers are shortened.
    fn as_documented() -> Alertmanager {
        let guide = include_str!("../../../../../../docs/alarms.md");
        let config = guide.split("```yaml\n").find(|it| it.starts_with("route:")).unwrap().split("\nreceivers:").next();
        let timers = "route:\n  group_wait: 1s\n  group_interval: 1s\n  repeat_interval: 1s\n";
        Alertmanager::start(&config.unwrap().replacen("route:\n", timers, 1))
    }

    /// How often a receiver has been told that a sensor's excursion is firing, under any name.
    fn pages(&self, receiver: &str, sensor: &str) -> usize {
        self.paged
            .lock()
            .unwrap()
            .iter()
            .filter(|it| it["receiver"] == receiver && it["labels"]["sensor"] == sensor)
            .count()
    }

    /// Lets `t3`, which nobody attends to, page a few more times. Anything else that is due has paged by then.
    fn await_repeats(&self) {
        let before = self.pages("operators", "t3");
        until("it pages again", || self.pages("operators", "t3") >= before + 3);
    }
}

fn start(options: &[&str]) -> (Alertmanager, Network, Sensors) {
    let alertmanager = Alertmanager::as_documented();
    let options = [&["--no-sensors", "--alertmanager", &alertmanager.url], options].concat();
    let network = Network::start_with(fleet_with_defrosts, &options);
    let sensors = Sensors::start(&network);
    sensors.set("t3", 12.0);
    (alertmanager, network, sensors)
}

#[test]
fn acknowledging_stops_the_repeats_and_what_nobody_takes_goes_to_a_second_receiver() {
    let (alertmanager, network, sensors) = start(&["--escalate-after", "20s"]);
    sensors.set("t1", 12.0);
    let [taken, left] = ["t1", "t3"].map(|sensor| await_excursion(&network, "r1", &format!("sensor={sensor}")));
    until("it has paged", || alertmanager.pages("operators", "t1") > 0);
    succeeded(network.cli("r1", &["excursions", "acknowledge", taken["id"].as_str().unwrap(), "--note", "on my way"]));
    until("Alertmanager knows", || alertmanager.has("TiertrackAcknowledged", ("sensor", "t1")));
    alertmanager.await_repeats();
    let pages = || ["operators", "managers"].map(|receiver| alertmanager.pages(receiver, "t1"));
    let before = pages();

    until("the other is escalated", || alertmanager.pages("managers", "t3") > 0);
    assert!(now() >= left["listed_at"].as_i64().unwrap() + 19_000);
    alertmanager.await_repeats();
    assert_eq!(pages(), before);
    assert!(alertmanager.has("TiertrackExcursion", ("sensor", "t1")), "it is not resolved while it is warm");
    assert!(alertmanager.paged.lock().unwrap().iter().any(|it| is(it, "TiertrackExcursion", ("severity", "warning"))));
    assert!(!alertmanager.has_paged("TiertrackAcknowledged", ("sensor", "t1")));

    // A note that is made at the depot does as well.
    succeeded(network.cli("d3", &["excursions", "acknowledge", left["id"].as_str().unwrap(), "--note", "mended"]));
    until("it is no longer escalated", || !alertmanager.has("TiertrackUnacknowledged", ("sensor", "t3")));
}

/// The live reading comes first, so the warm start of the backlog looks like one run up to it.
#[test]
fn a_note_on_one_run_of_a_backlog_stops_no_page_of_the_next() {
    let alertmanager = Alertmanager::as_documented();
    let (network, start) = (alertmanager.network(), now() - 100_000);
    for (no, node) in [(1, "r1"), (2, "d2")] {
        let sensor = format!("t{no}");
        let send = |from: i64, values: &[f64]| {
            let reading = |(second, value)| json!({"sensor": sensor, "time": start + 1000 * second, "value": value});
            let batch = (from..).zip(values).map(reading).collect();
            network.api(&format!("d{no}")).post("/api/v1/readings", &batch).unwrap();
        };
        send(90, &[4.0]);
        send(0, &[9.0; 8]);
        let first = await_excursion(&network, node, &format!("sensor={sensor}"))["id"].take();
        succeeded(network.cli(node, &["excursions", "acknowledge", first.as_str().unwrap(), "--note", "only 9"]));
        until("the roots have it", || {
            !await_excursion(&network, "r1", &format!("sensor={sensor}"))["acknowledged"].is_null()
        });
        send(8, &[[4.0; 20], [25.0; 20], [4.0; 20]].concat());
        let thaw = eventually("the thaw is listed", || {
            Some(await_excursion(&network, "r1", &format!("sensor={sensor}"))).filter(|it| it["id"] != first)
        });
        assert_eq!((&thaw["max"], &thaw["acknowledged"]), (&json!(25.0), &json!(null)));
        until("it pages", || alertmanager.has_paged("TiertrackExcursion", ("excursion", thaw["id"].as_str().unwrap())));
    }
}

#[test]
fn maintenance_holds_pages_until_its_end_and_changes_no_record() {
    let (alertmanager, network, sensors) = start(&[]);
    let root = network.api("r1");
    let window = json!({"labels": {"region": "north"}, "from": now(), "to": now() + 3_600_000, "note": "new seals"});
    let [first, again] = [(); 2].map(|()| root.post("/api/v1/maintenance", &window).unwrap());
    assert_eq!((&first, &first["warnings"]), (&again, &json!([])));
    assert_eq!(refusal(root.post("/api/v1/maintenance", &json!({"labels": {}, "to": now() / 1000, "note": "x"}))), 400);
    let slip = network.cli("r1", &["maintenance", "add", "region=nrth", "--for", "1h", "--note", "x"]);
    assert!(String::from_utf8_lossy(&slip.stderr).contains("no sensor has region=nrth"), "{slip:?}");
    assert!(succeeded(network.cli("r1", &["maintenance"])).contains("new seals"));

    ["t1", "t2"].into_iter().for_each(|sensor| sensors.set(sensor, 12.0));
    let held = await_excursion(&network, "r1", "sensor=t1");
    await_excursion(&network, "r1", "sensor=t2");
    sensors.set("t2", 4.0);
    await_excursion(&network, "r1", "sensor=t2&open=false");
    alertmanager.await_repeats();
    assert_eq!(alertmanager.pages("operators", "t1"), 0);

    // A short window takes over from the long one, and ends by itself.
    let to = now() + 5000;
    root.post("/api/v1/maintenance", &json!({"labels": {"sensor": "t1"}, "to": to, "note": "last screws"})).unwrap();
    succeeded(network.cli("r1", &["maintenance", "end", first["id"].as_str().unwrap()]));
    let paged_at = eventually("what is still open pages", || (alertmanager.pages("operators", "t1") > 0).then(now));
    alertmanager.await_repeats();
    assert!(paged_at >= to && alertmanager.pages("operators", "t2") == 0);
    assert_eq!(await_excursion(&network, "r1", "sensor=t1"), held);

    // One that is paging is held too.
    succeeded(network.cli("r1", &["maintenance", "add", "depot=d1", "--for", "1h", "--note", "again"]));
    until("it is withdrawn", || !alertmanager.has("TiertrackExcursion", ("sensor", "t1")));
}

#[test]
fn a_defrost_pages_only_once_it_has_outlasted_its_grace() {
    let (alertmanager, network, sensors) = start(&[]);
    for (sensor, value) in [("door1", 1.0), ("door2", 1.0), ("t1", 12.0), ("t2", 12.0)] {
        sensors.set(sensor, value);
    }
    for sensor in ["t1", "t2"] {
        await_excursion(&network, "r1", &format!("sensor={sensor}&explained=true"));
    }
    sensors.set("t2", 4.0);
    await_excursion(&network, "r1", "sensor=t2&open=false&explained=true");
    alertmanager.await_repeats();
    assert_eq!(alertmanager.pages("operators", "t1"), 0);
    sensors.set("door1", 0.0);
    until("the one that stays warm pages", || alertmanager.pages("operators", "t1") > 0);
    assert_eq!(alertmanager.pages("operators", "t2"), 0);
    assert_eq!(network.api("r1").get("/api/v1/excursions/counts").unwrap()["ended_unacknowledged"], 0);
}
