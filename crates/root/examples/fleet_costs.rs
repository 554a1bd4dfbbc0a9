//! What founding, restarting and changing a fleet cost a root: `cargo run --release -p tiertrack-root --example fleet_costs -- DIR`.
//!
//! The folder is one from `tiertrack generate`. Set `RAYON_NUM_THREADS` to the root's cores.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use tiertrack_protocol::message::{LayoutChange, MemberRevision, Revision, RootToHub};
use tiertrack_protocol::wire::Encoder;
use tiertrack_protocol::{DepotConfig, Tuning};
use tiertrack_query::{Catalog, FleetPatch, Founding};
use tiertrack_root::{Change, Command, State};

const TIME: i64 = 1_800_000_000_000;

/// This process's processor seconds and resident megabytes.
fn usage() -> (f64, f64) {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let field = |place| stat.split(' ').nth(place).and_then(|text| text.parse().ok()).unwrap_or(0.0);
    ((field(13) + field(14)) / 100.0, field(23) * 4096.0 / 1e6)
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, (used, _)) = (Instant::now(), usage());
    let (outcome, (now_used, megabytes)) = (work(), usage());
    println!("{what:28} {:7.3} s {:6.2} core-s {megabytes:5.0} MB", began.elapsed().as_secs_f64(), now_used - used);
    outcome
}

fn main() -> Result<(), Box<dyn Error>> {
    let dir = std::env::args_os().nth(1).ok_or("name a fleet folder")?;
    let folder = timed("read", || Founding::read(dir.as_ref()))?;
    timed("warn", || folder.warnings());
    timed("check", || State::check_founding(&folder.catalog))?;
    let Founding { fleet, catalog, .. } = folder;
    let mut sensors = Vec::from_iter(fleet.sensors.iter().step_by(fleet.sensors.len().div_ceil(1000)).cloned());
    sensors.iter_mut().for_each(|it| it.labels[2] = if it.labels[2] == "dock" { "reefer" } else { "dock" }.into());
    let edit = FleetPatch { sensor_labels: Some(fleet.sensor_labels.clone()), sensors, ..FleetPatch::default() };
    let column = FleetPatch {
        sensor_labels: Some([&fleet.sensor_labels[..], &["owner".into()]].concat()),
        ..FleetPatch::default()
    };
    timed("drop the rows", || drop(fleet));
    let found = Command::Found { catalog: catalog.into(), tuning: Tuning::default(), admin: [0; 32], time: TIME };
    let (parts, mut state) = (timed("cut into parts", move || found.founding_parts()), State::default());
    timed(&format!("apply {} parts", parts.len()), || parts.into_iter().for_each(|part| drop(state.apply(part))));
    let snapshot = timed("snapshot", move || state.snapshot());
    let mut state = timed("restore", || State::restore(&snapshot))?;
    let history: usize = state.history().blocks().iter().map(|block| block.bytes.len()).sum();
    println!("the snapshot has {} bytes, of which the history {history}", snapshot.len());
    configs(state.catalog());

    let query = r#"{"sql": "SELECT region, count(*) FROM latest WHERE value > 7.5 GROUP BY region", "within": 2}"#;
    let rule = r#"{"when": "kind = 'temperature' AND value > 30", "for": "5m"}"#;
    for (what, change) in [
        ("a query", Change::PutQuery { name: "added".into(), text: serde_json::from_str(query)? }),
        ("1,000 sensors", Change::PatchFleet(edit.into())),
        ("a deletion", Change::DeleteQuery { name: "warm_units".into() }),
        ("a rule", Change::PutRule { name: "added".into(), text: serde_json::from_str(rule)? }),
        ("a column", Change::PatchFleet(column.into())),
    ] {
        let command = Command::Admin { who: "admin".into(), time: TIME, change };
        timed(&format!("{what}: try"), || state.duplicate().rehearse(command.clone()))?;
        timed(&format!("{what}: apply"), || state.apply(command));
    }
    Ok(())
}

/// For up to 200 depots of each size, sent on one link.
fn configs(catalog: &Catalog) {
    let mut compiler = catalog.compiler();
    for sizes in [1..100, 100..10_000, 10_000..65_536] {
        let depots =
            catalog.depot_ids().into_iter().filter(|&id| sizes.contains(&catalog.depots[id as usize].sensors.len()));
        let depots = Vec::from_iter(depots.take(200));
        depots.iter().for_each(|&depot| drop(compiler.layout(depot)));
        let (mut encoder, mut micros, mut bytes) = (Encoder::<RootToHub>::default(), [0; 2], 0);
        for &depot in &depots {
            let began = Instant::now();
            let config = DepotConfig { layout: Arc::new(compiler.layout(depot)), ..DepotConfig::default() };
            let (compiled, layout) = (Instant::now(), LayoutChange::Replaced(Some(config.into())));
            let members = vec![MemberRevision { depot, layout, ..MemberRevision::default() }];
            bytes += encoder.encode(&RootToHub::Revise(Revision { members, ..Revision::default() })).len();
            micros = [
                micros[0] + (compiled - began).as_micros() as usize,
                micros[1] + compiled.elapsed().as_micros() as usize,
            ];
        }
        let [compiling, encoding, bytes] = [micros[0], micros[1], bytes].map(|sum| sum / depots.len().max(1));
        println!("a config of {sizes:?} sensors: {compiling} µs to compile, {encoding} to encode, {bytes} bytes");
    }
}
