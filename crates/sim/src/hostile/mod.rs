//! A depot or a hub whose key has been stolen, and which sends well-formed but hostile messages to real nodes.
//!
//! A liar can make answers wrong, so the oracle is off. What is demanded instead is that no node panics, that the root
//! stays small and can be restored, and that no harm lasts:
//!
//! - A hostile depot changes nothing that belongs to other depots.
//! - Once a hostile hub has been replaced, every depot is current again, and its new readings count.

#[cfg(test)]
mod attacks;
#[cfg(test)]
mod every_kind;
#[cfg(test)]
mod false_totals;
#[cfg(test)]
mod forged_words;
mod forger;
#[cfg(test)]
mod invention;
#[cfg(test)]
mod lasting_harm;
#[cfg(test)]
mod planted;
#[cfg(test)]
mod recount;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tiertrack_mutation::Choices;
use tiertrack_protocol::Tuning;
use tiertrack_protocol::answers::Answers;
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Log, Millis};

#[cfg(test)]
pub use self::attacks::{ToRoot, steal};
pub use self::forger::Forger;
#[cfg(test)]
pub use self::forger::Lies;
use self::forger::RandomLies;
use super::action::Action;
use super::clock::DAY;
use super::plan::Plan;
use super::question::{Aggregate, Bound, Column, Question};
use super::roster::Node;
use super::world::World;

const THIEF_DEPOT: Node = Node::Depot(0);
const THIEF_HUB: Node = Node::Hub(0);
/// Counts each depot's readings exactly, in one window.
const TALLY: &str = "tally";
/// An honest root's snapshot is under a tenth of this.
const LARGEST_STATE: usize = 500_000;
/// A depot suspects a layout for two minutes.
const RECOVER_WITHIN: Millis = 240_000;

/// Runs one attack, drawn from a fuzzer's input. Returns how many messages were forged.
pub fn attack(input: &[u8], trace: bool) -> Result<u64> {
    let mut choices = Choices::new(input);
    let (thief, up, down) = choices.of(&[(THIEF_DEPOT, 1, 0), (THIEF_HUB, 1, 0), (THIEF_HUB, 0, 1), (THIEF_HUB, 1, 1)]);
    let (odds, seed) = (choices.of(&[2, 4, 12]), choices.below(1 << 16) as u64);
    let mut world = network(thief, seed, trace)?;
    world.run_for(choices.of(&[0, 15_000]))?;
    world.forger().lies = Some(Box::new(RandomLies { choices, up: up * odds, down: down * odds }));
    (0..12).try_for_each(|_| stir(&mut world, thief))?;
    recover(&mut world)?;
    Ok(world.forger().forged)
}

/// Two hubs with two depots each.
fn network(thief: Node, seed: u64, trace: bool) -> Result<World> {
    let rng = &mut Rng::with_seed(seed);
    let tally = Question {
        over: None,
        ranking: None,
        forms: crate::forms::Forms::NONE,
        aggregate: Aggregate::Count,
        every: Some(DAY),
        held_for: None,
        condition: None,
        group_by: vec![Column::Depot],
        bound: Bound::Absolute(0.0),
    };
    let others = (0..4).map(|number| (format!("q{number}"), Question::random(rng)));
    let plan = Plan::quiet(&[2, 2], 3, others.chain([(TALLY.to_owned(), tally)]).collect());
    let tuning = Tuning { archive_every: Duration::from_secs(5), ..plan.tuning };
    let mut world = World::new(Plan { seed, tuning, retention: 400 * DAY, has_archive: true, ..plan }, trace)?;
    world.forger = Some(Forger::new(thief));
    Ok(world)
}

