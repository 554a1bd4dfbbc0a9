//! A group through damaged files, states that drift apart, and commands that panic.

mod harness;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::join_all;
use harness::{ASSERTION, Cluster, List, POISON, SNAPSHOT_EVERY, UNSEEN, eventually};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use tiertrack_group::Unavailable;
use tokio::sync::watch;

/// Each kind of file gets 200 flips. Rebuilding is mostly waiting, so many groups take them side by side.
const GROUPS: u64 = 20;
const FLIPS_EACH: u64 = 10;
/// Some of these are in the snapshot, and some only in the log.
const LENGTH: u64 = SNAPSHOT_EVERY + 20;
const NEVER: Duration = Duration::from_secs(86_400);

type Locate = fn(&Cluster, &str) -> PathBuf;
const LOG: Locate = |cluster, name| cluster.data(name).join("group/log.redb");
const SNAPSHOT: Locate = |cluster, name| cluster.data(name).join("group/snapshot");
const MARKER: Locate = |cluster, name| cluster.rollback_marker(name);

/// Most of a log's file is unused zeros, so this flips a bit of a byte that is not zero, or of its neighbour.
fn flip(path: &Path, rng: &mut StdRng) -> String {
    let mut bytes = fs::read(path).unwrap();
    let used: Vec<usize> = (0..bytes.len()).filter(|&at| bytes[at] != 0 || bytes[at.saturating_sub(1)] != 0).collect();
    let (at, bit) = (*used.choose(rng).unwrap(), rng.random_range(0..8));
    bytes[at] ^= 1 << bit;
    fs::write(path, bytes).unwrap();
    format!("bit {bit} of byte {at} of {}", path.display())
}

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");

/// Flips a bit of an entry that is in the log now. Pages that are no longer in use hold copies of it, and get the same flip.
fn flip_in_an_entry(path: &Path, rng: &mut StdRng) -> String {
    let (mut bytes, scratch) = (fs::read(path).unwrap(), tempfile::NamedTempFile::new().unwrap());
    fs::write(&scratch, &bytes).unwrap();
    let database = Database::open(&scratch).unwrap();
    let table = database.begin_read().unwrap().open_table(ENTRIES).unwrap();
    let rows: Vec<Vec<u8>> = table.iter().unwrap().map(|row| row.unwrap().1.value().to_vec()).collect();
    let row = rows.choose(rng).unwrap();
    let (at, bit) = (rng.random_range(0..row.len()), rng.random_range(0..8));
    let copies: Vec<usize> = (0..bytes.len()).filter(|&start| bytes[start..].starts_with(row)).collect();
    copies.iter().for_each(|start| bytes[start + at] ^= 1 << bit);
    fs::write(path, bytes).unwrap();
    format!("bit {bit} of byte {at} of the entry at {copies:?} in {}", path.display())
}

/// The member's files as they are now. Those of a running member are as a crash would leave them.
fn image(cluster: &Cluster, name: &str) -> Vec<(PathBuf, Vec<u8>)> {
    let read = || [LOG, SNAPSHOT, MARKER].map(|file| fs::read(file(cluster, name)).map(|it| (file(cluster, name), it)));
    let read = || read().into_iter().flatten().collect::<Vec<_>>();
    std::iter::repeat_with(|| (read(), read())).find(|(first, second)| first == second).unwrap().0
}

