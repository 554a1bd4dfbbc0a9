//! Turns what clients send into a [`Batch`]. All of it is pure, and none of it trusts its input.
//!
//! A flaw in one item costs only that item, which keeps its place so that the receipt can name it. Only a body that
//! cannot be split into items is refused whole.

mod decimal;
mod json;
mod known;
mod lines;
mod mapped;
mod precision;
mod published;
mod series;
mod tagged;

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

pub use decimal::Thousandths;
pub use json::{json, json_with_optional_times};
pub use known::KnownLines;
pub(crate) use lines::unmarked_lines;
pub use lines::{line_protocol, origin_of};
pub use mapped::mapped;
pub use precision::Precision;
pub use published::Published;
pub(crate) use series::DEVICE;
pub use series::{Naming, Origin, Series, SeriesKey, line_of};
pub use tiertrack_depot::Dating;
use tiertrack_depot::{Incoming, Malformed};
use tiertrack_mapping::{BadReading, Place, Unusable};
use tiertrack_query::{MAX_BATCH, MAX_NAME, Time};

/// A batch remembers the names of this many fields that are not sensors.
const MOST_EXTRAS: usize = 64;
/// And the text of this many flawed items, for the control room to show.
const MOST_EXCERPTS: usize = 8;

/// Why one item is not a reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("expected an object with one sensor, one time and one value")]
    Shape,
    #[error("the sensor is missing, or is not text")]
    Sensor,
    #[error("the time is missing, or is not a whole number of Unix milliseconds")]
    Time,
    #[error("the time seems to be in {}; send Unix milliseconds, or if it is in those, set the sensor's clock", .0.name())]
    TimeUnit(Precision),
    #[error("the timestamp seems to be in {}; add `precision={}` to the URL, or else set the sender's clock", .0.name(), .0.code())]
    Precision(Precision),
    #[error("the value is missing, or is not a number")]
    Value,
    #[error("the value is outside ±1e9")]
    Range,
    #[error("this is not valid line protocol")]
    Line,
    #[error("this line has a carriage return inside it; end each line with a line feed")]
    CarriageReturn,
    #[error(
        "a line with a `sensor` tag needs a field named `value`, or only one field, or a sensor named `SENSOR/FIELD`"
    )]
    Fields,
    #[error("its measurement, tags and field name are over {} bytes; send fewer tags", series::LONGEST_SERIES)]
    LongSeries,
    #[error(transparent)]
    Mapped(#[from] BadReading),
}

