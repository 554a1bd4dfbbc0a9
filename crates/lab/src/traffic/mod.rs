//! `tiertrack-lab traffic`: what a generated fleet sends, counted in virtual time.
//!
//! It runs the real depots, hubs and root in one process, so payload bytes are exact and a run repeats exactly. What
//! the kernel and TLS add is modelled. It checks no answers: it is for comparing designs in seconds, and `bench` has
//! the last word.

mod control_room;
mod effort;
mod estimates;
mod incidents;
mod lags;
pub mod large_hub;
mod network;
mod node;
mod parts;
mod recovery;
pub mod rehearsal;
mod run;
mod tally;
pub mod tape;
mod vault;

use rayon::prelude::*;
use tiertrack::workload::generate::{Shape, Workload};
use tiertrack::workload::sensors::Profile;
use tiertrack_protocol::{Tuning, TuningError};

use self::run::{Fault, Outcome};

#[derive(clap::Args, Debug)]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
    /// calm, thrash, hop:SECONDS, flip:SECONDS or flood.
    #[arg(long, default_value = "calm")]
    profile: Profile,
    /// How long to measure for.
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(i64).range(10..))]
    seconds: i64,
    /// How long to run first. Only the worst minute and the cost of rebalancing include it.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(i64).range(0..))]
    warm_up: i64,
    /// Protocol options, as `key=value,key=value`. Repeat it for one run with each.
    #[arg(long, default_value = "")]
    tune: Vec<String>,
    /// Multiplies every query's bound.
    #[arg(long, default_value_t = 1.0)]
    bounds: f64,
    /// Also runs the queries in this file, which is written as `queries.toml` is.
    #[arg(long, value_name = "FILE")]
    also: Option<std::path::PathBuf>,
    /// The hard workload with this many queries, which may be more than `--queries` allows.
    #[arg(long, conflicts_with_all = ["queries", "workload"], value_parser = clap::value_parser!(u16).range(10..=3300))]
    hard_queries: Option<u16>,
    /// Runs the excursion rules in this file, which is written as `rules.toml` is. By default there are none.
    #[arg(long, value_name = "FILE")]
    rules: Option<std::path::PathBuf>,
    /// After the warm-up, hubs' work takes time: this percentage of what it took in the national fleet. Their hosts steal cores now and then.
    #[arg(long, value_name = "PERCENT", required_if_eq("fault", "overload"))]
    effort: Option<u64>,
    /// Happens half way through.
    #[arg(long)]
    fault: Option<Fault>,
    // Shows where the bytes go. Off because it is slow, by how much was not recorded. Turn it on before changing the
    // encoding. See journal/fewer-bytes.md.
    /// Also lists payload by message and by field. It is several times slower.
    #[arg(long)]
    parts: bool,
    // Tests the model of a query's cost, which had 81% to 85% of queries within a factor of two. Off because it adds
    // nothing to a measure of traffic. Turn it on after changing that model. See journal/cost-of-a-query.md.
    /// Also says how well each query's cost could have been estimated from the others'.
    #[arg(long)]
    estimates: bool,
    /// Writes the root's commands to this file, for `replay`.
    #[arg(long, value_name = "FILE", conflicts_with = "tune")]
    record: Option<std::path::PathBuf>,
}

fn tuning(settings: &str) -> Result<Tuning, TuningError> {
    let mut tuning = Tuning::default();
    settings.split_terminator(',').try_for_each(|setting| tuning.set(setting))?;
    Ok(tuning)
}

/// Prints a Markdown table with a row for each tuning.
pub fn run(mut args: Args) -> anyhow::Result<()> {
    if let Some(count) = args.hard_queries {
        args.shape = Shape { workload: Workload::Hard, queries: count.into(), ..args.shape };
    }
    let run = |settings: &String| run::run(&args, tuning(settings)?);
    let outcomes: Vec<Outcome> = args.tune.par_iter().map(run).collect::<anyhow::Result<_>>()?;

    println!(
        "| tuning | share | worst 60 s | uplink B/s | rebalancing | throttled | held row-s | lag p99 s | oldest s | recovery |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|");
    for (settings, outcome) in args.tune.iter().zip(&outcomes) {
        let Outcome { share, worst_share, uplink, rebalancing, throttled, held, oldest, recovery, .. } = outcome;
        let [share, worst_share, rebalancing, throttled] =
            [share, worst_share, rebalancing, throttled].map(|x| x * 100.0);
        let recovery = recovery.map_or("-".into(), |(ms, bytes)| format!("{ms} ms, {bytes} B a depot"));
        println!(
            "| {} | {share:.3}% | {worst_share:.3}% | {uplink:.1} | {rebalancing:.1}% | {throttled:.0}% | {held} | {:.2} \
             | {:.1} | {recovery} |",
            if settings.is_empty() { "default" } else { settings },
            outcome.lag_p99 as f64 / 1000.0,
            *oldest as f64 / 1000.0,
        );
    }
    outcomes.iter().filter_map(|outcome| outcome.estimates.as_ref()).for_each(|table| print!("\n{table}"));
    for outcome in outcomes.iter().filter(|_| args.parts) {
        println!("\n| part | messages | bytes each |\n|---|---|---|");
        for (part, (messages, bytes)) in &outcome.parts {
            println!("| {part} | {messages} | {:.1} |", *bytes as f64 / *messages as f64);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outcome(options: &str) -> Outcome {
        #[derive(clap::Parser)]
        struct Line {
            #[command(flatten)]
            args: Args,
        }
        let words = "traffic --queries 40 --warm-up 30".split(' ').chain(options.split(' '));
        let Line { args } = clap::Parser::parse_from(words);
        run::run(&args, tuning(&args.tune[0]).unwrap()).unwrap()
    }

    #[test]
    fn allowances_save_bytes_and_cost_no_coverage() {
        let run = |split| outcome(&format!("--hubs 1 --seconds 30 --profile thrash --parts --tune split={split}"));
        let (filtered, exact) = (run("adaptive"), run("exact"));
        assert!(filtered.share < 0.8 * exact.share, "{} against {}", filtered.share, exact.share);
        assert!(filtered.held == 0 && filtered.oldest < 3000);
        assert_eq!(filtered.share, run("adaptive").share, "a run repeats exactly");
    }

    /// Every hub is about as busy as the national fleet's largest, and the first has more than it can do for a while.
    #[test]
    fn overload_dies_away() {
        for seed in 1..=3 {
            let Outcome { moves, calm_for, oldest, .. } =
                outcome(&format!("--hubs 4 --seconds 60 --effort 4500 --fault overload --seed {seed}"));
            assert!(moves <= 75 && calm_for >= 30_000 && oldest < 10_000, "{seed}: {moves}, {calm_for}, {oldest}");
        }
    }

    #[test]
    fn a_hub_lends_to_depots_whose_values_move() {
        let parts = outcome("--hubs 1 --seconds 200 --profile thrash --parts").parts;
        assert!(parts.contains_key("hub to depot: Lend"), "{parts:?}");
    }

    /// Every sensor is random, so the top of every row falls all the time.
    #[test]
    fn ceilings_hold_a_row_only_if_a_depot_is_lost_with_its_hub() {
        let held = |fault| outcome(&format!("--hubs 2 --seconds 60 --profile flood --tune limit=100{fault}")).held;
        assert_eq!(held(""), 0);
        assert_eq!(held(" --fault strand-parked"), 0);
        assert!(held(" --fault strand") > 0);
    }
}
