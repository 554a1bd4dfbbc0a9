//! Work that is too long for the threads that serve clients and report: parsing large bodies, and reading history.
//!
//! One job runs at a time, in order of arrival, and a long task is cut into many. So however much of it clients ask
//! for, it takes one core and one job's memory, and they share it fairly.

use std::panic::resume_unwind;
use std::sync::Arc;

use tokio::sync::{Mutex, OwnedMutexGuard};

#[derive(Clone, Default)]
pub struct Background(Arc<Mutex<()>>);

impl Background {
    pub async fn turn(&self) -> OwnedMutexGuard<()> {
        self.0.clone().lock_owned().await
    }

    pub async fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let turn = self.turn().await;
        // The turn goes with the job, which runs to its end even if the client hangs up.
        let task = tokio::task::spawn_blocking(move || (job(), turn).0);
        task.await.unwrap_or_else(|error| resume_unwind(error.into_panic()))
    }
}
