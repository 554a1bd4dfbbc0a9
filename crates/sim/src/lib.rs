//! A deterministic simulation of the real depots, hubs and root.
//!
//! A seed fixes a small world and its faults (`plan`). The state machines run on simulated machines (`world`, `site`,
//! `control`) and talk over simulated TCP (`net`). After every command that the root commits, its answers are checked
//! (`oracle`, `rows`) against what the depots acknowledged (`truth`), by an evaluator of the checker's own (`question`).
//! Nothing reads a real clock or depends on threads, so a seed always replays exactly.

mod absences;
mod action;
mod alarms;
mod archive;
#[cfg(test)]
mod cases;
mod clock;
mod control;
#[cfg(test)]
mod conversations;
mod copies;
mod corrections;
mod delivery;
mod disk;
mod excursions;
mod expected;
mod explanations;
mod families;
mod forms;
mod gap;
mod gateways;
mod histories;
mod holes;
pub mod hostile;
mod hub_copies;
mod hub_disks;
mod imports;
mod ingress;
mod kept;
mod ledger;
mod look_backs;
mod mixtures;
mod net;
mod oracle;
mod overloads;
mod pages;
mod pinned;
mod plan;
mod progress;
mod question;
mod quiet;
mod receipts;
mod redraw;
mod resets;
mod rewinds;
mod richer_queries;
mod roster;
mod rows;
mod rule_times;
#[cfg(test)]
mod script;
mod sensors;
mod shrink;
mod sights;
mod site;
mod staff;
mod starvation;
mod storage;
mod survivors;
mod tap;
mod timekeeping;
mod trial;
mod truth;
mod vaults;
mod without_note;
mod world;
mod wrong_boots;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::path::PathBuf;

use anyhow::Result;
use rayon::prelude::*;
use serde_json::json;

use self::expected::Expected;
use self::families::Family;
use self::gap::Gap;
use self::kept::Kept;
use self::plan::Plan;
use self::trial::{Counts, Failure, Summary};

/// How many violations of each kind are printed in full.
const SHOWN_OF_A_KIND: usize = 2;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Args {
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    pub seeds: u64,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    pub first: u64,
    // Shows why a seed fails. Off because it prints every message. Turn it on for one seed. No gain was measured. See
    // journal/runs/stale-seeds.md.
    /// Print each world, and every action and message in it.
    #[arg(long)]
    pub trace: bool,
    // Brought most bugs down to between one and six faults. Off because it runs a failing seed many times over. Turn it
    // on for a seed that fails. See journal/simulation.md.
    /// Leave out the actions that a violation does not need.
    #[arg(long)]
    pub shrink: bool,
    /// Write each plan that has been shrunk into this folder.
    #[arg(long, value_name = "DIR", requires = "shrink")]
    pub keep: Option<PathBuf>,
    /// Play these kept plans, each under up to `--seeds` timings. The first timing that fails is written into its file.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "shrink")]
    pub plans: Vec<PathBuf>,
    /// Play these kept plans under 24 timings each, and fail unless all of those pass.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["shrink", "plans"])]
    pub prove: Vec<PathBuf>,
    /// Write what is expected to fail into this folder, laid out as the repository is. `crates/sim/redraw` runs this.
    #[arg(long, value_name = "DIR", conflicts_with_all = ["shrink", "plans", "prove"], hide = true)]
    pub redraw: Option<PathBuf>,
    /// Count this known gap as a violation, to find and shrink the seeds that meet it.
    #[arg(long, value_name = "GAP")]
    pub forbid: Vec<Gap>,
    // Shows which faults a failure needs. Off because it tests less. Turn it on to sort many failures by cause. See
    // journal/distinct-readings.md.
    /// Leave these families of faults out of every world.
    #[arg(long, value_name = "FAMILY", value_delimiter = ',')]
    pub without: Vec<Family>,
    // Meets about eight times as many such worlds in the same time. Off because it tests less. Turn it on after a change to what
    // quiet depots do. See journal/quiet-depots.md.
    /// Run only the worlds in which some depot has a `stale_after`.
    #[arg(long)]
    pub only_quiet: bool,
    // Meets eight times as many such worlds in a seed, and no others. Off because it tests less. Turn it on after a change to
    // what pages. See journal/judging-pages.md.
    /// Run only a world with maintenances and an Alertmanager, for each seed that has rules.
    #[arg(long)]
    pub only_pages: bool,
    /// Run only a world whose queries have limits, for each seed.
    #[arg(long)]
    pub only_alarms: bool,
    /// Run only a world in which a depot's disks and its hubs' copies are lost together, for each seed.
    #[arg(long)]
    pub only_holes: bool,
    /// Run only a world in which a depot's sensors change while it is cut off, for each seed.
    #[arg(long)]
    pub only_absences: bool,
    /// Have every seed owe what it misses in two beats, as one in four does.
    #[arg(long)]
    pub owe: bool,
    /// Fix a protocol setting that seeds would otherwise draw.
    #[arg(long, value_name = "KEY=VALUE")]
    pub tune: Vec<String>,
    /// How many cores to use. By default, all.
    #[arg(long)]
    pub cores: Option<usize>,
}

