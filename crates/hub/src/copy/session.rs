//! How much of one session's log is on a hub's disk, and what to ask the depot for next.
//!
//! In a session the depot's log fits the cursor, so log times name its records. The session begins at a cursor whose `copied_to`
//! is the word of the hubs before. It moves on over each range of time that two disks have taken whole, or the only one in
//! reach. What the depot no longer has is passed over, since nothing is left to copy.

use tiertrack_protocol::Cursor;
use tiertrack_protocol::message::Wanted;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{Extract, Mark, Time};
use tiertrack_series::Ranges;
use tiertrack_store::{Lack, Query, Trace};

use super::SEED;

/// An answer takes a link half a second, so while no disk works this wastes a fortieth of it.
const ASK_AGAIN: Duration = Duration::from_secs(20);
/// Refills go a few at a time, so other hubs' slow disks make a long queue. What is not archived waits no longer for that, since its depot may
/// be the last to have it.
const REFILL_PATIENCE: Duration = Duration::from_secs(5);
/// More ranges than this are asked for as one.
const MOST_RANGES: usize = 64;
/// Far fewer than a depot may answer in a beat.
const ASKS_IN_BEAT: u32 = 100;

pub(super) struct Session {
    pub number: u32,
    /// The time and mark of its last cursor.
    time: Time,
    mark: Option<Mark>,
    /// Until the copy reaches this, there is no `copied_to`.
    seeded_at: Time,
    /// No later cursor can be rebuilt until the depot's totals have come.
    awaits_totals_at: Option<Time>,
    /// A depot's home is to hold the last [`SEED`] of its log, and any hub all that is later than this.
    is_home: bool,
    least_since: Time,
    /// On too few disks, as far as is known. And those of them that are on their way to some.
    uncopied: Ranges,
    writing: Ranges,
    /// Not on this hub's disk. Each is asked for once.
    lacking: Ranges,
    survey: Survey,
    /// The last one found something lacking.
    was_lacking: bool,
    refill: Refill,
    /// The depot has been asked, and its answer is not yet on a disk.
    asked: Option<Wanted>,
    is_answered: bool,
    /// Where the last answer ended, if within a log time.
    resume: Option<(Time, u64)>,
    asks: u32,
    /// Records cost a depot's link, so none are asked for just after a disk has failed to keep some.
    uncopied_at: Mono,
    lacking_at: Mono,
}

#[derive(Clone, Copy, PartialEq)]
enum Survey {
    Due,
    Asked { damaged: u64, after: Time, to: Time, at: Mono },
    Done { damaged: u64 },
}

/// What is `lacking` is sought at other hubs before the depot is asked for it.
#[derive(PartialEq)]
enum Refill {
    None,
    Due(Vec<Lack>),
    Running {
        since: Mono,
    },
    /// The next survey shows what is left.
    Done,
}

/// When the depot will be asked for some records that the copy lacks.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Fetch {
    /// It is sending those, or later ones that the copy needs in order to trace them. Or this hub's watchers are about to dial it.
    Now,
    /// After older ones, or once a disk works.
    Later,
    None,
}

/// What one write covers.
#[derive(Clone, Copy)]
pub(super) struct Part {
    after: Time,
    to: Time,
    /// For an answer, the count at which the next must carry on within the following log time, or zero.
    skip: Option<u64>,
}

impl Part {
    /// It still counts if a disk takes it, but no longer answers the depot's latest ask.
    pub fn overdue(self) -> Part {
        Part { skip: None, ..self }
    }

    fn times(self) -> Ranges {
        Ranges::of(self.after, self.to)
    }
}

