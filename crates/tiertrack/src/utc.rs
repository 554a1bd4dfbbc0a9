//! Times as text, in UTC unless a zone is given.

use std::fmt;

use tiertrack_protocol::clock::YEAR_2000;
pub use tiertrack_query::{Rfc3339, rfc3339};
use tiertrack_query::{Time, Zone};

/// Such as `2027-01-04T01:30:00.000-08:00`.
pub struct InZone(pub Time, pub Zone);

impl fmt::Display for InZone {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let local = self.1.local(self.0);
        match (local - self.0) / 60_000 {
            0 => Rfc3339(local).fmt(out),
            minutes => {
                let (clock, sign) = (rfc3339(local), if minutes < 0 { '-' } else { '+' });
                write!(out, "{}{sign}{:02}:{:02}", clock.trim_end_matches('Z'), minutes.abs() / 60, minutes.abs() % 60)
            }
        }
    }
}

pub fn in_zone(time: Time, zone: Zone) -> String {
    InZone(time, zone).to_string()
}

/// Reads a date, a date and a time, or Unix milliseconds. A time is in UTC unless it ends with an offset.
pub fn parse(text: &str) -> Result<Time, &'static str> {
    parse_in(Zone::UTC, text)
}

/// The same in a zone. No reading is from before 2000, so a number that would be is a year, a date without dashes, or seconds.
pub fn parse_in(zone: Zone, text: &str) -> Result<Time, &'static str> {
    match text.parse() {
        Ok(20_000_101..=99_991_231) => zone.parse_time(&format!("{text}T00")),
        Ok(2000..YEAR_2000) => {
            Err("as Unix milliseconds that is before 2000; write it as 2027-01-04, or give 0 for the beginning")
        }
        _ => zone.parse_time(text),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_without_dashes_is_a_date_and_a_year_or_seconds_are_refused() {
        assert_eq!(parse("20270104"), parse("2027-01-04"));
        assert_eq!(parse("0"), Ok(0));
        for text in ["2027", "202701", "20271304", "1799020800", "202701040930"] {
            parse(text).expect_err(text);
        }
    }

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
