//! Puts each message somewhere safe before it is acknowledged: in the log or among the dead letters.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rumqttc::{Publish, QoS};
use tiertrack_depot::IntakeError;
use tiertrack_intake::parse::{self, BadBody, Batch, Dating, Published};
use tiertrack_intake::vocabulary::Vocabulary;
use tiertrack_log::MAX_BATCH;
use tiertrack_mapping::{Route, includes, joined};
use tiertrack_protocol::rejections::Reason;
use tiertrack_query::Millis;

use super::former::Former;
use super::redeliveries::{Name, Redeliveries};
use super::subscriptions::ALL_TOPICS;
use super::{DeadLetters, MAX_GROUP, Message, RETRY, Unusable};
use crate::daemon::depot::strangers::{self, Form, Strangers};
use crate::daemon::depot::task::Handle;

/// A sensor's readings without times are dated a millisecond apart. Once that has run this far ahead, no more are taken than time allows.
const MOST_LEAD: Millis = 10_000;

pub struct Store {
    pub task: Handle,
    /// The depot's own filters.
    pub topics: Vec<String>,
    /// What the depot itself publishes on.
    pub own_topic: Option<String>,
    pub dead_letters: DeadLetters,
    pub strangers: Strangers,
    pub redeliveries: Redeliveries,
    pub former: Former,
    /// The topics of messages without times that were just like the one before them.
    pub twins: Vec<String>,
    /// The broker may have a filter for all topics.
    pub has_all_topics: bool,
    /// It has taken a reading that is dated before the last move away from here, so the broker's queue may go on.
    pub has_old_readings: bool,
    /// Dead letters that the disk had no room for: the latest `MAX_GROUP`.
    pub unkept: Vec<Unusable>,
}

impl Store {
    pub async fn vocabulary(&mut self) -> Arc<Vocabulary> {
        self.former.vocabulary(&self.task).await
    }

    /// Call before the broker is asked for anything, so that what such a filter brings is never taken for the depot's own JSON.
    pub async fn set_all_topics(&mut self, has_all_topics: bool) {
        self.has_all_topics = has_all_topics;
        if has_all_topics {
            self.former.note_filter(ALL_TOPICS);
            self.vocabulary().await;
        }
    }

