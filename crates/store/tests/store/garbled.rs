//! No state of its files stops a store from opening, or makes it give a wrong record.

use fastrand::Rng;
use tiertrack_mutation::{garble, seeds};
use tiertrack_store::MemoryDisk;

use crate::logs::{Log, SMALL, open, tidy};

#[test]
fn garbled_files_give_no_wrong_record_and_what_they_lost_can_be_kept_again() {
    let (disk, mut rng, mut logs) = (MemoryDisk::default(), Rng::with_seed(1), ["a", "b"].map(Log::new));
    let mut store = open(&disk, SMALL);
    for _ in 0..40 {
        store.write(logs.iter_mut().map(|log| log.grow(&mut rng, 8)).collect());
        tidy(&mut store);
    }
    assert!([".journal", ".table"].iter().all(|kind| disk.files().keys().any(|name| name.ends_with(kind))));

    for mut choices in seeds(500) {
        let mut files = Vec::from_iter(disk.files());
        for _ in 0..=choices.below(3) {
            let place = choices.below(files.len());
            files[place].1 = garble(&files[place].1, &mut choices);
        }
        let mut store = open(&MemoryDisk::holding(files), SMALL);
        for log in &logs {
            log.check(&mut store, &log.query());
            tidy(&mut store);
            let kept = store.write((0..log.stretches.len()).map(|place| log.write(place)).collect());
            assert!(!kept.contains(&false));
        }
        tidy(&mut store);
        logs.iter().for_each(|log| log.assert_whole(&mut store));
    }
}
