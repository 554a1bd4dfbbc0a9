//! A made-up run of a system that keeps every promise, for the tests to doctor.
//!
//! Its answers come from the plainest reading of the contract: each query's text over one table of all the covered
//! readings. So accepting it also shows that the checker's piecewise truth equals the whole.
//!
//! The run lasts 150 s. d2 is cut off from 40 s to 60 s, t3 is silent from 70 s to 90 s, d1's readings from 15 s to
//! 25 s come late, `hottest` is held from 50 s to 56 s, and d4 loses its disk at 95 s, with one batch that was not covered.
//! t2's readings from 70 s to 78 s come afterwards, one a second and newest first.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use rusqlite::Connection;
use tiertrack_check::api::{Answer, Frame, Row, Source};
use tiertrack_check::archive::Archive;
use tiertrack_check::excursions::Excursions;
use tiertrack_check::faults::{Fault, Faults, Outage};
use tiertrack_check::fleet::Fleet;
use tiertrack_check::observer::Event;
use tiertrack_check::questions::{Definition, Within};
use tiertrack_check::record::{Form, Watched};
use tiertrack_check::sent::{Batch, Line, Loss, Reading, Sent};
use tiertrack_check::throttling::Ingress;
use tiertrack_check::timing::RecoveryFrom;
use tiertrack_check::{Ms, Observer, Verdict, judge};

use crate::richer;

pub const START: Ms = 1_800_000_000_000;
const SECONDS: Ms = 150;
const DEPOTS: &str = "depot,hub,region\nd1,h1,north\nd2,h1,north\nd3,h2,south\nd4,h2,south\n";
const SENSORS: &str = "sensor,depot,kind\nt1,d1,temperature\no1,d1,door\nt2,d2,temperature\nu2,d2,temperature\n\
                       t3,d3,temperature\no3,d3,door\nt4,d4,temperature\no4,d4,door\n";
/// Name, aggregate, the kind that it is about, more conditions, whether by region, window in seconds, and bound.
const QUERIES: [(&str, &str, &str, &str, bool, Ms, Within); 7] = [
    ("warm", "count(*)", "temperature", "AND value > 8", true, 0, Within::Absolute(1.0)),
    ("total", "sum(value)", "temperature", "", false, 0, Within::Percent(1.0)),
    ("hottest", "max(value)", "temperature", "", false, 0, Within::Absolute(0.5)),
    ("openings", "count(*)", "door", "AND value = 1 AND previous = 0", true, 20, Within::Absolute(2.0)),
    ("mean", "avg(value)", "temperature", "", true, 30, Within::Absolute(0.1)),
    ("coldest", "min(value)", "temperature", "AND NOT previous > 3", false, 20, Within::Absolute(0.0)),
    ("rare", "max(value)", "door", "AND value BETWEEN -7.5 AND -7.5", false, 0, Within::Absolute(0.0)),
];
pub const T2: usize = 2;
pub const RESET_AT: Ms = at(94);

pub const fn at(second: Ms) -> Ms {
    START + second * 1000
}

#[derive(Clone)]
pub struct Run {
    /// One for each second. The last is the closing snapshot.
    pub frames: Vec<Frame>,
    /// What a second root says in one stream, each frame just after the first root's of that `time`. None at first.
    pub second_root: Vec<Frame>,
    pub sent: Vec<Sent>,
    pub outages: Vec<Outage>,
    /// Ingress in each second, in percent of the limit.
    pub ingress: Vec<u64>,
    pub recovery_from: RecoveryFrom,
    pub excursions: Excursions,
    pub archive: Option<Archive>,
    /// The `stale_after` of d2.
    pub stale_after: Ms,
}

pub fn fleet() -> Fleet {
    Fleet::parse(DEPOTS, SENSORS).unwrap()
}

pub fn definitions() -> Vec<Definition> {
    let define = |(name, aggregate, kind, more, by_region, every, within): (&str, _, _, _, bool, Ms, _)| {
        let table = if every > 0 { "readings" } else { "latest" };
        let (select, group) = if by_region { ("region, ", " GROUP BY region") } else { ("", "") };
        let sql = format!("SELECT {select}{aggregate} FROM {table} WHERE kind = '{kind}' {more}{group}");
        Definition {
            name: name.into(),
            sql,
            within,
            every: (every > 0).then(|| format!("{every}s")),
            ..Definition::default()
        }
    };
    QUERIES.into_iter().map(define).chain(richer::definitions()).collect()
}

