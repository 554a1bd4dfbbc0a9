//! A log comes back record for record, however it was cut into pieces and merged, and never mixed with a fork of it.

use std::sync::Arc;
use std::time::SystemTime;

use fastrand::Rng;
use futures_util::TryStreamExt;
use object_store::memory::InMemory;
use tiertrack_archive::{Archive, Compactor, Fleets, Life, Piece, Row, Upload, Wanted};
use tiertrack_query::{Batch, Doubt, Heard, Mark, Reading, Record, Time};
use tiertrack_records::fetch::{Answer, Ask, End, Filter, Totals, TotalsPart};
use tiertrack_series::readings_in;

use crate::{HOUR, START, problems};

/// The last was relabelled from the first.
const SENSORS: [&str; 4] = ["b", "a", "c", "b"];
/// When the second version of the fleet came into force.
const RELABELLED: Time = START + 20 * HOUR;

#[derive(Clone, Default)]
pub struct Log {
    pub batches: Vec<Batch>,
}

impl Log {
    /// Two days with three boots, and every kind of record that says something of a reading. A sample is made of it, so it
    /// must stay as it is.
    pub fn with_everything() -> Log {
        let batch = |step: i64| {
            let (noise, logged_at) = (step * step * 7919 % 1009, START + step * HOUR / 10 + step % 7 * 3);
            let reading = |sensor: u16, age: i64| Reading { sensor, time: logged_at - age, value: noise % 9 * 125 };
            let sensors = [if logged_at < RELABELLED { 0 } else { 3 }, 2, 1].into_iter().skip(step as usize % 11 / 9);
            let (last, late) = (reading(1, 40), reading(1, 30 * HOUR + noise + 41));
            let others = match step % 50 {
                0 if step == 200 => vec![Record::Heard(Heard { version: 9, fleet: 8, sensors: 4, lineage: 9 })],
                7 => vec![Record::Late { reading: late, before: None, after: last }],
                9 => vec![Record::Pending { reading: reading(2, 5 * HOUR), doubt: Doubt::Move }, Record::Release(0)],
                11 => vec![rejected(2, late.time)],
                _ => Vec::new(),
            };
            let readings = sensors.filter(|_| step % 50 != 9).map(|sensor| reading(sensor, 40)).collect();
            Batch { logged_at, boot: u64::MAX - step as u64 / 170, readings, others }
        };
        Log { batches: (1..=480).map(batch).collect() }
    }

    pub fn end(&self) -> Mark {
        self.mark_at(Time::MAX)
    }

    fn mark_at(&self, time: Time) -> Mark {
        self.between(-1, time).iter().fold(Mark::default(), Mark::after)
    }

    fn between(&self, after: Time, to: Time) -> Vec<Batch> {
        self.batches.iter().filter(|batch| after < batch.logged_at && batch.logged_at <= to).cloned().collect()
    }

    pub fn upload(&self, after: Time, to: Time) -> Upload {
        let (marks, fleets) = (Some((self.mark_at(after), self.mark_at(to))), Fleets(vec![(0, 1), (RELABELLED, 8)]));
        let piece = Piece { after, to, marks, fleets, batches: self.between(after, to), ..Piece::default() };
        Upload { depot: "d1".into(), sensors: SENSORS.map(String::from).into(), piece }
    }

    /// In pieces of any length, some of which overlap, with merges in between.
    async fn store(&self, archive: &Archive, mut after: Time, rng: &mut Rng) {
        while after < self.batches.last().unwrap().logged_at {
            let to = after.max(START) + rng.i64(1..2 * HOUR);
            let from = if rng.u32(0..8) == 0 { (after - rng.i64(0..HOUR)).max(-1) } else { after };
            assert_eq!(archive.store("h1", vec![self.upload(from, to)]).await.unwrap().refused, [0; 0]);
            if rng.u32(0..4) == 0 {
                merge(archive).await;
            }
            after = to;
        }
    }

    /// Each reading under a name, by its own time, with its log time and fleet.
    fn truth(&self, name: &str) -> Vec<(Time, i64, Option<Time>, Option<u32>)> {
        let all = self.batches.iter().flat_map(|batch| readings_in(batch).map(|it| (it, batch.logged_at)));
        let own = all.filter(|(reading, _)| SENSORS[usize::from(reading.sensor)] == name);
        let mut rows = Vec::from_iter(
            own.map(|(it, at)| (it.time, it.value, Some(at), Some(if at < RELABELLED { 1 } else { 8 }))),
        );
        rows.sort_unstable();
        rows
    }
}

fn rejected(sensor: u16, first: Time) -> Record {
    Record::Rejected { sensor, reason: 5, count: 15, first, last: first + 900, least: 13_500, greatest: 14_000 }
}

