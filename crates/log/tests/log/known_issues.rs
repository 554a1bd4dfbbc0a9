//! Bugs that are still open. Each test is expected to fail at its last assertion.

use fastrand::Rng;
use tiertrack_query::{Log, Time};

use crate::faulty_disk::FaultyDisk;
use crate::guarded::{append, named, open, read, sample};

const SEGMENT: &str = "0000000000.log";
const MIRROR: &str = "0000000000.mirror";

/// A log of many segments. Twenty bytes near the end of the first are destroyed, and it has no mirror any more.
fn with_an_old_segment_damaged() -> FaultyDisk {
    let disk = FaultyDisk::default();
    sample(&disk, 100).save_totals(100, b"totals").unwrap();
    let mut files = disk.files();
    assert!(named(&files, ".log").len() > 1 && !files.contains_key(MIRROR));
    files.get_mut(SEGMENT).unwrap().iter_mut().rev().skip(10).take(20).for_each(|byte| *byte ^= 0xAA);
    FaultyDisk::holding(files)
}

#[test]
#[should_panic(expected = "an acknowledged batch is gone, and nothing says so")]
fn known_issue_a_log_that_is_shortened_with_its_mirror_passes_for_an_older_one() {
    let disk = FaultyDisk::default();
    let mut log = sample(&disk, 9);
    let length = disk.files()[SEGMENT].len();
    append(&mut log, 10, 7).unwrap();
    let mut files = disk.files();
    [SEGMENT, MIRROR].into_iter().for_each(|name| files.get_mut(name).unwrap().truncate(length));
    let mut log = open(&FaultyDisk::holding(files)).unwrap();
    assert!(
        read(&mut log).len() == 10 || log.damaged_files() > 0,
        "an acknowledged batch is gone, and nothing says so"
    );
}

#[test]
#[should_panic(expected = "a batch far from the damage is lost")]
fn known_issue_damage_to_a_segment_with_no_mirror_costs_all_of_it() {
    let found = read(&mut open(&with_an_old_segment_damaged()).unwrap());
    assert_eq!(found.first().map(|batch| batch.0), Some(1), "a batch far from the damage is lost");
}

/// Each operation of one append is tried as the first of those that fail.
#[test]
#[should_panic(expected = "a batch that a restart showed is gone")]
fn known_issue_a_batch_whose_sync_failed_is_shown_on_a_full_disk_though_it_is_not_durable() {
    for step in 0..4 {
        let disk = FaultyDisk::default();
        let mut log = sample(&disk, 5);
        let next = disk.state().writes + step;
        disk.state().failing = next..usize::MAX;
        drop(append(&mut log, 6, 7));
        drop(log);
        disk.state().failing = 0..0;
        disk.state().capacity = Some(0);
        let shown = read(&mut open(&disk).unwrap());
        let kept = read(&mut open(&disk.after_power_cut(&mut Rng::with_seed(1))).unwrap());
        assert_eq!(kept.len(), shown.len(), "a batch that a restart showed is gone");
    }
}

#[test]
#[should_panic(expected = "the damage cannot be set aside")]
fn known_issue_a_damaged_segment_cannot_be_recovered_on_a_full_disk() {
    let disk = with_an_old_segment_damaged();
    let mut log = open(&disk).unwrap();
    disk.state().capacity = Some(0);
    let error = log.reader().scan(-1, Time::MAX).and_then(|scan| scan.collect::<Result<Vec<_>, _>>()).unwrap_err();
    assert!(log.recover(&error).is_ok_and(|is_mended| is_mended), "the damage cannot be set aside");
}
