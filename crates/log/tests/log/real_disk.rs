//! What only real files can show.

use std::io::ErrorKind;

use fastrand::Rng;
use tiertrack_log::{DiskLog, MAX_BATCH};
use tiertrack_query::{Log, Reading, Time};

use crate::workload::{Model, ops};

#[test]
fn a_second_writer_is_refused_until_the_first_is_gone() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("not/there/yet");
    let first = DiskLog::open(&path).unwrap();
    assert_eq!(DiskLog::open(&path).err().unwrap().kind(), ErrorKind::ResourceBusy);
    drop(first);
    DiskLog::open(&path).unwrap();
}

#[test]
fn a_reader_keeps_its_view_while_the_log_grows_and_is_compressed() {
    let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(1));
    let mut log = DiskLog::open(dir.path()).unwrap();
    let ops: Vec<_> =
        ops(rng, 60, 10_000).into_iter().filter(|op| !matches!(op, crate::workload::Op::Trim(_))).collect();
    ops[..10].iter().for_each(|op| op.apply(&mut log).unwrap());
    let reader = log.reader();
    let read = |reader: &tiertrack_log::Reader| reader.scan(-1, Time::MAX).unwrap().map(Result::unwrap).collect();
    let then: Vec<_> = read(&reader);
    ops[10..].iter().for_each(|op| op.apply(&mut log).unwrap());
    assert!(dir.path().join("0000000001.log").exists() && !then.is_empty());
    assert_eq!(read(&reader), then);

    drop((log, reader));
    Model::of(&ops).check(&DiskLog::open(dir.path()).unwrap(), rng);
}

#[test]
fn the_largest_batch_of_the_widest_numbers_comes_back() {
    let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(1));
    let mut log = DiskLog::open(dir.path()).unwrap();
    let reading = |n| Reading { sensor: rng.u16(..), time: Time::MIN + ((n as i64) << 44), value: rng.i64(..) };
    let readings: Vec<_> = (0..=MAX_BATCH).map(reading).collect();
    assert_eq!(log.append(0, 1, &readings).unwrap_err().kind(), ErrorKind::InvalidInput);
    log.append(0, 1, &readings[1..]).unwrap();
    log.append(1, 1, &[]).unwrap();
    assert!(log.reader().scan(-1, 0).unwrap().next().unwrap().unwrap().readings == readings[1..]);
}
