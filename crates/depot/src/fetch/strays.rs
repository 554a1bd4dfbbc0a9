//! Finds what hubs and the archive hold under this depot's name that is not in its log.
//!
//! A report may reach a hub and never count, and its disk may then be lost. So the hub at each link is asked where the logs that it can
//! reach end. Each end that is not on this log is fetched backward until it meets the log, and what lies between is offered to intake.
//! To offer too much is harmless, so none of this outlasts the process.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_protocol::Conn;
use tiertrack_protocol::fetch::Walk;
use tiertrack_protocol::fetch::overlap::{Marks, drop_shared, marks_in, marks_in_log};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{FETCH_ELSEWHERE, LONGEST_SEARCH};
use tiertrack_query::{Log, Stretch, Time};
use tiertrack_records::fetch::{Answer, Ask, End, split_after};

use super::{FetchId, Fetched, Fetcher, Want};

/// A longer stray is offered in parts of about so many records, newest first.
const MOST_AT_ONCE: usize = 1 << 20;
/// Ends that wait their turn, and boots that are remembered. Any hub can invent them.
const MOST_ENDS: usize = 1024;
/// Before all are asked again, once a holder has failed to look. Each wait is twice the last, since a disk may fail for good.
const RETRY_WAITS: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(600));

#[derive(Default)]
pub(super) struct Strays {
    /// The links that have been asked, each with the number and time of an ask that is unanswered.
    asked: BTreeMap<Conn, Option<(u32, Mono)>>,
    /// The archive holds only what has counted, so it has strays only after the roots have gone back. It is costly to ask.
    archived_after: Option<Time>,
    /// As time, count and boot. The oldest goes first, so that intake sees readings in order if it can.
    ends: BTreeSet<(Time, u64, u64)>,
    /// For each boot, the count up to which its records are on the log or have been offered.
    settled: BTreeMap<u64, u64>,
    current: Option<Stray>,
    found: Vec<Stretch>,
    /// The hubs that have named all the ends in their reach.
    pub heard: BTreeSet<String>,
    /// A holder has failed to look, since the links were last asked.
    pub has_failed: bool,
    retry_at: Option<Mono>,
    retry_wait: Duration,
}

/// One that is being followed back.
struct Stray {
    end: End,
    fetch: FetchId,
    /// What is known to be off the log, newest first.
    off_log: Vec<Stretch>,
    /// The piece before that, while the fetch is for the log's own records of that time.
    unchecked: Option<Vec<Stretch>>,
}

impl Strays {
    pub fn take(&mut self) -> Vec<Stretch> {
        std::mem::take(&mut self.found)
    }

    /// Returns a fetch that is no longer wanted.
    pub fn restart(&mut self, at: Time) -> Option<FetchId> {
        let (fetch, archived_after) = (self.fetch(), Some(self.archived_after.map_or(at, |time| time.min(at))));
        *self = Strays { archived_after, found: self.take(), ..Strays::default() };
        fetch
    }

    pub fn fetch(&self) -> Option<FetchId> {
        self.current.as_ref().map(|stray| stray.fetch)
    }

    pub fn ask_again(&mut self, conn: Conn) {
        self.asked.remove(&conn);
    }

    /// Returns when to call again. It does not back off while reports wait for it.
    pub fn retry_if_due(&mut self, mono: Mono, is_urgent: bool) -> Mono {
        if self.retry_at.take_if(|at| mono >= *at).is_some() {
            self.asked.retain(|_, asked| asked.is_some());
            self.has_failed = false;
        } else if self.has_failed && self.retry_at.is_none() {
            let longest = if is_urgent { RETRY_WAITS.0 } else { RETRY_WAITS.1 };
            self.retry_wait = (2 * self.retry_wait).clamp(RETRY_WAITS.0, longest);
            self.retry_at = Some(mono + self.retry_wait);
        }
        self.retry_at.unwrap_or(Mono::NEVER)
    }

    fn ask(&self) -> Ask {
        Ask::Ends { archived_after: self.archived_after }
    }

    pub fn due(&mut self, mono: Mono, links: &[Conn]) -> Option<(Conn, Ask)> {
        let is_lost = |(_, at): (u32, Mono)| mono >= at + LONGEST_SEARCH + FETCH_ELSEWHERE;
        self.asked.retain(|conn, asked| links.contains(conn) && !asked.is_some_and(is_lost));
        links.iter().find(|conn| !self.asked.contains_key(conn)).map(|&conn| (conn, self.ask()))
    }

    pub fn note_ask(&mut self, mono: Mono, conn: Conn, id: u32) {
        self.asked.insert(conn, Some((id, mono)));
    }

    /// What was asked under this number, if it was for ends.
    pub fn asked(&self, conn: Conn, id: u32) -> Option<Ask> {
        self.asked.get(&conn)?.filter(|asked| asked.0 == id).map(|_| self.ask())
    }

