//! A sensor's excursions, as the control room lists them.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Deserialize;
use tiertrack_archive::Point;
use tiertrack_protocol::Selector;
use tiertrack_query::Time;

use crate::cli::operator::archive::asker::Refusal;
use crate::cli::operator::escape;
use crate::client::Client;

/// Which excursions the node that is asked will list. It leaves out the rest without a word.
#[derive(Default, Deserialize)]
pub struct Sight {
    /// The token's labels.
    #[serde(default)]
    pub only: Selector,
    #[serde(skip)]
    is_a_depots: bool,
}

impl Sight {
    pub fn of(node: &Client) -> anyhow::Result<Sight> {
        Ok(Sight { is_a_depots: node.is_at_depot()?, ..serde_json::from_value(node.get("/api/v1/whoami")?)? })
    }

    /// Why a section may lack some, if it may. `is_under` says whether all of it has these labels.
    pub fn why_fewer(&self, is_under: impl FnOnce(&Selector) -> bool) -> Option<String> {
        if self.is_a_depots {
            return Some("a depot was asked, which lists only its own recent ones".into());
        }
        (!self.only.is_all() && !is_under(&self.only))
            .then(|| format!("the token sees only sensors with {}", self.only))
    }
}

#[derive(Deserialize)]
pub struct Excursion {
    pub rule: String,
    pub start: Time,
    pub end: Option<Time>,
    pub cut: bool,
    /// Later readings have shown that it did not happen, or was a part of another.
    #[serde(default)]
    pub withdrawn: bool,
    #[serde(default)]
    pub explained: bool,
    #[serde(default)]
    pub imported: bool,
    pub joined_to: Option<String>,
    pub min_max_exact: Option<bool>,
    min: Option<f64>,
    max: Option<f64>,
    pub acknowledgements: Vec<Acknowledgement>,
    /// Some of it may have labels that the report or the token leaves out, so its values are only those of its section.
    #[serde(skip)]
    pub is_shared: bool,
}

#[derive(Deserialize)]
pub struct Acknowledgement {
    /// Empty if the note is withheld.
    pub by: String,
    pub at: Time,
    pub note: String,
}

impl Excursion {
    pub fn times(&self) -> Range<Time> {
        // One that is withdrawn has only its first moment.
        self.start..self.end.unwrap_or(Time::MAX).max(self.start + Time::from(self.withdrawn))
    }

    pub fn values(&self) -> Option<(f64, f64)> {
        self.min.zip(self.max)
    }

    /// Takes out the values that are not its section's.
    pub fn share(&mut self) {
        (self.is_shared, self.min, self.max) = (true, None, None);
    }

    /// A note can speak of any part of it, whenever it was made.
    pub fn withhold_notes(&mut self) {
        self.acknowledgements.iter_mut().for_each(|it| (it.by, it.note) = Default::default());
    }

    /// Call with each of the section's readings, if it is shared.
    pub fn add(&mut self, Point { time, value }: Point) {
        if self.times().contains(&time) {
            let value = value as f64 / 1000.0;
            (self.min, self.max) =
                (Some(value.min(self.min.unwrap_or(value))), Some(value.max(self.max.unwrap_or(value))));
        }
    }
}

/// By depot, the times around which it owes runs, or has read them without a part of its log.
pub type Lacking = BTreeMap<String, (Time, Time)>;

/// Oldest first, and what the list lacks of them. It fails if restored roots have yet to hear again from a depot that `has_had` the sensor.
pub fn excursions(
    root: &Client,
    sensor: &str,
    depot: Option<&str>,
    period: &Range<Time>,
    has_had: impl Fn(&str) -> bool,
) -> anyhow::Result<(Vec<Excursion>, Lacking)> {
    let path = format!("/api/v1/excursions?sensor={}&from={}&to={}", escape(sensor), period.start, period.end - 1);
    let path = path + &depot.map(|depot| format!("&depot={}", escape(depot))).unwrap_or_default();
    let (mut found, mut after, mut lacking) = (Vec::new(), String::new(), Lacking::new());
    loop {
        let mut reply = root.get(&format!("{path}{after}"))?;
        let mut awaited = reply["awaited"].as_array().into_iter().flatten().filter_map(|it| it.as_str());
        if let Some(depot) = awaited.find(|&it| has_had(it)) {
            let why = format!("the roots have been restored, and {depot} has yet to report again; connect it");
            return Err(Refusal::NotYet(why).into());
        }
        let all = serde_json::from_value::<Option<Lacking>>(reply["lacking"].take())?;
        lacking.extend(all.into_iter().flatten().filter(|it| has_had(&it.0)));
        found.extend(serde_json::from_value::<Vec<Excursion>>(reply["excursions"].take())?);
        after = match &reply["next"] {
            serde_json::Value::Null => break,
            next => format!("&after={}", escape(&next.as_str().map_or_else(|| next.to_string(), String::from))),
        };
    }
    // One that only touches an end of the period belongs to the next report, or to the last.
    let (first, last) = (period.start, period.end - 1);
    found.retain(|it| first == last || (it.start < last && it.end.is_none_or(|end| end > first || it.start == first)));
    found.reverse();
    found.iter_mut().for_each(|it| it.is_shared = it.values().is_none());
    Ok((found, lacking))
}