impl Session {
    pub fn open(number: u32, cursor: Cursor) -> Session {
        let seed = (cursor.time - SEED).max(-1);
        let copied_to = cursor.copied_to.map_or(seed, |to| to.clamp(-1, cursor.time));
        let least_since = copied_to.min(if cursor.archival.is_on { cursor.archival.to.max(seed) } else { Time::MAX });
        Session {
            number,
            time: cursor.time,
            mark: cursor.mark,
            seeded_at: if cursor.copied_to.is_some() { 0 } else { cursor.time.max(0) },
            awaits_totals_at: None,
            is_home: false,
            least_since,
            uncopied: Ranges::of(copied_to, cursor.time),
            writing: Ranges::default(),
            lacking: Ranges::default(),
            survey: Survey::Due,
            was_lacking: false,
            refill: Refill::None,
            asked: None,
            is_answered: false,
            resume: None,
            asks: 0,
            uncopied_at: Mono::ZERO,
            lacking_at: Mono::ZERO,
        }
    }

    pub fn fetch(&self, after: Time) -> Fetch {
        let is_wanted = |times: &Ranges| times.span().is_some_and(|span| span.1 > after);
        match self.asked {
            Some(asked) if asked.after >= after => Fetch::Now,
            _ if matches!(self.refill, Refill::Due(_)) => Fetch::Now,
            _ if is_wanted(&self.uncopied) || is_wanted(&self.lacking) => Fetch::Later,
            _ if matches!(self.survey, Survey::Done { .. }) => Fetch::None,
            _ => Fetch::Later,
        }
    }

    pub fn copied_to(&self) -> Option<Time> {
        let to = self.uncopied.span().map_or(self.time, |span| span.0);
        Some(self.awaits_totals_at.map_or(to, |at| at.min(to))).filter(|&to| to >= self.seeded_at)
    }

    /// Call before each report's cursor is taken.
    pub fn await_totals(&mut self, are_needed: bool) {
        self.awaits_totals_at = are_needed.then(|| self.awaits_totals_at.unwrap_or(self.time));
    }

    /// Takes a report's cursor. Returns what its records cover, if it has all of them.
    pub fn advance(&mut self, cursor: Cursor, records: Option<&Extract>) -> Option<Part> {
        let part = Part { after: self.time, to: cursor.time, skip: None };
        (self.time, self.mark, self.asks) = (cursor.time, cursor.mark, 0);
        self.uncopied = bounded(self.uncopied.union(&part.times()));
        let is_whole = records.is_some_and(|it| (it.after, it.to) == (part.after, part.to));
        is_whole.then(|| self.begin(part))
    }

    /// Returns what a depot's answer covers, if it is the one that is awaited.
    pub fn take_answer(&mut self, records: &Extract) -> Option<Part> {
        let asked = self.asked.filter(|asked| asked.after == records.after && !self.is_answered)?;
        self.is_answered = true;
        let past = records.stretches.last().filter(|it| it.batches.last().is_some_and(|it| it.logged_at > records.to));
        let skip = Some(past.map_or(0, |stretch| stretch.end().count));
        Some(self.begin(Part { after: asked.after, to: records.to.min(asked.to), skip }))
    }

    fn begin(&mut self, part: Part) -> Part {
        self.writing = self.writing.union(&part.times());
        part
    }

    /// Enough disks have it, or every one has failed.
    pub fn end(&mut self, clock: Mono, part: Part, is_kept: bool) {
        self.writing = self.writing.without(&part.times());
        if is_kept {
            self.uncopied = self.uncopied.without(&part.times());
        } else {
            self.uncopied_at = clock + ASK_AGAIN;
        }
        if let Some(skip) = part.skip {
            (self.asked, self.is_answered, self.resume) = (None, false, is_kept.then_some((part.to, skip)));
            self.lacking = if is_kept { self.lacking.without(&part.times()) } else { self.lacking.clone() };
        }
    }

    /// A disk has taken records, so it is worth asking for more.
    pub fn note_kept(&mut self, is_own: bool) {
        self.uncopied_at = Mono::ZERO;
        self.lacking_at = if is_own { Mono::ZERO } else { self.lacking_at };
    }

    /// This hub's own disk has failed to take it, so it is looked for again.
    pub fn note_own_failure(&mut self, clock: Mono) {
        (self.survey, self.lacking_at) = (Survey::Due, clock + ASK_AGAIN);
    }

