//! Reads a fleet folder, keeping each row's line so that every problem can name its place.

use std::collections::{BTreeMap, HashSet};
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::de::{DeserializeOwned, IntoDeserializer};
use toml::de::DeTable;

use crate::fleet::Place;
use crate::query::Flaw;
use crate::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, Problems, Queries, Rules};

/// Reads a fleet folder and checks its queries and rules against its fleet.
pub fn load(dir: &Path) -> Result<(Fleet, Queries), Problems> {
    load_all(dir).map(|(fleet, queries, _)| (fleet, queries))
}

/// The catalog that a network is founded with.
pub fn load_catalog(dir: &Path) -> Result<Catalog, Problems> {
    let (fleet, queries, rules) = load_all(dir)?;
    Catalog::found(&fleet, &queries)?.with_rules(&rules)
}

fn load_all(dir: &Path) -> Result<(Fleet, Queries, Rules), Problems> {
    let mut problems = Vec::new();
    let fleet = read_fleet(dir, &mut problems);
    let queries = read_queries(&dir.join("queries.toml"), fleet.as_ref(), &mut problems);
    let rules = read_rules(&dir.join("rules.toml"), fleet.as_ref(), &mut problems);
    Problems::check(problems)?;
    Ok((fleet.expect("only a problem leaves no fleet"), queries, rules))
}

fn at(path: &Path, line: usize, problem: impl Display) -> String {
    format!("{}:{line}: {problem}", path.display())
}

fn unreadable(path: &Path, error: &io::Error) -> String {
    format!("{}: {error}; a fleet folder needs depots.csv, sensors.csv and queries.toml, in UTF-8", path.display())
}

/// A CSV file whose header starts with two fixed columns.
#[derive(Default)]
struct Table {
    path: PathBuf,
    /// The other columns.
    labels: Vec<String>,
    lines: Vec<usize>,
}

impl Table {
    /// Turns each row's two fixed fields and its labels into a `T`.
    fn read<T>(
        path: PathBuf,
        fixed: [&str; 2],
        problems: &mut Vec<String>,
        row: impl Fn(String, String, Vec<String>) -> T,
    ) -> Option<(Table, Vec<T>)> {
        let text = fs::read_to_string(&path).map_err(|error| problems.push(unreadable(&path, &error))).ok()?;
        let reader = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(text.as_bytes());
        let mut records = reader.into_records().map(|record| record.expect("flexible CSV over a string cannot fail"));
        let header = records.next().unwrap_or_default();
        if !header.iter().take(2).eq(fixed) {
            problems.push(at(&path, 1, format_args!("the header is wrong; start it with `{}`", fixed.join(","))));
            return None;
        }
        let labels = |record: &csv::StringRecord| record.iter().skip(2).map(String::from).collect();
        let (mut lines, mut rows) = (Vec::new(), Vec::new());
        for record in records {
            let position = record.position().expect("a record that was read has a position");
            // The position is where the last record stopped, which can be before line ends that were then skipped.
            let skipped = text.bytes().skip(position.byte() as usize).take_while(|byte| b"\r\n".contains(byte));
            let line = position.line() as usize + skipped.filter(|&byte| byte == b'\n').count();
            if record.len() == header.len() {
                lines.push(line);
                rows.push(row(record[0].into(), record[1].into(), labels(&record)));
            } else {
                let (found, wanted) = (record.len(), header.len());
                let advice =
                    format_args!("this row has {found} fields; give it {wanted}, and quote any that holds a comma");
                problems.push(at(&path, line, advice));
            }
        }
        Some((Table { path, labels: labels(&header), lines }, rows))
    }
}

