//! One seed from start to finish: its plan, and then what is demanded once the faults are over.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, anyhow, ensure};
use tiertrack_protocol::Tuning;
use tiertrack_query::{Millis, Reading};

use super::action::Action;
use super::expected::is_late;
use super::gap::Gaps;
use super::pages::OnCall;
use super::plan::{Ending, Plan};
use super::roster::Node;
use super::truth::DepotTruth;
use super::world::World;

/// Long enough after the last fault for promise 6 to have applied for a few beats.
const AFTERMATH: Millis = 42_000;
/// A throttled catch-up can take this long.
const REST_WITHIN: Millis = 20 * 60_000;
/// A log that is ahead is archived late, and a hole is tried again every five minutes.
const UNTHROTTLED_REST_WITHIN: Millis = 7 * 60_000;

/// Each costs three more passes over the log.
const CURSORS_WITHOUT_NOTE: usize = 2;

/// So many seeds must between them meet each of these outcomes, and those of [`super::corrections`].
const ENOUGH_SEEDS: u64 = 300;
const OUTCOMES: [&str; 12] = [
    "snapshots_with_debts",
    "excursions_owed",
    "excursions_imported",
    "alarms_cleared",
    "vaults_loaded",
    "readings_late",
    "readings_pending",
    "ranges_lost",
    "disk_resets",
    "takeovers",
    "rows_superseded",
    "excursions_paged_again",
];

/// How much of each thing a run exercised.
pub type Counts = BTreeMap<String, u64>;

/// A run with no violation.
pub struct Summary {
    pub exercised: Counts,
    pub gaps: Gaps,
}

pub struct Violation {
    /// The words before the first colon, which are the same for every violation of one rule.
    pub kind: String,
    pub details: String,
}

/// A violation, and where it came from.
pub struct Failure {
    pub seed: u64,
    pub violation: Violation,
    /// The worlds of [`super::rewinds`] have none.
    pub plan: Option<Plan>,
}

impl Failure {
    pub fn of(plan: Plan) -> Option<Failure> {
        run(&plan, false).err().map(|violation| Failure { seed: plan.seed, violation, plan: Some(plan) })
    }
}

/// A world stops at its first violation, and a loss often shows first as lateness. So one that is late is played again with no deadlines,
/// and counts as only late if that finds nothing.
pub fn run(plan: &Plan, trace: bool) -> Result<Summary, Violation> {
    let play_on = |trace| run_once(plan, true, trace);
    match run_once(plan, false, trace) {
        Err(late) if is_late(&late.kind) => {
            play_on(false).or_else(|worse| if trace { play_on(true) } else { Err(worse) }).and(Err(late))
        }
        outcome => outcome,
    }
}

fn run_once(plan: &Plan, is_patient: bool, trace: bool) -> Result<Summary, Violation> {
    guard(|| {
        let mut world = World::new(plan.clone(), trace)?;
        world.progress.is_patient = is_patient;
        play(&mut world).with_context(|| format!("at {:.3} s", world.now as f64 / 1000.0))?;
        let compared = world.check_values_without_notes(CURSORS_WITHOUT_NOTE)?;
        let mut exercised = count(&mut world);
        exercised.insert("cursors_checked_without_note".into(), compared);
        Ok(Summary { exercised, gaps: world.oracle.gaps })
    })
}

/// Turns an error or a panic into a violation.
pub fn guard<T>(work: impl FnOnce() -> Result<T>) -> Result<T, Violation> {
    let outcome = catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(anyhow!("a panic: {}", message.unwrap_or_default()))
    });
    outcome.map_err(|error: anyhow::Error| Violation {
        kind: error.root_cause().to_string().split(':').next().unwrap_or_default().to_owned(),
        details: error.chain().rev().map(|cause| cause.to_string()).collect::<Vec<_>>().join("\n    "),
    })
}

pub(super) fn play(world: &mut World) -> Result<()> {
    let mut elapsed = 0;
    for (at, action) in world.plan.steps.clone() {
        world.run_for(at - std::mem::replace(&mut elapsed, at))?;
        world.act(action)?;
    }
    let leeway = world.oracle.roster.most_leeway();
    match world.plan.ending {
        Ending::Unhealed => world.run_for(2 * AFTERMATH + leeway)?,
        Ending::Calm => world.run_for(3 * AFTERMATH + leeway).and_then(|()| come_to_rest(world))?,
        Ending::Healed => world
            .act(Action::Heal)
            .and_then(|()| world.run_for(AFTERMATH + leeway))
            .and_then(|()| come_to_rest(world))?,
    }
    if let Some(depot) = world.plan.rebuilt_at_rest.filter(|_| world.plan.ending != Ending::Unhealed) {
        rebuild(world, depot).context("after a rebuild at rest")?;
    }
    (0..world.relays.len()).try_for_each(|hub| world.audit_hub_disk(hub))?;
    world.control.recover(world.now)?;
    world.look(true)
}

