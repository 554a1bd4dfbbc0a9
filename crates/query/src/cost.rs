//! Roughly what a query would add to the traffic into the control room.
//!
//! Two things decide that. One is the query's shape, which the catalog knows: how many parts hubs would report, over how
//! many sensors each, and how much allowance each would get. The other is how much those sensors move, which only depots
//! know. So a model gives a cost from the shape, and the standing queries that are most like this one show by what factor the
//! model is out for such data. `journal/cost-of-a-query.md` says how close that comes.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;

use crate::aggregate::Aggregate;
use crate::kinetic::USUAL_BAND;
use crate::matcher::Matcher;
use crate::{Catalog, Fold, HubId, Millis, Problems, Query, QueryText, Rule, Scale};

/// How many standing queries are consulted. Each takes a pass over the fleet.
const PEERS: usize = 8;
/// A value that is sent now and then takes about this many bytes, and one that changes at random in every beat the greater.
const BYTES_PER_VALUE: f64 = 1.0;
const MOST_BYTES_PER_VALUE: f64 = 2.5;
/// A window's end sends its exact total, removes its interval, and starts the next.
const VALUES_PER_WINDOW: f64 = 3.0;
/// The model counts for as much as a peer that has half of its words in common with the query, and costs this much.
const PRIOR_BYTES_PER_S: f64 = 0.25;

/// In bytes a second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cost {
    pub likely: f64,
    /// If every value left its interval in every beat.
    pub most: f64,
    /// The bytes that it takes to fill in one past window.
    pub per_past_window: f64,
}

/// One hub's part of one cell.
#[derive(Default)]
struct Part {
    sensors: f64,
    depots: f64,
}

impl Catalog {
    /// `measured` is what each standing query has cost lately, by name, and is empty if that is not known yet.
    pub fn cost(
        &self,
        name: &str,
        text: &QueryText,
        beat: Millis,
        measured: &BTreeMap<String, f64>,
    ) -> Result<Cost, Problems> {
        let parts = Query::compile(name, text, &self.schema).map_err(|flaw| flaw.problems(name))?;
        let known = self.query(name).filter(|(_, old)| old.asks_the_same(&parts[0])).and(measured.get(name));
        let costs = parts.into_iter().map(|part| self.cost_of_part(part, text, beat, measured));
        let sum = costs.fold(Cost::default(), |a, b| Cost {
            likely: a.likely + b.likely,
            most: a.most + b.most,
            per_past_window: a.per_past_window + b.per_past_window,
        });
        Ok(known.map_or(sum, |&known| Cost { likely: known, most: sum.most.max(known), ..sum }))
    }

    fn cost_of_part(&self, mut query: Query, text: &QueryText, beat: Millis, measured: &BTreeMap<String, f64>) -> Cost {
        if matches!(query.aggregate, Aggregate::Ageing(band, _) if band != USUAL_BAND) {
            return Cost::default();
        }
        query.born = self.version + 1;
        let is_kin = |peer: &&Query| {
            !peer.is_compound()
                && (peer.rule.fold, peer.rule.every.is_some()) == (query.rule.fold, query.rule.every.is_some())
        };
        let kin = self.queries.values().filter(is_kin);
        let mut peers: Vec<_> =
            kin.filter_map(|peer| Some((likeness(text, &peer.text()), *measured.get(&peer.name)?, peer))).collect();
        peers.sort_by(|a, b| b.0.total_cmp(&a.0));
        peers.truncate(PEERS);

        let modelled = self.model([&query].into_iter().chain(peers.iter().map(|peer| peer.2)).collect(), beat);
        let (own, prior) = (modelled[0], weight(0.5) * PRIOR_BYTES_PER_S);
        let (mut actual, mut expected) = (prior, prior);
        for (&(likeness, measured, _), model) in peers.iter().zip(&modelled[1..]) {
            actual += weight(likeness) * measured;
            expected += weight(likeness) * model.likely;
        }
        Cost { likely: (own.likely * actual / expected).min(own.most), ..own }
    }

