//! The course of one connection: what a [`Listener`] is told of it, and when it wants a ping or the connection's end.
//!
//! Whoever has the socket calls these and decides nothing, so the simulator tests the same decisions as the daemon makes.

use tiertrack_query::{Time, Version};

use super::Listener;
use super::queue_end::QueueEnd;

/// Why no more messages are to be read from a connection. It is ended once those that have come are acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Parting {
    /// See [`super::recent_ids`].
    #[error("only a new connection can show which acknowledgements the broker has had")]
    TooManyInDoubt,
    #[error("this depot is retired, and has taken all that the broker had for it")]
    Retired,
}

impl Listener {
    pub fn connected(&mut self, is_resumed: bool, now: Time) {
        self.redeliveries.connected(is_resumed, now);
        self.queue_end = QueueEnd::new(now);
    }

    /// Call at each turn at which something that has come is yet to be acknowledged, or a filter to be granted.
    pub fn note_busy(&mut self, now: Time) {
        self.queue_end.note_busy(now);
    }

    /// Call when all that have come are acknowledged, which must be before the next ping. Call [often](super::backlog::FREE_EVERY), though none has.
    pub fn acknowledged(&mut self, now: Time) {
        self.redeliveries.acknowledged(now);
        self.former.note_caught_up(self.caught_up_to());
    }

    /// The depot has taken all that had been published by then.
    pub fn caught_up_to(&self) -> Time {
        self.redeliveries.caught_up_to()
    }

    /// Others may be waiting for it to have caught up past the `awaited` time.
    pub fn wants_ping(&self, now: Time, awaited: Option<Time>) -> bool {
        self.redeliveries.wants_ping(now, awaited.into_iter().chain(self.former.leaves_after()))
            || self.queue_end.wants_ping(now, self.last_move)
    }

    pub fn ping_sent(&mut self, now: Time) {
        self.redeliveries.ping_sent(now);
        self.queue_end.ping_sent(now, self.last_move);
    }

    pub fn ping_answered(&mut self, now: Time) {
        self.redeliveries.ping_answered(now);
        self.queue_end.ping_answered();
    }

    /// What to give [`tiertrack_depot::Depot::note_queue_taken`], if anything.
    pub fn take_news_of_queue(&mut self) -> Option<Version> {
        self.queue_end.take_news()
    }

    /// Ask before each message is read.
    pub fn parting(&self) -> Option<Parting> {
        let is_full = self.redeliveries.has_most_in_doubt();
        self.has_left().then_some(Parting::Retired).or(is_full.then_some(Parting::TooManyInDoubt))
    }

    /// Whether it is not to connect at all.
    pub fn has_left(&self) -> bool {
        self.former.has_left()
    }
}
