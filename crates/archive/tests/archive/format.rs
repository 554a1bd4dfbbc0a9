//! `tests/format-1` was written by the first release that had an archive. Every later release must read it, so if this
//! test fails, fix the code: the folder may never be written again.

use std::path::Path;

use tiertrack_archive::{Point, Ranges};

use crate::{HOUR, START, expected, in_folder, record};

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
    let archive = in_folder(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1"));
    assert_eq!(record(&archive, "a").await.unwrap(), expected("a", 0..32));
    assert_eq!(record(&archive, "b/ü").await.unwrap(), expected("b/ü", 0..32));
    assert_eq!(record(&archive, "rough").await.unwrap(), rough());
    let findings = archive.verify(&Default::default()).await.unwrap();
    assert!(findings.problems.is_empty(), "{findings:?}");
    assert_eq!(findings.depots["d2"].lost, Ranges::of(START + HOUR, START + 2 * HOUR));
}
