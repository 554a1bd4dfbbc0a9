//! Runs one mapping over one message.
//!
//! Each part of a message ends in one of three places: it is a reading, it is rejected, or it is listed as unused. Only the
//! second raises an alarm, so it is kept for what was meant for one of the depot's sensors and cannot be read.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::num::NonZeroU64;

use serde_json::Value;

use crate::overlooked::Overlooked;
use crate::path::{Path, Scope};
use crate::repeats::{self, WithRepeats};
use crate::senders::device_id;
use crate::unread::{Seen, is_blank, is_container, parts};
use crate::{Captures, Codec, Mapping, Place, ValueRule, quote_non_numbers, time, unmarked};

/// A message is parsed whole, which takes up to sixteen times its size in memory.
pub const MAX_MESSAGE: usize = 128 << 10;
/// The most values that are read from one message.
const MOST_VALUES: usize = 10_000;

/// What a mapping has to know of the depot.
#[derive(Clone, Copy)]
pub struct Site<'a> {
    /// Whether a name is one of its sensors, for a reading with this time or none.
    pub is_sensor: &'a dyn Fn(&str, Option<i64>) -> bool,
    /// Whether the name of any of its sensors starts so.
    pub has_sensor_starting: &'a dyn Fn(&str) -> bool,
    /// Unix milliseconds.
    pub now: i64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extracted {
    pub sensor: String,
    /// Unix milliseconds. `None` is for the time of arrival.
    pub time: Option<i64>,
    /// The gateway may have given the same time to an earlier value.
    pub may_repeat_time: bool,
    /// Decimal text.
    pub value: String,
    /// In line protocol, the key that it was under.
    pub field: String,
    pub place: Place,
    /// Its LoRaWAN frame, if its time is only when that was heard: 32 bits of its count, and then 32 of a hash of its bytes.
    pub frame: Option<NonZeroU64>,
    /// What sent it, if the mapping has a `device` and the message has that.
    pub device: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extraction {
    pub readings: Vec<Result<Extracted, BadReading>>,
    /// What was passed over: by its sensor's name if it would have one, and otherwise by its path or topic. These are not errors.
    pub extras: BTreeSet<String>,
    /// Those of them that would be readings, if the depot had their sensors.
    pub strangers: Vec<Extracted>,
}

/// Why one value of a message is not a reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReading {
    #[error("the message lacks a part of the sensor's name, or the name is over 200 bytes")]
    Sensor,
    #[error("a part of the sensor's name is not in the item, but in the message around it; start its path with `../`")]
    SensorOutside,
    #[error("the time is missing, or is neither a Unix time nor an ISO 8601 time")]
    Time,
    #[error("the time is local, with no offset; give the mapping a `zone`")]
    NoZone,
    #[error("that local time was skipped when the clocks went forward, so the mapping's `zone` is not the device's")]
    SkippedHour,
    #[error("that local time came twice when the clocks went back; have the device send an offset, or UTC")]
    RepeatedHour,
    #[error("the value is not a number, a boolean, or one of the mapping's words")]
    Value,
    #[error("the message has two values under one key, and only the last is read; give each probe a key of its own")]
    RepeatedKey,
    #[error("the text does not fit the mapping's `pick`")]
    NoFit,
    #[error(
        "a sensor's value is deeper in the message than its `path` says, or in other capitals; mend that, or give `each` or `history`"
    )]
    Misplaced,
    #[error(
        "the message names a sensor, and has no value at its `path`; mend that, or if this is some other event, give `only_with`"
    )]
    NoValue,
    #[error("the message names a sensor in a part that the mapping does not read; mend its `each`, `path` or `sensor`")]
    Unread,
}

impl BadReading {
    /// Whether the mapping found no value at all, so that the message may be in some other shape.
    pub fn is_of_shape(self) -> bool {
        matches!(self, BadReading::Misplaced | BadReading::NoValue | BadReading::Unread)
    }
}

/// Why nothing in a message can be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unusable {
    #[error("the message is over {} KiB, or has over {MOST_VALUES} values", MAX_MESSAGE >> 10)]
    TooLarge,
    #[error("the message is not JSON: {0}")]
    NotJson(String),
    #[error("the message is a bare value, and the mapping looks for fields")]
    NoFields,
    #[error("the message has neither a list nor an object at `{0}`")]
    NoList(String),
    #[error("the uplink has a payload, but nothing at `{0}`; give the device a codec at the network server")]
    Undecoded(String),
}

