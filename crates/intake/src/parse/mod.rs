//! Turns what clients send into a [`Batch`]. All of it is pure, and none of it trusts its input.
//!
//! A flaw in one item costs only that item, which keeps its place so that the receipt can name it. Only a body that
//! cannot be split into items is refused whole.

mod decimal;
mod json;
mod lines;
mod mapped;
mod precision;
mod published;
mod series;
mod tagged;

use std::collections::{BTreeSet, HashMap};
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

pub use decimal::Thousandths;
pub use json::{json, json_with_optional_times};
pub use lines::{line_protocol, origin_of};
pub use mapped::mapped;
pub use precision::Precision;
pub use published::Published;
pub use series::{Naming, Origin, Series, SeriesKey, line_of};
use tiertrack_depot::{Incoming, Malformed};
use tiertrack_mapping::{BadReading, Place, Unusable};
use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{MAX_BATCH, MAX_NAME, Time};

use crate::kept::{Part, Stranger};
use crate::vocabulary::Vocabulary;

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
    #[error(transparent)]
    Unmappable(#[from] Unusable),
}

/// The start of a message, as text.
pub fn excerpt(message: &[u8]) -> String {
    String::from_utf8_lossy(&message[..message.len().min(200)]).into_owned()
}

/// How far a reading's time is its sender's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Dating {
    Stated,
    /// The sender may have given the same time to another value before it.
    Repeatable,
    /// It came without a time, so [`Batch::date`] gives it one.
    OnArrival,
}

/// What tells a request that is sent again from a new one: hashes of its `Idempotency-Key` and of its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestKey {
    pub key: u128,
    pub body: u64,
}

#[derive(Clone)]
struct Item {
    sensor: Range<usize>,
    time: Time,
    value: i64,
    dating: Dating,
    /// It has been given its time for good.
    is_fixed: bool,
    /// Its line's place in [`Batch::origins`], if it came as a line, for a sensor that the depot has had.
    origin: Option<u32>,
    /// The LoRaWAN frame that it came in.
    frame: Option<NonZeroU64>,
    /// Where its value was in its message or line, unless that was the depot's own JSON.
    place: Option<Place>,
}

impl Item {
    fn is_undated(&self) -> bool {
        self.dating == Dating::OnArrival
    }
}

/// Readings in order, some perhaps flawed. It owns its data, so it can cross threads.
#[derive(Clone, Default)]
pub struct Batch {
    names: String,
    items: Vec<Result<Item, Flaw>>,
    /// What came beside the readings and was passed over, such as a field `battery` that names no sensor.
    pub extras: BTreeSet<String>,
    /// Those of them that would be readings, if their sensors had been put here.
    pub strangers: Vec<Stranger>,
    /// What it was read from, as far as another fleet may read more in that. A part takes over its strangers.
    pub parts: Vec<Part>,
    /// It had no room for all the parts that are worth keeping.
    pub lacks_strangers: bool,
    /// The first item of a line that it had no room for, and that is worth keeping only if an item of it is unused.
    pub lacks_parts_from: Option<usize>,
    /// Tells whoever has handed it over which items were [removed](Batch::remove) as unused.
    pub removed: Arc<OnceLock<Vec<usize>>>,
    /// A stranger in it has no time.
    pub may_keep_undated: bool,
    /// Its readings were acknowledged before the depot heard of their sensors.
    pub was_kept: bool,
    /// What it was read with, if its sender keeps each reading of a sensor that this lacks and that intake rejects.
    pub read_with: Option<Arc<Vocabulary>>,
    /// How often something was passed over.
    passed_over: usize,
    /// If it is too wide, the rest is left for its sender to offer again, and is not rejected.
    pub is_divisible: bool,
    /// Unless it is a gateway's.
    pub brought_by: Option<tiertrack_depot::Origin>,
    pub key: Option<RequestKey>,
    /// A mapping found its times, and may find others once it has been edited.
    pub is_mapped: bool,
    origins: Vec<Arc<Origin>>,
    flaws: usize,
    /// Of the first flawed items, in order.
    excerpts: Vec<String>,
}

