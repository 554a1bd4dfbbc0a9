//! Messages in a gateway's own shape, read by one of the fleet's mappings.

use tiertrack_depot::Incoming;
use tiertrack_mapping::{Captures, Extracted, Mapping, Site};
use tiertrack_query::Time;

use super::{BadBody, Batch, Dating, Flaw, decimal, excerpt};
use crate::daemon::depot::vocabulary::Vocabulary;

/// `is_sensor` says whether a field that need not be a sensor's is to be read, at that time or none.
pub fn mapped(
    (mapping, captures): (&Mapping, &Captures),
    message: &[u8],
    now: Time,
    vocabulary: &Vocabulary,
    is_sensor: &dyn Fn(&str, Option<Time>) -> bool,
) -> Result<Batch, BadBody> {
    let site = Site { is_sensor, has_sensor_starting: &|start| vocabulary.has_sensor_starting(start), now };
    let (extraction, mut batch) = (mapping.extract(captures, message, site)?, Batch::default());
    extraction.extras.iter().for_each(|name| batch.note_extra(name));
    for reading in &extraction.readings {
        match reading {
            Ok(Extracted { sensor, time, may_repeat_time, value }) => {
                let dating = match (time, may_repeat_time) {
                    (None, _) => Dating::OnArrival,
                    (Some(_), true) => Dating::Repeatable,
                    (Some(_), false) => Dating::Stated,
                };
                let reading = decimal::value(value).map(|value| Incoming { sensor, time: time.unwrap_or(0), value });
                batch.push_as(reading, dating)?;
            }
            Err(bad) => batch.push(Err(Flaw::from(*bad)))?,
        }
    }
    batch.attribute(|| excerpt(message));
    Ok(batch)
}
