//! `tiertrack-lab traffic`: what a generated fleet sends, counted in virtual time.
//!
//! It runs the real depots, hubs and root in one process, so payload bytes are exact and a run repeats exactly. What
//! the kernel and TLS add is modelled. It checks no answers: it is for comparing designs in seconds, and `bench` has
//! the last word.

mod network;
mod node;
mod parts;
mod run;
pub mod tape;

use rayon::prelude::*;
use tiertrack::workload::generate::Shape;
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
    /// Happens half way through.
    #[arg(long)]
    fault: Option<Fault>,
    /// Also lists payload by message and by field. It is several times slower.
    #[arg(long)]
    parts: bool,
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
pub fn run(args: Args) -> anyhow::Result<()> {
    let run = |settings: &String| run::run(&args, tuning(settings)?);
    let outcomes: Vec<Outcome> = args.tune.par_iter().map(run).collect::<anyhow::Result<_>>()?;

    println!(
        "| tuning | share | worst 60 s | uplink B/s | rebalancing | throttled | most held | oldest s | recovery |"
    );
    println!("|---|---|---|---|---|---|---|---|---|");
    for (settings, outcome) in args.tune.iter().zip(&outcomes) {
        let Outcome { share, worst_share, uplink, rebalancing, throttled, held, oldest, recovery, .. } = outcome;
        let [share, worst_share, rebalancing, throttled] =
            [share, worst_share, rebalancing, throttled].map(|x| x * 100.0);
        let recovery = recovery.map_or("-".into(), |(ms, bytes)| format!("{ms} ms, {bytes} B a depot"));
        println!(
            "| {} | {share:.3}% | {worst_share:.3}% | {uplink:.1} | {rebalancing:.1}% | {throttled:.0}% | {held} | {:.1} \
             | {recovery} |",
            if settings.is_empty() { "default" } else { settings },
            *oldest as f64 / 1000.0,
        );
    }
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

    fn outcome(settings: &str) -> Outcome {
        let shape = Shape { queries: 40, ..Shape::new(1, 1) };
        let (profile, tune) = (Profile::Thrash, Vec::new());
        let args = Args {
            shape,
            profile,
            seconds: 30,
            warm_up: 30,
            tune,
            bounds: 1.0,
            also: None,
            fault: None,
            parts: true,
            record: None,
        };
        run::run(&args, tuning(settings).unwrap()).unwrap()
    }

    #[test]
    fn allowances_save_bytes_and_cost_no_coverage() {
        let (filtered, exact) = (outcome(""), outcome("split=exact"));
        assert!(filtered.share < 0.8 * exact.share, "{} against {}", filtered.share, exact.share);
        assert!(filtered.held == 0 && filtered.oldest < 3000);
        assert_eq!(filtered.share, outcome("").share, "a run repeats exactly");
    }
}
