//! The filters that the broker will not grant, so that one of them costs only its own messages.
//!
//! A broker may say no and go on, as Mosquitto does. It may say no and hang up, as RabbitMQ does, or only hang up. At those, to ask
//! again on each connection would leave none open for long enough to take a message.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// The broker's rules may have been mended by then.
pub const ASK_AGAIN_AFTER: Duration = Duration::from_secs(600);
/// A connection that ends within this of a refusal ends because of it.
const HANG_UP_WITHIN: Duration = Duration::from_secs(10);
/// So many hang-ups in a row, each in place of the answer about one filter, are no chance.
const ENOUGH: usize = 3;

#[derive(Default)]
pub struct Refusals {
    refused_at: BTreeMap<String, Instant>,
    /// What the last connections ended in place of an answer about, and how many did.
    suspect: (String, usize),
    /// One has been refused on this connection.
    has_new: bool,
}

impl Refusals {
    pub fn has(&self, filter: &str) -> bool {
        self.refused_at.contains_key(filter)
    }

    pub fn note(&mut self, now: Instant, filter: &str) {
        self.refused_at.insert(filter.to_owned(), now);
        self.has_new = true;
    }

    /// Returns whether any is to be asked for again.
    pub fn expire(&mut self, now: Instant) -> bool {
        let count = self.refused_at.len();
        self.refused_at.retain(|_, at| now < *at + ASK_AGAIN_AFTER);
        self.refused_at.len() < count
    }

    /// Call when a connection ends, with the first filter that the broker has hung up on. Returns that, if it is to blame.
    pub fn blame(&mut self, unanswered: Option<String>) -> Option<String> {
        let (earlier, count) = std::mem::take(&mut self.suspect);
        let filter = unanswered?;
        self.suspect = (filter.clone(), if filter == earlier { count + 1 } else { 1 });
        (self.suspect.1 >= ENOUGH).then_some(filter)
    }

    /// Call after that. Returns whether a refusal has ended the connection. If none is recent, the next asks for every filter.
    pub fn explain_the_end(&mut self, now: Instant) -> bool {
        let is_recent = self.refused_at.values().any(|&at| now < at + HANG_UP_WITHIN);
        self.refused_at.retain(|_, _| is_recent || self.suspect.1 > 0);
        std::mem::take(&mut self.has_new) && is_recent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A copy of the depot that takes turns at the session would otherwise go unnoticed wherever a filter is refused.
    #[test]
    fn a_refusal_explains_the_end_of_its_own_connection_only() {
        let (mut refusals, now) = (Refusals::default(), Instant::now());
        refusals.note(now, "dock/#");
        let are_explained = [1, 3, 5].map(|seconds| refusals.explain_the_end(now + Duration::from_secs(seconds)));
        assert_eq!((are_explained, refusals.has("dock/#")), ([true, false, false], true));
        assert!(!refusals.explain_the_end(now + HANG_UP_WITHIN) && !refusals.has("dock/#"));
    }
}
