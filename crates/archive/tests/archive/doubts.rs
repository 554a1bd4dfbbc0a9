//! A reader is told of every stretch of its period for which the archive cannot vouch.

use std::ops::Range;
use std::time::SystemTime;

use tiertrack_archive::{Archive, Arrival, Compactor, Doubts, Ranges, Wanted};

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
    let (lost, lost_if_late) = Default::default();
    assert_eq!(doubts(&archive, 0..6).await, Doubts { lost, lost_if_late, missing, reach: START + 6 * HOUR });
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
    archive.store("h1", at_d1.into_iter().chain(at_d2).collect()).await.unwrap();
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

/// The fleet put the sensor at each depot at that hour.
async fn store_moves(archive: &Archive, stays: &[(&str, i64)]) {
    let arrival =
        |&(depot, hour): &(&str, i64)| Arrival { sensor: "a".into(), depot: depot.into(), time: START + hour * HOUR };
    archive.store_moves(&Vec::from_iter(stays.iter().map(arrival))).await.unwrap();
}

#[tokio::test]
async fn so_it_does_with_no_fleet_once_the_move_is_stored() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let uploads = vec![upload("d1", &["a"], 0..2), upload("d1", &["b"], 2..6), upload("d2", &["c"], 0..3)];
    archive.store("h1", uploads).await.unwrap();
    store_moves(&archive, &[("d1", 0), ("d2", 2)]).await;
    assert_eq!(doubts(&archive, 0..6).await.reach, START + 3 * HOUR);
    assert_eq!(doubts(&archive, 0..1).await.reach, START + 6 * HOUR);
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
    // Until its next reading at `d1`, it may have been reading at `d2`.
    assert_eq!(doubts(&archive, 0..8).await.missing, Ranges::of(START + 3 * HOUR, readings("a", 5)[0].time));
    assert!(doubts(&archive, 0..2).await.missing.is_empty() && doubts(&archive, 6..8).await.missing.is_empty());

    let mut rest = upload("d2", &["c"], 3..6);
    rest.piece.lost = Ranges::of(START + 3 * HOUR, START + 3 * HOUR + 1000);
    archive.store("h1", vec![rest.clone()]).await.unwrap();
    let Doubts { lost, missing, .. } = doubts(&archive, 0..8).await;
    assert_eq!((lost, missing), (rest.piece.lost, Ranges::default()));
}

/// No arrival is stored for the way back to `d1`.
#[tokio::test]
async fn a_stay_that_a_restore_has_undone_ends_with_the_sensors_next_reading_elsewhere() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    for upload in
        [upload("d1", &["a"], 0..2), upload("d1", &["b"], 2..5), upload("d1", &["a"], 5..8), upload("d2", &["c"], 0..3)]
    {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 3)]).await;
    assert_eq!(doubts(&archive, 0..8).await.missing, Ranges::of(START + 3 * HOUR, readings("a", 5)[0].time));

    let mut rest = upload("d2", &["c"], 3..8);
    rest.piece.lost = hours(6, 7);
    archive.store("h1", vec![rest]).await.unwrap();
    let Doubts { lost, missing, .. } = doubts(&archive, 0..8).await;
    assert!(lost.is_empty() && missing.is_empty());
}

/// The same, but `d1` took readings for an hour more before it heard of the move.
#[tokio::test]
#[should_panic(expected = "the stay is left out")]
async fn known_issue_a_stay_that_a_restore_has_undone_is_left_out_if_the_old_depot_heard_of_the_move_late() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    for upload in
        [upload("d1", &["a"], 0..3), upload("d1", &["b"], 3..5), upload("d1", &["a"], 5..8), upload("d2", &["c"], 0..3)]
    {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2)]).await;
    assert!(!doubts(&archive, 0..8).await.missing.is_empty(), "the stay is left out");
}

/// The restored roots were given the same fleet at once, so the sensor never left `d2`.
#[tokio::test]
#[should_panic(expected = "a whole record is doubted")]
async fn known_issue_a_move_that_is_applied_again_after_a_restore_puts_the_old_depot_in_doubt() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let at_d1 = [upload("d1", &["a"], 0..2), upload("d1", &["b"], 2..3)];
    for upload in at_d1.into_iter().chain([upload("d2", &["c"], 0..2), upload("d2", &["a"], 2..8)]) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2), ("d2", 6)]).await;
    assert!(doubts(&archive, 0..8).await.missing.is_empty(), "a whole record is doubted");
}

