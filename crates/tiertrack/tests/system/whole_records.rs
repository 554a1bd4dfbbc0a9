//! A record has every reading that had counted, or names the depot that has more. A whole one names none.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::common::{Network, eventually, now, succeeded};
use crate::reader::Reader;

const HOUR: i64 = 3_600_000;

fn write_sensors(folder: &Path, rows: &str) {
    fs::write(
        folder.join("sensors.csv"),
        format!("sensor,depot,owner,max_c,valid_max\nspare,d1,none,8,60\nother,d2,none,8,60\n{rows}"),
    )
    .unwrap();
}

struct Site {
    network: Network,
    acme: Reader,
}

impl Site {
    fn start() -> Site {
        let write = |folder: &Path| {
            fs::write(folder.join("queries.toml"), "[q]\nsql = \"SELECT max(value) FROM latest\"\nwithin = 0\n")
                .unwrap();
            fs::write(folder.join("depots.csv"), "depot,hub\nd1,h1\nd2,h1\n").unwrap();
            fs::write(folder.join("rules.toml"), "[warm]\nwhen = \"value > max_c\"\nfor = \"30m\"\n").unwrap();
            write_sensors(folder, "logger,d1,acme,8,60\n");
        };
        let network = Network::start_with(write, &["--no-sensors", "--tune", "archive=2"]);
        let token =
            succeeded(network.cli("r1", &["token", "create", "acme", "--role", "view", "--only", "owner=acme"]));
        Site { acme: Reader::of(&network).with(token.trim()), network }
    }

    fn apply(&self, rows: &str) {
        let folder = self.network.path("fleet");
        write_sensors(&folder, rows);
        succeeded(self.network.cli("r1", &["fleet", "apply", folder.to_str().unwrap(), "--yes"]));
    }

    /// Returns once it has counted.
    fn send(&self, depot: &str, sensor: &str, time: i64, value: f64) -> i64 {
        let reading = json!([{"sensor": sensor, "time": time, "value": value}]);
        let is_taken = |receipt: &Value| receipt["accepted"] == 1;
        let receipt = eventually("it is taken", || {
            self.network.api(depot).post("/api/v1/readings", &reading).ok().filter(is_taken)
        });
        let through = receipt["through"].as_i64();
        self.network.await_source(depot, "it has counted", |it| it["covered_to"].as_i64() >= through);
        through.unwrap()
    }

    fn await_archived(&self, depot: &str, time: i64) {
        self.network.await_source(depot, "it is archived", |it| it["archived_to"].as_i64() >= Some(time));
    }

    /// Hubs store only where they find the archive's id.
    fn let_hubs_store(&self, may_store: bool) {
        let places = [self.network.path("network/archive/id"), self.network.path("id")];
        fs::rename(&places[usize::from(may_store)], &places[usize::from(!may_store)]).unwrap();
    }

    /// What a record, a report and a question each lack, and their texts.
    fn read(&self, sensor: &str, (from, to): (i64, i64)) -> [(String, String); 3] {
        let (from, to) = (from.to_string(), to.to_string());
        let sql = format!("SELECT max(value) FROM readings WHERE sensor = '{sensor}'");
        [("record", ("sensor", sensor)), ("report", ("sensor", sensor)), ("ask", ("sql", &sql))].map(
            |(route, subject)| {
                let reply = self.acme.get(route, &[subject, ("from", &from), ("to", &to), ("partial", "true")]);
                let lacks = reply.headers().get("tiertrack-lacks").map_or("", |it| it.to_str().unwrap()).to_owned();
                let (status, text) = (reply.status(), reply.text().unwrap());
                assert_eq!(status, 200, "{route}: {text}");
                (lacks, text)
            },
        )
    }

    #[track_caller]
    fn assert_whole(&self, sensor: &str, period: (i64, i64), value: &str) {
        for (lacks, text) in self.read(sensor, period) {
            assert!(lacks.is_empty() && text.contains(value), "{lacks}\n{text}");
        }
    }

    /// A store that was under way may have taken the reading after all.
    #[track_caller]
    fn assert_named(&self, sensor: &str, period: (i64, i64), depot: &str, value: &str) {
        for (lacks, text) in self.read(sensor, period) {
            assert!(lacks.contains(depot) || text.contains(value), "{lacks}\n{text}");
        }
    }
}

