//! Puts each message somewhere safe before it is acknowledged: in the log, in the spool, or among the dead letters.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rumqttc::{Publish, QoS};
use tiertrack_depot::{EARLY, Incoming};
use tiertrack_log::MAX_BATCH;
use tiertrack_mapping::{Route, includes, joined};
use tiertrack_protocol::rejections::Reason;
use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{Millis, Time};

use super::forgotten::Forgotten;
use super::redeliveries::Redeliveries;
use super::spool::{Damage, Spool, Spooled};
use super::subscriptions::ALL_TOPICS;
use super::{DeadLetters, MAX_GROUP, Message, RETRY, SPOOL_RETRY, Unusable};
use crate::daemon::depot::parse::{self, BadBody, Batch};
use crate::daemon::depot::task::Handle;
use crate::daemon::depot::vocabulary::Vocabulary;

/// So many spooled readings share a sync, and hold up a report by only a few milliseconds.
const SPOOLED_AT_ONCE: usize = 4096;
/// The readings of forgotten sensors may fill so many parts of the spool, which is a gigabyte on disk.
const MOST_WAITING_PARTS: usize = 32;
/// A sensor's readings without times are dated a millisecond apart. Once that has run this far ahead, no more are taken than time allows.
const MOST_LEAD: Millis = 10_000;
/// The spool has no room for readings a millisecond apart that run so far past their sensor's last in the log.
const MOST_SPOOLED_LEAD: Millis = 86_400_000;

pub struct Store {
    pub task: Handle,
    /// The depot's own filters.
    pub topics: Vec<String>,
    pub dead_letters: DeadLetters,
    /// The parts of the spool, oldest first. There is at least one.
    pub spools: Vec<Spool>,
    /// The part whose loss has been listed, until it has been written afresh.
    pub listed: Option<u64>,
    pub redeliveries: Redeliveries,
    pub forgotten: Forgotten,
    /// The topics of messages without times that were just like the one before them.
    pub twins: Vec<String>,
    /// The broker may have a filter for all topics.
    pub has_all_topics: bool,
    /// Dead letters that the disk had no room for: the latest `MAX_GROUP`.
    pub unkept: Vec<Unusable>,
}

impl Store {
    pub async fn vocabulary(&mut self) -> Arc<Vocabulary> {
        self.forgotten.vocabulary(&self.task).await
    }

    /// Call before the broker is asked for anything, so that what such a filter brings is never taken for the depot's own JSON.
    pub async fn set_all_topics(&mut self, has_all_topics: bool) {
        self.has_all_topics = has_all_topics;
        if has_all_topics {
            self.forgotten.note_filter(ALL_TOPICS);
            self.vocabulary().await;
        }
    }

