//! What each kind of aggregate tends to as readings go missing, and as more come.

use tiertrack_query::{Catalog, Drift, QueryText, Within};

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

#[test]
fn a_null_row_may_be_well_only_if_some_condition_picks_among_its_readings() {
    for (select, expected) in [
        ("max(value) FROM latest WHERE value > 8", true),
        ("max(CASE WHEN value > 8 THEN value END) FROM latest", true),
        ("avg(CASE WHEN value <= 8 THEN NULL ELSE value END - 8) FROM readings", true),
        ("max(CASE WHEN value > 8 THEN value WHEN kind = 'door' THEN 0 END) FROM latest", true),
        ("min(value) - max(CASE WHEN value > 8 THEN value END) FROM latest", true),
        ("mkt(CASE WHEN value > 8 THEN value END) FROM readings", true),
        ("sum(value * (value > 8)) / sum(value > 8) FROM readings", true),
        ("count(*) / count(CASE WHEN value > 8 THEN 1 END) FROM readings", true),
        ("max(CASE WHEN value > 8 THEN 1 WHEN value < 2 THEN 0 END) FROM latest", true),
        ("count(*) / sum(value) FROM latest", true),
        ("count(*) / (max(value) - min(value)) FROM readings", true),
        ("max(value / (value > 8)) FROM latest", true),
        ("avg((CASE WHEN value > 8 THEN value END) > 10) FROM latest", true),
        ("max((CASE WHEN value > 8 THEN value END) > 10) FROM latest", true),
        ("max(CASE WHEN value > 8 THEN 1 WHEN value <= 8 THEN 0 END) FROM latest", false),
        ("sum(value * elapsed) / sum(elapsed) FROM readings", false),
        ("max((value - previous) / elapsed) FROM readings", false),
        ("max(value) FROM latest WHERE kind = 'temperature'", false),
        ("max(value * 1.8 + 32) FROM readings", false),
        ("max(value > 8) FROM readings", false),
        ("avg(value > 8) FROM readings", false),
        ("max(CASE WHEN value > 8 THEN value ELSE 0 END) FROM readings", false),
        ("max(CASE WHEN kind = 'temperature' THEN value END) FROM latest", false),
        ("sum(value > 8) / count(*) FROM readings", false),
        ("sum(value) / count(value) FROM readings", false),
        ("max(value) + sum(CASE WHEN value > 8 THEN 1 END) FROM readings", false),
        ("max(value) AS a, max(CASE WHEN value > 8 THEN value END) AS b FROM latest", false),
    ] {
        assert_eq!(catalog_of(select).may_match_none(0), expected, "{select}");
    }
}

fn catalog_of(select: &str) -> Catalog {
    let text = QueryText { within: Within::Absolute(1.0), ..exact(&format!("SELECT {select}")) };
    Catalog::found(&fleet(&DEPOTS, &SENSORS), &[("q".into(), text)].into()).unwrap()
}

#[test]
fn a_row_is_known_to_move_only_one_way_whatever_arithmetic_is_done_on_it() {
    for (select, expected) in [
        ("count(*) FROM readings", Drift::UP),
        ("count(DISTINCT sensor) FROM readings", Drift::UP),
        ("sum(elapsed) / 60 FROM readings", Drift::UP),
        ("sum(elapsed * (value > 8)) FROM readings", Drift::UP),
        ("sum((value - 8) * elapsed / 60) FROM readings WHERE value > 8", Drift::UP),
        ("sum(CASE WHEN value >= 8 THEN value - 8 ELSE 0 END) FROM readings", Drift::UP),
        ("sum(CASE WHEN value > 8 THEN elapsed END) FROM readings", Drift::UP),
        ("sum(abs(value - previous)) FROM readings", Drift::UP),
        ("sum(value) FROM readings WHERE value >= 0", Drift::UP),
        ("max(value) - min(value) FROM readings", Drift::UP),
        ("max(value) * 1.8 + 32 AS hot, avg(value) AS mean FROM readings", Drift::UP),
        ("min(value) FROM readings", Drift::DOWN),
        ("20 - count(DISTINCT sensor) FROM readings", Drift::DOWN),
        ("-2 * count(*) FROM readings", Drift::DOWN),
        ("sum(value * elapsed) FROM readings WHERE value < 0", Drift::DOWN),
        ("sum(value) FROM readings", Drift::EITHER_WAY),
        ("sum(value - 8) FROM readings WHERE value > 7", Drift::EITHER_WAY),
        ("sum(CASE WHEN value > 8 THEN 0 ELSE value END) FROM readings", Drift::EITHER_WAY),
        ("sum(1 / value) FROM readings WHERE value BETWEEN -1 AND 1", Drift::EITHER_WAY),
        ("max(value) + min(value) FROM readings", Drift::EITHER_WAY),
        ("sum(value > 8) / count(*) FROM readings", Drift::EITHER_WAY),
        ("60 / count(*) FROM readings", Drift::EITHER_WAY),
        ("avg(value > 8) FROM readings", Drift::EITHER_WAY),
        ("mkt(value) FROM readings WHERE value BETWEEN 0 AND 9", Drift::EITHER_WAY),
        ("percentile_disc(value, 0.5) FROM readings WHERE value BETWEEN 0 AND 9", Drift::EITHER_WAY),
    ] {
        assert_eq!(catalog_of(select).drift(0), expected, "{select}");
    }
}

#[test]
fn only_the_first_aggregate_and_the_where_decide_whether_a_row_reads_previous() {
    for (select, expected) in [
        ("sum(elapsed) FROM readings", true),
        ("count(*) + sum(elapsed * (value > 8)) FROM readings", true),
        ("avg(previous > 8) FROM readings", true),
        ("count(*) FROM readings WHERE value = 1 AND previous = 0", true),
        ("max(value) FROM readings WHERE elapsed <= 120", true),
        ("max(value) AS hot, sum(elapsed) AS time FROM readings WHERE value > 8", false),
    ] {
        assert_eq!(catalog_of(select).reads_previous(0), expected, "{select}");
    }
}
