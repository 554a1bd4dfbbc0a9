//! Turns for viewers' passes over the fleet, the rules and the excursions.
//!
//! Few run at once, which leaves the other threads to answers and to hubs. Each token has one at a time, so a flood from one
//! queues behind itself.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tiertrack_protocol::TokenHash;

use super::memory::Pool;

const AT_ONCE: usize = 2;

pub(super) struct Scans {
    pool: Pool,
    by_token: Mutex<HashMap<TokenHash, Arc<tokio::sync::Mutex<()>>>>,
}

impl Default for Scans {
    fn default() -> Scans {
        Scans { pool: Pool::new(0, AT_ONCE), by_token: Mutex::default() }
    }
}

impl Scans {
    /// `is_good` is asked when the token's turn has come. If it says no, nothing is run.
    pub async fn run<T: Send + 'static>(
        &self,
        token: TokenHash,
        is_good: impl Future<Output = bool>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let queue = {
            let mut by_token = self.by_token.lock();
            by_token.retain(|_, queue| Arc::strong_count(queue) > 1);
            by_token.entry(token).or_default().clone()
        };
        let turn = queue.lock_owned().await;
        if !is_good.await {
            return None;
        }
        // Hanging up does not free the token's turn before the work ends.
        let work = move || {
            let _turn = turn;
            work()
        };
        Some(self.pool.in_turn(work).await)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::sync::mpsc;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_token_delays_no_other_and_ends_with_its_revocation() {
        let (scans, is_good) = (Scans::default(), AtomicBool::new(true));
        let (releases, holds): (Vec<_>, Vec<_>) = (0..100).map(|_| mpsc::channel::<()>()).unzip();
        let flood = holds
            .into_iter()
            .map(|hold| scans.run([1; 32], async { is_good.load(Ordering::SeqCst) }, move || hold.recv().is_err()));
        let other = async {
            assert_eq!(scans.run([2; 32], async { true }, || 7).await, Some(7));
            is_good.store(false, Ordering::SeqCst);
            drop(releases);
        };
        let (flood, ()) = tokio::join!(join_all(flood), other);
        assert!(flood.into_iter().flatten().count() <= 1);
    }
}
