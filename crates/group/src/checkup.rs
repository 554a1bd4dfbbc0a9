//! Each member keeps asking the others how they are. The replies carry the digests by which it judges its own state, and
//! whatever keeps them from working, so that a member in trouble is reported by those that can still be heard.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Machine;
use crate::digests::{self, Verdict};
use crate::peers::PATIENCE;
use crate::shared::{Running, Shared};
use crate::types::{Batch, Member};
use crate::wire::{Checkup, Reply, Request};

const ROUND: Duration = Duration::from_millis(250);

pub(crate) fn own<M: Machine>(shared: &Shared<M>, asker: &str) -> Checkup {
    let running = shared.running().ok();
    let digests = running.map(|running| running.digests.lock().recent.clone()).unwrap_or_default();
    let (id, wants_comparison) = (running.map(|running| *running.raft.node_id()), shared.health.wanted_comparison());
    let offer = shared.pledges.lock().offer_for(asker);
    Checkup { id, digests, wants_comparison, trouble: shared.trouble(), offer }
}

pub(crate) async fn run<M: Machine>(shared: &Shared<M>) {
    let mut last_verdict = None;
    loop {
        sleep(ROUND).await;
        let mut checkups = ask_all(shared).await;
        checkups.insert(shared.config.name.clone(), own(shared, &shared.config.name));
        note_troubles(shared, &checkups);
        shared.wanted_comparison.send_replace(checkups.values().filter_map(|it| it.wants_comparison).max());

        let Ok(running) = shared.running() else { continue };
        let voters = running.membership().voter_ids().collect();
        let heard = checkups.into_values().filter_map(|checkup| Some((checkup.id?, checkup.digests))).collect();
        let Some((at, verdict)) = digests::judge(*running.raft.node_id(), &voters, &heard) else { continue };
        // A member that goes quiet takes its digests with it. An older agreement among the rest settles nothing.
        if last_verdict.is_some_and(|(last, known)| at < last || (at == last && known == Verdict::Confirmed)) {
            continue;
        }
        last_verdict = Some((at, verdict));
        shared.health.hear(at, verdict);
    }
}

async fn ask_all<M: Machine>(shared: &Shared<M>) -> BTreeMap<String, Checkup> {
    let mut members: BTreeMap<String, Member> = shared.peers.named().map(|peer| (peer.name.clone(), peer)).collect();
    if let Ok(running) = shared.running() {
        // The group knows of addresses that have changed.
        members.extend(running.membership().nodes().map(|(_, member)| (member.name.clone(), member.clone())));
    }
    members.remove(&shared.config.name);
    let ask = async |(name, member): (String, Member)| {
        let unheard = |why| Checkup { trouble: Some(why), ..Checkup::default() };
        shared.pledges.lock().ask(&name);
        let mut checkup = match shared.peers.call(&member, &Request::Checkup, PATIENCE).await {
            Ok(Reply::Checkup(checkup)) => checkup,
            Ok(_) => unheard("its reply does not fit the request".into()),
            Err(error) => unheard(format!("{} cannot reach it: {error}", shared.config.name)),
        };
        let mut pledges = shared.pledges.lock();
        pledges.hear(&name, checkup.offer.take());
        pledges.note_presence(&name, checkup.id.is_some(), Instant::now());
        (name, checkup)
    };
    join_all(members.into_iter().map(ask)).await.into_iter().collect()
}

fn note_troubles<M: Machine>(shared: &Shared<M>, checkups: &BTreeMap<String, Checkup>) {
    let now: BTreeMap<_, _> = checkups.iter().map(|(name, checkup)| (name.clone(), checkup.trouble.clone())).collect();
    let before = std::mem::replace(&mut *shared.troubles.lock(), now.clone());
    for (name, trouble) in now.iter().filter(|(name, _)| **name != shared.config.name) {
        match trouble {
            _ if trouble.as_ref() == before.get(name).and_then(Option::as_ref) => {}
            Some(why) => tracing::warn!("{name} is in trouble: {why}"),
            None => tracing::info!("{name} is working"),
        }
    }
}

/// Calls for a comparison whenever one is due, or a member has a state to save, if this one leads and has others to compare with.
pub(crate) async fn call_for_digests<M: Machine>(shared: &Shared<M>, running: &Running<M>) {
    let (mut wanted, mut last_call) = (shared.wanted_comparison.subscribe(), None);
    let may_call = || running.raft.is_leader() && running.membership().nodes().count() > 1;
    loop {
        let is_wanted = wanted.wait_for(|&at| at > last_call && may_call() && !running.digests.lock().is_busy());
        let is_wanted = timeout(shared.config.compare_every, is_wanted).await.is_ok();
        if is_wanted || may_call() && running.digests.lock().is_rested() {
            // It fails only if this member no longer leads, or has lost its majority.
            match running.raft.client_write(Batch::COMPARE).await {
                Ok(written) => last_call = Some(written.log_id),
                Err(_) => sleep(ROUND).await,
            }
        }
    }
}
