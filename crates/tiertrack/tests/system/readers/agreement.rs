//! Every reader of the archive against SQLite, over made-up days with moves, relabels, late uploads, a loss and a depot that goes off.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rusqlite::{Connection, params};
use tiertrack_query::Time;

use super::past::{HOUR, MINUTE, Past, exported, hour};

const STEP: i64 = 6;
const STEPS: i64 = 16;
const SENSORS: [&str; 3] = ["s0", "s1", "s2"];
const DEPOTS: [&str; 3] = ["d0", "d1", "d2"];
const CUSTOMERS: [&str; 2] = ["acme", "bulk"];

/// `eras` has what the fleet made of each sensor from `since` to `until`, and `readings` what was archived. `troubles` has the log that was not.
/// A depot owes a sensor's readings until that is moved away, or for good if it had gone off by then.
const SCHEMA: &str = "
    CREATE TABLE eras (sensor TEXT, depot TEXT, customer TEXT, came INT, since INT, until INT);
    CREATE TABLE readings (sensor TEXT, depot TEXT, customer TEXT, came INT, since INT, at INT, value INT);
    CREATE TABLE troubles (depot TEXT, first INT, last INT, fate TEXT);
    CREATE VIEW stays AS SELECT sensor, depot, came, max(until) AS went FROM eras GROUP BY sensor, came;
    CREATE VIEW lacks AS SELECT sensor, depot, max(first, came) AS first, last, fate FROM troubles JOIN stays USING (depot)
                         WHERE went >= first AND came <= last;";

struct World {
    past: Past,
    db: Connection,
    period: Range<Time>,
}

#[derive(Clone, Copy)]
struct Sensor {
    depot: usize,
    customer: usize,
    came: Time,
    since: Time,
}

fn fleet(sensors: &[Sensor]) -> String {
    let lines = SENSORS
        .iter()
        .zip(sensors)
        .map(|(name, it)| format!(" {name},{},{}", DEPOTS[it.depot], CUSTOMERS[it.customer]));
    format!("sensor,depot,customer{}", String::from_iter(lines))
}

fn world(rng: &mut Pcg64) -> World {
    let mut sensors = [0, 1, 2].map(|depot| Sensor { depot, customer: depot % 2, came: 0, since: 0 });
    let (mut past, db, mut taken) =
        (Past::new(&fleet(&sensors)), Connection::open_in_memory().unwrap(), BTreeSet::new());
    db.execute_batch(SCHEMA).unwrap();
    let begin_era = |name: &str, it: Sensor| {
        db.execute("UPDATE eras SET until = min(until, ?) WHERE sensor = ?", params![it.since, name]).unwrap();
        let row = params![name, DEPOTS[it.depot], CUSTOMERS[it.customer], it.came, it.since, Time::MAX];
        db.execute("INSERT INTO eras VALUES (?, ?, ?, ?, ?, ?)", row).unwrap();
    };
    SENSORS.into_iter().zip(sensors).for_each(|(name, it)| begin_era(name, it));
    let (loss, outage) = (rng.random_range(0..STEPS), rng.random_range(STEPS / 3..STEPS));
    for step in 0..STEPS {
        let (after, to, place) = (hour(step * STEP), hour((step + 1) * STEP), rng.random_range(0..3));
        let sensor = &mut sensors[place];
        sensor.since = after + MINUTE;
        match rng.random_range(0..4) {
            further @ (1 | 2) => (sensor.depot, sensor.came) = ((sensor.depot + further) % 3, sensor.since),
            _ => sensor.customer = 1 - sensor.customer,
        }
        begin_era(SENSORS[place], *sensor);
        past.apply(after + MINUTE, &fleet(&sensors));
        let trouble =
            |row| db.execute::<(&str, Time, Time, &str)>("INSERT INTO troubles VALUES (?, ?, ?, ?)", row).unwrap();
        if step == loss {
            past.lose("d0", after + 2 * HOUR, after + 3 * HOUR);
            trouble(("d0", after + 2 * HOUR + 1, after + 3 * HOUR, "was lost before it could be archived"));
        }
        if step == outage {
            past.cut_off("d2");
            trouble(("d2", after + 1, Time::MAX, "is not archived yet, or is missing"));
        }
        for (name, it) in SENSORS.into_iter().zip(sensors).filter(|it| it.1.depot != 2 || step < outage) {
            for _ in 0..[0, 4, 12][rng.random_range(0..3)] {
                let earliest = if rng.random_ratio(1, 8) { after - 20 * HOUR } else { after };
                let time = (rng.random_range(earliest..to) / (15 * MINUTE) + 1) * 15 * MINUTE;
                let degrees = rng.random_range(5..20);
                if taken.insert((name, time)) {
                    past.upload(name, to, [(time, degrees)]);
                    let row = params![name, DEPOTS[it.depot], CUSTOMERS[it.customer], it.came, it.since, time, degrees];
                    db.execute("INSERT INTO readings VALUES (?, ?, ?, ?, ?, ?, ?)", row).unwrap();
                }
            }
        }
        past.archive_to(to);
        if rng.random_ratio(1, 6) {
            past.merge([2, 100][rng.random_range(0..2)]);
        }
    }
    let start = rng.random_range(0..STEP * STEPS / 2);
    let [start, end] = [start, rng.random_range(start + 30..STEP * STEPS)].map(|hours| hour(hours) + 7 * MINUTE);
    World { past, db, period: start..end }
}

