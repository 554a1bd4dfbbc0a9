//! What some threads of this process have cost, and how far behind they have been.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::scale::histogram::Histogram;
use crate::scale::tally::lock;

#[derive(Default)]
pub struct Meter(Mutex<Spent>);

#[derive(Default)]
pub struct Spent {
    pub cpu: Duration,
    pub lateness: Histogram,
}

/// For each thread of these processes, the seconds for which it has been ready to run and had no core.
pub fn starvation(pids: impl Iterator<Item = i32>) -> HashMap<PathBuf, f64> {
    let threads = pids.flat_map(|pid| std::fs::read_dir(format!("/proc/{pid}/task"))).flatten().flatten();
    let read = |thread: PathBuf| {
        let figures = std::fs::read_to_string(thread.join("schedstat")).ok()?;
        Some((thread, figures.split(' ').nth(1)?.parse::<f64>().ok()? / 1e9))
    };
    threads.filter_map(|thread| read(thread.path())).collect()
}

impl Meter {
    /// Adds the processor time that this thread has used since it last called this on any meter.
    pub fn charge(&self) {
        thread_local!(static CHARGED: std::cell::Cell<Duration> = Default::default());
        let used = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it counts from zero");
        lock(&self.0).cpu += used - CHARGED.replace(used);
    }

    pub fn note_lateness(&self, late: Duration) {
        lock(&self.0).lateness.add(late.as_millis() as i64, 1);
    }

    /// Since the last call.
    pub fn take(&self) -> Spent {
        std::mem::take(&mut lock(&self.0))
    }
}
