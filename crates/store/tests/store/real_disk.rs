//! The store in a real folder.

use std::fs;

use fastrand::Rng;
use tiertrack_store::{Folder, Limits, Store};

use crate::logs::{HOUR, Log, tidy};

#[test]
fn it_has_one_writer_reopens_and_carries_on_after_its_folder_is_deleted() {
    let (rng, mut log, parent) = (&mut Rng::with_seed(1), Log::new("d1"), tempfile::tempdir().unwrap());
    let path = parent.path().join("hub/store");
    let open = || Store::open(Box::new(Folder::new(&path)), Limits::DEFAULT);
    let mut store = open().unwrap();
    assert!(open().is_err());
    store.write(vec![log.grow(rng, 9)]);
    store.set_uptime(HOUR);
    tidy(&mut store);
    store.write(vec![log.grow(rng, 9)]);
    drop(store);
    let mut store = open().unwrap();
    log.assert_whole(&mut store);

    fs::remove_dir_all(parent.path().join("hub")).unwrap();
    assert_eq!(store.write(vec![log.grow(rng, 9)]), [false], "a deleted file is not durable");
    assert!(store.health().failure.is_some());
    assert!(!log.check(&mut store, &log.query()).lacks.is_empty());
    assert_eq!(store.write((0..3).map(|place| log.write(place)).collect()), [true; 3]);
    drop(store);
    log.assert_whole(&mut open().unwrap());
}
