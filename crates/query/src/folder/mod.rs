//! Reads a fleet folder, keeping each row's line so that every problem can name its place.

mod damage;
mod export;
pub(crate) mod spelling;
mod table;
mod toml_tables;
mod unwatched;

use std::fmt::Display;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use foldhash::HashSet;

use self::spelling::{Spellings, trimmed};
use self::table::Table;
use self::toml_tables::Tables;
use self::unwatched::{Sheets, Watchers};
use crate::condition::{Condition, Label};
use crate::fleet::Place;
use crate::warnings::{Usage, Warning, at_most};
use crate::{
    Catalog, Fleet, FleetDepot, FleetDiff, FleetHub, FleetPatch, FleetSensor, Problems, Queries, QueryText, RuleText,
    Rules,
};

/// A folder that a network can be founded with.
pub struct Founding {
    pub fleet: Fleet,
    pub queries: Queries,
    pub catalog: Catalog,
    places: Places,
}

impl Founding {
    /// Reads a fleet folder and checks its queries and rules against its fleet.
    pub fn read(dir: &Path) -> Result<Founding, Problems> {
        let mut problems = Vec::new();
        let written = WrittenFleet::gather(dir, &mut problems);
        let tidy = written.and_then(|written| written.tidy(&Spellings::default(), &mut problems));
        let (queries, rules) = (read_queries(dir, &mut problems), read_rules(dir, &mut problems));
        let (mut catalog, mut flaws) =
            tidy.as_ref().map(|it| Catalog::build(&it.fleet, &queries.items)).unwrap_or_default();
        flaws.extend(queries.unaddressable());
        problems.extend(queries.problems(flaws));
        if let Some(rules) = &rules {
            let mut flaws = if tidy.is_some() { catalog.found_rules(&rules.items) } else { Vec::new() };
            flaws.extend(rules.unaddressable());
            problems.extend(rules.problems(flaws));
        }
        Problems::check(problems)?;
        let WrittenFleet { fleet, places, .. } = tidy.expect("only a problem leaves no fleet");
        Ok(Founding { fleet, queries: queries.items, catalog, places })
    }

    /// What is probably not meant.
    pub fn warnings(&self) -> Vec<String> {
        self.places.warnings(&self.fleet, &self.catalog, (&self.queries, &rules_of(&self.catalog)), None)
    }
}

/// The fleet and the queries that a network would be founded with.
pub fn load(dir: &Path) -> Result<(Fleet, Queries), Problems> {
    Founding::read(dir).map(|founding| (founding.fleet, founding.queries))
}

/// The catalog that a network is founded with.
pub fn load_catalog(dir: &Path) -> Result<Catalog, Problems> {
    Founding::read(dir).map(|founding| founding.catalog)
}

/// The fleet of a network that has been founded, and has hubs and depots of these names. Its queries and rules are not read.
pub fn load_founded<'a>(dir: &Path, nodes: impl IntoIterator<Item = &'a str>) -> Result<Fleet, Problems> {
    let mut problems = Vec::new();
    let mut written = WrittenFleet::read(dir)?;
    // Only the roots know whether these are labels from before they had a meaning.
    let columns = written.fleet.sensor_labels.iter().filter(|name| name.eq_ignore_ascii_case("uploads_every"));
    let of_depots = written.fleet.depot_labels.iter().filter(|name| name.eq_ignore_ascii_case("stale_after"));
    written.fleet.always_labels = columns.chain(of_depots).cloned().collect();
    written.is_founded = true;
    let tidy = written.tidy(&Spellings::of_nodes(nodes), &mut problems);
    Problems::check(problems).map(|()| tidy.expect("only a problem leaves no fleet").fleet)
}

/// A folder's queries, and its rules if it has that file. They are not checked against any fleet.
pub fn load_queries_and_rules(dir: &Path) -> Result<(Queries, Option<Rules>), Problems> {
    let mut problems = Vec::new();
    let (queries, rules) = (read_queries(dir, &mut problems), read_rules(dir, &mut problems));
    problems.extend(queries.problems(Vec::new()).chain(rules.iter().flat_map(|rules| rules.problems(Vec::new()))));
    Problems::check(problems).map(|()| (queries.items, rules.map(|rules| rules.items)))
}

