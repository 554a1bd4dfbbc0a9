//! Parsed messages on their way to the depot's thread: one request, or those that a broker has sent together.

use std::borrow::Cow;
use std::collections::HashMap;
use std::mem::discriminant;
use std::ops::Range;

use bytes::Bytes;
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use tiertrack_depot::{Handing, Origin, Sent, TooWide};
use tiertrack_mapping::{Captures, unmarked};
use tiertrack_query::{MessageId, Time};

use crate::parse::{self, BadBody, Batch, Dating, Precision, Published};
use crate::vocabulary::Vocabulary;

/// How a message is read, where that depends on the fleet.
#[derive(Clone, Serialize, Deserialize)]
pub enum Form {
    Lines(Precision),
    /// By the mapping of this name.
    Webhook(String),
    /// Its topic, and the depot's own filters that match that.
    Published(String, Vec<String>),
}

impl Form {
    /// `is_meant` says whether a field that need not be a sensor's is to be read, at that time or none.
    pub(crate) fn read(
        &self,
        text: &[u8],
        now: Time,
        vocabulary: &Vocabulary,
        is_meant: &dyn Fn(&str, Option<Time>) -> bool,
    ) -> Result<Batch, BadBody> {
        match self {
            Form::Lines(precision) => parse::unmarked_lines(text, *precision, now, vocabulary),
            Form::Webhook(name) => {
                let mapping = vocabulary.mappings.webhook(name).ok_or(BadBody::NoWebhook)?;
                parse::mapped((mapping, &Captures::default()), text, now, vocabulary, is_meant)
            }
            Form::Published(topic, own_filters) => {
                let message = Published { topic: topic.into(), payload: text, is_retained: false, own_filters };
                message.read(now, vocabulary, is_meant)
            }
        }
    }
}

/// What tells a message's repeats, for its readings that state a time and for those that do not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ids {
    pub timed: MessageId,
    pub untimed: MessageId,
    /// Nothing tells whether it is a copy of the equal one before it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_copy: bool,
    #[serde(skip)]
    pub handing: Option<Handing>,
}

impl Ids {
    /// The earliest that a broker's message can have been published, unless that was just as it came.
    pub fn waited_from(self) -> Option<Time> {
        if let MessageId::Delivery { age, .. } = self.untimed { age.waited_from() } else { None }
    }

    /// Gives each of one message's items its id and its place, in order.
    pub fn of_items<'a>(
        self,
        batch: &'a Batch,
        items: Range<usize>,
        places: &mut Places<'a>,
    ) -> impl Iterator<Item = Sent> {
        // A mapping found a request's times, and may find others once it has been edited.
        let stamps_all = batch.is_mapped && matches!(self.timed, MessageId::Key { .. });
        items.map(move |index| {
            let dating = batch.dating(index);
            let id = match (batch.frame_of(index), dating) {
                (Some(frame), _) => MessageId::Frame { count: (frame >> 32) as u32, bytes: frame as u32 },
                (None, Dating::OnArrival) => self.untimed,
                (None, Dating::Repeatable) => self.timed,
                (None, Dating::Stated) if stamps_all => self.timed,
                (None, Dating::Stated) => MessageId::None,
            };
            let reading = batch.reading(index).filter(|_| !matches!(id, MessageId::None | MessageId::Frame { .. }));
            let count = reading.map(|it| places.entry((it.sensor, discriminant(&id))).and_modify(|it| *it += 1));
            let may_be_copy = self.may_be_copy && dating == Dating::OnArrival;
            Sent { id, place: count.map_or(0, |it| *it.or_insert(0)), dating, may_be_copy, handing: self.handing }
        })
    }
}

/// The last place that a message has given, by sensor and kind of id.
pub(crate) type Places<'a> = HashMap<(&'a str, std::mem::Discriminant<MessageId>), u32>;

pub(crate) struct Message {
    /// With its text, unless no other fleet would read more in that.
    pub source: Option<(Form, Bytes)>,
    pub ids: Ids,
    /// Its part of the batch.
    pub items: Range<usize>,
    pub passed_over: parse::PassedOver,
    /// A retained message may be years old, so it must not be dated.
    pub is_retained: bool,
}

pub struct Delivery {
    pub batch: Batch,
    pub origin: Origin,
    pub too_wide: TooWide,
    pub is_history: bool,
    pub(crate) messages: Vec<Message>,
    /// The reason and the start of each that could not be split into items.
    pub(crate) malformed: Vec<(String, String)>,
    /// [`Vocabulary::numbers`], if it was read with one.
    pub(crate) read_with: Option<usize>,
}

