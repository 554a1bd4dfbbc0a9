//! Messages in a gateway's own shape, read by one of the fleet's mappings.

use tiertrack_depot::Incoming;
use tiertrack_mapping::{Captures, Extracted, Mapping, Site};
use tiertrack_query::Time;

use super::{BadBody, Batch, Dating, Flaw, decimal, excerpt};
use crate::vocabulary::Vocabulary;

/// `is_sensor` says whether a field that need not be a sensor's is to be read, at that time or none.
pub fn mapped(
    (mapping, captures): (&Mapping, &Captures),
    message: &[u8],
    now: Time,
    vocabulary: &Vocabulary,
    is_sensor: &dyn Fn(&str, Option<Time>) -> bool,
) -> Result<Batch, BadBody> {
    let site = Site { is_sensor, has_sensor_starting: &|start| vocabulary.has_sensor_starting(start), now };
    let (extraction, mut batch) =
        (mapping.extract(captures, message, site)?, Batch { is_mapped: true, ..Batch::default() });
    extraction.extras.iter().for_each(|name| batch.note_extra(name));
    for reading in &extraction.readings {
        match reading {
            Ok(reading) => {
                batch.push_as(incoming(reading), dating(reading))?;
                batch.frame_last(reading.frame);
                batch.place_last(reading.place);
                reading.device.iter().for_each(|id| batch.sent_last_by(id));
            }
            Err(bad) => batch.push(Err(Flaw::from(*bad)))?,
        }
    }
    extraction.strangers.iter().for_each(|it| batch.passed_over.note_time(it.time));
    batch.passed_over.count += extraction.strangers.len();
    batch.attribute(|| excerpt(message));
    Ok(batch)
}

fn incoming(Extracted { sensor, time, value, .. }: &Extracted) -> Result<Incoming<'_>, Flaw> {
    decimal::value(value).map(|value| Incoming { sensor, time: time.unwrap_or(0), value })
}

fn dating(reading: &Extracted) -> Dating {
    match (reading.time, reading.may_repeat_time) {
        (None, _) => Dating::OnArrival,
        (Some(_), true) => Dating::Repeatable,
        (Some(_), false) => Dating::Stated,
    }
}

impl Batch {
    /// Whether the mapping found no value in the message, so that it may be read in another way.
    pub fn has_found_nothing(&self) -> bool {
        self.iter().all(|item| matches!(item, Err(Flaw::Mapped(bad)) if bad.is_of_shape()))
    }
}