/// A folder's fleet with every field as it is written. Only the roots know which padding is part of a running fleet.
pub struct WrittenFleet {
    pub fleet: Fleet,
    places: Places,
    /// It is read only for its nodes, so a slip that the roots took long ago must not keep those from starting.
    is_founded: bool,
}

/// Between a folder and a running fleet.
pub struct Difference {
    pub diff: FleetDiff,
    pub patch: FleetPatch,
    pub warnings: Vec<String>,
}

impl WrittenFleet {
    pub fn read(dir: &Path) -> Result<WrittenFleet, Problems> {
        let mut problems = Vec::new();
        let written = WrittenFleet::gather(dir, &mut problems);
        Problems::check(problems).map(|()| written.expect("only a problem leaves no fleet"))
    }

    /// How it differs from a running fleet. If it does, or if `warns_anyway`, it has its warnings under these queries and rules.
    pub fn compare(
        self,
        running: &Catalog,
        (queries, rules): (&Queries, &Rules),
        warns_anyway: bool,
    ) -> Result<Difference, Problems> {
        let (mut problems, known) = (Vec::new(), Spellings::of(running, &self.fleet));
        let tidy = self.tidy(&known, &mut problems);
        Problems::check(problems)?;
        let WrittenFleet { fleet, places, .. } = tidy.expect("only a problem leaves no fleet");
        let (after, diff) = running.merged(&fleet, None, 0)?;
        let warnings = (warns_anyway || !diff.is_empty())
            .then(|| places.warnings(&fleet, &after, (queries, rules), Some((running, &diff))));
        let mappings = fleet.mappings.clone();
        let patch = FleetPatch::of(after.edit_of(fleet, &diff), mappings);
        Ok(Difference { diff, patch, warnings: warnings.unwrap_or_default() })
    }

    fn gather(dir: &Path, problems: &mut Vec<String>) -> Option<WrittenFleet> {
        let depot = |name, hub, labels| FleetDepot { name, hub, labels };
        let depots = Table::read(dir.join("depots.csv"), ["depot", "hub"], problems, depot);
        let sensor = |name, depot, labels| FleetSensor { name, depot, labels };
        let sensors = Table::read(dir.join("sensors.csv"), ["sensor", "depot"], problems, sensor);
        let hub = |name, address: String, _| FleetHub { name, address: Some(address).filter(|text| !text.is_empty()) };
        let (hub_table, _, mut hubs) = match dir.join("hubs.csv") {
            path if is_given(&path) => Table::read(path, ["hub", "address"], problems, hub)?,
            _ => Default::default(),
        };
        let ((depot_table, depot_labels, depots), (sensor_table, sensor_labels, sensors)) = (depots?, sensors?);

        // A hub needs no row in hubs.csv: being some depot's home is enough.
        let mut known: HashSet<_> = hubs.iter().map(|hub| hub.name.clone()).collect();
        let homes = depots.iter().filter(|depot| known.insert(depot.hub.clone()));
        hubs.extend(homes.map(|depot| FleetHub { name: depot.hub.clone(), address: None }));

        let path = dir.join("mappings.toml");
        let mappings = if is_given(&path) { read_text(&path) } else { Ok(String::new()) };
        let mappings = mappings.map_err(|problem| problems.push(problem)).ok()?;
        let fleet = Fleet { hubs, depot_labels, depots, sensor_labels, sensors, mappings, always_labels: Vec::new() };
        let places = Places { hubs: hub_table, depots: depot_table, sensors: sensor_table, mappings: path };
        Some(WrittenFleet { fleet, places, is_founded: false })
    }

