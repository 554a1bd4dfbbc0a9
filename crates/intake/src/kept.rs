//! A message that is kept as it came, and read again once the fleet has brought a sensor. The same change may have brought its mapping.

use std::collections::{HashMap, HashSet};
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use tiertrack_depot::Incoming;
use tiertrack_mapping::{Captures, Place, unmarked};
use tiertrack_protocol::timing::MOVE_NOTICE;
use tiertrack_query::{Time, Version};

use crate::parse::{self, Batch, Dating, Precision, Published};
use crate::vocabulary::Vocabulary;

/// A depot's clock may be so far behind the roots'.
pub const CLOCKS_APART: Time = 250;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stranger {
    pub sensor: String,
    pub time: Time,
    pub value: i64,
    pub dating: Dating,
    /// The LoRaWAN frame that it came in.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub frame: Option<NonZeroU64>,
    /// When its sensor had last been moved here, as far as the depot knew.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub came: Option<Time>,
    /// The version of the fleet that lacked it.
    #[serde(default)]
    pub fleet: Version,
    /// A line of its series, if it came as line protocol.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line: Option<String>,
}

impl Stranger {
    pub fn new(Incoming { sensor, time, value }: Incoming, dating: Dating) -> Stranger {
        Stranger { sensor: sensor.to_owned(), time, value, dating, frame: None, came: None, fleet: 0, line: None }
    }

    pub fn in_frame(self, frame: Option<NonZeroU64>) -> Stranger {
        Stranger { frame, ..self }
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        size_of::<Stranger>() + self.sensor.len() + self.line.as_ref().map_or(0, String::len)
    }

    pub fn is_undated(&self) -> bool {
        self.dating == Dating::OnArrival
    }

    /// Whether the depot would have taken it, if it had heard at once of each move.
    pub fn belongs_here(&self, arrival: Time, vocabulary: &Vocabulary) -> bool {
        let came = vocabulary.came.get(&self.sensor).into_iter().flatten().find(|&&time| Some(time) > self.came);
        came.is_some_and(|&came| came <= self.time.max(arrival + MOVE_NOTICE.as_millis() + CLOCKS_APART))
            && !self.had_left(vocabulary)
    }

    /// The version of the fleet that has since added its sensor here.
    pub fn added_in(&self, vocabulary: &Vocabulary) -> Option<Version> {
        let mut versions = vocabulary.added.get(&self.sensor)?.iter().copied();
        versions.find(|&version| version > self.fleet).filter(|_| !self.had_left(vocabulary))
    }

