//! What objects are called.

use std::fmt::Write;
use std::ops::RangeInclusive;

use object_store::path::Path;

use crate::object::{Digest, digest};

pub(crate) const INCOMING: &str = "incoming";
pub(crate) const HOURS: &str = "hours";
pub(crate) const DAYS: &str = "days";
pub(crate) const SENSORS: &str = "sensors";
pub(crate) const MOVES: &str = "moves";
pub(crate) const LEAVING: &str = "leaving";
pub(crate) const RELEASED: &str = "released";
pub(crate) const RETIRED: &str = "retired";
pub(crate) const AHEAD: &str = "ahead";
pub(crate) const RECEIPTS: &str = "receipts";
pub(crate) const TOTALS: &str = "totals";
pub(crate) const FLEET: &str = "fleet";
pub(crate) const IDS: &str = "id";
pub(crate) const ASIDE: &str = "aside";

/// File systems allow 255 bytes.
const LONGEST_SEGMENT: usize = 120;

/// A name from the fleet as one segment of a path, which is safe in any store.
pub(crate) fn segment(name: &str) -> String {
    let mut text = String::new();
    for byte in name.bytes() {
        match byte {
            b'0'..=b'9' | b'A'..=b'Z' | b'a'..=b'z' | b'-' | b'_' => text.push(byte.into()),
            _ => write!(text, "={byte:02x}").expect("a string can grow"),
        }
    }
    if text.is_empty() || text.len() > LONGEST_SEGMENT {
        text.truncate(LONGEST_SEGMENT - 34);
        text = format!("{text}=={}", hex(&digest(name.as_bytes())));
    }
    text
}

/// The name that a segment stands for. A long one cannot be recovered.
pub(crate) fn name_of(segment: &str) -> Option<String> {
    let mut parts = segment.split('=');
    let mut bytes = Vec::from(parts.next()?);
    for part in parts {
        let (code, rest) = part.split_at_checked(2)?;
        bytes.push(u8::from_str_radix(code, 16).ok()?);
        bytes.extend(rest.bytes());
    }
    String::from_utf8(bytes).ok()
}

/// The folder of a hub, depot or sensor at one level.
pub(crate) fn folder(level: &str, name: &str) -> Path {
    Path::from_iter([level, &segment(name)])
}

/// The object that says that a depot's folders hold readings of a sensor.
pub(crate) fn marker(sensor: &str, depot: &str) -> Path {
    folder(SENSORS, sensor).join(segment(depot))
}

/// The object that says when the fleet put a sensor at a depot. Both are given by their segments.
pub(crate) fn arrival(sensor: &str, depot: &str, time: i64) -> Path {
    Path::from_iter([MOVES, sensor, depot, &format!("{time:013}")])
}

/// The object that says when a depot, given by its segment, left the fleet.
pub(crate) fn retirement(depot: &str, time: i64) -> Path {
    Path::from_iter([RETIRED, depot, &format!("{time:013}")])
}

/// The object that says when a version of the fleet moved sensors away from a depot.
pub(crate) fn departure(depot: &str, version: u32, time: i64) -> Path {
    folder(LEAVING, depot).join(version.to_string()).join(format!("{time:013}"))
}

/// The object that says when a depot logged that it takes no more readings of the sensors that had left it by a version.
pub(crate) fn release(depot: &str, version: u32, logged_at: i64) -> Path {
    folder(RELEASED, depot).join(version.to_string()).join(format!("{logged_at:013}"))
}

/// The object that says that an arrival, a departure or a retirement was stored. Nothing else would show that one is missing.
pub(crate) fn receipt(of: &Path) -> Path {
    Path::from(RECEIPTS).parts().chain(of.parts()).collect()
}

/// Whether it is named as an arrival, a retirement or a receipt is. Whatever else is in their folders is not ours.
pub(crate) fn is_dated(path: &Path) -> bool {
    path.filename().is_some_and(|name| name.len() >= 13 && name.bytes().all(|byte| byte.is_ascii_digit()))
}

/// Its time, and the segment of its depot.
pub(crate) fn parse_arrival(path: &Path) -> Option<(i64, String)> {
    let [_, _, depot, time] = path.as_ref().split('/').collect::<Vec<_>>()[..] else { return None };
    Some((time.parse().ok()?, depot.into()))
}

/// The segment that names the hub, depot or sensor.
pub(crate) fn owner(path: &Path) -> &str {
    path.as_ref().split('/').nth(1).unwrap_or_default()
}

/// The last segment of an object's path. With it, a reader can pass over most objects without opening them.
pub(crate) struct Name {
    /// The first and last log time that it accounts for.
    pub logged: RangeInclusive<i64>,
    /// The first and last time of a reading in it, counted, pending or rejected, or zeros if it has none.
    pub read: RangeInclusive<i64>,
    /// Of its index, in hexadecimal.
    pub digest: String,
}

impl Name {
    pub fn parse(path: &Path) -> Option<Name> {
        let fields: Vec<_> = path.filename()?.strip_suffix(".tta")?.split('_').collect();
        let [first_logged, last_logged, first, last, digest] = fields[..] else { return None };
        let range = |first: &str, last: &str| Some(first.parse().ok()?..=last.parse().ok()?);
        Some(Name { logged: range(first_logged, last_logged)?, read: range(first, last)?, digest: digest.into() })
    }

    pub fn text(&self) -> String {
        let range = |range: &RangeInclusive<i64>| format!("{:013}_{:013}", range.start(), range.end());
        format!("{}_{}_{}.tta", range(&self.logged), range(&self.read), self.digest)
    }
}

/// The first 128 bits.
pub(crate) fn hex(digest: &Digest) -> String {
    digest[..16].iter().map(|byte| format!("{byte:02x}")).collect()
}
