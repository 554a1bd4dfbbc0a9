//! A reader is told of every stretch of its period for which the archive cannot vouch.

use std::ops::Range;
use std::time::SystemTime;

use tiertrack_archive::{Archive, Arrival, Compactor, Doubts, Moves, Ranges, Upload, Wanted};
use tiertrack_query::Record;

use crate::{HOUR, START, in_folder, readings, upload};

fn hours(after: i64, to: i64) -> Ranges {
    Ranges::of(START + after * HOUR, START + to * HOUR)
}

async fn doubts(archive: &Archive, period: Range<i64>) -> Doubts {
    let period = START + period.start * HOUR + 1..START + period.end * HOUR + 1;
    archive.select(Wanted::Sensors(["a".into()].into()), period).await.unwrap().with_later_losses().await.doubts("a")
}

#[tokio::test]
async fn a_missing_object_is_a_doubt_at_either_end_of_a_period_and_throughout_one() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    for stored in [0..2, 4..6] {
        archive.store("h1", vec![upload("d1", &["a"], stored)]).await.unwrap();
    }
    assert_eq!(doubts(&archive, 3..5).await.missing, hours(3, 4));
    assert_eq!(doubts(&archive, 1..3).await.reach, START + 2 * HOUR);
    assert_eq!(doubts(&archive, 2..4).await.missing, hours(2, 4));
}

#[tokio::test]
async fn a_depot_casts_no_doubt_on_a_sensor_that_is_reading_at_another() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let mut before_it_came = upload("d2", &[], 0..3);
    before_it_came.piece.lost = hours(0, 1);
    let uploads = vec![upload("d1", &["a"], 0..2), before_it_came, upload("d2", &["a"], 3..6)];
    archive.store("h1", uploads).await.unwrap();
    // Its first depot has not archived the hour before the move.
    let missing = Ranges::of(START + 2 * HOUR, START + 3 * HOUR + 60_000);
    let (lost, lost_if_late, beside_others) = Default::default();
    assert_eq!(
        doubts(&archive, 0..6).await,
        Doubts { lost, lost_if_late, missing, beside_others, reach: START + 6 * HOUR }
    );
}

/// The sensor left `d1` after two hours. Its new depot has stored none of its readings.
async fn reach_after_a_move(homes: &[(&str, &str)]) -> i64 {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let uploads = vec![upload("d1", &["a"], 0..2), upload("d1", &["b"], 2..6), upload("d2", &["c"], 0..3)];
    archive.store("h1", uploads).await.unwrap();
    let homes = homes.iter().map(|&(sensor, depot)| (sensor.into(), depot.into())).collect();
    let selection = archive.select_with_homes(Wanted::Sensors(["a".into()].into()), START..START + 6 * HOUR, homes);
    selection.await.unwrap().doubts("a").reach
}

#[tokio::test]
async fn a_record_reaches_no_further_than_the_depot_that_its_sensor_has_moved_to() {
    assert_eq!(reach_after_a_move(&[("a", "d2")]).await, START + 3 * HOUR);
    assert_eq!(reach_after_a_move(&[("a", "d1")]).await, START + 6 * HOUR);
}

#[tokio::test]
async fn so_it_does_if_the_sensor_had_been_there_before() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let at_d1 = [upload("d1", &["b"], 0..1), upload("d1", &["a"], 1..2), upload("d1", &["b"], 2..6)];
    let at_d2 = [upload("d2", &["a"], 0..1), upload("d2", &["c"], 1..3)];
    archive.store("h1", at_d1.into_iter().chain(at_d2).collect::<Vec<_>>()).await.unwrap();
    let (wanted, homes) = (Wanted::Sensors(["a".into()].into()), [("a".into(), "d2".into())].into());
    let selection = archive.select_with_homes(wanted, START..START + 6 * HOUR, homes).await.unwrap();
    assert_eq!(selection.doubts("a").reach, START + 3 * HOUR);
}