fn sent(fleet: &Fleet, depot: usize) -> Sent {
    let batch = |second: Ms| {
        let reading = |sensor: usize, second: Ms| {
            let noise = (second * second * 31 + second * 7 + sensor as Ms * 13) % 127;
            let value =
                if fleet.sensors[sensor].name().starts_with('o') { (noise % 2) as f64 } else { noise as f64 / 10.0 };
            Reading { sensor, time: at(second), value }
        };
        let speaks = |sensor: &&usize| fleet.sensors[**sensor].name() != "t3" || !(70..90).contains(&second);
        let late = depot == 0 && (15..25).contains(&second);
        let memory = (80..88).contains(&second).then(|| reading(T2, 157 - second)).filter(|_| depot == 1);
        let live =
            fleet.depots[depot].sensors.iter().filter(speaks).filter(|&&it| it != T2 || !(70..78).contains(&second));
        let taken = live.map(|&sensor| reading(sensor, second)).chain(memory).collect();
        Batch { logged_at: Some(at(if late { 25 } else { second }) + 10), taken, ..Batch::default() }
    };
    let seconds = (0..SECONDS).filter(|second| depot != 3 || !(95..98).contains(second));
    let mut sent = Sent { batches: seconds.map(batch).collect(), ..Sent::default() };
    if depot == 3 {
        sent.losses.push(Loss { at: at(95), batches: 95, copied: 0 });
        sent.log = Some(log_without(&sent, 94..=94));
    }
    sent
}

/// The log that has every batch but these.
pub fn log_without(sent: &Sent, batches: RangeInclusive<usize>) -> Vec<Line> {
    let kept = sent.batches.iter().enumerate().filter(|(place, _)| !batches.contains(place));
    let line = |batch: &Batch, &Reading { sensor: name, time, value }| Line {
        logged_at: batch.logged_at.unwrap(),
        name,
        time,
        value,
    };
    kept.flat_map(|(_, batch)| batch.taken.iter().map(move |reading| line(batch, reading))).collect()
}

pub fn covered_to(depot: usize, second: Ms) -> Ms {
    match (depot, second) {
        (1, 41..=61) => at(39),
        (3, 95..=99) => RESET_AT,
        _ => at(second - 1),
    }
}

/// The readings that count, in order of time, with their `logged_at` and `previous`.
pub fn covered(sent: &Sent, to: Ms) -> Vec<(Ms, Reading, Option<Reading>)> {
    let mut log = sent.log.clone().unwrap_or_else(|| log_without(sent, usize::MAX..=usize::MAX));
    log.retain(|line| line.logged_at <= to);
    log.sort_by_key(|line| line.time);
    let mut previous = BTreeMap::new();
    let row = |Line { logged_at, name: sensor, time, value }| {
        (logged_at, Reading { sensor, time, value }, previous.insert(sensor, Reading { sensor, time, value }))
    };
    log.into_iter().map(row).collect()
}

/// With the log time of d4's break, if it has one.
type Logs<'a> = (&'a [Sent], Option<Ms>);

fn database(fleet: &Fleet, (sent, broke_at): Logs, second: Ms) -> Connection {
    let db = Connection::open_in_memory().unwrap();
    db.execute_batch(
        "CREATE TABLE log (sensor, kind, region, time, value REAL, previous REAL, elapsed REAL);
         CREATE TABLE shown (start, length); INSERT INTO shown VALUES (0, 0);
         CREATE VIEW readings AS SELECT * FROM log, shown WHERE time >= start AND time < start + length;
         CREATE VIEW latest AS SELECT *, max(time) FROM log GROUP BY sensor;",
    )
    .unwrap();
    let mut insert = db.prepare("INSERT INTO log VALUES (?, ?, ?, ?, ?, ?, ?)").unwrap();
    for (depot, sent) in sent.iter().enumerate() {
        for (_, Reading { sensor, time, value }, previous) in covered(sent, covered_to(depot, second)) {
            let previous = previous.filter(|it| depot != 3 || (Some(it.time) < broke_at) == (Some(time) < broke_at));
            let labels = &fleet.sensors[sensor].labels;
            let (previous, elapsed) = previous.map(|it| (it.value, (time - it.time) as f64 / 1000.0)).unzip();
            insert.execute((&labels[0], &labels[2], &labels[3], time, value, previous, elapsed)).unwrap();
        }
    }
    drop(insert);
    db
}

