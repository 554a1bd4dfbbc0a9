//! A group through lost leaders, lost disks and disks that go back in time.

mod harness;

use std::fs;
use std::time::{Duration, Instant};

use harness::{A_WHILE, Cluster, SLOW, SNAPSHOT_EVERY, eventually};
use tiertrack_group::Unavailable;

#[tokio::test]
async fn groups_of_each_size_keep_everything_through_a_restart_of_all() {
    for size in [1, 3, 5] {
        let mut cluster = Cluster::started(size).await;
        let list = cluster.grow_to(SNAPSHOT_EVERY + 10).await;
        cluster.stop_all().await;
        cluster.start_all();
        cluster.expect_everywhere(&list).await;
    }
}

#[tokio::test]
async fn an_entry_that_would_be_slow_to_replay_goes_into_a_snapshot() {
    let cluster = Cluster::started(1).await;
    let member = cluster.member("r1");
    let reign = member.leader().borrow().clone().unwrap();
    member.propose(&reign, &[SLOW]).await.unwrap();
    eventually(async || Some(member.status()).filter(|it| it.snapshot.is_some() && it.snapshot == it.applied)).await;
}

#[tokio::test]
async fn founding_waits_for_every_member() {
    let mut cluster = Cluster::stopped(3);
    cluster.start("r1");
    cluster.start("r2");
    assert_eq!(cluster.read("r1").await, Err(Unavailable::Joining));
    cluster.start("r3");
    cluster.expect_everywhere(&[]).await;
}

