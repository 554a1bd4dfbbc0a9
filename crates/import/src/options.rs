//! What a person says about a file.

use std::str::FromStr;

use jiff::tz::{Offset, TimeZone};

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub choice: Choice,
    /// The column of times, where there are several.
    pub time: Option<String>,
    pub zone: Option<Zone>,
    pub dates: Option<DateOrder>,
    pub unit: Option<Unit>,
    /// For times in the hour that comes twice, where the order of the rows does not settle them.
    pub repeated_hour: Option<Turn>,
    /// Whether these hold even if the file states others, and its rows are one series even if they are unlike.
    pub overrule: bool,
}

/// Which values are which sensor's.
#[derive(Clone, Debug, Default)]
pub enum Choice {
    /// The table has the columns `sensor`, `time` and `value`.
    #[default]
    AsItIs,
    Sensor(String),
    Columns(Vec<Named>),
    Rows(Vec<Named>),
}

impl Choice {
    pub fn new(sensor: Option<String>, columns: Vec<Named>, rows: Vec<Named>) -> Result<Choice, &'static str> {
        match (sensor, columns.is_empty(), rows.is_empty()) {
            (None, true, true) => Ok(Choice::AsItIs),
            (Some(name), true, true) if name.trim().is_empty() => Err("--sensor needs a sensor's name"),
            (Some(name), true, true) => Ok(Choice::Sensor(name.trim().into())),
            (None, false, true) => Ok(Choice::Columns(columns)),
            (None, true, false) => Ok(Choice::Rows(rows)),
            _ => Err("give only one of --sensor, --column and --rows"),
        }
    }
}

/// `TEXT=SENSOR`.
#[derive(Clone, Debug)]
pub struct Named {
    pub(crate) text: String,
    pub(crate) sensor: String,
}

impl FromStr for Named {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.rsplit_once('=').map(|(text, sensor)| (text.trim(), sensor.trim())) {
            None | Some(("", _) | (_, "")) => Err("write what is in the file, then = and the sensor's name"),
            Some((text, sensor)) => Ok(Named { text: text.into(), sensor: sensor.into() }),
        }
    }
}

/// A named zone, or a fixed offset.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Zone(pub(crate) TimeZone);

impl FromStr for Zone {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named = || TimeZone::get(text.trim()).ok().filter(|zone| !zone.is_unknown());
        let zone = offset(text.trim()).map(TimeZone::fixed).or_else(named);
        zone.map(Zone).ok_or("give a zone such as Europe/London, or an offset such as +01:00")
    }
}

/// Reads `Z`, `UTC`, `GMT-4`, `UTC +05:30`, `+0100` and the like.
pub(crate) fn offset(text: &str) -> Option<Offset> {
    let is_utc = |name: &str| name.eq_ignore_ascii_case("utc") || name.eq_ignore_ascii_case("gmt");
    if is_utc(text) || text.eq_ignore_ascii_case("z") {
        return Some(Offset::UTC);
    }
    let text = text.split_at_checked(3).filter(|(name, _)| is_utc(name)).map_or(text, |(_, rest)| rest.trim_start());
    let digits = text.strip_prefix(['+', '-', '−'])?.trim_start();
    let (hours, minutes) = match digits.split_once(':') {
        None if digits.len() == 4 => digits.split_at_checked(2)?,
        parts => parts.unwrap_or((digits, "00")),
    };
    let part = |text: &str, end| text.parse::<u8>().ok().map(i32::from).filter(|&it| it < end);
    let seconds = part(hours, 15)? * 3600 + part(minutes, 60).filter(|_| minutes.len() == 2)? * 60;
    Offset::from_seconds(if text.starts_with('+') { seconds } else { -seconds }).ok()
}

macro_rules! keywords {
    ($(#[$doc:meta])* $name:ident, $help:literal, $($variant:ident = $word:literal),+) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum $name { $($variant),+ }

        impl $name {
            pub(crate) fn word(self) -> &'static str {
                match self { $(Self::$variant => $word),+ }
            }
        }

        impl FromStr for $name {
            type Err = &'static str;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                [$(Self::$variant),+].into_iter().find(|it| it.word().eq_ignore_ascii_case(text.trim())).ok_or($help)
            }
        }
    };
}

keywords!(DateOrder, "give dmy, mdy or ymd", Dmy = "dmy", Mdy = "mdy", Ymd = "ymd");
keywords!(Unit, "give C, F or K", Celsius = "C", Fahrenheit = "F", Kelvin = "K");
keywords!(
    /// Before the clocks go back, or after.
    Turn, "give first or second", First = "first", Second = "second"
);
