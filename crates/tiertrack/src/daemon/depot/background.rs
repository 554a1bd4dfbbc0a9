//! Work that is too long for the threads that serve clients and report: parsing large bodies, and reading history.
//!
//! One chore runs at a time, in order of arrival, and a long task is cut into many. So however much of it clients ask
//! for, it takes one core and one chore's memory, and they share it fairly.

use std::panic::resume_unwind;
use std::sync::Arc;

use tokio::sync::Mutex;

#[derive(Clone, Default)]
pub struct Chores(Arc<Mutex<()>>);

impl Chores {
    pub async fn run<T: Send + 'static>(&self, chore: impl FnOnce() -> T + Send + 'static) -> T {
        let turn = self.0.clone().lock_owned().await;
        // The turn goes with the chore, which runs to its end even if the client hangs up.
        let task = tokio::task::spawn_blocking(move || (chore(), turn).0);
        task.await.unwrap_or_else(|error| resume_unwind(error.into_panic()))
    }
}