impl Batch {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Result<Incoming<'_>, Flaw>> {
        self.items.iter().map(|item| item.as_ref().map(|item| self.incoming(item)).map_err(|flaw| *flaw))
    }

    /// The readings from this index on, with their indexes.
    pub fn readings_from(&self, first: usize) -> impl Iterator<Item = (usize, Incoming<'_>)> {
        (first..)
            .zip(&self.items[first..])
            .filter_map(|(index, item)| Some((index, self.incoming(item.as_ref().ok()?))))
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
        for (index, item) in other.iter().enumerate() {
            self.push_as(item, other.dating(index))?;
            self.frame_last(other.items[index].as_ref().ok().and_then(|item| item.frame));
        }
        Ok(())
    }

    fn frame_last(&mut self, frame: Option<NonZeroU64>) {
        self.items.last_mut().into_iter().flatten().for_each(|item| item.frame = frame);
    }

    fn place_last(&mut self, place: Place) {
        self.items.last_mut().into_iter().flatten().for_each(|item| item.place = Some(place));
    }

    pub fn place_of(&self, index: usize) -> Option<Place> {
        self.items[index].as_ref().ok()?.place
    }

    /// The readings of LoRaWAN frames, with their indexes.
    pub fn framed(&self) -> impl Iterator<Item = (usize, Incoming<'_>, u64)> {
        let items = self.items.iter().enumerate().filter_map(|(index, item)| Some((index, item.as_ref().ok()?)));
        items.filter_map(|(index, item)| item.frame.map(|frame| (index, self.incoming(item), frame.get())))
    }

    /// Says what the items since the last call were parsed from.
    pub fn attribute(&mut self, source: impl Fn() -> String) {
        self.excerpts.resize_with(self.flaws.min(MOST_EXCERPTS), source);
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        let strangers =
            self.strangers.iter().map(Stranger::bytes).chain(self.parts.iter().map(Part::bytes)).sum::<usize>();
        self.names.len()
            + size_of_val(self.items.as_slice())
            + strangers
            + self.origins.iter().map(|it| it.bytes()).sum::<usize>()
    }

    pub fn push(&mut self, item: Result<Incoming, Flaw>) -> Result<(), BadBody> {
        self.push_as(item, Dating::Stated)
    }

    fn push_as(&mut self, item: Result<Incoming, Flaw>, dating: Dating) -> Result<(), BadBody> {
        if self.items.len() == MAX_BATCH {
            return Err(BadBody::TooMany);
        }
        self.flaws += usize::from(item.is_err());
        self.items.push(item.map(|Incoming { sensor, time, value }| {
            let start = self.names.len();
            // One long name can stand for thousands of readings. What is kept of it is still too long to be any sensor's.
            self.names.push_str(&sensor[..sensor.ceil_char_boundary(MAX_NAME + 1)]);
            let sensor = start..self.names.len();
            Item { sensor, time, value, dating, is_fixed: false, origin: None, frame: None, place: None }
        }));
        Ok(())
    }

    /// Drops the items at these indexes, which are in order and are all readings.
    pub fn remove(&mut self, indexes: &[usize]) {
        self.removed.get_or_init(|| indexes.to_vec());
        let mut index = 0..;
        self.items.retain(|_| index.next().is_some_and(|index| indexes.binary_search(&index).is_err()));
    }

    /// What is left without the first `count` items.
    pub fn after(mut self, count: usize) -> Batch {
        let flaws = self.items.drain(..count).filter(Result::is_err).count();
        self.excerpts.drain(..flaws.min(self.excerpts.len()));
        Batch { flaws: self.flaws - flaws, extras: BTreeSet::new(), ..self }
    }

    pub fn is_undated(&self, index: usize) -> bool {
        self.dating(index) == Dating::OnArrival
    }

    pub fn dating(&self, index: usize) -> Dating {
        self.items[index].as_ref().map_or(Dating::Stated, |item| item.dating)
    }

    /// The readings whose times the depot may choose, with their indexes.
    pub fn movable(&self) -> impl Iterator<Item = (usize, Incoming<'_>)> {
        let movable = self.items.iter().enumerate().filter(|(index, _)| self.dating(*index) != Dating::Stated);
        movable.filter_map(|(index, item)| Some((index, self.incoming(item.as_ref().ok()?))))
    }

    /// Whether the depot chooses the time of any of its readings.
    pub fn may_be_redated(&self) -> bool {
        self.movable().next().is_some()
    }

    /// Whether it would count once if it came twice.
    pub fn may_be_sent_again(&self) -> bool {
        self.key.is_some() || !self.may_be_redated()
    }

    /// The readings that came as lines, with their indexes.
    pub fn tagged(&self) -> impl Iterator<Item = (usize, Incoming<'_>, &Origin)> {
        self.items.iter().enumerate().filter_map(|(index, item)| {
            let item = item.as_ref().ok()?;
            Some((index, self.incoming(item), &*self.origins[item.origin? as usize]))
        })
    }

    fn incoming(&self, Item { sensor, time, value, .. }: &Item) -> Incoming<'_> {
        Incoming { sensor: &self.names[sensor.clone()], time: *time, value: *value }
    }

    /// Gives the time `now` to each reading that came without one. A broker hands over its backlog in a burst, so where
    /// that would not be after the sensor's reading before, it is one millisecond after that instead.
    pub fn date(&mut self, now: Time, last_logged: impl Fn(&str) -> Option<Time>) {
        if !self.items.iter().flatten().any(Item::is_undated) {
            return;
        }
        let mut lasts = HashMap::new();
        let may_be_logged = |item: &Item| item.is_undated() || item.time < now + READING_AHEAD;
        for item in self.items.iter_mut().flatten().filter(|item| may_be_logged(item)) {
            let name = &self.names[item.sensor.clone()];
            let last = lasts.entry(name).or_insert_with(|| last_logged(name).unwrap_or(0));
            item.time = if item.is_fixed || !item.is_undated() { item.time } else { now.max(*last + 1) };
            *last = item.time.max(*last);
        }
    }

    pub fn time_of(&self, index: usize) -> Time {
        self.items[index].as_ref().map_or(0, |item| item.time)
    }

    pub fn is_fixed(&self, index: usize) -> bool {
        self.items[index].as_ref().is_ok_and(|item| item.is_fixed)
    }

    /// Gives a reading a time that [`Batch::date`] leaves alone.
    pub fn fix_date(&mut self, index: usize, time: Time) {
        self.items[index].iter_mut().for_each(|item| (item.time, item.is_fixed) = (time, true));
    }

    pub fn note_extra(&mut self, name: &str) {
        self.passed_over += 1;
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
    fn a_reading_without_a_time_is_dated_after_one_just_before_it_whose_clock_is_a_little_fast() {
        for (ahead, dated) in [(2000, 3001), (3_600_000, 1000)] {
            let mut batch = Batch::default();
            for (time, dating) in [(1000 + ahead, Dating::Stated), (0, Dating::OnArrival)] {
                batch.push_as(Ok(Incoming { sensor: "t1", time, value: 4 }), dating).unwrap();
            }
            batch.date(1000, |_| None);
            assert_eq!([batch.time_of(0), batch.time_of(1)], [1000 + ahead, dated]);
        }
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
