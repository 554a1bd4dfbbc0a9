//! What a member has found to be wrong with itself. Any part of it may say so here, and every part asks here before it
//! votes or answers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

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

    /// Waits until a majority has had this member's state at or after an entry. If states have never been compared, or the next
    /// comparison takes longer than its `patience`, it waits only for any dispute to end.
    pub async fn confirmed(&self, at: Option<LogId>, patience: Duration) -> Result<(), Unavailable> {
        let mut verdicts = self.verdict.subscribe();
        let wait = async {
            timeout(patience, verdicts.wait_for(|it| it.is_none_or(|(last, _)| Some(last) >= at))).await.ok();
            verdicts.wait_for(|it| !is_disputed(it)).await.ok();
        };
        tokio::select! {
            () = wait => {}
            () = self.failed() => {}
        }
        self.may_take_part()
    }

    /// The file may have been damaged since it was written. The state in memory can replace it.
    pub fn suspect_snapshot(&self) {
        self.snapshot_is_suspect.store(true, Ordering::Relaxed);
    }

    pub fn take_suspicion_of_snapshot(&self) -> bool {
        self.snapshot_is_suspect.swap(false, Ordering::Relaxed)
    }
}

fn is_disputed(verdict: &Option<(LogId, Verdict)>) -> bool {
    matches!(verdict, Some((_, Verdict::Disputed)))
}
