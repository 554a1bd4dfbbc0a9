//! A damaged log opens, repairs what it can, and says exactly what it could not.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use tiertrack_log::{DiskLog, Scrub};
use tiertrack_query::{Found, Log, Reading, Replayed, Time};

use crate::faulty_disk::FaultyDisk;
use crate::guarded::offer_as_they_were;
use crate::workload::{contains, replayed, written};

type Files = BTreeMap<String, Vec<u8>>;
type Batches = Vec<(Time, Vec<Replayed>)>;

const NOTE: &[u8] = b"the names of the sensors, and much else";
const TOTALS: &[u8] = b"the totals of the open windows";
const LAST_TIME: Time = 1500;

pub fn open(disk: &FaultyDisk) -> std::io::Result<DiskLog> {
    DiskLog::recovering(Arc::new(disk.clone()), 600)
}

pub fn scrub(log: &mut DiskLog) {
    let mut scrub = Scrub::default();
    (0..50).for_each(|now| scrub.step(log, now, Some(Time::MAX)).unwrap());
}

/// A trimmed log of several packed segments and a plain one, with a batch every 10 ms. Also says which file each went to.
pub fn sample() -> (Files, Batches, BTreeMap<String, Vec<Time>>) {
    let (disk, mut rng) = (FaultyDisk::default(), Rng::with_seed(1));
    let mut log = open(&disk).unwrap();
    let mut contents = BTreeMap::<_, Vec<_>>::new();
    log.save_note(NOTE).and_then(|()| log.save_totals(0, TOTALS)).unwrap();
    for time in (10..=LAST_TIME).step_by(10) {
        log.append(time, 7, &[0, 1, 2].map(|sensor| Reading { sensor, time, value: rng.i64(0..9000) })).unwrap();
        contents.entry(segments(&disk.files()).pop().unwrap()).or_default().push(time);
    }
    log.trim(300).unwrap();
    scrub(&mut log);
    (disk.files(), replayed(&log, -1, Time::MAX).unwrap(), contents)
}

fn segments(files: &Files) -> Vec<String> {
    files.keys().filter(|name| name.ends_with(".log")).cloned().collect()
}

/// Reads everything as a depot would, handing each error back to the log.
pub fn read(log: &mut DiskLog) -> Batches {
    loop {
        match replayed(log, -1, Time::MAX) {
            Ok(batches) => return batches,
            Err(error) => assert!(log.recover(&error).unwrap(), "{error}"),
        }
    }
}

#[test]
fn two_hundred_flipped_bits_in_each_kind_of_file_lose_nothing() {
    let ((files, truth, _), rng) = (sample(), &mut Rng::with_seed(2));
    let mut packed = segments(&files);
    let plain = packed.split_off(packed.len() - 1);
    assert!(packed.len() >= 4);
    let kinds = [packed, plain, vec!["note".into()], vec!["note.copy".into()], vec!["totals".into()]];
    for (kind, round) in kinds.iter().flat_map(|kind| (0..200).map(move |round| (kind, round))) {
        let (name, mut damaged) = (rng.choice(kind).unwrap(), files.clone());
        let bit = rng.usize(..files[name].len() * 8);
        damaged.get_mut(name).unwrap()[bit / 8] ^= 1 << (bit % 8);
        let disk = FaultyDisk::holding(damaged.clone());
        let mut log = open(&disk).unwrap();
        if round % 2 == 0 {
            scrub(&mut log);
        }
        assert_eq!((&read(&mut log), log.note(), log.gaps().len()), (&truth, Some(NOTE), 1), "{name}, bit {bit}");
        scrub(&mut log);
        if name == "totals" {
            assert_eq!(log.totals().unwrap(), None);
            continue;
        }
        assert_eq!(disk.files()[name], files[name], "{name}, bit {bit}");
        if name != "note.copy" {
            assert_eq!((log.damaged_files(), &disk.files()[&format!("{name}.damaged")]), (1, &damaged[name]));
        }
    }
}