#[tokio::test]
async fn a_sensor_that_arrives_at_a_depot_twice_in_a_row_was_back_at_the_one_before_in_between() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let at_d1 = [upload("d1", &["a"], 0..1), upload("d1", &["b"], 1..4)];
    let at_d2 = [
        upload("d2", &["c"], 0..2),
        upload("d2", &["a"], 2..3),
        upload("d2", &["c"], 3..6),
        upload("d2", &["a"], 6..8),
    ];
    for upload in at_d1.into_iter().chain(at_d2) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2), ("d2", 5)]).await;
    assert_eq!(doubts(&archive, 0..8).await.missing, Ranges::of(START + 4 * HOUR, readings("a", 6)[0].time));
}

/// Restored roots say where a sensor was just before they moved it.
async fn store_departure(archive: &Archive, depot: &str, hour: i64) {
    let departure = Arrival { sensor: "a".into(), depot: depot.into(), time: START + hour * HOUR - 1 };
    archive.store_moves(&[departure]).await.unwrap();
}

/// A restore took the sensor back to `d1` after three hours.
#[tokio::test]
async fn a_stay_between_a_restore_and_a_move_to_a_third_depot_is_a_doubt_until_it_is_archived() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let at_d1 = [upload("d1", &["a"], 0..1), upload("d1", &["b"], 1..4)];
    let at_d2 = [upload("d2", &["c"], 0..2), upload("d2", &["a"], 2..3), upload("d2", &["c"], 3..8)];
    for upload in at_d1.into_iter().chain(at_d2).chain([upload("d3", &["d"], 0..6), upload("d3", &["a"], 6..8)]) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2), ("d3", 5)]).await;
    store_departure(&archive, "d1", 5).await;
    assert_eq!(doubts(&archive, 0..8).await.missing, Ranges::of(START + 4 * HOUR, readings("a", 6)[0].time));
}

/// The same, but it has not been moved again, and the reader has neither a root nor a fleet.
#[tokio::test]
#[should_panic(expected = "the stay is left out")]
async fn known_issue_the_archive_alone_does_not_show_that_a_restore_has_taken_a_sensor_back() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let at_d1 = [upload("d1", &["a"], 0..1), upload("d1", &["b"], 1..4)];
    let at_d2 = [upload("d2", &["c"], 0..2), upload("d2", &["a"], 2..3), upload("d2", &["c"], 3..8)];
    for upload in at_d1.into_iter().chain(at_d2) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2)]).await;
    let Doubts { missing, reach, .. } = doubts(&archive, 0..8).await;
    assert!(!missing.is_empty() || reach < START + 8 * HOUR, "the stay is left out");
}

/// The sensor was back at `d1` after three hours, and left it after five. No departure names that, so the archive has these moves.
async fn is_stay_without_a_departure_doubted(moves: &[(&str, i64)], departure: Option<&str>) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let at_d1 = [upload("d1", &["a"], 0..1), upload("d1", &["b"], 1..4)];
    let at_d2 = [upload("d2", &["c"], 0..2), upload("d2", &["a"], 2..3), upload("d2", &["c"], 3..8)];
    let at_d3 = [upload("d3", &["d"], 0..6), upload("d3", &["a"], 6..8)];
    let was_moved = moves.iter().any(|it| it.0 == "d3");
    for upload in at_d1.into_iter().chain(at_d2).chain(at_d3.into_iter().filter(|_| was_moved)) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, moves).await;
    if let Some(depot) = departure {
        store_departure(&archive, depot, 5).await;
    }
    let homes = was_moved.then(|| ("a".into(), "d3".into())).into_iter().collect();
    let selection = archive.select_with_homes(Wanted::Sensors(["a".into()].into()), START + 1..START + 8 * HOUR, homes);
    let Doubts { missing, reach, .. } = selection.await.unwrap().doubts("a");
    !missing.is_empty() || reach < START + 5 * HOUR
}

/// No departure is stored for a retirement, and the fleet no longer has a home for the sensor.
#[tokio::test]
#[should_panic(expected = "the stay is left out")]
async fn known_issue_a_stay_between_a_restore_and_a_sensors_retirement_is_left_out_while_it_is_not_archived() {
    assert!(is_stay_without_a_departure_doubted(&[("d1", 0), ("d2", 2)], None).await, "the stay is left out");
}

/// Such roots know of no restore, so they store no departure.
#[tokio::test]
#[should_panic(expected = "the stay is left out")]
async fn known_issue_a_stay_between_founding_roots_anew_and_a_move_is_left_out_while_it_is_not_archived() {
    let moves = [("d1", 0), ("d2", 2), ("d3", 5)];
    assert!(is_stay_without_a_departure_doubted(&moves, None).await, "the stay is left out");
}

