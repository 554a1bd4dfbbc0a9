//! Damage that one mirror does not make good: in old segments, in two files at once, or after a power cut.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use fastrand::Rng;
use tiertrack_log::{DiskLog, SEGMENT_BYTES, Scrub};
use tiertrack_query::{Cut, Log};

use crate::faulty_disk::FaultyDisk;
use crate::guarded::{append, named, open, read, sample};

pub const SEGMENT: &str = "0000000000.log";
pub const MIRROR: &str = "0000000000.mirror";
pub const COPY: &str = "0000000000.copy";

/// A log of 100 batches in many segments, of which only the last has a mirror.
pub fn old_files() -> BTreeMap<String, Vec<u8>> {
    let disk = FaultyDisk::default();
    sample(&disk, 100).save_totals(100, b"totals").unwrap();
    let files = disk.files();
    assert!(named(&files, ".log").len() > 2 && named(&files, ".mirror").len() == 1);
    files
}

/// Destroys `count` bytes that end `from_end` before the end.
pub fn spoil(files: &mut BTreeMap<String, Vec<u8>>, name: &str, from_end: usize, count: usize) {
    files.get_mut(name).unwrap().iter_mut().rev().skip(from_end).take(count).for_each(|byte| *byte ^= 0xAA);
}

fn batches_in(files: BTreeMap<String, Vec<u8>>) -> usize {
    read(&mut open(&FaultyDisk::holding(files)).unwrap()).len()
}

#[test]
fn damage_of_any_width_to_segments_with_no_mirror_loses_nothing() {
    let sound = old_files();
    for (from_end, count) in [(10, 20), (0, 60), (0, usize::MAX)] {
        let mut files = sound.clone();
        for name in [SEGMENT, "0000000001.log"] {
            spoil(&mut files, name, from_end, count);
            assert_eq!(batches_in(files.clone()), 100);
        }
        files.remove(SEGMENT);
        assert_eq!(batches_in(files), 100);
    }
}

#[test]
fn damage_to_different_bytes_of_one_frame_in_both_files_loses_nothing() {
    let disk = FaultyDisk::default();
    drop(sample(&disk, 9));
    for (mut files, other, batches) in [(old_files(), COPY, 100), (disk.files(), MIRROR, 9)] {
        spoil(&mut files, SEGMENT, 0, 4);
        spoil(&mut files, other, 8, 4);
        assert_eq!(batches_in(files), batches, "{other}");
    }
}

#[test]
fn copies_that_are_missing_or_damaged_are_made_again_and_go_with_their_segments() {
    let (sound, mut files) = (old_files(), old_files());
    spoil(&mut files, COPY, 0, 30);
    files.remove("0000000001.copy").unwrap();
    let disk = FaultyDisk::holding(files);
    let (mut log, mut scrub) = (open(&disk).unwrap(), Scrub::default());
    (0..20).for_each(|now| scrub.step(&mut log, now, None).unwrap());
    assert!(named(&sound, ".copy").iter().all(|name| disk.files()[name] == sound[name]));
    log.trim(101).unwrap();
    assert_eq!(named(&disk.files(), ".copy"), [""; 0]);
}

#[test]
fn what_was_reported_outlasts_a_power_cut_that_also_damages_its_segment() {
    let disk = FaultyDisk::default();
    sample(&disk, 9).harden();
    for seed in 0..20 {
        let mut files = disk.after_power_cut(&mut Rng::with_seed(seed)).files();
        spoil(&mut files, SEGMENT, 0, 100);
        assert_eq!(batches_in(files), 9);
    }
}

#[test]
fn a_log_that_is_shortened_with_its_mirror_lists_the_loss() {
    let disk = FaultyDisk::default();
    let mut log = sample(&disk, 9);
    let length = disk.files()[SEGMENT].len();
    append(&mut log, 10, 7).unwrap();
    for kept in [length, length + 15] {
        let mut files = disk.files();
        [SEGMENT, MIRROR].into_iter().for_each(|name| files.get_mut(name).unwrap().truncate(kept));
        let disk = FaultyDisk::holding(files);
        drop(open(&disk).unwrap());
        append(&mut open(&disk).unwrap(), 50, 8).unwrap();
        append(&mut open(&disk).unwrap(), 60, 9).unwrap();
        let log = open(&disk).unwrap();
        assert_eq!(log.cuts(), [Cut { after: 9, to: 10, is_open: true }]);
        assert_eq!(log.damaged_files(), 1);
    }
}

/// Nine batches, and then one a second for a minute. Damage takes that minute off the segment and its mirror.
fn lose_the_last_minute(after: impl FnOnce(&FaultyDisk) -> FaultyDisk) -> BTreeMap<String, Vec<u8>> {
    let disk = FaultyDisk::default();
    drop(sample(&disk, 9));
    let length = disk.files()[SEGMENT].len();
    let mut log = DiskLog::recovering(Arc::new(disk.clone()), SEGMENT_BYTES).unwrap().guarded();
    (1..=60).for_each(|second| append(&mut log, second * 1000, 7).unwrap());
    let mut files = after(&disk).files();
    for name in [SEGMENT, MIRROR] {
        files.get_mut(name).into_iter().for_each(|file| file.truncate(length));
    }
    files
}

