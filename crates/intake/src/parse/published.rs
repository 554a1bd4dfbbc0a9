//! A message from a broker: read with the mapping for its topic, or else as a depot's own JSON.

use std::borrow::Cow;

use serde_json::Value;
use tiertrack_mapping::{Route, includes, unmarked};
use tiertrack_query::Time;

use super::mapped::mapped_with_former;
use super::{BadBody, Batch, json};
use crate::vocabulary::Vocabulary;

pub struct Published<'a> {
    pub topic: Cow<'a, str>,
    pub payload: &'a [u8],
    pub is_retained: bool,
    pub own_filters: &'a [String],
}

impl Published<'_> {
    pub fn read(
        &self,
        now: Time,
        vocabulary: &Vocabulary,
        is_meant: &dyn Fn(&str, Option<Time>) -> bool,
    ) -> Result<Batch, BadBody> {
        match vocabulary.mappings.route(&self.topic) {
            Route::Mapped(mapping, captures) => {
                let mut batch = mapped_with_former((mapping, &captures), self.payload, now, vocabulary, is_meant)?;
                // A `*` takes `time` and `value` for fields that are not used.
                if batch.has_found_nothing() && !batch.extras.is_empty() {
                    let own = self.own_json(vocabulary).unwrap_or_default();
                    let is_known = own.iter().flatten().any(|reading| vocabulary.is_or_was_sensor(reading.sensor));
                    if is_known || own.iter().any(|it| it.is_err()) && self.has_value_of_a_sensor(vocabulary) {
                        return Ok(own);
                    }
                    own.iter().flatten().for_each(|reading| batch.passed_over.note_time(Some(reading.time)));
                }
                // A retained message may be years old, so it must not be dated now.
                if self.is_retained && (0..batch.iter().len()).any(|index| batch.is_undated(index)) {
                    let mut passed_over = Batch::default();
                    passed_over.note_extra(&format!("topic {} (retained, with no time)", self.topic));
                    return Ok(passed_over);
                }
                Ok(batch)
            }
            Route::Ignored(_) => Ok(self.left_to_own_json(vocabulary).unwrap_or_default()),
            // An empty message clears a retained one.
            Route::Unmapped if self.payload.is_empty() => Ok(Batch::default()),
            Route::Unmapped => json(self.payload, self.topic.rsplit('/').next()),
        }
    }

    /// The depot's own filters that match its topic.
    pub fn filters(&self) -> impl Iterator<Item = &String> {
        self.own_filters.iter().filter(|filter| includes(filter, &self.topic))
    }

    /// A message that is ignored, as the depot's own JSON, if it is ignored only with the whole of one of the depot's own filters.
    pub fn left_to_own_json(&self, vocabulary: &Vocabulary) -> Option<Batch> {
        self.filters().find(|it| !vocabulary.mappings.singles_out(&self.topic, it))?;
        self.own_json(vocabulary)
    }

    /// The message as the depot's own JSON, if it is on one of the depot's own topics and has a reading or was meant to.
    fn own_json(&self, vocabulary: &Vocabulary) -> Option<Batch> {
        self.filters().next()?;
        let batch = json(self.payload, self.topic.rsplit('/').next()).ok();
        batch.filter(|batch| batch.iter().any(|item| item.is_ok()) || self.has_value_of_a_sensor(vocabulary))
    }

    /// Whether an item of it has the `value` of a sensor that the depot has had, whatever is wrong with that or its time.
    fn has_value_of_a_sensor(&self, vocabulary: &Vocabulary) -> bool {
        let message: Value = serde_json::from_slice(&unmarked(self.payload)).unwrap_or_default();
        let items = message.as_array().map_or(std::slice::from_ref(&message), Vec::as_slice);
        let mut names = items.iter().filter(|it| it.get("value").is_some()).map(|it| it["sensor"].as_str());
        names.any(|name| name.or(self.topic.rsplit('/').next()).is_some_and(|it| vocabulary.is_or_was_sensor(it)))
    }
}
