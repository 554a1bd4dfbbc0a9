//! The simulator alone, which builds without the daemons. `tiertrack-lab sim` takes the same options.

use std::process::ExitCode;

use clap::Parser;

/// A seed makes millions of small allocations.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Run the real state machines through seeded faults, and check every answer.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(flatten)]
    args: tiertrack_sim::Args,
}

fn main() -> anyhow::Result<ExitCode> {
    Ok(if tiertrack_sim::run(Cli::parse().args)? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
