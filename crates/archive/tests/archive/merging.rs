//! Each reading is found once, however it was sent and whatever became of the hubs that were merging it.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use futures_util::TryStreamExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tiertrack_archive::{Archive, Compactor, Ranges, Wanted};

use crate::{HOUR, START, expected, files, in_folder, problems, record, upload};

/// Hubs store overlapping pieces and merge one another's objects, and each is cut off at random moments. Meanwhile a
/// reader must always find all that had been confirmed when it began.
#[tokio::test(start_paused = true)]
async fn hubs_that_die_while_merging_lose_and_repeat_nothing() {
    const HOURS: i64 = 80;
    let pause = Duration::from_millis(10);
    let config = ThrottleConfig {
        wait_delete_per_call: pause,
        wait_get_per_call: pause,
        wait_list_per_call: pause,
        wait_put_per_call: pause,
        ..ThrottleConfig::default()
    };
    let archive = Archive::in_store(Arc::new(ThrottledStore::new(InMemory::new(), config)));
    let (confirmed, cut_short) = (AtomicI64::new(0), AtomicI64::new(0));
    let is_running = || confirmed.load(SeqCst) < HOURS;

    let write = async {
        let mut rng = fastrand::Rng::with_seed(1);
        for hour in 0..HOURS {
            let from = (hour - rng.i64(0..3)).max(0);
            let uploads = vec![upload("d1", &["a", "b/ü"], from..hour + 1), upload("d2", &["c"], from..hour + 1)];
            archive.store(["h1", "h2"][rng.usize(0..2)], uploads).await.unwrap();
            confirmed.store(hour + 1, SeqCst);
            tokio::time::sleep(10 * pause).await;
        }
    };
    let merge = async |hub: &str, seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        while is_running() {
            // So late that the other hub's objects look abandoned.
            let (mut compactor, now) =
                (Compactor::new(archive.clone(), hub), SystemTime::now() + Duration::from_secs(86_400));
            match tokio::time::timeout(pause * rng.u32(1..25), compactor.run(now)).await {
                Ok(damaged) => assert_eq!(damaged.unwrap(), 0),
                Err(_) => drop(cut_short.fetch_add(1, SeqCst)),
            }
        }
    };
    let read = async {
        while is_running() {
            let before = confirmed.load(SeqCst);
            let found = record(&archive, "b/ü").await.unwrap();
            assert!(found.starts_with(&expected("b/ü", 0..before)) && found.is_sorted_by(|a, b| a.time < b.time));
        }
    };
    let verify = async {
        while is_running() {
            let claims: Vec<_> =
                (1..=confirmed.load(SeqCst)).last().map(|it| ("d1", START + it * HOUR)).into_iter().collect();
            assert_eq!(problems(&archive, &claims).await, [""; 0]);
        }
    };
    tokio::join!(write, merge("h1", 2), merge("h2", 3), read, verify);

    assert!(cut_short.load(SeqCst) > 20);
    for sensor in ["a", "b/ü", "c"] {
        assert_eq!(record(&archive, sensor).await.unwrap(), expected(sensor, 0..HOURS));
    }
    assert_eq!(archive.sensors_at("d1").await.unwrap(), ["a".into(), "b/ü".into()].into());
}

#[tokio::test]
async fn a_depot_gains_at_most_one_lasting_object_a_day() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let mut compactor = Compactor::new(archive.clone(), "h1");
    for hour in 0..4 * 24 {
        archive.store("h1", vec![upload("d1", &["a"], hour..hour + 1)]).await.unwrap();
        compactor.run(SystemTime::now()).await.unwrap();
    }
    let count = |level| files(&folder.path().join(level)).len();
    assert_eq!([count("incoming"), count("hours"), count("days"), count("sensors")], [0, 20, 3, 1]);
    assert_eq!(record(&archive, "a").await.unwrap(), expected("a", 0..4 * 24));
}