fn as_text(time: &str) -> String {
    format!("strftime('%Y-%m-%dT%H:%M:%fZ', ({time}) / 1000.0, 'unixepoch')")
}

impl World {
    /// The query has one column of text. `$from` and `$to` are the period's first and last time, and `$within` is its readings.
    fn truth(&self, sql: &str) -> Vec<String> {
        let sql = sql.replace("$within", "(SELECT * FROM readings WHERE at BETWEEN $from AND $to)");
        let sql =
            sql.replace("$from", &self.period.start.to_string()).replace("$to", &(self.period.end - 1).to_string());
        self.db.prepare(&sql).unwrap().query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
    }

    /// What must be said of the period, for the sensors that satisfy a condition.
    fn lacks(&self, sensors: &str) -> BTreeSet<String> {
        let [first, last] = ["max(min(first), $from)", "min(last, $to)"].map(as_text);
        BTreeSet::from_iter(self.truth(&format!(
            "SELECT format('What %s logged from %s to %s %s.', depot, {first}, {last}, fate) FROM lacks
             WHERE {sensors} AND first <= $to AND last >= $from GROUP BY depot"
        )))
    }

    /// Its rows, and what it says that it lacks.
    fn run(&self, command: &[&str]) -> (Vec<String>, BTreeSet<String>) {
        let (csv, remarks) = self.past.run(command, &self.period);
        let lacks = remarks.lines().filter(|line| line.starts_with("What "));
        (csv.lines().skip(1).map(String::from).collect(), lacks.map(String::from).collect())
    }

    fn check_record_and_ask(&self, sensor: &str) {
        let own = format!("sensor = '{sensor}'");
        let rows =
            self.truth(&format!("SELECT {} || ',' || value FROM $within WHERE {own} ORDER BY at", as_text("at")));
        assert_eq!(self.run(&["record", sensor]), (rows, self.lacks(&own)));
        let (items, rest) = ("depot, customer, count(*), sum(value)", format!("WHERE {own} GROUP BY depot, customer"));
        let rows = self.truth(&format!("SELECT concat_ws(',', {items}) FROM $within {rest}"));
        assert_eq!(self.run(&["ask", &format!("SELECT {items} FROM readings {rest}")]), (rows, self.lacks(&own)));
    }

    /// Returns how many runs there are. One ends with the next reading of its stay, or with its era if that is sooner.
    fn check_rule(&self, sensor: &str) -> usize {
        let (own, [start, end]) = (format!("sensor = '{sensor}'"), ["min(at)", "finish"].map(as_text));
        let when = format!("{own} AND customer = 'acme' AND value > 8");
        let runs = self.truth(&format!(
            "WITH judged AS (SELECT readings.*, until, {when} AS holds FROM readings JOIN eras USING (sensor, customer, since)),
             marked AS (SELECT *, (holds, since) IS NOT (lag(holds) OVER stay, lag(since) OVER stay) AS begins,
                                  min(until, lead(at, 1, until) OVER stay) AS next
                        FROM judged WINDOW stay AS (PARTITION BY sensor, came ORDER BY at)),
             numbered AS (SELECT *, sum(begins) OVER (PARTITION BY sensor, came ORDER BY at) AS run FROM marked),
             ended AS (SELECT *, max(next) OVER (PARTITION BY came, run) AS finish FROM numbered WHERE holds)
             SELECT format('%s,%s,%s,%s,%d,%d', sensor, depot, {start}, {end}, min(value), max(value)) FROM ended GROUP BY came, run
             HAVING max(at) - min(at) >= {HOUR} AND min(at) <= $to AND finish > $from ORDER BY min(at)"
        ));
        let (found, said) = self.run(&["rules", "test", "--when", &when, "--for", "1h"]);
        assert_eq!(found, runs);
        // It also names what is lacking of a run outside the period.
        let (_, asked) = self.run(&["ask", &format!("SELECT count(*) FROM readings WHERE {when}")]);
        assert!(
            asked.iter().all(|line| said.iter().any(|it| it.split(" from ").next() == line.split(" from ").next())),
            "{said:?}"
        );
        let never = ["rules", "test", "--when", &format!("{own} AND value > 99"), "--for", "1h"];
        assert_eq!(self.run(&never), (Vec::new(), self.lacks(&own)));
        runs.len()
    }

