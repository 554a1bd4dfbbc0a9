//! Runs work whose cost an operator chooses, and stops it if it panics, takes too long, or is no longer wanted.
//!
//! It is judged by processor time, so that a busy machine refuses nothing that an idle one would accept. The work has threads of
//! its own, and the busiest of them shows about how long it would hold up the state.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::http::StatusCode;
use rustix::time::{ClockId, clock_gettime};

use super::handle::blocking;
use crate::http::ApiError;

/// Coldway's depots are shared out among this many.
const MOST_THREADS: usize = 8;
/// Reading a thread's clock costs more than the least work between two checks.
const CHECKS_A_READING: u32 = 64;

struct Stopped;

/// `turn` is held until the work has ended, which is soon after this future is dropped.
pub(super) async fn within<T: Send + 'static>(
    limit: Duration,
    turn: impl Send + 'static,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ApiError> {
    let waiter = Arc::new(());
    let wanted = Arc::downgrade(&waiter);
    blocking(move || {
        let _turn = turn;
        run(limit, wanted, work)
    })
    .await
}

fn run<T: Send>(limit: Duration, wanted: Weak<()>, work: impl FnOnce() -> T + Send) -> Result<T, ApiError> {
    let is_over = move || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).is_ok_and(|used| used > limit);
    let watch = move |_| {
        let (wanted, checks) = (wanted.clone(), Cell::new(0));
        tiertrack_query::effort::watch_this_thread(move || {
            checks.set((checks.get() + 1) % CHECKS_A_READING);
            if checks.get() == 0 && (is_over() || wanted.strong_count() == 0) {
                resume_unwind(Box::new(Stopped));
            }
        });
    };
    let threads = rayon::current_num_threads().min(MOST_THREADS);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).start_handler(watch).build();
    let pool = pool.map_err(ApiError::unavailable)?;
    // What a copy of the state has to say is not news.
    let quietly = || tracing::dispatcher::with_default(&tracing::Dispatch::none(), work);
    let refuse = |why: String| Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, why));
    match catch_unwind(AssertUnwindSafe(|| pool.install(quietly))) {
        Ok(done) if !pool.broadcast(|_| is_over()).contains(&true) => Ok(done),
        Err(panic) if !panic.is::<Stopped>() => refuse(
            "trying this out met a bug in the root, so nothing was changed; please report it with the root's log"
                .into(),
        ),
        _ => refuse(format!(
            "this would hold up all answers for over {limit:?}, so nothing was changed; simplify the condition, or change the \
             fleet in smaller steps"
        )),
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, RuleText};

    use super::*;

    fn compile_for_ever() {
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: Vec::new() }],
            ..Fleet::default()
        };
        let catalog = Catalog::found(&fleet, &Default::default()).unwrap();
        loop {
            catalog.rule_warnings(&RuleText { when: "value > 8".into(), held_for: "5s".into(), unit: None });
        }
    }

    #[test]
    fn work_that_panics_or_takes_too_long_is_refused_and_work_that_nobody_waits_for_ends() {
        let waiter = Arc::new(());
        let wanted = || Arc::downgrade(&waiter);
        assert_eq!(run(Duration::MAX, wanted(), || 7).unwrap(), 7);
        let refusal = run(Duration::MAX, wanted(), || panic!("a bug")).unwrap_err();
        assert!(refusal.status.is_client_error() && refusal.message.contains("met a bug"));
        let refusal = run(Duration::from_millis(50), wanted(), compile_for_ever).unwrap_err();
        assert!(refusal.status.is_client_error() && refusal.message.contains("hold up"));
        assert!(run(Duration::MAX, Weak::new(), compile_for_ever).is_err());
    }
}