/// A depot that is rebuilt from the copies alone must have the values that it had, which the oracle checks in every row. And nothing can
/// be left that a further rebase would find.
fn rebuild(world: &mut World, depot: usize) -> Result<()> {
    let before = world.oracle.truths[depot].facts.len();
    let ahead = Vec::from_iter(
        world.oracle.ledger.pending().into_iter().filter(|it| it.1.is_of_clock() && it.0.1 > world.shown.0.time),
    );
    world.plan.ending = Ending::Healed;
    world.act(Action::Wipe { depot })?;
    world.act(Action::Start { node: Node::Depot(depot) })?;
    come_to_rest(world)?;
    // One that was pending for being dated ahead may have come due meanwhile.
    let sensors = &world.oracle.roster.depots[depot].sensors;
    let was_ahead = |it: Reading| ahead.iter().any(|ahead| ahead.0 == (sensors[usize::from(it.sensor)].id, it.time));
    let new = world.oracle.truths[depot].facts.iter().skip(before).find(|it| !was_ahead(it.logged.reading));
    ensure!(new.is_none(), "a second rebase found a reading: {new:?}");
    Ok(())
}

/// Stops the sensors, and waits for everything to be in its place.
pub fn come_to_rest(world: &mut World) -> Result<()> {
    world.feeding = false;
    world.drain_copies()?;
    wait_for(world, check_rest)?;
    world.oracle.check_excursions(world.now, &world.control.state, true)
}

/// Lets time pass until `check` has no complaint. Fails with its last, if that takes too long.
///
/// A backlog or a debt has no deadline, but must keep half of the limit in use. So the time starts again whenever one does, and gets further than ever.
pub fn wait_for(world: &mut World, check: impl Fn(&mut World) -> Result<()>) -> Result<()> {
    let (mut began_at, mut throttled_at) = (world.now, world.now);
    let mut staged = vec![0; world.control.state.catalog().depots.len()];
    let debts =
        |world: &World, depots| Vec::from_iter((0..depots as u32).map(|it| world.control.state.cursor(it).debt));
    loop {
        let (throttled, owed) = (world.throttled_snapshots, debts(world, staged.len()));
        world.run_for(4000)?;
        if owed != debts(world, staged.len()) && world.ingress.excuses_backlog(world.now) {
            (began_at, throttled_at) = (world.now, world.now);
        }
        // Until the time has stepped, true readings may be pending. A siren sounds for those, and the roots list none.
        let is_held_up = world.throttled_snapshots > throttled || world.timekeeping.owes_a_step();
        throttled_at = if is_held_up { world.now } else { throttled_at };
        for (depot, most) in (0..).zip(&mut staged) {
            let items = world.control.state.staged_items(depot);
            if items > *most && world.ingress.excuses_backlog(world.now) {
                (*most, began_at, throttled_at) = (items, world.now, world.now);
            }
        }
        // A quiet depot takes one report to learn that the last is confirmed, and another to act on that.
        let leeway = 2 * world.oracle.roster.most_leeway();
        let may_wait = world.now < (began_at + REST_WITHIN).min(throttled_at + UNTHROTTLED_REST_WITHIN) + leeway;
        match check(world) {
            Err(why) if may_wait => world.note(format_args!("not at rest: {why:#}")),
            outcome => return outcome,
        }
    }
}

fn check_rest(world: &mut World) -> Result<()> {
    let (answers, demands) = &world.shown;
    // Below the default limit, empty reports alone can be too much. Everything must then arrive all the same.
    let may_lag = world.plan.tuning.limit_ppm < Tuning::default().limit_ppm || world.progress.is_patient;
    ensure!(demands.current_rows || may_lag, "a hub is still throttled: {:?}", answers.throttled);
    for source in &answers.sources {
        ensure!(source.hub == source.home, "a depot has not gone home: {source:?}");
        ensure!(!source.looking_back, "it never ends looking back: {source:?}");
        // Owed log that is lost is a hole.
        let has_lost_it = source.hole.map(|it| it.1).max(source.broke_at) > source.owed.map(|it| it.0);
        ensure!(source.owed.is_none() || has_lost_it, "it never pays what it owes: {source:?}");
    }
    world.check_survivors_count()?;
    world.check_damage_is_shown()?;
    world.check_hubs_with_more_are_named()?;
    world.check_corrections_are_shown()?;
    world.check_all_archived()?;
    world.check_depots_lists()?;
    world.check_imports()?;
    world.check_pages()?;
    world.check_alarms()?;
    world.control.state.audit_allowances(true).map_err(|why| anyhow!("allowance has leaked: {why}"))?;
    world.check_all_copied()?;
    world.check_gaps_are_read()
}

