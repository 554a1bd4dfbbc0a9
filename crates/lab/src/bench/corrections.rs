//! `chaos --variant corrections`: gives sensors a mix of periods, and relabels and moves some while the faults go on.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::plan::{Dice, Plan};
use super::schedule::{self, Target};
use tiertrack_check::Ms;
use tiertrack_check::corrections::{self, Correction};
use tiertrack_check::fleet::Fleet;

const EVERY: Ms = 12_000;
/// One sensor in four has a period, and one in six an `uploads_every`.
const PERIODS: [&str; 12] = ["2s,", "5s,15s", "20s,", ",8s", ",", ",", ",", ",", ",", ",", ",", ","];
/// A step takes up to this many of the depots that are in trouble then, and as many others.
const DEPOTS: usize = 3;

/// Adds the periods and the corrections to a fleet folder.
pub fn write(dir: &Path, plan: &Plan) -> Result<()> {
    let (path, mut rng) = (dir.join("sensors.csv"), plan.dice(Dice::Corrections, 0));
    let text = std::fs::read_to_string(&path)?;
    let periods = std::iter::once("period,uploads_every")
        .chain(std::iter::repeat_with(|| PERIODS[rng.random_range(0..PERIODS.len())]));
    std::fs::write(
        &path,
        String::from_iter(text.lines().zip(periods).map(|(row, period)| format!("{row},{period}\n"))),
    )?;

    let fleet = Fleet::load(dir)?;
    let (faults, mut used, mut steps) = (schedule::draw(&fleet, plan), HashSet::new(), Vec::new());
    for at in (EVERY..plan.restore_at()).step_by(EVERY as usize) {
        let is_out = |depot| faults.iter().any(|it| it.target == Target::Depot(depot) && it.during.contains(&at));
        let mut all = Vec::from_iter(0..fleet.depots.len());
        all.shuffle(&mut rng);
        let mut swaps = Vec::new();
        for depot in
            all.iter().copied().filter(|&depot| is_out(depot)).take(DEPOTS).chain(all.iter().copied().take(DEPOTS))
        {
            for other in [depot, all[rng.random_range(0..all.len())]] {
                let sides = fleet.depots[depot]
                    .sensors
                    .iter()
                    .flat_map(|&a| fleet.depots[other].sensors.iter().map(move |&b| [a, b]));
                let fits = |&[a, b]: &[usize; 2]| {
                    ["kind", "period", "uploads_every"]
                        .iter()
                        .all(|column| fleet.label(a, column) == fleet.label(b, column))
                        && fleet.sensors[a].labels[1..] != fleet.sensors[b].labels[1..]
                        && !used.contains(&a)
                        && !used.contains(&b)
                };
                if let Some(&pair) = Vec::from_iter(sides.filter(fits)).choose(&mut rng) {
                    used.extend(pair);
                    swaps.push(pair.map(|id| fleet.sensors[id].name().to_owned()));
                }
            }
        }
        steps.extend((!swaps.is_empty()).then_some(Correction { at, swaps }));
    }
    ensure!(!steps.is_empty(), "no sensors could be swapped");
    Ok(std::fs::write(dir.join(corrections::FILE), serde_json::to_string(&steps)?)?)
}

/// Makes one correction to the fleet as the API takes it.
pub fn make(fleet: &mut tiertrack_query::Fleet, correction: &Correction) {
    for sensor in &mut fleet.sensors {
        let partner =
            |[a, b]: &[String; 2]| [(a, b), (b, a)].into_iter().find(|it| *it.0 == sensor.name).map(|it| it.1.clone());
        if let Some(name) = correction.swaps.iter().find_map(partner) {
            sensor.name = name;
        }
    }
}
