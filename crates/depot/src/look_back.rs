//! Paces the [`LookBack`] for new rules and `for` queries, between readings and reports.
//!
//! Most take milliseconds, so a report waits for the first few slices, and then covers the new rule at once. After that reports go
//! on with a [preview](tiertrack_query::Preview) of its excursions, and their cursors say so.
//! Nothing of it is saved: whoever welcomes the depot names what is still owed.

use std::io;
use std::sync::Arc;

use tiertrack_protocol::Cursor;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::STALE_AFTER;
use tiertrack_query::{Gap, Log, LookBack, Millis, Preview, STRETCH};

use super::Depot;
use super::numbering::Numbering;
use super::session::Session;

/// A new rule looks back a day, for runs that may have begun a day before that.
const RULES_READ: Millis = 2 * 86_400_000;

/// How long a report waits for a look back to tell which runs are excursions. With a beat, that leaves a depot fresh for 2.8 s more.
const DECISION_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Pace {
    /// About how many readings are read in one step. It is at most twice as many, and those of one log time.
    pub slice: u64,
    /// The most passes over the log in one step. However little one returns, it may decode much of a segment to get there.
    pub passes: u32,
    /// How many slices a report waits for. Unless that is none, it also waits up to [`DECISION_WAIT`].
    pub before_report: u32,
    /// What is left to intake and the links between slices.
    pub rest: Duration,
}

impl Default for Pace {
    /// A slice takes about 50 ms, so reports wait for half a second at most, and a third of the time is left over.
    fn default() -> Pace {
        Pace { slice: STRETCH, passes: 4, before_report: 6, rest: Duration::from_millis(25) }
    }
}

pub(super) struct LookingBack {
    pace: Pace,
    job: Option<Job>,
    /// `None` just after a slice. The depot is not told how long that took, so the rest is timed from its next step.
    due_at: Option<Mono>,
    /// The past that it must read is being fetched, and reports go on meanwhile.
    awaits_fetch: bool,
    /// When the session's preview began to search by itself, and whether reports still wait for that.
    preview_began_at: Mono,
    is_preview_awaited: bool,
    /// When the first of the sessions that have yet to report began to look back. The waits of several changes must not add up.
    unreported_since: Option<Mono>,
}

struct Job {
    look_back: LookBack,
    slices: u32,
    began_at: Mono,
    /// It cannot yet tell which runs are excursions, and its next slice will come soon enough to wait for.
    is_awaited: bool,
    /// Of the session that it last worked for.
    numbering: Arc<Numbering>,
    cursor: Cursor,
    /// The log's, when it began.
    gaps: Vec<Gap>,
}

impl LookingBack {
    pub fn new(pace: Pace) -> LookingBack {
        LookingBack {
            pace,
            job: None,
            due_at: Some(Mono::ZERO),
            awaits_fetch: false,
            preview_began_at: Mono::ZERO,
            is_preview_awaited: false,
            unreported_since: None,
        }
    }

    pub fn abandon(&mut self) {
        self.job = None;
    }

    pub fn so_far(&self) -> Option<&LookBack> {
        self.job.as_ref().map(|job| &job.look_back)
    }

    pub fn holds_report(&self, session: &Session) -> bool {
        let is_young = self.job.as_ref().map_or(0, |job| job.slices) < self.pace.before_report;
        let is_awaited = self.is_preview_awaited || self.job.as_ref().is_some_and(|job| job.is_awaited);
        self.due_at(session).is_some() && (is_young && !self.awaits_fetch || is_awaited && self.pace.before_report > 0)
    }

    /// `None` if there is nothing to do until the session has moved on.
    pub fn due_at(&self, session: &Session) -> Option<Mono> {
        let is_ahead = |job: &Job| job.look_back.has_reached(&session.numbering.layout, session.evaluator.time());
        let has_work = session.look_back_for.is_some() && !self.job.as_ref().is_some_and(is_ahead);
        has_work.then(|| self.due_at.unwrap_or(Mono::ZERO))
    }
}

impl Job {
    /// Whether a later session counts the same readings, and is owed the same first.
    fn serves(&self, session: &Session, log: &dyn Log) -> bool {
        let (old, new, versions) = (self.cursor, session.cursor, self.look_back.versions());
        let first = session.numbering.layout.first_to_look_back_for(versions.start() - 1);
        (first.filter(|first| versions.contains(first)), &self.gaps) == (session.look_back_for, &log.gaps())
            && self.numbering.layout.branch() == session.numbering.layout.branch()
            && old.broke_at == new.broke_at
    }
}

impl<L: Log> Depot<L> {
    /// A rule takes a gap for the start of a run, and does not fail. So any that it could reach is fetched first.
    pub(super) fn gap_that_rules_read(&self, cursor: Cursor) -> Option<Gap> {
        let since = (cursor.time - RULES_READ).max(cursor.broke_at.unwrap_or(-1));
        self.log.gaps().into_iter().rfind(|gap| gap.to > since && !self.holes.has_had(gap.end))
    }

