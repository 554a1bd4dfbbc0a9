//! Which of a log's resets a cursor shows.
//!
//! Gateways send again what they took after `reset_at`. So of several resets that the root learns of together, it must get the first.

use tiertrack_protocol::message::Welcome;
use tiertrack_query::{Facts, Log, Time};

pub(super) struct Resets {
    /// The cursor stands for every reset up to this one.
    known: Option<Time>,
    /// Nobody may have seen the cursor's own yet.
    is_unseen: bool,
}

impl Resets {
    pub fn new(Welcome { cursor, has_untold_reset, .. }: &Welcome, log: &dyn Log) -> Resets {
        let logged = log.tip_at(cursor.time).ok().and_then(|tip| tip.facts.reset_at).filter(|&at| at < cursor.time);
        Resets { known: cursor.reset_at.max(cursor.reset_at.and(logged)), is_unseen: *has_untold_reset }
    }

    /// Any new `reset_at` for a report up to `time`, where the log has these facts. More reports follow at once if it `is_behind`.
    pub fn report(&mut self, facts: &Facts, time: Time, is_behind: bool) -> Option<Time> {
        let all = facts.resets.iter().map(|it| it.0).chain(facts.reset_at);
        let news = all.filter(|&at| Some(at) > self.known && (0..time).contains(&at));
        let (first, last) = (news.clone().min().filter(|_| !self.is_unseen), news.max());
        self.known = self.known.max(last);
        self.is_unseen = is_behind && (self.is_unseen || first.is_some());
        first
    }
}
