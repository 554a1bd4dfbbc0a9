//! How often a sensor reads and uploads, and which of its values can be believed: the columns of `sensors.csv` that are not labels.

use serde::{Deserialize, Serialize};

use crate::query::duration;
use crate::{Fleet, MAX_VALUE, Millis};

pub const LONGEST_PERIOD: Millis = 366 * 86_400_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Profile {
    /// The longest that it normally waits between readings.
    pub period: Option<Millis>,
    /// The longest that it keeps readings before it sends them.
    pub uploads_every: Option<Millis>,
    /// In thousandths. The limits themselves are valid.
    pub valid_min: Option<i64>,
    pub valid_max: Option<i64>,
}

impl Profile {
    pub(crate) const COLUMNS: [&str; 4] = ["period", "uploads_every", "valid_min", "valid_max"];

    pub fn admits(self, value: i64) -> bool {
        self.valid_min.is_none_or(|min| min <= value) && self.valid_max.is_none_or(|max| value <= max)
    }

    /// How long it may go without a reading, beyond what any sensor may, before it is silent.
    pub fn grace(self) -> Millis {
        2 * self.period.unwrap_or(0) + self.uploads_every.unwrap_or(0)
    }

    /// The longest that its depot normally waits to hear from it.
    pub fn longest_wait(self) -> Option<Millis> {
        self.period.max(self.uploads_every)
    }

    pub(crate) fn is_sound(self) -> bool {
        self.period.into_iter().chain(self.uploads_every).all(|length| (1..=LONGEST_PERIOD).contains(&length))
    }

    /// From the fields of one of a fleet's sensors.
    pub fn read(fleet: &Fleet, fields: &[String]) -> Result<Profile, String> {
        let [period, uploads_every, min, max] = Profile::COLUMNS.map(|column| {
            let found = fleet.sensor_labels.iter().zip(fields).find(|(name, _)| name.eq_ignore_ascii_case(column));
            let text = found.filter(|(name, _)| !fleet.always_labels.contains(name)).map(|(_, text)| text.trim());
            text.filter(|text| !text.is_empty())
        });
        let profile = Profile {
            period: period.map(|text| length("period", text)).transpose()?,
            uploads_every: uploads_every.map(|text| length("uploads_every", text)).transpose()?,
            valid_min: min.map(|text| limit("valid_min", text, 1.0)).transpose()?,
            valid_max: max.map(|text| limit("valid_max", text, -1.0)).transpose()?,
        };
        match profile.valid_min.zip(profile.valid_max) {
            Some((min, max)) if min > max => Err("no value lies between `valid_min` and `valid_max`; swap them".into()),
            _ => Ok(profile),
        }
    }

    /// What [`Profile::read`] would take it from, for one of its columns.
    pub(crate) fn field(self, column: &str) -> String {
        let limit = |it: i64| (it as f64 / 1000.0).to_string();
        let text = match Profile::COLUMNS.iter().position(|name| name.eq_ignore_ascii_case(column)) {
            Some(0) => self.period.map(length_as_text),
            Some(1) => self.uploads_every.map(length_as_text),
            Some(2) => self.valid_min.map(limit),
            Some(3) => self.valid_max.map(limit),
            _ => None,
        };
        text.unwrap_or_default()
    }

    /// Whether a column of `sensors.csv` has the name of one of the profile's.
    pub(crate) fn has_column(name: &str) -> bool {
        Profile::COLUMNS.iter().any(|column| column.eq_ignore_ascii_case(name))
    }
}

pub(crate) fn length_as_text(length: Millis) -> String {
    humantime::format_duration(std::time::Duration::from_millis(length as u64)).to_string()
}

fn length(column: &str, text: &str) -> Result<Millis, String> {
    let length = duration(text).filter(|length| (1..=LONGEST_PERIOD).contains(length));
    length.ok_or_else(|| format!("`{column}` is {text:?}; use a length of up to a year, such as 15m"))
}

/// The outermost count of thousandths that is valid. `inward` is the sign of the direction in which the valid values lie.
fn limit(column: &str, text: &str, inward: f64) -> Result<i64, String> {
    if text.split_once(',').is_some_and(|(_, digits)| digits.len() == 3) {
        return Err(format!(
            "`{column}` is {text:?}, whose comma may mark decimals or thousands; use a point, or none"
        ));
    }
    let number = text.replace(',', ".").replace('\u{2212}', "-").parse::<f64>().ok();
    let number = number.filter(|number| number.abs() * 1000.0 <= MAX_VALUE as f64);
    let number =
        number.ok_or_else(|| format!("`{column}` is {text:?}; use a plain number within ±1e9, such as -40.5"))?;
    let nearest = (number * 1000.0).round();
    let is_outside = (nearest / 1000.0 - number) * inward < 0.0;
    Ok(if is_outside { nearest + inward } else { nearest } as i64)
}
