//! What a depot makes of a broker's messages. The connection and the subscriptions are the daemon's.
//!
//! The caller tells a [`Listener`] of each message as it comes, has it read some as a [`Group`], gives that to intake, and only then
//! acknowledges them.

pub mod backlog;
pub mod copies;
mod course;
pub(crate) mod former;
mod queue_end;
mod recent_ids;
pub(crate) mod redeliveries;
mod saving;

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tiertrack_depot::{Origin, Receipt, TooWide};
use tiertrack_mapping::{Route, includes, joined};
use tiertrack_query::{MAX_BATCH, Time, Version};

use self::copies::Filters;
pub use self::course::Parting;
use self::former::Former;
use self::queue_end::QueueEnd;
use self::redeliveries::Redeliveries;
use crate::delivery::{Ids, Message};
use crate::parse::{self, BadBody, Batch, Dating, Published};
use crate::vocabulary::Vocabulary;
use crate::{Delivery, Files, Form};

pub const ALL_TOPICS: &str = "#";

/// A message as a broker sends it.
#[derive(Clone, Debug, Default)]
pub struct Publication {
    pub topic: Bytes,
    pub payload: Bytes,
    /// One at QoS 0 has none.
    pub packet_id: Option<u16>,
    /// As one that may have been sent before.
    pub is_marked: bool,
    pub is_retained: bool,
}

/// A message that has yet to be taken.
#[derive(Clone)]
pub struct Received {
    pub message: Publication,
    /// Why it is unusable, if it is.
    pub trouble: Option<String>,
    ids: Ids,
}

impl Received {
    /// A filter that the broker has refused is told of in an empty message.
    pub fn complaint(filter: String, why: String) -> Received {
        let message = Publication { topic: filter.into(), ..Publication::default() };
        Received { message, trouble: Some(why), ids: Ids::default() }
    }
}

/// Messages that have been read, and are logged together.
pub struct Group {
    pub delivery: Arc<Delivery>,
    /// The place among them of each of the delivery's.
    sources: Vec<usize>,
    /// For each, why it is unusable.
    troubles: Vec<Option<String>>,
    /// The topics of those without times that may be copies.
    pub copied: BTreeSet<String>,
}

impl Group {
    /// The place of the message that an item of the delivery came in.
    pub fn source_of(&self, index: usize) -> usize {
        self.sources[self.delivery.messages.partition_point(|it| it.items.end <= index)]
    }
}

