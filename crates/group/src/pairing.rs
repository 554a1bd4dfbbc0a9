//! Gives and ends this member's [pledges](crate::pledge). Offers travel with checkups.

use std::io;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use tokio::time::{sleep, timeout};

use crate::data_dir::Store;
use crate::peers::PATIENCE;
use crate::pledge::{Pledge, Step};
use crate::shared::{Running, Shared};
use crate::types::{Id, Member, Membership};
use crate::wire::{Reply, Request};
use crate::{Error, Machine, Witness};

const STEP: Duration = Duration::from_millis(25);
/// The holder has this long to drop a pledge before the witness is told too, whose note stays for good.
const HEAD_START: Duration = Duration::from_millis(200);
const RETRY: Duration = Duration::from_millis(250);
const WITNESS_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) async fn run<M: Machine>(shared: &Shared<M>, running: &Running<M>, store: &Store) -> Result<(), Error> {
    let mut trusts_witness = false;
    loop {
        trusts_witness = shared.machine.try_read().map_or(trusts_witness, |machine| machine.trusts_witness());
        let may_pledge = trusts_witness && trio(shared, store).contains(&store.log.id());
        let step = shared.pledges.lock().step(&shared.others(), may_pledge, Instant::now());
        match step {
            Some(Step::GiveTo(to)) => give(shared, store, to).await.map_err(Error::stopped)?,
            Some(Step::End(pledge)) => {
                let membership = running.membership();
                let is_waived = shared.config.trust_disk && store.log.pledge_at_open().as_ref() == Some(&pledge);
                tokio::select! {
                    () = end(shared, &pledge, &membership) => {}
                    () = sleep(2 * WITNESS_PATIENCE), if is_waived => {
                        tracing::warn!("going on without {} or the vault, on the operator's word", pledge.to);
                    }
                }
                shared.pledges.lock().note_ended();
                store.log.save_pledge(None).await.map_err(Error::stopped)?;
                // No sooner, since a restart could end it only at a witness that has this note.
                if let Some(witness) = shared.config.witness.clone() {
                    tokio::spawn(async move { timeout(WITNESS_PATIENCE, witness.remove(pledge.given())).await });
                }
            }
            None => sleep(STEP).await,
        }
    }
}

/// The voters' ids, if this member takes part with a proven disk in a settled group of three that has a witness.
pub(crate) fn trio<M: Machine>(shared: &Shared<M>, store: &Store) -> Vec<Id> {
    let Ok(membership) = shared.running().map(Running::membership) else { return Vec::new() };
    // Checkups go by name, and may miss a newcomer whose predecessor is absent.
    let is_fit = shared.config.witness.is_some() && shared.config.peers.len() == 2 && membership.nodes().count() == 3;
    match membership.get_joint_config().as_slice() {
        [voters] if voters.len() == 3 && is_fit && store.proven.load(Ordering::Acquire) => {
            voters.iter().copied().collect()
        }
        _ => Vec::new(),
    }
}

async fn give<M: Machine>(shared: &Shared<M>, store: &Store, to: String) -> io::Result<()> {
    let pledge = Pledge { id: rand::random(), by: shared.config.name.clone(), to };
    if let Err(error) = ask_witness(shared, |witness| witness.add(pledge.given())).await {
        tracing::debug!("no pledge can be given: {error}");
        sleep(4 * RETRY).await;
        return Ok(());
    }
    shared.pledges.lock().give(pledge.clone());
    store.log.save_pledge(Some(pledge.clone())).await?;
    let floor = shared.floor(&store.log);
    shared.pledges.lock().note_stored(floor);
    tracing::info!("a member is absent, so {} may vouch for this one's disk after a reboot", pledge.to);
    Ok(())
}

/// Returns once nobody can rely on the pledge.
pub(crate) async fn end<M: Machine>(shared: &Shared<M>, pledge: &Pledge, membership: &Membership) {
    let known = membership.nodes().map(|(_, member)| member).find(|member| member.name == pledge.to);
    let holder = known.cloned().unwrap_or_else(|| Member { name: pledge.to.clone(), address: None });
    let by_the_holder = async {
        let request = Request::Release(pledge.id);
        while !matches!(shared.peers.call(&holder, &request, PATIENCE).await, Ok(Reply::Released)) {
            sleep(RETRY).await;
        }
    };
    let by_the_witness = async {
        sleep(HEAD_START).await;
        while !(ask_witness(shared, |witness| witness.list()).await.is_ok_and(|notes| pledge.is_known_by(&notes))
            && ask_witness(shared, |witness| witness.add(pledge.ended())).await.is_ok())
        {
            sleep(RETRY).await;
        }
    };
    tokio::select! {
        () = by_the_holder => {}
        () = by_the_witness => {}
    }
}

/// Whether the witness shows that the pledge had not ended when this was called.
pub(crate) async fn stands<M: Machine>(shared: &Shared<M>, pledge: &Pledge) -> bool {
    ask_witness(shared, |witness| witness.list()).await.is_ok_and(|notes| pledge.stands_by(&notes))
}

async fn ask_witness<'a, M: Machine, T>(
    shared: &'a Shared<M>,
    request: impl FnOnce(&'a dyn Witness) -> BoxFuture<'a, io::Result<T>>,
) -> io::Result<T> {
    let witness = shared.config.witness.as_deref().ok_or(io::ErrorKind::Unsupported)?;
    timeout(WITNESS_PATIENCE, request(witness)).await?
}