#[tokio::test]
async fn markers_are_written_again_in_an_archive_that_was_lost_and_begun_again() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let mut compactor = Compactor::new(archive.clone(), "h1");
    for hour in 0..2 {
        files(folder.path()).iter().for_each(|file| std::fs::remove_file(file).unwrap());
        archive.store("h1", vec![upload("d1", &["a"], hour..hour + 1)]).await.unwrap();
        compactor.run(SystemTime::now()).await.unwrap();
    }
    assert_eq!(record(&archive, "a").await.unwrap(), expected("a", 1..2));
}

/// A copy may have passed `hours` already, and would then find those readings on neither level.
#[tokio::test]
async fn a_merge_deletes_nothing_from_an_archive_whose_id_has_been_taken_out() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    archive.store("h1", vec![upload("d1", &["a"], 0..1)]).await.unwrap();
    let mut compactor = Compactor::new(archive.clone(), "h1");
    compactor.id = Some(7);
    assert!(compactor.run(SystemTime::now()).await.is_err());
    assert_eq!(files(&folder.path().join("incoming")).len(), 1);
}

#[tokio::test]
async fn a_depots_sensors_are_found_however_long_their_names() {
    let folder = tempfile::tempdir().unwrap();
    let (archive, name) = (in_folder(folder.path()), "ü".repeat(40));
    archive.store("h1", vec![upload("d1", &["a", &name], 0..1)]).await.unwrap();
    Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap();
    assert_eq!(archive.sensors_at("d1").await.unwrap(), ["a".into(), name].into());
}

/// Until both depots have heard of a move, both may log the same reading.
#[tokio::test]
async fn a_sensor_that_moves_or_is_relabelled_has_one_record() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    archive.store("h1", vec![upload("d1", &["a", "stays"], 0..3)]).await.unwrap();
    Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap();
    // After a relabel, two of a depot's numbers have the same name.
    archive.store("h2", vec![upload("d2", &["a", "a"], 2..5)]).await.unwrap();
    assert_eq!(record(&archive, "a").await.unwrap(), expected("a", 0..5));

    let at_first = archive.select(Wanted::Depot("d1".into()), START + HOUR + 1..i64::MAX).await.unwrap();
    assert_eq!(at_first.sensors().collect::<Vec<_>>(), ["a", "stays"]);
    assert_eq!(at_first.readings("a").try_concat().await.unwrap(), expected("a", 1..3));
}

#[tokio::test]
async fn what_one_hub_stored_is_not_lost_because_another_was_told_so() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let mut after_the_loss = upload("d1", &[], 0..3);
    after_the_loss.piece.lost = Ranges::of(-1, START + 3 * HOUR);
    archive.store("h1", vec![upload("d1", &["a"], 0..2)]).await.unwrap();
    archive.store("h2", vec![after_the_loss]).await.unwrap();
    let findings = archive.verify(&Default::default()).await.unwrap();
    assert_eq!(findings.depots["d1"].lost, Ranges::of(START + 2 * HOUR, START + 3 * HOUR));
}

#[tokio::test]
async fn a_malformed_piece_is_refused_and_spoils_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let (mut unknown_sensor, mut cut) = (upload("d2", &["b", "c"], 0..1), upload("d3", &["d"], 0..1));
    unknown_sensor.sensors = ["b".into()].into();
    cut.piece.batches.pop();
    let (mut wrong_mark, mut outside) = (upload("d4", &["e"], 0..1), upload("d5", &["f"], 0..2));
    wrong_mark.piece.marks.iter_mut().for_each(|marks| marks.1.count += 1);
    outside.piece.to -= HOUR;
    let uploads = vec![unknown_sensor, upload("d1", &["a"], 0..1), cut, wrong_mark, outside];
    assert_eq!(archive.store("h1", uploads).await.unwrap().refused, [0, 2, 3, 4]);
    assert_eq!(archive.verify(&Default::default()).await.unwrap().depots.into_keys().collect::<Vec<_>>(), ["d1"]);
}
