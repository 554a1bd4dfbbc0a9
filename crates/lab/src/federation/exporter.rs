//! A depot as Prometheus sees it: each sensor's last value, and a counter of each door's openings.

use std::fmt::Write as _;
use std::io::Write as _;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use axum::Router;
use axum::http::header::CONTENT_ENCODING;
use axum::routing::get;
use flate2::Compression;
use flate2::write::GzEncoder;

use super::promql::{CUSTOMER, LABELS, OPENINGS, VALUE};
use crate::bench::clock::{Stopwatch, now};
use crate::bench::workload::Workload;
use tiertrack_check::Ms;
use tiertrack_check::fleet::Fleet;

#[derive(Clone)]
pub struct Exporter(Arc<Mutex<State>>);

struct State {
    sensors: Vec<Sensor>,
    /// When it was scraped: at most twice a second, for the length of one run.
    scrapes: Vec<Ms>,
}

struct Sensor {
    labels: String,
    value: Option<f64>,
    /// For doors only.
    openings: Option<u64>,
}

impl Sensor {
    fn new(fleet: &Fleet, sensor: usize) -> Sensor {
        let pair = |label: &&str| Some(format!("{label}=\"{}\"", fleet.label(sensor, label)?));
        let labels: Vec<_> = ["kind"].iter().chain(&LABELS).chain(&[CUSTOMER, "sensor"]).filter_map(pair).collect();
        let openings = (fleet.label(sensor, "kind") == Some("door")).then_some(0);
        Sensor { labels: labels.join(","), value: None, openings }
    }
}

impl Exporter {
    /// Reads and serves in the background, for as long as the runtime lasts.
    pub async fn start(workload: Arc<Workload>, depot: usize, address: SocketAddr) -> Result<Exporter> {
        let sensors = workload.fleet.depots[depot].sensors.iter().map(|&id| Sensor::new(&workload.fleet, id)).collect();
        let exporter = Exporter(Arc::new(Mutex::new(State { sensors, scrapes: Vec::new() })));
        let served = exporter.clone();
        let app = Router::new().route("/metrics", get(async move || ([(CONTENT_ENCODING, "gzip")], served.scrape())));
        tokio::spawn(axum::serve(tokio::net::TcpListener::bind(address).await?, app).into_future());
        tokio::spawn(exporter.clone().read(workload, depot));
        Ok(exporter)
    }

    /// The last scrape at or before `time`.
    pub fn scraped_by(&self, time: Ms) -> Option<Ms> {
        self.state().scrapes.iter().rfind(|&&at| at <= time).copied()
    }

    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.0.lock().expect("no thread panicked")
    }

    async fn read(self, workload: Arc<Workload>, depot: usize) {
        let (clock, mut trace) = (Stopwatch::new(workload.start), workload.trace(depot));
        let ids = &workload.fleet.depots[depot].sensors;
        for second in 0..(workload.plan.length() / 1000) as u32 {
            clock.reach(workload.time_of(depot, second) - clock.start).await;
            let mut state = self.state();
            for reading in trace.readings(second..second + 1) {
                let sensor = &mut state.sensors[ids.partition_point(|&id| id < reading.sensor)];
                let opened = sensor.value.replace(reading.value) == Some(0.0) && reading.value == 1.0;
                sensor.openings = sensor.openings.map(|openings| openings + u64::from(opened));
            }
        }
    }

    fn scrape(&self) -> Vec<u8> {
        let (mut state, mut text) = (self.state(), String::new());
        state.scrapes.push(now());
        for Sensor { labels, value, openings } in &state.sensors {
            for (name, value) in [(VALUE, *value), (OPENINGS, openings.map(|openings| openings as f64))] {
                if let Some(value) = value {
                    writeln!(text, "{name}{{{labels}}} {value}").expect("a string takes any text");
                }
            }
        }
        let mut gzip = GzEncoder::new(Vec::new(), Compression::best());
        gzip.write_all(text.as_bytes()).and_then(|()| gzip.finish()).expect("a vector takes any bytes")
    }
}