#[test]
fn an_open_cut_reaches_past_all_that_was_lost_though_starts_are_interrupted() {
    let files = lose_the_last_minute(FaultyDisk::clone);
    for step in 0..60 {
        let disk = FaultyDisk::holding(files.clone());
        disk.state().failing = step..usize::MAX;
        drop(open(&disk));
        disk.state().failing = 0..0;
        drop(open(&disk).unwrap());
        let mut log = open(&disk).unwrap();
        assert_eq!(log.cuts(), [Cut { after: 9, to: 60_000, is_open: true }], "{step}");
        log.forget_cuts().unwrap();
        assert_eq!((log.cuts(), open(&disk).unwrap().cuts()), (vec![], vec![]));
    }
}

#[test]
fn a_cut_ends_at_the_last_record_if_the_machine_has_run_since_and_its_seal_stands() {
    let disk = FaultyDisk::default();
    disk.state().machine_boot = Some("boot".into());
    let (mut log, mut lengths) = (sample(&disk, 8), Vec::new());
    for time in [9, 10] {
        append(&mut log, time, 7).unwrap();
        lengths.push(disk.files()[SEGMENT].len());
    }
    log.append(500, 7, &[]).unwrap();
    for (length, cuts) in lengths.into_iter().zip([vec![Cut { after: 9, to: 10, is_open: false }], vec![]]) {
        let mut files = disk.files();
        [SEGMENT, MIRROR].into_iter().for_each(|name| files.get_mut(name).unwrap().truncate(length));
        let disk = FaultyDisk::holding(files);
        disk.state().machine_boot = Some("boot".into());
        for _ in 0..2 {
            let log = open(&disk).unwrap();
            assert_eq!((&log.cuts(), log.last_time(), log.damaged_files()), (&cuts, Some(500), 1));
        }
    }
}

#[test]
fn an_open_cut_reaches_past_all_that_was_lost_after_a_power_cut() {
    let disk = FaultyDisk::holding(lose_the_last_minute(FaultyDisk::with_only_what_is_synced));
    disk.state().machine_boot = Some("the next".into());
    assert!((60_000..=65_000).contains(&open(&disk).unwrap().cuts()[0].to));
}

#[test]
fn a_short_last_segment_whose_mirror_is_damaged_too_is_repaired_or_lists_the_loss() {
    let disk = FaultyDisk::default();
    drop(sample(&disk, 9));
    let length = disk.files()[SEGMENT].len();
    for (kept, from_end) in (0..length).step_by(7).flat_map(|kept| [0, 15, 50, 100].map(|from_end| (kept, from_end))) {
        for is_wide in [false, true] {
            let mut files = disk.files();
            files.get_mut(SEGMENT).unwrap().truncate(kept);
            match is_wide {
                true => spoil(&mut files, MIRROR, from_end, 20),
                false => files.get_mut(MIRROR).unwrap()[length - 1 - from_end] ^= 4,
            }
            let mut log = open(&FaultyDisk::holding(files)).unwrap();
            append(&mut log, 50, 8).unwrap();
            let is_listed = !(log.gaps().is_empty() && log.cuts().is_empty()) && log.damaged_files() > 0;
            assert!(read(&mut log).len() == 10 || is_wide && is_listed, "{kept} {from_end} {is_wide}");
        }
    }
}

#[test]
fn junk_after_the_end_of_a_mirror_is_no_loss() {
    let disk = FaultyDisk::default();
    drop(sample(&disk, 9));
    let mut rng = Rng::with_seed(1);
    let noise = Vec::from_iter((0..4096).map(|_| rng.u8(..)));
    for junk in [&[0; 30][..], &[0; 4096], &noise[..30], &noise] {
        let mut files = disk.files();
        files.get_mut(MIRROR).unwrap().extend(junk);
        let disk = FaultyDisk::holding(files);
        drop(open(&disk).unwrap());
        let mut log = open(&disk).unwrap();
        append(&mut log, 50, 8).unwrap();
        assert!(log.gaps().is_empty() && log.cuts().is_empty(), "{} bytes", junk.len());
        assert_eq!((read(&mut log).len(), log.damaged_files()), (10, 0));
    }
}

/// Damage that takes a tenth batch off the segment, and zeroes it in the mirror, leaves the very same files.
#[test]
fn junk_after_the_end_of_a_mirror_is_listed_as_lost_if_its_length_is_unknown() {
    let disk = FaultyDisk::default();
    let mut log = sample(&disk, 9);
    let mut whole = disk.files();
    append(&mut log, 10, 7).unwrap();
    let (mut damaged, length) = (disk.files(), whole[SEGMENT].len());
    whole.get_mut(MIRROR).unwrap().resize(damaged[MIRROR].len(), 0);
    damaged.get_mut(SEGMENT).unwrap().truncate(length);
    damaged.get_mut(MIRROR).unwrap()[length..].fill(0);
    [&mut whole, &mut damaged].into_iter().for_each(|files| drop(files.remove("length")));
    assert!(whole == damaged);

    let mut log = open(&FaultyDisk::holding(whole)).unwrap();
    append(&mut log, 50, 8).unwrap();
    assert!(!log.cuts().is_empty(), "what may be a loss is not listed");
}

#[test]
fn a_backup_that_took_the_length_last_is_only_an_older_log() {
    let [live, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut log = DiskLog::open(live.path()).unwrap();
    for (time, name) in (1..).zip([SEGMENT, MIRROR, "length"]) {
        append(&mut log, time, 7).unwrap();
        fs::copy(live.path().join(name), backup.path().join(name)).unwrap();
    }
    let mut log = DiskLog::open(backup.path()).unwrap();
    append(&mut log, 50, 8).unwrap();
    assert_eq!((log.cuts(), log.damaged_files()), (vec![], 0));
}