fn is_listed(log: &DiskLog, time: Time) -> bool {
    let is_cut = log.cuts().iter().any(|cut| cut.after < time && (time <= cut.to || cut.is_open));
    is_cut || log.gaps().iter().any(|gap| gap.holds(time))
}

/// Checks that exactly the batches in the log's gaps and cuts are gone, and that it carries on. Returns their log times.
fn check_losses(disk: &FaultyDisk, truth: &Batches) -> Vec<Time> {
    let mut log = open(disk).unwrap();
    let readings = |(time, batch): &(Time, Vec<Replayed>)| (*time, Vec::from_iter(batch.iter().map(|it| it.reading)));
    read(&mut log);
    for (mark, batch) in written(&log, -1, Time::MAX) {
        assert_eq!(mark.after(&batch).count as Time, batch.logged_at / 10 * 3, "a mark has a second meaning");
    }
    offer_as_they_were(&mut log);
    let (kept, gaps) = (read(&mut log), log.gaps());
    let (lost, due): (Vec<_>, Vec<_>) = truth.iter().map(readings).partition(|it| is_listed(&log, it.0));
    assert_eq!(Vec::from_iter(kept.iter().map(readings)), due, "{gaps:?}");
    assert!(log.damaged_files() > 0);
    for (time, readings) in &lost {
        let is_absent = log.find(&[0], readings[0].time).unwrap() == Found::Absent;
        assert_eq!(is_absent, !gaps.iter().any(|gap| gap.holds(*time)));
    }
    for (time, readings) in &due {
        assert_eq!(log.tip_at(*time).unwrap().last[0].map(|last| last.value), Some(readings[0].value));
        assert!(contains(&log, readings[0]));
    }
    for time in (LAST_TIME + 1..).take(60) {
        log.append(time, 8, &[Reading { sensor: 0, time, value: 0 }]).unwrap();
    }
    drop(log);
    let log = open(disk).unwrap();
    assert_eq!((log.gaps(), replayed(&log, -1, LAST_TIME).unwrap()), (gaps, kept));
    lost.into_iter().map(|it| it.0).collect()
}

fn garble(bytes: &mut [u8], rng: &mut Rng, end: usize) {
    let start = rng.usize(5..end - 8);
    bytes[start..end.min(start + rng.usize(8..60))].iter_mut().for_each(|byte| *byte ^= rng.u8(1..));
}

#[test]
fn wider_damage_leaves_a_gap_that_is_no_wider_than_its_file() {
    let ((files, truth, contents), rng) = (sample(), &mut Rng::with_seed(3));
    let names = segments(&files);
    let (last, sealed) = names.split_last().unwrap();
    for name in sealed {
        let mut without = files.clone();
        without.remove(name);
        assert_eq!(check_losses(&FaultyDisk::holding(without), &truth), contents[name]);
        for _ in 0..60 {
            let mut damaged = files.clone();
            garble(damaged.get_mut(name).unwrap(), rng, files[name].len());
            assert_eq!(check_losses(&FaultyDisk::holding(damaged), &truth), contents[name]);
        }
    }
    for _ in 0..200 {
        let mut damaged = files.clone();
        // Damage that runs to the very end cannot be told from a torn write.
        garble(damaged.get_mut(last).unwrap(), rng, files[last].len() - 70);
        let lost = check_losses(&FaultyDisk::holding(damaged), &truth);
        assert!(lost.first() >= contents[last].first() && lost.last() < Some(&LAST_TIME), "{lost:?}");
    }
}

#[test]
fn damage_in_the_last_segment_that_the_totals_are_past_leaves_later_tips_as_they_were() {
    let ((files, truth, _), rng) = (sample(), &mut Rng::with_seed(5));
    let (disk, saved_at) = (FaultyDisk::holding(files), LAST_TIME - 15);
    let mut log = open(&disk).unwrap();
    log.save_totals(saved_at, TOTALS).unwrap();
    let tips = |log: &DiskLog| [saved_at, LAST_TIME].map(|time| log.tip_at(time).unwrap());
    for _ in 0..200 {
        let mut files = disk.files();
        let last = files.get_mut(&segments(&files).pop().unwrap()).unwrap();
        let end = last.len() - 100;
        garble(last, rng, end);
        let damaged = FaultyDisk::holding(files);
        assert_eq!(tips(&open(&damaged).unwrap()), tips(&log));
        assert!(check_losses(&damaged, &truth).last() < Some(&saved_at));
    }
}

