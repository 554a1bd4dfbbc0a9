//! Forgetting old readings: only those that no answer needs, and that are in the archive unless the disk is full.

use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{Evaluator, Log, Record, Time};

use super::Depot;
use super::full_disk::is_full;
use tiertrack_protocol::calendar::Calendar;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{SAVE_CALENDAR_EVERY, TRIM_EVERY, TRIM_WHEN_FULL_EVERY};
use tiertrack_protocol::{Cursor, Now};

/// A full disk gives up one part in this many of what is expired but not archived, so that it loses little at a time.
const PARTS: i64 = 16;

/// The date that readings expire by. It is saved, so that no restart lets it leap.
pub(super) struct Ageing {
    calendar: Calendar,
    started_at: Mono,
    advanced_at: Mono,
    /// What goes in the note.
    pub saved: Calendar,
}

impl Ageing {
    pub fn new(now: Mono, saved: Calendar, last_logged: Option<Time>) -> Ageing {
        let mut calendar = saved;
        calendar.start_from(last_logged.unwrap_or(0));
        Ageing { calendar, started_at: now, advanced_at: now, saved }
    }
}

impl<L: Log> Depot<L> {
    /// The first and last log time of each gap that may hold readings with `from <= logged_at <= to`, of one sensor or of any.
    pub fn gaps_with(&self, sensor: Option<&str>, from: Time, to: Time) -> Vec<(Time, Time)> {
        let has_read = |name: &str, (first, last): (Time, Time)| {
            let Some(tip) = self.log.tip_at(last).ok().filter(|tip| !tip.is_of_hole()) else { return true };
            self.numbering.all_of_name(name).iter().any(|no| {
                let newest = tip.last.get(usize::from(*no)).copied().flatten().map(|it| it.logged_at);
                newest.max(tip.facts.late.get(no).copied()) >= Some(first.max(from))
            })
        };
        let gaps = self.log.gaps().into_iter().map(|gap| (gap.after + 1, gap.to));
        gaps.filter(|&gap| gap.0 <= to && from <= gap.1 && sensor.is_none_or(|name| has_read(name, gap))).collect()
    }

    /// The time that every clock has reached. The root's decides where a new query's windows start.
    fn earliest_clock(&self, now: Now) -> Time {
        self.clock.at(now).min(now.wall.to_time()).min(self.root_time)
    }

    fn advance_calendar(&mut self, now: Now) {
        // A start with no hub in reach must not undo all the time for which a lead has been watched.
        let clock =
            if self.root_time < 0 { self.clock.at(now).min(now.wall.to_time()) } else { self.earliest_clock(now) };
        let newest = self.log.tip().last.iter().flatten().map(|last| last.time).max().unwrap_or(clock);
        let kept_for = Duration::from_millis(self.retention);
        let Ageing { calendar, started_at, advanced_at, saved, .. } = &mut self.ageing;
        calendar.advance(now.mono - std::mem::replace(advanced_at, now.mono), clock, newest, kept_for);
        // A restart loses what is not saved, so that is kept to a small part of any run, however short.
        let may_lose = ((now.mono - *started_at) / 4).clamp(TRIM_EVERY / 16, SAVE_CALENDAR_EVERY);
        if Duration::between(saved.passed(), calendar.passed()) >= may_lose {
            *saved = *calendar;
            if let Err(error) = self.save_note_again() {
                tracing::warn!(%error, "cannot save the date that readings expire by");
            }
        }
    }

    /// Call with the error of a write.
    pub(super) fn note_if_full(&mut self, error: &io::Error) {
        self.is_full |= is_full(error);
    }

    pub(super) fn trim_if_due(&mut self, now: Now) {
        // The calendar is kept early in a run as well, so that short runs add up to a round of trimming.
        let Ageing { started_at, advanced_at: last, .. } = self.ageing;
        let early = [8, 4, 2, 1].map(|part| started_at + TRIM_EVERY / part).into_iter().find(|&at| at > last);
        if now.mono < if self.is_full { last + TRIM_WHEN_FULL_EVERY } else { early.unwrap_or(last + TRIM_EVERY) } {
            return;
        }
        let rounds = self.ageing.calendar.watched() / TRIM_EVERY;
        self.advance_calendar(now);
        let is_full = std::mem::take(&mut self.is_full);
        if !is_full && now.mono - started_at < TRIM_EVERY && self.ageing.calendar.watched() / TRIM_EVERY == rounds {
            return;
        }
        if !is_full && self.holes.keeps_what_was_fetched(now.mono) {
            return;
        }
        let outcome = self
            .trimmable(now, is_full)
            .and_then(|it| it.map_or(Ok(()), |(time, cursor)| self.trim(time, cursor, is_full)));
        if let Err(error) = outcome {
            self.note_failure(&error, "cannot trim the log");
        }
    }

