//! No byte can change, and no object can go, without `verify` saying so.

use std::fs;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::SystemTime;

use futures_util::FutureExt;
use object_store::memory::InMemory;
use tiertrack_archive::{Archive, Compactor};

use crate::{HOUR, START, expected, files, in_folder, problems, record, upload};

const HOURS: i64 = 55;
const END: [(&str, i64); 1] = [("d1", START + HOURS * HOUR)];

/// Two days, three hours and two incoming objects.
async fn fill(folder: &Path) -> Archive {
    let archive = in_folder(folder);
    let mut compactor = Compactor::new(archive.clone(), "h1");
    for hour in 0..HOURS {
        archive.store("h1", vec![upload("d1", &["a"], hour..hour + 1)]).await.unwrap();
        if hour < HOURS - 2 {
            compactor.run(SystemTime::now()).await.unwrap();
        }
    }
    assert_eq!(problems(&archive, &END).await, [""; 0]);
    archive
}

#[tokio::test]
async fn any_changed_byte_is_found_and_never_read_as_a_reading() {
    let folder = tempfile::tempdir().unwrap();
    let archive = fill(folder.path()).await;
    let path = &files(&folder.path().join("hours"))[0];
    let sound = fs::read(path).unwrap();
    let flipped = (0..sound.len()).map(|place| [&sound[..place], &[sound[place] ^ 4], &sound[place + 1..]].concat());
    for bytes in flipped.chain([Vec::new(), sound[..sound.len() - 1].to_vec(), [&sound[..], &[0]].concat()]) {
        fs::write(path, bytes).unwrap();
        let found = problems(&archive, &END).await;
        assert!(found[0].contains(path.file_name().unwrap().to_str().unwrap()), "{found:?}");
        record(&archive, "a").await.unwrap_err();
    }
}

#[tokio::test]
async fn any_missing_object_is_found_but_the_last_needs_the_root() {
    let folder = tempfile::tempdir().unwrap();
    let archive = fill(folder.path()).await;
    let last = files(&folder.path().join("incoming")).pop().unwrap();
    for path in files(folder.path()) {
        let bytes = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        assert_eq!(problems(&archive, &END).await.len(), 1, "{path:?}");
        assert_eq!(problems(&archive, &[]).await.len(), usize::from(path != last), "{path:?}");
        fs::write(&path, bytes).unwrap();
    }
}

#[tokio::test]
async fn merging_leaves_a_damaged_object_alone_and_carries_on() {
    let folder = tempfile::tempdir().unwrap();
    let archive = fill(folder.path()).await;
    let path = files(&folder.path().join("incoming")).remove(0);
    let sound = fs::read(&path).unwrap();
    fs::write(&path, &sound[1..]).unwrap();
    assert_eq!(Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap(), 1);
    assert_eq!(files(&folder.path().join("incoming")), [path.as_path()]);
    fs::write(&path, sound).unwrap();
    assert_eq!(record(&archive, "a").await.unwrap(), expected("a", 0..HOURS));
}

#[tokio::test]
async fn a_folder_that_has_gone_is_neither_empty_nor_made_again() {
    let folder = tempfile::tempdir().unwrap();
    let archive = fill(folder.path()).await;
    fs::remove_dir_all(folder.path()).unwrap();
    archive.store("h1", vec![upload("d1", &["a"], 0..1)]).await.unwrap_err();
    record(&archive, "a").await.unwrap_err();
    // Nor by a hub that has just started.
    in_folder(folder.path()).store("h1", vec![upload("d1", &["a"], 1..2)]).await.unwrap_err();
}

/// This store answers at once, so the check first has to wait when it decodes an object, and by then has listed `hours`.
#[tokio::test]
async fn a_depot_that_starts_during_a_check_is_not_missing() {
    let archive = Archive::in_store(Arc::new(InMemory::new()));
    let store_and_merge = async |depot| {
        archive.store("h1", vec![upload(depot, &["a", "b", "c"], 0..20)]).await.unwrap();
        Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap();
    };
    store_and_merge("d1").await;
    let mut check = pin!(problems(&archive, &[]));
    let found_at_once = check.as_mut().now_or_never();
    store_and_merge("d2").await;
    assert_eq!(if let Some(found) = found_at_once { found } else { check.await }, [""; 0]);
}
