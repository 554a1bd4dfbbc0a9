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

#[derive(Clone)]
pub struct ThreadTimes {
    pub name: String,
    /// It is of this process.
    pub is_own: bool,
    /// The seconds for which it has run, and those for which it has been ready to and had no core.
    pub running: f64,
    pub starved: f64,
}

impl ThreadTimes {
    pub fn since(&self, earlier: Option<&ThreadTimes>) -> ThreadTimes {
        let (running, starved) = earlier.map_or((0.0, 0.0), |it| (it.running, it.starved));
        ThreadTimes { running: self.running - running, starved: self.starved - starved, ..self.clone() }
    }
}

/// For each thread of this process, and of these others.
pub fn thread_times(others: impl Iterator<Item = i32>) -> HashMap<PathBuf, ThreadTimes> {
    let pids = others.map(|pid| pid.to_string()).chain(["self".into()]);
    let threads = pids.flat_map(|pid| std::fs::read_dir(format!("/proc/{pid}/task"))).flatten().flatten();
    let read = |thread: PathBuf| {
        let [name, figures] = ["comm", "schedstat"].map(|file| std::fs::read_to_string(thread.join(file)).ok());
        let seconds = |place| Some(figures.as_ref()?.split(' ').nth(place)?.parse::<f64>().ok()? / 1e9);
        let (name, is_own) = (name?.trim().into(), thread.starts_with("/proc/self"));
        Some((thread, ThreadTimes { name, is_own, running: seconds(0)?, starved: seconds(1)? }))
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