fn in_memory() -> Archive {
    Archive::in_store(Arc::new(InMemory::new()))
}

async fn merge(archive: &Archive) {
    assert_eq!(Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap(), 0);
}

pub async fn rows(archive: &Archive, sensor: &str) -> Vec<Row> {
    let selection = archive.select(Wanted::Sensors([sensor.into()].into()), 0..i64::MAX).await.unwrap();
    selection.rows(sensor).try_concat().await.unwrap()
}

/// What was logged after a time, as far back as it can be traced, and the mark before that.
pub async fn tail(archive: &Archive, end: Mark, after: Time) -> (Mark, Vec<Batch>) {
    fetch(archive, end, Filter::between(after, Time::MAX)).await
}

async fn fetch(archive: &Archive, mark: Mark, filter: Filter) -> (Mark, Vec<Batch>) {
    let (mut end, mut batches) = (End { mark, time: Time::MAX }, Vec::new());
    while end.is_after(filter.after)
        && let Answer::Records(traced) = archive.fetch("d1", Ask::Records { end, filter }).await.unwrap()
    {
        batches.splice(..0, traced.stretches.into_iter().flat_map(|stretch| stretch.batches));
        end = traced.back_to;
    }
    (end.mark, batches)
}

async fn check_rows(archive: &Archive, log: &Log) {
    for name in ["a", "b", "c"] {
        let found =
            rows(archive, name).await.into_iter().map(|it| (it.point.time, it.point.value, it.logged_at, it.fleet));
        assert!(found.eq(log.truth(name)), "{name}");
    }
}

#[tokio::test]
async fn every_record_comes_back_in_log_order_and_every_reading_with_its_log_time_and_fleet() {
    for seed in 0..20 {
        let (archive, log, rng) = (in_memory(), Log::with_everything(), &mut Rng::with_seed(seed));
        log.store(&archive, -1, rng).await;
        let (after, to) = (START + rng.i64(-HOUR..24 * HOUR), START + rng.i64(24 * HOUR..49 * HOUR));
        let expected = (log.mark_at(after), log.between(after, to));
        assert_eq!(tail(&archive, log.mark_at(to), after).await, expected, "seed {seed}");
        for own_times in [None, Some((after + HOUR, to - HOUR))] {
            let filter = Filter { after, to, own_times };
            let expected = Vec::from_iter(log.batches.iter().filter(|batch| filter.admits(batch)).cloned());
            assert_eq!(fetch(&archive, log.end(), filter).await.1, expected, "seed {seed}");
        }
        check_rows(&archive, &log).await;
        crate::assert_lacks_only_its_fleet(&archive, &[("d1", START + 48 * HOUR)]).await;
    }
}

#[tokio::test]
async fn readings_that_were_logged_again_have_the_fleet_of_their_receipt_though_their_batch_is_in_parts() {
    let (archive, logged_at) = (in_memory(), RELABELLED + HOUR);
    let batch = |times: &[(u16, Time)], others| {
        let readings = times.iter().map(|&(sensor, time)| Reading { sensor, time: START + time, value: 0 }).collect();
        Batch { logged_at, boot: 1, readings, others }
    };
    let again = vec![Record::TakenUnder { fleet: 1, readings: 3 }];
    let batches =
        [batch(&[(1, 1)], vec![]), batch(&[(1, 2), (2, 2)], vec![]), batch(&[(1, 3)], again), batch(&[(1, 4)], vec![])];
    archive.store("h1", vec![Log { batches: batches.into() }.upload(-1, logged_at)]).await.unwrap();
    for _ in 0..2 {
        let fleets = Vec::from_iter(rows(&archive, "a").await.iter().map(|it| Life::unknown("a").fleet_of(it)));
        assert_eq!(fleets, [8, 1, 1, 8].map(Some));
        merge(&archive).await;
    }
}

/// The fork has as many records at the same log times, so only the marks tell the two apart.
#[tokio::test]
async fn two_forks_of_a_log_are_never_mixed() {
    for seed in 0..20 {
        let (log, rng) = (Log::with_everything(), &mut Rng::with_seed(seed));
        let (archive, mut fork, parted_at) = (in_memory(), log.clone(), START + rng.i64(1..40) * HOUR);
        for batch in fork.batches.iter_mut().filter(|batch| batch.logged_at > parted_at) {
            batch.boot = 7;
            batch.readings.iter_mut().for_each(|reading| reading.value += 1);
        }
        for hour in 0..49 {
            let (after, to) = (if hour == 0 { -1 } else { START + hour * HOUR }, START + (hour + 1) * HOUR);
            let mut uploads = vec![log.upload(after, to), fork.upload(after, to)];
            rng.shuffle(&mut uploads);
            archive.store("h1", uploads).await.unwrap();
            if rng.u32(0..6) == 0 {
                merge(&archive).await;
            }
        }
        for log in [log, fork] {
            assert_eq!(tail(&archive, log.end(), -1).await.1, log.batches, "seed {seed}");
            let ends = archive.fetch("d1", Ask::Ends { archived_after: Some(parted_at) }).await.unwrap();
            assert!(matches!(ends, Answer::Ends(ends) if ends.iter().any(|end| end.mark == log.end())), "seed {seed}");
        }
    }
}