/// The fleet, if it is sound.
fn read_fleet(dir: &Path, problems: &mut Vec<String>) -> Option<Fleet> {
    let depot = |name, hub, labels| FleetDepot { name, hub, labels };
    let depots = Table::read(dir.join("depots.csv"), ["depot", "hub"], problems, depot);
    let sensor = |name, depot, labels| FleetSensor { name, depot, labels };
    let sensors = Table::read(dir.join("sensors.csv"), ["sensor", "depot"], problems, sensor);
    let hub = |name, address: String, _| FleetHub { name, address: Some(address).filter(|text| !text.is_empty()) };
    let (hub_table, mut hubs) = match dir.join("hubs.csv") {
        path if path.exists() => Table::read(path, ["hub", "address"], problems, hub)?,
        _ => Default::default(),
    };
    let ((depot_table, depots), (sensor_table, sensors)) = (depots?, sensors?);

    // A hub needs no row in hubs.csv: being some depot's home is enough.
    let mut hub_places: Vec<_> = hub_table.lines.iter().map(|&line| (&hub_table.path, line)).collect();
    let mut known: HashSet<_> = hubs.iter().map(|hub| hub.name.clone()).collect();
    for (depot, &line) in depots.iter().zip(&depot_table.lines) {
        if known.insert(depot.hub.clone()) {
            hubs.push(FleetHub { name: depot.hub.clone(), address: None });
            hub_places.push((&depot_table.path, line));
        }
    }

    let mappings_path = dir.join("mappings.toml");
    let mappings = match fs::read_to_string(&mappings_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        outcome => outcome.map_err(|error| problems.push(unreadable(&mappings_path, &error))).ok()?,
    };
    let (depot_labels, sensor_labels) = (depot_table.labels, sensor_table.labels);
    let fleet = Fleet { hubs, depot_labels, depots, sensor_labels, sensors, mappings };
    for (place, flaw) in fleet.flaws() {
        let (path, line) = match place {
            Place::Hub(row) => hub_places[row],
            Place::DepotHeader => (&depot_table.path, 1),
            Place::Depot(row) => (&depot_table.path, depot_table.lines[row]),
            Place::SensorHeader => (&sensor_table.path, 1),
            Place::Sensor(row) => (&sensor_table.path, sensor_table.lines[row]),
            Place::Mappings(line) => (&mappings_path, line),
        };
        problems.push(at(path, line, flaw));
    }
    problems.is_empty().then_some(fleet)
}

fn read_queries(path: &Path, fleet: Option<&Fleet>, problems: &mut Vec<String>) -> Queries {
    let shape = "a query is a table with `sql`, `within`, and perhaps `every`, `over`, `for` and `alarm`";
    read_tables(path, ("query", shape), problems, |queries| {
        fleet.map(|fleet| Catalog::build(fleet, queries).1).unwrap_or_default()
    })
}

/// The file is optional.
fn read_rules(path: &Path, fleet: Option<&Fleet>, problems: &mut Vec<String>) -> Rules {
    if !path.exists() {
        return Rules::new();
    }
    read_tables(path, ("rule", "a rule is a table with `when`, `for`, and perhaps `unit`"), problems, |rules| {
        fleet.map(|fleet| Catalog::build(fleet, &Queries::new()).0.found_rules(rules)).unwrap_or_default()
    })
}

/// Reads a TOML file that has a table for each name, and has them checked.
fn read_tables<T: DeserializeOwned>(
    path: &Path,
    (what, shape): (&str, &str),
    problems: &mut Vec<String>,
    check: impl FnOnce(&BTreeMap<String, T>) -> Vec<(&str, Flaw)>,
) -> BTreeMap<String, T> {
    let mut items = BTreeMap::new();
    let Ok(text) = fs::read_to_string(path).map_err(|error| problems.push(unreadable(path, &error))) else {
        return items;
    };
    let line = |offset| 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
    let tables = DeTable::parse(&text).map(toml::Spanned::into_inner).unwrap_or_else(|error| {
        let offset = error.span().unwrap_or_default().start;
        problems.push(at(path, line(offset), format_args!("{}; fix the TOML here", error.message())));
        DeTable::new()
    });

    // Offsets and problems, to be put in the file's order.
    let mut found = Vec::new();
    let mut places = BTreeMap::new();
    for (name, table) in &tables {
        match T::deserialize(table.clone().into_deserializer()) {
            Ok(item) => drop(items.insert(name.get_ref().to_string(), item)),
            Err(error) => {
                let offset = error.span().unwrap_or(name.span()).start;
                found.push((offset, format!("{what} `{name}`: {}; {shape}", error.message())));
            }
        }
        places.insert(name.get_ref().as_ref(), (name.span().start, table.get_ref()));
    }
    for (name, flaw) in check(&items) {
        let (header, table) = places[name];
        let offset = table.get(flaw.key).map_or(header, |value| value.span().start);
        found.push((offset, format!("{what} `{name}`: {}", flaw.message)));
    }
    found.sort();
    problems.extend(found.into_iter().map(|(offset, problem)| at(path, line(offset), problem)));
    items
}
