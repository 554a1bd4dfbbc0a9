//! Fills an archive with a fleet's simulated history, up to the present, by the code that hubs use. For measuring an
//! archive's size and the time to read it without waiting a month.
//!
//!     cargo run --release --example fill_archive -- FLEET file:///tmp/archive DAYS [SECONDS BETWEEN READINGS]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tiertrack::workload::sensors::{DepotTrace, Profile, Traces};
use tiertrack_archive::{Archive, Compactor, FleetChange, Piece, Upload};
use tiertrack_query::{Batch, Catalog, Mark, Reading};

const MINUTE: i64 = 60_000;
const HOUR: i64 = 60 * MINUTE;

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments: Vec<String> = std::env::args().skip(1).collect();
    let step = 1000 * if arguments.len() > 3 { arguments.remove(3).parse()? } else { 1 };
    ensure!(step > 0 && MINUTE % step == 0, "the seconds between readings must divide a minute");
    let [fleet, url, days] = <[String; 3]>::try_from(arguments).ok().context("give a fleet, a URL and days")?;
    let (fleet, archive) = (tiertrack_query::load(fleet.as_ref())?.0, Archive::open(&url.parse()?)?);
    let last_hour = tiertrack::clock::now().wall.to_time() / MINUTE * MINUTE - HOUR;
    let start = last_hour + HOUR - days.parse::<i64>()? * 24 * HOUR;
    let (catalog, cores) = (Catalog::found(&fleet, &BTreeMap::new())?, std::thread::available_parallelism()?.get());
    archive.store_fleet(vec![FleetChange::between(&Catalog::default(), &catalog, start, &BTreeMap::new())]).await?;

    // History goes an hour at a time, and is merged as it would have been.
    let traces = Traces::new(&fleet, 1, Profile::Calm).depots.into_iter().zip(fleet.depots.clone());
    let history = stream::iter(traces).map(|(mut trace, depot)| {
        let archive = archive.clone();
        let fill = async move || {
            let mut compactor = Compactor::new(archive.clone(), &depot.name);
            for after in (start..last_hour).step_by(HOUR as usize) {
                let mut upload = upload(&mut trace, &depot.name, after, after + HOUR, step);
                upload.piece.after = if after == start { -1 } else { after };
                archive.store(&depot.name, vec![upload]).await?;
                compactor.run(SystemTime::now()).await?;
            }
            anyhow::Ok((trace, depot))
        };
        tokio::task::spawn_blocking(|| tokio::runtime::Handle::current().block_on(fill()))
    });
    let mut depots: Vec<_> = history.buffered(2 * cores).map(|done| done?).try_collect().await?;

    // The last hour is left unmerged, which is the most that a reader can meet.
    let mut stored = 0;
    for after in (last_hour..last_hour + HOUR).step_by(MINUTE as usize) {
        for hub in &fleet.hubs {
            let own = depots.iter_mut().filter(|(_, depot)| depot.hub == hub.name);
            let uploads: Vec<_> =
                own.map(|(trace, depot)| upload(trace, &depot.name, after, after + MINUTE, step)).collect();
            stored += archive.store(&hub.name, uploads).await?.bytes;
        }
    }
    println!(
        "As first stored: {:.3} bytes a reading.",
        stored as f64 / (HOUR / step * fleet.sensors.len() as i64) as f64
    );
    Ok(())
}

/// Each step's readings are one batch, which is logged up to 30 ms later.
fn upload(trace: &mut DepotTrace, depot: &str, after: i64, to: i64, step: i64) -> Upload {
    let (mut names, mut batches) = (Vec::new(), Vec::new());
    for time in (after + 500..to).step_by(step as usize) {
        let samples = trace.step(time);
        if names.is_empty() {
            names = samples.iter().map(|sample| sample.sensor.to_string()).collect();
        }
        let readings =
            (0..).zip(samples).map(|(sensor, it)| Reading { sensor, time, value: (it.value * 1000.0).round() as i64 });
        batches.push(Batch::of_readings(time + rand::random_range(1..30), 1, readings.collect()));
    }
    let mark = |time: i64| Mark { count: (time / step) as u64 * names.len() as u64, boot: 1 };
    let piece = Piece { after, to, marks: Some((mark(after), mark(to))), batches, ..Piece::default() };
    Upload { depot: depot.into(), sensors: Arc::from(names), piece }
}
