//! Which of a log's resets a cursor shows.
//!
//! Gateways send again what they took after `reset_at`. So of several resets that the root learns of together, it must get the first.
//! That may lie before one which it knows of, if a disk has turned up with older readings destroyed.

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

    /// The `reset_at` that follows `shown`, in a report up to `time`, where the log has these facts. More reports follow at once if it `is_behind`.
    pub fn report(&mut self, facts: &Facts, shown: Option<Time>, time: Time, is_behind: bool) -> Option<Time> {
        let all = facts.resets.iter().map(|it| it.0).chain(facts.reset_at);
        let news = all.filter(|&at| Some(at) > self.known && (0..time).contains(&at));
        let first = news.clone().map(|at| reach_of(facts, at)).min();
        let first = first.filter(|&at| !self.is_unseen || Some(at) < shown);
        self.known = self.known.max(news.max());
        self.is_unseen = is_behind && (self.is_unseen || first.is_some());
        first.or(shown)
    }
}

/// The earliest of the resets that were noticed together with this one.
fn reach_of(facts: &Facts, at: Time) -> Time {
    let noticed_at = facts.resets.iter().rfind(|it| it.0 == at).map(|it| it.1);
    facts.resets.iter().filter(|it| Some(it.1) == noticed_at).map(|it| it.0).fold(at, Time::min)
}
