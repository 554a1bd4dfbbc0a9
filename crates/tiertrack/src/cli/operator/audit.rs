//! `tiertrack audit`, and the `--reason` that it shows.

use std::io;

use tiertrack_query::Time;

use super::ClientArgs;
use crate::utc;

#[derive(clap::Args)]
pub struct Args {
    /// The first time to include: 2027-01-04, 2027-01-04T09:30:00Z, or Unix milliseconds.
    #[arg(long, value_name = "TIME", value_parser = utc::parse)]
    from: Option<Time>,
    /// The last. A date alone is the start of that day.
    #[arg(long, value_name = "TIME", value_parser = utc::parse)]
    to: Option<Time>,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
pub struct Why {
    /// Why the change is made, for the audit log.
    #[arg(long, value_name = "TEXT", global = true, allow_hyphen_values = true)]
    pub reason: Option<String>,
}

pub fn run(Args { from, to, client }: Args) -> anyhow::Result<()> {
    let path = format!("/api/v1/audit/fields?from={}&to={}", from.unwrap_or(Time::MIN), to.unwrap_or(Time::MAX));
    io::copy(&mut client.connect()?.stream(&path)?, &mut io::stdout().lock())?;
    Ok(())
}
