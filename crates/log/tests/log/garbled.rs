//! No state of its files makes a log panic, or give a reading that it was never given.

use tiertrack_log::{Damage, Fault};
use tiertrack_mutation::{garble, seeds};
use tiertrack_query::{Base, Log, Reading, Replayed, Time};

use crate::faulty_disk::FaultyDisk;
use crate::recovery::{open, read, sample, scrub};

fn readings(batches: &[(Time, Vec<Replayed>)]) -> Vec<(Time, Reading)> {
    batches.iter().flat_map(|(logged_at, batch)| batch.iter().map(|it| (*logged_at, it.reading))).collect()
}

#[test]
fn garbled_files_give_no_wrong_reading_and_the_log_carries_on() {
    let (files, truth, _) = sample();
    let (truth, next) = (readings(&truth), (9000, Reading { sensor: 0, time: 9000, value: 1 }));
    for mut choices in seeds(1000) {
        let mut files = Vec::from_iter(files.clone());
        for _ in 0..=choices.below(8) {
            let place = choices.below(files.len());
            files[place].1 = garble(&files[place].1, &mut choices);
        }
        let mut log = match open(&FaultyDisk::holding(files)) {
            // A later release's folder is left as it is.
            Err(error) if Damage::of(&error).is_some_and(|it| matches!(it.fault, Fault::Version(_))) => continue,
            opened => opened.unwrap(),
        };
        scrub(&mut log);
        log.append(next.0, 8, &[next.1]).unwrap();
        let (mut kept, mut given) = (readings(&read(&mut log)), truth.iter());
        assert_eq!(kept.pop(), Some(next));
        assert!(kept.iter().all(|reading| given.any(|it| it == reading)));
    }
}

/// A base is what a hub gives an empty disk to start from.
#[test]
fn a_garbled_base_is_refused_or_can_be_saved_again() {
    let log = open(&FaultyDisk::holding(sample().0)).unwrap();
    let good = Base { time: 2000, tip: log.tip().clone(), totals: Some(b"totals".to_vec()) }.to_bytes();
    assert!(Base::from_bytes(&good).is_some());
    for base in seeds(5000).filter_map(|mut choices| Base::from_bytes(&garble(&good, &mut choices))) {
        assert_eq!(Base::from_bytes(&base.to_bytes()), Some(base));
    }
}