/// Causes moves and new configs, so that every kind of message is sent.
fn stir(world: &mut World, thief: Node) -> Result<()> {
    let hub = Node::Hub(world.rng.usize(0..2));
    let put = Action::PutQuery { number: world.rng.usize(0..4), seed: world.rng.u64(..) };
    let actions = [Action::Reset { node: thief }, Action::Kill { node: hub }, Action::Depose, put];
    let action = actions[world.rng.usize(0..actions.len())];
    world.act(action).and_then(|()| world.run_for(3000))?;
    world.act(Action::Start { node: hub }).and_then(|()| world.run_for(3000))
}

/// Takes the thief away, and demands that no harm lasts. A hub is replaced by an honest one.
fn recover(world: &mut World) -> Result<()> {
    let thief = world.forger().node;
    world.act(Action::Kill { node: thief })?;
    world.forger().lies = None;
    if thief == THIEF_HUB {
        world.act(Action::Start { node: thief })?;
    }
    world.run_for(20_000)?;
    let before = world.control.answers(world.now, None)?;
    // Sensors stop for the last look at a hostile depot's neighbours, so that every reading can be accounted for.
    world.feeding = thief == THIEF_HUB;
    let give_up_at = world.now + RECOVER_WITHIN;
    loop {
        world.run_for(5000)?;
        let answers = world.control.answers(world.now, None)?;
        let check = |depot| match thief {
            THIEF_HUB => check_working(depot, &before, &answers),
            _ if thief == Node::Depot(depot) => Ok(()),
            _ => check_untouched(world, depot, &answers),
        };
        match (0..4).try_for_each(check) {
            Ok(()) => break,
            Err(error) if world.now >= give_up_at => return Err(error),
            Err(_) => {}
        }
    }
    let size = world.control.state.snapshot().len();
    ensure!(size <= LARGEST_STATE, "the root has grown: to {size} bytes");
    world.control.recover(world.now)
}

fn check_untouched(world: &mut World, depot: usize, answers: &Answers) -> Result<()> {
    let (source, logged) = (&answers.sources[depot], world.sites[depot].disk().tip().readings());
    let is_whole = !source.stale && source.reset_at.is_none() && source.readings == logged;
    ensure!(is_whole, "another depot was harmed: it logged {logged}, and shows {source:?}");
    let rows = &answers.answers.iter().find(|answer| answer.query == TALLY).context("no tally")?.rows;
    let tally: f64 = rows.iter().filter(|row| row.group["depot"] == source.depot).filter_map(|row| row.value).sum();
    ensure!(tally == logged as f64, "another depot's row was changed: d{depot} logged {logged}, and shows {tally}");
    Ok(())
}

fn check_working(depot: usize, before: &Answers, answers: &Answers) -> Result<()> {
    let source = &answers.sources[depot];
    ensure!(!source.stale, "a depot is stuck: {source:?}");
    let counts = source.readings > before.sources[depot].readings;
    ensure!(counts, "a depot's readings no longer count: {source:?}");
    Ok(())
}

impl World {
    fn forger(&mut self) -> &mut Forger {
        self.forger.as_mut().expect("an attack has a forger")
    }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use rayon::prelude::*;

    use super::*;

    /// `HOSTILE_SEEDS=FIRST..END` runs others, and traces a single one.
    #[test]
    fn hostile_messages_cause_no_panic_no_growth_and_no_lasting_harm() {
        let std::ops::Range { start: first, end } = tiertrack_mutation::seed_range(400);
        let run = |seed| {
            let mut input = [0; 4001];
            Rng::with_seed(seed).fill(&mut input);
            let outcome = catch_unwind(|| attack(&input, end - first == 1)).unwrap_or(Err(anyhow::anyhow!("a panic")));
            outcome.map_err(|error| format!("seed {seed}: {error:#}"))
        };
        let outcomes: Vec<_> = (first..end).into_par_iter().map(run).collect();
        let failures: Vec<_> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err().cloned()).collect();
        assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
        let forged: u64 = outcomes.iter().flatten().sum();
        assert!(forged >= 3 * (end - first), "only {forged} messages were forged");
    }
}