    fn model(&self, queries: Vec<&Query>, beat: Millis) -> Vec<Cost> {
        let mut matcher = Matcher::new(self, queries.iter().copied());
        let mut parts: Vec<HashMap<(u32, HubId), Part>> = queries.iter().map(|_| HashMap::default()).collect();
        for (id, depot) in (0..).zip(self.depots.iter()).filter(|it| it.1.retired_at.is_none()) {
            let mut of_query = parts.iter_mut();
            matcher.scan(id, |classes, matches| {
                let parts = of_query.next().expect("the matcher has as many queries");
                for cell in matches.chunk_by(|a, b| a.group == b.group) {
                    let part = parts.entry((cell[0].group, depot.home)).or_default();
                    part.sensors += cell.iter().flat_map(|found| classes.members(found.class)).count() as f64;
                    part.depots += 1.0;
                }
            });
        }
        queries.iter().zip(&parts).map(|(query, parts)| cost_of(query, parts, beat)).collect()
    }
}

fn cost_of(query: &Query, parts: &HashMap<(u32, HubId), Part>, beat: Millis) -> Cost {
    let (Rule { fold, scale, every }, allowance) = (query.rule, query.allowance as f64);
    let mut hubs: HashMap<u32, f64> = HashMap::default();
    parts.keys().for_each(|&(cell, _)| *hubs.entry(cell).or_default() += 1.0);
    let ((moves_per_s, step), beats_per_s) = (typical_motion(query.rule), 1000.0 / beat as f64);
    let of_windows = every.map_or(0.0, |every| VALUES_PER_WINDOW * 1000.0 / every.length() as f64);

    let mut cost = Cost::default();
    for (&(cell, _), part) in parts {
        let width = match scale {
            Scale::Flat if fold.is_extreme() => allowance,
            Scale::Flat => allowance / hubs[&cell],
            Scale::PerReading => allowance * part.sensors,
            // A reading is taken to be some fifty steps in size.
            Scale::Relative => allowance / 1e6 * 50.0 * step * if fold.is_extreme() { 1.0 } else { part.sensors },
        };
        // Maxima over `latest` go up depot by depot, but only the leaders' move freely.
        let values = if fold.is_extreme() && every.is_none() { part.depots } else { 1.0 };
        let movers = if fold.is_extreme() { values.sqrt() } else { part.sensors };
        // A random walk needs the square of a distance to cover it.
        let exits = moves_per_s * movers / (1.0 + width / 2.0 / step).powi(2);
        cost.likely += BYTES_PER_VALUE * (exits.min(values * beats_per_s) + of_windows);
        cost.per_past_window += MOST_BYTES_PER_VALUE;
        cost.most += MOST_BYTES_PER_VALUE * (values * beats_per_s + of_windows);
    }
    cost
}

/// How often one sensor of a cold chain moves such an aggregate, each second, and by how many of the span's units.
fn typical_motion(rule: Rule) -> (f64, f64) {
    match rule.fold {
        Fold::Count => (0.0007, 1.0),
        Fold::Sum => (0.02, 2000.0),
        Fold::Mean => (0.3, 100.0),
        Fold::Max | Fold::Min if rule.every.is_some() => (0.1, 100.0),
        Fold::Max | Fold::Min => (0.3, 100.0),
    }
}

/// The share of their words that two queries have in common. Those on the same sensors and limits have many.
fn likeness(a: &QueryText, b: &QueryText) -> f64 {
    let words = |text: &QueryText| -> BTreeSet<String> {
        let words = text.sql.split(|it: char| it.is_whitespace() || ",()".contains(it));
        words.filter(|word| !word.is_empty()).map(str::to_lowercase).collect()
    };
    let (a, b) = (words(a), words(b));
    a.intersection(&b).count() as f64 / a.union(&b).count().max(1) as f64
}

/// All queries share a few words, so only a near twin counts for much.
fn weight(likeness: f64) -> f64 {
    likeness.powi(8)
}
