//! A depot's stolen key plants saved totals at the hubs, with true checksums and signatures. The real depot then loses its disk, and is rebuilt from them.

use std::panic::catch_unwind;

use rayon::prelude::*;
use tiertrack_mutation::{garble, seed_range};
use tiertrack_protocol::authorship::sign_totals;
use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::signing::PretendKey;
use tiertrack_query::Base;
use tiertrack_records::fetch::{Totals, TotalsPart};

use super::forger::Lies;
use super::*;

/// Every time in the same way.
struct FalseTotals(Choices);

impl Lies for FalseTotals {
    fn to_hub(&mut self, message: &mut DepotToHub) {
        let DepotToHub::Totals(part) = message else { return };
        let Some((totals, mut base)) = part.clone().into_totals().zip(Base::from_bytes(&part.bytes)) else { return };
        base.totals = base.totals.map(|bytes| garble(&bytes, &mut self.0.clone()));
        let stolen = PretendKey::depot(&THIEF_DEPOT.name());
        *part = TotalsPart::whole(sign_totals(&stolen, Totals { bytes: base.to_bytes(), ..totals }));
    }
}

/// Returns how many totals were forged.
fn rebuild(choices: Choices) -> Result<u64> {
    let mut world = network(THIEF_DEPOT, 1, false)?;
    world.forger().lies = Some(Box::new(FalseTotals(choices)));
    world.act(Action::PutRule { number: 0, seed: 1 })?;
    // Now and then garbling changes nothing.
    while world.forger().forged == 0 && world.now < 3_600_000 {
        world.run_for(10_000)?;
    }
    world.forger().lies = None;
    for action in [Action::Heal, Action::Wipe { depot: 0 }, Action::Start { node: THIEF_DEPOT }] {
        world.act(action).and_then(|()| world.run_for(30_000))?;
    }
    recover(&mut world)?;
    Ok(world.forger().forged)
}

#[test]
fn false_totals_cause_no_panic_and_harm_no_other_depot() {
    let run = |seed| {
        let outcome = catch_unwind(|| rebuild(Choices::of_seed(seed))).unwrap_or(Err(anyhow::anyhow!("a panic")));
        outcome.with_context(|| format!("seed {seed}")).unwrap()
    };
    // These leave out the runs of a `for`, and give a total that would overflow.
    let seeds = Vec::from_iter(seed_range(30).chain([147, 1017]));
    assert!(seeds.into_par_iter().map(run).sum::<u64>() > 0);
}
