//! The faults of `cascade`: rounds of two or three failures, each of which comes while the last is being recovered from.

use std::ops::RangeInclusive;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::schedule::{Planned, Target};
use tiertrack_check::Ms;
use tiertrack_check::faults::Fault;
use tiertrack_check::fleet::Fleet;

/// The first round falls in the minute that has already paid for the network's start.
const FIRST_ROUND: Ms = 15_000;
const ROUND_EVERY: Ms = 60_000;
const ROUND_JITTER: Ms = 8000;
const GAP: RangeInclusive<Ms> = 500..=5000;
const DOWN_FOR: Ms = 25_000;
/// From a round's slot until its last fault is lifted, at most. It leaves 17 s of calm before the next.
const LONGEST_ROUND: Ms = ROUND_JITTER + 2 * *GAP.end() + DOWN_FOR;

#[derive(Clone, Copy, PartialEq)]
enum Victim {
    Hub,
    /// The hub to which the depots of the last failed hub are moving.
    Fallback,
    Leader,
    /// The depots of one region.
    Depots,
}

/// Every fault is lifted by `end`.
pub fn draw(fleet: &Fleet, end: Ms, rng: &mut impl Rng) -> Vec<Planned> {
    let slots = (FIRST_ROUND..=(end - LONGEST_ROUND).max(FIRST_ROUND)).step_by(ROUND_EVERY as usize);
    slots.flat_map(|slot| round(fleet, slot, end, rng)).collect()
}

/// One hub and a majority of the roots stay up, so every depot that is itself well keeps a path.
fn round(fleet: &Fleet, slot: Ms, end: Ms, rng: &mut impl Rng) -> Vec<Planned> {
    use Victim::*;
    let hubs = fleet.hubs.len();
    let (mut planned, mut victims, mut failed_hubs) = (Vec::new(), Vec::new(), Vec::<usize>::new());
    let mut from = slot + rng.random_range(0..ROUND_JITTER);
    for _ in 0..rng.random_range(2..=3) {
        let mut choices = vec![Hub, Hub, Hub, Fallback, Fallback, Fallback, Fallback, Leader, Leader, Depots];
        choices.retain(|victim| match victim {
            Hub => failed_hubs.len() + 1 < hubs,
            Fallback => (1..hubs - 1).contains(&failed_hubs.len()),
            Leader | Depots => !victims.contains(victim),
        });
        let Some(&victim) = choices.choose(rng) else { break };
        let targets = match victim {
            Hub | Fallback => {
                let first = if victim == Hub { rng.random_range(0..hubs) } else { failed_hubs[failed_hubs.len() - 1] };
                let hub = (first..).map(|hub| hub % hubs).find(|hub| !failed_hubs.contains(hub));
                failed_hubs.extend(hub);
                hub.map(Target::Hub).into_iter().collect()
            }
            Leader => vec![Target::Leader],
            Depots => fleet.region(rng.random_range(0..hubs)).map(Target::Depot).collect(),
        };
        let silent: &[Fault] = match victim {
            Hub | Fallback => &[Fault::Cut, Fault::Cut, Fault::Pause, Fault::CutFromRoots],
            Leader => &[Fault::Cut, Fault::Pause],
            Depots => &[Fault::Cut],
        };
        let fault = if rng.random_bool(0.5) { silent[rng.random_range(0..silent.len())] } else { Fault::Kill };
        let during = from..(from + DOWN_FOR).min(end);
        planned.extend(targets.into_iter().map(|target| Planned { target, fault, during: during.clone() }));
        victims.push(victim);
        from += rng.random_range(GAP);
    }
    planned
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn rounds_have_two_or_three_close_failures_of_which_half_are_silent() {
        let depots = "depot,hub\nd1,h1\nd2,h2\nd3,h3\n";
        let fleet = Fleet::parse(depots, "sensor,depot\n").unwrap();
        let planned = draw(&fleet, 1000 * ROUND_EVERY, &mut ChaCha8Rng::seed_from_u64(1));
        let rounds: Vec<_> = planned.chunk_by(|a, b| GAP.contains(&(b.during.start - a.during.start))).collect();
        assert!(rounds.len() == 1000 && planned[0].during.start < 30_000);
        for round in rounds {
            let count = |test: fn(&Target) -> bool| round.iter().filter(|it| test(&it.target)).count();
            assert!((2..=3).contains(&round.len()), "{round:?}");
            assert!(count(|it| matches!(it, Target::Hub(_))) < 3 && count(|it| *it == Target::Leader) < 2, "{round:?}");
        }
        let killed = planned.iter().filter(|it| it.fault == Fault::Kill).count();
        assert!((45..55).contains(&(100 * killed / planned.len())));
    }
}