fn source(fleet: &Fleet, sent: &Sent, depot: usize, second: Ms) -> Source {
    let to = covered_to(depot, second);
    let (rows, stale) = (covered(sent, to), at(second) - to > 6000);
    let silent = |&sensor: &usize| {
        let last = rows.iter().rfind(|row| row.1.sensor == sensor).map(|row| row.0);
        (!stale && at(second) - last.unwrap_or(START) > 10_000).then(|| (fleet.sensors[sensor].name().to_owned(), last))
    };
    Source {
        fleet: 0,
        looking_back: false,
        owed: None,
        depot: fleet.depots[depot].name.clone(),
        hub: Some(fleet.hubs[fleet.depots[depot].home].clone()),
        covered_to: Some(to),
        readings: rows.len() as u64,
        pending: 0,
        stale,
        stale_after: None,
        silent: fleet.depots[depot].sensors.iter().filter_map(silent).collect(),
        reset_at: (!sent.losses.is_empty() && to > RESET_AT).then_some(RESET_AT),
        broke_at: None,
        hole: None,
        unarchived: None,
        lost: Vec::new(),
        archived_to: None,
        copied_to: None,
    }
}

fn frame(fleet: &Fleet, logs @ (sent, broke_at): Logs, second: Ms, closing: bool) -> Frame {
    let mut sources: Vec<_> = (0..sent.len()).map(|depot| source(fleet, &sent[depot], depot, second)).collect();
    sources[3].broke_at = broke_at.filter(|&at| at <= covered_to(3, second));
    let (now, held) = (database(fleet, logs, second), database(fleet, logs, 50));
    let mut answers = Vec::new();
    for ((name, aggregate, kind, _, by_region, every, _), definition) in QUERIES.into_iter().zip(definitions()) {
        let is_held = name == "hottest" && (51..=56).contains(&second);
        let (db, as_of) = if is_held { (&held, 50) } else { (&now, second) };
        let mut windows = vec![None];
        if every > 0 {
            let first = if closing { 0 } else { second / every - 2 };
            windows = (first..=second / every).map(|index| Some(at(index * every))).collect();
        }
        let regions = if by_region { vec![Some("north"), Some("south")] } else { vec![None] };
        let mut rows = Vec::new();
        for (window, region) in windows.iter().flat_map(|window| regions.iter().map(move |region| (*window, *region))) {
            db.execute("UPDATE shown SET start = ?, length = ?", (window, every * 1000)).unwrap();
            let sql = region
                .map_or(definition.sql.clone(), |region| format!("{} HAVING region = '{region}'", definition.sql));
            let value: Option<f64> = db.query_row(&sql, [], |row| row.get(aggregate)).ok();
            let value = value.or(["count(*)", "sum(value)"].contains(&aggregate).then_some(0.0));

            let fits = |sensor: &&tiertrack_check::fleet::Sensor| {
                sensor.labels[2] == kind && region.is_none_or(|region| sensor.labels[3] == region)
            };
            let mut stale: BTreeMap<usize, bool> = BTreeMap::new();
            for sensor in fleet.sensors.iter().filter(fits) {
                let source = &sources[sensor.depot];
                *stale.entry(sensor.depot).or_default() |= source.stale || source.silent.contains_key(sensor.name());
            }
            let least = stale.keys().map(|&depot| covered_to(depot, as_of)).min();
            let earlier = |&depot: &usize| (sources[depot].depot.clone(), Some(covered_to(depot, as_of)));
            rows.push(Row {
                values: Default::default(),
                group: region.map(|region| ("region".into(), region.into())).into_iter().collect(),
                window,
                value,
                low: value,
                high: value,
                settled: window.is_some_and(|start| least >= Some(start + every * 1000)),
                superseded: false,
                certain: None,
                covered_to: least,
                stale_sources: stale.values().filter(|stale| **stale).count() as u32,
                coverage: stale.keys().filter(|_| is_held).map(earlier).collect(),
            });
        }
        answers.push(Answer { query: name.into(), since: None, rows, dropped_windows: Vec::new() });
    }
    // They are about all the thermometers, as `total` is.
    answers.extend(richer::answers(&now, &answers[1].rows[0], second, closing));
    Frame { version: second as u64, time: at(second), throttled: Some(Vec::new()), sources, answers }
}

impl Run {
    pub fn honest() -> Run {
        let fleet = fleet();
        Run::of((0..fleet.depots.len()).map(|depot| sent(&fleet, depot)).collect())
    }

