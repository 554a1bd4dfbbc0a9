//! What a query is expected to cost.

use std::collections::BTreeMap;

use tiertrack_query::{Catalog, Cost, QueryText, Within};

use super::{DEPOTS, SENSORS, exact, fleet};

const WARM: &str = "SELECT count(*) FROM latest WHERE kind = 'temperature' AND value > 8";
const DOORS: &str = "SELECT count(*) FROM latest WHERE kind = 'door' AND value = 1";

fn cost(name: &str, text: &QueryText, measured: &[(&str, f64)]) -> Cost {
    let queries = [("warm", WARM), ("doors", DOORS)].map(|(name, sql)| (name.to_owned(), exact(sql)));
    let catalog = Catalog::found(&fleet(&DEPOTS, &SENSORS), &queries.into()).unwrap();
    let measured: BTreeMap<_, _> = measured.iter().map(|&(name, cost)| (name.to_owned(), cost)).collect();
    catalog.cost(name, text, 2000, &measured).unwrap()
}

#[test]
fn a_tighter_bound_or_a_shorter_window_costs_more() {
    let likely = |within, every: &str| {
        let (within, every) = (Within::Absolute(within), Some(every.to_owned()));
        cost("new", &QueryText { within, every, ..exact("SELECT avg(value) FROM readings") }, &[]).likely
    };
    assert!(likely(0.0, "1h") > likely(0.1, "1h") && likely(0.1, "1h") > likely(1.0, "1h"));
    assert!(likely(1.0, "10s") > likely(1.0, "1h"));
}

#[test]
fn a_query_that_matches_no_sensor_is_free() {
    assert_eq!(cost("new", &exact("SELECT count(*) FROM latest WHERE kind = 'none'"), &[]), Cost::default());
}

#[test]
fn it_follows_the_standing_query_that_is_most_like_it() {
    let warmer = exact(&WARM.replace('8', "9"));
    let [busy, quiet] = [[("warm", 2.0), ("doors", 0.0)], [("warm", 0.0), ("doors", 2.0)]];
    let (like_busy, like_quiet) = (cost("new", &warmer, &busy), cost("new", &warmer, &quiet));
    assert!(like_busy.likely > 3.0 * like_quiet.likely && like_busy.likely <= like_busy.most);
    assert_eq!(cost("warm", &exact(WARM), &busy).likely, 2.0, "saving it again changes nothing");
}