    /// What to ask the store, at the start and after it has lost something, or when this becomes its home. `damaged` counts such losses.
    pub fn survey(&mut self, clock: Mono, depot: &str, is_home: bool, damaged: u64) -> Option<Query> {
        let is_due = match self.survey {
            Survey::Due => clock >= self.lacking_at,
            Survey::Asked { .. } => false,
            Survey::Done { damaged: known } => known != damaged || (is_home && !self.is_home),
        };
        let end = self.mark.filter(|_| is_due && !matches!(self.refill, Refill::Running { .. }))?;
        let wanted = if is_home { -1 } else { self.least_since }.max(self.time - SEED);
        let after = self.uncopied.span().map_or(wanted, |span| span.0.min(wanted));
        (self.survey, self.is_home) = (Survey::Asked { damaged, after, to: self.time, at: clock }, is_home);
        Some(Query { most: 0, ..Query::new(depot, end, after, self.time) })
    }

    /// What the store holds may be on no other disk. So if this hub `is_watched` that is asked for again, unless it is the first two days.
    pub fn take_survey(&mut self, clock: Mono, trace: Option<Trace>, is_watched: bool) {
        let Survey::Asked { damaged, after, to, .. } = self.survey else { return };
        let Some(trace) = trace else { return self.note_own_failure(clock) };
        let lacks = bounded(trace.lacks.iter().map(|lack| (lack.after, lack.to)).collect());
        let held_to = if is_watched { to.min(self.seeded_at) } else { to };
        self.uncopied = self.uncopied.without(&Ranges::of(after, held_to).without(&lacks));
        // What was dropped for room would only be dropped again.
        self.lacking = lacks.within(&Ranges::of(if trace.is_over_share { self.least_since } else { -1 }, to));
        (self.survey, self.was_lacking) = (Survey::Done { damaged }, !self.lacking.is_empty());
        self.refill = match self.refill {
            Refill::None | Refill::Due(_) if !self.lacking.is_empty() && !trace.is_over_share => {
                Refill::Due(trace.lacks)
            }
            _ => Refill::None,
        };
    }

    pub fn survey_again(&mut self) {
        if self.was_lacking && matches!(self.survey, Survey::Done { .. }) {
            self.survey = Survey::Due;
        }
    }

    pub fn take_refill(&mut self, clock: Mono) -> Option<Vec<Lack>> {
        let Refill::Due(lacks) = &mut self.refill else { return None };
        let lacks = std::mem::take(lacks);
        self.refill = Refill::Running { since: clock };
        Some(lacks)
    }

    pub fn note_refilled(&mut self) {
        (self.refill, self.survey) = (Refill::Done, Survey::Due);
    }

    /// What `copied_to` waits for comes first, oldest first. But the store may have it, and is given a moment to say.
    pub fn next_ask(&mut self, clock: Mono, surveyed_by: Mono) -> Option<Wanted> {
        let is_surveying = matches!(self.survey, Survey::Asked { at, .. } if at > surveyed_by);
        if self.asked.is_some() || is_surveying || self.asks >= ASKS_IN_BEAT {
            return None;
        }
        let (lacking_after, lacking_at) = match self.refill {
            Refill::None => (-1, self.lacking_at),
            Refill::Running { since } => (self.least_since, self.lacking_at.max(since + REFILL_PATIENCE)),
            _ => (-1, Mono::NEVER),
        };
        let lacking = self.lacking.without(&Ranges::of(-1, lacking_after));
        let wants = [(&self.uncopied, self.uncopied_at), (&lacking, lacking_at)];
        let first = |(times, at): (&Ranges, Mono)| times.without(&self.writing).iter().next().filter(|_| clock >= at);
        let (after, to) = wants.into_iter().find_map(first)?;
        let skip = self.resume.filter(|resume| resume.0 == after).map_or(0, |resume| resume.1);
        (self.asked, self.asks) = (Some(Wanted { after, to, skip }), self.asks + 1);
        self.asked
    }
}

fn bounded(times: Ranges) -> Ranges {
    times.span().filter(|_| times.len() > MOST_RANGES).map_or(times, |(after, to)| Ranges::of(after, to))
}
