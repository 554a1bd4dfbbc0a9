//! Which sensors a report is about, and the limits of each.
//!
//! The archive knows only names, so labels come from a fleet folder. A sensor that was moved or relabelled keeps its name,
//! and with it one unbroken record.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use tiertrack_archive::{Archive, Selection, Wanted};
use tiertrack_query::{Fleet, Millis, Profile, Time};

use super::figures::{Limits, SLOWEST, longest_wait};

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("subject").required(true).multiple(true))]
pub struct Subject {
    /// This sensor, at whichever depots it has been. It may be repeated.
    #[arg(long = "sensor", value_name = "NAME", group = "subject", conflicts_with_all = ["depot", "labels"])]
    sensors: Vec<String>,
    /// The sensors of this depot, while they were there.
    #[arg(long, value_name = "NAME", group = "subject")]
    pub depot: Option<String>,
    /// Only the sensors that have this label in the fleet, or whose depot has. It may be repeated.
    #[arg(long = "label", value_name = "COLUMN=VALUE", value_parser = label, group = "subject", requires = "fleet")]
    labels: Vec<(String, String)>,
    /// The fleet folder, for labels and for sensors that have never read.
    #[arg(long, value_name = "DIR")]
    fleet: Option<PathBuf>,
    /// The lowest value that is in range: a number, or the label that holds each sensor's.
    #[arg(long, value_name = "LIMIT", allow_negative_numbers = true)]
    min: Option<String>,
    /// The highest value that is in range, likewise.
    #[arg(long, value_name = "LIMIT", allow_negative_numbers = true)]
    max: Option<String>,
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
    /// It is taken for one unless the fleet says otherwise.
    pub fn is_thermometer(&self) -> bool {
        let kind = self.labels.iter().find(|(column, text)| column.eq_ignore_ascii_case("kind") && !text.is_empty());
        kind.is_none_or(|(_, kind)| kind.to_lowercase().starts_with("temp"))
    }
}

impl Subject {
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
    ) -> anyhow::Result<(Selection, Vec<Sensor>)> {
        let fleet = self.fleet.as_deref().map(tiertrack_query::load).transpose()?.map(|loaded| sensors_of(&loaded.0));
        let known = |name: &str| fleet.as_ref().and_then(|fleet| fleet.get(name));
        let has_labels = |sensor: &Sensor| self.labels.iter().all(|(key, value)| sensor.labels.get(key) == Some(value));
        let is_here = |sensor: &Sensor| self.depot.is_none() || sensor.labels.get("depot") == self.depot.as_ref();
        let mut names: BTreeSet<String> = match (&fleet, &self.depot) {
            _ if !self.sensors.is_empty() => self.sensors.iter().cloned().collect(),
            (Some(all), _) => {
                all.values().filter(|it| is_here(it) && has_labels(it)).map(|it| it.name.clone()).collect()
            }
            (None, depot) => archive.sensors_at(depot.as_deref().unwrap_or_default()).await?,
        };
        let wanted = self.depot.clone().map_or_else(|| Wanted::Sensors(names.clone()), Wanted::Depot);
        let slowest = names.iter().filter_map(|name| known(name)?.period).fold(SLOWEST, Millis::max);
        let start = (period.start - gap.unwrap_or(longest_wait(Some(slowest)))).max(0);
        homes.extend(names.iter().filter_map(|name| Some((name.clone(), known(name)?.labels.get("depot")?.clone()))));
        let selection = archive.select_with_homes(wanted, start..period.end, homes).await?;
        // A depot may have had sensors that have since left it.
        let is_meant = |name: &&str| self.labels.is_empty() || known(name).is_some_and(has_labels);
        names.extend(selection.sensors().filter(is_meant).map(String::from));
        ensure!(!names.is_empty(), "no sensor fits: {self}");

        let describe = |name: String| {
            let sensor = known(&name).cloned().unwrap_or(Sensor { name, ..Sensor::default() });
            let limit = |given: &Option<String>| limit(given.as_deref(), &sensor, fleet.as_ref());
            Ok(Sensor { limits: Limits { low: limit(&self.min)?, high: limit(&self.max)? }, ..sensor })
        };
        Ok((selection, names.into_iter().map(describe).collect::<anyhow::Result<_>>()?))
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
    text.split_once('=').map(|(column, value)| (column.into(), value.into())).ok_or("write it as COLUMN=VALUE")
}

/// A number is meant for thermometers, so that one report can hold a depot's doors too.
fn limit(given: Option<&str>, sensor: &Sensor, fleet: Option<&HashMap<String, Sensor>>) -> anyhow::Result<Option<i64>> {
    let number =
        |text: &str| text.parse().ok().filter(|it: &f64| it.is_finite()).map(|it| (it * 1000.0).round() as i64);
    let Some(given) = given else { return Ok(None) };
    if let Some(limit) = number(given) {
        return Ok(sensor.is_thermometer().then_some(limit));
    }
    let is_column = fleet.and_then(|fleet| fleet.values().next()).is_some_and(|any| any.labels.contains_key(given));
    ensure!(is_column, "the limit `{given}` is neither a number nor a label in the --fleet");
    let text = sensor.labels.get(given).filter(|text| !text.is_empty());
    text.map(|text| number(text).with_context(|| format!("{}'s {given} is `{text}`, not a number", sensor.name)))
        .transpose()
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
