//! Gives processes less processor time than they need, as a busy or throttled machine would.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::time::clock_getcpuclockid;
use rustix::process::{Pid, Signal, kill_process};

/// A process makes up for what it takes between two looks by being stopped. With `/proc`'s steps of 10 ms and several
/// busy threads that would take seconds, and a slow root would become a paused one.
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// Holds each process to its number of cores for `length`, by stopping it whenever it is ahead of that. Blocks. Returns
/// the part of the time for which each was stopped.
pub fn starve(processes: &[(i32, f64)], length: Duration) -> Result<Vec<f64>> {
    let used = |pid| {
        let clock = clock_getcpuclockid(nix::unistd::Pid::from_raw(pid)).context("a root died")?;
        anyhow::Ok(Duration::from(clock.now()?).as_secs_f64())
    };
    let signal = |pid, signal| anyhow::Ok(kill_process(Pid::from_raw(pid).context("no such process")?, signal)?);
    let before: Vec<f64> = processes.iter().map(|&(pid, _)| used(pid)).collect::<Result<_>>()?;
    let (began, mut looks, mut stops) = (Instant::now(), 0, vec![0; processes.len()]);
    while began.elapsed() < length {
        for ((&(pid, cores), before), stops) in processes.iter().zip(&before).zip(&mut stops) {
            let is_ahead = used(pid)? - before > cores * began.elapsed().as_secs_f64();
            signal(pid, if is_ahead { Signal::STOP } else { Signal::CONT })?;
            *stops += u32::from(is_ahead);
        }
        looks += 1;
        std::thread::sleep(LOOK_EVERY);
    }
    processes.iter().try_for_each(|&(pid, _)| signal(pid, Signal::CONT))?;
    Ok(stops.into_iter().map(|stops| f64::from(stops) / f64::from(looks)).collect())
}