/// Whether a value has to be one that its rule can read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Values {
    Needed,
    /// Each is taken for zero, to learn only which sensors a message names.
    Ignored,
}

impl Mapping {
    pub fn extract(&self, captures: &Captures, message: &[u8], site: Site) -> Result<Extraction, Unusable> {
        if message.len() > MAX_MESSAGE {
            return Err(Unusable::TooLarge);
        }
        let message = &*unmarked(message);
        // An empty message clears a retained one, or tests a webhook.
        if message.trim_ascii().is_empty() {
            return Ok(Extraction::default());
        }
        let takes_bare_values = self.values.iter().any(|rule| rule.path.as_str().is_empty());
        let unusable = match (parse(message), str::from_utf8(message)) {
            (Ok(json), _) if takes_bare_values || is_container(&json) => {
                return self.read(captures, &json, site, Values::Needed);
            }
            (Err(_), Ok(word)) if takes_bare_values => return self.read(captures, &word.into(), site, Values::Needed),
            (Ok(_), _) => Unusable::NoFields,
            (Err(error), _) => Unusable::NotJson(error.to_string()),
        };
        if captures.topic.is_empty() || self.could_be_for(site, captures, Scope::of(&Value::Null)) {
            return Err(unusable);
        }
        Ok(Extraction { extras: [format!("topic {}", captures.topic)].into(), ..Extraction::default() })
    }

    pub(crate) fn read(
        &self,
        captures: &Captures,
        message: &Value,
        site: Site,
        numbers: Values,
    ) -> Result<Extraction, Unusable> {
        let (found, seen, read, shared) = Default::default();
        let places = Place::all_in(message);
        let mut reader = Reader {
            mapping: self,
            captures,
            site,
            places,
            found,
            seen,
            read,
            shared,
            numbers,
            values: 0,
            frame: None,
            has_overlooked: false,
        };
        let whole = Scope::of(message);
        let list = match &self.each {
            Some(path) => path.get(whole),
            None => Some(message).filter(|message| message.is_array()),
        };
        let outermost: Vec<Scope> = match (list, &self.each) {
            (Some(list), Some(path)) if !is_container(list) => return Err(Unusable::NoList(path.to_string())),
            (Some(list), _) => parts(list).map(|(key, item)| Scope { item, key, ..whole }).collect(),
            (None, Some(_)) => Vec::new(),
            (None, None) => vec![whole],
        };
        list.into_iter().for_each(|list| reader.seen.note_keyed(list));
        let mut items = Vec::with_capacity(outermost.len());
        outermost.into_iter().for_each(|item| self.unfold(item, &mut items));
        items.iter().try_for_each(|&item| reader.read_item(item))?;
        // A message with no list is of another kind, unless it has what the mapping asks of each.
        if self.each.is_some()
            && items.is_empty()
            && (list.is_some() || self.only_with.as_ref().is_none_or(Path::is_outer))
        {
            reader.read_around_items(Scope { item: &Value::Null, ..whole })?;
        }
        if reader.found.readings.is_empty() && !reader.has_overlooked {
            reader.note_overlooked(self.overlooked_among(message, &reader.seen, captures, site));
        }

        let Reader { mut found, seen, read, .. } = reader;
        found.readings.extend(std::iter::repeat_n(Err(BadReading::RepeatedKey), repeats::hidden(message, &read)));
        let paths = match self.payload() {
            None => seen.rest([message].into_iter(), ""),
            Some(path) => seen.rest(items.iter().filter_map(|&item| path.get(item)), path.as_str()),
        };
        // A depot leaves out of its list any name that has become a sensor's.
        let distinct = |path: String| if (site.is_sensor)(&path, None) { format!("field {path}") } else { path };
        found.extras.extend(paths.into_iter().map(distinct));
        Ok(found)
    }