    /// The honest answers over these readings.
    pub fn of(sent: Vec<Sent>) -> Run {
        Run::breaking_at(sent, None)
    }

    pub fn breaking_at(sent: Vec<Sent>, broke_at: Option<Ms>) -> Run {
        let fleet = fleet();
        let frames =
            (0..=SECONDS + 1).map(|second| frame(&fleet, (&sent, broke_at), second, second > SECONDS)).collect();
        let outage = |node: &str, fault, from, to| Outage { node: node.into(), fault, from: at(from), to: at(to) };
        Run {
            frames,
            second_root: Vec::new(),
            sent,
            ingress: vec![20; SECONDS as usize + 2],
            recovery_from: RecoveryFrom::EachFailure,
            excursions: Excursions::default(),
            archive: None,
            stale_after: 10_000,
            outages: vec![outage("d2", Fault::Cut, 40, 60), outage("d4", Fault::Wipe, 95, 97)],
        }
    }

    pub fn judge(&self) -> Verdict {
        self.judge_events(1, |_| {})
    }

    /// Judges the run as if that many roots had sent every frame, after `doctor` has been at what clients got.
    pub fn judge_events(&self, roots: usize, doctor: impl FnOnce(&mut Vec<Event>)) -> Verdict {
        let (watched, faults) = self.observe(roots, doctor);
        let total = |second: usize| (at(second as Ms), self.ingress[..second].iter().sum());
        let ingress = Ingress::new(&(0..=self.ingress.len()).map(total).collect::<Vec<_>>(), 100.0);
        judge(&self.fleet(), &watched, &faults, &ingress, self.recovery_from, |depot| self.sent[depot].clone()).unwrap()
    }

    fn fleet(&self) -> Fleet {
        let mut fleet = fleet();
        fleet.depots[1].stale_after = self.stale_after;
        fleet
    }

    /// What is kept of the run for judging.
    pub fn observe(&self, roots: usize, doctor: impl FnOnce(&mut Vec<Event>)) -> (Watched, Faults) {
        let fleet = Arc::new(self.fleet());
        let mut observer = Observer::new(fleet.clone(), definitions()).unwrap();
        observer.begin(START, at(SECONDS));
        let mut events = self.events(roots);
        doctor(&mut events);
        events.into_iter().for_each(|event| observer.observe(event).unwrap());
        let roots: Vec<_> = (1..=roots).map(|number| format!("r{number}")).collect();
        let watched =
            Watched { excursions: self.excursions.clone(), archive: self.archive.clone(), ..observer.finish() };
        let waits = watched.epochs.iter().flat_map(|epoch| epoch.outages(&roots));
        let faults = Faults::new(&fleet, &roots, START, self.outages.iter().cloned().chain(waits).collect()).unwrap();
        (watched, faults)
    }

    /// Every tenth frame is a reply and the snapshot of a new stream, and the last is a reply. The rest are changes.
    fn events(&self, roots: usize) -> Vec<Event> {
        let mut events = Vec::new();
        let mut send = |client: usize, root, form, frame: &Frame| {
            let (client, from) = (client as u64, (frame.time > at(SECONDS)).then_some(START));
            if form != Form::Change {
                events.push(Event::Asking { client, at: frame.time, from });
            }
            events.push(Event::Received { client, root, form, at: frame.time + 5, frame: frame.clone() });
        };
        for (place, frame) in self.frames.iter().enumerate() {
            let forms = |opens: bool| match (frame.time > at(SECONDS), opens) {
                (true, _) => &[Form::Reply][..],
                (false, true) => &[Form::Reply, Form::Snapshot],
                (false, false) => &[Form::Change],
            };
            for root in 0..roots {
                forms(place % 10 == 0).iter().for_each(|&form| send(root, root, form, frame));
            }
            if let Some(place) = self.second_root.iter().position(|other| other.time == frame.time) {
                forms(place == 0).iter().for_each(|&form| send(roots, roots, form, &self.second_root[place]));
            }
        }
        events
    }

    /// The rows of one query in the frames of some seconds.
    pub fn rows(
        &mut self,
        query: &'static str,
        seconds: std::ops::RangeInclusive<usize>,
    ) -> impl Iterator<Item = &mut Row> {
        let answers = self.frames[seconds].iter_mut().flat_map(|frame| &mut frame.answers);
        answers.filter(move |answer| answer.query == query).flat_map(|answer| &mut answer.rows)
    }
}
