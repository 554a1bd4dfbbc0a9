//! Random fleets, queries and logs, drawn from small sets so that boundaries are often hit.
//!
//! Where the contract's meaning has to be spelt out for SQLite, SQL is drawn as `⟨ours¦SQLite's⟩`.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{select, subsequence};
use tiertrack_query::{Fleet, Floor, Log, MAX_VALUE, MemoryLog, QueryText, Reading, SensorNo, Time, Within};

pub const DEPOTS: usize = 2;
pub const SENSORS_EACH: usize = 4;
/// Eight hours behind UTC.
const ZONE: &str = "Pacific/Pitcairn";

const LABELS: &[&str] = &["", "a", "A", "b", "é", "1", "10", "2", "1.5", "-3", "100.0", "it's", "\t8", "1e0"];
const VALUES: &[i64] =
    &[0, 0, 1_000, 1_000, 1, -1, 100, 300, 1_001, 1_500, -3_000, 8_000, 8_001, MAX_VALUE, -MAX_VALUE];
#[rustfmt::skip]
const CONSTANTS: &[&str] = &[
    "0", "1", "0", "1", "-0.0", "+1", "- 3", "-(3)", "002", "10", "1e2", "1.5", "1.50", ".1", "0.3", "8.", "8.0005", "1.001",
    "-0.0005", "0.001", "1000000000", "-1e9", "NULL", "TRUE", "''", "'a'", "'A'", "'b'", "'1'", "' 1.5 '", "'1e0'", "'1x'",
    "'inf'", "'.'", "'it''s'", "'s01'", "'d1'",
];
const TEXT_COLUMNS: &[&str] = &["sensor", "depot", "region", "kind", "line"];
const NUMBER_COLUMNS: &[&str] = &["value", "value", "previous"];
const COLUMNS: &[&str] = &[
    "value",
    "value",
    "VALUE",
    "previous",
    "t.previous",
    "sensor",
    "depot",
    "\"Region\"",
    "[kind]",
    "`line`",
    "(kind)",
];

pub fn fleet() -> impl Strategy<Value = Fleet> {
    (vec(select(LABELS), DEPOTS), vec((select(LABELS), select(&LABELS[..3])), DEPOTS * SENSORS_EACH)).prop_map(
        |(regions, labels)| {
            let depots: Vec<_> = regions.iter().enumerate().map(|(d, region)| format!("d{d} h {region}")).collect();
            let sensor = |(s, (kind, line))| format!("s{s:02} d{} {kind} {line}", s / SENSORS_EACH);
            crate::fleet(&depots, &labels.into_iter().enumerate().map(sensor).collect::<Vec<_>>())
        },
    )
}

/// Ours, and SQLite's.
fn both_ways(sql: &str) -> [String; 2] {
    [1, 2].map(|side| {
        sql.split(['⟨', '¦', '⟩'])
            .zip([0, 1, 2].iter().cycle())
            .filter(|it| [0, side].contains(it.1))
            .map(|it| it.0)
            .collect()
    })
}

/// "All are REAL, and a label that is no number is NULL there. Each reading's result is rounded to 0.001."
fn arithmetic() -> impl Strategy<Value = String> {
    #[rustfmt::skip]
    const OPERANDS: &[&str] = &[
        "value", "value", "previous", "elapsed", "local_hour", "local_weekday", "0.3", "2⟨¦.0⟩", "3⟨¦.0⟩", "0.0", "NULL",
        "⟨kind¦iif(kind = CAST(kind AS REAL), CAST(kind AS REAL), NULL)⟩",
    ];
    let operator = || select(&["+", "-", "*", "/"][..]);
    let operand = select(OPERANDS).prop_map(String::from).prop_recursive(2, 4, 2, move |inner| {
        prop_oneof![
            3 => (inner.clone(), operator(), inner.clone()).prop_map(|(a, op, b)| format!("({a} {op} {b})")),
            1 => (select(&["abs", "-"][..]), inner.clone()).prop_map(|(op, a)| format!("{op}({a})")),
            1 => (inner.clone(), inner).prop_map(|(a, b)| format!("CASE WHEN value > 1 THEN {a} WHEN line = 'a' THEN {b} END")),
            1 => Just("((previous < 1 OR line = 'A')⟨¦ * 1.0⟩)".to_owned()),
        ]
    });
    (operand.clone(), operator(), operand).prop_map(|(a, op, b)| format!("⟨¦round⟩({a} {op} {b}⟨¦, 3⟩)"))
}

