//! History that comes in no order, so that every segment spans every time.

use std::collections::BTreeMap;

use tiertrack_log::DiskLog;
use tiertrack_query::{Batch, Log, Logged, Reading, Record, Side, Sought, Time};

const READINGS: Time = 600_000;
const BATCH: usize = 50_000;

#[test]
fn searches_through_shuffled_history_find_what_a_sorted_list_would_at_any_log_time() {
    let (folder, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let mut log = DiskLog::open(folder.path()).unwrap();
    let reading = |time| Reading { sensor: 0, time, value: time * time % 1009 };
    let (mut times, end) = (Vec::from_iter((0..READINGS).map(|no| 1000 * no)), 1000 * READINGS);
    rng.shuffle(&mut times);
    log.append(end, 1, &[reading(end)]).unwrap();
    let mut logged = BTreeMap::from([(end, end)]);
    for (times, logged_at) in times.chunks_mut(BATCH).zip(end + 1..) {
        let nearest = |time, side, to| log.nearest_kept(Sought { sensor: 0, time, side, after: -1, to }).unwrap();
        for &time in &times[..300] {
            let to = rng.i64(end + (logged_at - end) / 2..=logged_at);
            let is_logged = |it: &(&Time, &Time)| *it.1 <= to;
            let expected = [logged.range(..time).rfind(is_logged), logged.range(time + 1..).find(is_logged)];
            let found =
                [Side::Before, Side::After].map(|side| nearest(time, side, to).map(|it| (it.time, it.logged_at)));
            assert_eq!(found, expected.map(|it| it.map(|(&time, &at)| (time, at))));
        }
        times.sort_unstable();
        let late = |&time: &Time| {
            let [before, after] = [Side::Before, Side::After].map(|side| nearest(time, side, Time::MAX));
            let [before, after] = [before, after].map(|it| it.map(|it: Logged| reading(it.time)));
            Record::Late { reading: reading(time), before, after: after.unwrap() }
        };
        let others = times.iter().map(late).collect();
        log.append_batch(Batch { logged_at, boot: 1, others, ..Batch::default() }).unwrap();
        logged.extend(times.iter().map(|&time| (time, logged_at)));
    }
    assert!(std::fs::read_dir(folder.path()).unwrap().count() > 6, "there are too few segments to be merged");
}
