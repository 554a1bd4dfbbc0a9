//! The mix of standing queries, and their bounds. Published figures rest on these, so do not loosen them.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use rand::Rng;
use tiertrack_query::{AlarmText, Queries, QueryText, Within};

use super::{PRODUCT_LINES, QUERIES, UNITS, zipf};

/// Two in fifteen are means, and there are only 148 different such queries.
pub(super) const POSSIBLE: RangeInclusive<u64> = 10..=1_100;

#[derive(Clone, Copy, PartialEq)]
enum Family {
    Warm,
    Extreme,
    Mean,
    Pallets,
    OpenDoors,
    SecondsWarm,
    Openings,
    Peak,
}

/// How many of every 300 queries are of each family. The last three are windowed.
const MIX: [(Family, usize); 8] = [
    (Family::Warm, 110),
    (Family::Extreme, 60),
    (Family::Mean, 40),
    (Family::Pallets, 30),
    (Family::OpenDoors, 20),
    (Family::SecondsWarm, 20),
    (Family::Openings, 10),
    (Family::Peak, 10),
];

pub(super) fn draw(rng: &mut impl Rng, count: usize, exact: bool) -> Queries {
    let mix: Vec<_> = MIX.iter().flat_map(|&(family, share)| std::iter::repeat_n(family, share)).collect();
    let mut named = named().to_vec();
    let (mut queries, mut asked, mut windowed) = (Queries::new(), HashSet::new(), 0);
    for index in 0..count {
        let family = mix[index * QUERIES / count];
        let (name, sql, within) = match named.iter().position(|(of, ..)| *of == family) {
            Some(place) => {
                let (_, name, sql, within) = named.remove(place);
                (name.into(), sql.into(), within)
            }
            None => loop {
                let (name, sql, within) = random(rng, family);
                if !asked.contains(&sql) {
                    break (name, sql, within);
                }
            },
        };
        asked.insert(sql.clone());
        let every = matches!(family, Family::SecondsWarm | Family::Openings | Family::Peak).then(|| {
            windowed += 1;
            if windowed % 4 == 0 { "1m" } else { "1h" }.to_owned()
        });
        let within = if exact { Within::Absolute(0.0) } else { within };
        let alarm = alarm(&name);
        queries.insert(name, QueryText { sql, within, every, alarm, ..QueryText::default() });
    }
    queries
}

/// The three queries that every fleet has. Each is the first of its family.
fn named() -> [(Family, &'static str, &'static str, Within); 3] {
    [
        (
            Family::Warm,
            "warm_units",
            "SELECT region, count(*) FROM latest WHERE kind = 'temperature' AND value > 8 GROUP BY region",
            Within::Absolute(2.0),
        ),
        (
            Family::Extreme,
            "max_temperature",
            "SELECT product_line, max(value) FROM latest WHERE kind = 'temperature' GROUP BY product_line",
            Within::Absolute(0.5),
        ),
        (
            Family::Pallets,
            "pallets_in_transit",
            "SELECT sum(value) FROM latest WHERE kind = 'pallets'",
            Within::Text("0.5%".into()),
        ),
    ]
}

/// The named queries have limits, which a few rows reach. Only the root looks at them, so they cost no traffic.
fn alarm(query: &str) -> Option<AlarmText> {
    match query {
        "warm_units" => Some(AlarmText { above: Some(70.0), below: None }),
        "max_temperature" => Some(AlarmText { above: Some(20.0), below: None }),
        "pallets_in_transit" => Some(AlarmText { above: None, below: Some(10_000.0) }),
        _ => None,
    }
}

fn pick<T: Copy>(rng: &mut impl Rng, items: &[T]) -> T {
    items[rng.random_range(0..items.len())]
}

/// A query's name, SQL and bound. The name says all that the SQL does, so different queries have different names.
fn random(rng: &mut impl Rng, family: Family) -> (String, String, Within) {
    let by = pick(rng, &[Some("region"), Some("region"), Some("product_line"), Some("unit"), None]);
    let line = (by != Some("product_line") && rng.random_bool(0.7)).then(|| zipf(rng, &PRODUCT_LINES));
    let unit = (by != Some("unit") && rng.random_bool(0.4)).then(|| zipf(rng, &UNITS));
    let limit = match line {
        Some((_, set_point)) => set_point as i64 + pick(rng, &[2, 3, 4, 5]),
        None => pick(rng, &[8, 5, 10, -15]),
    };
    let few = pick(rng, if by == Some("region") { &[1.0, 2.0, 3.0] } else { &[5.0, 10.0, 25.0] });

    let (cold, warm) = ("kind = 'temperature'", format!("kind = 'temperature' AND value > {limit}"));
    let above = format!("above_{limit}").replace('-', "minus_");
    let (name, select, filter, within) = match family {
        Family::Warm => (format!("units_{above}"), "count(*) FROM latest", &*warm, Within::Absolute(few)),
        Family::Extreme => {
            let (max, min) = (("warmest", "max(value) FROM latest"), ("coldest", "min(value) FROM latest"));
            let (name, select) = pick(rng, &[max, max, min]);
            (name.into(), select, cold, Within::Absolute(pick(rng, &[0.3, 0.5, 1.0])))
        }
        Family::Mean => ("mean".into(), "avg(value) FROM latest", cold, Within::Absolute(pick(rng, &[0.1, 0.2]))),
        Family::Pallets => {
            let within = Within::Text(pick(rng, &["0.5%", "1%"]).into());
            ("pallets".into(), "sum(value) FROM latest", "kind = 'pallets'", within)
        }
        Family::OpenDoors => {
            ("open_doors".into(), "count(*) FROM latest", "kind = 'door' AND value = 1", Within::Absolute(few))
        }
        Family::SecondsWarm => {
            (format!("seconds_{above}"), "count(*) FROM readings", &*warm, Within::Absolute(few * 60.0))
        }
        Family::Openings => {
            let filter = "kind = 'door' AND value = 1 AND previous = 0";
            ("door_openings".into(), "count(*) FROM readings", filter, Within::Absolute(few * 5.0))
        }
        Family::Peak => ("peak".into(), "max(value) FROM readings", cold, Within::Absolute(0.5)),
    };

    let (mut name, mut sql) = (name, format!("{select} WHERE {filter}"));
    for (column, label) in [("product_line", line.map(|(line, _)| line)), ("unit", unit)] {
        if let Some(label) = label {
            name += &format!("_{label}");
            sql += &format!(" AND {column} = '{label}'");
        }
    }
    match by {
        Some(by) => (format!("{name}_by_{by}"), format!("SELECT {by}, {sql} GROUP BY {by}"), within),
        None => (name, format!("SELECT {sql}"), within),
    }
}
