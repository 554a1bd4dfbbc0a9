//! Which sensors a report is about, and the limits of each.
//!
//! Labels come from the archive's history of the fleet. A fleet folder gives them where that is silent.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use tiertrack_archive::{self as archive, Archive, Selection, Wanted};
use tiertrack_protocol::Selector;
use tiertrack_query::{Fleet, Millis, Profile, Time};

use super::eras::Life;
use super::figures::{Limits, SLOWEST, longest_wait};
use crate::cli::operator::archive::asker::Refusal;
use crate::client::Client;
use crate::daemon::root::api::limits::{LabelledSensor, RuleLimits};

/// In place of a limit. A label of this name comes first.
const BY_RULES: &str = "rules";

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("subject").required(true).multiple(true))]
pub struct Subject {
    /// This sensor, at whichever depots it has been. It may be repeated.
    #[arg(long = "sensor", value_name = "NAME", group = "subject", conflicts_with_all = ["depot", "labels"])]
    pub sensors: Vec<String>,
    /// The sensors of this depot, while they were there.
    #[arg(long, value_name = "NAME", group = "subject")]
    pub depot: Option<String>,
    /// Only the sensors that had this label, or whose depot had, and only while that was so. It may be repeated.
    #[arg(long = "label", value_name = "COLUMN=VALUE", value_parser = label, group = "subject")]
    labels: Vec<(String, String)>,
    /// A fleet folder, for the labels of readings that a release before 0.4 archived.
    #[arg(long, value_name = "DIR")]
    fleet: Option<PathBuf>,
    /// The lowest value that is in range: a number, the label that holds each sensor's, or `rules` for the strictest that the rules had then.
    #[arg(long, value_name = "LIMIT", allow_negative_numbers = true)]
    min: Option<String>,
    /// The highest value that is in range, likewise.
    #[arg(long, value_name = "LIMIT", allow_negative_numbers = true)]
    max: Option<String>,
    /// The labels outside which nothing may be shown.
    #[arg(skip)]
    pub only: Selector,
}

#[derive(Clone, Default)]
pub struct Sensor {
    pub name: String,
    /// Its own and its depot's, with `depot` among them. Empty if the fleet does not have it.
    pub labels: BTreeMap<String, String>,
    pub period: Option<Millis>,
    pub limits: Limits,
}

impl Sensor {
    /// The column's name may be in any case.
    fn label(&self, column: &str) -> Option<&str> {
        let label = self.labels.iter().find(|it| it.0.eq_ignore_ascii_case(column)).map(|it| it.1.as_str());
        label.or(column.eq_ignore_ascii_case("sensor").then_some(&self.name))
    }

    /// It is taken for one unless the fleet says otherwise.
    pub fn is_thermometer(&self) -> bool {
        self.label("kind").is_none_or(|kind| kind.is_empty() || kind.to_lowercase().starts_with("temp"))
    }
}

impl Subject {
    /// Takes `--label depot=NAME` for `--depot NAME`.
    pub fn with_one_depot(mut self) -> anyhow::Result<Subject> {
        for (_, depot) in self.labels.extract_if(.., |(column, _)| column.eq_ignore_ascii_case("depot")) {
            let is_same = *self.depot.get_or_insert(depot.clone()) == depot;
            ensure!(is_same, Refusal::Mistaken("a report can be about only one depot".into()));
        }
        Ok(self)
    }

    pub fn within(self, only: &Selector) -> Subject {
        Subject { only: only.clone(), ..self }
    }

    pub fn is_by_name(&self) -> bool {
        !self.sensors.is_empty()
    }

    pub fn has_depot(&self, depot: &str) -> bool {
        self.depot.as_ref().is_none_or(|it| it == depot)
    }

    /// Those that are named, if there is no fleet to say where they are.
    pub fn sensors_without_fleet(&self) -> &[String] {
        if self.fleet.is_none() { &self.sensors } else { &[] }
    }

    /// The readings, with any that may still stand as the period starts, and every sensor that should have some.
    pub async fn select(
        &self,
        archive: &Archive,
        period: Range<Time>,
        gap: Option<Millis>,
        mut homes: BTreeMap<String, String>,
    ) -> anyhow::Result<(Selection, Vec<Life>)> {
        let fleet = self.fleet.as_deref().map(tiertrack_query::load).transpose()?.map(|loaded| sensors_of(&loaded.0));
        let fleet = fleet.unwrap_or_default();
        let is_named = |name: &str| self.sensors.is_empty() || self.sensors.iter().any(|it| it == name);
        let mut history = archive.fleet_history(is_named).await?;
        let mut names = BTreeSet::from_iter(self.sensors.iter().chain(history.keys()).chain(fleet.keys()).cloned());
        let has_labels = !names.is_empty() || self.labels.is_empty();
        ensure!(has_labels, Refusal::NotYet("the archive has no labels yet; give --fleet".into()));
        let mut at_depot = BTreeSet::new();
        if let Some(depot) = &self.depot {
            at_depot = archive.sensors_at(depot).await?;
            // One that came after the period may have uploaded readings of it.
            let described = history.iter().filter(|(_, life)| life.subjects.iter().any(|it| *it.depot == **depot));
            at_depot.extend(described.map(|it| it.0.clone()));
            names.extend(at_depot.iter().cloned());
        }
        let mut life = |name: &str| {
            let past = history.remove(name).unwrap_or_else(|| archive::Life::unknown(name));
            Life::new(past, fleet.get(name), self.only.get("depot").is_some())
        };
        let has_labels = |life: &Life| life.guises.iter().any(|guise| self.has_labels(guise));
        let is_here = |life: &Life| {
            self.depot.is_none() || at_depot.contains(&life.guises[0].name) || self.expects(life, &period)
        };
        let all = names.iter().filter(|name| is_named(name)).map(|name| life(name)).filter(has_labels);
        let (mut lives, others): (Vec<_>, Vec<_>) = all.partition(is_here);
        let guises = || lives.iter().flat_map(|life| &life.guises);
        for given in [&self.min, &self.max].into_iter().flatten().filter(|it| number(it).is_none() && *it != BY_RULES) {
            let is_column = lives.is_empty() || guises().any(|guise| guise.label(given).is_some());
            ensure!(is_column, Refusal::Mistaken(format!("the limit `{given}` is neither a number nor a label")));
        }

        let meant = guises().map(|guise| guise.name.clone()).collect();
        let wanted = self.depot.clone().map_or(Wanted::Sensors(meant), Wanted::Depot);
        let slowest = guises().filter_map(|guise| guise.period).fold(SLOWEST, Millis::max);
        let start = (period.start - gap.unwrap_or(longest_wait(Some(slowest)))).max(0);
        homes.extend(guises().filter_map(|it| Some((it.name.clone(), fleet.get(&it.name)?.labels["depot"].clone()))));
        let selection = archive.select_with_homes(wanted, start..period.end, homes).await?;
        // Readings can reach the archive before the change of fleet that they are under.
        let read = BTreeSet::from_iter(selection.sensors());
        lives.extend(others.into_iter().filter(|life| read.contains(life.guises[0].name.as_str())));
        lives.extend(read.into_iter().filter(|name| !names.contains(*name)).map(life).filter(has_labels));
        Ok((selection, lives))
    }

