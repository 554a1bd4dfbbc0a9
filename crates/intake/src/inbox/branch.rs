//! Works out which readings a linked depot would have found in the kept messages, for the sensors and by the mappings that this one has only now heard of.
//!
//! What a message yields depends only on that message and on the fleet's history, but for which series has each sensor.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;

use tiertrack_depot::{Depot, Incoming, KeptReading};
use tiertrack_protocol::Now;
use tiertrack_protocol::rejections::Reason;
use tiertrack_query::{Age, Layout, Log, MessageId, Millis, SensorNo, Time, Version};

use super::entry::{Entry, Part, Spent, Value};
use crate::delivery::Places;
use crate::parse::{Batch, Dating};
use crate::series::Holders;
use crate::vocabulary::Vocabulary;

/// A depot's clock may be so far behind the roots'.
pub const CLOCKS_APART: Millis = 250;

pub struct Branch {
    layout: Arc<Layout>,
    /// The versions of the fleet that have changed the depot's sensors or mappings, and their times, in order. The first is of long ago.
    eras: Vec<(Version, Time)>,
    vocabularies: BTreeMap<Version, Arc<Vocabulary>>,
    /// In the order in which they came, each with the version that it came under.
    readings: Vec<(Version, KeptReading)>,
    /// The last arrival of a message whose mappings have been forgotten.
    pub unread_to: Option<Time>,
}

/// What the depot had not heard of when it kept a message.
#[derive(Clone, Copy)]
pub struct News {
    /// The version that the first of it came with.
    from: Version,
    /// The first number of the first new stay.
    first: Option<SensorNo>,
    /// The version that first changed its mappings.
    remapped_in: Option<Version>,
}

/// A reading that one part of a message has yielded, and its value as later fleets must know it.
struct Found {
    fleet: Version,
    reading: KeptReading,
    value: Value,
}

impl Branch {
    pub fn new(layout: Arc<Layout>) -> Branch {
        let versions = layout.sensors.iter().flat_map(|it| [it.added, it.retired.unwrap_or(0)]);
        let versions = versions.chain(layout.history.applied.iter().map(|it| it.0));
        let eras = BTreeMap::from_iter(versions.chain([0]).map(|it| (it, layout.history.time_of(it))));
        let (vocabularies, readings) = Default::default();
        Branch { eras: eras.into_iter().collect(), layout, vocabularies, readings, unread_to: None }
    }

    pub fn is_for(&self, layout: &Layout) -> bool {
        (self.layout.fleet, self.layout.sensors.len()) == (layout.fleet, layout.sensors.len())
    }

    /// Given the first new stay, and the version of the mappings that a message has been read by.
    pub fn news(&self, first: Option<SensorNo>, mapped: Version) -> Option<News> {
        let remapped_in = self.layout.history.mappings.iter().map(|it| it.0).find(|&it| it > mapped);
        let added = first.map(|no| self.layout.sensors[usize::from(no)].added);
        Some(News { from: added.into_iter().chain(remapped_in).min()?, first, remapped_in })
    }

    /// Whether that can matter to a message which states no later time than this.
    pub fn may_be_for(&self, latest: Time, news: News) -> bool {
        self.layout.history.time_of(news.from) <= latest.saturating_add(CLOCKS_APART)
    }

    pub fn read<L: Log>(
        &mut self,
        (depot, now): (&mut Depot<L>, Now),
        holders: &mut Holders,
        entry: &Entry,
        News { from, first, remapped_in }: News,
    ) -> io::Result<()> {
        let own = self.era_at(entry.arrival);
        let last = self.era_at(entry.latest.max(entry.arrival + CLOCKS_APART)).max(own);
        let mut found = Vec::from_iter(entry.parts.iter().map(|_| Vec::<Found>::new()));
        for no in own..=last {
            let (fleet, applied) = self.eras[no];
            if fleet < from {
                continue;
            } else if fleet < self.layout.history.mappings_from {
                self.unread_to = self.unread_to.max(Some(entry.latest));
                continue;
            }
            let layout = &self.layout;
            let vocabulary = self.vocabularies.entry(fleet).or_insert_with(|| Vocabulary::as_of(layout, fleet).into());
            let applied = if no == own { Time::MIN } else { applied };
            let is_remapped = remapped_in.is_some_and(|it| it <= fleet);
            let era = Era { layout, vocabulary, applied, entry, first, is_remapped };
            let is_meant = |name: &str, _| vocabulary.is_or_was_sensor(name);
            let read = |part: &Part| entry.form.read(part.text.as_bytes(), entry.arrival, vocabulary, &is_meant);
            let batches = Vec::from_iter(entry.parts.iter().map(|part| read(part).unwrap_or_default()));
            let mut places = Places::new();
            for ((part, batch), found) in entry.parts.iter().zip(&batches).zip(&mut found) {
                era.read((depot, now), holders, (part, batch), &mut places, found)?;
            }
        }
        self.readings.extend(found.into_iter().flatten().map(|it| (it.fleet, it.reading)));
        Ok(())
    }

    fn era_at(&self, time: Time) -> usize {
        self.eras.iter().rposition(|it| it.1 <= time).unwrap_or(0)
    }

