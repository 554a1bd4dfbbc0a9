//! A group whose members each convert the data of an earlier release.

mod harness;

use futures_util::future::join_all;
use harness::{A_WHILE, Cluster, List, SNAPSHOT_EVERY, eventually};
use redb::{Database, ReadableTable, TableDefinition};
use tiertrack_group::{LoneCopy, Machine};
use tokio::time::{sleep, timeout};

type Table<'a> = redb::Table<'a, u64, &'static [u8]>;

fn change_table(cluster: &Cluster, name: &str, table: &str, change: impl FnOnce(&mut Table)) {
    let database = Database::open(cluster.data(name).join("group/log.redb")).unwrap();
    let transaction = database.begin_write().unwrap();
    change(&mut transaction.open_table(TableDefinition::new(table)).unwrap());
    transaction.commit().unwrap();
}

/// The format before had a lower version, and its header ended before the floor.
fn make_older(cluster: &Cluster, name: &str) {
    change_table(cluster, name, "header", |table| {
        let (version, row) = table.first().unwrap().map(|(key, row)| (key.value(), row.value().to_vec())).unwrap();
        let header = [&[row[0] - 1], &row[1..row.len() - 5]].concat();
        table.remove(version).unwrap();
        table.insert(version - 1, &[&header[..], &crc32fast::hash(&header).to_le_bytes()].concat()[..]).unwrap();
    });
}

/// Stops a group, and gives its committed list and its members: the leader, one that has all that was committed, and one that
/// lacks the last of it. The leader has one more entry, which it could not commit.
async fn older_group(length: u64) -> (Cluster, Vec<u64>, [String; 3]) {
    let mut cluster = Cluster::started(3).await;
    cluster.grow_to(length).await;
    let behind = cluster.ranks().await.pop().unwrap();
    cluster.stop(&behind).await;
    let committed = cluster.grow_to(length + 3).await;
    let mut others = cluster.ranks().await.into_iter().filter(|name| *name != behind);
    let (leader, current) = (others.next().unwrap(), others.next().unwrap());
    let member = cluster.member(&leader);
    let reign = member.leader().borrow().clone().unwrap();
    cluster.stop(&current).await;
    timeout(A_WHILE / 8, member.propose(&reign, &[length + 3])).await.ok();
    cluster.stop(&leader).await;
    cluster.names.iter().for_each(|name| make_older(&cluster, name));
    (cluster, committed, [leader, current, behind])
}

