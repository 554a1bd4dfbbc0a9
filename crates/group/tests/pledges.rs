//! One of three members is down, and another reboots.

mod harness;

use std::collections::BTreeSet;

use harness::{A_WHILE, Cluster, eventually};
use tiertrack_group::Unavailable;

/// Stops a follower, and returns once the other two hold each other's pledges. Gives the names, the leader's first and the stopped one's last.
async fn one_down(cluster: &mut Cluster) -> Vec<String> {
    let ranks = cluster.ranks().await;
    cluster.stop(&ranks[2]).await;
    await_pledges(cluster, &ranks[..2]).await;
    ranks
}

async fn await_pledges(cluster: &Cluster, pair: &[String]) {
    let holds = |holder: usize| cluster.member(&pair[holder]).status().vouches_by.as_ref() == Some(&pair[1 - holder]);
    eventually(async || (holds(0) && holds(1)).then_some(())).await;
}

fn take_witness_away(cluster: &Cluster) -> Option<BTreeSet<String>> {
    cluster.witness.0.lock().take()
}

#[tokio::test]
async fn either_of_the_other_two_may_reboot_again_and_again_while_one_is_down() {
    let mut cluster = Cluster::started(3).await;
    let ranks = one_down(&mut cluster).await;
    for round in 0..4 {
        let list = cluster.grow_to(round + 1).await;
        let leads = round % 2 == 0;
        let leader = cluster.ranks().await.remove(0);
        let name = ranks[..2].iter().find(|name| (**name == leader) == leads).unwrap();
        cluster.stop(name).await;
        cluster.reboot(name);
        cluster.start(name);
        cluster.expect_everywhere(&list).await;
        await_pledges(&cluster, &ranks[..2]).await;
    }
    cluster.start(&ranks[2]);
    cluster.expect_everywhere(&cluster.grow_to(6).await).await;
    eventually(async || cluster.witness.0.lock().as_ref()?.iter().all(|it| it.ends_with("ended")).then_some(())).await;
}

#[tokio::test]
async fn the_one_that_was_down_may_boot_after_a_second_has_died() {
    let mut cluster = Cluster::started(3).await;
    let ranks = one_down(&mut cluster).await;
    let list = cluster.grow_to(3).await;
    cluster.stop(&ranks[0]).await;
    cluster.reboot(&ranks[2]);
    cluster.start(&ranks[2]);
    cluster.expect_everywhere(&list).await;
}

#[tokio::test]
async fn an_old_image_catches_up_from_the_member_that_vouches_for_it() {
    let mut cluster = Cluster::started(3).await;
    cluster.names.iter().for_each(|name| cluster.take_image(name));
    let ranks = one_down(&mut cluster).await;
    let list = cluster.grow_to(5).await;
    cluster.stop(&ranks[0]).await;
    cluster.put_copy_back(&ranks[0]);
    cluster.reboot(&ranks[0]);
    cluster.start(&ranks[0]);
    cluster.expect_everywhere(&list).await;
}

/// The holder is cut off throughout, and hears just what it would of a plain reboot.
#[tokio::test]
async fn an_image_from_before_the_other_two_went_on_does_not_vote() {
    let mut cluster = Cluster::started(3).await;
    let [giver, holder, third] = &one_down(&mut cluster).await[..] else { unreachable!() };
    cluster.take_image(giver);
    let old_notes = cluster.witness.0.lock().clone().unwrap();
    cluster.cut(holder, true);
    cluster.start(third);
    let list = cluster.grow_to(3).await;
    cluster.stop(third).await;
    cluster.stop(giver).await;
    cluster.put_copy_back(giver);
    cluster.reboot(giver);
    cluster.cut(holder, false);

    // The witness has yet to remove anything, or is empty, or is away.
    let notes = take_witness_away(&cluster).unwrap();
    cluster.start(giver);
    for notes in [Some(&notes | &old_notes), Some(BTreeSet::new()), None] {
        *cluster.witness.0.lock() = notes;
        assert_eq!(cluster.member(holder).status().vouches_by.as_ref(), Some(giver));
        assert_eq!(cluster.read(giver).await, Err(Unavailable::Unproven));
    }
    cluster.start(third);
    cluster.expect_everywhere(&list).await;
}

#[tokio::test]
async fn a_member_whose_disk_is_trusted_still_tells_the_witness() {
    let mut cluster = Cluster::started(3).await;
    let [giver, holder, third] = &one_down(&mut cluster).await[..] else { unreachable!() };
    cluster.take_image(giver);
    cluster.stop(giver).await;
    cluster.cut(holder, true);
    cluster.trust_disks = true;
    cluster.start(giver);
    cluster.trust_disks = false;
    cluster.start(third);
    cluster.grow_to(3).await;
    cluster.stop(third).await;
    cluster.stop(giver).await;
    cluster.put_copy_back(giver);
    cluster.reboot(giver);
    cluster.cut(holder, false);
    cluster.start(giver);
    assert_eq!(cluster.read(giver).await, Err(Unavailable::Unproven));
}

#[tokio::test]
async fn the_third_returns_while_the_witness_is_away() {
    let mut cluster = Cluster::started(3).await;
    let ranks = one_down(&mut cluster).await;
    take_witness_away(&cluster);
    cluster.start(&ranks[2]);
    eventually(async || ranks.iter().all(|name| !cluster.member(name).status().is_pledged).then_some(())).await;
    cluster.stop(&ranks[0]).await;
    cluster.expect_everywhere(&cluster.grow_to(2).await).await;
}

#[tokio::test]
async fn a_member_that_has_lost_both_its_holder_and_the_witness_waits_for_either_or_for_the_operator() {
    for is_told in [false, true] {
        let mut cluster = Cluster::started(3).await;
        let [giver, holder, third] = &one_down(&mut cluster).await[..] else { unreachable!() };
        let list = cluster.grow_to(2).await;
        // An empty one in its place is no better than none.
        let notes = std::mem::replace(&mut *cluster.witness.0.lock(), is_told.then(BTreeSet::new));
        cluster.stop(holder).await;
        // A restart does not free it.
        cluster.stop(giver).await;
        cluster.start(giver);
        cluster.start(third);
        tokio::time::sleep(A_WHILE / 2).await;
        assert_eq!(cluster.read(giver).await, Err(Unavailable::Pledged(holder.clone())));
        if is_told {
            take_witness_away(&cluster);
            cluster.stop(giver).await;
            cluster.trust_disks = true;
            cluster.start(giver);
        } else {
            *cluster.witness.0.lock() = notes;
        }
        cluster.expect_everywhere(&list).await;

        if is_told {
            // The operator's word is needed only once.
            cluster.stop(giver).await;
            cluster.trust_disks = false;
            cluster.start(giver);
            cluster.expect_everywhere(&list).await;
        }
    }
}

#[tokio::test]
#[should_panic(expected = "two of three members give no answer")]
async fn known_issue_two_members_that_reboot_together_while_the_third_is_down_stop_the_group() {
    let mut cluster = Cluster::started(3).await;
    let ranks = one_down(&mut cluster).await;
    cluster.stop_all().await;
    for name in &ranks[..2] {
        cluster.reboot(name);
        cluster.start(name);
    }
    assert_eq!(cluster.read(&ranks[0]).await, Ok(Vec::new()), "two of three members give no answer");
}
