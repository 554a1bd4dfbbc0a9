//! `tiertrack-lab scale --workload national`: real roots and hubs over depots that share a few threads.
//!
//! The fleet is founded and started, and then goes through [`Phase`]s. Each gives its own figures, and what the product and the rig
//! cost meanwhile. `journal/national-rig.md` has the reasons for this design, and what it leaves out.

mod country;
mod depots;
mod gateway;
mod hub;
mod links;
mod mailbox;
mod meter;
mod phases;
mod values;

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use serde_json::{Value, json};
use tiertrack::workload::sensors::Profile;

use self::country::Country;
use self::phases::{Phase, Run, STALE_AFTER};
use self::values::Values;
use super::roots::{self, Roots};
use super::tally::{Tally, lock};
use super::{Args, narrate};

const SCREEN: [&str; 3] = ["warm_units", "max_temperature", "pallets_in_transit"];
const DEPOTS_PER_VIEW: usize = 6;
const FOUND_WITHIN: Duration = Duration::from_secs(900);

#[derive(clap::Args)]
#[command(next_help_heading = "With --workload national")]
pub struct Options {
    /// What to measure once the fleet has started, in order. [default: all that the numbers of hubs and roots allow]
    #[arg(long, value_enum, value_delimiter = ',')]
    phases: Vec<Phase>,
    /// How the sensors behave: peak or calm.
    #[arg(long, default_value = "peak")]
    profile: Profile,
    /// How many queries have their values checked.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u16).range(1..))]
    check_queries: u16,
    /// Stop the run if the fleet takes longer than this to start, or to recover from a fault.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    patience: u16,
    /// Give the hubs no archive.
    #[arg(long)]
    no_archive: bool,
}

/// Prints the results as one JSON object. Returns whether the run got to its end, with nothing wrong.
pub async fn measure(args: &Args, dir: &Path) -> Result<bool> {
    anyhow::ensure!(args.starve.is_none() && !args.add_query, "use --phases, and not --starve or --add-query");
    anyhow::ensure!(
        args.outage.is_none_or(|seconds| seconds >= 3),
        "links take 3 s to time out; use a longer --outage"
    );
    if std::env::var_os("TIERTRACK_LOG").is_some() {
        tiertrack::node::init_logging();
    }
    let mut results =
        json!({"hubs": args.shape.hubs, "queries": args.shape.queries, "roots": args.roots(), "phases": []});
    let outcome = run(args, dir, &mut results).await;
    results["stopped"] = json!(outcome.as_ref().err().map(|error| format!("{error:#}")));
    println!("{results}");
    Ok(outcome.unwrap_or(false))
}

async fn run(args: &Args, dir: &Path, results: &mut Value) -> Result<bool> {
    let phases = match &args.national.phases[..] {
        [] => Phase::value_variants().iter().copied().filter(|phase| phase.lack(args).is_none()).collect(),
        chosen => chosen.to_vec(),
    };
    if let Some(lack) = phases.iter().find_map(|phase| phase.lack(args)) {
        anyhow::bail!(lack);
    }
    let (fleet, fleet_dir) = (args.shape.fleet(), dir.join("generated"));
    args.shape.write(&fleet_dir)?;
    (results["depots"], results["sensors"]) = (fleet.depots.len().into(), fleet.sensors.len().into());
    let values = Values::new(&fleet_dir, args.national.check_queries.into(), args.shape.seed)?;

    let tune = crate::bench::national::tune(&args.tune);
    let (roots, began) = (Roots::start(dir, &fleet_dir, &fleet, args.roots(), &tune)?, Instant::now());
    let founded = roots.await_founding(FOUND_WITHIN).await;
    results["found_ms"] = json!(began.elapsed().as_millis());
    founded.context("founding")?;
    eprintln!("founded in {} ms", results["found_ms"]);

    let tally = Arc::<Mutex<Tally>>::default();
    let country = Country::start(&fleet, args, dir, &roots, &mut lock(&tally))?;
    let column = fleet.depot_labels.iter().position(|label| label == "stale_after").context("no `stale_after`")?;
    let is_prompt = Vec::from_iter(fleet.depots.iter().map(|depot| depot.labels[column].is_empty()));
    (0..is_prompt.len())
        .filter(|&depot| !is_prompt[depot])
        .for_each(|depot| lock(&tally).set_quiet(depot, STALE_AFTER));
    let viewed = fleet.depots.iter().step_by(DEPOTS_PER_VIEW).map(|depot| depot.name.clone()).collect();
    drop(fleet);

    let shown = if args.screen.is_empty() { SCREEN.map(String::from).into() } else { args.screen.clone() };
    let streams = roots.streams(&shown, roots.leader().await? + 1);
    let tasks = [tokio::spawn(roots::follow(streams, tally.clone())), tokio::spawn(narrate(tally.clone()))];
    let mut run = Run {
        args,
        roots,
        country,
        tally,
        values,
        is_prompt,
        is_edited: false,
        viewed,
        quiet_loss: Default::default(),
    };
    let outcome = run.through(&phases, results["phases"].as_array_mut().expect("it is a list")).await;
    tasks.iter().for_each(|task| task.abort());

    let Run { roots, country, tally, values, .. } = run;
    country.network.hubs.iter().for_each(|hub| hub.interrupt(hub::Input::Kill));
    (0..country.homes.len()).for_each(|it| country.network.tell_depot(it, began.into(), depots::Input::Stop));
    drop(roots);
    eprintln!("checking {} snapshots", values.snapshots());
    let (began, (violations, rows)) = (Instant::now(), values.check(&fleet_dir, &country.ledgers)?);
    eprint!("{violations}");
    let (tally, totals) = (lock(&tally), &country.totals);
    let wrong_receipts = totals.wrong_receipts.load(Relaxed);
    results["checked"] = json!({
        "readings": totals.sent, "late": totals.late, "repeated": totals.repeated, "sent_again": totals.sent_again,
        "wrong_receipts": wrong_receipts, "counts": tally.counts_checked, "wrong_counts": tally.wrong_counts,
        "snapshots": values.snapshots(), "rows": rows, "wrong_rows": violations.counts(), "took_ms": began.elapsed().as_millis(),
    });
    let phases = results["phases"].as_array().expect("it is a list").iter();
    let stale: u64 = phases.map(|phase| phase["stale_without_excuse"].as_u64().expect("each phase has it")).sum();
    let wrong = wrong_receipts + tally.wrong_counts + violations.total() + stale;
    results["violations"] = wrong.into();
    outcome.map(|()| wrong == 0)
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new().name(name.into()).spawn(work).expect("the machine allows a few hundred threads");
}

fn rounded(figure: f64) -> f64 {
    (figure * 1000.0).round() / 1000.0
}
