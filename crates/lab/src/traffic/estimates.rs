//! How close the cost that an author is shown comes to what the root then measures.

use std::collections::BTreeMap;

use tiertrack_query::Millis;
use tiertrack_root::State;

/// Two costs below this, in bytes a second, are both as good as nothing.
const NEGLIGIBLE: f64 = 1.0;

/// Estimates each standing query's cost as if it were new, with and without the others to go by.
pub fn table(state: &State, beat: Millis) -> String {
    let (catalog, measured) = (state.catalog(), state.status().query_bytes_per_s);
    let mut table = "| estimated from | within 2x | within 4x | above `most` | sum over the true sum |\n".to_owned();
    table += "|---|---|---|---|---|\n";
    for (source, known) in [("the model alone", BTreeMap::new()), ("the other queries too", measured.clone())] {
        let costs = catalog.queries.values().map(|query| {
            let mut others = known.clone();
            others.remove(&query.name);
            let cost = catalog.cost(&query.name, &query.text(), beat, &others).expect("it has compiled before");
            (cost, measured[&query.name])
        });
        let costs: Vec<_> = costs.collect();
        let within = |factor: f64| {
            let ratios = costs.iter().map(|(cost, truth)| cost.likely.max(NEGLIGIBLE) / truth.max(NEGLIGIBLE));
            100 * ratios.filter(|ratio| (1.0 / factor..=factor).contains(ratio)).count() / costs.len()
        };
        let above = costs.iter().filter(|(cost, truth)| *truth > cost.most).count();
        let sum = costs.iter().map(|(cost, _)| cost.likely).sum::<f64>() / measured.values().sum::<f64>();
        table += &format!("| {source} | {}% | {}% | {above} | {sum:.2} |\n", within(2.0), within(4.0));
    }
    table
}