/// After a merge, the block that has its readings at `d2` begins with another sensor's, from before the move.
#[tokio::test]
async fn a_merge_does_not_hide_what_a_depot_had_not_archived_when_its_sensor_left() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    for upload in [upload("d1", &["a"], 0..2), upload("d2", &["c"], 0..3), upload("d2", &["a", "c"], 3..6)] {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    let missing = Ranges::of(START + 2 * HOUR, readings("a", 3)[0].time);
    assert_eq!(doubts(&archive, 0..6).await.missing, missing);
    Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap();
    assert_eq!(doubts(&archive, 0..6).await.missing, missing);
}

/// The fleet put the sensor at each depot at that hour. Earlier releases stored no more than this.
async fn store_arrivals(archive: &Archive, stays: &[(&str, i64)]) {
    let arrival =
        |&(depot, hour): &(&str, i64)| Arrival { sensor: "a".into(), depot: depot.into(), time: START + hour * HOUR };
    archive.store_moves(&Moves { arrivals: stays.iter().map(arrival).collect(), ..Moves::default() }).await.unwrap();
}

/// The hour of each move is also the version of its fleet.
async fn store_moves(archive: &Archive, stays: &[(&str, i64)]) {
    store_arrivals(archive, stays).await;
    for pair in stays.windows(2).filter(|pair| pair[0].0 != pair[1].0) {
        store_departure(archive, pair[0].0, pair[1].1).await;
    }
}

async fn store_departure(archive: &Archive, depot: &str, hour: i64) {
    let departures = vec![(depot.into(), hour as u32, START + hour * HOUR)];
    archive.store_moves(&Moves { departures, ..Moves::default() }).await.unwrap();
}

/// The same upload, whose first batch releases the stays that had ended by that hour.
fn releasing(hour: u32, mut upload: Upload) -> Upload {
    let batches = &mut upload.piece.batches;
    batches[0].others.push(Record::Release(hour));
    upload.piece.marks.iter_mut().for_each(|marks| marks.1.count += 1);
    upload
}

/// Roots that were restored or founded at that hour have the sensor at `home`, and know of these depots.
async fn store_start(archive: &Archive, hour: i64, home: &str, depots: &[&str]) {
    let (time, depots) = (START + hour * HOUR, depots.iter().map(|&it| it.into()).collect());
    let homes = vec![(time, home.into(), vec!["a".into(), "b".into()])];
    archive.store_moves(&Moves { homes, start: Some((time, depots)), ..Moves::default() }).await.unwrap();
}

async fn store_restore(archive: &Archive, hour: i64, home: &str) {
    store_start(archive, hour, home, &["d1", "d2", "d3"]).await;
}

async fn store_retirement(archive: &Archive, depot: &str, hour: i64) {
    let retirements = vec![(depot.into(), START + hour * HOUR)];
    archive.store_moves(&Moves { retirements, ..Moves::default() }).await.unwrap();
}

#[tokio::test]
async fn so_it_does_with_no_fleet_once_the_move_is_stored() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let uploads =
        vec![upload("d1", &["a"], 0..2), releasing(2, upload("d1", &["b"], 2..6)), upload("d2", &["c"], 0..3)];
    archive.store("h1", uploads).await.unwrap();
    store_moves(&archive, &[("d1", 0), ("d2", 2)]).await;
    assert_eq!(doubts(&archive, 0..6).await.reach, START + 3 * HOUR);
    assert_eq!(doubts(&archive, 0..1).await, none_to(2));
}

#[tokio::test]
async fn a_stay_between_two_at_another_depot_is_a_doubt_until_it_is_archived() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    for upload in
        [upload("d1", &["a"], 0..2), upload("d1", &["b"], 2..5), upload("d1", &["a"], 5..8), upload("d2", &["c"], 0..3)]
    {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2), ("d1", 4)]).await;
    // It may not have heard that the sensor has left.
    assert_eq!(doubts(&archive, 0..8).await.missing, hours(3, 8));
    assert!(doubts(&archive, 0..2).await.missing.is_empty());

    let mut rest = upload("d2", &["c"], 3..4);
    rest.piece.lost = Ranges::of(START + 3 * HOUR, START + 3 * HOUR + 1000);
    archive.store("h1", vec![rest.clone(), releasing(4, upload("d2", &["c"], 4..6))]).await.unwrap();
    let Doubts { lost, missing, .. } = doubts(&archive, 0..8).await;
    assert_eq!((lost, missing), (rest.piece.lost, Ranges::default()));
}