    /// An item that is a list of messages stands for each of them, under its own key. One whose entries the paths pick by number is one message.
    fn unfold<'a>(&self, scope: Scope<'a>, items: &mut Vec<Scope<'a>>) {
        let has_a_value =
            |rule: &ValueRule| !rule.path.is_outer() && rule.path.fields(scope).any(|(_, value)| !is_container(value));
        match scope.item.as_array().filter(|list| list.iter().any(is_container) && !self.values.iter().any(has_a_value))
        {
            Some(list) => list.iter().for_each(|item| self.unfold(Scope { item, ..scope }, items)),
            None => items.push(scope),
        }
    }

    pub(crate) fn wants(&self, item: Scope) -> bool {
        self.only_with.as_ref().is_none_or(|path| path.get(item).is_some())
    }

    /// The sensors whose own fields say that they have no value. An item that lacks such a field may be of another kind of device.
    pub(crate) fn unplugged_in(&self, item: Scope, captures: &Captures) -> impl Iterator<Item = String> {
        let blank = self.values.iter().filter(move |rule| rule.path.is_blank_in(item));
        blank.filter_map(move |rule| rule.sensor.fill(rule.path.key()?, captures, item).ok())
    }

    /// The first of its `unless` that an item has.
    fn mark_on(&self, item: Scope) -> Option<(&Path, &Value)> {
        let mark = |own, marks| each_of(marks).iter().find(|it| is_alike(it, own));
        self.unless.iter().find_map(|(path, marks)| Some((path, mark(path.get(item)?, marks)?)))
    }

    /// Whether the names that it would give, as far as they are known, fit any of the depot's sensors.
    fn could_be_for(&self, site: Site, captures: &Captures, item: Scope) -> bool {
        self.values.iter().any(|rule| match rule.sensor.start(rule.path.key(), captures, item) {
            (name, true) => (site.is_sensor)(&name, None),
            (start, false) => (site.has_sensor_starting)(&start),
        })
    }
}

fn parse(message: &[u8]) -> serde_json::Result<Value> {
    let mended = || serde_json::from_str(&quote_non_numbers(str::from_utf8(message).ok()?)?).ok();
    serde_json::from_slice(message).or_else(|error| mended().ok_or(error)).map(|WithRepeats(json)| json)
}

struct Reader<'a> {
    mapping: &'a Mapping,
    captures: &'a Captures<'a>,
    site: Site<'a>,
    places: HashMap<*const Value, Place>,
    found: Extraction,
    seen: Seen,
    /// The values that were meant as readings.
    read: HashSet<*const Value>,
    /// Each value from around the items, with a name that it has been read under, and its place among the readings. No other item reads it so again.
    shared: HashMap<(*const Value, String), Option<usize>>,
    numbers: Values,
    values: usize,
    /// Of the item that is being read.
    frame: Option<NonZeroU64>,
    has_overlooked: bool,
}

type Dating = Result<Option<i64>, BadReading>;