    /// Logs the messages as one batch, and keeps as dead letters those that were neither logged nor spooled in full.
    pub async fn take(&mut self, mut messages: Vec<Message>) -> anyhow::Result<()> {
        let task = self.task.clone();
        // For each item of the batch, the message that it came in.
        let (mut batch, mut sources) = (Batch::default(), Vec::new());
        let (vocabulary, mut malformed) = (self.vocabulary().await, Vec::new());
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
            if matches!(vocabulary.mappings.route(&topic), Route::Unmapped) && self.forgotten.was_for_a_mapping(&topic)
            {
                trouble.get_or_insert_with(|| "it was queued for a mapping that has since changed or gone".to_owned());
            }
            match trouble.take().map_or_else(|| self.read(message, &vocabulary).map_err(|bad| bad.to_string()), Err) {
                Ok(items) if sources.len() + items.iter().len() > MAX_BATCH => {
                    malformed.push((trouble.insert(BadBody::TooMany.to_string()).clone(), excerpt()));
                }
                Ok(items) => {
                    batch.append(&items)?;
                    batch.attribute(excerpt);
                    sources.resize(batch.iter().len(), source);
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
        let (mut early, held) = (Vec::new(), self.sensors_to_sort(&batch, &sources, &messages, &vocabulary));
        let is_spooled = |name: &str| held.contains(name) || vocabulary.waiting.contains(name);
        let mut limit = Time::MAX;
        if !self.spools.iter().all(Spool::is_empty)
            || !undated.is_empty()
            || batch.iter().flatten().any(|reading| reading.time > task.log_time().min(task.date()))
        {
            limit = self.task.can_judge_to().await;
            let mut indexes = self.early_readings(&batch, limit, &vocabulary, false)?;
            indexes.extend(self.repeats_of_spooled(&batch, &sources, &messages, limit));
            indexes.sort_unstable();
            early = take_out(&mut batch, &mut sources, &indexes);
            self.log_spooled_before(&batch, limit, is_spooled).await?;
        }
        for &source in undated.iter().filter(|_| self.redeliveries.reuses_ids) {
            let (message, trouble) = &mut messages[source];
            if self.redeliveries.times_of(message).is_some() {
                let why = "it is taken for a repeat, but may be new, since this broker uses packet ids again at once";
                task.note_malformed(trouble.insert(why.to_owned()).clone(), parse::excerpt(&message.topic)).await;
            }
        }
        let mut batch = self.date_for_good(batch, &sources, &messages, limit, is_spooled).await?;
        let indexes = self.early_readings(&batch, limit, &vocabulary, true)?;
        let shut_out = take_out(&mut batch, &mut sources, &indexes);
        if !shut_out.is_empty() {
            task.note_shut_out(shut_out.iter().map(|it| it.reading().sensor.to_owned()).collect()).await;
        }
        early.extend(shut_out);
        let waiting = self.waiting_readings(&batch, &vocabulary, &held).await;
        early.extend(take_out(&mut batch, &mut sources, &waiting));
        if !sources.is_empty() || !batch.extras.is_empty() {
            let mut rejected = self.log(&batch).await?;
            // The depot may have heard of a restore since these were read.
            let newer = self.vocabulary().await;
            if !Arc::ptr_eq(&newer, &vocabulary) {
                let mut waiting = self.waiting_readings(&batch, &newer, &HashSet::new()).await;
                waiting.retain(|index| rejected.binary_search_by_key(index, |it| it.0).is_ok());
                rejected.retain(|(index, _)| waiting.binary_search(index).is_err());
                early.extend(take_out(&mut batch, &mut Vec::new(), &waiting));
            }
            for (index, reason) in rejected {
                messages[sources[index]].1.get_or_insert(reason);
            }
        }
        let mut newest = HashMap::new();
        for Incoming { sensor, time, .. } in early.iter().map(Spooled::reading) {
            if held.contains(sensor) && time <= limit {
                let newest = newest.entry(sensor.to_owned()).or_insert(time);
                *newest = time.max(*newest);
            }
        }
        self.spool(early).await;
        self.log_sorted(newest).await;

        let now = task.log_time();
        let describe = |(message, trouble): &Message| {
            Some(Unusable::new(now, &message.topic, &message.payload, trouble.as_ref()?))
        };
        self.keep_unusable(messages.iter().filter_map(describe).collect()).await;
        task.metrics.mqtt_messages.inc_by(messages.len() as u64);
        Ok(())
    }

    /// The sensors whose readings go through the spool, which puts them in order, since some have overtaken others. A broker lets
    /// a message at QoS 0 pass its queue, and one without a time is dated after those behind it.
    fn sensors_to_sort(
        &self,
        batch: &Batch,
        sources: &[usize],
        messages: &[Message],
        vocabulary: &Vocabulary,
    ) -> HashSet<String> {
        // By sensor, the time of its first reading in the batch, and of the latest that may have overtaken others.
        let (mut held, mut seen, date) = (HashSet::new(), HashMap::<&str, (Time, Time)>::new(), self.task.date());
        let readings = batch.iter().enumerate().filter_map(|(index, item)| Some((index, item.ok()?)));
        for (index, Incoming { sensor, time, .. }) in readings.filter(|it| vocabulary.working.contains(it.1.sensor)) {
            let may_overtake = batch.is_undated(index) || messages[sources[index]].0.qos == QoS::AtMostOnce;
            let time = if batch.is_undated(index) { date } else { time };
            let (first, overtaker) = seen.entry(sensor).or_insert((time, Time::MIN));
            let spooled = self.spools.iter().filter_map(|spool| spool.latest_of(sensor)).max();
            // What is spooled would be logged before this one, and so after none of the batch.
            let is_astride = *first < time
                && spooled > Some(*first)
                && self.spools.iter().any(|spool| spool.has_before(sensor, time));
            let is_overtaken = !may_overtake && time <= *overtaker;
            if is_overtaken || is_astride {
                held.insert(sensor);
            }
            if may_overtake {
                *overtaker = time.max(*overtaker);
            }
        }
        held.into_iter().filter(|_| self.has_room_to_wait()).map(str::to_owned).collect()
    }

    /// Logs these sensors' spooled readings up to these times. It comes before their acknowledgement, since a later fleet may not
    /// have the sensors here. After a failure they are safe in the spool, and must not be taken again.
    async fn log_sorted(&mut self, mut newest: HashMap<String, Time>) {
        if newest.is_empty() {
            return;
        }
        let vocabulary = self.vocabulary().await;
        newest.retain(|sensor, _| !vocabulary.waiting.contains(sensor));
        let has_some =
            |spool: &Spool| newest.iter().any(|(sensor, &time)| spool.has_before(sensor, time.saturating_add(1)));
        let is_due = |reading: Incoming| newest.get(reading.sensor).is_some_and(|&time| reading.time <= time);
        if let Err(error) = self.log_spooled(has_some, is_due).await {
            tracing::warn!("MQTT: {error:#}; trying again");
        }
    }

    fn has_room_to_wait(&self) -> bool {
        let is_last = |spool: &Spool| self.spools.len() >= MOST_WAITING_PARTS || spool.next().is_none();
        !self.spools.last().is_some_and(|spool| spool.is_full() && is_last(spool))
    }

    /// Whether a mapping ignores its topic, or it has come only because a filter is wider than what it stands for.
    fn passes_over(&self, message: &Publish, vocabulary: &Vocabulary) -> bool {
        let topic = String::from_utf8_lossy(&message.topic);
        let brings_it = |filters: &[String]| filters.iter().any(|filter| includes(filter, &topic));
        match vocabulary.mappings.route(&topic) {
            Route::Mapped(..) => false,
            Route::Ignored(_) => self.left_to_own_json(message, vocabulary).is_none(),
            Route::Unmapped => {
                let all = || joined(self.topics.iter().cloned().chain(vocabulary.mappings.filters()));
                !brings_it(&self.topics) && (self.has_all_topics || brings_it(&all()))
            }
        }
    }

    /// Reads a message with the mapping for its topic, or else as a depot's own JSON.
    fn read(&self, message: &Publish, vocabulary: &Vocabulary) -> Result<Batch, BadBody> {
        let topic = String::from_utf8_lossy(&message.topic);
        match vocabulary.mappings.route(&topic) {
            Route::Mapped(mapping, captures) => {
                let is_meant = |name: &str, time| vocabulary.is_meant(name, time);
                let batch =
                    parse::mapped((mapping, &captures), &message.payload, self.task.date(), vocabulary, &is_meant)?;
                // A `*` takes `time` and `value` for fields that are not used.
                if batch.iter().len() == 0 && !batch.extras.is_empty() {
                    return Ok(self.own_json(message, |name| vocabulary.is_or_was_sensor(name)).unwrap_or(batch));
                }
                // A retained message may be years old, so it must not be dated now.
                if message.retain && (0..batch.iter().len()).any(|index| batch.is_undated(index)) {
                    let mut passed_over = Batch::default();
                    passed_over.note_extra(&format!("topic {topic} (retained, with no time)"));
                    return Ok(passed_over);
                }
                Ok(batch)
            }
            Route::Ignored(_) => Ok(self.left_to_own_json(message, vocabulary).unwrap_or_default()),
            // An empty message clears a retained one.
            Route::Unmapped if message.payload.is_empty() => Ok(Batch::default()),
            Route::Unmapped => parse::json(&message.payload, topic.rsplit('/').next()),
        }
    }

    /// A message that is ignored, as the depot's own JSON, if it is ignored only with the whole of one of the depot's own filters.
    fn left_to_own_json(&self, message: &Publish, vocabulary: &Vocabulary) -> Option<Batch> {
        let topic = String::from_utf8_lossy(&message.topic);
        self.topics.iter().find(|it| includes(it, &topic) && !vocabulary.mappings.singles_out(&topic, it))?;
        self.own_json(message, |_| true)
    }

    /// The message as the depot's own JSON, if it is on one of the depot's own topics and has a reading of such a sensor.
    fn own_json(&self, message: &Publish, is_sensor: impl Fn(&str) -> bool) -> Option<Batch> {
        let topic = String::from_utf8_lossy(&message.topic);
        self.topics.iter().find(|filter| includes(filter, &topic))?;
        let batch = parse::json(&message.payload, topic.rsplit('/').next()).ok();
        batch.filter(|batch| batch.iter().flatten().any(|reading| is_sensor(reading.sensor)))
    }

    /// Takes what a broker sends to nobody again: the messages at QoS 0. Those that came before them for the same sensors
    /// go in first, though they have not been acknowledged, since they would be too old when they came again.
    pub async fn take_unrepeated(&mut self, mut groups: VecDeque<Vec<Message>>) -> anyhow::Result<()> {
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
        for messages in groups.into_iter().filter(|messages| !messages.is_empty()) {
            self.take(messages).await?;
        }
        Ok(())
    }

    /// Dates the readings that have no time or may have had theirs before, and saves those times if the broker may send them again.
    async fn date_for_good(
        &mut self,
        mut batch: Batch,
        sources: &[usize],
        messages: &[Message],
        limit: Time,
        is_spooled: impl Fn(&str) -> bool,
    ) -> anyhow::Result<Batch> {
        let mut movable = BTreeMap::<usize, Vec<usize>>::new();
        batch.movable().for_each(|(index, _)| movable.entry(sources[index]).or_default().push(index));
        if movable.is_empty() {
            return Ok(batch);
        }
        let stated = Vec::from_iter(batch.movable().map(|(_, reading)| reading.time));
        movable.retain(|&source, _| messages[source].0.qos != QoS::AtMostOnce);
        for (&source, indexes) in &movable {
            let times = self.redeliveries.times_of(&messages[source].0).unwrap_or_default();
            indexes.iter().zip(times).for_each(|(&index, &time)| batch.fix_date(index, time));
        }
        let mut last_times = self.last_spooled_times(&batch, is_spooled);
        let mut batch = self.task.dated(batch, last_times.clone()).await?;
        // One that follows a reading from a fast clock cannot be judged yet. It joins any others in the spool, with a time of its own.
        let undated_ones = batch.iter().enumerate().filter(|it| batch.is_undated(it.0)).flat_map(|it| it.1);
        let latest_near = |it: Incoming| {
            self.spools.iter().filter_map(|spool| spool.last_before(it.sensor, it.time + MOST_SPOOLED_LEAD)).max()
        };
        let ahead = undated_ones.filter(|it| it.time >= limit);
        let ahead = Vec::from_iter(ahead.filter_map(|it| Some((it.sensor.to_owned(), latest_near(it)?))));
        if !ahead.is_empty() {
            last_times.extend(ahead);
            batch = self.task.dated(batch, last_times).await?;
        }
        (0..sources.len()).for_each(|index| batch.fix_date(index, batch.time_of(index)));
        self.keep_pace(&batch).await;
        for (&source, indexes) in &movable {
            let times = Vec::from_iter(indexes.iter().map(|&index| batch.time_of(index)));
            self.redeliveries.note(&messages[source].0, times);
        }
        // A message that kept its own times is known by them, until a changed value follows it under the same ones.
        let has_moved = !batch.movable().map(|(_, reading)| reading.time).eq(stated);
        if has_moved && !self.redeliveries.is_saved() {
            self.task.background.run(self.redeliveries.save()).await.context("cannot save the times of messages")?;
            self.redeliveries.saved();
        }
        Ok(batch)
    }

    /// Waits out the milliseconds that the batch's readings were given beyond [`MOST_LEAD`]. A long queue would otherwise be dated
    /// further and further ahead, until it was rejected for that.
    async fn keep_pace(&self, batch: &Batch) {
        let (mut counts, limit) = (HashMap::<&str, u64>::new(), self.task.date() + MOST_LEAD);
        for (_, reading) in batch.iter().enumerate().filter(|it| batch.is_undated(it.0)) {
            reading.into_iter().filter(|it| it.time > limit).for_each(|it| *counts.entry(it.sensor).or_default() += 1);
        }
        if let Some(most) = counts.into_values().max() {
            tokio::time::sleep(Duration::from_millis(most)).await;
        }
    }

    /// Logs a batch, in parts if it is too wide for one. Returns the items that were rejected.
    async fn log(&self, batch: &Batch) -> anyhow::Result<Vec<(usize, String)>> {
        let mut batch = batch.clone();
        batch.is_divisible = true;
        let (mut rejected, mut done) = (Vec::new(), 0);
        loop {
            let receipt = match self.task.ingest(batch.clone(), ()).await {
                Ok((receipt, ())) => receipt,
                Err(error) if done == 0 => return Err(error.into()),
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

    /// Nothing shows how much had been waiting, or has been published since the broker came back.
    pub async fn note_lost_session(&mut self, broker: &str) {
        let why = "the broker has lost this depot's session, with any messages that were waiting in it; turn on its persistence";
        tracing::warn!(broker, "MQTT: {why}");
        self.task.note_rejection(Reason::LostSession, why, broker.to_owned()).await;
        self.keep_unusable(vec![Unusable::new(self.task.log_time(), b"", broker.as_bytes(), why)]).await;
    }

    /// Says so if a part of the spool is damaged, and has the source list a loss if that may have cost readings.
    async fn note_spool_damage(&mut self, number: u64, Damage { line, is_loss }: Damage) -> anyhow::Result<()> {
        let why = match is_loss {
            true => "the spool is damaged, so readings that were ahead of the depot's clock may be lost",
            false => "the spool was damaged, and has been made good from its copy",
        };
        if is_loss && self.listed != Some(number) {
            self.task.list_loss().await.context("cannot list the spool's loss")?;
            self.listed = Some(number);
        }
        self.task.note_malformed(why.to_owned(), parse::excerpt(&line)).await;
        self.keep_unusable(vec![Unusable::new(self.task.log_time(), b"", &line, why)]).await;
        Ok(())
    }

    pub async fn empty_spool_if_confirmed(&mut self) -> anyhow::Result<()> {
        self.keep_unusable(Vec::new()).await;
        self.log_spooled(|spool| spool.needs_mending, |_| false).await?;
        let waiting = &self.vocabulary().await.waiting;
        if self.spools.iter().all(Spool::is_empty) {
            return Ok(());
        }
        let (limit, date) = (self.task.can_judge_to().await, self.task.date());
        if limit == Time::MAX {
            self.reject_spooled_after(date + READING_AHEAD).await?;
        }
        // One that was logged before its time would shut out any true ones that came meanwhile.
        let due = date.min(limit);
        let has_some = |spool: &Spool, time| spool.earliest_but(waiting).is_some_and(|earliest| earliest <= time);
        let lateness = |spool: &Spool| if limit == Time::MAX { 0 } else { spool.time_between_passes() };
        if self.spools.iter().any(|spool| has_some(spool, due - lateness(spool))) {
            self.log_spooled(|spool| has_some(spool, due), |it| it.time <= due && !waiting.contains(it.sensor)).await?;
        }
        Ok(())
    }

    /// Makes dead letters of the readings that a confirmed clock shows to be from the future, whether or not they wait for the fleet.
    async fn reject_spooled_after(&mut self, latest: Time) -> anyhow::Result<()> {
        for part in 0..self.spools.len() {
            if self.spools[part].latest() > Some(latest) {
                let all = self.read_part(part).await?;
                let (early, rest): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| it.reading().time > latest);
                for readings in early.chunks(SPOOLED_AT_ONCE) {
                    self.task.note_early(batch_of(readings)?).await;
                    let now = self.task.log_time();
                    self.keep_unusable(readings.iter().map(|it| dead_letter(now, it, EARLY)).collect()).await;
                }
                self.rewrite_part(part, rest).await?;
            }
        }
        self.spools.retain(|spool| spool.number == 0 || !spool.is_empty());
        Ok(())
    }

    /// The indexes of the readings that cannot be judged yet, of those that came with times or of the others. It fails if the spool is full.
    fn early_readings(
        &self,
        batch: &Batch,
        limit: Time,
        vocabulary: &Vocabulary,
        are_undated: bool,
    ) -> anyhow::Result<Vec<usize>> {
        let is_early = |it: Incoming| it.time > limit && vocabulary.working.contains(it.sensor);
        let mut indexes = indexes_of(batch, is_early);
        indexes.retain(|&index| batch.is_undated(index) == are_undated);
        if let Some(full) = self.spools.last().filter(|spool| !indexes.is_empty() && spool.is_full()) {
            let why = "the disk is nearly full of readings that are ahead of the depot's clock, so messages stay with the broker";
            full.next().context(why)?;
        }
        Ok(indexes)
    }

    /// The indexes of the readings that the broker has sent again, that could be judged now, and that may be waiting in the spool for
    /// their time to come. One that was logged before that would shut out true ones.
    fn repeats_of_spooled(&self, batch: &Batch, sources: &[usize], messages: &[Message], limit: Time) -> Vec<usize> {
        let ahead = self.task.date() + 1..=limit;
        let is_spooled = |it: Incoming| self.spools.iter().any(|spool| spool.latest_of(it.sensor) >= Some(it.time));
        let mut indexes = indexes_of(batch, |it| limit < Time::MAX && ahead.contains(&it.time) && is_spooled(it));
        indexes.retain(|&index| messages[sources[index]].0.dup && !batch.is_undated(index));
        indexes
    }

    /// The indexes of the readings that are to wait for the fleet, or are `held`. With no room for them there are none, so
    /// that they are rejected and hold up no others. Nor does one wait that is known to be in the future: by the time that
    /// it was judged it might pass.
    async fn waiting_readings(&self, batch: &Batch, vocabulary: &Vocabulary, held: &HashSet<String>) -> Vec<usize> {
        let is_waiting = |it: &Incoming| vocabulary.waiting.contains(it.sensor);
        let names = Vec::from_iter(batch.iter().flatten().filter(is_waiting).map(|it| it.sensor.to_owned()));
        if held.is_empty() && (names.is_empty() || !self.has_room_to_wait()) {
            return Vec::new();
        }
        self.task.note_waiting(names).await;
        let is_clock_sure = self.task.can_judge_to().await == Time::MAX;
        let latest = if is_clock_sure { self.task.date() + READING_AHEAD } else { Time::MAX };
        indexes_of(batch, |it| (is_waiting(&it) || held.contains(it.sensor)) && it.time <= latest)
    }

    /// For the batch's sensors whose readings go to the spool, the time that one without a time has to be dated after.
    fn last_spooled_times(&self, batch: &Batch, is_spooled: impl Fn(&str) -> bool) -> HashMap<String, Time> {
        let names = batch.iter().flatten().map(|it| it.sensor).filter(|name| is_spooled(name));
        let limit = self.task.date() + READING_AHEAD;
        let last_of = |name| self.spools.iter().filter_map(|spool| spool.last_before(name, limit)).max();
        names.filter_map(|name| Some((name.to_owned(), last_of(name)?))).collect()
    }

    /// This comes after the rest of their batch is logged, which they would otherwise overtake if that failed. So it tries until it works.
    async fn spool(&mut self, early: Vec<Spooled>) {
        while !early.is_empty() {
            let next = self.spools.last().filter(|spool| spool.is_full()).and_then(Spool::next);
            self.spools.extend(next);
            let last = self.spools.last_mut().expect("there is always a part");
            let (spool, early) = (last.clone(), early.clone());
            match self.task.background.run(move || spool.with(&early)).await {
                Ok(spool) => return *last = spool,
                Err(error) => tracing::warn!("MQTT: cannot write the spool: {error}; trying again"),
            }
            tokio::time::sleep(SPOOL_RETRY).await;
        }
    }

    /// Logs the spooled readings that this batch would make too old.
    async fn log_spooled_before(
        &mut self,
        batch: &Batch,
        limit: Time,
        is_spooled: impl Fn(&str) -> bool,
    ) -> anyhow::Result<()> {
        // Those that came in a burst without times were dated a little ahead.
        let (mut newest, undated) = (HashMap::new(), limit.min(self.task.date() + READING_AHEAD).max(self.task.date()));
        for (index, reading) in batch.iter().enumerate().filter_map(|(index, item)| Some((index, item.ok()?))) {
            let time = if batch.is_undated(index) { undated } else { reading.time };
            newest.entry(reading.sensor).and_modify(|newest| *newest = time.max(*newest)).or_insert(time);
        }
        newest.retain(|sensor, _| !is_spooled(sensor));
        let has_some = |spool: &Spool| newest.iter().any(|(sensor, &time)| spool.has_before(sensor, time));
        self.log_spooled(has_some, |reading| newest.get(reading.sensor).is_some_and(|&time| reading.time < time)).await
    }

    async fn log_spooled(
        &mut self,
        has_some: impl Fn(&Spool) -> bool,
        is_due: impl Fn(Incoming) -> bool,
    ) -> anyhow::Result<()> {
        for part in 0..self.spools.len() {
            if has_some(&self.spools[part]) {
                self.log_part(part, &is_due).await?;
            }
        }
        self.spools.retain(|spool| spool.number == 0 || !spool.is_empty());
        Ok(())
    }

    /// They go in order of time, so that none makes another too old. They leave the spool last, so after a crash they are at worst duplicates.
    async fn log_part(&mut self, part: usize, is_due: impl Fn(Incoming) -> bool) -> anyhow::Result<()> {
        let (mut due, mut rest): (Vec<_>, Vec<_>) =
            self.read_part(part).await?.into_iter().partition(|it| is_due(it.reading()));
        if let Some(next) = self.spools.get(part + 1).filter(|next| next.has_reserve()).cloned() {
            let later_parts = &self.spools[part + 1..];
            let is_ahead = |it: Incoming| later_parts.iter().any(|spool| spool.has_before(it.sensor, it.time));
            let ahead = Vec::from_iter(due.extract_if(.., |it| is_ahead(it.reading())));
            if !ahead.is_empty() {
                self.spools[part + 1] =
                    self.task.background.run(move || next.with(&ahead)).await.context("cannot write the spool")?;
            }
        }
        due.sort_by_key(|it| it.reading().time);
        let mut again = Vec::new();
        for readings in due.chunks(SPOOLED_AT_ONCE) {
            let mut rejected = self.log(&batch_of(readings)?).await?;
            // The depot may have heard of a restore meanwhile.
            let waiting = &self.vocabulary().await.waiting;
            let waits = |it: &mut (usize, String)| waiting.contains(readings[it.0].reading().sensor);
            again.extend(rejected.extract_if(.., waits).map(|(index, _)| readings[index].clone()));
            let now = self.task.log_time();
            let unusable = rejected.iter().map(|(index, reason)| dead_letter(now, &readings[*index], reason)).collect();
            self.keep_unusable(unusable).await;
        }
        rest.splice(..0, again);
        self.rewrite_part(part, rest).await
    }

    async fn read_part(&mut self, part: usize) -> anyhow::Result<Vec<Spooled>> {
        let spool = self.spools[part].clone();
        let (all, damage) = self.task.background.run(move || spool.read()).await.context("cannot read the spool")?;
        if let Some(damage) = damage {
            self.note_spool_damage(self.spools[part].number, damage).await?;
        }
        Ok(all)
    }

    async fn rewrite_part(&mut self, part: usize, readings: Vec<Spooled>) -> anyhow::Result<()> {
        let spool = self.spools[part].clone();
        self.spools[part] =
            self.task.background.run(move || spool.with_only(&readings)).await.context("cannot write the spool")?;
        self.listed = None;
        Ok(())
    }

    /// A failure is put right later. It must not hold back the acknowledgement of readings that have been logged.
    async fn keep_unusable(&mut self, more: Vec<Unusable>) {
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

fn batch_of(readings: &[Spooled]) -> Result<Batch, BadBody> {
    let mut batch = Batch::default();
    readings.iter().try_for_each(|it| batch.push(Ok(it.reading())))?;
    Ok(batch)
}

fn dead_letter(now: Time, spooled: &Spooled, reason: &str) -> Unusable {
    let Incoming { sensor, time, value } = spooled.reading();
    let payload = serde_json::json!({"sensor": sensor, "time": time, "value": value as f64 / 1000.0});
    Unusable::new(now, b"", payload.to_string().as_bytes(), reason)
}

fn indexes_of(batch: &Batch, is_wanted: impl Fn(Incoming) -> bool) -> Vec<usize> {
    batch.iter().enumerate().filter(|(_, item)| item.is_ok_and(&is_wanted)).map(|(index, _)| index).collect()
}

/// Takes the readings at these indexes, which are in order, out of a batch and the list of its items' messages.
fn take_out(batch: &mut Batch, sources: &mut Vec<usize>, indexes: &[usize]) -> Vec<Spooled> {
    let is_taken = |index: usize| indexes.binary_search(&index).is_ok();
    let taken = batch.iter().enumerate().filter(|it| is_taken(it.0)).flat_map(|it| it.1).map(Spooled::of).collect();
    batch.remove(indexes);
    *sources = sources.iter().enumerate().filter(|it| !is_taken(it.0)).map(|it| *it.1).collect();
    taken
}
