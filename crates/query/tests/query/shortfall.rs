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
        let text = QueryText { within: Within::Absolute(1.0), ..exact(&format!("SELECT {select}")) };
        let catalog = Catalog::found(&fleet(&DEPOTS, &SENSORS), &[("q".into(), text)].into()).unwrap();
        assert_eq!(catalog.may_match_none(0), expected, "{select}");
    }
}

#[test]
#[should_panic(expected = "its null is taken for missing readings")]
fn known_issue_a_null_from_a_case_of_one_and_zero_or_from_a_zero_sum_clears_no_alarm() {
    let aggregates = [
        "max(CASE WHEN value > 8 THEN 1 WHEN value < 2 THEN 0 END)",
        "count(*) / sum(value)",
        "max(value / (value > 8))",
        "avg((CASE WHEN value > 8 THEN value END) > 10)",
    ];
    let is_well = aggregates.map(|it| {
        let queries = [("q".into(), exact(&format!("SELECT {it} FROM latest")))].into();
        Catalog::found(&fleet(&DEPOTS, &SENSORS), &queries).unwrap().may_match_none(0)
    });
    assert!(is_well.contains(&true), "its null is taken for missing readings");
}
