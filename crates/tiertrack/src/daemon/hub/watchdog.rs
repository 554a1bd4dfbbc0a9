//! Speaks for a hub whose main thread is in a long step, for as long as the process is computing.
//!
//! One that is stopped, frozen or deadlocked uses no processor time, so it falls silent and is left at once. One that spins has only a few signs to give.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tiertrack_protocol::timing::{LONG_STEP, SIGN_OF_LIFE_EVERY};
use tokio_util::task::AbortOnDropHandle;

/// A process that has had less than one part in this many of a core is not computing.
const LEAST_SHARE: u32 = 10;

struct Step {
    say: Box<dyn Fn() + Send>,
    due_at: Instant,
    said: u64,
    most: u64,
}

pub struct Watchdog {
    step: Arc<Mutex<Option<Step>>>,
    _task: AbortOnDropHandle<()>,
}

impl Watchdog {
    /// The runtime must have a thread beside the one that steps.
    pub fn start() -> Watchdog {
        Watchdog::with_meter(|| Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default())
    }

    fn with_meter(computed: impl Fn() -> Duration + Send + 'static) -> Watchdog {
        let step = Arc::new(Mutex::new(None::<Step>));
        let watched = step.clone();
        let task = tokio::spawn(async move {
            loop {
                let before = computed();
                tokio::time::sleep(LONG_STEP.to_std()).await;
                let (now, is_computing) = (Instant::now(), computed() - before >= LONG_STEP.to_std() / LEAST_SHARE);
                if let Some(step) =
                    watched.lock().as_mut().filter(|it| is_computing && it.said < it.most && now >= it.due_at)
                {
                    (step.say)();
                    (step.due_at, step.said) = (now + SIGN_OF_LIFE_EVERY.to_std(), step.said + 1);
                }
            }
        });
        Watchdog { step, _task: AbortOnDropHandle::new(task) }
    }

    /// Runs a step, during which it may `say` a sign of life so many times. Returns how often it did.
    pub fn watch<T>(&self, most: u64, say: impl Fn() + Send + 'static, step: impl FnOnce() -> T) -> (T, u64) {
        *self.step.lock() =
            Some(Step { say: Box::new(say), due_at: Instant::now() + LONG_STEP.to_std(), said: 0, most });
        let outcome = step();
        (outcome, self.step.lock().take().map_or(0, |step| step.said))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_long_step_gives_a_few_signs_of_life_and_only_while_the_process_computes() {
        let (began, (say, heard)) = (Instant::now(), channel());
        let sign = || {
            let say = say.clone();
            move || say.send(()).unwrap()
        };
        let linger = || std::thread::sleep(2 * SIGN_OF_LIFE_EVERY.to_std());

        let computing = Watchdog::with_meter(move || began.elapsed());
        let step = || (heard.iter().take(2).count(), linger()).0;
        assert_eq!(computing.watch(2, sign(), step), (2, 2));
        let blocked = Watchdog::with_meter(Duration::default);
        assert_eq!(blocked.watch(2, sign(), linger).1, 0);
        assert!(heard.try_recv().is_err());
    }
}