fn condition() -> impl Strategy<Value = String> {
    let (column, constant, not) = (|| select(COLUMNS), || select(CONSTANTS), || select(&["", "NOT "][..]));
    let (number, label) = (|| select(NUMBER_COLUMNS), || select(&TEXT_COLUMNS[1..]));
    let operator = || select(&["=", "==", "<>", "!=", "<", "<=", ">", ">="][..]);
    let comparison = prop_oneof![
        4 => (column(), operator(), constant()).prop_map(|(a, op, b)| format!("{a} {op} {b}")),
        2 => (constant(), operator(), column()).prop_map(|(a, op, b)| format!("{a} {op} {b}")),
        2 => (column(), not(), vec(constant(), 0..4)).prop_map(|(a, not, list)| format!("{a} {not}IN ({})", list.join(", "))),
        2 => (column(), not(), constant(), constant()).prop_map(|(a, not, b, c)| format!("{a} {not}BETWEEN {b} AND {c}")),
        1 => (constant(), not(), column(), column()).prop_map(|(a, not, b, c)| format!("{a} {not}BETWEEN {b} AND {c}")),
        2 => (number(), operator(), label()).prop_map(|(a, op, b)| format!("{a} {op} {b}")),
        1 => (label(), operator(), number()).prop_map(|(a, op, b)| format!("{a} {op} {b}")),
        1 => (number(), not(), label(), label()).prop_map(|(a, not, b, c)| format!("{a} {not}BETWEEN {b} AND {c}")),
        2 => (arithmetic(), operator(), select(&["0", "1", "0.3", "8.0005", "value"][..])).prop_map(|(a, op, b)| format!("{a} {op} {b}")),
        1 => (number(), operator(), arithmetic()).prop_map(|(a, op, b)| format!("{a} {op} {b}")),
        1 => (arithmetic(), not()).prop_map(|(a, not)| format!("{a} IS {not}NULL")),
        2 => (select(&["elapsed", "local_hour", "local_weekday", "value"][..]), operator(), select(&["previous", "kind", "1", "'4'", "'a'"][..]))
            .prop_map(|(a, op, b)| format!("{a} {op} {b}")),
        1 => (column(), not()).prop_map(|(a, not)| format!("{a} IS {not}NULL")),
    ];
    comparison.prop_recursive(3, 8, 2, |inner| {
        prop_oneof![
            3 => (inner.clone(), select(&["AND", "or"][..]), inner.clone()).prop_map(|(a, op, b)| format!("{a} {op} {b}")),
            1 => inner.clone().prop_map(|a| format!("NOT {a}")),
            1 => inner.clone().prop_map(|a| format!("NOT ({a})")),
            1 => inner.prop_map(|a| format!("({a})")),
        ]
    })
}

#[derive(Clone, Debug)]
pub struct Asked {
    /// Selects the aggregate, then the group, and then any other aggregate.
    pub text: QueryText,
    /// The same for SQLite, without `ORDER BY` and `LIMIT`.
    pub unranked: String,
    pub filter: String,
    pub held_for: Option<Time>,
    /// How far the answer may be from the truth, even though it is made from exact cells.
    pub bound: f64,
}

/// Arithmetic in an aggregate or on some, a mean kinetic temperature, or a count of distinct texts.
fn figure() -> impl Strategy<Value = String> {
    const HELD: &str = "1125899906842.624";
    let of_arithmetic = (select(&["avg", "min", "max", "count", "⟨sum¦total⟩"][..]), arithmetic());
    let of_several = [
        "max(value) - min(value)",
        "⟨sum¦total⟩(value) / ⟨sum¦total⟩(elapsed)",
        "abs(avg(previous)) * -2 + count(*) / 2⟨¦.0⟩",
        "⟨mkt(value)¦-10000 / ln(avg(iif(value > -273.15, exp(-10000 / (value + 273.15)), NULL))) - 273.15⟩",
    ];
    prop_oneof![
        2 => of_arithmetic.prop_map(|(name, of)| format!("{name}(⟨¦max(-{HELD}, min({HELD}, ⟩{of}⟨¦))⟩)")),
        2 => select(of_several.to_vec()).prop_map(String::from),
        1 => select(TEXT_COLUMNS).prop_map(|column| format!("count(DISTINCT {column})")),
    ]
}

/// An aggregate, with what it adds to the `WHERE` and its bound.
fn aggregate() -> impl Strategy<Value = (String, &'static str, f64)> {
    let plain = select(
        &["count(*)", "⟨SUM¦total⟩(value)", "avg(t.value)", "min(value)", "max(Value)", "⟨sum¦total⟩(elapsed)"][..],
    );
    let fraction = select(&["0", "1", "0.5", "0.95", ".3", "0.1", "1.0"][..]);
    let ranges = [
        ("value BETWEEN -3 AND 8 AND ", 0.5),
        ("value BETWEEN 0 AND 8.001 AND ", 0.15),
        ("value BETWEEN 0 AND 1.5 AND ", 40.0),
        ("value BETWEEN -0.001 AND 0.1 AND ", 0.0004),
    ];
    prop_oneof![
        5 => plain.prop_map(|call| (call.to_owned(), "", 0.0)),
        5 => figure().prop_map(|figure| (figure, "", 0.0)),
        2 => condition().prop_map(|condition| (format!("avg({condition})"), "", 0.0)),
        2 => (fraction, select(ranges.to_vec()))
            .prop_map(|(fraction, (range, bound))| (format!("percentile_disc(value, {fraction})"), range, bound)),
    ]
}