/// `d2` lost two hours of its log, and was sent their readings again. In the last case `d1` took some of them too.
#[tokio::test]
async fn late_uploads_in_a_stay_between_two_others_are_not_taken_for_another_depots() {
    for (last, beside_others) in [("d1", false), ("d3", false), ("d1", true)] {
        let folder = tempfile::tempdir().unwrap();
        let archive = in_folder(folder.path());
        let mut resent = upload("d2", &["a"], 3..7);
        resent.piece.lost = hours(4, 6);
        let between = upload("d1", if beside_others { &["a"] } else { &["b"] }, 4..5);
        let at_d1 =
            [upload("d1", &["a"], 0..1), releasing(2, upload("d1", &["b"], 1..4)), between, upload("d1", &["b"], 5..9)];
        let at_d2 = [upload("d2", &["c"], 0..3), resent, upload("d2", &["c"], 7..10)];
        for upload in at_d1.into_iter().chain(at_d2).chain([upload("d3", &["d"], 0..9), upload(last, &["a"], 9..10)]) {
            archive.store("h1", vec![upload]).await.unwrap();
        }
        store_moves(&archive, &[("d1", 0), ("d2", 2), (last, 8)]).await;
        let expected = Ranges::from_iter(beside_others.then(|| (readings("a", 4)[0].time - 1, START + 5 * HOUR + 1)));
        let found = doubts(&archive, 0..10).await;
        assert_eq!((found.lost, found.beside_others), (hours(4, 6), expected), "{last}");
        Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap();
        assert_eq!(doubts(&archive, 0..10).await.beside_others.is_empty(), !beside_others, "{last}");
    }
}

/// `d1` lost its log for all the time that the sensor was away, and `d2` lost an hour of that.
#[tokio::test]
async fn a_loss_at_one_depot_does_not_excuse_one_that_it_encloses_at_another() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let (mut outer, mut inner) = (upload("d1", &[], 1..8), upload("d2", &[], 4..5));
    (outer.piece.lost, inner.piece.lost) = (hours(1, 8), hours(4, 5));
    let at_d1 =
        [upload("d1", &["a"], 0..1), outer, releasing(2, upload("d1", &["b"], 8..9)), upload("d1", &["a"], 9..10)];
    let at_d2 = [upload("d2", &["c"], 0..3), upload("d2", &["a"], 3..4), inner, upload("d2", &["a"], 5..7)];
    for upload in
        at_d1.into_iter().chain(at_d2).chain([upload("d2", &["c"], 7..8), releasing(8, upload("d2", &["c"], 8..10))])
    {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2), ("d1", 8)]).await;
    let found = doubts(&archive, 0..10).await;
    assert_eq!((found.lost, found.beside_others.within(&hours(4, 7))), (hours(1, 8), hours(4, 7)));
}

/// The sensor was moved to `d2` after two hours, which is archived for three. `d1` has its readings up to `heard`, and from the
/// fifth hour, when a restore takes it back.
async fn archive_after_a_move(folder: &std::path::Path, heard: i64) -> Archive {
    let archive = in_folder(folder);
    let at_d1 = [upload("d1", &["a"], 0..heard), upload("d1", &["b"], heard..5), upload("d1", &["a"], 5..8)];
    for upload in at_d1.into_iter().chain([upload("d2", &["c"], 0..3)]) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2)]).await;
    archive
}

