//! What must still work when there is no room.

use std::io::ErrorKind;

use fastrand::Rng;
use tiertrack_query::Log;

use crate::copies::{COPY, MIRROR, SEGMENT, old_files, spoil};
use crate::faulty_disk::FaultyDisk;
use crate::guarded::{append, named, offer_as_they_were, open, read, sample};

fn fill(disk: &FaultyDisk) {
    let used = disk.state().used();
    disk.state().capacity = Some(used);
}

/// Each operation of one append is tried as the first of those that fail.
#[test]
fn a_batch_whose_sync_failed_is_shown_on_a_full_disk_only_if_it_is_durable() {
    for (step, copies_on_write) in (0..4).flat_map(|step| [(step, false), (step, true)]) {
        let disk = FaultyDisk::default();
        disk.state().machine_boot = Some("boot".into());
        let mut log = sample(&disk, 5);
        let next = disk.state().writes + step;
        disk.state().failing = next..usize::MAX;
        let is_acknowledged = append(&mut log, 6, 7).is_ok();
        drop(log);
        disk.state().failing = 0..0;
        disk.state().capacity = Some(0);
        disk.state().copies_on_write = copies_on_write;
        let shown = read(&mut open(&disk).unwrap());
        let kept = read(&mut open(&disk.after_power_cut(&mut Rng::with_seed(1))).unwrap());
        assert_eq!(kept.len(), shown.len(), "a batch that a restart showed is gone");
        assert!(shown.len() >= 5 + usize::from(is_acknowledged), "step {step}");
    }
}

#[test]
fn a_damaged_segment_is_made_good_with_no_room_at_all() {
    let recent = FaultyDisk::default();
    drop(sample(&recent, 9));
    for (mut files, batches) in [(old_files(), 100), (recent.files(), 9)] {
        spoil(&mut files, SEGMENT, 10, 20);
        let disk = FaultyDisk::holding(files);
        disk.state().capacity = Some(0);
        let mut log = open(&disk).unwrap();
        assert_eq!((read(&mut log).len(), log.damaged_files()), (batches, 1));
    }
}

#[test]
fn a_segment_that_cannot_be_made_good_gets_its_gap_on_a_full_disk() {
    let recent = FaultyDisk::default();
    drop(sample(&recent, 9));
    for (mut files, other, last) in [(old_files(), COPY, 100), (recent.files(), MIRROR, 9)] {
        files.retain(|name, _| name == other || !name.ends_with(".copy"));
        [SEGMENT, other].into_iter().for_each(|name| spoil(&mut files, name, 70, 20));
        let disk = FaultyDisk::holding(files);
        fill(&disk);
        let mut log = open(&disk).unwrap();
        // What follows a cut is in a branch, until there is room to log it again.
        let in_line = read(&mut log).into_iter().map(|batch| batch.0);
        let in_branches = log.branches().into_iter().flat_map(|id| log.branch(id).unwrap()).map(|it| it.logged_at);
        let (end, losses) = (in_line.chain(in_branches).max(), log.gaps().len() + log.cuts().len());
        assert_eq!((end, losses, log.damaged_files()), (Some(last), 1, 1));
        disk.state().capacity = None;
        offer_as_they_were(&mut log);
        assert_eq!(read(&mut log).last().unwrap().0, last);
    }
}

/// What follows the damage must be written as a branch before the segment is cut, and takes more than the reserve.
#[test]
#[should_panic(expected = "it does not start")]
fn known_issue_a_large_last_segment_that_is_damaged_beyond_repair_needs_room_to_start() {
    let (disk, rng) = (FaultyDisk::default(), &mut Rng::with_seed(1));
    let open = |disk: &FaultyDisk| tiertrack_log::DiskLog::recovering(std::sync::Arc::new(disk.clone()), 1 << 19);
    let mut log = open(&disk).unwrap().guarded();
    for time in 1..=400 {
        let reading = |sensor| tiertrack_query::Reading { sensor, time, value: rng.i64(0..1_000_000) };
        log.append(time, 7, &Vec::from_iter((0..100).map(reading))).unwrap();
    }
    let mut files = disk.files();
    files.remove(MIRROR);
    files.get_mut(SEGMENT).unwrap()[2000..2100].fill(0);
    let disk = FaultyDisk::holding(files);
    fill(&disk);
    let has_started = open(&disk).is_ok();
    disk.state().capacity = None;
    assert_eq!(open(&disk).unwrap().branch(0).unwrap().last().unwrap().logged_at, 400);
    assert!(has_started, "it does not start");
}

#[test]
fn a_full_disk_gives_up_its_copies_for_readings() {
    let disk = FaultyDisk::holding(old_files());
    let mut log = open(&disk).unwrap();
    fill(&disk);
    append(&mut log, 101, 7).unwrap();
    assert_eq!(named(&disk.files(), ".copy"), [""; 0]);
}

/// Each change of layout takes a seal from the reserve, and sensors go on sending.
#[test]
fn readings_do_not_use_up_the_blocks_that_seals_begin() {
    let disk = FaultyDisk::default();
    disk.state().block = 4096;
    let mut log = tiertrack_log::DiskLog::recovering(std::sync::Arc::new(disk.clone()), 1 << 19).unwrap().guarded();
    append(&mut log, 1, 7).unwrap();
    fill(&disk);
    let mut time = 1;
    for _ in 0..100 {
        let refusal = (time + 1..).find_map(|time| append(&mut log, time, 7).err()).unwrap();
        assert_eq!(refusal.kind(), ErrorKind::StorageFull);
        time = log.last_time().unwrap() + 1;
        log.append(time, 7, &[]).or_else(|_| (log.release_reserve(), log.append(time, 7, &[])).1).unwrap();
    }
    assert!(disk.files()["reserve"].len() >= 56 << 10);
}

#[test]
fn a_seal_that_needs_no_room_outlasts_a_power_cut() {
    let disk = FaultyDisk::default();
    let mut log = sample(&disk, 5);
    disk.state().capacity = Some(0);
    for time in [10, 20] {
        assert_eq!(log.append(time, 7, &[]).unwrap_err().kind(), ErrorKind::StorageFull);
        log.seal_without_room(time).unwrap();
    }
    let disk = disk.after_power_cut(&mut Rng::with_seed(1));
    let mut log = open(&disk).unwrap();
    assert!(log.last_time() == Some(20) && append(&mut log, 19, 8).is_err());
    (21..100).for_each(|time| append(&mut log, time, 8).unwrap());
    assert_eq!(read(&mut open(&disk).unwrap()).len(), 84);
    assert!(disk.files().keys().all(|name| !name.starts_with("sealed")));
}

#[test]
fn a_disk_that_something_else_keeps_full_takes_readings_again_once_it_is_trimmed() {
    let disk = FaultyDisk::default();
    let mut log = sample(&disk, 1000);
    let time = (1001..).find(|&time| (fill(&disk), append(&mut log, time, 7).is_err()).1).unwrap();
    assert_eq!(named(&disk.files(), ".copy"), [""; 0]);
    fill(&disk);
    log.seal_without_room(time).and_then(|()| log.trim(time)).unwrap();
    append(&mut log, time + 1, 7).unwrap();
}