#[test]
fn a_late_reading_is_named_until_it_is_archived_wherever_its_sensor_has_gone() {
    let (site, day) = (Site::start(), now() - 48 * HOUR);
    let (early, late) = ((day, day + 10 * HOUR), (day + 11 * HOUR, day + 20 * HOUR));
    for hour in [1, 12, 12] {
        site.send("d1", "logger", day + hour * HOUR + now() % 60_000, 4.125);
    }
    site.await_archived("d1", site.send("d1", "logger", day + 19 * HOUR, 4.125));
    site.assert_whole("logger", late, "4.125");

    site.let_hubs_store(false);
    site.send("d1", "spare", early.0 + HOUR, 3.0);
    let logged_at = site.send("d1", "logger", day + 12 * HOUR + 61_000, 15.375);
    for rows in [None, Some("logger,d2,acme,8,60\n"), Some("")] {
        rows.into_iter().for_each(|rows| site.apply(rows));
        site.assert_named("logger", late, "d1", "15.375");
        site.assert_whole("logger", early, "4.125");
    }
    site.let_hubs_store(true);
    site.await_archived("d1", logged_at);
    site.assert_whole("logger", late, "15.375");
}

#[test]
fn a_question_names_a_sensor_that_the_archive_has_not_heard_of() {
    let site = Site::start();
    site.await_archived("d1", site.send("d1", "logger", now(), 4.125));
    site.let_hubs_store(false);
    site.apply("logger,d1,acme,8,60\nfridge,d2,acme,8,60\n");
    let time = now();
    site.send("d2", "fridge", time, 15.375);
    let (time, sql) = (time.to_string(), "SELECT max(value) FROM readings WHERE sensor = 'fridge'");
    for (route, subject) in [("record", ("sensor", "fridge")), ("report", ("sensor", "fridge")), ("ask", ("sql", sql))]
    {
        let reply = site.acme.get(route, &[subject, ("from", &time), ("to", &time)]);
        let (status, text) = (reply.status(), reply.text().unwrap());
        assert!(status == 409 && (route == "report" || text.contains("d2")), "{route}: {status} {text}");
    }
}

#[test]
fn a_former_owner_is_told_nothing_of_the_next_owners_depot() {
    let (mut site, began) = (Site::start(), now());
    site.await_archived("d1", site.send("d1", "logger", now(), 4.125));
    site.apply("logger,d2,bolt,8,60\n");
    site.await_archived("d2", site.send("d2", "other", now(), 4.0));
    site.await_archived("d2", site.send("d2", "logger", now(), 5.0));
    site.network.kill("d2");
    site.network.await_source("d2", "it is stale", |it| it["stale"] == true);
    let ended = now();
    site.await_archived("d1", ended);
    site.assert_whole("logger", (began, ended), "4.125");
}

#[test]
fn a_customers_report_has_the_limits_of_the_time_names_what_it_leaves_out_and_none_of_the_next_owners_values() {
    let (site, began) = (Site::start(), now());
    site.await_archived("d1", site.send("d1", "logger", now(), 11.0));
    let (began, ended) = (began.to_string(), now().to_string());
    let report = |to: &str| {
        site.acme.text(
            "report",
            &[("sensor", "logger"), ("sensor", "loger"), ("max", "rules"), ("gap", "1h"), ("from", &began), ("to", to)],
        )
    };
    site.network.api("r1").put("/api/v1/rules/warm", &json!({"when": "value > 20", "for": "30m"})).unwrap();
    site.apply("logger,d1,bolt,12,60\n");
    site.network.await_source("d1", "it has the new fleet", |it| it["fleet"].as_i64() > Some(0));
    let refused = json!([{"sensor": "logger", "time": now(), "value": 77.125}]);
    assert_eq!(site.network.api("d1").post("/api/v1/readings", &refused).unwrap()["accepted"], 0);
    let logged_at = site.send("d1", "logger", now() + 1000, 5.0);
    site.await_archived("d1", logged_at + 2000);

    let page = report(&ended);
    assert!(page.contains("Time above 8<") && page.contains("There is no sensor named loger"), "{page}");
    let page = report(&(logged_at + 2000).to_string());
    assert!(!page.contains("77.125"), "{page}");
}
