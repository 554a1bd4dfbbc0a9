//! Messages in a gateway's own shape, read by one of the fleet's mappings.

use tiertrack_depot::Incoming;
use tiertrack_mapping::{Captures, Extracted, Mapping};
use tiertrack_query::Time;

use super::{BadBody, Batch, Flaw, decimal, excerpt};

pub fn mapped(
    mapping: &Mapping,
    captures: &Captures,
    message: &[u8],
    is_sensor: &dyn Fn(&str, Option<Time>) -> bool,
) -> Result<Batch, BadBody> {
    let (extraction, mut batch) = (mapping.extract(captures, message, is_sensor)?, Batch::default());
    extraction.extras.iter().for_each(|name| batch.note_extra(name));
    for reading in &extraction.readings {
        batch.push(reading.as_ref().map_err(|&bad| Flaw::from(bad)).and_then(
            |Extracted { sensor, time, value }| {
                Ok(Incoming { sensor, time: time.unwrap_or(0), value: decimal::value(value)? })
            },
        ))?;
        batch.mark_last(reading.as_ref().is_ok_and(|reading| reading.time.is_none()));
    }
    batch.attribute(|| excerpt(message));
    Ok(batch)
}
