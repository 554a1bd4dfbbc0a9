//! `tiertrack check`: finds what is wrong with a fleet folder without starting anything.

use std::path::{Path, PathBuf};

use tiertrack_query::Founding;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The fleet folder: depots.csv, sensors.csv, queries.toml and perhaps hubs.csv.
    pub dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (Founding { fleet, queries, catalog, .. }, warnings) = read_and_warn(&args.dir)?;
    tiertrack_root::State::check_founding(&catalog)?;
    let rows: usize = catalog.standing().map(|(_, query)| query.groups.len()).sum();
    let (hubs, depots, sensors) = (fleet.hubs.len(), fleet.depots.len(), fleet.sensors.len());
    let but = if warnings > 0 { ", but see the warnings" } else { "" };
    println!("ok: {hubs} hubs, {depots} depots, {sensors} sensors, {} queries with {rows} groups{but}", queries.len());
    Ok(())
}

/// Reads the folder of a new network, and prints its warnings. Returns how many there were too.
pub(super) fn read_and_warn(dir: &Path) -> anyhow::Result<(Founding, usize)> {
    let founding = Founding::read(dir)?;
    let warnings = founding.warnings();
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok((founding, warnings.len()))
}