    pub fn hear(&mut self, conn: Conn, answer: Answer) {
        self.asked.insert(conn, None);
        if let Answer::Ends(ends) | Answer::SomeEnds(ends) = answer {
            ends.into_iter().for_each(|end| self.add(end));
        }
    }

    /// The ends that have been named, oldest first, once some link has answered and every other has too or has had its time.
    pub fn all_ends(&self, mono: Mono, links: &[Conn]) -> Option<Vec<End>> {
        let is_over = |asked: &Option<(u32, Mono)>| asked.is_none_or(|(_, at)| mono >= at + FETCH_ELSEWHERE);
        let are_in = self.asked.values().any(Option::is_none)
            && links.iter().all(|conn| self.asked.get(conn).is_some_and(is_over));
        let end = |&(time, count, boot): &_| End { mark: tiertrack_query::Mark { count, boot }, time };
        are_in.then(|| self.ends.iter().map(end).collect())
    }

    fn add(&mut self, End { mark, time }: End) {
        self.ends.extend((self.ends.len() < MOST_ENDS).then_some((time, mark.count, mark.boot)));
    }

    fn is_settled(&self, End { mark, time }: End, log: &dyn Log) -> bool {
        mark.count <= self.settled.get(&mark.boot).copied().unwrap_or(0) || log.holds(mark, time).unwrap_or(false)
    }

    fn settle(&mut self, End { mark, .. }: End) {
        if self.settled.len() >= MOST_ENDS {
            self.settled.clear();
        }
        let count = self.settled.entry(mark.boot).or_default();
        *count = mark.count.max(*count);
    }
}

impl Fetcher {
    /// Takes one step, and returns whether it did.
    pub(super) fn follow_strays(&mut self, log: &dyn Log) -> bool {
        if let Some(fetch) = self.strays.fetch() {
            let Some(fetched) = self.done.remove(&fetch) else { return false };
            let stray = self.strays.current.take().expect("it has a fetch");
            self.strays.current = self.follow(stray, fetched, log);
            return true;
        }
        let next = if self.strays.found.is_empty() { self.strays.ends.pop_first() } else { None };
        let Some((time, count, boot)) = next else { return false };
        let end = End { mark: tiertrack_query::Mark { count, boot }, time };
        if self.strays.is_settled(end, log) {
            self.strays.settle(end);
        } else {
            let fetch = self.run(Walk::one_piece(end));
            self.strays.current = Some(Stray { end, fetch, off_log: Vec::new(), unchecked: None });
        }
        true
    }

    /// Returns it, if there is further to go.
    fn follow(&mut self, mut stray: Stray, fetched: Fetched, log: &dyn Log) -> Option<Stray> {
        let (mut piece, fetched_marks) = match stray.unchecked.take() {
            Some(piece) => (piece, Some(marks_in(&fetched.stretches))),
            None => (fetched.stretches, None::<Marks>),
        };
        let Some((start, to)) = piece.first().map(End::before).zip(piece.last().map(|it| End::of(it).time)) else {
            // Its earlier part is out of reach. It is not settled, so a later link tries again.
            fetched.holes.iter().flat_map(|hole| hole.earlier).for_each(|end| self.strays.add(end));
            self.strays.found.extend(stray.off_log.into_iter().rev());
            return None;
        };
        let gap = log.gaps().into_iter().rfind(|gap| gap.after < to && start.time <= gap.to);
        if let Some(gap) = gap.filter(|_| fetched_marks.is_none()) {
            let end = log.tip_at(gap.to).map_or(log.tip().mark, |tip| tip.mark);
            let fetch =
                self.start(Want::Records { end, after: (start.time - 1).max(-1), to: to.min(gap.to), own_times: None });
            return Some(Stray { fetch, unchecked: Some(piece), ..stray });
        }
        let mut marks = fetched_marks.unwrap_or_default();
        marks.append(&mut marks_in_log(log, start.time, to));
        let has_met = drop_shared(&mut piece, start, &marks).is_some() || self.strays.is_settled(start, log);
        // Behind a hole the log cannot be traced, and all of its own past would pass for a stray.
        let is_behind_hole = !has_met && !fetched.holes.is_empty();
        let hidden =
            fetched.holes.last().and_then(|hole| marks_in(&piece).range(..=hole.to).next_back().map(|it| it.1.count));
        let off_log = piece.into_iter().map(|stretch| split_after(stretch, hidden.unwrap_or(0)).1);
        stray.off_log.extend(off_log.rev().filter(|stretch| !stretch.is_empty()));
        if has_met || is_behind_hole || stray.off_log.iter().map(Stretch::len).sum::<usize>() >= MOST_AT_ONCE {
            self.strays.found.extend(stray.off_log.drain(..).rev());
        }
        if has_met && fetched.holes.is_empty() {
            self.strays.settle(stray.end);
        }
        (!has_met && !is_behind_hole).then(|| Stray { fetch: self.run(Walk::one_piece(start)), ..stray })
    }
}
