//! Attacks with made-up messages of every kind, while disks are lost, roots restored, depots retired and backlogs sent.

use std::panic::catch_unwind;

use rayon::prelude::*;
use tiertrack_mutation::mutate;
use tiertrack_protocol::Cursor;
use tiertrack_protocol::message::{DepotToHub, HubToDepot, HubToRoot};
use tiertrack_protocol::wire::Message;

use super::forger::Lies;
use super::invention::Inventor;
use super::*;

/// Of so many honest messages, one is changed and one is followed by a made-up one.
struct Inventions {
    inventor: Inventor,
    choices: Choices,
    up: usize,
    down: usize,
}

impl Inventions {
    fn is_due(&mut self, odds: usize) -> bool {
        odds > 0 && self.inventor.rng.usize(..odds) == 0
    }

    fn follow<M: Message>(&mut self, odds: usize, message: &M) -> Option<M> {
        self.inventor.learn(message);
        self.is_due(odds).then(|| self.inventor.invent())?
    }

    fn mutate<M: Message>(&mut self, message: &mut M) {
        mutate(message, &mut self.choices).into_iter().for_each(|hostile| *message = hostile);
    }

    fn graft_on(&mut self, cursor: &mut Cursor) {
        self.inventor.graft(&mut cursor.log);
    }
}

impl Lies for Inventions {
    fn to_hub(&mut self, message: &mut DepotToHub) {
        let (is_due, is_rare_due) = (self.is_due(self.up), self.is_due(self.up.min(2)));
        match message {
            DepotToHub::Report(report) if is_due => {
                self.inventor.graft(&mut report.behind);
                self.graft_on(&mut report.cursor);
            }
            DepotToHub::Piece { .. }
            | DepotToHub::ForArchive(_)
            | DepotToHub::Fetch(_)
            | DepotToHub::Totals(_)
            | DepotToHub::Legend(_)
                if is_rare_due =>
            {
                self.mutate(message)
            }
            _ => {}
        }
    }

    fn to_root(&mut self, message: &mut HubToRoot) {
        let (is_due, is_rare_due) = (self.is_due(self.up), self.is_due(self.up.min(2)));
        match message {
            HubToRoot::Report(report) if !report.excursions.is_empty() && is_rare_due => self.mutate(message),
            HubToRoot::Report(report) if is_due => {
                for member in &mut report.members {
                    self.graft_on(&mut member.cursor);
                }
            }
            HubToRoot::Drained { .. } | HubToRoot::Held(_) if is_rare_due => self.mutate(message),
            _ => {}
        }
    }

    fn to_depot(&mut self, message: &mut HubToDepot) {
        let is_rare_due = self.is_due(self.down.min(2));
        match message {
            HubToDepot::Welcome(welcome) if is_rare_due => {
                self.inventor.graft(&mut welcome.received);
                self.inventor.graft(&mut welcome.is_staging);
                self.inventor.graft(&mut welcome.restore_id);
                self.graft_on(&mut welcome.cursor);
            }
            HubToDepot::Drain { .. } | HubToDepot::Fetched { .. } | HubToDepot::Taken(_) | HubToDepot::Amend(_)
                if is_rare_due =>
            {
                self.mutate(message)
            }
            _ => {}
        }
    }

    fn after_to_hub(&mut self, message: &DepotToHub) -> Option<DepotToHub> {
        self.follow(self.up, message)
    }

    fn after_to_root(&mut self, message: &HubToRoot) -> Option<HubToRoot> {
        self.follow(self.up, message)
    }

    fn after_to_depot(&mut self, message: &HubToDepot) -> Option<HubToDepot> {
        self.follow(self.down, message)
    }
}

/// Nothing is done to the second hub or its depots, and a thief's hub has no more than idle links from those.
fn stir_near(world: &mut World, thief: Node, may_restore: bool) -> Result<()> {
    let (depot, seed) = (if thief == THIEF_DEPOT { 0 } else { world.rng.usize(0..2) }, world.rng.u64(..));
    let node = Node::Depot(depot);
    let steps = match world.rng.usize(0..if may_restore { 10 } else { 8 }) {
        0 => vec![Action::Kill { node: thief }, Action::Start { node: thief }],
        1 => vec![Action::Wipe { depot }, Action::Start { node }],
        2 => vec![Action::Backup { depot }, Action::Depose, Action::Restore { depot }, Action::Start { node }],
        3 => vec![Action::AddSensor { depot }, Action::UploadHistory { depot, minutes: 600 }],
        4 if thief == THIEF_DEPOT => vec![Action::Reset { node: thief }],
        4 => vec![Action::Retire { node: Node::Depot(1) }, Action::Heal, Action::BringBack { node: Node::Depot(1) }],
        5 => vec![Action::Displace { depot }, Action::Heal],
        6 => vec![Action::PutRule { number: 0, seed }],
        7 => vec![Action::PutQuery { number: 0, seed }],
        _ => vec![Action::BackupRoots, Action::Relabel { depot, sensor: 0 }, Action::RestoreRoots],
    };
    steps.into_iter().try_for_each(|action| world.act(action).and_then(|()| world.run_for(3000)))
}

fn attack(seed: u64, trace: bool) -> Result<u64> {
    let mut input = [0; 1001];
    Rng::with_seed(seed).fill(&mut input);
    let mut choices = Choices::new(&input);
    let (thief, up, down) = choices.of(&[(THIEF_DEPOT, 1, 0), (THIEF_HUB, 1, 0), (THIEF_HUB, 0, 1), (THIEF_HUB, 1, 1)]);
    let (odds, may_restore) = (choices.of(&[1, 3, 8]), choices.below(2) == 0);
    let mut world = network(thief, seed, trace)?;
    world.run_for(15_000)?;
    let lies = Inventions { inventor: Inventor::new(seed), choices, up: up * odds, down: down * odds };
    world.forger().lies = Some(Box::new(lies));
    (0..8).try_for_each(|_| stir_near(&mut world, thief, may_restore))?;
    world.act(Action::BringBack { node: Node::Depot(1) })?;
    world.run_for(10_000)?;
    recover(&mut world)?;
    if thief == THIEF_HUB {
        // What the roots were told must not keep a depot from starting afresh.
        world.act(Action::Wipe { depot: 0 }).and_then(|()| world.act(Action::Start { node: Node::Depot(0) }))?;
        recover(&mut world)?;
    }
    if thief == THIEF_HUB && !may_restore && down == 0 {
        world.feeding = false;
        world.run_for(20_000)?;
        let answers = world.control.answers(world.now, None)?;
        (2..4).try_for_each(|depot| check_untouched(&mut world, depot, &answers))?;
    }
    Ok(world.forger().forged)
}

/// `HOSTILE_SEEDS=FIRST..END` runs others, and traces a single one.
#[test]
fn made_up_messages_of_every_kind_cause_no_panic_no_growth_and_no_lasting_harm() {
    let std::ops::Range { start: first, end } = tiertrack_mutation::seed_range(200);
    let run = |seed| {
        let outcome = catch_unwind(|| attack(seed, end - first == 1)).unwrap_or(Err(anyhow::anyhow!("a panic")));
        outcome.map_err(|error| format!("seed {seed}: {error:#}"))
    };
    let outcomes: Vec<_> = (first..end).into_par_iter().map(run).collect();
    let failures: Vec<_> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err().cloned()).collect();
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
    let forged: u64 = outcomes.iter().flatten().sum();
    assert!(forged >= 10 * (end - first), "only {forged} messages were forged");
}
