//! What a member does about a [`Fault`], once it has stopped voting and answering.
//!
//! The remedy is always a fresh process, with or without the data, so that nothing derived from a bad state outlives it.
//! Data is given up only when the fault is known to be this member's own. An entry that no member can apply must not
//! make them all discard their disks.

use std::future;

use crate::data_dir::set_aside;
use crate::health::Fault;
use crate::shared::{Shared, Start};
use crate::{Error, Machine, admission};

/// Gives the error that ends this run, or waits for an operator if no restart could help.
pub(crate) async fn recover<M: Machine>(shared: &Shared<M>, fault: Fault, start: Option<Start>) -> Error {
    tracing::error!("this member has stopped voting and answering: {fault}");
    match (&fault, start) {
        (Fault::Outvoted(_) | Fault::Replaced, _) => {}
        // Replaying has failed too, so the fault was not in memory alone.
        (Fault::CannotApply(entry), Some(start)) if Some(*entry) <= start.last_entry => {
            tracing::error!("its data will be kept unless the other members show that the entry can be applied");
            admission::await_leader_elsewhere(shared, start.id).await;
        }
        (Fault::CannotApply(_) | Fault::DamagedLog(_), _) => return Error::Restart(fault.to_string()),
        (Fault::DamagedAtStart(_), _) => {
            tracing::error!("there is no other member to rebuild from, so it must be restored from a backup");
            future::pending().await
        }
        (Fault::Rivalled, _) => future::pending().await,
    }
    match set_aside(&shared.config.data, &fault.to_string()) {
        Ok(()) => Error::Restart(fault.to_string()),
        Err(error) => error,
    }
}
