//! The series that release 0.4.0 kept for each sensor. It kept no tags, so the first line that fits supplies them.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Files;
use crate::parse::{Series, SeriesKey, line_of};
use crate::side_file::SideFile;

#[derive(Clone, Serialize, Deserialize)]
pub struct Untagged {
    measurement: String,
    field: String,
    is_mapped: bool,
}

/// By sensor, the one that had it. Of several that a mapping read, that is the first to have come.
pub fn read(files: &Arc<dyn Files>) -> io::Result<HashMap<String, Option<Untagged>>> {
    let mut holders = HashMap::new();
    SideFile::open(files, "measurements", |(name, all): (String, Vec<Untagged>)| {
        holders.insert(name, all.iter().rfind(|it| it.is_mapped).or(all.first()).cloned());
    })?;
    Ok(holders)
}

impl Untagged {
    fn measurement(&self) -> &str {
        self.measurement.trim_start_matches('\u{feff}')
    }

    /// The field was not kept if a mapping chose it.
    fn field<'a>(&'a self, like: &'a Series) -> &'a str {
        if self.is_mapped { &like.field } else { &self.field }
    }

    pub fn may_be(&self, series: &Series) -> bool {
        series.key.measurement == self.measurement() && series.field == self.field(series)
    }

    /// What its lines may have been, given another series of its sensor.
    pub fn lines(&self, sensor: &str, other: &Series) -> [String; 3] {
        let (alike, tagged) =
            (other.key.under(self.measurement()), SeriesKey::new(self.measurement(), [("sensor", sensor)]));
        [line_of(&alike, &self.field), line_of(&alike, self.field(other)), line_of(&tagged, &self.field)]
    }
}
