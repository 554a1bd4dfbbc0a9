//! An archive in a folder whose disk gives errors.

use std::fs;

use crate::{files, in_folder, record, upload};

/// A link to itself cannot be looked up, whoever asks.
#[tokio::test]
async fn an_object_or_a_folder_that_cannot_be_looked_up_does_not_pass_for_absent() {
    for levels_up in [0, 1] {
        let folder = tempfile::tempdir().unwrap();
        let archive = in_folder(folder.path());
        archive.store("h1", vec![upload("d1", &["a"], 0..1)]).await.unwrap();
        archive.store("h2", vec![upload("d1", &["a"], 1..2)]).await.unwrap();
        let newest = files(folder.path()).pop().unwrap();
        let failing = newest.ancestors().nth(levels_up).unwrap();
        fs::rename(failing, folder.path().join("away")).unwrap();
        std::os::unix::fs::symlink(failing, failing).unwrap();
        let error = record(&archive, "a").await.map(|found| found.len()).unwrap_err().to_string();
        assert!(error.contains(&format!("cannot look up {}", failing.display())), "{error}");
    }
}
