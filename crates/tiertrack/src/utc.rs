//! Times as text, always in UTC.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use tiertrack_query::Time;

/// The last millisecond of the year 9999.
const LAST: Time = 253_402_300_799_999;

/// Such as `2027-01-04T09:30:00.000Z`.
pub fn rfc3339(time: Time) -> String {
    Rfc3339(time).to_string()
}

/// The same, for writing many times without making a string of each.
pub struct Rfc3339(pub Time);

impl fmt::Display for Rfc3339 {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let since = Duration::from_millis(self.0.clamp(0, LAST).cast_unsigned());
        humantime::format_rfc3339_millis(UNIX_EPOCH + since).fmt(formatter)
    }
}

/// Reads a date, a date and a time, or Unix milliseconds. A time is in UTC unless it ends with an offset.
pub fn parse(text: &str) -> Result<Time, &'static str> {
    let (text, offset) = split_offset(text).unwrap_or((text, 0));
    let is_date = text.len() == "2027-01-04".len();
    let full = if is_date { format!("{text}T00:00:00") } else { text.into() };
    let stated = humantime::parse_rfc3339_weak(&full).ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let time = stated.map(|since| since.as_millis() as Time - offset).or(text.parse().ok());
    time.filter(|time| (0..=LAST).contains(time))
        .ok_or("write it as 2027-01-04, 2027-01-04T09:30:00Z or Unix milliseconds")
}

/// A date and time without its ending such as `+01:00`, and how far ahead of UTC that is.
fn split_offset(text: &str) -> Option<(&str, Time)> {
    let (local, offset) = text.split_at_checked(text.len().checked_sub("+01:00".len())?)?;
    let (sign, rest) =
        offset.strip_prefix('+').map(|rest| (1, rest)).or(offset.strip_prefix('-').map(|it| (-1, it)))?;
    let (hours, minutes) = rest.split_once(':')?;
    let (hours, minutes) = (hours.parse::<u8>().ok()?, minutes.parse::<u8>().ok()?);
    let is_valid = hours < 24 && minutes < 60 && local.contains(':') && !local.ends_with('Z');
    is_valid.then_some((local, sign * (Time::from(hours) * 60 + Time::from(minutes)) * 60_000))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_of_a_time_reads_the_same() {
        for text in ["2027-01-04", "2027-01-04 00:00:00", &rfc3339(1_799_020_800_000), "1799020800000"] {
            assert_eq!(parse(text), Ok(1_799_020_800_000), "{text}");
        }
        for text in ["2027-01-04T01:00:00.000+01:00", "2027-01-03T18:30:00-05:30"] {
            assert_eq!(parse(text), Ok(1_799_020_800_000), "{text}");
        }
        for text in ["yesterday", "2027-13-04", "-1", "2027-01-04T00:00:00+25:00"] {
            parse(text).unwrap_err();
        }
    }
}
