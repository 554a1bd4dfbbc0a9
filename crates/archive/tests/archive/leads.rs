//! A depot whose log is ahead is archived only as far as it had lived.

use std::ops::Range;
use std::time::SystemTime;

use tiertrack_archive::{Archive, Arrival, Compactor, Dated, Error, Moves, Need, Ranges, Shortfall, Upload, Wanted};

use crate::{HOUR, START, in_folder, upload};

const LEAD: i64 = 12 * HOUR;

fn ahead(hours: Range<i64>) -> Upload {
    let mut upload = upload("d1", &["a"], hours);
    let piece = &mut upload.piece;
    (piece.after, piece.to) = (if piece.after < 0 { -1 } else { piece.after + LEAD }, piece.to + LEAD);
    piece.batches.iter_mut().for_each(|batch| batch.logged_at += LEAD);
    upload
}

async fn store(archive: &Archive, upload: Upload) {
    let dated = Dated { depot: "d1".into(), log_time: upload.piece.to, date: upload.piece.to - LEAD };
    archive.store_dates(&[dated]).await.unwrap();
    archive.store("h1", vec![upload]).await.unwrap();
}

/// As both a selection and a scan find it.
async fn shortfall(archive: &Archive, hours: Range<i64>) -> Shortfall {
    let period = START + hours.start * HOUR + 1..START + hours.end * HOUR + 1;
    let selection = archive.select(Wanted::Sensors(["a".into()].into()), period.clone()).await.unwrap();
    let mut found = selection.shortfalls("a").await.unwrap();
    let scanner = archive.scanner().await.unwrap();
    let scanned = scanner.scan(period, |_| Need::Readings, |_, _| Ok::<_, Error>(())).await.unwrap().depots;
    assert_eq!((&scanned["d1"].lost, &scanned["d1"].missing), (&found["d1"].lost, &found["d1"].missing));
    found.remove("d1").unwrap()
}

#[tokio::test]
async fn a_log_that_is_ahead_vouches_for_nothing_after_its_date() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    store(&archive, ahead(0..1)).await;
    store(&archive, ahead(1..2)).await;
    for _ in 0..2 {
        assert!(shortfall(&archive, 0..2).await.missing.is_empty());
        assert_eq!(shortfall(&archive, 1..3).await.missing, Ranges::of(START + 2 * HOUR, START + 3 * HOUR));
        assert_eq!(shortfall(&archive, 3..4).await.missing, Ranges::of(START + 3 * HOUR, START + 4 * HOUR));
        let selection = archive.select(Wanted::Sensors(["a".into()].into()), START..START + LEAD).await.unwrap();
        assert_eq!(selection.date_of_reach("a", &selection.doubts("a")), START + 2 * HOUR);
        Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap();
    }
    assert_eq!(crate::problems(&archive, &[]).await, [""; 0]);
}

#[tokio::test]
async fn a_loss_in_a_log_that_is_ahead_is_shown_at_its_date() {
    let folder = tempfile::tempdir().unwrap();
    let (archive, mut lost) = (in_folder(folder.path()), ahead(1..2));
    let piece = &mut lost.piece;
    (piece.lost, piece.batches, piece.marks) = (Ranges::of(piece.after, piece.to), Vec::new(), None);
    for upload in [ahead(0..1), lost, ahead(2..3)] {
        store(&archive, upload).await;
    }
    assert!(!shortfall(&archive, 0..3).await.lost.is_empty(), "the loss is not shown");
    for _ in 0..2 {
        assert_eq!(shortfall(&archive, 1..2).await.lost, Ranges::of(START + HOUR, START + 2 * HOUR));
        assert!(shortfall(&archive, 0..1).await.lost.is_empty());
        Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap();
    }
}

#[tokio::test]
async fn so_is_an_object_that_is_missing() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    for upload in [ahead(0..1), ahead(2..3), ahead(3..4)] {
        store(&archive, upload).await;
    }
    for _ in 0..2 {
        assert_eq!(shortfall(&archive, 1..2).await.missing, Ranges::of(START + HOUR, START + 2 * HOUR));
        for whole in [0..1, 3..4] {
            assert!(shortfall(&archive, whole).await.missing.is_empty());
        }
        Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap();
    }
}

#[tokio::test]
async fn nor_does_it_vouch_for_a_stay_that_its_depot_has_not_released() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    store(&archive, ahead(0..2)).await;
    archive.store("h2", vec![upload("d2", &["b"], 0..5)]).await.unwrap();
    let arrival =
        |(depot, hour): (&str, i64)| Arrival { sensor: "a".into(), depot: depot.into(), time: START + hour * HOUR };
    let (arrivals, departures) = ([("d1", 0), ("d2", 3)].map(arrival).into(), vec![("d1".into(), 1, START + 3 * HOUR)]);
    archive.store_moves(&Moves { arrivals, departures, ..Moves::default() }).await.unwrap();
    for (hours, may_lack) in [(1, false), (4, true)] {
        let selection =
            archive.select(Wanted::Sensors(["a".into()].into()), START..START + hours * HOUR).await.unwrap();
        assert_eq!(selection.may_lack_former_stay("a"), may_lack);
    }
}
