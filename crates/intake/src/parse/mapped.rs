//! Messages in a gateway's own shape, read by one of the fleet's mappings.

use tiertrack_depot::Incoming;
use tiertrack_mapping::{Captures, Extracted, Extraction, Mapping, Site};
use tiertrack_query::Time;

use super::{BadBody, Batch, Dating, Flaw, decimal, excerpt};
use crate::vocabulary::Vocabulary;

/// `is_sensor` says whether a field that need not be a sensor's is to be read, at that time or none.
pub fn mapped(
    source: (&Mapping, &Captures),
    message: &[u8],
    now: Time,
    vocabulary: &Vocabulary,
    is_sensor: &dyn Fn(&str, Option<Time>) -> bool,
) -> Result<Batch, BadBody> {
    batch_of(extract(source, message, now, vocabulary, is_sensor)?, message)
}

/// The same for a broker's message, which may have waited for any time. So it also has the values of every sensor that the depot has had.
/// Only the depot can judge those. A device goes on sending a field that has been retired, so one that is no value is no error.
pub(super) fn mapped_with_former(
    source: (&Mapping, &Captures),
    message: &[u8],
    now: Time,
    vocabulary: &Vocabulary,
    is_sensor: &dyn Fn(&str, Option<Time>) -> bool,
) -> Result<Batch, BadBody> {
    let mut extraction = extract(source, message, now, vocabulary, is_sensor)?;
    let is_former = |it: &mut Extracted| vocabulary.retired.contains_key(&it.sensor) && incoming(it).is_ok();
    for former in extraction.strangers.extract_if(.., is_former) {
        extraction.extras.remove(&former.sensor);
        extraction.readings.push(Ok(former));
    }
    batch_of(extraction, message)
}

fn extract(
    (mapping, captures): (&Mapping, &Captures),
    message: &[u8],
    now: Time,
    vocabulary: &Vocabulary,
    is_sensor: &dyn Fn(&str, Option<Time>) -> bool,
) -> Result<Extraction, BadBody> {
    let site = Site { is_sensor, has_sensor_starting: &|start| vocabulary.has_sensor_starting(start), now };
    Ok(mapping.extract(captures, message, site)?)
}

fn batch_of(extraction: Extraction, message: &[u8]) -> Result<Batch, BadBody> {
    let mut batch = Batch { is_mapped: true, ..Batch::default() };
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