#[tokio::test]
async fn a_log_is_read_back_only_as_far_as_it_is_whole() {
    let (archive, log) = (in_memory(), Log::with_everything());
    let (lacks_from, lacks_to) = (START + 10 * HOUR, START + 11 * HOUR);
    archive.store("h1", vec![log.upload(-1, lacks_from), log.upload(lacks_to, START + 49 * HOUR)]).await.unwrap();
    merge(&archive).await;
    assert_eq!(tail(&archive, log.end(), -1).await, (log.mark_at(lacks_to), log.between(lacks_to, Time::MAX)));
    let unknown = Mark { boot: 3, ..log.end() };
    assert_eq!(tail(&archive, unknown, -1).await, (unknown, Vec::new()));

    let [earlier, end] = [lacks_from, lacks_to].map(|time| End { mark: log.mark_at(time), time });
    let answer = archive.fetch("d1", Ask::Records { end, filter: Filter::between(-1, Time::MAX) }).await.unwrap();
    assert_eq!(answer, Answer::Lacking { earlier: Some(earlier), is_unsure: false });
}

#[tokio::test]
async fn the_newest_totals_by_a_time_are_found_unless_they_are_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let (archive, mark) = (crate::in_folder(folder.path()), Mark { count: 5, boot: u64::MAX });
    let at = |hour: i64| Totals { time: START + hour * HOUR, mark, bytes: vec![hour as u8; 100] };
    for hour in 1..4 {
        archive.store_totals("d1", at(hour)).await.unwrap();
    }
    let newest =
        async |depot, hour: i64| archive.fetch(depot, Ask::NewestTotals { by: START + hour * HOUR }).await.unwrap();
    let whole = |hour| Answer::Totals(TotalsPart::whole(at(hour)));
    assert_eq!([newest("d1", 2).await, newest("d1", 9).await], [whole(2), whole(3)]);
    assert_eq!([newest("d1", 0).await, newest("d2", 9).await], [Answer::NOTHING; 2]);
    assert_eq!(archive.fetch("d1", Ask::Totals { id: at(1).id(), offset: 50 }).await.unwrap(), whole(1));

    std::fs::write(crate::files(folder.path()).into_iter().max().unwrap(), [9; 100]).unwrap();
    assert_eq!(newest("d1", 9).await, whole(2));
    assert_eq!(problems(&archive, &[]).await, [""; 0]);
}

#[tokio::test]
async fn a_sensor_that_fills_several_blocks_keeps_its_log_times() {
    let batch = |step: i64| {
        let reading =
            |place: i64| Reading { sensor: (place % 3) as u16, time: START + step * 999 + place, value: step % 5 };
        Batch::of_readings(START + step * HOUR / 50, 1, (0..999).map(reading).collect())
    };
    let (archive, log) = (in_memory(), Log { batches: (1..=1300).map(batch).collect() });
    for hour in 0..26 {
        archive.store("h1", vec![log.upload(START + hour * HOUR, START + (hour + 1) * HOUR)]).await.unwrap();
    }
    merge(&archive).await;
    check_rows(&archive, &log).await;
}

#[tokio::test]
async fn rejected_readings_are_found_once_by_their_own_times() {
    let (archive, log) = (in_memory(), Log::with_everything());
    log.store(&archive, -1, &mut Rng::with_seed(1)).await;
    log.store(&archive, -1, &mut Rng::with_seed(2)).await;
    let found = async |sensor: &str, period| {
        let selection = archive.select(Wanted::Sensors([sensor.into()].into()), period).await.unwrap();
        Vec::from_iter(selection.rejections(sensor).await.unwrap().into_iter().map(|it| (it.count, it.values)))
    };
    assert_eq!(found("c", START - 30 * HOUR..START - 20 * HOUR).await, [(15, (13_500, 14_000)); 2]);
    assert_eq!([found("c", 0..i64::MAX).await.len(), found("a", 0..i64::MAX).await.len()], [10, 0]);
}
