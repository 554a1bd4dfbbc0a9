//! Whatever is not supported is refused by name.

use tiertrack_query::{AlarmText, Catalog, QueryText, Within};

use crate::{DEPOTS, SENSORS, exact, fleet};

#[track_caller]
fn assert_refused(text: QueryText, reason: &str) {
    let outcome = Catalog::found(&fleet(&DEPOTS, &SENSORS), &[("q".into(), text.clone())].into());
    let problems = outcome.err().unwrap_or_else(|| panic!("accepted {text:?}")).to_string();
    assert!(problems.contains(reason), "{problems:.300} does not say {reason}");
}

#[test]
fn unsupported_sql() {
    let whole = [
        ("", "this has 0"),
        ("SELEC 1", "does not parse"),
        ("DELETE FROM latest", "DELETE is not"),
        ("WITH x AS (SELECT 1) SELECT count(*) FROM latest", "WITH is not"),
        ("SELECT DISTINCT count(*) FROM latest", "DISTINCT is not"),
        ("SELECT TOP 3 count(*) FROM latest", "`TOP 3"),
        ("SELECT count(*) INTO x FROM latest", "`INTO x"),
        ("SELECT count(*)", "no FROM"),
        ("SELECT count(*) FROM sensors", "no table `sensors`"),
        ("SELECT count(*) FROM (SELECT * FROM latest)", "subquery"),
        ("SELECT count(*) FROM latest(1)", "`FROM latest(1)`"),
        ("SELECT * FROM latest", "`SELECT *`"),
        ("SELECT region FROM latest GROUP BY region", "this has 0"),
        ("SELECT min(value), max(value) FROM latest", "needs an alias"),
        ("SELECT min(value) a, max(value) A FROM latest", "the same alias"),
        ("SELECT sensor, max(value) FROM latest", "`sensor` is selected but not grouped"),
        ("SELECT count(DISTINCT value) FROM latest", "`count(DISTINCT value)`"),
        ("SELECT sum(DISTINCT value) FROM latest", "`sum(DISTINCT value)`"),
        ("SELECT sum(max(value)) FROM latest", "`max(value)`"),
        ("SELECT sum(value % 2) FROM latest", "`value % 2`"),
        ("SELECT max(value, 0) FROM latest", "`max(value, 0)`"),
        ("SELECT total(value) FROM latest", "`total(value)`"),
        ("SELECT sum(value) * value FROM latest", "selecting `value`"),
        ("SELECT count(*) FILTER (WHERE value > 1) FROM latest", "FILTER"),
        ("SELECT count(*) OVER () FROM latest", "OVER"),
    ];
    for (sql, reason) in whole {
        assert_refused(exact(sql), reason);
    }
    let endings = [
        ("; SELECT 1", "this has 2"),
        ("UNION SELECT 1", "UNION is not"),
        ("JOIN latest b", "JOIN is not"),
        (", latest b", "JOIN is not"),
        ("GROUP BY region HAVING count(*) > 1", "HAVING is not"),
        ("ORDER BY 1", "ORDER BY is not"),
        ("LIMIT 1", "LIMIT is not"),
        ("WINDOW w AS ()", "`WINDOW w"),
        ("GROUP BY value", "`GROUP BY value`"),
        ("GROUP BY 1", "`GROUP BY 1`"),
        ("GROUP BY ALL", "`GROUP BY ALL`"),
        ("GROUP BY hub", "no column `hub`"),
        ("WHERE other.kind = 'door'", "`other.kind`"),
        ("WHERE kind = \"door\"", "single quotes"),
        ("WHERE kind LIKE 'd%'", "LIKE"),
        ("WHERE kind = 'DOOR' COLLATE NOCASE", "COLLATE"),
        ("WHERE kind = 1e20", "single quotes"),
        ("WHERE value", "`value` is not"),
        ("WHERE value - previous", "`value - previous` is not"),
        ("GROUP BY local_hour", "`GROUP BY local_hour`"),
        ("WHERE value > ?", "`?` is not"),
        ("WHERE round(value) > 1", "`round(value)`"),
        ("WHERE +kind = 1", "`+kind`"),
        ("WHERE 1 IN (kind)", "`1 IN (kind)`"),
        ("WHERE kind IN (SELECT 1)", "IN (SELECT 1)"),
    ];
    for (ending, reason) in endings {
        assert_refused(exact(&format!("SELECT count(*) FROM latest {ending}")), reason);
    }
}

