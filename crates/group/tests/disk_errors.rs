//! A group through disks that give errors for a while, and members that stop while they are using theirs.

mod harness;

use std::fs;
use std::os::unix::fs::symlink;

use harness::{Cluster, SNAPSHOT_EVERY, eventually};
use tiertrack_group::Unavailable;

/// Reading or writing the start of this fails as a bad disk does.
const FAILING: &str = "/proc/self/mem";

#[tokio::test]
async fn members_that_cannot_read_a_file_say_so_and_wait_with_their_data() {
    let mut cluster = Cluster::started(3).await;
    let list = cluster.grow_to(SNAPSHOT_EVERY + 10).await;
    let snapshots = ["r1", "r2"].map(|name| cluster.data(name).join("group/snapshot"));
    eventually(async || snapshots.iter().all(|path| path.exists()).then_some(())).await;
    for files in [snapshots, ["r1", "r2"].map(|name| cluster.rollback_marker(name))] {
        cluster.stop_all().await;
        for file in &files {
            fs::rename(file, file.with_extension("kept")).and_then(|()| symlink(FAILING, file)).unwrap();
        }
        cluster.start_all();
        for (name, file) in ["r1", "r2"].into_iter().zip(&files) {
            let names_it = |why| matches!(why, Unavailable::DiskFails(why) if why.contains(file.to_str().unwrap()));
            eventually(async || cluster.read(name).await.is_err_and(names_it).then_some(())).await;
        }
        files.iter().for_each(|file| fs::rename(file.with_extension("kept"), file).unwrap());
        cluster.expect_everywhere(&list).await;
        assert!(cluster.names.iter().all(|name| !cluster.has_set_aside(name)));
    }
}

/// A draft whose write has failed is removed, and so the next try works.
#[tokio::test]
async fn writes_that_fail_at_every_member_are_made_again() {
    let mut cluster = Cluster::started(3).await;
    cluster.stop_all().await;
    for name in &cluster.names {
        let drafts = [cluster.data(name).join("group/snapshot"), cluster.rollback_marker(name)];
        drafts.iter().for_each(|path| symlink(FAILING, path.with_extension("new")).unwrap());
    }
    cluster.start_all();
    cluster.expect_everywhere(&cluster.grow_to(3 * SNAPSHOT_EVERY).await).await;
    assert!(cluster.names.iter().all(|name| !cluster.has_set_aside(name) && cluster.restarts(name) == 0));
}

/// Its rollback marker is a pipe, so the thread that opens its data waits there, with the log locked.
#[tokio::test]
async fn a_member_that_is_stopped_as_it_starts_ends_only_once_it_has_let_go_of_its_files() {
    let mut cluster = Cluster::stopped(1);
    let (marker, log) = (cluster.rollback_marker("r1"), cluster.data("r1").join("group/log.redb"));
    assert!(std::process::Command::new("mkfifo").arg(&marker).status().unwrap().success());
    cluster.start("r1");
    let pipe = tokio::fs::File::create(&marker).await.unwrap();
    tokio::spawn(async move {
        tokio::time::sleep(harness::A_WHILE / 4).await;
        drop(pipe);
    });
    cluster.stop("r1").await;
    redb::Database::open(log).unwrap();
}