impl Reader<'_> {
    fn read_item(&mut self, item: Scope) -> Result<(), Unusable> {
        let mapping = self.mapping;
        if let Some(path) = mapping.only_with.as_ref().filter(|_| !mapping.wants(item)) {
            self.seen.note([item.item]);
            self.found.extras.insert(format!("messages without {path}"));
            return Ok(());
        }
        if let Some((path, mark)) = mapping.mark_on(item) {
            self.seen.note([item.item].into_iter().chain(mapping.payload().and_then(|path| path.get(item))));
            self.found.extras.insert(format!("messages whose {path} is {}", as_text(mark)));
            return Ok(());
        }
        let (times, values_before) = (mapping.time.as_deref().unwrap_or_default(), self.values);
        // An item with a time of its own, within one uplink, is a sample. Equal ones beside it are no second hearings.
        let has_own_time = times.iter().find(|path| path.get(item).is_some()).is_some_and(|path| !path.is_outer());
        let is_sample = |codec: &&Codec| has_own_time && codec.count.as_ref().is_some_and(Path::is_outer);
        self.frame = mapping.codec.as_ref().filter(|it| !is_sample(it)).and_then(|codec| codec.frame(item));
        let readings_before = self.found.readings.len();
        let (time, mut own) = self.time_of(item);
        // What was stored is older, so it goes first.
        if let Some(history) = &mapping.history
            && let Some(list) = history.list.get(item).filter(|list| list.get(0).is_some_and(Value::is_object))
        {
            for (_, entry) in parts(list) {
                let times = Vec::from_iter(history.time.iter().filter_map(|path| path.get(Scope::of(entry))));
                let stored = Scope { stored: Some((entry, &history.list)), ..item };
                self.read_values(stored, self.date(times.first().copied()), &times)?;
                self.seen.note(times);
            }
            own.push(list);
        }
        self.read_values(item, time, &own)?;
        self.seen.note(own.into_iter().filter(|it| !it.is_array()));
        self.seen.note(mapping.only_with.iter().filter_map(|path| path.get(item)).filter(|it| !is_container(it)));

        if let Some(codec) = mapping.codec.as_ref().filter(|it| self.values == values_before && it.has_failed(item)) {
            if mapping.could_be_for(self.site, self.captures, item) {
                return Err(Unusable::Undecoded(codec.decoded.to_string()));
            }
            let device = mapping.values[0].sensor.start(None, self.captures, item).0;
            self.found.extras.insert(format!("{device} (not decoded)"));
        }
        if self.found.readings.len() == readings_before {
            self.note_overlooked(mapping.overlooked_in(item, self.captures, self.site));
        }
        Ok(())
    }

    /// Reads the values from around a list that is empty. `around` has no item.
    fn read_around_items(&mut self, around: Scope) -> Result<(), Unusable> {
        let mapping = self.mapping;
        let lacks = |path: &Path| path.is_outer() && path.get(around).is_none();
        if mapping.only_with.as_ref().is_some_and(lacks) || mapping.mark_on(around).is_some() {
            return Ok(());
        }
        self.frame = mapping.codec.as_ref().and_then(|codec| codec.frame(around));
        let (time, own) = self.time_of(around);
        self.read_values(around, time, &own)
    }

    /// With every time that it has.
    fn time_of<'v>(&self, item: Scope<'v>) -> (Dating, Vec<&'v Value>) {
        let times = self.mapping.time.as_deref().unwrap_or_default();
        let own = Vec::from_iter(times.iter().filter_map(|path| path.get(item)));
        match own.first() {
            None if times.is_empty() || self.mapping.time_optional => (Ok(None), own),
            time => (self.date(time.copied()), own),
        }
    }

    fn note_overlooked(&mut self, overlooked: Option<Overlooked>) {
        if let Some(Overlooked { note, rejection }) = overlooked {
            self.has_overlooked = true;
            self.found.extras.insert(note);
            self.found.readings.extend(rejection.map(Err));
        }
    }

    fn time_around(&self, scope: Scope) -> Option<Dating> {
        let mut outer = self.mapping.time.as_deref().unwrap_or_default().iter().filter(|path| path.is_outer());
        outer.find_map(|path| path.get(scope)).map(|time| self.date(Some(time)))
    }

    fn date(&self, time: Option<&Value>) -> Dating {
        time::read(time.ok_or(BadReading::Time)?, self.mapping.zone.as_ref(), self.site.now).map(Some)
    }

    /// `not_values` have been read as something else, such as the time.
    fn read_values(&mut self, scope: Scope, time: Dating, not_values: &[&Value]) -> Result<(), Unusable> {
        let (rules, captures) = (&self.mapping.values, self.captures);
        // A `*` leaves a sensor to a value that names its field, wherever that stands in the list, or to an earlier `*`.
        let mut taken = HashSet::new();
        let has_rivals = rules.len() > 1 && rules.iter().any(|rule| rule.path.is_wildcard());
        for rule in rules.iter().filter(|rule| has_rivals && !rule.path.is_wildcard()) {
            taken.extend(rule.path.fields(scope).flat_map(|(key, _)| rule.sensor.fill(key, captures, scope)));
        }
        if has_rivals {
            taken.extend(self.mapping.unplugged_in(scope, captures));
        }
        for rule in rules {
            self.seen.note(rule.sensor.paths().filter_map(|path| path.get(scope)).filter(|it| !is_container(it)));
            for (key, value) in rule.path.fields(scope) {
                self.values += 1;
                if self.values > MOST_VALUES {
                    return Err(Unusable::TooLarge);
                }
                let name = rule.sensor.fill(key, captures, scope);
                let is_taken = |name: &String| has_rivals && rule.path.is_wildcard() && !taken.insert(name.clone());
                if name.as_ref().is_ok_and(is_taken) {
                    continue;
                }
                let has_other_use = not_values.iter().any(|&it| std::ptr::eq(it, value));
                if self.mapping.each.is_some() && rule.path.is_outer() && scope.stored.is_none() {
                    self.take_shared(rule, name, (key, value), time, scope, has_other_use);
                } else {
                    self.take(rule, name, (key, value), time, scope, has_other_use);
                }
            }
        }
        Ok(())
    }

    /// Takes a value from around the items once for each name. It has the message's time and frame, or else its newest item's time.
    fn take_shared(
        &mut self,
        rule: &ValueRule,
        name: Result<String, BadReading>,
        field: (&str, &Value),
        time: Dating,
        scope: Scope,
        has_other_use: bool,
    ) {
        let (around, key) = (self.time_around(scope), name.clone().map(|name| (std::ptr::from_ref(field.1), name)));
        match key.as_ref().map(|key| self.shared.get(key)) {
            // Its name is an item's.
            Err(_) if scope.item.is_null() => {}
            Ok(Some(&place)) => {
                if let (Some(Ok(first)), None) = (place.map(|it| &mut self.found.readings[it]), around) {
                    first.time = first.time.max(time.unwrap_or(None));
                }
            }
            _ => {
                let (of_item, place) = (self.frame, self.found.readings.len());
                self.frame = around.and(self.mapping.codec.as_ref()).map_or(of_item, |codec| codec.frame(scope));
                self.take(rule, name, field, around.unwrap_or(time), scope, has_other_use);
                self.frame = of_item;
                self.shared.extend(key.ok().map(|key| (key, (place < self.found.readings.len()).then_some(place))));
            }
        }
    }

    fn take(
        &mut self,
        rule: &ValueRule,
        name: Result<String, BadReading>,
        (key, value): (&str, &Value),
        time: Dating,
        scope: Scope,
        has_other_use: bool,
    ) {
        let may_leave_out = rule.known_only || rule.path.is_wildcard();
        let may_repeat_time = self.mapping.time_may_repeat && scope.stored.is_none();
        let frame = self.frame.filter(|_| scope.stored.is_none() && matches!(time, Ok(Some(_))));
        let field = if self.mapping.measurement.is_some() { key } else { "" };
        let device = self
            .mapping
            .device
            .as_ref()
            .and_then(|path| path.get(scope))
            .filter(|it| !is_blank(it) && !is_container(it));
        self.seen.note(device);
        let place = self.places[&std::ptr::from_ref(value)];
        let place = rule.picked(value).map_or(place, |(start, _)| place.at_byte(start));
        let number = || if self.numbers == Values::Needed { rule.decimal(value) } else { Ok("0".into()) };
        let reading = |sensor| {
            Ok(Extracted {
                sensor,
                time: time?,
                may_repeat_time,
                value: number()?,
                field: field.to_owned(),
                place,
                frame,
                device: device.map(|it| device_id(&as_text(it))),
            })
        };
        match name {
            // Zigbee2MQTT clears an action so.
            _ if value == "" => {}
            Err(_) if may_leave_out && has_other_use => return,
            Ok(name) if may_leave_out && !(self.site.is_sensor)(&name, time.unwrap_or(None)) => {
                if has_other_use {
                    return;
                }
                self.found.strangers.extend(reading(name.clone()));
                self.found.extras.extend((!is_blank(value)).then_some(name));
            }
            name => {
                self.read.insert(value);
                self.found.readings.push(name.and_then(reading));
            }
        }
        self.seen.note([value]);
    }
}