/// An outcome that some fault is there to cause, and that a long run never met.
pub fn never_met(seeds: u64, exercised: &Counts) -> Option<&'static str> {
    let mut all = OUTCOMES.into_iter().chain(super::corrections::OUTCOMES);
    all.find(|&name| seeds >= ENOUGH_SEEDS && exercised.get(name).is_none_or(|&count| count == 0))
}

fn count(world: &mut World) -> Counts {
    let (oracle, trimmed) = (&world.oracle, world.sites.iter_mut().map(|site| u64::from(site.disk().trimmed)).sum());
    let total = |count: fn(&DepotTruth) -> usize| oracle.truths.iter().map(count).sum::<usize>() as u64;
    let totals = [
        ("seconds", world.now as u64 / 1000),
        ("commands", world.control.state.vault_position().commands),
        ("vaults_loaded", world.control.vault.as_ref().map_or(0, |it| it.loads)),
        ("readings", total(|truth| truth.facts.len())),
        ("rows_checked", oracle.rows_checked),
        ("rows_held", oracle.rows_held),
        ("throttled_snapshots", world.throttled_snapshots),
        ("disk_resets", total(|truth| truth.resets.len())),
        ("time_steps", world.timekeeping.steps),
        ("wrong_clocks_named", world.timekeeping.wrong_clocks_named),
        ("readings_late", total(|truth| truth.facts.iter().filter(|fact| fact.next.is_some()).count())),
        ("readings_logged_again", oracle.ledger.logged_again() as u64),
        ("readings_pending", oracle.ledger.ever_pending() as u64),
        ("readings_left_pending", oracle.ledger.pending().len() as u64),
        ("ranges_lost", total(|truth| truth.lost.len())),
        ("snapshots_with_debts", oracle.snapshots_with_debts),
        ("breaks", total(|truth| truth.breaks.len())),
        ("takeovers", total(|truth| truth.takeovers)),
        ("rows_superseded", oracle.rows_superseded),
        ("logs_trimmed", trimmed),
        ("excursions_explained", world.count_excursions(|it| it.is_explained)),
        ("excursions_imported", world.count_excursions(|it| it.is_imported)),
        ("excursions_past_grace", world.count_excursions(|it| it.explained_until.is_some() && !it.is_explained)),
        ("excursions_noted_at_depots", world.count_excursions(|it| it.notes().any(super::staff::is_staffs))),
        ("readings_archived", world.store.found),
        ("readings_lost_unarchived", world.store.excused),
    ];
    let mut counts: Counts = totals
        .into_iter()
        .chain(world.correction_outcomes())
        .chain(world.hub_copies.outcomes())
        .chain(oracle.excursions.outcomes())
        .chain(world.alarms.outcomes())
        .chain(world.on_call.iter().flat_map(OnCall::outcomes))
        .map(|(name, count)| (name.to_owned(), count))
        .collect();
    for kind in world.plan.steps.iter().map(|step| step.1.kind()).chain([format!("{:?}", world.plan.ending)]) {
        *counts.entry(kind).or_default() += 1;
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pinned::{self, World};

    #[test]
    fn a_late_world_is_played_on_to_the_judges_at_rest() {
        let late = pinned::open_plans().unwrap().into_iter().filter_map(|subject| match subject.world {
            // The shrinker may have dropped every query, which leaves no row to check.
            World::Open(kept) if kept.plan.questions.is_empty() => None,
            World::Open(kept) if is_late(&kept.kind) && kept.fails_as_it_did() => Some(kept.plan),
            _ => None,
        });
        let late = Vec::from_iter(late.take(2));
        assert!(!late.is_empty(), "no open plan is late under its timing: seek new ones with --plans");
        for plan in late {
            let summary = run_once(&plan, true, false).unwrap_or_else(|violation| panic!("{}", violation.details));
            assert!(summary.exercised["rows_checked"] > 0);
        }
    }
}
