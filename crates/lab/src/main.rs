//! The `tiertrack-lab` command line.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tiertrack_lab::bench::{self, hosts};
use tiertrack_sim as sim;

/// `scale` has hundreds of threads in a heap of tens of gigabytes.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulator, checker and benchmarks for tiertrack.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a real network, load it, inject faults and check its answers.
    Bench(bench::Args),
    /// Run this machine's part of a benchmark over many machines.
    Host(hosts::HostArgs),
    /// Record the answers of a benchmark over many machines.
    Watch(hosts::WatchArgs),
    /// Check a benchmark from its records.
    Check(hosts::CheckArgs),
    /// Send the lab's load to depots that are running already, with no faults.
    Feed(bench::feeding::Args),
    /// Count a month's bytes for depots of ten slow sensors with a `stale_after` of 5 minutes.
    Clinics(bench::quiet::Args),
    /// Measure Prometheus federation, or tiertrack in the same way.
    Federation(tiertrack_lab::federation::Args),
    /// Count the work of a hub of 3,000 depots in virtual time, and hold it to ceilings.
    LargeHub(tiertrack_lab::traffic::large_hub::Args),
    /// Play a scenario of `bench` in virtual time, and count what it asks of the traffic limit.
    Rehearse(tiertrack_lab::traffic::rehearsal::Args),
    /// Time the root's applying of the commands that `traffic --record` wrote.
    Replay(tiertrack_lab::traffic::tape::Args),
    /// Drive real roots with a large fleet of hubs and depots that all run in this process.
    Scale(tiertrack_lab::scale::Args),
    /// Run the real state machines through seeded faults, and check every answer.
    Sim(sim::Args),
    /// Count what a generated fleet sends, in virtual time, to compare protocol options.
    Traffic(tiertrack_lab::traffic::Args),
}

fn main() -> anyhow::Result<ExitCode> {
    let passed = match Cli::parse().command {
        Command::Bench(args) => bench::run(args)?,
        Command::Host(args) => hosts::host(args).map(|()| true)?,
        Command::Watch(args) => hosts::watch(args).map(|()| true)?,
        Command::Check(args) => hosts::check(args)?,
        Command::Feed(args) => bench::feeding::run(args)?,
        Command::Clinics(args) => bench::quiet::run(args)?,
        Command::Federation(args) => tiertrack_lab::federation::run(args).map(|()| true)?,
        Command::LargeHub(args) => tiertrack_lab::traffic::large_hub::run(args)?,
        Command::Rehearse(args) => tiertrack_lab::traffic::rehearsal::run(args).map(|()| true)?,
        Command::Replay(args) => tiertrack_lab::traffic::tape::replay(args).map(|()| true)?,
        Command::Scale(args) => tiertrack_lab::scale::run(args)?,
        Command::Sim(args) => sim::run(args)?,
        Command::Traffic(args) => tiertrack_lab::traffic::run(args).map(|()| true)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
