//! `tiertrack check`: finds what is wrong with a fleet folder without starting anything.

use std::path::PathBuf;

use tiertrack_query::ExcursionRule;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The fleet folder: depots.csv, sensors.csv, queries.toml and perhaps hubs.csv.
    pub dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let ((fleet, queries), catalog) = (tiertrack_query::load(&args.dir)?, tiertrack_query::load_catalog(&args.dir)?);
    for (name, text) in &queries {
        catalog.warnings(text).iter().for_each(|warning| eprintln!("warning: query `{name}`: {warning}"));
    }
    for (_, ExcursionRule { name, text, .. }) in catalog.rules.in_force() {
        catalog.rule_warnings(text).iter().for_each(|warning| eprintln!("warning: rule `{name}`: {warning}"));
    }
    tiertrack_root::State::check_founding(&catalog)?;
    let rows: usize = catalog.queries.values().map(|query| query.groups.len()).sum();
    let (hubs, depots, sensors) = (fleet.hubs.len(), fleet.depots.len(), fleet.sensors.len());
    println!("ok: {hubs} hubs, {depots} depots, {sensors} sensors, {} queries with {rows} groups", queries.len());
    Ok(())
}