impl Delivery {
    /// The depot's own JSON. With an `Idempotency-Key`, times may be left out.
    pub fn of_readings(body: &[u8], key: Option<&[u8]>) -> Result<Delivery, BadBody> {
        let batch = if key.is_some() { parse::json_with_optional_times(body) } else { parse::json(body, None) }?;
        Ok(Delivery::of_one(batch, None, ids_of(key, body), None))
    }

    /// Readings that have been parsed in some other way, each with its own time.
    pub fn of_batch(batch: Batch) -> Delivery {
        Delivery::of_one(batch, None, Ids::default(), None)
    }

    /// Lines, or a webhook's message.
    pub fn of_request(
        form: Form,
        (body, key): (Bytes, Option<&[u8]>),
        now: Time,
        vocabulary: &Vocabulary,
    ) -> Result<Delivery, BadBody> {
        let text = match unmarked(&body) {
            Cow::Borrowed(text) => body.slice_ref(text),
            Cow::Owned(text) => text.into(),
        };
        let was_here = |name: &str, time: Option<Time>| Some(&time.unwrap_or(now)) <= vocabulary.moved_at.get(name);
        let mut batch =
            form.read(&text, now, vocabulary, &|name, time| vocabulary.is_sensor(name) || was_here(name, time))?;
        // A device goes on sending a field that has been retired, so that is an error only if it has no other reading.
        if matches!(form, Form::Webhook(_)) && batch.has_found_nothing() && !vocabulary.retired.is_empty() {
            batch = form.read(&text, now, vocabulary, &|name, _| vocabulary.is_or_was_sensor(name))?;
        }
        let is_lines = matches!(form, Form::Lines(_));
        let mut delivery = Delivery::of_one(batch, Some((form, text)), ids_of(key, &body), Some(vocabulary.numbers));
        // Telegraf is told to send the whole batch again.
        if is_lines && delivery.may_be_sent_again() {
            delivery.too_wide = TooWide::Left;
        }
        Ok(delivery)
    }

    fn of_one(batch: Batch, source: Option<(Form, Bytes)>, ids: Ids, read_with: Option<usize>) -> Delivery {
        let (items, passed_over) = (0..batch.iter().len(), batch.passed_over);
        let messages = vec![Message { source, ids, items, passed_over, is_retained: false }];
        let (origin, too_wide) = (Origin::Gateway, TooWide::Rejected);
        Delivery { batch, origin, too_wide, is_history: false, messages, malformed: Vec::new(), read_with }
    }

    /// Whether it would count once if it came twice.
    pub fn may_be_sent_again(&self) -> bool {
        self.key().is_some() || !self.batch.may_be_redated()
    }

    pub fn key(&self) -> Option<MessageId> {
        self.messages.first().map(|it| it.ids.timed).filter(|id| matches!(id, MessageId::Key { .. }))
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.batch.bytes() + self.messages.iter().flat_map(|it| &it.source).map(|it| it.1.len()).sum::<usize>()
    }

    /// Whether its sender is told what was rejected.
    pub(crate) fn is_request(&self) -> bool {
        self.origin != Origin::Broker
    }

    /// Whether intake may turn it down as [outdated](tiertrack_depot::IntakeError::Outdated).
    pub fn may_be_outdated(&self) -> bool {
        self.read_with.is_some()
    }

    /// Whether it may have passed over a sensor that the depot now has. The inbox has been read for that already.
    pub(crate) fn is_older_than(&self, vocabulary: &Vocabulary) -> bool {
        self.read_with.is_some_and(|numbers| numbers != vocabulary.numbers)
    }

    /// For each item, unless all are plain.
    pub(crate) fn sent(&self) -> Vec<Sent> {
        let (batch, mut places, mut all) = (&self.batch, Places::new(), Vec::new());
        if batch.is_unusual || batch.is_mapped && self.key().is_some() {
            for message in &self.messages {
                places.clear();
                all.extend(message.ids.of_items(batch, message.items.clone(), &mut places));
            }
        }
        all
    }
}

/// The hashes are those that earlier releases logged.
fn ids_of(key: Option<&[u8]>, body: &[u8]) -> Ids {
    let hash = |bytes| u64::from_le_bytes(*digest(&SHA256, bytes).as_ref().first_chunk().expect("SHA-256 is longer"));
    let id = key.map_or(MessageId::None, |key| MessageId::Key { key: hash(key), body: hash(body) as u32 });
    Ids { timed: id, untimed: id, ..Ids::default() }
}