fn put_back(image: &[(PathBuf, Vec<u8>)]) {
    image.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

/// Nothing compares states here, so only the checksums stand between a flip and a wrong answer.
async fn with_snapshots(size: usize) -> (Cluster, Vec<u64>) {
    let mut cluster = Cluster::stopped(size);
    cluster.compare_every = NEVER;
    cluster.start_all();
    let list = cluster.grow_to(LENGTH).await;
    cluster.expect_everywhere(&list).await;
    eventually(async || cluster.names.iter().all(|name| SNAPSHOT(&cluster, name).exists()).then_some(())).await;
    (cluster, list)
}

/// Gives the number of flips after which the member rebuilt.
async fn flips_in_a_group(file: Locate, flip: fn(&Path, &mut StdRng) -> String) -> usize {
    let one_group = async |seed| {
        let (mut rng, mut rebuilt) = (StdRng::seed_from_u64(seed), 0);
        let (mut cluster, _) = with_snapshots(3).await;
        for round in 0..FLIPS_EACH {
            let name = cluster.names.choose(&mut rng).unwrap().clone();
            // One that has just rebuilt may not have made a snapshot yet.
            eventually(async || file(&cluster, &name).exists().then_some(())).await;
            cluster.cut(&name, true);
            let crashed = image(&cluster, &name);
            cluster.stop(&name).await;
            if round % 2 == 1 && fs::read(MARKER(&cluster, &name)).unwrap() == crashed.last().unwrap().1 {
                put_back(&crashed);
            }
            println!("flipped {}", flip(&file(&cluster, &name), &mut rng));
            cluster.start(&name);
            cluster.expect_everywhere(&cluster.grow_to(LENGTH + round).await).await;
            cluster.healed().await;
            rebuilt += usize::from(fs::remove_dir_all(cluster.data(&name).join("group.old")).is_ok());
        }
        cluster.stop_all().await;
        rebuilt
    };
    let rebuilt = join_all((0..GROUPS).map(one_group)).await.into_iter().sum();
    println!("{rebuilt} flips led to a rebuild");
    rebuilt
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_flip_in_a_log_gives_a_wrong_answer_or_stops_a_member_for_good() {
    // Most flips that may land anywhere land in pages that are no longer in use.
    assert!(flips_in_a_group(LOG, flip).await > 0);
    assert_eq!(flips_in_a_group(LOG, flip_in_an_entry).await, 200);
}

/// Whether these bytes hold the entry that ends the replacement of the last of `ids`: one set of three voters, with only the others in it.
fn ends_replacement(bytes: &[u8], ids: [u64; 3]) -> bool {
    // The tag of a membership, the number of its sets, and the size of the first.
    let start = [2, 1, 3];
    let mut sets = (0..bytes.len()).filter_map(|at| postcard::from_bytes(bytes[at..].strip_prefix(&start)?).ok());
    sets.any(|voters: [u64; 3]| ids.map(|id| voters.contains(&id)) == [true, true, false])
}

/// While only the leader has the entry that ends a replacement, an election needs two of the three old ids.
#[tokio::test]
async fn a_rebuilt_member_neither_answers_nor_shows_as_a_voter_until_the_group_can_lose_its_leaders_disk() {
    let mut cluster = Cluster::stopped(3);
    let (withhold, withheld) = watch::channel(None);
    cluster.lose_requests(move |bytes| withheld.borrow().is_some_and(|ids| ends_replacement(bytes, ids)));
    cluster.start_all();
    let list = cluster.grow_to(2).await;
    cluster.expect_everywhere(&list).await;
    let [leader, other, rebuilt] = &cluster.ranks().await[..] else { unreachable!() };
    let at_leader = cluster.member(leader);
    let holders = |name: &String| Vec::from_iter(at_leader.status().members.into_iter().filter(|it| it.name == *name));
    let old = [leader, other, rebuilt].map(|name| holders(name).remove(0).id);
    withhold.send_replace(Some(old.each_ref().map(|id| u64::from_str_radix(id, 16).unwrap())));
    cluster.stop(rebuilt).await;
    cluster.wipe(rebuilt);
    cluster.start(rebuilt);
    eventually(async || holders(rebuilt).iter().all(|it| it.id != old[2]).then_some(())).await;

    let (answers, votes) = (cluster.read(rebuilt).await.is_ok(), holders(rebuilt)[0].voter);
    assert_eq!(eventually(async || cluster.read(other).await.ok()).await, list);
    if !answers && !votes {
        withhold.send_replace(None);
        cluster.healed().await;
    }
    cluster.stop(leader).await;
    cluster.wipe(leader);
    withhold.send_replace(None);
    cluster.start(leader);
    println!("before the replacement had ended: answers {answers}, votes {votes}");
    cluster.expect_everywhere(&cluster.grow_to(3).await).await;
    assert!(!answers && !votes);
}

/// What redb makes of a page that is damaged while it is open, and then changed: wrong rows under a valid checksum.
#[tokio::test]
async fn an_entry_that_was_changed_or_lost_without_redb_noticing_is_damage() {
    for is_lost in [false, true] {
        let (mut cluster, list) = with_snapshots(3).await;
        cluster.stop("r2").await;
        let database = Database::open(LOG(&cluster, "r2")).unwrap();
        let transaction = database.begin_write().unwrap();
        let mut table = transaction.open_table(ENTRIES).unwrap();
        let index = table.last().unwrap().unwrap().0.value() - 1;
        let mut row = table.remove(index).unwrap().unwrap().value().to_vec();
        if !is_lost {
            // The number that the entry adds comes just before its checksum.
            *row.iter_mut().nth_back(4).unwrap() ^= 1;
            table.insert(index, row.as_slice()).unwrap();
        }
        drop(table);
        transaction.commit().unwrap();
        drop(database);
        cluster.start("r2");
        cluster.expect_everywhere(&list).await;
        assert!(cluster.has_set_aside("r2"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_flip_in_a_snapshot_leads_to_a_rebuild() {
    assert_eq!(flips_in_a_group(SNAPSHOT, flip).await, 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_flip_in_a_rollback_marker_costs_a_member_its_data() {
    assert_eq!(flips_in_a_group(MARKER, flip).await, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_member_with_a_flipped_bit_is_right_or_refuses_and_keeps_its_data() {
    let one_member = async |seed| {
        let (mut rng, mut refused) = (StdRng::seed_from_u64(seed), 0);
        let (mut cluster, list) = with_snapshots(1).await;
        let crashed = image(&cluster, "r1");
        cluster.stop("r1").await;
        let stopped = image(&cluster, "r1");
        for round in 0..FLIPS_EACH {
            for file in [LOG, SNAPSHOT] {
                put_back(if round % 2 == 0 { &stopped } else { &crashed });
                let path = file(&cluster, "r1");
                let flipped = flip(&path, &mut rng);
                cluster.start("r1");
                let settled = async || match cluster.member("r1").barrier(Duration::from_millis(100)).await {
                    Ok(_) => Some(Ok(cluster.member("r1").read(List::numbers))),
                    Err(why @ (Unavailable::Faulty(_) | Unavailable::DataLost)) => Some(Err(why)),
                    Err(_) => None,
                };
                match eventually(settled).await {
                    Ok(read) => assert_eq!(read, list, "{flipped}"),
                    Err(Unavailable::Faulty(why)) => {
                        assert!(why.starts_with(&format!("{} is damaged", path.display())), "{flipped}: {why}");
                        refused += 1;
                    }
                    // redb went back to its last transaction but one, and the rollback marker noticed.
                    Err(_) => assert_eq!(path, LOG(&cluster, "r1"), "{flipped}"),
                }
                cluster.stop("r1").await;
                assert!(path.exists() && !cluster.has_set_aside("r1"));
            }
        }
        refused
    };
    assert!(join_all((0..GROUPS).map(one_member)).await.into_iter().sum::<usize>() > 200);
}

#[tokio::test]
async fn a_missing_snapshot_is_damage() {
    let (mut cluster, _) = with_snapshots(3).await;
    let list = cluster.grow_to(3 * SNAPSHOT_EVERY).await;
    cluster.expect_everywhere(&list).await;
    cluster.stop("r2").await;
    fs::remove_file(SNAPSHOT(&cluster, "r2")).unwrap();
    cluster.start("r2");
    cluster.expect_everywhere(&list).await;
    assert!(cluster.has_set_aside("r2"));
}

#[tokio::test]
async fn a_leader_whose_snapshot_was_damaged_while_it_ran_writes_it_again_for_a_newcomer() {
    let (mut cluster, list) = with_snapshots(3).await;
    let ranks = cluster.ranks().await;
    cluster.stop(&ranks[2]).await;
    cluster.wipe(&ranks[2]);
    let mut rng = StdRng::seed_from_u64(0);
    ranks[..2].iter().for_each(|name| drop(flip(&SNAPSHOT(&cluster, name), &mut rng)));
    cluster.start(&ranks[2]);
    cluster.expect_everywhere(&list).await;
    cluster.healed().await;
    assert!(SNAPSHOT(&cluster, &ranks[2]).exists(), "it needed no snapshot");
}

/// Makes each of these members get one number wrong in a way of its own, and gives the right list.
async fn skew(cluster: &Cluster, names: &[String]) -> Vec<u64> {
    (1000..).zip(names).for_each(|(error, name)| cluster.member(name).read(|list| list.skew(error)));
    let length = cluster.read(&cluster.ranks().await[0]).await.unwrap().len() as u64;
    cluster.grow_to(length + 1).await
}

async fn await_rebuild(cluster: &Cluster, name: &str) {
    eventually(async || (cluster.has_set_aside(name) && cluster.restarts(name) > 0).then_some(())).await;
}

#[tokio::test]
async fn a_member_whose_state_differs_rebuilds_even_if_it_leads_and_the_others_say_so() {
    for rank in [0, 1] {
        let cluster = Cluster::started(3).await;
        let odd = cluster.ranks().await[rank].clone();
        let list = skew(&cluster, std::slice::from_ref(&odd)).await;
        await_rebuild(&cluster, &odd).await;
        cluster.expect_everywhere(&list).await;
        cluster.healed().await;
        for other in cluster.names.iter().filter(|name| **name != odd) {
            assert_eq!(cluster.restarts(other), 0);
            let trouble = async || cluster.member(other).troubles().remove(&odd)?;
            eventually(async || trouble().await.filter(|why| why.contains("set its data aside"))).await;
        }
    }
}

#[tokio::test]
async fn two_members_that_differ_both_refuse_until_the_third_returns() {
    let mut cluster = Cluster::started(3).await;
    let ranks = cluster.ranks().await;
    cluster.stop(&ranks[2]).await;
    let list = skew(&cluster, &ranks[1..2]).await;
    for name in &ranks[..2] {
        eventually(async || (cluster.read(name).await == Err(Unavailable::Disputed)).then_some(())).await;
        assert!(!cluster.has_set_aside(name));
    }
    cluster.start(&ranks[2]);
    await_rebuild(&cluster, &ranks[1]).await;
    cluster.expect_everywhere(&list).await;
}

/// The third is so far behind that it would be sent a snapshot, had the leader saved any since it went wrong.
#[tokio::test]
async fn a_leader_that_has_gone_wrong_in_memory_gives_its_state_to_nobody() {
    let mut cluster = Cluster::started(3).await;
    let ranks = cluster.ranks().await;
    cluster.stop(&ranks[2]).await;
    skew(&cluster, &ranks[..1]).await;
    eventually(async || (cluster.read(&ranks[0]).await == Err(Unavailable::Disputed)).then_some(())).await;
    let member = cluster.member(&ranks[0]);
    let leader = member.leader().borrow().clone().unwrap();
    for number in 1..3 * SNAPSHOT_EVERY {
        member.propose(&leader, &[number]).await.unwrap();
    }
    cluster.start(&ranks[2]);
    await_rebuild(&cluster, &ranks[0]).await;
    cluster.expect_everywhere(&Vec::from_iter(0..3 * SNAPSHOT_EVERY)).await;
}

#[tokio::test]
async fn when_all_differ_the_followers_take_on_the_leaders_state() {
    let cluster = Cluster::started(3).await;
    let ranks = cluster.ranks().await;
    let list = skew(&cluster, &ranks[1..]).await;
    for follower in &ranks[1..] {
        await_rebuild(&cluster, follower).await;
    }
    cluster.expect_everywhere(&list).await;
    cluster.healed().await;
}

async fn propose(cluster: &Cluster, number: u64) -> Result<Vec<usize>, Unavailable> {
    let member = cluster.member(&cluster.ranks().await[0]);
    let leader = member.leader().borrow().clone().unwrap();
    member.propose(&leader, &[number]).await
}

#[tokio::test]
async fn a_member_that_alone_panics_starts_again_and_rebuilds_only_if_that_does_not_help() {
    for is_saved in [false, true] {
        let (cluster, _) = with_snapshots(3).await;
        let odd = cluster.ranks().await[1].clone();
        cluster.member(&odd).read(|list| list.skew(UNSEEN));
        let mut list = cluster.grow_to(LENGTH + 1).await;
        if is_saved {
            let applied = cluster.member(&odd).status().applied;
            list = cluster.grow_to(LENGTH + 2 * SNAPSHOT_EVERY).await;
            eventually(async || (cluster.member(&odd).status().snapshot > applied).then_some(())).await;
        }
        propose(&cluster, ASSERTION).await.unwrap();
        list.push(ASSERTION);
        cluster.expect_everywhere(&list).await;
        assert_eq!((cluster.restarts(&odd), cluster.has_set_aside(&odd)), (1 + usize::from(is_saved), is_saved));
    }
}

#[tokio::test]
async fn an_entry_that_nobody_can_apply_is_reported_and_costs_nobody_their_data() {
    for size in [1, 3] {
        let (cluster, _) = with_snapshots(size).await;
        assert!(propose(&cluster, POISON).await.is_err());
        // The last member may never learn that the entry was committed.
        let has_stopped = |name: &&String| cluster.restarts(name) == 1 && cluster.member(name).is_faulty();
        eventually(async || (cluster.names.iter().filter(has_stopped).count() > size / 2).then_some(())).await;
        for name in &cluster.names {
            let why = cluster.read(name).await.unwrap_err().to_string();
            assert!(!has_stopped(&name) || why.contains("failed while applying entry"), "{why}");
        }
        assert!(cluster.names.iter().all(|name| cluster.restarts(name) <= 1 && !cluster.has_set_aside(name)));
    }
}

/// The second member's files go back to an image, which lacks entries that only the first has besides. That one stays down.
async fn put_back_with_rollback_marker(is_imaged_while_running: bool) -> (Cluster, Vec<u64>) {
    let mut cluster = Cluster::started(3).await;
    cluster.expect_everywhere(&cluster.grow_to(2).await).await;
    cluster.stop("r3").await;
    if !is_imaged_while_running {
        cluster.stop("r2").await;
    }
    let old = image(&cluster, "r2");
    if !is_imaged_while_running {
        cluster.start("r2");
    }
    let list = cluster.grow_to(4).await;
    cluster.stop_all().await;
    put_back(&old);
    ["r2", "r3"].into_iter().for_each(|name| cluster.start(name));
    (cluster, list)
}

#[tokio::test]
async fn a_disk_that_is_put_back_with_its_rollback_marker_does_not_vote() {
    let (mut cluster, list) = put_back_with_rollback_marker(false).await;
    eventually(async || (cluster.read("r2").await == Err(Unavailable::Unproven)).then_some(())).await;
    cluster.start("r1");
    cluster.expect_everywhere(&list).await;
}

/// Its files are then just as a crash at the time of the image would have left them.
#[tokio::test]
async fn a_disk_that_is_rolled_back_in_place_with_its_rollback_marker_does_not_vote() {
    let (mut cluster, list) = put_back_with_rollback_marker(true).await;
    eventually(async || (cluster.read("r2").await == Err(Unavailable::Unproven)).then_some(())).await;
    cluster.start("r1");
    cluster.expect_everywhere(&list).await;
}

/// redb goes back to the transaction before a damaged one, as the copy does here. The rollback marker was synced.
#[tokio::test]
async fn a_lone_member_whose_last_write_is_gone_gives_no_answer() {
    let mut cluster = Cluster::started(1).await;
    cluster.grow_to(2).await;
    cluster.copy_disk("r1").await;
    cluster.grow_to(3).await;
    cluster.stop("r1").await;
    cluster.put_copy_back("r1");
    cluster.start("r1");
    eventually(async || (cluster.read("r1").await == Err(Unavailable::DataLost)).then_some(())).await;
}

#[tokio::test]
async fn a_member_that_goes_wrong_in_memory_answers_until_the_next_comparison() {
    let (cluster, _) = with_snapshots(3).await;
    let odd = cluster.ranks().await[1].clone();
    let list = skew(&cluster, std::slice::from_ref(&odd)).await;
    let answer = eventually(async || cluster.read(&odd).await.ok()).await;
    assert_ne!(answer, list, "the limit in docs/known-issues/limits.md no longer holds");
}

#[tokio::test]
async fn a_state_that_has_gone_wrong_in_memory_is_not_confirmed_and_the_others_are() {
    let (cluster, _) = with_snapshots(3).await;
    let ranks = cluster.ranks().await;
    let (odd, right) = (cluster.member(&ranks[1]), cluster.member(&ranks[0]));
    let list = skew(&cluster, &ranks[1..2]).await;
    eventually(async || (odd.read(|own| own.numbers().len()) == list.len()).then_some(())).await;
    assert!(odd.confirmed().await.is_err());
    assert_eq!(right.confirmed().await, Ok(()));
}

#[tokio::test]
async fn a_snapshot_calls_for_a_comparison_however_seldom_those_are() {
    let (cluster, _) = with_snapshots(3).await;
    let odd = cluster.ranks().await[1].clone();
    skew(&cluster, std::slice::from_ref(&odd)).await;
    let list = cluster.grow_to(LENGTH + SNAPSHOT_EVERY).await;
    await_rebuild(&cluster, &odd).await;
    cluster.expect_everywhere(&list).await;
}

#[tokio::test]
async fn the_last_look_at_a_stop_is_free_of_what_went_wrong_in_memory() {
    let (cluster, _) = with_snapshots(1).await;
    let (wrong, (tell, told)) = (skew(&cluster, &["r1".into()]).await, tokio::sync::oneshot::channel());
    cluster.member("r1").stop_and_look(|list| drop(tell.send(list.numbers())));
    assert_eq!(told.await.unwrap(), Vec::from_iter(0..wrong.len() as u64));
}

#[tokio::test]
#[should_panic(expected = "the group has stopped")]
async fn known_issue_an_entry_that_nobody_can_apply_stops_the_group() {
    let cluster = Cluster::started(1).await;
    drop(propose(&cluster, POISON).await);
    eventually(async || (cluster.restarts("r1") == 1 && cluster.member("r1").is_faulty()).then_some(())).await;
    assert!(cluster.read("r1").await.is_ok(), "the group has stopped");
}

#[tokio::test]
async fn most_members_that_are_put_back_from_an_earlier_group_do_not_carry_on_with_it() {
    let mut cluster = Cluster::started(3).await;
    let old = cluster.grow_to(2).await;
    cluster.expect_everywhere(&old).await;
    for name in ["r2", "r3"] {
        cluster.copy_disk(name).await;
        cluster.expect_everywhere(&old).await;
    }
    cluster.stop_all().await;
    cluster.restore("r1", &old).await;
    ["r2", "r3"].into_iter().for_each(|name| cluster.wipe(name));
    cluster.start_all();
    cluster.healed().await;
    let list = cluster.grow_to(4).await;
    cluster.expect_everywhere(&list).await;

    cluster.stop_all().await;
    ["r2", "r3"].into_iter().for_each(|name| cluster.put_copy_back(name));
    cluster.names.iter().for_each(|name| cluster.reboot(name));
    cluster.start_all();
    for name in ["r2", "r3"] {
        eventually(async || (cluster.read(name).await == Err(Unavailable::DataLost)).then_some(())).await;
    }
    assert!(cluster.read("r1").await.is_err());
}