    fn had_left(&self, vocabulary: &Vocabulary) -> bool {
        let left = vocabulary.moved_at.get(&self.sensor).filter(|_| !vocabulary.is_sensor(&self.sensor));
        left.is_some_and(|&left| left < self.time && vocabulary.last_came(&self.sensor) <= Some(left))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Form {
    Lines(Precision),
    Webhook(String),
    /// Its topic, and the depot's own filters that match that.
    Published(String, Vec<String>),
}

#[derive(Serialize, Deserialize)]
pub struct Message {
    /// For its readings that have none. Without it those are left out.
    pub time: Option<Time>,
    /// If it may be sent again, a hash that is then the same, as its time is.
    pub id: Option<u64>,
    /// Its broker says that it has not been sent before, though an earlier one may have had its id.
    #[serde(default)]
    pub is_new: bool,
    pub form: Form,
    /// The version of the fleet that it was read under.
    pub fleet: Version,
    pub parts: Vec<Part>,
}

/// One line of line protocol, or the whole of any other message.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Part {
    text: String,
    /// As they were read then. The mapping that did so may be gone by the time that they are wanted.
    pub strangers: Vec<Stranger>,
    /// The sensors and values that went to intake, which took them or told the sender.
    judged: Vec<Judged>,
    /// Whether anything in it was no reading.
    #[serde(skip)]
    has_rest: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Judged(String, i64, #[serde(default)] Option<Place>, #[serde(skip)] usize);

/// The values of a message that have counted under names which no longer take them.
struct Renamed {
    places: HashSet<Place>,
    /// The depot's own JSON has no places, so there a value is known only by itself. Each is with whether it had one.
    values: HashSet<(i64, bool)>,
}

impl Renamed {
    fn among(judged: &[Judged], read: &[(Stranger, Option<Place>)], vocabulary: &Vocabulary) -> Renamed {
        let names = HashSet::<_>::from_iter(read.iter().map(|it| &it.0.sensor));
        let placed = HashSet::<_>::from_iter(read.iter().map(|it| (&it.0.sensor, it.1)));
        let is_retired = |name| vocabulary.retired.contains_key(name) && !vocabulary.moved_at.contains_key(name);
        let still_takes = |Judged(name, _, place, _): &Judged| match place {
            Some(_) => placed.contains(&(name, *place)) || placed.contains(&(name, None)),
            None => names.contains(name),
        };
        let gave_way = Vec::from_iter(judged.iter().filter(|it| !still_takes(it) || is_retired(&it.0)));
        Renamed {
            places: gave_way.iter().filter_map(|it| it.2).collect(),
            values: gave_way.iter().map(|it| (it.1, it.2.is_some())).collect(),
        }
    }

    fn has_place(&self, place: Option<Place>) -> bool {
        place.is_some_and(|it| self.places.contains(&it))
    }

    fn has(&self, place: Option<Place>, value: i64) -> bool {
        self.has_place(place)
            || self.values.contains(&(value, false))
            || place.is_none() && self.values.contains(&(value, true))
    }
}

impl Part {
    /// Its items are the batch's from `first` on.
    pub fn new(text: &[u8], (batch, first): (&Batch, usize), strangers: Vec<Stranger>, has_rest: bool) -> Part {
        let readings = batch.readings_from(first);
        let judged = readings.map(|(index, it)| Judged(it.sensor.to_owned(), it.value, batch.place_of(index), index));
        let text = String::from_utf8_lossy(&unmarked(text)).into_owned();
        Part { text, strangers, judged: judged.collect(), has_rest }
    }

    /// Call with the indexes, in order, of the items that turned out to be unused.
    pub fn leave_out(&mut self, unused: &[usize]) {
        let count = self.judged.len();
        self.judged.retain(|it| unused.binary_search(&it.3).is_err());
        self.has_rest |= self.judged.len() < count;
    }

    /// A publisher is not told of a rejection, so a reading that is rejected for its sensor is a stranger too.
    pub fn add_rejected(&mut self, stranger: Stranger) {
        self.judged.retain(|it| it.0 != stranger.sensor);
        self.strangers.push(stranger);
    }

    /// Nor is it told of a value that is outside its sensor's valid range, so that may yet count under another name.
    pub fn leave_out_invalid(&mut self, vocabulary: &Vocabulary) {
        self.judged.retain(|it| vocabulary.profiles.get(&it.0).is_none_or(|profile| profile.admits(it.1)));
    }

    pub fn is_worth_keeping(&self) -> bool {
        self.has_rest || !self.strangers.is_empty()
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        let judged = self.judged.iter().map(|it| size_of::<Judged>() + it.0.len());
        size_of::<Part>() + self.text.len() + self.strangers.iter().map(Stranger::bytes).chain(judged).sum::<usize>()
    }
}

impl Message {
    /// Its readings of the sensors that have been brought here since it came.
    pub fn newcomers(&self, arrival: Time, vocabulary: &Vocabulary) -> Vec<Stranger> {
        let mut all = Vec::from_iter(self.parts.iter().flat_map(|part| self.read_again(part, arrival, vocabulary)));
        all.retain(|it| self.time.is_some() || !it.is_undated());
        all
    }

    fn read_again(&self, part: &Part, arrival: Time, vocabulary: &Vocabulary) -> Vec<Stranger> {
        let batch = (vocabulary.fleet != self.fleet).then(|| self.parse(part.text.as_bytes(), arrival, vocabulary));
        let Some(batch) = batch.flatten() else { return part.strangers.clone() };
        let places = batch.readings_from(0).map(|(index, _)| batch.place_of(index));
        let read = Vec::from_iter(batch.as_strangers().zip(places));
        let names = HashSet::<_>::from_iter(read.iter().map(|it| it.0.sensor.clone()));
        let judged = HashSet::<_>::from_iter(part.judged.iter().map(|it| &it.0));
        let foreseen = HashMap::<_, _>::from_iter(part.strangers.iter().rev().map(|it| (&it.sensor, it)));
        // A value that has counted under a name that has since given way must not count under the new one too.
        let renamed = Renamed::among(&part.judged, &read, vocabulary);

        let mut all = Vec::new();
        for (it, place) in read {
            let (came, date) = match foreseen.get(&it.sensor) {
                // Both names had it then. The old one may have given way only in a later change.
                Some(_) if renamed.has_place(place) && vocabulary.has_just_come(&it.sensor) => continue,
                Some(then) => (then.came, Some(then.time).filter(|_| then.is_undated()).or(self.time)),
                None if judged.contains(&it.sensor) || renamed.has(place, it.value) => continue,
                None => (vocabulary.came_by(&it.sensor, self.fleet), self.time),
            };
            let time = date.filter(|_| it.is_undated()).unwrap_or(it.time);
            all.push(Stranger { time, came, fleet: self.fleet, ..it });
        }
        // These mappings speak for that time only if no change has followed the one that brought the sensor.
        let is_unread = |it: &&Stranger| !names.contains(&it.sensor) && !vocabulary.has_just_come(&it.sensor);
        all.extend(part.strangers.iter().filter(is_unread).cloned());
        all
    }

    fn parse(&self, text: &[u8], now: Time, vocabulary: &Vocabulary) -> Option<Batch> {
        let is_meant = |name: &str, _| vocabulary.is_or_was_sensor(name);
        match &self.form {
            Form::Lines(precision) => parse::line_protocol(text, *precision, now, vocabulary).ok(),
            Form::Webhook(name) => {
                let source = (vocabulary.mappings.webhook(name)?, &Captures::default());
                parse::mapped(source, text, now, vocabulary, &is_meant).ok()
            }
            Form::Published(topic, own_filters) => {
                let message = Published { topic: topic.into(), payload: text, is_retained: false, own_filters };
                message.read(now, vocabulary, &is_meant).ok()
            }
        }
    }
}
