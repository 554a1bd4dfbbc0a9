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
use crate::parse::{self, BadBody, Batch, Published};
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

    /// Once it has been logged: why each of its messages is unusable, if it is.
    pub fn troubles(&self, receipt: Receipt) -> Vec<Option<String>> {
        let (mut troubles, expected) = (self.troubles.clone(), HashSet::<_>::from_iter(receipt.expected));
        let rejected = receipt.rejected.into_iter().filter(|it| !expected.contains(&it.0));
        rejected.for_each(|(index, why)| _ = troubles[self.source_of(index)].get_or_insert(why));
        troubles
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
    redeliveries: Redeliveries,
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
            // A wider filter may bring its topic all the same.
            let was_mapped = matches!(route, Route::Unmapped)
                && published.filters().next().is_none()
                && ids.waited_from().is_some_and(|from| vocabulary.has_mapped_since(&published.topic, from));
            if !is_complaint && !was_mapped && self.passes_over(&published, vocabulary) {
                if let Route::Ignored(pattern) = route {
                    batch.note_extra(&format!("topic {pattern}"));
                }
                continue;
            }
            let is_orphan =
                was_mapped || matches!(route, Route::Unmapped) && self.former.was_for_a_mapping(&published.topic);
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

#[cfg(test)]
mod tests {
    use tiertrack_mapping::Mappings;

    use super::*;
    use crate::MemoryFiles;

    const NOW: Time = 1_800_000_000_000;

    fn mappings(text: &str) -> Mappings {
        Mappings::load(tiertrack_mapping::parse_file(text, &|_| true).unwrap().iter().map(|it| &*it.text)).0
    }

    /// Whether a message is rejected, if it comes at once on a connection that is new or resumed.
    fn is_rejected(vocabulary: Vocabulary, is_resumed: bool, (topic, payload): (&'static str, &'static str)) -> bool {
        let mut listener = Listener::open(&MemoryFiles::default(), vec!["readings/#".into()], None).unwrap();
        let vocabulary = Arc::new(Vocabulary { working: ["door".to_owned()].into(), ..vocabulary });
        listener.connected(is_resumed, NOW);
        let message =
            Publication { topic: topic.into(), payload: payload.into(), packet_id: Some(1), ..Default::default() };
        let received = listener.came(message, Filters::default(), NOW).unwrap();
        let group = listener.read(&[received], &vocabulary, NOW);
        group.troubles[0].is_some() || group.delivery.batch.iter().any(|it| it.is_err())
    }

    #[test]
    fn what_was_queued_for_a_mapping_that_has_gone_is_rejected_though_a_wider_filter_brings_it() {
        let by_topic =
            |topic| mappings(&format!("m = {{ topic = '{topic}', values = [{{ path = '', sensor = '{{name}}' }}] }}"));
        for is_queued in [true, false] {
            let former_mappings = vec![(NOW - 1000, by_topic("site/+name/state"))];
            let vocabulary =
                Vocabulary { mappings: by_topic("site/#name/temp"), former_mappings, ..Default::default() };
            assert_eq!(is_rejected(vocabulary, is_queued, ("site/door/state", "1")), is_queued);
        }
    }

    #[test]
    fn a_flaw_in_the_depots_own_json_is_rejected_though_a_mapping_has_its_topic() {
        for topic in ["'readings/#device'", "'#device', ignore = ['readings/#']"] {
            let text = format!("m = {{ topic = {topic}, values = [{{ path = '*', sensor = '{{device}}/{{key}}' }}] }}");
            for (topic, is_known) in [("readings/door", true), ("readings/lamp", false)] {
                let vocabulary = Vocabulary { mappings: mappings(&text), ..Default::default() };
                assert_eq!(is_rejected(vocabulary, false, (topic, r#"{"time": 1800000000, "value": 1}"#)), is_known);
            }
        }
    }
}
