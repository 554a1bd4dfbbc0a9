//! Input that can be read, and that nobody means.
//!
//! It is refused where a person gives it. Where it is stored, as in the catalog's history, it is still taken as it was then.

use std::time::Duration;

use crate::fleet::Place;
use crate::{Alarm, Fleet, FleetHub, FleetPatch, FleetSensor, Problems, Query, parse_duration};

/// In bytes. A host's name has at most 253. Depots take a longer address for a forgery.
pub const LONGEST_ADDRESS: usize = 300;

/// Reads a length of time that a person has typed.
pub fn typed_duration(text: &str) -> Result<Duration, String> {
    check_units(text)?;
    parse_duration(text).ok_or_else(|| format!("{text:?} is no length of time; write, say, 15m or 2h"))
}

/// To the parser `5M` is five months, and to someone who types in capitals it is five minutes.
fn check_units(text: &str) -> Result<(), String> {
    match text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        true => Err(format!("{text:?} may be minutes or months; write `m` or `months`")),
        false => Ok(()),
    }
}

fn in_rows<'a>(
    hubs: &'a [FleetHub],
    (columns, sensors): (&'a [String], &'a [FleetSensor]),
    is_label: impl Fn(&String) -> bool + 'a,
) -> impl Iterator<Item = (Place, String)> + 'a {
    let is_long = |hub: &FleetHub| hub.address.as_ref().is_some_and(|it| it.len() > LONGEST_ADDRESS);
    let of_hubs = hubs.iter().enumerate().filter(move |(_, hub)| is_long(hub)).map(|(row, FleetHub { name, .. })| {
        (Place::Hub(row), format!("hub `{name}` has an address of over {LONGEST_ADDRESS} bytes; give its HOST:PORT"))
    });
    let is_length = |name: &String| ["period", "uploads_every"].iter().any(|it| it.eq_ignore_ascii_case(name));
    let lengths = columns.iter().enumerate().filter(move |(_, name)| is_length(name) && !is_label(name));
    of_hubs.chain(lengths.flat_map(move |(place, column)| {
        sensors.iter().enumerate().filter_map(move |(row, sensor)| {
            let why = check_units(sensor.labels.get(place)?).err()?;
            Some((Place::Sensor(row), format!("sensor `{}`: its `{column}` of {why}", sensor.name)))
        })
    }))
}

impl Fleet {
    pub(crate) fn slips(&self) -> impl Iterator<Item = (Place, String)> {
        in_rows(&self.hubs, (&self.sensor_labels, &self.sensors), |name| self.always_labels.contains(name))
    }

    pub fn check_for_slips(&self) -> Result<(), Problems> {
        Problems::check(self.slips().map(|(_, slip)| slip))
    }
}

impl FleetPatch {
    pub fn check_for_slips(&self) -> Result<(), Problems> {
        let columns = self.sensor_labels.as_deref().unwrap_or_default();
        Problems::check(in_rows(&self.hubs, (columns, &self.sensors), |_| false).map(|(_, slip)| slip))
    }
}

impl Query {
    pub fn check_for_slips(&self) -> Result<(), Problems> {
        let Some(Alarm { above: Some(above), below: Some(below) }) = self.alarm else { return Ok(()) };
        Problems::check((above < below).then(|| {
            format!(
                "query `{}`: every value is above {above} or below {below}; swap the limits of its `alarm`",
                self.name
            )
        }))
    }
}
