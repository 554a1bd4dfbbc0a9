//! The operator's commands. They use the same API as the page, and like it show no value without its bound and state.
//!
//! Results go to standard output, and progress and remarks to standard error, so either can be piped.

mod alarms;
mod answers;
pub(super) mod archive;
mod audit;
pub mod backup;
mod catalog;
pub mod cert;
mod clock;
mod connection;
mod excursions;
mod export;
pub mod fleet;
mod maintenance;
mod nodes;
mod pending;
mod queries;
mod rejections;
mod rules;
mod status;
pub(super) mod text;
pub mod token;
mod units;

use std::io::{self, Write};

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use serde_json::Value;

pub use self::connection::ClientArgs;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show how the network stands: roots, hubs, depots and traffic.
    Status(Output),
    /// List every node's release, and when its certificate ends.
    Nodes(Output),
    /// Print an invitation, with which one machine can join as a depot.
    Invite(nodes::InviteArgs),
    /// Show the answers, each with its bound and how current it is.
    Answers(answers::Args),
    /// List the sensors that have been out of range, export that list, or acknowledge some.
    Excursions(excursions::Args),
    /// List the rules that raise excursions, or change them.
    Rules(rules::Args),
    /// List the maintenance windows, which hold pages, or add or end one.
    Maintenance(maintenance::Args),
    /// Show the alarms that stand.
    Alarms(Output),
    /// List the standing queries and what each costs, or change them.
    Queries(queries::Args),
    /// Ask the depots which sensors are in a row of a query over `latest`.
    Units(units::Args),
    /// List the depots that are rejecting readings, or show what one has rejected.
    Rejections(rejections::Args),
    /// List the readings that depots keep and cannot judge yet, or accept or discard them.
    Pending(pending::Args),
    /// Write settled windows, or a sensor's record, as CSV. Or write every reading as Parquet.
    #[command(subcommand)]
    Export(export::Command),
    /// Ask a question about the past, of the archive, and print the answer as CSV.
    Ask(archive::questions::AskArgs),
    /// Print a sensor's readings from the archive, by their own times, as CSV.
    Record(archive::record::Args),
    /// Write a printable report from the archive, on a sensor, a depot or a label.
    Report(archive::report::Args),
    /// Print who changed what and why, with each value before and after, as CSV.
    Audit(audit::Args),
    /// Put the network's time right.
    #[command(subcommand)]
    Clock(clock::Command),
    /// Follow restored roots as they get the catalog's history back from the hubs.
    #[command(subcommand)]
    Catalog(catalog::Command),
    /// Check the archive.
    #[command(subcommand)]
    Archive(archive::Command),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Status(output) => status::run(&output),
        Command::Nodes(output) => nodes::list(&output),
        Command::Invite(args) => nodes::invite(args),
        Command::Answers(args) => answers::run(args),
        Command::Excursions(args) => excursions::run(args),
        Command::Rules(args) => rules::run(args),
        Command::Maintenance(args) => maintenance::run(args),
        Command::Alarms(output) => alarms::run(&output),
        Command::Queries(args) => queries::run(args),
        Command::Units(args) => units::run(args),
        Command::Rejections(args) => rejections::run(args),
        Command::Pending(args) => pending::run(args),
        Command::Export(command) => export::run(command),
        Command::Ask(args) => archive::questions::ask(args),
        Command::Record(args) => archive::record::run(args),
        Command::Report(args) => archive::report::run(args),
        Command::Audit(args) => audit::run(args),
        Command::Catalog(command) => catalog::run(command),
        Command::Clock(command) => clock::run(command),
        Command::Archive(command) => archive::run(command),
    }
}

/// Whom to ask, and how to print the reply.
#[derive(clap::Args)]
pub struct Output {
    // Gives output that a program can parse. Off because people read tables more easily. Turn it on in scripts. No gain
    // was measured, and the journal has no entry for it.
    /// Print one line of JSON, for programs.
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

impl Output {
    fn print<T: DeserializeOwned>(&self, reply: Value, for_people: impl FnOnce(T) -> String) -> anyhow::Result<()> {
        let text = if self.json { format!("{reply}\n") } else { for_people(serde_json::from_value(reply)?) };
        Ok(io::stdout().write_all(text.as_bytes())?)
    }
}

/// Any text as one part of a URL.
fn escape(text: &str) -> impl std::fmt::Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}

/// Reads the name of a query or a rule.
fn addressable(name: &str) -> Result<String, String> {
    crate::daemon::root::api::check_addressable(name).map(|()| name.into())
}

fn label(text: &str) -> Result<(String, String), &'static str> {
    let (name, text) = text.split_once('=').ok_or("write it as LABEL=TEXT")?;
    Ok((name.trim().into(), text.trim().into()))
}