    /// Whether it must be listed even if it has no readings.
    pub fn expects(&self, life: &Life, period: &Range<Time>) -> bool {
        let is_unknown = life.guises[0].labels.is_empty();
        self.is_by_name() || is_unknown || life.depots_in(period).any(|depot| self.has_depot(depot))
    }

    pub fn has_labels(&self, sensor: &Sensor) -> bool {
        let labels = sensor.labels.iter().map(|it| (&**it.0, &**it.1)).chain([("sensor", &*sensor.name)]);
        self.only.is_among(labels) && self.labels.iter().all(|(column, text)| sensor.label(column) == Some(text))
    }

    /// For the readings of these times.
    pub fn with_limits(&self, sensor: &Sensor, times: &Range<Time>, root: Option<&Client>) -> anyhow::Result<Sensor> {
        let (mut low, mut high) = (limit(self.min.as_deref(), sensor)?, limit(self.max.as_deref(), sensor)?);
        let by_rules =
            [&self.min, &self.max].map(|it| it.as_deref() == Some(BY_RULES) && sensor.label(BY_RULES).is_none());
        if by_rules.contains(&true) {
            let root = root.ok_or_else(|| Refusal::Mistaken("the rules' limits take a root; give --url".into()))?;
            let (sensor, labels) = (sensor.name.clone(), sensor.labels.clone());
            let asked = serde_json::to_value(LabelledSensor { sensor, labels, from: times.start, to: times.end - 1 })?;
            let reply = tokio::task::block_in_place(|| root.post("/api/v1/limits", &asked));
            let RuleLimits { above, below } = serde_json::from_value(reply.context("cannot get the rules' limits")?)?;
            low = low.or(below.filter(|_| by_rules[0]).map(thousandths));
            high = high.or(above.filter(|_| by_rules[1]).map(thousandths));
        }
        Ok(Sensor { limits: Limits { low, high }, ..sensor.clone() })
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let sensors = self.sensors.iter().map(|sensor| format!("sensor {sensor}"));
        let labels = self.labels.iter().map(|(column, value)| format!("{column} = {value}"));
        let parts: Vec<_> = sensors.chain(self.depot.iter().map(|it| format!("depot {it}"))).chain(labels).collect();
        formatter.write_str(&parts.join(", "))
    }
}

fn label(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(column, value)| (column.trim().into(), value.into())).ok_or("write it as COLUMN=VALUE")
}

fn number(text: &str) -> Option<i64> {
    text.parse().ok().filter(|it: &f64| it.is_finite()).map(thousandths)
}

fn thousandths(number: f64) -> i64 {
    (number * 1000.0).round() as i64
}

/// A number is meant for thermometers, so that one report can hold a depot's doors too.
fn limit(given: Option<&str>, sensor: &Sensor) -> anyhow::Result<Option<i64>> {
    let Some(given) = given else { return Ok(None) };
    if let Some(limit) = number(given) {
        return Ok(sensor.is_thermometer().then_some(limit));
    }
    let text = sensor.label(given).filter(|text| !text.is_empty());
    let mistake = |text| Refusal::Mistaken(format!("{}'s {given} is `{text}`, not a number", sensor.name));
    Ok(text.map(|text| number(text).ok_or_else(|| mistake(text))).transpose()?)
}

fn sensors_of(fleet: &Fleet) -> HashMap<String, Sensor> {
    let depots: HashMap<_, _> = fleet.depots.iter().map(|depot| (&depot.name, &depot.labels)).collect();
    let describe = |sensor: &tiertrack_query::FleetSensor| {
        let own = fleet.sensor_labels.iter().zip(&sensor.labels);
        let inherited = fleet.depot_labels.iter().zip(depots[&sensor.depot]);
        let mut labels: BTreeMap<_, _> =
            own.chain(inherited).map(|(key, value)| (key.clone(), value.clone())).collect();
        labels.insert("depot".into(), sensor.depot.clone());
        let period = Profile::read(fleet, &sensor.labels).ok().and_then(|profile| profile.period);
        (sensor.name.clone(), Sensor { name: sensor.name.clone(), labels, period, ..Sensor::default() })
    };
    fleet.sensors.iter().map(describe).collect()
}