/// The items of a list, or else the value itself.
pub(crate) fn each_of(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}

/// A tag is always text, and a line's `2` is a float. So `2`, `2.0` and `"2"` are alike. But a message's `"1.10"` is a name, and not `1.1`.
fn is_alike(mark: &Value, own: &Value) -> bool {
    let is_float_of = |float: &Value, other| float.is_f64() && as_text(other).parse().ok() == float.as_f64();
    let text = as_text(mark);
    match own.as_str() {
        Some(own) => own == text || mark.is_f64() && text.strip_suffix(".0") == Some(own),
        None => text == as_text(own) || is_float_of(mark, own) || is_float_of(own, mark),
    }
}

pub(crate) fn as_text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

impl Codec {
    fn frame(&self, item: Scope) -> Option<NonZeroU64> {
        let bytes = self.bytes.get(item).and_then(Value::as_str);
        // JSON that is made from Protocol Buffers leaves zeros out. A message that lacks its bytes too may have been cut down.
        let count = self.count.as_ref()?.get(item).map_or(bytes.map(|_| 0), Value::as_u64)?;
        NonZeroU64::new(count << 32 | xxhash_rust::xxh3::xxh3_64(bytes.unwrap_or_default().as_bytes()) >> 32)
    }

    /// Whether a device sent bytes that nothing has decoded. A frame on port 0 is for the network itself.
    fn has_failed(&self, item: Scope) -> bool {
        let has = |path: &Path| path.get(item).is_some_and(|value| !is_blank(value) && value != 0);
        has(&self.port) && has(&self.bytes) && self.decoded.get(item).is_none()
    }
}