#[test]
fn a_refusal_names_the_nearest_thing_that_works() {
    let ranked = |ending: &str| format!("SELECT sensor, max(value) FROM latest GROUP BY sensor {ending}");
    let counted = |ending: &str| format!("SELECT count(*) FROM latest {ending}");
    let selected = |call: &str| format!("SELECT {call} FROM latest");
    let cases = [
        ("SELECT sensor, value FROM latest ORDER BY value DESC LIMIT 10".into(), "ORDER BY max(value) DESC LIMIT 10"),
        ("SELECT depot, count(*) FROM readings GROUP BY depot ORDER BY 2 LIMIT 3".into(), "tiertrack ask"),
        (ranked("ORDER BY sensor LIMIT 3"), "order by the selected aggregate"),
        (ranked("ORDER BY min(value) LIMIT 3"), "order by the selected aggregate"),
        (ranked("ORDER BY 2, 1 LIMIT 3"), "order by the selected aggregate"),
        (ranked("ORDER BY 2 NULLS FIRST LIMIT 3"), "order by the selected aggregate"),
        (ranked("ORDER BY 2 LIMIT 0"), "from 1 to 100"),
        (ranked("ORDER BY 2 LIMIT 101"), "from 1 to 100"),
        (ranked("ORDER BY 2 LIMIT 3 OFFSET 1"), "no OFFSET"),
        (ranked("ORDER BY 2 LIMIT 1, 3"), "no OFFSET"),
        (ranked("HAVING max(value) > 8"), "set an `alarm`"),
        (selected("median(value)"), "percentile_disc(value, 0.5)"),
        (selected("percentile_cont(value, 0.5)"), "percentile_disc(value, P)"),
        (selected("percentile_disc(value, 95)"), "is 0.95"),
        (selected("count(value > 8)"), "condition in WHERE"),
        (selected("sum(value) FILTER (WHERE value > 8)"), "CASE WHEN"),
        (selected("avg(value) OVER ()"), "set `over`"),
        (selected("min(value), max(value)"), "min(value) AS name"),
        (counted("WHERE value > (SELECT avg(value) FROM latest)"), "max(value) - avg(value)"),
        (counted("a JOIN latest b ON a.depot = b.depot"), "count(DISTINCT kind)"),
        (counted("WHERE kind = line"), "`kind = line` is not"),
        (counted("WHERE kind LIKE 'd%'"), "with IN"),
    ];
    for (sql, nearest) in cases {
        assert_refused(exact(&sql), nearest);
    }
}

#[test]
fn rankings_and_percentiles_need_the_right_bounds() {
    let percent = || Within::Text("1%".into());
    let ranking = || exact("SELECT depot, max(value) FROM latest GROUP BY depot ORDER BY 2 LIMIT 3");
    assert_refused(QueryText { within: percent(), ..ranking() }, "needs an absolute `within`");
    let alarm = Some(AlarmText { above: Some(1.0), below: None });
    assert_refused(QueryText { alarm, ..ranking() }, "takes no `alarm`");

    let median = |filter: &str, within| QueryText {
        within,
        ..exact(&format!("SELECT percentile_disc(value, 0.5) FROM latest WHERE {filter}"))
    };
    for within in [percent(), Within::Absolute(0.0)] {
        assert_refused(median("value BETWEEN 0 AND 9", within), "above zero");
    }
    for open in ["value > 0", "value BETWEEN 0 AND 9 OR kind = 'door'", "value NOT BETWEEN 0 AND 9"] {
        assert_refused(median(open, Within::Absolute(1.0)), "has no range");
    }
    assert_refused(median("value BETWEEN 0 AND 57.001", Within::Absolute(0.057)), "too wide");
    let widest = median("value BETWEEN 0 AND 57", Within::Absolute(0.057));
    Catalog::found(&fleet(&DEPOTS, &SENSORS), &[("q".into(), widest)].into()).unwrap();
}

#[test]
fn a_percentile_may_not_crowd_a_depot_with_buckets() {
    let found = |sensors: usize, table: &str| {
        let sensors: Vec<_> = (0..sensors).map(|number| format!("s{number} d1 temperature dairy")).collect();
        let sql =
            format!("SELECT percentile_disc(value, 0.5) FROM {table} WHERE value BETWEEN 0 AND 1000 GROUP BY sensor");
        let queries = [("q".into(), QueryText { within: Within::Absolute(1.0), ..exact(&sql) })].into();
        Catalog::found(&fleet(&DEPOTS.map(String::from), &sensors), &queries).map(drop)
    };
    assert!(found(20, "readings").is_ok() && found(5000, "latest").is_ok());
    assert!(found(21, "readings").unwrap_err().to_string().contains("10000 buckets at one depot"));
}