#[tokio::test]
async fn a_stay_that_a_restore_has_undone_is_a_doubt_until_it_is_archived_though_the_old_depot_heard_of_it_late() {
    for heard in [2, 3] {
        let folder = tempfile::tempdir().unwrap();
        let archive = archive_after_a_move(folder.path(), heard).await;
        assert_eq!(doubts(&archive, 0..8).await.reach, START + 3 * HOUR);
        store_restore(&archive, 5, "d1").await;
        assert_eq!(doubts(&archive, 0..8).await.missing, hours(3, 8));

        let mut rest = upload("d2", &["c"], 3..8);
        rest.piece.lost = hours(6, 7);
        archive.store("h1", vec![rest]).await.unwrap();
        assert_eq!(doubts(&archive, 0..8).await, none_to(8));
    }
}

fn none_to(hour: i64) -> Doubts {
    let (lost, lost_if_late, missing, beside_others) = Default::default();
    Doubts { lost, lost_if_late, missing, beside_others, reach: START + hour * HOUR }
}

#[tokio::test]
async fn if_the_restore_has_taken_that_depot_out_of_the_fleet_the_doubt_ends_there() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive_after_a_move(folder.path(), 2).await;
    store_start(&archive, 5, "d1", &["d1"]).await;
    assert_eq!(doubts(&archive, 0..8).await.missing, hours(3, 5));
}

/// The restored roots were given the same fleet before they had a hub, so the sensor never left `d2`.
#[tokio::test]
async fn a_move_that_is_applied_again_after_a_restore_casts_no_doubt() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let at_d1 = [upload("d1", &["a"], 0..2), releasing(2, upload("d1", &["b"], 2..3))];
    for upload in at_d1.into_iter().chain([upload("d2", &["c"], 0..2), upload("d2", &["a"], 2..8)]) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2), ("d2", 6)]).await;
    store_restore(&archive, 5, "d2").await;
    assert_eq!(doubts(&archive, 0..8).await, none_to(8));
    assert_eq!(crate::files(&folder.path().join("moves")).len(), 3, "a home that is no news is not stored");
}

/// The sensor was moved to `d2` after two hours. New roots had it back at `d1` after three, which is archived for four.
async fn archive_after_a_return(folder: &std::path::Path) -> Archive {
    let archive = in_folder(folder);
    let at_d1 = [upload("d1", &["a"], 0..1), upload("d1", &["b"], 1..2), releasing(2, upload("d1", &["b"], 2..4))];
    let at_d2 = [upload("d2", &["c"], 0..2), upload("d2", &["a"], 2..3), upload("d2", &["c"], 3..8)];
    for upload in at_d1.into_iter().chain(at_d2) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2)]).await;
    store_restore(&archive, 3, "d1").await;
    archive
}

/// That is all that a reader has if the sensor has since been retired.
#[tokio::test]
async fn the_archive_alone_shows_that_a_restore_has_taken_a_sensor_back() {
    let folder = tempfile::tempdir().unwrap();
    assert_eq!(doubts(&archive_after_a_return(folder.path()).await, 0..8).await.reach, START + 4 * HOUR);
}

#[tokio::test]
async fn a_stay_after_a_restore_is_a_doubt_until_it_is_archived_however_it_ended() {
    for ends in [&["d2"][..], &["d3"], &["restore", "d3"]] {
        let (folder, last) = (tempfile::tempdir().unwrap(), ends[ends.len() - 1]);
        let archive = archive_after_a_return(folder.path()).await;
        archive.store("h1", vec![upload("d3", &["d"], 0..6), upload(last, &["a"], 6..8)]).await.unwrap();
        if ends[0] == "restore" {
            store_restore(&archive, 5, "d2").await;
        }
        store_moves(&archive, &[(last, 6)]).await;
        store_departure(&archive, "d1", if ends[0] == "restore" { 5 } else { 6 }).await;
        assert_eq!(doubts(&archive, 0..8).await.missing, hours(4, 8), "{ends:?}");
        archive.store("h1", vec![upload("d1", &["b"], 4..6), releasing(6, upload("d1", &["b"], 6..7))]).await.unwrap();
        assert_eq!(doubts(&archive, 0..8).await, none_to(8), "{ends:?}");
    }
}