    /// Logs the messages as one batch, and keeps as dead letters those that were not taken in full.
    pub async fn take(&mut self, mut messages: Vec<Message>) -> anyhow::Result<()> {
        let task = self.task.clone();
        // For each item of the batch, the message that it came in.
        let (mut batch, mut sources) = (Batch::default(), Vec::new());
        let (vocabulary, mut malformed, mut kept) = (self.vocabulary().await, Vec::new(), BTreeMap::new());
        self.strangers.admit(&task).await;
        for (source, (message, trouble)) in messages.iter_mut().enumerate() {
            let excerpt = || format!("{}: {}", parse::excerpt(&message.topic), parse::excerpt(&message.payload));
            // A filter that was refused is told of in an empty message.
            let is_refusal = message.payload.is_empty() && trouble.is_some();
            if !is_refusal && self.passes_over(message, &vocabulary) {
                if let Route::Ignored(pattern) = vocabulary.mappings.route(&String::from_utf8_lossy(&message.topic)) {
                    batch.note_extra(&format!("topic {pattern}"));
                }
                *trouble = None;
                continue;
            }
            let topic = String::from_utf8_lossy(&message.topic);
            if matches!(vocabulary.mappings.route(&topic), Route::Unmapped) && self.former.was_for_a_mapping(&topic) {
                trouble.get_or_insert_with(|| "it was queued for a mapping that has since changed or gone".to_owned());
            }
            match trouble.take().map_or_else(|| self.read(message, &vocabulary).map_err(|bad| bad.to_string()), Err) {
                Ok(items) if sources.len() + items.iter().len() > MAX_BATCH => {
                    malformed.push((trouble.insert(BadBody::TooMany.to_string()).clone(), excerpt()));
                }
                Ok(mut items) => {
                    batch.append(&items)?;
                    batch.attribute(excerpt);
                    sources.resize(batch.iter().len(), source);
                    let published = self.published(message);
                    let form = Form::Published(published.topic.to_string(), published.filters().cloned().collect());
                    let id = (message.pkid != 0)
                        .then(|| u64::from(message.pkid) << 32 | u64::from(crc32fast::hash(&message.payload)));
                    let mut parts = vec![items.take_part(&message.payload)];
                    parts[0].leave_out_invalid(&vocabulary);
                    let (is_new, fleet) = (!message.dup, vocabulary.fleet);
                    kept.insert(source, strangers::Message { time: None, id, is_new, form, fleet, parts });
                }
                Err(why) => malformed.push((trouble.insert(why).clone(), excerpt())),
            }
        }
        for (why, excerpt) in malformed {
            task.note_malformed(why, excerpt).await;
        }
        let mut undated = Vec::from_iter((0..sources.len()).filter(|&it| batch.is_undated(it)).map(|it| sources[it]));
        undated.dedup();
        let pairs = undated.windows(2).map(|pair| (&messages[pair[0]].0, &messages[pair[1]].0));
        let twins = pairs.filter(|(one, next)| (&one.topic, &one.payload) == (&next.topic, &next.payload));
        self.twins.extend(twins.map(|(one, _)| String::from_utf8_lossy(&one.topic).into_owned()));
        for &source in undated.iter().filter(|_| self.redeliveries.reuses_ids) {
            let (message, trouble) = &mut messages[source];
            if message.dup && !self.redeliveries.times_of(message).is_empty() {
                let why = "it is taken for a repeat, but may be new, since this broker uses packet ids again at once";
                task.note_malformed(trouble.insert(why.to_owned()).clone(), parse::excerpt(&message.topic)).await;
            }
        }
        let mut batch = self.date_for_good(batch, &mut kept, &sources, &messages).await?;
        let all =
            Vec::from_iter(kept.values().flat_map(|it| it.parts[0].strangers.clone()).chain(batch.as_strangers()));
        let moved_at = vocabulary.moved_at.values().max();
        self.has_old_readings |= all.iter().any(|it| Some(&it.time) <= moved_at);
        self.former.note_datings(&all);
        self.vocabulary().await;
        // A kept copy of what intake has is a duplicate, but that of a changed value would be taken for a change back.
        let mut awaiting_verdict = Vec::new();
        for ((index, _), it) in batch.readings_from(0).zip(batch.as_strangers()) {
            match kept.get_mut(&sources[index]).filter(|_| !vocabulary.is_sensor(&it.sensor)) {
                Some(_) if it.dating == Dating::Repeatable => awaiting_verdict.push((index, it)),
                Some(message) => message.parts[0].add_rejected(it),
                None => {}
            }
        }
        if awaiting_verdict.is_empty() {
            self.strangers.keep(&task, &vocabulary, std::mem::take(&mut kept).into_values().collect()).await;
        }
        batch.read_with = Some(vocabulary.clone());
        let is_empty = sources.is_empty() && batch.extras.is_empty();
        let rejected = if is_empty { BTreeMap::new() } else { BTreeMap::from_iter(log(&task, batch).await?) };
        for (index, it) in awaiting_verdict.into_iter().filter(|it| rejected.contains_key(&it.0)) {
            kept.entry(sources[index]).and_modify(|message| message.parts[0].add_rejected(it));
        }
        self.strangers.keep(&task, &vocabulary, kept.into_values().collect()).await;
        for (index, reason) in rejected {
            messages[sources[index]].1.get_or_insert(reason);
        }

        let now = task.log_time();
        let describe = |(message, trouble): &Message| {
            Some(Unusable::new(now, &message.topic, &message.payload, trouble.as_ref()?))
        };
        self.keep_unusable(messages.iter().filter_map(describe).collect()).await;
        task.metrics.mqtt_messages.inc_by(messages.len() as u64);
        Ok(())
    }