/// Files that are to be replaced, by name. It may be done on another thread.
pub type Unsaved = Vec<(&'static str, Vec<u8>)>;

pub struct Listener {
    /// The depot's own filters.
    filters: Vec<String>,
    /// What the depot itself publishes on.
    own_topic: Option<String>,
    /// The broker may have a filter for all topics.
    has_all_topics: bool,
    former: Former,
    pub redeliveries: Redeliveries,
    queue_end: QueueEnd,
    /// See [`Vocabulary::last_move`].
    last_move: Version,
}

impl Listener {
    /// Call after [`crate::Intake::open`].
    pub fn open(files: &dyn Files, filters: Vec<String>, own_topic: Option<String>) -> io::Result<Listener> {
        let (former, redeliveries) = (Former::open(files)?, Redeliveries::open(files)?);
        let queue_end = QueueEnd::new(0);
        Ok(Listener { filters, own_topic, has_all_topics: false, former, redeliveries, queue_end, last_move: 0 })
    }

    /// Catches up with the depot's config.
    pub fn follow(&mut self, vocabulary: &Arc<Vocabulary>, now: Time) {
        self.former.follow(vocabulary, &self.filters, now);
        self.last_move = vocabulary.last_move;
        let last_move = vocabulary.mappings.may_date_on_arrival().then_some(vocabulary.last_moved_at);
        self.redeliveries.saving.follow_moves(last_move);
    }

    /// Call, and save, before the broker is asked for anything. What such a filter brings is then never taken for the depot's own JSON.
    pub fn set_all_topics(&mut self, has_all_topics: bool) {
        self.has_all_topics = has_all_topics;
        if has_all_topics {
            self.former.note_filter(ALL_TOPICS);
        }
    }

    /// Call for each message in turn, with the filters that brought it. Returns `None` for a copy of an earlier one.
    pub fn came(&mut self, message: Publication, filters: Filters, now: Time) -> Option<Received> {
        self.queue_end.note_busy(now);
        let ids = self.redeliveries.came(&message, filters, now)?;
        Some(Received { message, trouble: None, ids })
    }

    /// Call now and then, and between reading a group and logging it. [`Listener::saved`] follows, unless there is nothing.
    pub fn unsaved(&self) -> Unsaved {
        let is_due = self.redeliveries.has_unsaved_verdicts() || self.redeliveries.needs_tidying();
        let session = is_due.then(|| (redeliveries::FILE, self.redeliveries.to_bytes()));
        session.into_iter().chain((!self.former.is_saved).then(|| (former::FILE, self.former.to_bytes()))).collect()
    }

    /// Returns whether messages may be logged.
    pub fn saved(&mut self, has_worked: bool) -> bool {
        if self.redeliveries.has_unsaved_verdicts() || self.redeliveries.needs_tidying() {
            self.redeliveries.note_save(has_worked);
        }
        self.former.is_saved |= has_worked;
        !self.redeliveries.has_unsaved_verdicts()
    }

    pub fn read(&mut self, all: &[Received], vocabulary: &Arc<Vocabulary>, now: Time) -> Group {
        self.follow(vocabulary, now);
        let (mut batch, mut messages, mut malformed) = (Batch::default(), Vec::<Message>::new(), Vec::new());
        let (mut sources, mut troubles) = (Vec::new(), vec![None; all.len()]);
        for (source, Received { message, trouble, ids }) in all.iter().enumerate() {
            let excerpt = || format!("{}: {}", parse::excerpt(&message.topic), parse::excerpt(&message.payload));
            let (published, is_complaint) = (self.published(message), message.payload.is_empty() && trouble.is_some());
            let route = vocabulary.mappings.route(&published.topic);
            if !is_complaint && self.passes_over(&published, vocabulary) {
                if let Route::Ignored(pattern) = route {
                    batch.note_extra(&format!("topic {pattern}"));
                }
                continue;
            }
            let is_orphan = matches!(route, Route::Unmapped) && self.former.was_for_a_mapping(&published.topic);
            let why = "it was queued for a mapping that has since changed or gone";
            let (trouble, first) = (trouble.clone().or_else(|| is_orphan.then(|| why.to_owned())), batch.iter().len());
            let fits = |own: Batch| if first + own.iter().len() > MAX_BATCH { Err(BadBody::TooMany) } else { Ok(own) };
            let read = || self.parse(message, vocabulary, now).and_then(fits).map_err(|bad| bad.to_string());
            match trouble.map_or_else(read, Err) {
                Ok(own) => {
                    batch.append(&own).expect("it fits");
                    batch.attribute(excerpt);
                    let form = Form::Published(published.topic.to_string(), published.filters().cloned().collect());
                    let (items, is_retained) = (first..batch.iter().len(), message.is_retained);
                    let text = Some((form, message.payload.clone()));
                    messages.push(Message {
                        source: text,
                        ids: *ids,
                        items,
                        passed_over: own.passed_over,
                        is_retained,
                    });
                    sources.push(source);
                }
                Err(why) => malformed.push((troubles[source].insert(why).clone(), excerpt())),
            }
        }
        let has_undated = messages.iter().any(|it| it.passed_over.has_undated)
            || batch.may_be_redated() && batch.readings().any(|it| batch.is_undated(it.0));
        if has_undated {
            self.redeliveries.saving.note_undated(now);
        }
        if has_undated || batch.may_be_redated() {
            self.redeliveries.note_use();
        }
        let is_doubted = |it: &Message| it.ids.may_be_copy && it.items.clone().any(|index| batch.is_undated(index));
        let doubted = messages.iter().zip(&sources).filter(|it| is_doubted(it.0));
        let copied = doubted.map(|it| parse::excerpt(&all[*it.1].message.topic)).collect();
        let stated = batch.readings().filter(|it| !batch.is_undated(it.0)).map(|it| it.1.time);
        let earliest = stated.chain(messages.iter().filter_map(|it| Some(it.passed_over.times?.0))).min();
        if earliest.is_some_and(|time| Some(&time) <= vocabulary.moved_at.values().max()) {
            self.queue_end.note_old_reading(now, self.last_move);
        }
        let (origin, too_wide, read_with) = (Origin::Broker, TooWide::LoggedInParts, Some(vocabulary.numbers));
        let delivery = Delivery { batch, origin, too_wide, is_history: false, messages, malformed, read_with }.into();
        Group { delivery, sources, troubles, copied }
    }

    /// Once a group has been logged: why each of its messages is unusable, if it is. Also those of them that may have been lost as repeats.
    pub fn troubles(&self, all: &[Received], group: Group, receipt: Receipt) -> (Vec<Option<String>>, Vec<usize>) {
        let (mut troubles, mut doubted) = (group.troubles.clone(), Vec::new());
        let (delivery, source_of) = (&group.delivery, |index| group.source_of(index));
        for &index in receipt.repeats.iter().filter(|_| self.redeliveries.reuses_ids()) {
            let (source, dating) = (source_of(index), delivery.batch.dating(index));
            // A changed value is known by its time too, unless it is not even marked.
            let is_in_doubt =
                dating == Dating::OnArrival || dating == Dating::Repeatable && !all[source].message.is_marked;
            if is_in_doubt && troubles[source].is_none() {
                let why = "it is taken for a repeat, but may be new, since this broker uses packet ids again at once";
                troubles[source] = Some(why.to_owned());
                doubted.push(source);
            }
        }
        let expected = HashSet::<_>::from_iter(receipt.expected);
        let rejected = receipt.rejected.into_iter().filter(|it| !expected.contains(&it.0));
        rejected.for_each(|(index, why)| _ = troubles[source_of(index)].get_or_insert(why));
        (troubles, doubted)
    }

    /// What a broker sends to nobody again: the messages at QoS 0. Those that came before them for the same sensors
    /// go in first, though they have not been acknowledged, since any without times would be dated in the wrong order when they came again.
    pub fn unrepeated(&self, groups: &mut VecDeque<Vec<Received>>, vocabulary: &Vocabulary, now: Time) {
        let mut overtaken = HashSet::new();
        for messages in groups.iter_mut().rev() {
            messages.reverse();
            messages.retain(|Received { message, .. }| {
                let batch = self.parse(message, vocabulary, now).unwrap_or_default();
                let sensors = || batch.iter().flatten().map(|reading| reading.sensor);
                let is_taken = message.packet_id.is_none() || sensors().any(|name| overtaken.contains(name));
                overtaken.extend(sensors().filter(|_| is_taken).map(str::to_owned));
                is_taken
            });
            messages.reverse();
        }
        groups.retain(|messages| !messages.is_empty());
    }

    /// Whether a mapping ignores its topic, or it has come only because a filter is wider than what it stands for.
    fn passes_over(&self, message: &Published, vocabulary: &Vocabulary) -> bool {
        let brings_it = |filters: &[String]| filters.iter().any(|filter| includes(filter, &message.topic));
        match vocabulary.mappings.route(&message.topic) {
            _ if self.own_topic.as_deref() == Some(&message.topic) => true,
            Route::Mapped(..) => false,
            Route::Ignored(_) => message.left_to_own_json(vocabulary).is_none(),
            Route::Unmapped => {
                let all = || joined(self.filters.iter().cloned().chain(vocabulary.mappings.filters()));
                !brings_it(&self.filters) && (self.has_all_topics || brings_it(&all()))
            }
        }
    }

    fn published<'a>(&'a self, message: &'a Publication) -> Published<'a> {
        let topic = String::from_utf8_lossy(&message.topic);
        Published { topic, payload: &message.payload, is_retained: message.is_retained, own_filters: &self.filters }
    }

    fn parse(&self, message: &Publication, vocabulary: &Vocabulary, now: Time) -> Result<Batch, BadBody> {
        self.published(message).read(now, vocabulary, &|name, _| vocabulary.is_sensor(name))
    }
}