pub fn query() -> impl Strategy<Value = Asked> {
    let every = select(&[None, None, Some("10s"), Some("1m")][..]);
    let held_for = select(&[None, None, None, Some(0), Some(2_000), Some(9_000), Some(90_000)][..]);
    let groups = subsequence(TEXT_COLUMNS, 0..3).prop_shuffle();
    let ranking = proptest::option::weighted(0.4, (select(&["", " ASC", " desc"][..]), 1..5));
    let (other, zone) = (proptest::option::weighted(0.3, figure()), proptest::bool::ANY);
    (aggregate(), every, held_for, condition(), groups, 0..3_usize, ranking, other, zone).prop_map(
        |((aggregate, range, bound), every, held_for, filter, groups, style, ranking, other, is_local)| {
            let (held_for, ranking) = (held_for.filter(|_| every.is_none()), ranking.filter(|_| every.is_none()));
            let filter = if range.is_empty() { filter } else { format!("{range}({filter})") };
            let selected: String = groups.iter().enumerate().map(|(n, column)| format!(", {column} AS g{n}")).collect();
            let grouped = groups.iter().enumerate().map(|(n, column)| match style {
                0 => column.to_uppercase(),
                1 => format!("g{n}"),
                _ => (n + 2).to_string(),
            });
            let group_by =
                if groups.is_empty() { "" } else { " GROUP BY " }.to_owned() + &grouped.collect::<Vec<_>>().join(", ");
            let table = if every.is_some() { "readings" } else { "Latest" };
            let other = other.map(|it| format!(", {it} AS other")).unwrap_or_default();
            let unranked = format!("SELECT {aggregate} n{selected}{other} FROM {table} t WHERE {filter}{group_by}");
            let key = [&aggregate, "n", "1"][style];
            let ranking = ranking.map(|(direction, limit)| format!(" ORDER BY {key}{direction} LIMIT {limit}"));
            let text = QueryText {
                within: Within::Absolute(bound),
                every: every.map(Into::into),
                held_for: held_for.map(|millis| format!("{millis}ms")),
                zone: is_local.then(|| ZONE.into()),
                ..crate::exact(&both_ways(&format!("{unranked}{};", ranking.unwrap_or_default()))[0])
            };
            let [[_, unranked], [_, filter]] = [unranked, filter].map(|sql| both_ways(&sql));
            Asked { text, unranked, filter, held_for, bound }
        },
    )
}

/// One depot's batches with their log times. Some share a log time, and readings may be late or ahead.
#[derive(Clone, Debug)]
pub struct History(pub Vec<(Time, Vec<Reading>)>);

pub fn history() -> impl Strategy<Value = History> {
    let pause = select(&[0, 1, 999, 1_000, 1_000, 1_000, 3_000, 10_000, 70_000][..]);
    let offset = select(&[0, 0, 0, 0, -1, -12_000, -200_000, 11_000][..]);
    // Most sensors mostly repeat themselves, or no `for` would ever be met.
    let reading = (0..SENSORS_EACH, offset, proptest::option::weighted(0.4, select(VALUES)));
    vec((pause, vec(reading, 0..5)), 0..30).prop_map(|batches| {
        let (mut logged_at, mut last) = (300_000, [(0, 1_000); SENSORS_EACH]);
        let batches = batches.into_iter().map(|(pause, readings)| {
            logged_at += pause;
            let readings = readings.into_iter().map(|(sensor, offset, value): (usize, Time, _)| {
                let (time, value) = ((logged_at + offset).max(last[sensor].0 + 1), value.unwrap_or(last[sensor].1));
                last[sensor] = (time, value);
                Reading { sensor: sensor as SensorNo, time, value }
            });
            (logged_at, readings.collect())
        });
        History(batches.collect())
    })
}

impl History {
    pub fn log(&self) -> MemoryLog {
        let mut log = MemoryLog::new();
        self.0.iter().for_each(|(logged_at, readings)| log.append(*logged_at, 1, readings).unwrap());
        log
    }
}

/// A log time, often a window's end.
pub fn time() -> impl Strategy<Value = Time> {
    prop_oneof![(300..600_i64).prop_map(|s| s * 1_000), (30..60_i64).prop_map(|s| s * 10_000), 300_000..330_000_i64]
}

pub fn floor() -> impl Strategy<Value = Floor> {
    let lost = (300_000..320_000_i64, 280_000..330_000_i64).prop_map(|(logged_at, time)| Floor { logged_at, time });
    prop_oneof![3 => Just(Floor::NONE), 1 => lost]
}
