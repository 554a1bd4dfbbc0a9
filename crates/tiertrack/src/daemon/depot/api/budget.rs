//! A cap on the memory that all requests and replies hold together.
//!
//! Memory is charged as it is really used, not as a client announces it, so a slow client holds only what it has sent.
//! An ordinary batch is within the free allowance, and is never refused on account of others' large ones.

use std::sync::Arc;

use axum::body::Bytes;
use axum::http::StatusCode;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::http::ApiError;

/// About 600 readings. With every one of the server's 1,024 connections using it, 32 MiB.
pub const FREE: usize = 32 << 10;
/// Two of the largest bodies.
const SHARED: usize = 2 * super::body::MAX_BODY;

#[derive(Clone)]
pub struct Budget(Arc<Semaphore>);

impl Default for Budget {
    fn default() -> Budget {
        Budget(Arc::new(Semaphore::new(SHARED)))
    }
}

impl Budget {
    pub fn open_account(&self) -> Account {
        Account(self.0.clone().try_acquire_many_owned(0).expect("the semaphore is never closed"))
    }
}

/// What one request holds. It is given back when dropped.
pub struct Account(OwnedSemaphorePermit);

impl Account {
    /// Sets how much this request holds, or refuses with 429.
    pub fn hold(&mut self, bytes: usize) -> Result<(), ApiError> {
        let (wanted, held) = (bytes.saturating_sub(FREE), self.0.num_permits());
        if wanted <= held {
            drop(self.0.split(held - wanted));
            return Ok(());
        }
        let more =
            u32::try_from(wanted - held).ok().and_then(|n| self.0.semaphore().clone().try_acquire_many_owned(n).ok());
        let busy = || ApiError::new(StatusCode::TOO_MANY_REQUESTS, "busy with other large batches; send it again");
        self.0.merge(more.ok_or_else(busy)?);
        Ok(())
    }

    /// Holds a reply until its last byte has been sent.
    pub fn hold_reply(mut self, reply: Vec<u8>) -> Result<Bytes, ApiError> {
        self.hold(reply.len())?;
        Ok(Bytes::from_owner(Reply { bytes: reply, _account: self }))
    }
}

struct Reply {
    bytes: Vec<u8>,
    _account: Account,
}

impl AsRef<[u8]> for Reply {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_holders_exclude_each_other_but_never_a_small_one() {
        let budget = Budget::default();
        let (mut large, mut other) = (budget.open_account(), budget.open_account());
        large.hold(FREE + SHARED).unwrap();
        other.hold(FREE).unwrap();
        assert_eq!(other.hold(FREE + 1).unwrap_err().status, StatusCode::TOO_MANY_REQUESTS);

        let reply = large.hold_reply(vec![0; FREE + 1]).unwrap();
        other.hold(FREE + SHARED - 1).unwrap();
        assert!(other.hold(FREE + SHARED).is_err());
        drop(reply);
        other.hold(FREE + SHARED).unwrap();
    }
}
