//! What outlasts the week.

use fastrand::Rng;
use tiertrack_records::fetch::{Answer, Ask, Totals};
use tiertrack_store::{Faults, Limits, MemoryDisk, Origins, Query, Store, Write};

use crate::logs::{HOUR, Log, open, tidy};

/// Logs some more, and perhaps saves totals after that.
fn grow(store: &mut Store, log: &mut Log, rng: &mut Rng, has_totals: bool) {
    let write = log.grow(rng, 9);
    let totals = has_totals.then(|| Totals { time: log.time, mark: log.end(), bytes: vec![7; 100] });
    assert_eq!(store.write(vec![Write { totals, ..write }]), [true]);
}

/// The time of the newest totals by then, all of the log after which must be there.
#[track_caller]
fn base_by(store: &mut Store, log: &Log, by: i64) -> Option<i64> {
    let Answer::Totals(totals) = store.fetch(&log.depot, &Origins::All, Ask::NewestTotals { by }) else { return None };
    assert_eq!(log.check(store, &Query { after: totals.id.time, ..log.query() }).lacks, []);
    Some(totals.id.time)
}

#[test]
fn every_depots_week_begins_at_totals_however_long_it_has_been_silent() {
    let (rng, disk) = (&mut Rng::with_seed(1), MemoryDisk::default());
    let [mut live, mut silent, mut brief] = ["a", "b", "c"].map(Log::new);
    let (mut store, mut started, mut times) = (open(&disk, Limits::DEFAULT), 0, vec![-1]);
    grow(&mut store, &mut brief, rng, false);
    for hour in 1..=30 * 24 {
        if hour % 50 == 0 {
            (store, started) = (open(&disk, Limits::DEFAULT), hour - 1);
        }
        store.set_uptime((hour - started) * HOUR);
        grow(&mut store, &mut live, rng, hour % 24 == 1);
        if hour < 40 {
            grow(&mut store, &mut silent, rng, hour % 24 == 1);
        }
        times.push(live.time);
        tidy(&mut store);

        let ago = |hours: u32| times[hour.saturating_sub(hours) as usize];
        assert!(base_by(&mut store, &live, ago(7 * 24).max(times[1])).is_some(), "at hour {hour}");
        assert_eq!(base_by(&mut store, &live, ago(9 * 24 + 2)), None, "at hour {hour}");
        assert!(base_by(&mut store, &silent, silent.time).is_some(), "at hour {hour}");
        brief.assert_whole(&mut store);
        assert!(disk.files().len() < 25);
    }
}

#[test]
fn a_disk_that_has_no_room_for_what_would_be_spared_still_drops_what_is_old() {
    let (rng, disk, mut log) = (&mut Rng::with_seed(2), MemoryDisk::default(), Log::new("a"));
    let mut store = open(&disk, Limits::DEFAULT);
    grow(&mut store, &mut log, rng, true);
    store.set_uptime(HOUR);
    tidy(&mut store);
    disk.set_faults(Faults { capacity: Some(disk.used()), ..Faults::default() });
    store.set_uptime(170 * HOUR);
    tidy(&mut store);
    assert_eq!(disk.used(), 0);
}