    /// `None` unless it is sound, and there were no problems before.
    fn tidy(mut self, known: &Spellings, problems: &mut Vec<String>) -> Option<WrittenFleet> {
        let slips = known.tidy(&mut self.fleet);
        let flaws = self.fleet.flaws().into_iter().chain(slips).chain(self.fleet.slips().filter(|_| !self.is_founded));
        problems.extend(flaws.map(|(place, flaw)| self.places.describe(&self.fleet, place, flaw)));
        problems.is_empty().then_some(self)
    }
}

struct Places {
    hubs: Table,
    depots: Table,
    sensors: Table,
    mappings: PathBuf,
}

impl Places {
    fn describe(&self, fleet: &Fleet, place: Place, problem: impl Display) -> String {
        let of_row = |table: &Table, row: usize| at(&table.path, table.lines[row], &problem);
        match place {
            Place::Hub(row) if row < self.hubs.lines.len() => of_row(&self.hubs, row),
            Place::Hub(row) => {
                let first = fleet.depots.iter().position(|depot| trimmed(&depot.hub) == trimmed(&fleet.hubs[row].name));
                of_row(&self.depots, first.expect("a hub that is not listed is some depot's home"))
            }
            Place::DepotHeader => at(&self.depots.path, self.depots.header_line, problem),
            Place::Depot(row) => of_row(&self.depots, row),
            Place::SensorHeader => at(&self.sensors.path, self.sensors.header_line, problem),
            Place::Sensor(row) => of_row(&self.sensors, row),
            Place::Mappings(line) => at(&self.mappings, line, problem),
        }
    }

    /// A spelling is warned of once, with all the rules and queries that it misses.
    fn warnings(
        &self,
        fleet: &Fleet,
        catalog: &Catalog,
        (queries, rules): (&Queries, &Rules),
        change: Option<(&Catalog, &FleetDiff)>,
    ) -> Vec<String> {
        let readers = readers(catalog, queries, rules);
        let mut slips = indexmap::IndexMap::<_, (Usage, &str, Vec<&str>)>::new();
        for (reader, usage, meant) in catalog.near_misses(readers.iter().map(|it| &it.1[..])) {
            slips.entry((usage.label, usage.text)).or_insert((usage, meant, Vec::new())).2.push(&readers[reader].0);
        }
        let intended: HashSet<_> = slips.values().map(|(usage, meant, _)| (usage.label, *meant)).collect();
        for (usage, usual) in
            catalog.rarer_spellings().into_iter().filter(|it| !intended.contains(&(it.0.label, it.0.text)))
        {
            slips.entry((usage.label, usage.text)).or_insert((usage, usual, Vec::new()));
        }
        let describe = |(usage, meant, readers): &(Usage, &str, Vec<&str>)| {
            let place = match usage.is_of_depot() {
                true => fleet.depots.iter().position(|it| it.name == usage.owner).map(Place::Depot),
                false => fleet.sensors.iter().position(|it| it.name == usage.owner).map(Place::Sensor),
            };
            let consequence = match readers[..] {
                [] => "they count as different labels".to_owned(),
                [reader] => format!("{reader} tells them apart"),
                [reader, ..] => format!("{reader} and {} more tell them apart", readers.len() - 1),
            };
            let warning = format_args!("{}; {consequence}", usage.describe(catalog, meant));
            self.describe(fleet, place.expect("the catalog is of this fleet"), warning)
        };
        let mut warnings = at_most(slips.values(), "labels look like slips", describe);
        let (sheets, watching) = (Sheets::new(fleet, catalog), watchers(&readers, rules));
        let of_relabels = change.map_or(Vec::new(), |(running, diff)| {
            let rules = rules_of(running);
            let before = self::readers(running, queries, &rules);
            sheets.relabels(running, diff, [&watchers(&before, &rules), &watching])
        });
        let names = sheets.odd_names(change.map(|it| it.1));
        for findings in [names, of_relabels, sheets.empty_cells(&watching), sheets.converted_cells(&watching)] {
            let describe = |(place, finding)| self.describe(fleet, place, finding);
            warnings.extend(at_most::<_, String>(findings.into_iter(), "rows are like these", describe));
        }
        let others = rules.values().map(|it| catalog.warn_of_rule(it));
        for ((reader, _), others) in
            readers.iter().zip(others.chain(queries.values().map(|it| catalog.warn_of_query(it))))
        {
            warnings.extend(others.into_iter().map(|Warning { text, blames }| match blames {
                Some((label, sensor)) => {
                    self.describe(fleet, row_of(fleet, label, &sensor), format_args!("{reader}: {text}"))
                }
                None => format!("{reader}: {text}"),
            }));
        }
        warnings
    }
}