#[test]
fn a_sliding_row_covers_up_to_a_thousand_whole_windows() {
    let sliding = |table: &str, over: &str| QueryText {
        over: Some(over.into()),
        ..exact(&format!("SELECT count(*) FROM {table}"))
    };
    assert_refused(sliding("latest", "1m"), "takes no `over`");
    for over in ["0s", "25s", "10010s", "soon"] {
        assert_refused(sliding("readings", over), "a multiple of `every`");
    }
    Catalog::found(&fleet(&DEPOTS, &SENSORS), &[("q".into(), sliding("readings", "10000s"))].into()).unwrap();
}

#[test]
fn a_limit_that_is_no_number_is_a_warning() {
    let sensors = ["s1 d1 temperature 8", "s2 d1 door ", "s3 d2 temperature n/a", "s4 d2 temperature n/a"];
    let catalog = Catalog::found(&fleet(&DEPOTS, &sensors), &Default::default()).unwrap();
    let warnings = |sql: &str| catalog.warnings(&exact(sql));
    let expected = ["label `line` is 'n/a' for sensor `s3` and 1 more; that is no number, so it is above every value"];
    assert_eq!(warnings("SELECT count(*) FROM latest WHERE kind = 'temperature' AND value > line"), expected);
    assert_eq!(warnings("SELECT avg(value > line) FROM latest WHERE kind = 'temperature'"), expected);
    assert_eq!(warnings("SELECT count(*) FROM latest WHERE value > line").len(), 2);
    assert!(warnings("SELECT count(*) FROM latest WHERE sensor = 's1' AND value > line").is_empty());
}

#[test]
fn huge_sql() {
    let hostile = [
        ("1+".repeat(40_000), "bytes"),
        ("1+".repeat(30_000), "words"),
        ("1+".repeat(980), "not supported"),
        ("(".repeat(900), "does not parse"),
        ("NOT ".repeat(900), "does not parse"),
        ("value = 1 OR ".repeat(300), "over 200 times"),
    ];
    for (start, reason) in hostile {
        assert_refused(exact(&format!("SELECT count(*) FROM latest WHERE {start} value = 1")), reason);
    }
}

#[test]
fn bad_settings() {
    let (latest, readings) = (|| exact("SELECT count(*) FROM latest"), || exact("SELECT count(*) FROM readings"));
    assert_refused(QueryText { every: Some("1h".into()), ..latest() }, "takes no `every`");
    assert_refused(QueryText { every: None, ..readings() }, "needs `every`");
    for every in ["0s", "5s", "7m", "2d", "10", "soon"] {
        assert_refused(QueryText { every: Some(every.into()), ..readings() }, "divides a day");
    }
    assert_refused(QueryText { held_for: Some("1m".into()), ..readings() }, "takes no `for`");
    assert_refused(QueryText { held_for: Some("25h".into()), ..latest() }, "up to \"1d\"");
    let texts = ["2", "-1%", "inf%"].map(|text| Within::Text(text.into()));
    for within in texts.into_iter().chain([-1.0, f64::NAN].map(Within::Absolute)) {
        assert_refused(QueryText { within, ..latest() }, "`within` is not a bound");
    }
    assert_refused(QueryText { zone: Some("London".into()), ..readings() }, "no `zone` named");
    assert_refused(QueryText { every: Some("1mo".into()), over: Some("62d".into()), ..readings() }, "do not slide");
    assert_refused(QueryText { from: Some("last week".to_owned().into()), ..readings() }, "write it as 2027-01-04");
    let bare: QueryText = toml::from_str("sql = 'SELECT count(*) FROM latest'\nwithin = 0\nfrom = 2027-01-04").unwrap();
    let old = QueryText { from: bare.from.clone(), ..readings() };
    assert_refused(bare, "takes no `from`");
    let mut catalog = Catalog::found(&fleet(&DEPOTS, &SENSORS), &Default::default()).unwrap();
    for (now, reason) in [(1_800_000_000_000, "kept for 27 hours"), (1_700_000_000_000, "in the future")] {
        assert!(catalog.put_query("q", &old, now).unwrap_err().to_string().contains(reason));
    }
    let several = exact("SELECT min(value) AS least, max(value) AS most FROM latest");
    assert_refused(QueryText { within: "least=1".into(), ..several }, "each of least, most");
    assert_refused(QueryText { alarm: Some(AlarmText { above: None, below: None }), ..latest() }, "`alarm` needs");
}
