//! Dates kept messages, so that those of one stranger without times are at least a millisecond apart, in the order in which they came.

use std::collections::HashMap;

use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::Time;

use super::Message;

/// Those that time has passed are forgotten once there are so many more.
const SLACK: usize = 1024;

#[derive(Default)]
pub struct Dates {
    /// By sensor, the first time that is free.
    next: HashMap<String, Time>,
    prune_at: usize,
}

impl Dates {
    /// Gives a message the time that it had `before`, or else one that its strangers have not had. Returns that.
    pub fn give(&mut self, message: &mut Message, now: Time, before: Option<Time>) -> Time {
        let strangers = message.parts.iter_mut().flat_map(|part| &mut part.strangers);
        let undated = Vec::from_iter(strangers.filter(|it| it.is_undated()));
        // One that a fast clock gave must not carry all that follow it into the future.
        let is_credible = |time: &Time| *time <= now + READING_AHEAD;
        let free = undated.iter().filter_map(|it| self.next.get(&it.sensor).copied()).filter(is_credible);
        let time = before.unwrap_or_else(|| free.fold(now, Time::max));
        for it in undated {
            it.time = time;
            let next = self.next.entry(it.sensor.clone()).or_default();
            *next = Some(*next).filter(is_credible).unwrap_or(0).max(time + 1);
        }
        if self.next.len() > self.prune_at {
            self.next.retain(|_, next| *next > now);
            self.prune_at = 2 * self.next.len() + SLACK;
        }
        *message.time.insert(time)
    }
}