impl Args {
    fn has_every_world(&self) -> bool {
        let only = [self.only_quiet, self.only_pages, self.only_alarms, self.only_holes, self.only_absences];
        self.without.is_empty() && !only.contains(&true)
    }
}

/// Returns whether every seed passed.
pub fn run(args: Args) -> Result<bool> {
    args.tune.iter().try_for_each(|setting| tiertrack_protocol::Tuning::default().set(setting))?;
    let cores = if args.trace { 1 } else { args.cores.unwrap_or(0) };
    // Seeds differ a hundredfold in cost, so each is a job of its own.
    let seeds = (0..usize::try_from(args.seeds)?).into_par_iter().with_max_len(1);
    let seeds = seeds.filter_map(|place| args.first.checked_add(place as u64));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(cores).build()?;
    if !args.plans.is_empty() {
        let verdicts = args.plans.par_iter().with_max_len(1).map(|path| kept::play(path, args.seeds, args.trace));
        return pool.install(|| verdicts.try_reduce(|| true, |a, b| Ok(a && b)));
    }
    if !args.prove.is_empty() {
        let verdicts = args.prove.par_iter().with_max_len(1).map(|path| kept::prove(path));
        return pool.install(|| verdicts.try_reduce(|| true, |a, b| Ok(a && b)));
    }
    if let Some(folder) = &args.redraw {
        return pool.install(|| redraw::run(args.seeds, folder));
    }
    let expected = Expected::built_in();
    let outcomes = seeds.map(|seed| run_seed(&args, seed).less_expected(&args, &expected, seed));
    let outcome = pool.install(|| outcomes.reduce(Outcome::default, Outcome::and));

    let tuning: String = args.tune.iter().map(|setting| format!(" --tune {setting}")).collect();
    let tuning = tuning + if args.owe { " --owe" } else { "" };
    let mut kinds: BTreeMap<&str, Vec<u64>> = BTreeMap::new();
    for Failure { seed, violation, .. } in &outcome.violations {
        let seeds = kinds.entry(&violation.kind).or_default();
        seeds.push(*seed);
        if seeds.len() <= SHOWN_OF_A_KIND {
            println!("seed {seed}: {}", violation.details);
            println!("    replay: tiertrack-lab sim --first {seed} --seeds 1{tuning} --trace");
        }
    }
    for (kind, seeds) in kinds {
        println!("{} of \"{kind}\", first in seeds {:?}", seeds.len(), &seeds[..seeds.len().min(24)]);
    }
    let first = outcome.violations.first().map(|failure| failure.seed);
    let never_met = trial::never_met(args.seeds, &outcome.exercised).filter(|_| args.has_every_world());
    never_met.iter().for_each(|name| println!("faults had no effect: no seed met {name}"));
    let violations = outcome.violations.len() + never_met.iter().count();
    let Outcome { exercised, excused, expected_failures, .. } = outcome;
    println!(
        "{}",
        json!({"seeds": args.seeds, "violations": violations, "violating_seed": first, "excused": excused,
            "expected_failures": expected_failures, "exercised": exercised})
    );
    Ok(violations == 0)
}

#[derive(Default)]
struct Outcome {
    exercised: Counts,
    /// By known gap, how many seeds met it.
    excused: Counts,
    /// By kind, how many worlds failed as `expected` lists.
    expected_failures: Counts,
    /// In order of seed.
    violations: Vec<Failure>,
}

impl Outcome {
    fn and(mut self, later: Outcome) -> Outcome {
        let totals = [&mut self.exercised, &mut self.excused, &mut self.expected_failures];
        for (totals, counts) in totals.into_iter().zip([later.exercised, later.excused, later.expected_failures]) {
            counts.into_iter().for_each(|(name, count)| *totals.entry(name).or_default() += count);
        }
        self.violations.extend(later.violations);
        self
    }

    fn less_expected(mut self, args: &Args, expected: &Expected, seed: u64) -> Outcome {
        // Other settings make another world of a seed.
        if args.tune.is_empty() && !args.owe && args.forbid.is_empty() && args.has_every_world() {
            for kind in expected.set_aside(&expected::seed_name(seed), &mut self.violations) {
                *self.expected_failures.entry(kind).or_default() += 1;
            }
        }
        // A long run shows its failures as they come.
        self.violations.iter().for_each(|it| eprintln!("seed {seed} fails: {}", it.violation.kind));
        self
    }
}

