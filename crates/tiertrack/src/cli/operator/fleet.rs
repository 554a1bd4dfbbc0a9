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
        // Needs nobody at the terminal. Off because a wrong folder retires depots and sensors. Turn it on in scripts.
        // No gain was measured. See journal/correcting-a-fleet.md.
        /// Do not ask first.
        #[arg(long)]
        yes: bool,
        // Changes nothing. Off because the command is there to apply the folder. Turn it on to review a change first.
        // No gain was measured. See journal/correcting-a-fleet.md.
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
    if planned.is_empty() {
        println!("nothing to change; the fleet is at version {}", planned.version);
        return Ok(());
    }
    print!("{}", describe(&planned));
    if dry_run {
        return Ok(());
    }
    ensure!(yes || confirmed("Apply?")?, "nothing was changed; to apply it, answer `y` or give --yes");
    let made: FleetDiff = from_value(client.put("/api/v1/fleet", &fleet)?)?;
    if made != (FleetDiff { version: made.version, ..planned }) {
        print!("someone else changed the fleet meanwhile, so the change was:\n{}", describe(&made));
    }
    if !made.depots_retired.is_empty() {
        println!("windows that lack a retired depot's data name it under `lacks` in the answers");
    }
    println!("applied as version {}", made.version);
    Ok(())
}

fn describe(diff: &FleetDiff) -> String {
    let arrows = |moves: &[(String, String, String)]| {
        Vec::from_iter(moves.iter().map(|(name, old, new)| format!("{name} ({old} -> {new})")))
    };
    let (rehomed, moved) = (arrows(&diff.depots_rehomed), arrows(&diff.sensors_moved));
    let kinds = [
        ("+ add columns", &diff.columns_added),
        ("- drop columns", &diff.columns_dropped),
        ("~ change mappings", &diff.mappings_changed),
        ("+ add hubs", &diff.hubs_added),
        ("+ bring back hubs", &diff.hubs_brought_back),
        ("~ readdress hubs", &diff.hubs_readdressed),
        ("- retire hubs", &diff.hubs_retired),
        ("+ add depots", &diff.depots_added),
        ("+ bring back depots", &diff.depots_brought_back),
        ("~ relabel depots", &diff.depots_relabelled),
        ("~ rehome depots", &rehomed),
        ("- retire depots", &diff.depots_retired),
        ("+ add sensors", &diff.sensors_added),
        ("+ bring back sensors", &diff.sensors_brought_back),
        ("~ relabel sensors", &diff.sensors_relabelled),
        ("~ move sensors", &moved),
        ("~ change the periods or ranges of", &diff.sensors_reconfigured),
        ("- retire sensors", &diff.sensors_retired),
    ];
    let line = |(what, names): (&str, &Vec<String>)| format!("{what}: {}\n", up_to(NAMES_SHOWN, names));
    if diff.confirms_backup {
        return "~ confirm the backup's fleet, so that depots give up any later one\n".to_owned();
    }
    kinds.into_iter().filter(|(_, names)| !names.is_empty()).map(line).collect()
}