#[tokio::test(flavor = "multi_thread")]
async fn any_majority_agrees_on_one_members_state_that_has_all_that_was_committed() {
    let run = async |(length, [first, second, last]): (u64, [usize; 3])| {
        let (mut cluster, committed, names) = older_group(length).await;
        // As after a crash, so that members replay their logs.
        names[..2].iter().for_each(|name| drop(std::fs::remove_file(cluster.data(name).join("group/stopped"))));
        [first, second].into_iter().for_each(|place| cluster.start(&names[place]));
        let mut list = eventually(async || cluster.read(&names[first]).await.ok()).await;
        assert!(list.starts_with(&committed), "{list:?}");
        list.push(list.len() as u64);
        cluster.grow_to(list.len() as u64).await;
        cluster.start(&names[last]);
        cluster.expect_everywhere(&list).await;

        cluster.stop_all().await;
        cluster.start_all();
        cluster.expect_everywhere(&list).await;
        assert!(names.iter().all(|name| !cluster.has_set_aside(name) && cluster.restarts(name) == 0));
    };
    let orders = [[0, 1, 2], [0, 2, 1], [1, 2, 0]];
    // With no snapshot, with one at only some members, and with one at all.
    let lengths = [2, SNAPSHOT_EVERY - 4, 2 * SNAPSHOT_EVERY];
    join_all(lengths.into_iter().flat_map(|length| orders.map(|order| (length, order))).map(run)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_has_dropped_its_state_for_the_leaders_elects_none_that_lacks_a_commit() {
    let (mut cluster, committed, [leader, current, behind]) = older_group(2).await;
    assert!(tiertrack_group::convert(&cluster.data(&current), List::convert).unwrap());
    change_table(&cluster, &current, "entries", |table| table.retain_in(1.., |_, _| false).unwrap());
    [&current, &behind].into_iter().for_each(|name| cluster.start(name));
    sleep(A_WHILE).await;
    assert!(cluster.read(&behind).await.is_err());
    cluster.start(&leader);
    assert!(eventually(async || cluster.read(&behind).await.ok()).await.starts_with(&committed));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_of_a_disk_is_still_known_for_one_once_it_has_been_converted() {
    let mut cluster = Cluster::started(3).await;
    cluster.grow_to(2).await;
    cluster.copy_disk("r3").await;
    let committed = cluster.grow_to(5).await;
    cluster.expect_everywhere(&committed).await;
    cluster.stop_all().await;
    cluster.put_copy_back("r3");
    cluster.names.iter().for_each(|name| make_older(&cluster, name));
    cluster.start_all();
    assert!(eventually(async || cluster.read("r3").await.ok()).await.starts_with(&committed));
    assert!(cluster.has_set_aside("r3"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_from_before_rows_had_checksums_is_refused_with_what_to_do() {
    let mut cluster = Cluster::started(1).await;
    cluster.stop_all().await;
    change_table(&cluster, "r1", "header", |table| {
        table.pop_first().unwrap();
        table.insert(5, &[1, 0, 0, 0][..]).unwrap();
    });
    let refusal = tiertrack_group::convert(&cluster.data("r1"), List::convert).unwrap_err().to_string();
    assert!(refusal.contains("take a backup with that release"), "{refusal}");
}

/// The list that a conversion is given whole, and the number of entries that it is left to replay.
fn left_to_convert(cluster: &Cluster, name: &str) -> (Vec<u64>, usize) {
    let mut left = None;
    let note = |older: tiertrack_group::Older| {
        left = Some((older.snapshot.as_deref().map(|it| postcard::from_bytes(it).unwrap()), older.entries.len()));
        List::convert(older)
    };
    assert!(tiertrack_group::convert(&cluster.data(name), note).unwrap());
    left.map(|(list, entries)| (list.unwrap_or_default(), entries)).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clean_stop_leaves_a_later_release_no_entry_to_replay_not_even_one_that_is_uncommitted() {
    for length in [2, 2 * SNAPSHOT_EVERY] {
        let (cluster, committed, [leader, current, _]) = older_group(length).await;
        assert_eq!(left_to_convert(&cluster, &leader), ([&committed[..], &[length + 3]].concat(), 0));
        assert_eq!(left_to_convert(&cluster, &current), (committed, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_state_from_an_earlier_stop_or_a_damaged_one_is_passed_over_for_the_log() {
    for is_damaged in [false, true] {
        let mut cluster = Cluster::started(1).await;
        let file = cluster.data("r1").join("group/stopped");
        cluster.grow_to(2).await;
        cluster.stop_all().await;
        let earlier = std::fs::read(&file).unwrap();
        cluster.start_all();
        cluster.grow_to(4).await;
        assert!(!file.exists());
        cluster.stop_all().await;
        let mut last = std::fs::read(&file).unwrap();
        *last.last_mut().unwrap() ^= 1;
        std::fs::write(&file, if is_damaged { last } else { earlier }).unwrap();
        make_older(&cluster, "r1");
        assert_eq!(left_to_convert(&cluster, "r1"), (vec![], 4));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_copy_of_one_of_three_members_saves_a_state_with_all_of_its_entries() {
    for length in [2, 2 * SNAPSHOT_EVERY + 3] {
        let (mut cluster, mut alone) = (Cluster::started(3).await, Cluster::stopped(1));
        let (list, name) = (cluster.grow_to(length).await, alone.names[0].clone());
        cluster.expect_everywhere(&list).await;
        cluster.stop_all().await;
        let copy = LoneCopy::of(&cluster.data(&cluster.names[1]), &alone.data(&name), &name, SNAPSHOT_EVERY).unwrap();
        assert!(copy.state().unwrap().is_none());
        alone.trust_disks = true;
        alone.start(&name);
        let state = eventually(async || copy.state().unwrap()).await;
        assert_eq!(List::restore(&state).unwrap().numbers(), list);
    }
}
