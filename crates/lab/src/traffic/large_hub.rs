//! `tiertrack-lab large-hub`: the national fleet's largest hub among a few small ones, held to counts of its work.
//!
//! One machine cannot time that hub's recovery, since its depots fill the cores. Counts in virtual time are the same on a busy host.
//! They are of bytes, which is what an edit or a move costs. Its sums and ceilings are not counted.

use clap::Parser;
use tiertrack_protocol::timing::STALE_AFTER;
use tiertrack_query::{Fleet, FleetDepot};

use super::node::Work;
use super::run::run_on;
use crate::bench::national;

/// The whole fleet's largest hub has so many of these 3,600.
const DEPOTS: usize = 3000;
const RUN: &str = "traffic --workload national --hubs 12 --profile peak --warm-up 60 --seconds 40";

#[derive(clap::ValueEnum, Clone, Copy, Debug)]
enum Case {
    Calm,
    /// A query is added.
    Query,
    /// Its share of 1,000 sensors are relabelled.
    Relabel,
    /// The large hub dies.
    Kill,
    /// Hubs' work takes time, and the large hub has more than it can do for 20 s.
    Overload,
}

#[derive(clap::Args)]
pub struct Args {
    case: Case,
}

impl Case {
    fn options(self) -> &'static [&'static str] {
        match self {
            Case::Calm => &[],
            Case::Query => &["--fault", "query"],
            Case::Relabel => &["--fault", "relabel"],
            Case::Kill => &["--fault", "kill"],
            Case::Overload => &["--fault", "overload", "--effort", "100"],
        }
    }

    /// A fifth over what was counted when each was last lowered. They keep a gain, and are no targets: see
    /// `journal/where-the-time-goes.md`.
    fn ceilings(self) -> &'static [u64] {
        match self {
            Case::Calm => &[0, 0, 14_500_000, 33_400, 2_520_000],
            Case::Query => &[2, 0, 18_800_000, 503_000, 2_960_000, 12, 133_000, 2160],
            Case::Relabel => &[0, 0, 18_200_000, 650_000, 3_270_000, 162, 150_000, 19_300],
            Case::Kill => &[3, 3570, 26_800_000, 4_610_000, 7_890_000],
            Case::Overload => &[0, 0, 39_000_000, 600_000, 6_100_000],
        }
    }
}

/// Prints a Markdown table. Returns whether every count is within its ceiling.
pub fn run(Args { case }: Args) -> anyhow::Result<bool> {
    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        args: super::Args,
    }
    let Line { args } = Line::parse_from(RUN.split(' ').chain(case.options().iter().copied()));
    let mut fleet = args.shape.fleet();
    crowd_first_hub(&mut fleet);
    let outcome = run_on(&fleet, &args, super::tuning(&national::tune(&[]).join(","))?)?;

    let (Work { bytes, most_in_a_step }, root) = (outcome.hubs_work, outcome.roots_work);
    // A fleet that has stalled does little work.
    let is_prompt = |depot: &FleetDepot| !depot.labels.iter().any(|label| label == "clinic");
    let stale = fleet
        .depots
        .iter()
        .zip(outcome.last_ages)
        .filter(|(it, age)| is_prompt(it) && *age > Some(STALE_AFTER.as_millis()));
    let counts = [
        ("Stores that are stale at the end", stale.count() as u64),
        ("Moves", outcome.moves),
        ("Bytes that hubs coded or decoded", bytes),
        ("The most of those in one step", most_in_a_step),
        ("Bytes that the root coded or decoded", root.bytes),
        // These are only for an edit.
        ("Sessions that hubs began", outcome.welcomes),
        ("Ingress in the 10 s after the fault", outcome.ingress_after_fault as u64),
        ("Milliseconds until its stores are current", outcome.recovery.map_or(0, |it| it.0 as u64)),
    ];
    let rows = counts.into_iter().zip(case.ceilings().iter().copied());
    println!("| count | found | ceiling |\n|---|---|---|");
    rows.clone().for_each(|((name, found), ceiling)| println!("| {name} | {found} | {ceiling} |"));
    Ok(rows.into_iter().all(|((_, found), ceiling)| found <= ceiling))
}

/// Each hub is still the home of one region.
fn crowd_first_hub(fleet: &mut Fleet) {
    for (number, depot) in fleet.depots.iter_mut().enumerate() {
        let home = if number < DEPOTS { 0 } else { 1 + number % (fleet.hubs.len() - 1) };
        depot.hub = fleet.hubs[home].name.clone();
        depot.labels[0] = depot.hub.replace('h', "r");
    }
}
