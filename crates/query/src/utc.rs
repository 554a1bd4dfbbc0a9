//! Times as text, in UTC.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use crate::{LAST_TIME, Time};

/// Such as `2027-01-04T09:30:00.000Z`.
pub fn rfc3339(time: Time) -> String {
    Rfc3339(time).to_string()
}

/// The same, for writing many times without making a string of each.
pub struct Rfc3339(pub Time);

impl fmt::Display for Rfc3339 {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let since = Duration::from_millis(self.0.clamp(0, LAST_TIME).cast_unsigned());
        humantime::format_rfc3339_millis(UNIX_EPOCH + since).fmt(formatter)
    }
}