#[tokio::test]
async fn a_restore_that_has_undone_no_move_casts_no_doubt() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let at_d1 = [upload("d1", &["a"], 0..2), releasing(2, upload("d1", &["b"], 2..3))];
    let at_d2 = [upload("d2", &["c"], 0..2), upload("d2", &["a"], 2..5), upload("d2", &["c"], 5..8)];
    for upload in at_d1.into_iter().chain(at_d2).chain([upload("d3", &["d"], 0..5), upload("d3", &["a"], 5..8)]) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2), ("d3", 5)]).await;
    store_restore(&archive, 4, "d2").await;
    assert!(doubts(&archive, 0..8).await.missing.is_empty());
}

/// The sensor was moved after two hours, and `d1` is archived for three. It reads at `d2` in these hours, one object each.
async fn archive_after_a_retirement(folder: &std::path::Path, read: &[i64]) -> Archive {
    let archive = in_folder(folder);
    let at_d2 = (0..8).map(|hour| upload("d2", if read.contains(&hour) { &["a"] } else { &["c"] }, hour..hour + 1));
    for upload in [upload("d1", &["a"], 0..2), releasing(2, upload("d1", &["b"], 2..3))].into_iter().chain(at_d2) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2)]).await;
    archive
}

#[tokio::test]
async fn a_depot_that_is_gone_casts_no_doubt_after_its_release_whether_or_not_the_sensor_has_read_since() {
    for read in [&[2, 6][..], &[6]] {
        let folder = tempfile::tempdir().unwrap();
        let archive = archive_after_a_retirement(folder.path(), read).await;
        assert_eq!(doubts(&archive, 5..8).await, none_to(8));

        // A fleet may show that it has gone back, though that has not been stored.
        for (home, reach) in [(Some("d2"), true), (Some("d1"), false), (None, true)] {
            let homes = home.map(|home| ("a".into(), home.into())).into_iter().collect();
            let (wanted, period) = (Wanted::Sensors(["a".into()].into()), START + 4 * HOUR + 1..START + 5 * HOUR);
            let selection = archive.select_with_homes(wanted, period, homes).await.unwrap();
            assert_eq!(selection.doubts("a").reach >= START + 5 * HOUR, reach, "{home:?}");
        }
    }
}

/// The same, but `d1` was cut off an hour before the move, so a gateway may have fallen back to it at any time.
async fn archive_after_an_unheard_move(folder: &std::path::Path) -> Archive {
    let archive = in_folder(folder);
    let at_d2 = (0..8).map(|hour| upload("d2", if [2, 6].contains(&hour) { &["a"] } else { &["c"] }, hour..hour + 1));
    for upload in [upload("d1", &["a"], 0..1)].into_iter().chain(at_d2) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2)]).await;
    archive
}

#[tokio::test]
async fn a_depot_that_never_heard_of_a_move_is_doubted_though_the_sensor_has_read_at_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive_after_an_unheard_move(folder.path()).await;
    for period in [2..8, 5..8, 7..8] {
        assert_eq!(doubts(&archive, period.clone()).await.missing, hours(period.start, period.end));
    }
}

#[tokio::test]
async fn once_it_is_retired_it_is_doubted_only_up_to_that() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive_after_an_unheard_move(folder.path()).await;
    store_retirement(&archive, "d1", 4).await;
    assert_eq!(doubts(&archive, 0..8).await.missing, hours(1, 4));
    assert_eq!(doubts(&archive, 5..8).await, none_to(8));
}

#[tokio::test]
async fn a_depot_that_heard_of_a_move_late_is_doubted_until_it_is_archived_to_its_release() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive_after_an_unheard_move(folder.path()).await;
    archive.store("h1", vec![upload("d1", &["b"], 1..3)]).await.unwrap();
    assert_eq!(doubts(&archive, 2..8).await.missing, hours(3, 8));
    archive.store("h1", vec![releasing(2, upload("d1", &["b"], 6..7))]).await.unwrap();
    assert_eq!(doubts(&archive, 2..8).await.missing, hours(3, 6));
}