#[tokio::test]
async fn a_follower_reads_every_finished_write_and_asks_the_leader() {
    let cluster = Cluster::started(3).await;
    for length in 1..30 {
        cluster.expect_everywhere(&cluster.grow_to(length).await).await;
    }
    eventually(async || {
        let ranks = cluster.ranks().await;
        (cluster.member(&ranks[1]).ask("who?".into()).await.ok()? == ranks[0]).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_leader_that_is_cut_off_neither_reads_nor_writes() {
    let cluster = Cluster::started(3).await;
    let old = &cluster.ranks().await[0];
    let member = cluster.member(old);
    let reign = member.leader().borrow().clone().unwrap();
    cluster.cut(old, true);
    let lost = tokio::spawn(async move { member.propose(&reign, &[99]).await });
    let list = cluster.grow_to(5).await;
    assert_eq!(cluster.read(old).await, Err(Unavailable::NoLeader));
    cluster.cut(old, false);
    assert_eq!(lost.await.unwrap(), Err(Unavailable::Deposed));
    cluster.expect_everywhere(&list).await;
}

#[tokio::test]
async fn every_disk_can_be_wiped_in_turn_and_the_log_stays_short() {
    let mut cluster = Cluster::started(3).await;
    for (round, name) in (1..).zip(cluster.names.clone()) {
        cluster.stop(&name).await;
        cluster.wipe(&name);
        let list = cluster.grow_to(round * 2 * SNAPSHOT_EVERY).await;
        cluster.start(&name);
        cluster.expect_everywhere(&list).await;
        cluster.healed().await;
    }
    eventually(async || (cluster.member("r1").status().log_entries < 2 * SNAPSHOT_EVERY).then_some(())).await;
}

/// Leaves entries only on the leader and on one follower, and stops all three. Gives their names,
/// the member that lacks the entries last.
async fn commit_on_two_of_three(cluster: &mut Cluster) -> (Vec<String>, Vec<u64>) {
    cluster.grow_to(3).await;
    let ranks = cluster.ranks().await;
    cluster.copy_disk(&ranks[1]).await;
    cluster.expect_everywhere(&[0, 1, 2]).await;
    cluster.stop(&ranks[2]).await;
    let list = cluster.grow_to(6).await;
    cluster.stop_all().await;
    (ranks, list)
}

/// The member that forgot and the one that never knew are a majority, and must not act as one.
async fn forgetting_loses_nothing(forget: impl Fn(&Cluster, &str), refusal: Unavailable) {
    let mut cluster = Cluster::started(3).await;
    let (ranks, list) = commit_on_two_of_three(&mut cluster).await;
    forget(&cluster, &ranks[1]);
    cluster.start(&ranks[1]);
    cluster.start(&ranks[2]);
    assert_eq!(cluster.read(&ranks[2]).await, Err(Unavailable::NoLeader));
    assert_eq!(cluster.read(&ranks[1]).await, Err(refusal));
    cluster.start(&ranks[0]);
    cluster.expect_everywhere(&list).await;
    cluster.healed().await;
}

#[tokio::test]
async fn a_wiped_disk_does_not_vote() {
    forgetting_loses_nothing(Cluster::wipe, Unavailable::DataLost).await;
}

#[tokio::test]
async fn a_damaged_disk_does_not_vote() {
    let damage =
        |cluster: &Cluster, name: &str| fs::write(cluster.data(name).join("group/log.redb"), [7; 9999]).unwrap();
    forgetting_loses_nothing(damage, Unavailable::DataLost).await;
}

#[tokio::test]
async fn an_old_disk_does_not_vote() {
    forgetting_loses_nothing(Cluster::put_copy_back, Unavailable::DataLost).await;
}

#[tokio::test]
async fn an_old_disk_without_its_rollback_marker_does_not_vote() {
    let forget = |cluster: &Cluster, name: &str| {
        cluster.put_copy_back(name);
        fs::remove_file(cluster.rollback_marker(name)).unwrap();
    };
    forgetting_loses_nothing(forget, Unavailable::Unproven).await;
}

#[tokio::test]
async fn when_nobody_has_a_rollback_marker_the_longest_log_wins() {
    let mut cluster = Cluster::started(3).await;
    let (ranks, list) = commit_on_two_of_three(&mut cluster).await;
    cluster.put_copy_back(&ranks[1]);
    ranks.iter().for_each(|name| fs::remove_file(cluster.rollback_marker(name)).unwrap());
    cluster.start_all();
    // All have heard from all, and then the only whole log goes away before it can be elected.
    eventually(async || ranks.iter().all(|name| !cluster.member(name).status().members.is_empty()).then_some(())).await;
    cluster.cut(&ranks[0], true);
    if let Ok(read) = cluster.read(&ranks[2]).await {
        assert_eq!(read, list);
    }
    cluster.cut(&ranks[0], false);
    cluster.expect_everywhere(&list).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_majority_with_intact_disks_restarts_without_the_rest() {
    let mut cluster = Cluster::started(3).await;
    let (ranks, list) = commit_on_two_of_three(&mut cluster).await;
    cluster.start(&ranks[1]);
    cluster.start(&ranks[2]);
    cluster.expect_everywhere(&list).await;
}

#[tokio::test]
async fn a_group_that_lost_every_disk_is_founded_again_only_when_told() {
    for size in [1, 3] {
        let mut cluster = Cluster::started(size).await;
        cluster.stop_all().await;
        cluster.names.iter().for_each(|name| cluster.wipe(name));
        cluster.start_all();
        assert_eq!(cluster.read("r1").await, Err(Unavailable::DataLost));
        cluster.stop_all().await;
        cluster.trust_disks = true;
        cluster.start_all();
        cluster.expect_everywhere(&[]).await;
    }
}

#[tokio::test]
async fn a_restored_member_gathers_a_whole_group() {
    let mut cluster = Cluster::stopped(3);
    let state = postcard::to_stdvec(&vec![0u64, 1]).unwrap();
    tiertrack_group::restore("r2", &cluster.data("r2"), &cluster.rollback_marker("r2"), &state).await.unwrap();
    assert!(tiertrack_group::restore("r2", &cluster.data("r2"), &cluster.rollback_marker("r2"), &state).await.is_err());
    cluster.start_all();
    cluster.expect_everywhere(&[0, 1]).await;
    cluster.healed().await;
    cluster.stop("r2").await;
    cluster.expect_everywhere(&cluster.grow_to(4).await).await;
}

#[tokio::test]
async fn a_member_that_is_restored_beside_a_living_group_gives_no_answer() {
    for are_others_running in [true, false] {
        let mut cluster = Cluster::started(3).await;
        let list = cluster.grow_to(4).await;
        cluster.expect_everywhere(&list).await;
        cluster.stop_all().await;
        cluster.wipe("r1");
        let state = postcard::to_stdvec(&list[..2]).unwrap();
        tiertrack_group::restore("r1", &cluster.data("r1"), &cluster.rollback_marker("r1"), &state).await.unwrap();
        if !are_others_running {
            cluster.start("r1");
            cluster.expect_everywhere(&list[..2]).await;
        }
        cluster.start("r2");
        cluster.start("r3");
        eventually(async || cluster.read("r2").await.ok()).await;
        if are_others_running {
            cluster.start("r1");
            assert!(cluster.read("r1").await.is_err());
        }
        eventually(async || matches!(cluster.read("r1").await, Err(Unavailable::Faulty(_))).then_some(())).await;
        assert!(!cluster.has_set_aside("r1"));

        cluster.stop("r1").await;
        cluster.wipe("r1");
        cluster.start("r1");
        cluster.expect_everywhere(&list).await;
    }
}

#[tokio::test]
async fn a_member_that_is_restored_by_mistake_does_not_absorb_a_majority_that_reboots() {
    let mut cluster = Cluster::started(3).await;
    let list = cluster.grow_to(4).await;
    cluster.expect_everywhere(&list).await;
    cluster.stop_all().await;
    cluster.restore("r1", &list[..2]).await;
    cluster.start("r1");
    cluster.expect_everywhere(&list[..2]).await;
    for name in ["r2", "r3"] {
        cluster.reboot(name);
        cluster.start(name);
        tokio::time::sleep(A_WHILE / 2).await;
    }
    assert_eq!(eventually(async || cluster.read("r2").await.ok()).await, list);
    eventually(async || matches!(cluster.read("r1").await, Err(Unavailable::Faulty(_))).then_some(())).await;
    assert!(cluster.names.iter().all(|name| !cluster.has_set_aside(name)));
}

/// The third member is copied, and the group goes on to other disks. Then all three reboot, and it gets the copy back.
async fn a_disk_that_was_replaced_rejoins(replace: impl AsyncFn(&mut Cluster, &[u64])) {
    let mut cluster = Cluster::started(3).await;
    let list = cluster.grow_to(4).await;
    // The copy is of a later term than a restored group's.
    for _ in 0..2 {
        let leader = &cluster.ranks().await[0];
        cluster.stop(leader).await;
        cluster.ranks().await;
        cluster.start(leader);
        cluster.expect_everywhere(&list).await;
    }
    cluster.copy_disk("r3").await;
    cluster.stop_all().await;
    replace(&mut cluster, &list).await;
    cluster.start_all();
    cluster.expect_everywhere(&list).await;
    let list = cluster.grow_to(6).await;
    cluster.expect_everywhere(&list).await;

    cluster.stop_all().await;
    cluster.put_copy_back("r3");
    cluster.names.iter().for_each(|name| cluster.reboot(name));
    cluster.start_all();
    cluster.expect_everywhere(&list).await;
    assert!(cluster.has_set_aside("r3") && !cluster.has_set_aside("r1") && !cluster.has_set_aside("r2"));
}

#[tokio::test]
async fn a_disk_from_before_a_rebuild_rejoins_when_all_reboot() {
    a_disk_that_was_replaced_rejoins(async |cluster, _| cluster.wipe("r3")).await;
}

#[tokio::test]
async fn a_disk_from_before_a_restore_rejoins_when_all_reboot_and_holds_up_nobody() {
    a_disk_that_was_replaced_rejoins(async |cluster, list| {
        cluster.restore("r1", list).await;
        ["r2", "r3"].into_iter().for_each(|name| cluster.wipe(name));
    })
    .await;
}

/// The entry is a megabyte, and takes four seconds.
#[tokio::test]
async fn a_large_entry_gets_through_slow_links() {
    let mut cluster = Cluster::stopped(3);
    cluster.slow_links(250_000);
    cluster.start_all();
    cluster.expect_everywhere(&[]).await;
    let numbers = vec![u64::MAX / 2; 110_000];
    eventually(async || {
        let member = cluster.member(&cluster.ranks().await[0]);
        let leader = member.leader().borrow().clone()?;
        let has_them = member.read(|list| !list.numbers().is_empty());
        if has_them { Some(()) } else { member.propose(&leader, &numbers).await.ok().map(drop) }
    })
    .await;
    cluster.expect_everywhere(&numbers).await;
}

#[tokio::test]
async fn an_entry_holds_the_largest_change_of_fleet() {
    let cluster = Cluster::started(1).await;
    let member = cluster.member("r1");
    let leader = member.leader().borrow().clone().unwrap();
    // Each takes nine bytes.
    assert_eq!(member.propose(&leader, &vec![u64::MAX / 2; (65 << 20) / 9]).await.err(), None);
}

#[tokio::test]
async fn a_group_grows_only_by_members_that_its_leader_was_told_of() {
    let mut cluster = Cluster::started(1).await;
    let list = cluster.grow_to(2).await;
    cluster.names.extend(["r2".into(), "r3".into()]);
    cluster.start("r2");
    cluster.start("r3");
    assert_eq!(cluster.read("r2").await, Err(Unavailable::Joining));
    cluster.stop("r1").await;
    cluster.start("r1");
    cluster.expect_everywhere(&list).await;
    cluster.healed().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "prints the figures in the journal"]
async fn measure_commits_and_elections() {
    let mut cluster = Cluster::started(3).await;
    let (mut proposals, mut barriers, mut elections) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..20 {
        let ranks = cluster.ranks().await;
        let (member, follower) = (cluster.member(&ranks[0]), cluster.member(&ranks[1]));
        let leader = member.leader().borrow().clone().unwrap();
        for _ in 0..50 {
            let start = Instant::now();
            member.propose(&leader, &[0; 50]).await.unwrap();
            proposals.push(start.elapsed());
            barriers.push(follower.barrier(A_WHILE).await.unwrap().asked.elapsed());
        }
        let start = Instant::now();
        cluster.stop(&ranks[0]).await;
        follower.barrier(A_WHILE).await.unwrap();
        elections.push(start.elapsed());
        cluster.start(&ranks[0]);
        cluster.read(&ranks[0]).await.unwrap();
    }
    for (what, mut times) in [("50 commands", proposals), ("follower's barrier", barriers), ("election", elections)] {
        times.sort();
        println!("{what}: median {:?}, worst {:?}", times[times.len() / 2], times[times.len() - 1]);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "prints the figures in the journal"]
async fn measure_large_snapshots() {
    let mut cluster = Cluster::stopped(3);
    let state = postcard::to_stdvec(&vec![u64::MAX; 25_000_000]).unwrap();
    tiertrack_group::restore("r1", &cluster.data("r1"), &cluster.rollback_marker("r1"), &state).await.unwrap();
    let start = Instant::now();
    cluster.start_all();
    cluster.healed().await;
    println!("two members took on {} MB in {:?}", state.len() / 1_000_000, start.elapsed());
    let member = cluster.member(&cluster.ranks().await[0]);
    let leader = member.leader().borrow().clone().unwrap();
    let mut times = Vec::new();
    for _ in 0..10 * SNAPSHOT_EVERY {
        let start = Instant::now();
        member.propose(&leader, &[0]).await.unwrap();
        times.push(start.elapsed());
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    times.sort();
    println!("commits: median {:?}, worst {:?}; {:?}", times[times.len() / 2], times.last(), member.status());
}
