//! The root's commands in a run, recorded so that applying them can be timed by itself.
//!
//! In virtual time a fleet of any size runs on a few busy cores, only slowly. `tiertrack-lab replay` then says whether
//! one thread could have kept up: each command arrives when it did, and waits for those before it. Decoding, consensus
//! and screens are left out, and so is whatever a late root would have provoked.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;
use tiertrack_protocol::message::HubToRoot;
use tiertrack_query::Millis;
use tiertrack_root::{Command, State};

use crate::bench::usage;

/// Commands, each with its time since the start, in postcard. Only the release that wrote it can read it.
pub struct Tape(BufWriter<File>);

impl Tape {
    pub fn create(path: &Path) -> io::Result<Tape> {
        Ok(Tape(BufWriter::new(File::create(path)?)))
    }

    pub fn note(&mut self, at: Millis, command: &Command) {
        let bytes = postcard::to_stdvec(&(at, command)).expect("a command can be serialised");
        self.0.write_all(&bytes).expect("the tape cannot be written");
    }
}

#[derive(clap::Args)]
pub struct Args {
    /// What `traffic --record` wrote.
    tape: PathBuf,
    /// How many seconds at the start to leave out.
    #[arg(long, default_value_t = 30)]
    warm_up: i64,
}

/// Prints the results as one JSON object. Times are processor time, so other work matters little. A change uses every core,
/// and is counted as if it had one.
pub fn replay(args: Args) -> anyhow::Result<()> {
    let tape = std::fs::read(&args.tape).with_context(|| format!("reading {}", args.tape.display()))?;
    let (mut rest, mut state, warm) = (&tape[..], State::default(), args.warm_up * 1000);
    let (mut start_ms, mut costs) = (0.0, BTreeMap::<&str, (u32, f64, f64)>::new());
    let (mut done_at, mut waits, mut end) = (0.0_f64, Vec::new(), warm);
    loop {
        let began = processor_ms();
        let (at, command): (Millis, Command);
        ((at, command), rest) = match postcard::take_from_bytes(rest) {
            // The tape of a run that is still going ends anywhere.
            Err(postcard::Error::DeserializeUnexpectedEnd) => break,
            read => read.context("the tape is damaged")?,
        };
        let kind = kind(&command);
        state.apply(command);
        let took = processor_ms() - began;
        if at < warm {
            start_ms += took;
            continue;
        }
        let (count, total, worst) = costs.entry(kind).or_default();
        (*count, *total, *worst) = (*count + 1, *total + took, worst.max(took));
        (done_at, end) = (done_at.max(at as f64) + took, at);
        waits.push((done_at - at as f64) as Millis);
    }

    waits.sort_unstable();
    let wait = |percent: usize| waits.get(waits.len().saturating_sub(1) * percent / 100);
    let round = |x: f64| (x * 1000.0).round() / 1000.0;
    let busy = |ms: f64| round(ms / (end - warm) as f64);
    let describe = |(count, total, worst)| json!({"count": count, "busy": busy(total), "worst_ms": round(worst)});
    let state_mb = usage::read(std::process::id() as i32).map(|own| (own.rss_mb - tape.len() as f64 / 1e6).round());
    let began = processor_ms();
    let digest = state.digest();
    let captured = processor_ms();
    digest();
    let digest = json!({"capture_ms": round(captured - began), "hash_ms": round(processor_ms() - captured), "bytes": state.snapshot().len()});
    let results = json!({
        "digest": digest, "state_mb": state_mb,
        "seconds": (end - warm) / 1000, "start_s": round(start_ms / 1000.0), "busy": busy(costs.values().map(|cost| cost.1).sum()),
        "wait_p50_ms": wait(50), "wait_p99_ms": wait(99), "wait_worst_ms": wait(100),
        "commands": costs.into_iter().map(|(kind, cost)| (kind, describe(cost))).collect::<BTreeMap<_, _>>(),
    });
    println!("{results}");
    Ok(())
}

fn processor_ms() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

fn kind(command: &Command) -> &'static str {
    match command.message() {
        None if matches!(command, Command::Tick { .. }) => "tick",
        Some(HubToRoot::Report(report)) if !report.parked.is_empty() => "parking",
        Some(HubToRoot::Report(_)) => "report",
        Some(HubToRoot::Adopt(_)) => "adoption",
        Some(HubToRoot::Presence(_)) => "presence",
        None if matches!(command, Command::Admin { .. }) => "change",
        _ => "other",
    }
}