    fn check_export(&self) {
        let lake = tempfile::tempdir().unwrap();
        assert_eq!(self.run(&["export", "parquet", lake.path().to_str().unwrap()]).1, self.lacks("1"));
        let rows =
            self.truth("SELECT concat_ws(',', sensor, depot, customer, at, value) FROM $within ORDER BY sensor, at");
        assert_eq!(exported(lake.path(), "sensor, depot, customer, epoch_ms(time), value::INT"), rows);
    }

    /// Returns its sections. Each must have the figures of its own readings, and whatever the fleet had there for an hour must have one.
    fn check_report(&self, column: &str, text: &str) -> Vec<String> {
        let meant = format!("{column} = '{text}'");
        let figures = self.truth(&format!(
            "SELECT concat_ws(' ', sensor, customer, min(value), max(value), count(*)) FROM $within WHERE {meant} GROUP BY sensor, customer"
        ));
        let due = self
            .truth(&format!("SELECT sensor FROM eras WHERE {meant} AND min(until, $to) - max(since, $from) > {HOUR}"));
        if figures.is_empty() && due.is_empty() {
            return Vec::new();
        }
        let subject =
            if column == "customer" { format!("--label=customer={text}") } else { format!("--{column}={text}") };
        // No reading from before the period stands for so short a time.
        let sections = self.past.report(&[&subject, "--gap", "10m"], &self.period);
        let found = sections.iter().filter(|it| !it.contains("No readings in this period")).map(|section| {
            let after = |word| section.split_once(word).unwrap().1.split(' ').next().unwrap();
            ["", " customer ", " Least ", " Greatest ", " Readings "].map(after).join(" ")
        });
        assert_eq!(Vec::from_iter(BTreeSet::from_iter(found)), figures, "{subject}");
        assert!(due.iter().all(|sensor| sections.iter().any(|it| it.starts_with(sensor))), "{subject}: {sections:?}");
        sections
    }

    fn check_report_of_sensor(&self, sensor: &str) {
        let (report, lacks) =
            (self.check_report("sensor", sensor).concat(), self.lacks(&format!("sensor = '{sensor}'")));
        for (cause, fate) in [("log was lost", "was lost"), ("not archived yet", "not archived yet")] {
            assert_eq!(report.contains(cause), lacks.iter().any(|it| it.contains(fate)), "{lacks:?}: {report}");
        }
    }
}

#[test]
fn every_reader_agrees_with_sqlite_and_names_the_same_gaps_with_duckdb() {
    let (mut runs, mut gaps) = (0, 0);
    let setting = |name, usual| std::env::var(name).map_or(usual, |text| text.parse().unwrap());
    for seed in (setting("FIRST_SEED", 0)..).take(setting("SEEDS", 10) as usize) {
        println!("seed {seed}");
        let world = world(&mut Pcg64::seed_from_u64(seed));
        for sensor in SENSORS {
            world.check_record_and_ask(sensor);
            world.check_report_of_sensor(sensor);
            runs += world.check_rule(sensor);
        }
        DEPOTS.into_iter().for_each(|depot| drop(world.check_report("depot", depot)));
        CUSTOMERS.into_iter().for_each(|customer| drop(world.check_report("customer", customer)));
        world.check_export();
        gaps += world.lacks("1").len();
    }
    assert!(runs >= 30 && gaps >= 5, "only {runs} runs and {gaps} gaps were compared");
}
