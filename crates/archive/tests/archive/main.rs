//! The archive against a plain list of what was put in it.

mod damage;
mod doubts;
mod folder;
mod format;
mod identity;
mod leads;
mod logs;
mod merging;
mod s3;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use futures_util::TryStreamExt;
use tiertrack_archive::{Archive, Location, Piece, Point, Result, Upload, Wanted};
use tiertrack_query::{Batch, Mark, Reading, SensorNo};

const HOUR: i64 = 3_600_000;
/// The start of 2027.
const START: i64 = 1_798_761_600_000;

fn in_folder(folder: &Path) -> Archive {
    Archive::open(&Location::of_folder(folder).unwrap()).unwrap()
}

/// What a sensor reads in an hour, counted from `START`. Its values differ from every other's.
fn readings(sensor: &str, hour: i64) -> Vec<Point> {
    let own = sensor.bytes().map(i64::from).sum::<i64>() * 100;
    let point = |minute| Point { time: START + hour * HOUR + minute * 60_000, value: own + (hour + minute) % 7 * 63 };
    (1..=60).map(point).collect()
}

/// Each minute's readings are one batch, which is logged at their time.
fn upload(depot: &str, sensors: &[&str], hours: Range<i64>) -> Upload {
    let series = Vec::from_iter(sensors.iter().map(|sensor| expected(sensor, hours.clone())));
    let batch = |minute: usize| {
        let readings = (0..).zip(&series).map(|(sensor, points)| reading(sensor, points[minute]));
        Batch::of_readings(series[0][minute].time, 1, readings.collect())
    };
    let batches = (0..series.first().map_or(0, Vec::len)).map(batch).collect();
    let mark = |hour: i64| Mark { count: hour as u64 * 60 * sensors.len() as u64, boot: 1 };
    let (after, to) = (if hours.start == 0 { -1 } else { START + hours.start * HOUR }, START + hours.end * HOUR);
    let marks = Some((mark(hours.start), mark(hours.end)));
    let piece = Piece { after, to, marks, batches, ..Piece::default() };
    Upload { depot: depot.into(), sensors: sensors.iter().map(|&name| name.into()).collect(), piece }
}

fn reading(sensor: SensorNo, Point { time, value }: Point) -> Reading {
    Reading { sensor, time, value }
}

fn expected(sensor: &str, hours: Range<i64>) -> Vec<Point> {
    hours.flat_map(|hour| readings(sensor, hour)).collect()
}

async fn record(archive: &Archive, sensor: &str) -> Result<Vec<Point>> {
    let selection = archive.select(Wanted::Sensors([sensor.into()].into()), 0..i64::MAX).await?;
    selection.readings(sensor).try_concat().await
}

async fn problems(archive: &Archive, expected: &[(&str, i64)]) -> Vec<String> {
    let expected: BTreeMap<_, _> = expected.iter().map(|&(depot, to)| (depot.into(), to)).collect();
    archive.verify(&expected).await.unwrap().problems.iter().map(|problem| format!("{problem:?}")).collect()
}

/// In order of name.
fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut found: Vec<_> = entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    found.sort();
    found
}

/// For an archive that has been given a log of `d1` with its versions of the fleet, and no change of fleet.
async fn assert_lacks_only_its_fleet(archive: &Archive, expected: &[(&str, i64)]) {
    let found = problems(archive, expected).await;
    assert!(matches!(&found[..], [only] if only.starts_with("Unlabelled { depot: \"d1\"")), "{found:?}");
}
