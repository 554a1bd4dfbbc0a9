//! Decides when the [backlog](super::backlog) is saved. After a crash, the broker's queue seems to reach back to the time that was.
//!
//! Each message that another depot has counted since then makes a twin of an equal one in that queue. If this depot had already been sent
//! the first, the second is new, and an operator who discards it loses it. So the saved time soon passes each message without a time.

use tiertrack_query::{Millis, TWINS_WITHIN, Time};

/// With brokers of their own, the other depot's messages never come here. They make twins for this long at most.
const SAVED_EVERY: Millis = 60_000;
/// The other depot may date a message half a second later, and a queue is compared from half a second before it began.
const CLEAR_AFTER: Millis = 2 * TWINS_WITHIN;

#[derive(Default)]
pub struct Saving {
    saved_to: Time,
    /// That of the depot's last move, or zero, if any message may lack a time.
    moved_at: Option<Time>,
    /// When the first and the last came, of the messages without times that the saved time has yet to clear.
    undated: Option<(Time, Time)>,
}

impl Saving {
    pub fn new(saved_to: Time) -> Saving {
        Saving { saved_to, ..Saving::default() }
    }

    pub fn follow_moves(&mut self, last: Option<Time>) {
        self.moved_at = last;
    }

    /// Whether any message may lack a time.
    pub fn matters(&self) -> bool {
        self.moved_at.is_some()
    }

    pub fn note_undated(&mut self, now: Time) {
        self.undated = Some((self.undated.map_or(now, |it| it.0), now));
    }

    /// The times that the saved one should pass as soon as it can.
    pub fn targets(&self) -> impl Iterator<Item = Time> + use<> {
        self.moved_at.map(|it| it + TWINS_WITHIN).into_iter().chain(self.undated.map(|it| it.0 + CLEAR_AFTER))
    }

    pub fn is_due(&self, caught_up_to: Time) -> bool {
        self.targets().any(|it| (self.saved_to..caught_up_to).contains(&it))
            || self.matters() && caught_up_to > self.saved_to + SAVED_EVERY
    }

    /// A steady stream costs one save a second.
    pub fn note_saved(&mut self, to: Time) {
        self.saved_to = to;
        self.undated = self.undated.filter(|it| to <= it.1 + CLEAR_AFTER).map(|(first, last)| (first.max(to), last));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When it saves, if messages come at these times and the depot is always caught up.
    fn saves(messages: &[Time]) -> Vec<Time> {
        let (mut saving, mut saves) = (Saving::default(), Vec::new());
        for now in (0..20_000).step_by(100) {
            messages.iter().filter(|&&it| it == now).for_each(|_| saving.note_undated(now));
            if saving.is_due(now) {
                saving.note_saved(now);
                saves.push(now);
            }
        }
        saves
    }

    #[test]
    fn a_lone_message_costs_one_save_and_a_stream_one_a_second() {
        assert_eq!(saves(&[1000, 9000]), [2100, 10_100]);
        assert_eq!(saves(&Vec::from_iter((1000..4000).step_by(100))), [2100, 3200, 4300, 5400]);
    }
}
