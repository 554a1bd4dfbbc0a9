//! Times as text, in UTC unless a zone is given.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;
use tiertrack_query::{Time, Zone};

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

/// Such as `2027-01-04T01:30:00.000-08:00`.
pub fn in_zone(time: Time, zone: Zone) -> String {
    let minutes = (zone.local(time) - time) / 60_000;
    let offset = format!("{}{:02}:{:02}", if minutes < 0 { '-' } else { '+' }, minutes.abs() / 60, minutes.abs() % 60);
    rfc3339(zone.local(time)).replace('Z', if minutes == 0 { "Z" } else { &offset })
}

/// Reads a date, a date and a time, or Unix milliseconds. A time is in UTC unless it ends with an offset.
pub fn parse(text: &str) -> Result<Time, &'static str> {
    parse_in(text, Zone::UTC)
}

pub fn parse_in(text: &str, zone: Zone) -> Result<Time, &'static str> {
    let written = || {
        // A zone in brackets is refused, where it would otherwise be passed over.
        let pieces =
            Pieces::parse(text).ok().filter(|it| it.offset().is_some() || it.time_zone_annotation().is_none())?;
        let local = pieces.date().to_datetime(pieces.time().unwrap_or_default());
        let offset =
            Some(pieces.to_numeric_offset().unwrap_or(Offset::UTC)).filter(|it| it.seconds().abs() < 86_400)?;
        let time = offset.to_timestamp(local).ok()?.as_millisecond();
        Some(if pieces.offset().is_some() { time } else { zone.time_of(time) })
    };
    let time = text.parse().ok().or_else(written).filter(|time| (0..=LAST).contains(time));
    time.ok_or("write it as 2027-01-04, 2027-01-04T09:30:00Z or Unix milliseconds")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_of_a_time_reads_the_same() {
        for text in ["2027-01-04", "2027-01-04 00:00:00", &rfc3339(1_799_020_800_000), "1799020800000"] {
            assert_eq!(parse(text), Ok(1_799_020_800_000), "{text}");
        }
        for text in ["2027-01-04T01:00:00.000+01:00", "2027-01-03T18:30:00-05:30", "2027-01-04T01:00+0100"] {
            assert_eq!(parse(text), Ok(1_799_020_800_000), "{text}");
        }
        for text in ["yesterday", "2027-13-04", "-1", "2027-01-04T00:00:00+25:00", "2027-01-04T00:00[Asia/Tokyo]"] {
            parse(text).unwrap_err();
        }
    }
}