/// Why a whole body is refused.
#[derive(Debug, thiserror::Error)]
pub enum BadBody {
    #[error("expected a JSON array of readings: {0}")]
    Json(#[from] serde_json::Error),
    #[error("the body is not UTF-8: {0}")]
    Text(#[from] std::str::Utf8Error),
    #[error("a batch holds at most {MAX_BATCH} readings; split it")]
    TooMany,
    #[error("this depot has no mapping of that name with `webhook = true`")]
    NoWebhook,
    #[error(transparent)]
    Unmappable(#[from] Unusable),
}

/// The start of a message, as text.
pub fn excerpt(message: &[u8]) -> String {
    String::from_utf8_lossy(&message[..message.len().min(200)]).into_owned()
}

/// What came beside the readings, and was passed over.
#[derive(Clone, Copy, Default)]
pub(crate) struct PassedOver {
    pub count: usize,
    /// The first and the last time that it states, as far as it would be readings if their sensors had been put here.
    pub times: Option<(Time, Time)>,
    pub has_undated: bool,
}

impl PassedOver {
    fn note_time(&mut self, time: Option<Time>) {
        self.has_undated |= time.is_none();
        self.times =
            time.map(|it| self.times.map_or((it, it), |(first, last)| (first.min(it), last.max(it)))).or(self.times);
    }
}

/// One line of line protocol, or several together that have no items.
#[derive(Clone)]
pub(crate) struct Line {
    /// Where it is in the body, and where its items end in the batch.
    bytes: Range<u32>,
    items_end: u32,
    /// Something in it was passed over.
    pub has_rest: bool,
}

impl Line {
    pub fn text(&self) -> Range<usize> {
        self.bytes.start as usize..self.bytes.end as usize
    }
}

#[derive(Clone)]
struct Item {
    sensor: Range<usize>,
    time: Time,
    value: i64,
    dating: Dating,
    /// Its line's place in [`Batch::origins`], if it came as a line, for a sensor that the depot has had.
    origin: Option<u32>,
    /// The LoRaWAN frame that it came in.
    frame: Option<NonZeroU64>,
    /// Where its value was in its message or line, unless that was the depot's own JSON.
    place: Option<Place>,
}

/// Readings in order, some perhaps flawed. It owns its data, so it can cross threads.
#[derive(Clone, Default)]
pub struct Batch {
    names: String,
    items: Vec<Result<Item, Flaw>>,
    /// What came beside the readings and was passed over, such as a field `battery` that names no sensor.
    pub extras: BTreeSet<String>,
    pub(crate) passed_over: PassedOver,
    /// Those that it was read from, if it came as line protocol.
    lines: Vec<Line>,
    /// Some reading is a frame's, or has no time of its own that is sure to stand.
    pub(crate) is_unusual: bool,
    /// A mapping found its times, and may find others once it has been edited.
    pub(crate) is_mapped: bool,
    origins: Vec<Arc<Origin>>,
    flaws: usize,
    /// Of the first flawed items, in order.
    excerpts: Vec<String>,
}

impl Batch {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Result<Incoming<'_>, Flaw>> {
        self.items.iter().map(|item| item.as_ref().map(|item| self.incoming(item)).map_err(|flaw| *flaw))
    }

    /// With their indexes.
    pub fn readings(&self) -> impl Iterator<Item = (usize, Incoming<'_>)> {
        (0..self.items.len()).filter_map(|index| Some((index, self.reading(index)?)))
    }

    pub fn reading(&self, index: usize) -> Option<Incoming<'_>> {
        self.items[index].as_ref().ok().map(|item| self.incoming(item))
    }

    /// Each with the indexes of its items.
    pub(crate) fn lines(&self) -> impl Iterator<Item = (&Line, Range<usize>)> {
        let mut start = 0;
        self.lines
            .iter()
            .map(move |it| (it, std::mem::replace(&mut start, it.items_end as usize)..it.items_end as usize))
    }

    /// As the depot takes them.
    pub fn for_intake(&self) -> impl Iterator<Item = Result<Incoming<'_>, Malformed<'_>>> {
        let mut excerpts = self.excerpts.iter().map(String::as_str);
        self.iter().map(move |item| {
            item.map_err(|flaw| Malformed { why: flaw.to_string(), excerpt: excerpts.next().unwrap_or("") })
        })
    }

    /// Adds the items of a message that was parsed by itself.
    pub fn append(&mut self, other: &Batch) -> Result<(), BadBody> {
        other.extras.iter().for_each(|name| self.note_extra(name));
        if self.items.len() + other.items.len() > MAX_BATCH {
            return Err(BadBody::TooMany);
        }
        let (names, origins) = (self.names.len(), self.origins.len() as u32);
        let moved = |item: Item| Item {
            sensor: item.sensor.start + names..item.sensor.end + names,
            origin: item.origin.map(|no| no + origins),
            ..item
        };
        self.items.extend(other.items.iter().map(|item| item.clone().map(moved)));
        self.names.push_str(&other.names);
        self.origins.extend_from_slice(&other.origins);
        self.flaws += other.flaws;
        self.is_unusual |= other.is_unusual;
        Ok(())
    }

    fn frame_last(&mut self, frame: Option<NonZeroU64>) {
        self.is_unusual |= frame.is_some();
        self.items.last_mut().into_iter().flatten().for_each(|item| item.frame = frame);
    }

    fn place_last(&mut self, place: Place) {
        self.items.last_mut().into_iter().flatten().for_each(|item| item.place = Some(place));
    }

    pub fn place_of(&self, index: usize) -> Option<Place> {
        self.items[index].as_ref().ok()?.place
    }

    /// The LoRaWAN frame that an item came in.
    pub(crate) fn frame_of(&self, index: usize) -> Option<u64> {
        self.items[index].as_ref().ok()?.frame.map(NonZeroU64::get)
    }

    /// Says what the items since the last call were parsed from.
    pub fn attribute(&mut self, source: impl Fn() -> String) {
        self.excerpts.resize_with(self.flaws.min(MOST_EXCERPTS), source);
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.names.len()
            + size_of_val(self.items.as_slice())
            + size_of_val(self.lines.as_slice())
            + self.origins.iter().map(|it| it.bytes()).sum::<usize>()
    }

    pub fn push(&mut self, item: Result<Incoming, Flaw>) -> Result<(), BadBody> {
        self.push_as(item, Dating::Stated)
    }

    fn push_as(&mut self, item: Result<Incoming, Flaw>, dating: Dating) -> Result<(), BadBody> {
        if self.items.len() == MAX_BATCH {
            return Err(BadBody::TooMany);
        }
        self.is_unusual |= dating != Dating::Stated;
        self.flaws += usize::from(item.is_err());
        self.items.push(item.map(|Incoming { sensor, time, value }| {
            let start = self.names.len();
            // One long name can stand for thousands of readings. What is kept of it is still too long to be any sensor's.
            self.names.push_str(&sensor[..sensor.ceil_char_boundary(MAX_NAME + 1)]);
            let sensor = start..self.names.len();
            Item { sensor, time, value, dating, origin: None, frame: None, place: None }
        }));
        Ok(())
    }

    /// Drops the items at these indexes, which are in order and are all readings.
    pub fn remove(&mut self, indexes: &[usize]) {
        let mut index = 0..;
        self.items.retain(|_| index.next().is_some_and(|index| indexes.binary_search(&index).is_err()));
    }

    pub fn is_undated(&self, index: usize) -> bool {
        self.dating(index) == Dating::OnArrival
    }

    pub fn dating(&self, index: usize) -> Dating {
        self.items[index].as_ref().map_or(Dating::Stated, |item| item.dating)
    }

    /// Whether the depot chooses the time of any of its readings.
    pub fn may_be_redated(&self) -> bool {
        self.is_unusual && self.items.iter().flatten().any(|item| item.dating != Dating::Stated)
    }

    /// The readings that came as lines, with their indexes.
    pub fn tagged(&self) -> impl Iterator<Item = (usize, Incoming<'_>, &Origin)> + Clone {
        self.items.iter().enumerate().filter_map(|(index, item)| {
            let item = item.as_ref().ok()?;
            Some((index, self.incoming(item), &*self.origins[item.origin? as usize]))
        })
    }

    fn incoming(&self, Item { sensor, time, value, .. }: &Item) -> Incoming<'_> {
        Incoming { sensor: &self.names[sensor.clone()], time: *time, value: *value }
    }

