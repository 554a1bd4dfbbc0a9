//! A hub can tell the network's archive from any other place.

use crate::{in_folder, problems, upload};

#[tokio::test]
async fn a_folder_that_is_not_there_is_not_made_even_for_a_first_piece() {
    let mount_point = tempfile::tempdir().unwrap();
    let archive = in_folder(&mount_point.path().join("archive"));
    archive.store("h1", vec![upload("d1", &["a"], 0..1)]).await.unwrap_err();
    archive.id_to_offer(1, false).await.unwrap_err();
    assert!(!mount_point.path().join("archive").exists());
}

#[tokio::test]
async fn an_archive_from_before_ids_is_given_one_and_an_empty_folder_in_its_place_is_not() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [old, empty] = folders.each_ref().map(|folder| in_folder(folder.path()));
    old.store("h1", vec![upload("d1", &["a"], 0..1)]).await.unwrap();
    empty.id_to_offer(1, true).await.unwrap_err();
    assert_eq!([old.id_to_offer(2, true).await.unwrap(), old.id_to_offer(3, true).await.unwrap()], [2, 2]);
    old.check_id(2).await.unwrap();
    empty.check_id(2).await.unwrap_err();
    assert_eq!(problems(&old, &[]).await, [""; 0]);
}
