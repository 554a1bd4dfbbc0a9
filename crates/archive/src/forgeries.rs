//! Tests of what a stolen depot key can put in the archive, and of what release 0.2.0 let it put there.

use std::sync::Arc;
use std::time::SystemTime;

use futures_util::TryStreamExt;
use object_store::memory::InMemory;
use tiertrack_query::{Batch, Reading};
use tiertrack_series::LONGEST_RUN;

use crate::builder::{Blocks, Builder};
use crate::names::{ASIDE, HOURS, INCOMING, folder};
use crate::section::Order;
use crate::{Archive, Compactor, Coverage, Piece, Point, Problem, Ranges, Upload, Wanted};

const END: i64 = 10_000_000;
const HONEST: [Point; 1] = [Point { time: 5, value: 4000 }];

fn stretches(count: i64) -> Ranges {
    (0..count).map(|place| (2 * place, 2 * place + 1)).collect()
}

fn at_one_time(count: usize) -> Vec<Point> {
    (0..count as i64).map(|value| Point { time: 7, value: value / 1000 }).collect()
}

fn upload(lost: Ranges, points: &[Point]) -> Upload {
    let readings = points.iter().map(|&Point { time, value }| Reading { sensor: 0, time, value }).collect();
    let batches = Vec::from_iter(Some(Batch::of_readings(END, 1, readings)).filter(|it| !it.is_empty()));
    let piece = Piece { after: -1, to: END, lost, batches, ..Piece::default() };
    Upload { depot: "stolen".into(), sensors: ["x".into()].into(), piece }
}

/// A section with no order, as release 0.2.0 made them.
fn add(builder: &mut Builder, depot: &str, coverage: Coverage, sensor: &str, points: &[Point]) {
    let mut blocks = Blocks::default();
    blocks.push(sensor, 0, points);
    builder.add(depot, coverage, blocks, (Order::default(), Vec::new()));
    builder.sections.last_mut().unwrap().order = None;
}

async fn merge(archive: &Archive) -> usize {
    Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap()
}

#[tokio::test]
async fn a_piece_with_too_many_stretches_or_readings_at_one_time_is_refused() {
    let archive = Archive::in_store(Arc::new(InMemory::new()));
    let uploads =
        vec![upload(stretches(2000), &[]), upload(stretches(0), &at_one_time(100)), upload(stretches(1024), &HONEST)];
    assert_eq!(archive.store("h1", uploads).await.unwrap().refused, [0, 1]);
}

#[tokio::test]
async fn a_forged_part_is_set_aside_and_reported_and_the_rest_of_its_object_is_kept() {
    for (lost, points) in [(stretches(100_000), Vec::new()), (stretches(0), at_one_time(2 * LONGEST_RUN))] {
        let (archive, mut builder) = (Archive::in_store(Arc::new(InMemory::new())), Builder::default());
        add(
            &mut builder,
            "stolen",
            Coverage { kept: Ranges::of(-1, END).without(&lost), lost, ..Coverage::default() },
            "x",
            &points,
        );
        add(&mut builder, "d1", Coverage { kept: Ranges::of(-1, END), ..Coverage::default() }, "a", &HONEST);
        let (path, bytes) = builder.finish(folder(INCOMING, "h1"));
        archive.put(&path, bytes).await.unwrap();
        let record = async || {
            let selection = archive.select(Wanted::Sensors(["a".into()].into()), 0..END).await.unwrap();
            selection.readings("a").try_concat().await.unwrap()
        };
        assert_eq!(record().await, HONEST);

        assert_eq!([merge(&archive).await, merge(&archive).await], [1, 0]);
        assert_eq!(record().await, HONEST);
        let problems = archive.verify(&Default::default()).await.unwrap().problems;
        let is_reported = |it: &Problem| matches!(it, Problem::SetAside(name) if *name == format!("{ASIDE}/{path}"));
        assert!(problems.iter().any(is_reported), "{problems:?}");
    }
}

#[tokio::test]
async fn stretches_do_not_pile_up_as_objects_are_merged() {
    let archive = Archive::in_store(Arc::new(InMemory::new()));
    for after in [0, 10_000, 20_000] {
        let mut upload = upload(stretches(1000).iter().map(|it| (it.0 + after, it.1 + after)).collect(), &[]);
        (upload.piece.after, upload.piece.to) = (after, after + 10_000);
        archive.store("h1", vec![upload]).await.unwrap();
    }
    assert_eq!(merge(&archive).await, 0);
    let merged = archive.get(&archive.list(HOURS).await.unwrap()[0].location).await.unwrap();
    assert_eq!(Vec::from_iter(merged.sections.iter().map(|section| section.coverage.lost.len())), [1000; 3]);
}