fn rules_of(catalog: &Catalog) -> Rules {
    catalog.rules.in_force().map(|(_, rule)| (rule.name.clone(), rule.text.clone())).collect()
}

/// What to call each rule and then each query, and its conditions.
fn readers(catalog: &Catalog, queries: &Queries, rules: &Rules) -> Vec<(String, Vec<Condition>)> {
    let of_rules = rules.iter().map(|(name, text)| (format!("rule `{name}`"), catalog.conditions_of_rule(text)));
    of_rules
        .chain(queries.iter().map(|(name, text)| (format!("query `{name}`"), catalog.conditions_of(text))))
        .collect()
}

fn watchers<'a>(readers: &'a [(String, Vec<Condition>)], rules: &Rules) -> Watchers<'a> {
    let filters = |readers: &'a [(String, Vec<Condition>)]| {
        readers.iter().filter_map(|(name, conditions)| Some((name.as_str(), conditions.first()?))).collect()
    };
    Watchers { rules: filters(&readers[..rules.len()]), queries: filters(&readers[rules.len()..]) }
}

/// The row that gives a sensor one of its labels.
fn row_of(fleet: &Fleet, label: Label, sensor: &str) -> Place {
    let row = fleet.sensors.iter().position(|it| it.name == sensor).expect("the catalog is of this fleet");
    let depot = fleet.depots.iter().position(|it| it.name == fleet.sensors[row].depot);
    depot.filter(|_| matches!(label, Label::OfDepot(_))).map_or(Place::Sensor(row), Place::Depot)
}

fn read_queries(dir: &Path, problems: &mut Vec<String>) -> Tables<QueryText> {
    let shape = "a query is a table with `sql`, `within`, and perhaps `every`, `over`, `for` and `alarm`";
    Tables::read(dir.join("queries.toml"), "query", shape, problems)
}

/// The file is optional.
fn read_rules(dir: &Path, problems: &mut Vec<String>) -> Option<Tables<RuleText>> {
    let (path, shape) =
        (dir.join("rules.toml"), "a rule is a table with `when`, `for`, and perhaps `unit`, `severity` and `unless`");
    is_given(&path).then(|| Tables::read(path, "rule", shape, problems))
}

/// Whether a folder has an optional file. A link that leads nowhere, or a failure to look, is left for reading it to report.
fn is_given(path: &Path) -> bool {
    !path.symlink_metadata().is_err_and(|error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory))
}

/// UTF-8, or what a byte order mark says. Nothing says which of the older code pages a file is in, so those are refused.
fn read_text(path: &Path) -> Result<String, String> {
    let needed = "a fleet folder needs depots.csv, sensors.csv and queries.toml";
    let bytes = fs::read(path).map_err(|error| format!("{}: {error}; {needed}", path.display()))?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    match if is_malformed { text.find(char::REPLACEMENT_CHARACTER) } else { text.find('\0') } {
        None => Ok(text.into_owned()),
        Some(offset) => {
            let advice = "this line is not UTF-8; save the file in that encoding, which Excel calls \"CSV UTF-8\"";
            Err(at(path, 1 + line_ends(&text.as_bytes()[..offset]), advice))
        }
    }
}

fn line_ends(text: &[u8]) -> usize {
    let ends_line =
        |&(place, &byte): &(usize, &u8)| byte == b'\n' || byte == b'\r' && text.get(place + 1) != Some(&b'\n');
    text.iter().enumerate().filter(ends_line).count()
}

fn at(path: &Path, line: usize, problem: impl Display) -> String {
    format!("{}:{line}: {problem}", path.display())
}
