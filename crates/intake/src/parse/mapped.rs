//! Messages in a gateway's own shape, read by one of the fleet's mappings.

use tiertrack_depot::Incoming;
use tiertrack_mapping::{Captures, Extracted, Mapping, Site};
use tiertrack_query::Time;

use super::{BadBody, Batch, Dating, Flaw, decimal, excerpt, origin_of};
use crate::kept::{Part, Stranger};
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
    let stranger = |it: &Extracted| Some(Stranger::new(incoming(it).ok()?, dating(it)).in_frame(it.frame));
    batch.strangers = extraction.strangers.iter().filter_map(stranger).collect();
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

    /// Its own readings, in the form in which they can be kept.
    pub fn as_strangers(&self) -> impl Iterator<Item = Stranger> {
        self.items.iter().flatten().map(|item| {
            let mut stranger = Stranger::new(self.incoming(item), item.dating).in_frame(item.frame);
            stranger.line = item.origin.map(|no| self.origins[no as usize].line());
            stranger
        })
    }

    /// The one message that it was read from, with its strangers.
    pub fn take_part(&mut self, message: &[u8]) -> Part {
        let strangers = std::mem::take(&mut self.strangers);
        Part::new(message, (self, 0), strangers, self.passed_over > 0)
    }

    /// Adds one that was kept. If it came without a time, it has been given one for good.
    pub fn push_stranger(&mut self, stranger: &Stranger, vocabulary: &Vocabulary) -> Result<(), BadBody> {
        let origin = match stranger.line.as_ref().map(|line| origin_of(line, &stranger.sensor, vocabulary)) {
            // The fleet that has its sensor reads that line otherwise.
            Some(None) => {
                self.note_extra(&stranger.sensor);
                return Ok(());
            }
            origin => origin.flatten().map(|origin| {
                self.origins.push(origin.into());
                self.origins.len() as u32 - 1
            }),
        };
        let dating = if stranger.is_undated() { Dating::Stated } else { stranger.dating };
        self.push_as(Ok(Incoming { sensor: &stranger.sensor, time: stranger.time, value: stranger.value }), dating)?;
        self.frame_last(stranger.frame);
        self.items.last_mut().into_iter().flatten().for_each(|item| item.origin = origin);
        Ok(())
    }
}
