//! `tiertrack check`: finds what is wrong with a fleet folder without starting anything.

use std::path::PathBuf;

use tiertrack_query::Catalog;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The fleet folder: depots.csv, sensors.csv, queries.toml and perhaps hubs.csv.
    pub dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (fleet, queries) = tiertrack_query::load(&args.dir)?;
    let catalog = Catalog::found(&fleet, &queries)?;
    let mut compiler = catalog.compiler();
    let mut unanswerable = catalog.queries.clone();
    for depot in 0..catalog.depots.len() {
        if unanswerable.is_empty() {
            break;
        }
        for feed in compiler.layout(depot.try_into()?).measures.iter().flat_map(|measure| &measure.feeds) {
            unanswerable.remove(&feed.cell.query);
        }
    }
    for query in unanswerable.values() {
        eprintln!("warning: no sensor can contribute to query `{}`; check the labels in its WHERE", query.name);
    }
    for (name, text) in &queries {
        catalog.warnings(text).iter().for_each(|warning| eprintln!("warning: query `{name}`: {warning}"));
    }
    let rows: usize = catalog.queries.values().map(|query| query.groups.len()).sum();
    let (hubs, depots, sensors) = (fleet.hubs.len(), fleet.depots.len(), fleet.sensors.len());
    println!("ok: {hubs} hubs, {depots} depots, {sensors} sensors, {} queries with {rows} groups", queries.len());
    Ok(())
}