/// The second backup is the newer, and has the sensor at `d2`.
#[tokio::test]
#[should_panic(expected = "the stay is left out")]
async fn known_issue_a_stay_between_two_restores_is_left_out_while_it_is_not_archived() {
    let moves = [("d1", 0), ("d2", 2), ("d3", 5)];
    assert!(is_stay_without_a_departure_doubted(&moves, Some("d1")).await);
    assert!(is_stay_without_a_departure_doubted(&moves, Some("d2")).await, "the stay is left out");
}

#[tokio::test]
async fn a_restore_that_has_undone_no_move_casts_no_doubt() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    let at_d1 = [upload("d1", &["a"], 0..2), upload("d1", &["b"], 2..3)];
    let at_d2 = [upload("d2", &["c"], 0..2), upload("d2", &["a"], 2..5), upload("d2", &["c"], 5..8)];
    for upload in at_d1.into_iter().chain(at_d2).chain([upload("d3", &["d"], 0..5), upload("d3", &["a"], 5..8)]) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2), ("d3", 5)]).await;
    store_departure(&archive, "d2", 5).await;
    assert!(doubts(&archive, 0..8).await.missing.is_empty());
}

/// The sensor was moved after two hours, and `d1` is archived for three. It reads at `d2` in these hours, one object each.
async fn archive_after_a_retirement(folder: &std::path::Path, read: &[i64]) -> Archive {
    let archive = in_folder(folder);
    let at_d2 = (0..8).map(|hour| upload("d2", if read.contains(&hour) { &["a"] } else { &["c"] }, hour..hour + 1));
    for upload in [upload("d1", &["a"], 0..2), upload("d1", &["b"], 2..3)].into_iter().chain(at_d2) {
        archive.store("h1", vec![upload]).await.unwrap();
    }
    store_moves(&archive, &[("d1", 0), ("d2", 2)]).await;
    archive
}

#[tokio::test]
async fn a_depot_that_is_gone_casts_no_doubt_once_its_sensor_has_read_at_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive_after_a_retirement(folder.path(), &[2, 6]).await;
    assert_eq!(doubts(&archive, 5..8).await.missing, Ranges::default());

    // With no readings in the period, it takes a fleet to tell that no restore has put it back.
    for (home, reach) in [(Some("d2"), true), (Some("d1"), false), (None, false)] {
        let homes = home.map(|home| ("a".into(), home.into())).into_iter().collect();
        let (wanted, period) = (Wanted::Sensors(["a".into()].into()), START + 4 * HOUR + 1..START + 5 * HOUR);
        let selection = archive.select_with_homes(wanted, period, homes).await.unwrap();
        assert_eq!(selection.doubts("a").reach >= START + 5 * HOUR, reach, "{home:?}");
    }
}

/// It may not have heard of the move.
#[tokio::test]
async fn until_then_it_does() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive_after_a_retirement(folder.path(), &[6]).await;
    assert_eq!(doubts(&archive, 5..8).await.missing, Ranges::of(START + 5 * HOUR, readings("a", 6)[0].time));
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
async fn so_does_one_that_is_not_archived_past_the_move() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive_after_an_unheard_move(folder.path()).await;
    assert_eq!(doubts(&archive, 5..8).await.missing, Ranges::of(START + 5 * HOUR, readings("a", 6)[0].time));
}

#[tokio::test]
#[should_panic(expected = "the stay is left out")]
async fn known_issue_a_depot_that_never_heard_of_a_move_is_not_doubted_once_the_sensor_has_read_at_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive_after_an_unheard_move(folder.path()).await;
    let Doubts { missing, reach, .. } = doubts(&archive, 2..8).await;
    assert!(!missing.within(&hours(3, 6)).is_empty() || reach <= START + 3 * HOUR, "the stay is left out");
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

#[tokio::test]
#[should_panic(expected = "a forgery passes")]
async fn known_issue_any_hub_can_replace_any_depots_record() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path());
    archive.store("h1", vec![upload("d1", &["a"], 0..2)]).await.unwrap();
    let truth = crate::record(&archive, "a").await.unwrap();

    crate::files(folder.path()).into_iter().for_each(|file| std::fs::remove_file(file).unwrap());
    let mut forgery = upload("d1", &["b"], 0..2);
    forgery.sensors = ["a".into()].into();
    archive.store("h2", vec![forgery]).await.unwrap();
    let is_noticed = !crate::problems(&archive, &[("d1", START + 2 * HOUR)]).await.is_empty();
    assert!(is_noticed || crate::record(&archive, "a").await.unwrap() == truth, "a forgery passes");
}