    /// A time before which every reading has expired, and none is needed for an answer from this confirmed cursor on.
    fn trimmable(&self, now: Now, is_full: bool) -> io::Result<Option<(Time, Cursor)>> {
        // An older layout cannot say what this one's windows need.
        let confirmed = self.snapshots.at_or_before(self.confirmed);
        let Some((evaluator, cursor)) = confirmed.filter(|(evaluator, _)| evaluator.is_of(&self.numbering.layout))
        else {
            return Ok(None);
        };
        // Every clock must agree that a reading is old, and so must the calendar, since they can all be wrong together.
        let expired = self.earliest_clock(now).min(self.ageing.calendar.passed()).saturating_sub(self.retention);
        let expired = if is_full { expired } else { expired.min(self.before_late_runs(cursor.time)?) };
        // A query that is yet to be added may start with a window that a reading from the future is already in.
        let log = &self.log;
        // A gap's newest reading is all that is known of it, so trimming past one would make more of the log look as new.
        let reaching = log.gaps().into_iter().filter(|gap| gap.newest >= expired).map(|gap| gap.after);
        let expired = reaching.fold(expired.min(log.before(expired)), Time::min);
        let hole = self.hole_to_keep_apart(now).filter(|_| !is_full && !log.is_short_of_room());
        let expired = self.before_pending(hole.map_or(expired, |end| end.min(expired)));
        let owed_after = cursor.paying().and(cursor.debt.range()).map(|it| it.0);
        let expired = owed_after.map_or(expired, |after| after.min(expired));
        // A query that wants a dead sensor's last readings must then fetch them, so they stay while there is room.
        let evaluator = &match is_full || log.is_short_of_room() {
            true => evaluator.without_long_silent(log, cursor.fleet, expired, self.longest_for)?,
            false => evaluator.clone(),
        };
        let search = if is_full { Evaluator::most_trimmable } else { Evaluator::trimmable };
        let time = search(evaluator, log, cursor.version, cursor.fleet, expired, self.longest_for)?;
        Ok(time.map(|time| (time, *cursor)))
    }

    fn trim(&mut self, time: Time, cursor: Cursor, is_full: bool) -> io::Result<()> {
        // The root knows what is before this to be archived, so no welcome will ask for it again.
        let safe = if cursor.archival.is_on { time.min(cursor.archival.to + 1) } else { time };
        let gaps = self.log.gaps();
        self.log.trim(safe)?;
        if !is_full || safe >= time {
            return Ok(());
        }
        if self.log.gaps() == gaps {
            self.trim_a_little(time)?;
        }
        if let Some(trimmed) =
            self.log.gaps().first().filter(|gap| gap.after < 0 && gap.to >= safe && gaps.first() != Some(gap))
        {
            tracing::error!(to = trimmed.to, "the disk is full, so readings were trimmed before they were archived");
        }
        Ok(())
    }

    /// A depot cannot report until it has rebased, so a full disk gives up some of what the archive has, though that has not expired.
    /// What is not `shared` with the covered log may be nowhere else.
    pub(super) fn make_room_for_rebase(&mut self, shared: Time, cursor: Cursor) {
        if cursor.archival.is_on
            && let Err(error) = self.trim_a_little(self.before_pending(shared.min(cursor.archival.to) + 1))
        {
            self.note_failure(&error, "cannot trim the log");
        }
    }

    /// How far back the rules may have to read for the late readings that were logged after `confirmed`. A depot that is behind could
    /// have too many to go through, so it keeps everything.
    fn before_late_runs(&self, confirmed: Time) -> io::Result<Time> {
        if self.log.tip().facts.late.values().all(|&logged_at| logged_at <= confirmed) {
            return Ok(Time::MAX);
        } else if !self.session.as_ref().is_some_and(|session| session.is_current()) {
            return Ok(-1);
        }
        let mut oldest = Time::MAX;
        self.log.batches(confirmed, Time::MAX, &mut |_, batch| {
            for record in &batch.others {
                if let Record::Late { reading, before, .. } = record {
                    oldest = oldest.min(before.unwrap_or(*reading).time - self.longest_for);
                }
            }
            ControlFlow::Continue(())
        })?;
        Ok(oldest)
    }

    /// The log is the only list of pending readings.
    fn before_pending(&self, time: Time) -> Time {
        self.log.tip().facts.pending.since().map_or(time, |since| time.min(since))
    }

    /// Trims the oldest part of what was logged before `time`.
    fn trim_a_little(&mut self, time: Time) -> io::Result<()> {
        let (gaps, mut start) = (self.log.gaps(), time);
        self.log.replay(-1, time, &mut |logged_at, _| {
            start = logged_at;
            ControlFlow::Break(())
        })?;
        // A log trims whole files, so the first parts may free nothing.
        for part in 1..=PARTS {
            if self.log.gaps() != gaps {
                break;
            }
            self.log.trim(start + (time - start) * part / PARTS)?;
        }
        Ok(())
    }
}
