//! Each of `tests/format-*` was written by the first release that had that format. Every later release must read them, so if
//! one of these tests fails, fix the code: the folders may never be written again.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use tiertrack_archive::{Compactor, Point, Ranges};

use crate::logs::{Log, rows};
use crate::{HOUR, START, expected, files, in_folder, problems, record, upload};

fn sample(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(name)
}

/// Uneven times, and values of every size, so that every part of the coder is used.
fn rough() -> Vec<Point> {
    let noise = |step: i64| (step * step * 7919 + step * 104_729) % 1009;
    let value = |step: i64| {
        if step % 50 == 0 { (noise(step) - 500) * 1_999_999_999 } else { noise(step) % (1 + step / 20) * 62 }
    };
    (0..600)
        .map(|step| Point { time: START + step * 5000 + noise(step) + step / 200 * 60_000, value: value(step) })
        .collect()
}

#[tokio::test]
async fn the_first_format_is_still_read() {
    let archive = in_folder(&sample("format-1"));
    assert_eq!(record(&archive, "a").await.unwrap(), expected("a", 0..32));
    assert_eq!(record(&archive, "b/ü").await.unwrap(), expected("b/ü", 0..32));
    assert_eq!(record(&archive, "rough").await.unwrap(), rough());
    let findings = archive.verify(&Default::default()).await.unwrap();
    assert!(findings.problems.is_empty(), "{findings:?}");
    assert_eq!(findings.depots["d2"].lost, Ranges::of(START + HOUR, START + 2 * HOUR));
}

/// An upgraded hub finds objects of the first format that are still to be merged, and goes on from them.
#[tokio::test]
async fn it_is_merged_beside_the_second_and_its_readings_have_no_log_times() {
    let (sample, folder) = (sample("format-1"), tempfile::tempdir().unwrap());
    for file in files(&sample) {
        let copy = folder.path().join(file.strip_prefix(&sample).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).and_then(|()| fs::copy(file, copy)).unwrap();
    }
    let archive = in_folder(folder.path());
    for hours in [31..33, 33..60] {
        archive.store("h1", vec![upload("d1", &["a", "b/ü"], hours)]).await.unwrap();
        assert_eq!(Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap(), 0);
    }
    assert!(files(&folder.path().join("incoming")).is_empty() && files(&folder.path().join("hours/d1")).is_empty());
    assert_eq!(problems(&archive, &[("d1", START + 60 * HOUR)]).await, [""; 0]);
    assert_eq!(record(&archive, "rough").await.unwrap(), rough());
    let found = Vec::from_iter(rows(&archive, "a").await.into_iter().map(|row| (row.point, row.logged_at)));
    let dated = |point: Point| (point, Some(point.time).filter(|&time| time > START + 31 * HOUR));
    assert_eq!(found, Vec::from_iter(expected("a", 0..60).into_iter().map(dated)));
}

#[tokio::test]
async fn the_second_format_is_read() {
    let (archive, log) = (in_folder(&sample("format-2")), Log::with_everything());
    assert_eq!(crate::logs::tail(&archive, log.end(), -1).await.1, log.batches);
    crate::assert_lacks_only_its_fleet(&archive, &[]).await;
}

/// Release 0.4.0 wrote it. One reading counts, and one that is an hour older is pending.
#[tokio::test]
async fn the_second_format_has_no_pending_reading_in_its_names() {
    let archive = in_folder(&sample("format-2-pending"));
    assert_eq!(record(&archive, "a").await.unwrap(), [Point { time: 1_799_506_886_000, value: 4000 }]);
}