    /// Whether a mapping ignores its topic, or it has come only because a filter is wider than what it stands for.
    fn passes_over(&self, message: &Publish, vocabulary: &Vocabulary) -> bool {
        let topic = String::from_utf8_lossy(&message.topic);
        let brings_it = |filters: &[String]| filters.iter().any(|filter| includes(filter, &topic));
        match vocabulary.mappings.route(&topic) {
            _ if self.own_topic.as_deref() == Some(&topic) => true,
            Route::Mapped(..) => false,
            Route::Ignored(_) => self.published(message).left_to_own_json(vocabulary).is_none(),
            Route::Unmapped => {
                let all = || joined(self.topics.iter().cloned().chain(vocabulary.mappings.filters()));
                !brings_it(&self.topics) && (self.has_all_topics || brings_it(&all()))
            }
        }
    }

    fn published<'a>(&'a self, message: &'a Publish) -> Published<'a> {
        let topic = String::from_utf8_lossy(&message.topic);
        Published { topic, payload: &message.payload, is_retained: message.retain, own_filters: &self.topics }
    }

    fn read(&self, message: &Publish, vocabulary: &Vocabulary) -> Result<Batch, BadBody> {
        let now = self.task.date();
        self.published(message).read(now, vocabulary, &|name, time| self.former.is_meant(name, time.unwrap_or(now)))
    }

    /// What a broker sends to nobody again: the messages at QoS 0. Those that came before them for the same sensors
    /// go in first, though they have not been acknowledged, since any without times would be dated in the wrong order when they came again.
    pub async fn unrepeated(&mut self, mut groups: VecDeque<Vec<Message>>) -> VecDeque<Vec<Message>> {
        let (vocabulary, mut overtaken) = (self.vocabulary().await, HashSet::new());
        for messages in groups.iter_mut().rev() {
            messages.reverse();
            messages.retain(|(message, _)| {
                let batch = self.read(message, &vocabulary).unwrap_or_default();
                let sensors = || batch.iter().flatten().map(|reading| reading.sensor);
                let is_taken = message.qos == QoS::AtMostOnce || sensors().any(|name| overtaken.contains(name));
                overtaken.extend(sensors().filter(|_| is_taken).map(str::to_owned));
                is_taken
            });
            messages.reverse();
        }
        groups.retain(|messages| !messages.is_empty());
        groups
    }

    /// Dates the readings that have no time or may have had theirs before, and saves those times if the broker may send them again.
    async fn date_for_good(
        &mut self,
        mut batch: Batch,
        kept: &mut BTreeMap<usize, strangers::Message>,
        sources: &[usize],
        messages: &[Message],
    ) -> anyhow::Result<Batch> {
        let mut movable = BTreeMap::<usize, Vec<(usize, Name)>>::new();
        batch
            .movable()
            .for_each(|(index, it)| movable.entry(sources[index]).or_default().push((index, Name::of(it.sensor))));
        let stated = Vec::from_iter(batch.movable().map(|(_, reading)| reading.time));
        for (&source, readings) in &movable {
            let mut recall = self.redeliveries.recall(&messages[source].0);
            let kept_at = recall(Name::of(""));
            for &(index, name) in readings {
                let time = recall(name).or(kept_at.filter(|_| batch.is_undated(index)));
                time.into_iter().for_each(|time| batch.fix_date(index, time));
            }
        }
        if !movable.is_empty() {
            batch = self.task.dated(batch).await?;
            (0..sources.len()).for_each(|index| batch.fix_date(index, batch.time_of(index)));
            self.keep_pace(&batch).await;
        }
        // A message that kept its own times is known by them, until a changed value follows it under the same ones.
        let mut has_moved = !batch.movable().map(|(_, reading)| reading.time).eq(stated);
        for (source, kept) in kept.iter_mut() {
            let message = &messages[*source].0;
            let readings = movable.get(source).into_iter().flatten();
            let mut times = Vec::from_iter(readings.map(|&(index, name)| (name, batch.time_of(index))));
            if !message.retain {
                let undated = kept.parts[0].strangers.iter().filter(|it| it.is_undated());
                let names = Vec::from_iter(undated.map(|it| Name::of(&it.sensor)));
                // No sensor has the empty name. It stands for those that only another mapping would read.
                let before = self.redeliveries.recall(message)(Name::of(""));
                let given = self.strangers.date(kept, self.task.date(), before);
                let is_unread = sources.binary_search(source).is_err() && kept.parts[0].strangers.is_empty();
                has_moved |= !names.is_empty() || is_unread && kept.parts[0].is_worth_keeping();
                times.extend(names.into_iter().map(|name| (name, given)));
                if (!times.is_empty() || is_unread) && kept.parts[0].is_worth_keeping() {
                    times.push((Name::of(""), given));
                }
            }
            if !times.is_empty() {
                self.redeliveries.note(message, times);
            }
        }
        if has_moved && self.redeliveries.has_unsaved_times() {
            self.task.background.run(self.redeliveries.save()).await.context("cannot save the times of messages")?;
            self.redeliveries.saved();
        }
        Ok(batch)
    }

