//! What a member has found to be wrong with itself. Any part of it may say so here, and every part asks here before it
//! votes or answers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::watch;

use crate::Unavailable;
use crate::digests::Verdict;
use crate::types::LogId;

/// Ends this run of the member. `recovery` decides what follows.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error("{0}")]
    DamagedAtStart(String),
    #[error("{0}")]
    DamagedLog(String),
    #[error("its state after entry {} differs from the other members'", .0.index)]
    Outvoted(LogId),
    #[error("it failed while applying entry {}", .0.index)]
    CannotApply(LogId),
    #[error(
        "it was restored from a backup, but other members still have a group of their own. To join them, empty its data \
         folder. To go back to the backup, stop them and empty theirs. Then restart it"
    )]
    Rivalled,
    #[error("the group has replaced it with another disk, or was restored since")]
    Replaced,
}

/// Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Health {
    fault: watch::Sender<Option<Fault>>,
    /// The last on its state, with the entry that it is of.
    verdict: watch::Sender<Option<(LogId, Verdict)>>,
    /// The last entry whose state has been waiting for a verdict.
    awaited: watch::Sender<Option<LogId>>,
    /// Whether any other member has a vote, and so a state to compare with.
    has_peers: watch::Sender<bool>,
    snapshot_is_suspect: Arc<AtomicBool>,
}

impl Health {
    /// The first fault stands, since later ones usually follow from it.
    pub fn fail(&self, fault: Fault) {
        self.fault.send_if_modified(|first| first.is_none() && first.replace(fault).is_none());
    }

    pub fn fault(&self) -> Option<Fault> {
        self.fault.borrow().clone()
    }

    pub async fn failed(&self) {
        self.fault.subscribe().wait_for(Option::is_some).await.ok();
    }

    pub fn may_take_part(&self) -> Result<(), Unavailable> {
        self.fault().map_or(Ok(()), |fault| Err(Unavailable::Faulty(fault.to_string())))
    }

    /// A disputed member still replicates, since only a later comparison can settle the dispute.
    pub fn may_answer(&self) -> Result<(), Unavailable> {
        self.may_take_part()?;
        if is_disputed(&self.verdict.borrow()) { Err(Unavailable::Disputed) } else { Ok(()) }
    }

    pub fn hear(&self, at: LogId, verdict: Verdict) {
        match verdict {
            Verdict::Outvoted => self.fail(Fault::Outvoted(at)),
            verdict => drop(self.verdict.send_replace(Some((at, verdict)))),
        }
    }

    pub fn set_has_peers(&self, has_peers: bool) {
        self.has_peers.send_if_modified(|known| std::mem::replace(known, has_peers) != has_peers);
    }

    /// Waits until a majority has had this member's state at or after an entry, and asks for a comparison meanwhile.
    pub async fn confirmed(&self, at: Option<LogId>) -> Result<(), Unavailable> {
        self.awaited.send_modify(|last| *last = at.max(*last));
        let (mut verdicts, mut has_peers) = (self.verdict.subscribe(), self.has_peers.subscribe());
        tokio::select! {
            _ = verdicts.wait_for(|it| confirms(it, at)) => {}
            _ = has_peers.wait_for(|&has| !has) => {}
            () = self.failed() => {}
        }
        self.may_take_part()
    }

    /// An entry after which this member wants states to be compared.
    pub fn wanted_comparison(&self) -> Option<LogId> {
        let awaited = *self.awaited.borrow();
        awaited.filter(|_| !confirms(&self.verdict.borrow(), awaited))
    }

    /// The file may have been damaged since it was written. The state in memory can replace it.
    pub fn suspect_snapshot(&self) {
        self.snapshot_is_suspect.store(true, Ordering::Relaxed);
    }

    pub fn take_suspicion_of_snapshot(&self) -> bool {
        self.snapshot_is_suspect.swap(false, Ordering::Relaxed)
    }
}

fn confirms(verdict: &Option<(LogId, Verdict)>, at: Option<LogId>) -> bool {
    verdict.is_some_and(|(last, verdict)| Some(last) >= at && verdict == Verdict::Confirmed)
}

fn is_disputed(verdict: &Option<(LogId, Verdict)>) -> bool {
    matches!(verdict, Some((_, Verdict::Disputed)))
}
