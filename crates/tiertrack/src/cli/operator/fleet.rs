//! `tiertrack fleet`.

use std::path::PathBuf;

use anyhow::ensure;
use clap::Subcommand;
use serde_json::{from_value, to_value};
use tiertrack_query::FleetDiff;

use super::ClientArgs;
use super::text::{confirmed, up_to};

/// Names listed for each kind of change. The rest are counted.
const NAMES_SHOWN: usize = 20;

#[derive(Subcommand)]
pub enum Command {
    /// Show how a fleet folder differs from the running fleet, and then make it the fleet. Queries are left as they are.
    Apply {
        dir: PathBuf,
        /// Do not ask first.
        #[arg(long)]
        yes: bool,
        /// Only show the difference.
        #[arg(long, conflicts_with = "yes")]
        dry_run: bool,
        #[command(flatten)]
        client: ClientArgs,
    },
}

pub fn run(Command::Apply { dir, yes, dry_run, client }: Command) -> anyhow::Result<()> {
    let fleet = to_value(tiertrack_query::load(&dir)?.0)?;
    let client = client.connect()?;
    let planned: FleetDiff = from_value(client.post("/api/v1/fleet/diff", &fleet)?)?;
    if planned == FleetDiff::default() {
        println!("nothing to change");
        return Ok(());
    }
    print!("{}", describe(&planned));
    if dry_run {
        return Ok(());
    }
    ensure!(
        yes || confirmed("Retiring cannot be undone. Apply?")?,
        "nothing was changed; to apply it, answer `y` or give --yes"
    );
    let made: FleetDiff = from_value(client.put("/api/v1/fleet", &fleet)?)?;
    if made != planned {
        print!("someone else changed the fleet meanwhile, so the change was:\n{}", describe(&made));
    }
    println!("applied");
    if !made.depots_retired.is_empty() {
        println!("windows that lack a retired depot's data name it under `lacks` in the answers");
    }
    Ok(())
}

fn describe(diff: &FleetDiff) -> String {
    let rehomed: Vec<_> =
        diff.depots_rehomed.iter().map(|(depot, old, new)| format!("{depot} ({old} -> {new})")).collect();
    let kinds = [
        ("+ add hubs", &diff.hubs_added),
        ("~ readdress hubs", &diff.hubs_readdressed),
        ("- retire hubs", &diff.hubs_retired),
        ("+ add depots", &diff.depots_added),
        ("~ rehome depots", &rehomed),
        ("- retire depots", &diff.depots_retired),
        ("+ add sensors", &diff.sensors_added),
        ("- retire sensors", &diff.sensors_retired),
    ];
    let line = |(what, names): (&str, &Vec<String>)| format!("{what}: {}\n", up_to(NAMES_SHOWN, names));
    kinds.into_iter().filter(|(_, names)| !names.is_empty()).map(line).collect()
}
