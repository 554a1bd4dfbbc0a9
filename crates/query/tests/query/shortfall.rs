//! What each kind of aggregate tends to as readings go missing.

use tiertrack_query::{Catalog, QueryText, Within};

use crate::{DEPOTS, SENSORS, exact, fleet};

#[test]
fn counts_and_arithmetic_on_them_have_a_value_without_readings_and_means_have_none() {
    for (aggregate, expected) in [
        ("count(*)", Some(0.0)),
        ("sum(value)", Some(0.0)),
        ("sum(elapsed)", Some(0.0)),
        ("count(DISTINCT sensor)", Some(0.0)),
        ("count(*) / 60", Some(0.0)),
        ("sum(value) - count(*)", Some(0.0)),
        ("count(*) / count(DISTINCT sensor)", Some(0.0)),
        ("20 - count(DISTINCT sensor)", Some(20.0)),
        ("abs(count(*) - 3600) / 2", Some(1800.0)),
        ("3600 / count(*)", Some(f64::INFINITY)),
        ("avg(value)", None),
        ("max(value) - min(value)", None),
        ("max(value) + count(*)", None),
        ("sum(value * elapsed) / sum(elapsed)", None),
        ("mkt(value)", None),
        ("percentile_disc(value, 0.5)", None),
    ] {
        let sql = format!("SELECT {aggregate} FROM readings WHERE value BETWEEN 0 AND 9");
        let queries = [("q".into(), QueryText { within: Within::Absolute(1.0), ..exact(&sql) })].into();
        let catalog = Catalog::found(&fleet(&DEPOTS, &SENSORS), &queries).unwrap();
        assert_eq!(catalog.value_without_readings(0), expected, "{aggregate}");
    }
}