#[tokio::test]
async fn a_stay_that_an_earlier_release_ended_is_doubted_until_its_depot_is_archived_past_the_move() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    archive
        .store("h1", vec![upload("d1", &["a"], 0..1), upload("d2", &["c"], 0..2), upload("d2", &["a"], 2..8)])
        .await
        .unwrap();
    store_arrivals(&archive, &[("d1", 0), ("d2", 2)]).await;
    assert_eq!(doubts(&archive, 5..8).await.missing, hours(5, 8));
    archive.store("h1", vec![upload("d1", &["b"], 1..3)]).await.unwrap();
    Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap();
    assert_eq!(doubts(&archive, 5..8).await, none_to(8));
}

#[tokio::test]
async fn a_move_that_is_missing_is_found_by_verifying() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive_after_a_move(folder.path(), 2).await;
    std::fs::write(folder.path().join("receipts/.DS_Store"), "").unwrap();
    assert_eq!(crate::problems(&archive, &[]).await, [""; 0]);
    std::fs::remove_dir_all(folder.path().join("moves/a/d2")).unwrap();
    assert_eq!(crate::problems(&archive, &[]).await, [format!("Unmarked(\"moves/a/d2/{}\")", START + 2 * HOUR)]);
}

#[tokio::test]
async fn a_depot_that_was_retired_and_brought_back_is_doubted_for_a_move_that_it_never_heard_of() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive_after_an_unheard_move(folder.path()).await;
    store_retirement(&archive, "d1", 0).await;
    assert!(!doubts(&archive, 2..8).await.missing.within(&hours(3, 6)).is_empty(), "the stay is left out");
}

const LONG: &str = "Холодильный склад Казань";

#[tokio::test]
async fn a_stay_at_a_depot_with_a_long_name_is_a_doubt_though_it_has_stored_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    archive.store("h1", vec![upload("d1", &["b"], 0..2), upload("d1", &["a"], 2..4)]).await.unwrap();
    store_moves(&archive, &[(LONG, 0), ("d1", 2)]).await;
    assert_eq!(doubts(&archive, 0..4).await.missing, hours(0, 4));
}

#[tokio::test]
async fn such_a_depot_is_named_for_a_period_that_it_has_not_archived() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    archive.store("h1", vec![upload(LONG, &["a"], 0..2)]).await.unwrap();
    Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap();
    let selection = archive.select(Wanted::Sensors(["a".into()].into()), START + 3 * HOUR..START + 4 * HOUR).await;
    assert_eq!(Vec::from_iter(selection.unwrap().coverage_of("a").map(|it| it.0)), [LONG]);
}

/// An object says when a loss was logged, and not which times its readings had.
#[tokio::test]
async fn a_late_upload_that_was_lost_is_a_doubt_at_its_own_time() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    // Three hours were uploaded a day late, and the depot lost the second.
    let mut uploads = vec![upload("d1", &["a"], 0..1), upload("d1", &[], 25..26), upload("d1", &["a"], 2..3)];
    uploads[0].piece.to = START + 25 * HOUR;
    uploads[1].piece.lost = hours(25, 26);
    (uploads[2].piece.after, uploads[2].piece.to) = (START + 26 * HOUR, START + 27 * HOUR);
    archive.store("h1", uploads).await.unwrap();
    for (period, is_in_doubt) in [(0..3, true), (1..2, true), (0..1, false), (2..3, false)] {
        let kept = period.clone().filter(|&hour| hour != 1).flat_map(|hour| readings("a", hour));
        let times = Vec::from_iter(kept.map(|point| point.time));
        assert_eq!(doubts(&archive, period.clone()).await.may_lack_late_upload(&times), is_in_doubt, "{period:?}");
    }
}

#[tokio::test]
async fn a_later_loss_casts_no_doubt_on_a_period_that_its_sensor_had_read_past() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let mut loss = upload("d1", &[], 3..4);
    loss.piece.lost = hours(3, 4);
    for upload in [upload("d1", &["a"], 0..1), upload("d1", &[], 1..2), upload("d1", &["a"], 2..3), loss] {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    assert!(doubts(&archive, 0..2).await.lost_if_late.is_empty());
    assert!(!doubts(&archive, 0..3).await.lost_if_late.is_empty());
}