    pub(super) fn look_back_if_due(&mut self, mono: Mono) -> io::Result<()> {
        let owed_at = self.session.as_ref().filter(|it| it.look_back_for.is_some()).map(|it| it.cursor);
        let gap = owed_at.and_then(|cursor| self.gap_that_rules_read(cursor));
        self.looking_back.awaits_fetch = gap.is_some_and(|gap| self.fetch_gap(gap));
        let (state, Some(session)) = (&mut self.looking_back, &mut self.session) else { return Ok(()) };
        // One that has barely begun makes way for one that takes in any newer rules too.
        let is_kept = |job: &Job| job.slices > state.pace.before_report && job.serves(session, &self.log);
        state.job.take_if(|job| state.awaits_fetch || !session.has_looked_back && !is_kept(job));
        // A depot that is stale already loses little by another wait.
        state.unreported_since.take_if(|since| session.has_reported || mono - *since > STALE_AFTER);
        if !std::mem::replace(&mut session.has_looked_back, true) && session.look_back_for.is_some() {
            state.preview_began_at = *state.unreported_since.get_or_insert(mono);
        }
        let Some(first) = session.look_back_for else { return Ok(()) };
        // A rule's excursions must not wait for a fetch of older log, or for an earlier rule.
        let layout = &session.numbering.layout;
        let lacks_a_rule = |job: &Job| layout.monitors.iter().any(|it| it.terms.born > *job.look_back.versions().end());
        let must_search = state.awaits_fetch || state.job.as_ref().is_some_and(lacks_a_rule);
        let new = || Preview::new(&session.evaluator, layout, first - 1);
        let preview = must_search.then(|| session.preview.get_or_insert_with(new)).filter(|it| !it.has_decided());
        // Only the past is worth a late excursion. A report must not cover log from after a rule's start that has yet to be fetched.
        let mut starts = layout.monitors.iter().filter(|it| it.terms.born >= first).map(|it| it.terms.since);
        let lacks_the_present = state.awaits_fetch && starts.any(|since| since < gap.map(|gap| gap.to));
        state.is_preview_awaited =
            lacks_the_present || preview.is_some() && mono + state.pace.rest < state.preview_began_at + DECISION_WAIT;
        // A job gets no slice while a preview searches, and its wait must end all the same.
        let next_at = mono + state.pace.rest;
        state.job.iter_mut().for_each(|job| job.is_awaited &= next_at < job.began_at + DECISION_WAIT);
        if state.awaits_fetch && preview.is_none() {
            state.due_at = Some(mono + 10 * state.pace.rest);
            return Ok(());
        }
        let due_at = state.due_at.unwrap_or(Mono::NEVER).min(mono + state.pace.rest);
        if mono < *state.due_at.insert(due_at) {
            return Ok(());
        } else if let Some(preview) = preview {
            state.due_at = None;
            return preview.search(&self.log, state.pace.slice);
        }
        let (numbering, cursor) = (session.numbering.clone(), session.cursor);
        let began_at = state.job.as_ref().map(|job| job.began_at).or(state.unreported_since).unwrap_or(mono);
        let log = &self.log;
        let outcome = (|| {
            let (look_back, slices, gaps) = match state.job.take() {
                Some(job) => (job.look_back, job.slices, job.gaps),
                None => (LookBack::new(log, &session.evaluator, &numbering.layout, first - 1)?, 0, self.log.gaps()),
            };
            let mut job = Job {
                look_back,
                slices: slices + 1,
                began_at,
                is_awaited: false,
                numbering: numbering.clone(),
                cursor,
                gaps,
            };
            let is_done = work(&mut job.look_back, log, session, state.pace)?;
            job.is_awaited = mono + state.pace.rest < began_at + DECISION_WAIT && !job.look_back.has_decided();
            state.job = (!is_done).then_some(job);
            Ok(())
        })();
        state.due_at = None;
        outcome
    }
}

/// Does one slice. Returns whether that finished it, and the session has taken what it found.
fn work(look_back: &mut LookBack, log: &dyn Log, session: &mut Session, pace: Pace) -> io::Result<bool> {
    let (layout, time, mut spent) = (session.numbering.layout.clone(), session.evaluator.time(), 0);
    for _ in 0..pace.passes {
        if spent <= pace.slice / 2 && !look_back.has_reached(&layout, time) {
            spent += look_back.work(log, &layout, time, pace.slice)?;
        }
    }
    let Some((evaluator, events)) = look_back.hand_over(log, &session.evaluator, &layout)? else { return Ok(false) };
    session.look_back_for = layout.first_to_look_back_for(*look_back.versions().end());
    session.unread.extend(look_back.unread(&log.gaps()));
    (session.evaluator, session.preview) = (evaluator, None);
    session.found.extend(events);
    Ok(true)
}