    /// In the order in which they are to be logged.
    pub fn take_readings<L: Log>(&mut self, depot: &Depot<L>) -> Vec<(Version, KeptReading)> {
        // A broker hands over a queue in a burst. Dated a millisecond apart from its first on, its end could be far in the future.
        let mut next = HashMap::new();
        for (_, it) in self.readings.iter_mut().rev().filter(|it| it.1.sent.dating == Dating::OnArrival) {
            let next = next.entry(depot.first_of_stay(it.sensor)).or_insert(Time::MAX);
            it.time = it.time.min(*next - 1);
            *next = it.time;
        }
        self.readings.sort_by_key(|it| it.0);
        std::mem::take(&mut self.readings)
    }
}

/// One message under one version of the fleet.
struct Era<'a> {
    layout: &'a Layout,
    vocabulary: &'a Vocabulary,
    /// When that came into force, unless it was when the message arrived.
    applied: Time,
    entry: &'a Entry,
    first: Option<SensorNo>,
    /// The message was not read by its mappings.
    is_remapped: bool,
}

impl Era<'_> {
    /// Adds to what earlier versions have `found` in this part.
    fn read<'a, L: Log>(
        &self,
        (depot, now): (&mut Depot<L>, Now),
        holders: &mut Holders,
        (part, batch): (&Part, &'a Batch),
        places: &mut Places<'a>,
        found: &mut Vec<Found>,
    ) -> io::Result<()> {
        let (Era { entry, vocabulary, .. }, mut due) = (self, BTreeMap::new());
        let sent = Vec::from_iter(entry.ids.of_items(batch, 0..batch.iter().len(), places));
        let taken = Spent::among(part.taken.iter(), batch, vocabulary);
        let earlier = Spent::among(found.iter().map(|it| &it.value), batch, vocabulary);
        for (index, reading) in batch.readings().filter(|it| !(entry.is_ageless && batch.is_undated(it.0))) {
            let (place, is_undated) = (batch.place_of(index), batch.is_undated(index));
            let time = if is_undated { entry.arrival } else { reading.time };
            let is_spent = |by: &Spent| by.has(reading, place, is_undated) || by.has_as_another(reading.value, place);
            // By its own time it is this version's. One that came just before the change may be, if no earlier version has a use for it.
            let is_due = self.applied <= time || self.applied <= entry.arrival + CLOCKS_APART && !is_spent(&earlier);
            let earliest = match sent[index].id {
                MessageId::Delivery { age: Age::Since(from), .. } => from.min(time),
                _ => time,
            };
            let number =
                self.number(depot, Incoming { time: earliest, ..reading }).filter(|_| is_due && !is_spent(&taken));
            // Other mappings may only have made another value of a sensor that the depot knew.
            let number =
                number.filter(|&no| self.is_new(depot, no) || self.is_remapped && !taken.has_any_of(reading.sensor));
            due.extend(
                number.map(|sensor| (index, KeptReading { sensor, time, value: reading.value, sent: sent[index] })),
            );
        }
        let admits = |it: Incoming| {
            let number = self.number(depot, Incoming { time: Time::MIN, ..it });
            number.is_some_and(|no| self.layout.sensors[usize::from(no)].profile().admits(it.value))
        };
        let sorting = holders.sort(batch.tagged().filter(|it| due.contains_key(&it.0)), vocabulary, admits)?;
        let mut new = Vec::new();
        for (index, reading) in due.into_iter().filter(|it| sorting.unused.binary_search(&it.0).is_err()) {
            let name = &self.layout.sensors[usize::from(reading.sensor)].name;
            match sorting.refused.get(&index) {
                Some(why) => depot.note_rejection(now, Reason::TwoMeasurements, why, name),
                None => {
                    let value = Value(name.clone(), reading.value, batch.place_of(index));
                    new.push(Found { fleet: vocabulary.fleet, reading, value });
                }
            }
        }
        // Where it has read a value again, its reading stands.
        let is_same = |old: &Found, new: &Found| match (old.value.2, new.value.2) {
            (Some(one), Some(other)) => one == other && old.reading.time >= self.applied,
            _ => (&old.value.0, old.reading.time) == (&new.value.0, new.reading.time),
        };
        found.retain(|old| !new.iter().any(|new| is_same(old, new)));
        found.append(&mut new);
        Ok(())
    }

    fn is_new<L: Log>(&self, depot: &Depot<L>, number: SensorNo) -> bool {
        self.first.is_some_and(|first| depot.first_of_stay(number) >= first)
    }

    /// The number that a linked depot would have logged it under. One without a time is given the earliest that it can have been published at.
    fn number<L: Log>(&self, depot: &Depot<L>, Incoming { sensor: name, time, .. }: Incoming) -> Option<SensorNo> {
        let (sensors, fleet) = (&self.layout.sensors, self.vocabulary.fleet);
        let number = depot.numbers_of(name).iter().copied().rfind(|&no| sensors[usize::from(no)].added <= fleet)?;
        // It may have waited in a queue while its sensor left or was retired.
        let retired_at =
            sensors[usize::from(number)].retired.filter(|&it| it <= fleet).map(|it| self.layout.history.time_of(it));
        let end = retired_at.map(|at| self.vocabulary.moved_at.get(name).map_or(at, |&moved_at| moved_at.max(at)));
        end.is_none_or(|end| time <= end).then_some(number)
    }
}
