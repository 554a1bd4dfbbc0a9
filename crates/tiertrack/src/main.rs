//! The `tiertrack` command line. Each subcommand is an `Args` type and a `run` function in the library.

use std::io::{self, Write};
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use tiertrack::{broken_pipe, config_file, heap, node};

#[global_allocator]
static HEAP: heap::Heap = heap::Heap;

/// Keeps standing queries over remote sensors current while sending very little data.
#[derive(Parser)]
#[command(name = "tiertrack", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Write a made-up fleet in Coldway's proportions.
    Generate(tiertrack::workload::generate::Args),
    /// Check a fleet folder and its queries without starting anything.
    Check(tiertrack::cli::check::Args),
    /// Try a mapping on a sample message, or print a preset.
    #[command(subcommand)]
    Mapping(tiertrack::cli::mapping::Command),
    /// Start a small live network, or stage a failure in the one that is running.
    Demo(tiertrack::cli::launch::demo::Args),
    /// Run a whole network on this machine, each node as its own process.
    Up(tiertrack::cli::launch::up::Args),
    /// Write the keys, command lines and systemd units of a network on many machines.
    Deploy(tiertrack::cli::launch::deploy::Args),
    #[command(flatten)]
    Operator(tiertrack::cli::operator::Command),
    /// Send the readings in a logger's or another system's file to their depots.
    Import(Box<tiertrack::cli::import::Args>),
    /// Make this machine a depot, with an invitation from the control room.
    Join(tiertrack::cli::join::Args),
    /// Run one hub.
    Hub(tiertrack::daemon::hub::Args),
    /// Run one depot.
    Depot(Box<tiertrack::daemon::depot::Args>),
    /// Print or check the log in a depot's folder.
    #[command(subcommand)]
    Log(tiertrack::daemon::depot::offline::Command),
    /// Run one root of the control room.
    Root(Box<tiertrack::daemon::root::Args>),
    /// Serve records, reports and questions from the archive over HTTP.
    Reader(Box<tiertrack::cli::reader::Args>),
    #[command(name = tiertrack::cli::reader::job::COMMAND, hide = true)]
    ReaderJob,
    /// Create, list and revoke API tokens.
    #[command(subcommand)]
    Token(tiertrack::cli::operator::token::Command),
    /// Change the fleet of a running network.
    #[command(subcommand)]
    Fleet(tiertrack::cli::operator::fleet::Command),
    /// Save the control room's state in a file.
    Backup(tiertrack::cli::operator::backup::Args),
    /// Found a root group again from a backup.
    Restore(tiertrack::daemon::root::backup::RestoreArgs),
    /// Convert what an earlier release stored.
    Migrate(tiertrack::cli::migrate::Args),
    /// Create the authority, and issue, renew and revoke node certificates.
    #[command(subcommand)]
    Cert(tiertrack::cli::operator::cert::Command),
    /// Print a script that completes these commands in a shell.
    Completions { shell: clap_complete::Shell },
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Generate(args) => tiertrack::workload::generate::run(args),
        Command::Check(args) => tiertrack::cli::check::run(args),
        Command::Mapping(command) => tiertrack::cli::mapping::run(command),
        Command::Demo(args) => tiertrack::cli::launch::demo::run(args),
        Command::Up(args) => tiertrack::cli::launch::up::run(args),
        Command::Deploy(args) => tiertrack::cli::launch::deploy::run(args),
        Command::Operator(command) => tiertrack::cli::operator::run(command),
        Command::Import(args) => tiertrack::cli::import::run(*args),
        Command::Join(args) => tiertrack::cli::join::run(args),
        Command::Hub(args) => tiertrack::daemon::hub::run(args),
        Command::Depot(args) => tiertrack::daemon::depot::run(*args),
        Command::Log(command) => tiertrack::daemon::depot::offline::run(command),
        Command::Root(args) => tiertrack::daemon::root::run(*args),
        Command::Reader(args) => tiertrack::cli::reader::run(*args),
        Command::ReaderJob => tiertrack::cli::reader::job::run(),
        Command::Token(command) => tiertrack::cli::operator::token::run(command),
        Command::Fleet(command) => tiertrack::cli::operator::fleet::run(command),
        Command::Backup(args) => tiertrack::cli::operator::backup::run(args),
        Command::Restore(args) => tiertrack::daemon::root::backup::restore(args),
        Command::Migrate(args) => tiertrack::cli::migrate::run(args),
        Command::Cert(command) => tiertrack::cli::operator::cert::run(command),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "tiertrack", &mut script);
            Ok(io::stdout().write_all(&script)?)
        }
    }
}

fn main() -> ExitCode {
    node::init_logging();
    node::raise_file_limit();
    broken_pipe::run(|| {
        run(Cli::parse_from(config_file::expand(Cli::command(), std::env::args_os().collect())?).command)
    })
}
