//! The made-up sensors behave as their profiles say, and the feeder loses nothing.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use serde_json::Value;
use tokio::sync::{mpsc, watch};

use super::*;
use crate::http::Bearer;
use crate::workload::generate::Shape;

const PERIOD_S: u32 = 20;

/// The sensors that jump by over 1.5 more than five times in the next period. No calm sensor does.
fn jumpy(traces: &mut Traces) -> BTreeSet<Arc<str>> {
    let mut jumpy = BTreeSet::new();
    for depot in &mut traces.depots {
        let seconds: Vec<_> = (0..PERIOD_S).map(|_| depot.step(0)).collect();
        for (index, sample) in seconds[0].iter().enumerate() {
            let jumps = seconds.windows(2).filter(|pair| (pair[0][index].value - pair[1][index].value).abs() > 1.5);
            jumpy.extend((jumps.count() > 5).then(|| sample.sensor.clone()));
        }
    }
    jumpy
}

#[test]
fn each_profile_makes_its_share_volatile() {
    let fleet = Shape::new(2, 1).fleet();
    let periods = |profile: &str| {
        let mut traces = Traces::new(&fleet, 1, profile.parse().unwrap());
        [(); 3].map(|()| jumpy(&mut traces))
    };
    assert!(periods("calm").iter().all(BTreeSet::is_empty));
    assert!(periods("flood").iter().all(|jumpy| jumpy.len() > 2_000));
    let (thrash, hop, flip) = (periods("thrash"), periods("hop:20"), periods("flip:20"));
    assert!(thrash.iter().chain(&hop).chain(&flip).all(|jumpy| jumpy.len() == 15));
    assert!(thrash[0] == thrash[1] && thrash[0] == thrash[2]);
    assert!(hop[0].is_disjoint(&hop[1]) && hop[0].is_disjoint(&hop[2]));
    assert!(flip[0].is_disjoint(&flip[1]) && flip[0] == flip[2]);
}

#[test]
fn a_depots_trace_needs_no_labels_and_no_other_depot() {
    let mut fleet = Shape::new(1, 1).fleet();
    fleet.sensor_labels.clear();
    fleet.sensors.iter_mut().for_each(|sensor| sensor.labels.clear());
    let [mut one, mut same, mut other] = [1, 1, 2].map(|seed| Traces::new(&fleet, seed, Profile::Thrash).depots);
    same[0].step(0);
    let samples = one[1].step(0);
    assert!(samples == same[1].step(0) && samples != other[1].step(0));
}

#[tokio::test]
async fn the_feeder_loses_nothing_to_an_outage() {
    let (accept, mut accepted) = mpsc::unbounded_channel();
    let requests = Arc::new(AtomicUsize::new(0));
    let depot = post(async move |_: Bearer, Json(batch): Json<Vec<Value>>| {
        if requests.fetch_add(1, Ordering::Relaxed) < 2 {
            return StatusCode::SERVICE_UNAVAILABLE;
        }
        batch.into_iter().for_each(|reading| drop(accept.send(reading)));
        StatusCode::OK
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = [("d0001".into(), format!("http://{}", listener.local_addr().unwrap()))].into();
    tokio::spawn(axum::serve(listener, Router::new().route("/api/v1/readings", depot)).into_future());

    let traces = Traces::new(&Shape::new(1, 1).fleet(), 1, Profile::Calm);
    let mut expected = traces.depots[0].clone();
    tokio::spawn(feed(traces, urls, "token", watch::channel(Profile::Calm).1));
    let mut start = None;
    for second in 0..3 {
        for sample in expected.step(0) {
            let reading = accepted.recv().await.unwrap();
            let time = *start.get_or_insert(reading["time"].as_i64().unwrap()) + second * 1_000;
            assert_eq!(reading, serde_json::to_value(Sample { time, ..sample }).unwrap());
        }
    }
}