/// How the worlds of a seed fail, whether or not that is expected.
fn failures_of(seed: u64) -> Vec<Failure> {
    run_seed(&Args::default(), seed).violations
}

fn run_seed(args: &Args, seed: u64) -> Outcome {
    let mut plan = Plan {
        forbidden: args.forbid.clone(),
        rebuilt_at_rest: seed.is_multiple_of(7).then_some(seed as usize / 7 % 2),
        ..Plan::random(seed).with_copy().with_rules().with_staff().with_archive().with_hub_disks().with_disorder()
    };
    plan.owes_readily |= args.owe;
    args.tune.iter().for_each(|setting| plan.tuning.set(setting).expect("the settings were tried first"));
    let only = args.only_holes.then(|| plan.with_holes()).or(args.only_absences.then(|| plan.with_absences()));
    let with_absences = (seed % 8 == 3).then(|| plan.with_absences());
    let others =
        plan.with_wrong_boots().into_iter().chain(plan.with_storage_faults()).chain(plan.with_richer_queries());
    let others = others.chain(plan.with_corrections()).chain(plan.with_history()).chain(plan.with_resets());
    let others = others.chain(plan.with_everything()).chain(plan.with_root_clock_steps());
    let others = others.chain(plan.with_overload());
    let plans = Vec::from_iter([plan].into_iter().chain(others));
    let mut plans = Vec::from_iter(Plan::with_look_backs(&plans).into_iter().chain(plans));
    plans.extend(Plan::with_quiet_depots(&plans));
    let with_alarms = Plan::with_alarms(&plans).filter(|_| args.only_alarms || seed % 8 == 1);
    plans.extend(Plan::with_pagers(&plans).filter(|_| args.only_pages || seed % 8 == 5));
    plans.extend(with_alarms.into_iter().chain(with_absences));
    plans.retain(|plan| !args.only_alarms || !plan.limits.is_empty());
    plans.retain(|plan| !args.only_pages || plan.has_pagers);
    plans.retain(|plan| !args.only_quiet || plan.roster.most_leeway() > 0);
    let mut outcome = Outcome::default();
    for plan in only.map_or(plans, |it| vec![it]) {
        let next = run_plan(args, plan.with_vault().with_imports().without(&args.without), &outcome.violations);
        outcome = outcome.and(next);
    }
    if args.has_every_world() {
        outcome = outcome.and(rewind(args, seed));
    }
    outcome.excused.values_mut().for_each(|plans| *plans = 1);
    outcome
}

fn rewind(args: &Args, seed: u64) -> Outcome {
    match trial::guard(|| rewinds::run_seed(seed, args.trace).transpose()) {
        Ok(count) => {
            let exercised = count.map(|count| (rewinds::OUTCOME.to_owned(), count)).into_iter().collect();
            Outcome { exercised, ..Outcome::default() }
        }
        Err(violation) => Outcome { violations: vec![Failure { seed, violation, plan: None }], ..Outcome::default() },
    }
}

fn count(met: &BTreeSet<impl Debug>) -> Counts {
    met.iter().map(|it| (format!("{it:?}"), 1)).collect()
}

fn run_plan(args: &Args, mut plan: Plan, earlier: &[Failure]) -> Outcome {
    let seed = plan.seed;
    if args.shrink {
        // A seed has several plans, and only the first to fail in each way is of interest then.
        let violation =
            trial::run(&plan, false).err().filter(|it| earlier.iter().all(|earlier| earlier.violation.kind != it.kind));
        let Some(violation) = violation else { return Outcome::default() };
        let kept = shrink::shrink(Kept { kind: violation.kind, plan }, &|| true);
        plan = kept.plan.clone();
        if let Some(Err(error)) = args.keep.as_ref().map(|folder| kept.write(&folder.join(kept.file_name()))) {
            eprintln!("{error:#}");
        }
    }
    if args.trace || args.shrink {
        println!("{plan}");
    }
    match trial::run(&plan, args.trace) {
        Ok(Summary { exercised, gaps }) => Outcome { exercised, excused: count(&gaps), ..Outcome::default() },
        Err(violation) => {
            Outcome { violations: vec![Failure { seed, violation, plan: Some(plan) }], ..Outcome::default() }
        }
    }
}

fn pick<T: Copy>(rng: &mut fastrand::Rng, choices: &[T]) -> T {
    choices[rng.usize(0..choices.len())]
}
