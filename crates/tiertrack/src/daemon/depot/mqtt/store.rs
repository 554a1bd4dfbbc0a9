//! Puts each message somewhere safe before it is acknowledged: in the log, the inbox or among the dead letters.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::ensure;
use tiertrack_depot::IntakeError;
use tiertrack_intake::broker::{Listener, Received};
use tiertrack_intake::vocabulary::Vocabulary;
use tiertrack_intake::{Files, Taken};
use tiertrack_protocol::rejections::Reason;
use tiertrack_protocol::time::Duration;

use super::{DeadLetters, MAX_GROUP, Unusable};
use crate::daemon::depot::task::Handle;

/// A sensor's readings without times are dated a millisecond apart. Once that has run this far ahead, no more are taken than time allows.
const MOST_LEAD: Duration = Duration::from_secs(10);

pub struct Store {
    pub task: Handle,
    pub listener: Listener,
    pub files: Arc<dyn Files>,
    pub dead_letters: DeadLetters,
    /// Dead letters that the disk had no room for: the latest `MAX_GROUP`.
    pub unkept: Vec<Unusable>,
    /// The last save did not work.
    pub is_failing: bool,
}

impl Store {
    /// Catches up with the depot's config, and returns what to read messages with.
    pub async fn vocabulary(&mut self) -> Arc<Vocabulary> {
        let vocabulary = self.task.vocabulary();
        self.listener.follow(&vocabulary, self.task.date());
        self.save().await;
        vocabulary
    }

    /// See [`Listener::has_left`].
    pub async fn has_left(&mut self) -> bool {
        self.vocabulary().await;
        self.listener.has_left()
    }

    /// Returns whether messages may be logged.
    pub async fn save(&mut self) -> bool {
        let (unsaved, files) = (self.listener.unsaved(), self.files.clone());
        if unsaved.is_empty() {
            return true;
        }
        let outcome =
            self.task.background.run(move || unsaved.iter().try_for_each(|it| files.replace(it.0, &it.1))).await;
        if let (false, Err(error)) = (std::mem::replace(&mut self.is_failing, outcome.is_err()), &outcome) {
            tracing::warn!("MQTT: cannot save what is known of the session: {error}");
        }
        self.listener.saved(outcome.is_ok())
    }

    /// Logs the messages as one batch, and keeps as dead letters those that were not taken in full.
    pub async fn take(&mut self, messages: &[Received]) -> anyhow::Result<()> {
        let (mut group, Taken { receipt, lead }) = loop {
            let group = self.listener.read(messages, &self.task.vocabulary(), self.task.date());
            ensure!(self.save().await, "cannot save which messages are copies");
            match self.task.take(group.delivery.clone(), ()).await {
                Err((IntakeError::Outdated, ())) => {}
                outcome => break (group, outcome.map_err(|it| it.0)?.0),
            }
        };
        for topic in std::mem::take(&mut group.copied) {
            let why = "a message without a time is pending, since two filters match it and the broker lacks MQTT 5, so it may be a copy";
            self.task.note_malformed(why.to_owned(), topic).await;
        }
        // A long queue would otherwise be dated further and further ahead, until it was rejected for that.
        let rest = (lead - MOST_LEAD).min(Duration::from_millis(receipt.accepted as i64));
        let (troubles, now) = (group.troubles(receipt), self.task.log_time());
        let describe = |(Received { message, .. }, trouble): (&Received, Option<String>)| {
            Some(Unusable::new(now, &message.topic, &message.payload, &trouble?))
        };
        self.keep_unusable(messages.iter().zip(troubles).filter_map(describe).collect()).await;
        self.task.metrics.mqtt_messages.inc_by(messages.len() as u64);
        if rest > Duration::ZERO {
            tokio::time::sleep(rest.to_std()).await;
        }
        Ok(())
    }

    /// See [`Listener::unrepeated`].
    pub async fn unrepeated(&mut self, mut groups: VecDeque<Vec<Received>>) -> VecDeque<Vec<Received>> {
        let vocabulary = self.vocabulary().await;
        self.listener.unrepeated(&mut groups, &vocabulary, self.task.date());
        groups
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
