//! Changes to a log's line other than appends: what they mean, and when they are refused. Each [`Log`] only carries them out.
//!
//! A mark must never have two meanings. So a line is only ever cut back to a whole log time and carried on, and a gap takes only
//! records that meet the marks on each side of them.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use crate::{Batch, Break, Facts, Gap, Log, MAX_BATCH, Mark, Record, SensorNo, Time, Tip, is_gone};

/// A place from which a log can be replayed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Base {
    /// It sums up all that was logged by this.
    pub time: Time,
    pub tip: Tip,
    /// What [`Log::save_totals`] was given for that time.
    pub totals: Option<Vec<u8>>,
}

/// That of the empty log.
impl Default for Base {
    fn default() -> Base {
        Base { time: -1, tip: Tip::default(), totals: None }
    }
}

impl Base {
    /// The end of a hole, of which only a cursor is known. Nothing but a [`Record::Break`] can follow it.
    pub fn of_hole(mark: Mark, time: Time, newest: Time) -> Base {
        let broke = Some(Break { logged_at: time.saturating_add(1), newest });
        let facts = Facts { count: mark.count, last_at: Some(time), broke, ..Facts::default() };
        Base { time, tip: Tip { mark, last: Vec::new(), facts: Arc::new(facts) }, totals: None }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self.time, &self.tip, &self.tip.facts, &self.totals)).expect("a base can be serialised")
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Base> {
        let (time, tip, facts, totals): (_, Tip, _, _) = postcard::from_bytes(bytes).ok()?;
        Some(Base { time, tip: Tip { facts, ..tip }, totals }).filter(Base::is_sound)
    }

    fn is_sound(&self) -> bool {
        let last_logged_at = self.tip.last_logged_at();
        (-1..=self.time).contains(&last_logged_at.unwrap_or(-1))
            && last_logged_at.is_some() == (self.tip.mark != Mark::default())
            && self.tip.last.len() <= usize::from(SensorNo::MAX) + 1
    }

    /// Moves on past `batches`, of which the first must be of a later log time.
    pub fn advance(&mut self, batches: &[Batch]) -> io::Result<()> {
        ensure(batches.first().is_none_or(|first| first.logged_at > self.time), "a batch is not after its base")?;
        batches.iter().try_for_each(|batch| self.take(batch))
    }

    fn take(&mut self, batch: &Batch) -> io::Result<()> {
        let breaks = batch.readings.is_empty() && matches!(batch.others.first(), Some(Record::Break { .. }));
        ensure(breaks || !self.tip.is_of_hole(), "a hole is not followed by a break")?;
        ensure(batch.len() <= MAX_BATCH, "a batch is too large")?;
        ensure(batch.logged_at >= self.time && self.tip.apply(batch, |_| ()), "a time goes backward")?;
        (self.time, self.totals) = (batch.logged_at, None);
        Ok(())
    }
}

impl Tip {
    /// Whether it only stands in for one that is not known: its break is yet to come.
    pub fn is_of_hole(&self) -> bool {
        self.facts.broke.is_some_and(|it| Some(it.logged_at) > self.facts.last_at)
    }
}

/// Damage has taken the batches with `after < logged_at <= to` from what was then the end of the line, where no checkpoint says what
/// they were. So the line goes on from `after`, under a new boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cut {
    pub after: Time,
    pub to: Time,
    /// Nothing was left after it, so it may have run past `to`. Otherwise what followed it is a branch.
    pub is_open: bool,
}

fn ensure(holds: bool, otherwise: &'static str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidInput, otherwise)) }
}

/// What a [`Log::rebase`] comes to.
pub struct Rebased {
    /// Where the part that stays ends, which is in no gap.
    pub kept: Base,
    /// What the new batches follow. Unless it has the same mark, a gap comes before it.
    pub start: Base,
    pub end: Base,
    /// Whether the part that is left behind has a gap.
    pub leaves_gap: bool,
}

impl Rebased {
    /// It is an `InvalidInput` if the base is behind what stays, or if the batches cannot follow it.
    pub fn plan(log: &dyn Log, shared: Time, base: Option<&Base>, batches: &[Batch]) -> io::Result<Rebased> {
        let (gaps, time) = (log.gaps(), shared.min(log.last_time().unwrap_or(-1)));
        let kept = last_base_by(log, time.min(base.map_or(time, |base| base.time)))?;
        let start = match base {
            None => kept.clone(),
            Some(base) if base.tip.mark == kept.tip.mark => Base { time: base.time, ..kept.clone() },
            Some(base) => {
                let is_ahead = base.tip.mark.count > kept.tip.mark.count && base.tip.last_logged_at() > Some(kept.time);
                ensure(base.is_sound() && is_ahead, "a base is behind the log that it is to follow")?;
                Base { totals: None, ..base.clone() }
            }
        };
        let mut end = start.clone();
        match base {
            Some(_) => end.advance(batches)?,
            None => {
                let is_in_gap = gaps.iter().any(|gap| kept.time < gap.to && gap.after < shared);
                ensure(batches.is_empty() || !is_in_gap, "batches follow a place in a gap")?;
                batches.iter().try_for_each(|batch| end.take(batch))?;
            }
        }
        Ok(Rebased { leaves_gap: gaps.iter().any(|gap| gap.to > kept.time), kept, start, end })
    }
}