    /// Waits out the milliseconds that the batch's readings were given beyond [`MOST_LEAD`]. A long queue would otherwise be dated
    /// further and further ahead, until it was rejected for that. Kept readings are not waited for, since that holds back every topic.
    async fn keep_pace(&self, batch: &Batch) {
        let (mut counts, limit) = (HashMap::<&str, u64>::new(), self.task.date() + MOST_LEAD);
        for (_, reading) in batch.iter().enumerate().filter(|it| batch.is_undated(it.0)) {
            reading.into_iter().filter(|it| it.time > limit).for_each(|it| *counts.entry(it.sensor).or_default() += 1);
        }
        if let Some(most) = counts.into_values().max() {
            tokio::time::sleep(Duration::from_millis(most)).await;
        }
    }

    /// What is left in the file after a failure does harm only if the broker uses those ids again at once, for equal messages.
    pub async fn tidy(&mut self) {
        if self.redeliveries.needs_tidying() {
            self.task.background.run(self.redeliveries.save()).await.ok();
            self.redeliveries.saved();
        }
    }

    /// Nothing shows how much had been waiting, or has been published since the broker came back.
    pub async fn note_lost_session(&mut self, broker: &str) {
        let why = "the broker has lost this depot's session, with any messages that were waiting in it; turn on its persistence";
        tracing::warn!(broker, "MQTT: {why}");
        self.task.note_rejection(Reason::LostSession, why, broker.to_owned()).await;
        self.keep_unusable(vec![Unusable::new(self.task.log_time(), b"", broker.as_bytes(), why)]).await;
    }

    /// A failure is put right later. It must not hold back the acknowledgement of readings that have been logged.
    pub async fn keep_unusable(&mut self, more: Vec<Unusable>) {
        let (count, mut unusable) = (more.len(), std::mem::take(&mut self.unkept));
        unusable.extend(more);
        if !unusable.is_empty() {
            let dead_letters = self.dead_letters.clone();
            let keep = move || {
                let kept =
                    unusable.chunks(MAX_GROUP).take_while(|some| dead_letters.keep(some).is_ok()).flatten().count();
                unusable.split_off(kept.max(unusable.len().saturating_sub(MAX_GROUP)))
            };
            self.unkept = self.task.background.run(keep).await;
            self.task.metrics.mqtt_unusable.inc_by(count as u64);
        }
    }
}

/// Logs a batch, in parts if it is too wide for one. Returns the items that were rejected.
pub async fn log(task: &Handle, mut batch: Batch) -> Result<Vec<(usize, String)>, IntakeError> {
    (batch.is_divisible, batch.brought_by) = (true, Some(tiertrack_depot::Origin::Broker));
    let (mut rejected, mut done) = (Vec::new(), 0);
    loop {
        let receipt = match task.ingest(batch.clone(), ()).await {
            Ok((receipt, ())) => receipt,
            Err(error) if done == 0 => return Err(error),
            // The broker would send the earlier parts again too, and readings without a time would count twice.
            Err(_) => {
                tokio::time::sleep(RETRY).await;
                continue;
            }
        };
        rejected.extend(receipt.rejected.into_iter().map(|(index, reason)| (done + index, reason)));
        let Some(count) = receipt.rest_from else { return Ok(rejected) };
        (batch, done) = (batch.after(count), done + count);
    }
}