    pub fn time_of(&self, index: usize) -> Time {
        self.items[index].as_ref().map_or(0, |item| item.time)
    }

    pub fn note_extra(&mut self, name: &str) {
        self.passed_over.count += 1;
        if self.extras.len() < MOST_EXTRAS && !self.extras.contains(name) {
            self.extras.insert(format!("{name:.200}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    pub fn items(batch: &Batch) -> Vec<Result<(&str, Time, i64), Flaw>> {
        batch.iter().map(|item| item.map(|reading| (reading.sensor, reading.time, reading.value))).collect()
    }

    #[test]
    fn messages_that_are_joined_keep_their_devices() {
        let mut all = Batch::default();
        for (sensor, device) in [("freezer", "a1"), ("door", "b2"), ("freezer", "c3")] {
            let mut own = Batch::default();
            own.push(Ok(Incoming { sensor, time: 1, value: 2 })).unwrap();
            own.sent_last_by(device);
            all.append(&own).unwrap();
        }
        let devices = all.tagged().map(|(_, reading, origin)| (reading.sensor, origin.device().unwrap()));
        assert_eq!(Vec::from_iter(devices), [("freezer", "a1"), ("door", "b2"), ("freezer", "c3")]);
    }

    const NEARLY_VALID: &str =
        r#"(\[|\]|\{|\}|,|:| |\n|=|\\|"|"(sensor|time|value)":|sensor=|value=|-?[0-9]{1,22}|NaN|[.eEi+tu#é]){0,40}"#;

    proptest! {
        #[test]
        fn no_input_panics(bytes in prop_oneof![any::<Vec<u8>>(), NEARLY_VALID.prop_map(String::into_bytes)]) {
            for batch in [json(&bytes, None), json(&bytes, Some("s")), line_protocol(&bytes, Precision::H, 0, &Default::default())] {
                prop_assert!(batch.map_or(0, |batch| items(&batch).len()) <= bytes.len());
            }
        }
    }
}
