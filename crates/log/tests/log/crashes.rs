//! Crashes between the writes of a guarded log's many files, which must never pass for damage.

use fastrand::Rng;
use tiertrack_log::Scrub;
use tiertrack_query::Log;

use crate::faulty_disk::FaultyDisk;
use crate::guarded::{append, open, read};

#[test]
fn kills_power_cuts_and_full_disks_lose_no_batch_and_no_seal_and_list_nothing() {
    for seed in 0..3000 {
        let (mut disk, rng) = (FaultyDisk::default(), &mut Rng::with_seed(seed));
        let (mut logged, mut time, mut vouched, mut was_torn) = (Vec::new(), 0, None, false);
        let copies_on_write = rng.bool();
        for boot in 0..12 {
            {
                let mut state = disk.state();
                state.capacity = (rng.u8(..3) == 0).then(|| state.used() + rng.usize(..900));
                state.failing = state.writes + rng.usize(..250)..usize::MAX;
                state.copies_on_write = copies_on_write;
                state.machine_boot.get_or_insert(boot.to_string());
            }
            let has_died = || {
                let state = disk.state();
                state.writes > state.failing.start
            };
            if let Ok(mut log) = open(&disk) {
                assert!(log.last_time() >= vouched, "seed {seed}: a seal is gone");
                let mut scrub = Scrub::default();
                while !has_died() && rng.u8(..100) > 0 {
                    time += 1;
                    if append(&mut log, time, boot).is_ok() {
                        logged.push(time);
                        vouched = Some(time);
                    } else if log.seal_without_room(time).is_ok() {
                        vouched = Some(time);
                    }
                    match rng.u8(..12) {
                        0 => log.harden(),
                        1 => drop(log.save_totals(time, b"totals")),
                        2 => drop(scrub.step(&mut log, time * 1000, None)),
                        _ => {}
                    }
                }
            }
            if rng.bool() {
                let before = disk.files();
                disk = disk.after_power_cut(rng);
                // Noise in an unsynced frame cannot be told from damage to one that was acknowledged.
                let is_noisy = |(name, bytes): (&String, &Vec<u8>)| {
                    name.ends_with(".log") && before.get(name).is_none_or(|whole| !whole.starts_with(bytes))
                };
                was_torn |= disk.files().iter().any(is_noisy);
            }
        }
        disk.state().failing = 0..0;
        disk.state().capacity = None;
        let mut log = open(&disk).unwrap();
        append(&mut log, time + 2, 99).unwrap();
        let found = Vec::from_iter(read(&mut log).iter().map(|batch| batch.0));
        assert!(logged.iter().all(|time| found.contains(time)), "seed {seed}: a batch is gone");
        assert_eq!(log.gaps(), [], "seed {seed}");
        assert!(
            was_torn || (log.cuts(), log.damaged_files()) == (vec![], 0),
            "seed {seed}: a false loss {:?}",
            disk.files().keys()
        );
    }
}