/// What a [`Log::fill`] puts at the end of one gap.
pub struct Filling<'a> {
    pub gap: Gap,
    pub start: Base,
    pub batches: &'a [Batch],
}

impl<'a> Filling<'a> {
    /// In order. It is an `InvalidInput` if the batches reach the end of a gap, and yet do not agree with the log around it.
    pub fn plan(log: &dyn Log, base: &Base, mut batches: &'a [Batch]) -> io::Result<Vec<Filling<'a>>> {
        ensure(base.is_sound(), "a base is malformed")?;
        let (mut at, mut fillings) = (Base { totals: None, ..base.clone() }, Vec::new());
        for gap in log.gaps() {
            let mut mark = at.tip.mark;
            let Some(last) = batches.iter().position(|batch| {
                mark = mark.after(batch);
                mark == gap.end && !batch.is_empty()
            }) else {
                continue;
            };
            let reaching;
            (reaching, batches) = batches.split_at(last + 1);
            let (known, new) = reaching.split_at(reaching.iter().take_while(|it| it.logged_at <= gap.after).count());
            at.advance(known)?;
            let before = if gap.after < 0 { Base::default() } else { log.base_at(gap.after)? };
            if at.time <= gap.after || at.tip.mark.count <= before.tip.mark.count {
                ensure(at.tip.mark == before.tip.mark, "fetched records do not follow the log before their gap")?;
                at = before;
            }
            let start = at.clone();
            at.advance(new)?;
            let meets = match log.tip_at(gap.to) {
                Err(error) if is_gone(&error) => true,
                tip => tip?.last == at.tip.last,
            };
            ensure(meets && at.time <= gap.to, "fetched records do not lead to the log after their gap")?;
            fillings.push(Filling { gap, start, batches: new });
        }
        Ok(fillings)
    }
}

/// The base at `time`, or else at the start of the gap that hides that.
fn last_base_by(log: &(impl Log + ?Sized), mut time: Time) -> io::Result<Base> {
    while time >= 0 {
        match log.base_at(time) {
            Err(error) if is_gone(&error) => {
                time = log.gaps().iter().rfind(|it| it.after < time).map_or(-1, |it| it.after)
            }
            base => return base,
        }
    }
    Ok(Base::default())
}

pub(super) fn holds(log: &(impl Log + ?Sized), mark: Mark, logged_at: Time) -> io::Result<bool> {
    let end = log.tip().mark;
    // A boot appends to one line only, so a later mark of it vouches for an earlier.
    let vouches = |later: Mark| later.boot == mark.boot && later.count >= mark.count;
    let mut is_held = mark == Mark::default() || vouches(end) || log.gaps().iter().any(|gap| vouches(gap.end));
    if !is_held && mark.count <= end.count {
        log.batches(logged_at.saturating_sub(1), logged_at, &mut |before, batch| {
            is_held |= vouches(before.after(batch));
            ControlFlow::Continue(())
        })?;
    }
    Ok(is_held)
}

pub(super) fn shared_with(log: &(impl Log + ?Sized), marks: &[Mark]) -> io::Result<Time> {
    let Some(own) = log.last_mark_of(&Vec::from_iter(marks.iter().map(|mark| mark.boot)))? else { return Ok(-1) };
    let count = marks.iter().filter(|mark| mark.boot == own.boot).fold(0, |most, it| it.count.max(most)).min(own.count);
    let (goes_on, mut shared) = (marks.iter().any(|mark| mark.count > count), -1);
    let mut unknown = 0..log.last_time().map_or(0, |time| time + 1);
    // Most lines part near their ends, so the search goes back from there in steps that double.
    let mut step = 1;
    while !unknown.is_empty() {
        let time = unknown.start.midpoint(unknown.end - 1).max(unknown.end - step);
        let tip = last_base_by(log, time)?.tip;
        let last_logged_at = tip.last_logged_at().unwrap_or(-1);
        if tip.mark.count == count {
            // The other line may have more at that log time.
            return Ok(last_base_by(log, last_logged_at - Time::from(goes_on))?.time);
        } else if tip.mark.count < count {
            (shared, unknown.start) = (last_logged_at, time + 1);
        } else {
            (unknown.end, step) = (last_logged_at.min(time), step.saturating_mul(2).max(1000));
        }
    }
    Ok(shared)
}