/// The sample with its totals saved at `saved_at`, and the last `bytes` of its last segment destroyed.
fn with_damaged_end(files: &Files, saved_at: Time, bytes: usize) -> Files {
    let disk = FaultyDisk::holding(files.clone());
    open(&disk).unwrap().save_totals(saved_at, TOTALS).unwrap();
    let mut files = disk.files();
    let last = files.get_mut(&segments(&files).pop().unwrap()).unwrap();
    last.iter_mut().rev().take(bytes).for_each(|byte| *byte = 0xa5);
    files
}

#[test]
fn damage_at_the_end_of_the_last_segment_leaves_each_reading_in_one_place() {
    let ((files, truth, contents), rng) = (sample(), &mut Rng::with_seed(6));
    let first = contents.values().next_back().unwrap()[0];
    // Damage that begins in a frame's header passes for a torn write. This much begins in the last payload but one.
    const PAST_A_HEADER: usize = 35;
    for saved_at in (first - 20..=LAST_TIME).step_by(5) {
        let whole = [10, PAST_A_HEADER, 50].map(|bytes| (bytes, usize::MAX));
        for (bytes, failing) in whole.into_iter().chain((0..60).map(|failing| (PAST_A_HEADER, failing))) {
            let disk = FaultyDisk::holding(with_damaged_end(&files, saved_at, bytes));
            disk.state().failing = failing..usize::MAX;
            drop(open(&disk));
            let mut log = open(&disk.after_power_cut(rng)).unwrap();
            log.append(LAST_TIME + 10, 8, &[]).unwrap();
            let (kept, gaps) = (read(&mut log), (log.gaps(), log.cuts()));
            let due = Vec::from_iter(truth.iter().filter(|it| !is_listed(&log, it.0)).cloned());
            assert_eq!(kept, due, "saved at {saved_at}, {gaps:?}");
            assert!(kept.len() + 3 >= truth.len(), "saved at {saved_at}, {gaps:?}");
            assert!(log.gaps().iter().all(|gap| gap.after < gap.to));
            if (saved_at, bytes) == (LAST_TIME, PAST_A_HEADER) {
                assert_eq!(log.tip().last[0].unwrap().time, LAST_TIME, "the totals know how the log ended");
            }
        }
    }
}

#[test]
fn several_files_may_be_damaged_at_once_and_the_power_may_fail_during_recovery() {
    let ((files, truth, _), rng) = (sample(), &mut Rng::with_seed(4));
    for _ in 0..600 {
        let mut damaged = files.clone();
        for name in rng.choose_multiple(segments(&files), 3) {
            garble(damaged.get_mut(&name).unwrap(), rng, files[&name].len() - 70);
        }
        let disk = FaultyDisk::holding(damaged);
        disk.state().failing = rng.usize(..120)..usize::MAX;
        if let Ok(mut log) = open(&disk) {
            let mut scrub = Scrub::default();
            (0..50).for_each(|now| drop(scrub.step(&mut log, now, Some(Time::MAX))));
        }
        check_losses(&disk.after_power_cut(rng), &truth);
    }
}

#[test]
fn a_note_that_is_beyond_repair_comes_back_from_its_copy() {
    let (mut files, ..) = sample();
    files.get_mut("note").unwrap()[10..30].fill(0);
    assert_eq!(open(&FaultyDisk::holding(files.clone())).unwrap().note(), Some(NOTE));
    files.remove("note.copy");
    let log = open(&FaultyDisk::holding(files)).unwrap();
    assert_eq!((log.note(), log.last_time(), log.damaged_files()), (None, Some(LAST_TIME), 1));
}
