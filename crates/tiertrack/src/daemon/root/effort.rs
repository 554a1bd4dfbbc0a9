//! Runs work whose cost an operator chooses, and stops it if it panics, takes too long or too much memory, or is no longer wanted.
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
use crate::heap::resident;
use crate::http::ApiError;

/// Coldway's depots are shared out among this many.
const MOST_THREADS: usize = 8;
/// Reading a thread's clock costs more than the least work between two checks.
const CHECKS_A_READING: u32 = 64;

/// The work may take as much memory again as the root has, or this much. The finest percentiles of Coldway take a third of it.
const LEAST_ROOM: usize = 768 << 20;
/// A thread looks at the process's memory after this much work.
const WEIGH_EVERY: Duration = Duration::from_millis(10);

struct Stopped;
struct TooLarge;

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
        let before = resident();
        run(limit, before + before.max(LEAST_ROOM), wanted, work)
    })
    .await
}

fn run<T: Send>(
    limit: Duration,
    most_bytes: usize,
    wanted: Weak<()>,
    work: impl FnOnce() -> T + Send,
) -> Result<T, ApiError> {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let is_over = move || used() > limit;
    let watch = move |_| {
        let (wanted, checks, weigh_at) = (wanted.clone(), Cell::new(0), Cell::new(WEIGH_EVERY));
        tiertrack_query::effort::watch_this_thread(move || {
            checks.set((checks.get() + 1) % CHECKS_A_READING);
            if checks.get() > 0 {
                return;
            }
            let used = used();
            if used > limit || wanted.strong_count() == 0 {
                resume_unwind(Box::new(Stopped));
            }
            if used >= weigh_at.get() {
                weigh_at.set(used + WEIGH_EVERY);
                if resident() > most_bytes {
                    resume_unwind(Box::new(TooLarge));
                }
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
        Err(panic) if panic.is::<TooLarge>() => refuse(format!(
            "this would take the root past {} MiB of memory, so nothing was changed; simplify the condition, or change the fleet \
             in smaller steps",
            most_bytes >> 20
        )),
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
            catalog.rule_warnings(&RuleText { when: "value > 8".into(), held_for: "5s".into(), ..RuleText::default() });
        }
    }

    #[test]
    fn work_that_panics_or_takes_too_long_is_refused_and_work_that_nobody_waits_for_ends() {
        let waiter = Arc::new(());
        let wanted = || Arc::downgrade(&waiter);
        assert_eq!(run(Duration::MAX, usize::MAX, wanted(), || 7).unwrap(), 7);
        let refusal = run(Duration::MAX, usize::MAX, wanted(), || panic!("a bug")).unwrap_err();
        assert!(refusal.status.is_client_error() && refusal.message.contains("met a bug"));
        let refusal = run(Duration::from_millis(50), usize::MAX, wanted(), compile_for_ever).unwrap_err();
        assert!(refusal.status.is_client_error() && refusal.message.contains("hold up"));
        assert!(run(Duration::MAX, usize::MAX, Weak::new(), compile_for_ever).is_err());
    }

    #[test]
    fn work_that_takes_too_much_memory_is_stopped() {
        let (waiter, most_bytes) = (Arc::new(()), resident() + (50 << 20));
        let hoard = || {
            let _hoard = std::hint::black_box(vec![1_u8; 400 << 20]);
            compile_for_ever();
        };
        let refusal = run(Duration::from_secs(10), most_bytes, Arc::downgrade(&waiter), hoard).unwrap_err();
        assert!(refusal.status.is_client_error() && refusal.message.contains("of memory"), "{}", refusal.message);
    }
}
