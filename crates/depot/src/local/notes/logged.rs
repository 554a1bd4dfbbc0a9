//! Notes as records of the log.
//!
//! **Every note that the roots lack has a record on the log's line,** as soon as the log can take one. So one that a rebase leaves behind, that damage or
//! trimming takes, or that an earlier release kept elsewhere, is simply logged again. A record that is read twice has the same id, and is one note.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Now;
use tiertrack_protocol::notes::DepotNote;
use tiertrack_query::{Batch, Log, Mark, Millis, Record, Time};
use tiertrack_series::Ranges;

use super::{Kept, NoteId, NoteMail, Notes};
use crate::Depot;
use crate::local::SLICE;

/// The newest of the log is searched first: this much, and then twice as far back each time.
const FIRST_STEP: Millis = 3_600_000;

/// Hubs keep it as it is, so any new field needs a default.
#[derive(Serialize, Deserialize)]
struct Written {
    id: NoteId,
    note: DepotNote,
    lead: Millis,
}

/// How much of the log has been searched for notes.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Searched {
    times: Ranges,
    /// The last marks of the last few boots of the line that those are of, and the log time of the very last.
    ends: (Vec<Mark>, Time),
    /// While this boot lasts, the line gains no note but from here.
    #[serde(skip)]
    boot: Option<u64>,
}

fn notes_in(batch: &Batch) -> impl Iterator<Item = &Box<str>> {
    batch.others.iter().filter_map(|it| if let Record::Note(text) = it { Some(text) } else { None })
}

impl NoteMail {
    /// Call for each batch of a branch or of strays.
    pub fn offer(&mut self, batch: &Batch) {
        self.offered.extend(notes_in(batch).cloned());
    }

    /// Whether a hub can have been sent no copy of some note, by a report that reached this log time.
    pub fn has_logged_since(&self, time: Time) -> bool {
        self.last_logged_at > Some(time)
    }
}

impl Notes {
    /// Takes the notes that were offered, and those in a slice of the log that has yet to be searched.
    pub(super) fn search<L: Log>(&mut self, depot: &mut Depot<L>) -> io::Result<()> {
        self.take(std::mem::take(&mut depot.note_mail.offered).into_iter().map(|text| (text, None)).collect());
        if !depot.is_admitted() || depot.is_rebasing() {
            return Ok(());
        }
        self.follow_line(&depot.log, depot.boot)?;
        let (log, searched) = (&depot.log, &mut self.book.searched);
        let gaps = Ranges::from_iter(log.gaps().iter().map(|gap| (gap.after, gap.to)));
        let (end, mut records, mut found) = (searched.ends.1, 0, Vec::new());
        let mut unread = Ranges::of(-1, end).without(&gaps).without(&searched.times);
        while let Some((start, to)) = unread.iter().last().filter(|_| records < SLICE) {
            let (after, mut read_to, mut last) = (start.max(to - FIRST_STEP.max(end - to)), to, Time::MAX);
            log.batches(after, to, &mut |_, batch| {
                if records >= SLICE && last < batch.logged_at {
                    read_to = last;
                    return ControlFlow::Break(());
                }
                (records, last) = (records + batch.len() as u64, batch.logged_at);
                found.extend(notes_in(batch).map(|text| (text.clone(), Some(batch.logged_at))));
                ControlFlow::Continue(())
            })?;
            let read = Ranges::of(after, read_to);
            unread = unread.without(&read);
            self.take(std::mem::take(&mut found));
            self.book.searched.times = self.book.searched.times.union(&read);
        }
        Ok(())
    }

    /// Forgets what it knew of log that has been left behind, and passes over what can have no notes that are new to it.
    fn follow_line(&mut self, log: &dyn Log, boot: u64) -> io::Result<()> {
        let (tip, Searched { times, ends, boot: last_boot }) = (log.tip(), &mut self.book.searched);
        let end = tip.last_logged_at().unwrap_or(-1);
        if *last_boot == Some(boot) {
            *times = times.union(&Ranges::of(ends.1, end));
        } else {
            // The line may have gone on at the same log time.
            let shared = if ends.0.is_empty() { -1 } else { log.shared_with(&ends.0)?.min(ends.1) };
            let only_readings = Ranges::of(tip.facts.last_at.unwrap_or(-1), end);
            *times = times.within(&Ranges::of(-1, shared.min(ends.1 - 1))).union(&only_readings);
            if self.book.all.values().flatten().any(|it| it.logged_at > Some(shared)) {
                let all = Arc::make_mut(&mut self.book.all).values_mut().flatten();
                all.for_each(|kept| kept.logged_at = kept.logged_at.filter(|&at| at <= shared));
            }
        }
        *ends = (tip.facts.boot_ends.iter().rev().take(8).chain([&tip.mark]).copied().collect(), end);
        *last_boot = Some(boot);
        Ok(())
    }

    /// Each record comes with its log time, if it is on the line.
    fn take(&mut self, found: Vec<(Box<str>, Option<Time>)>) {
        let read = |(text, at): (Box<str>, _)| {
            let Written { id, note, lead } = serde_json::from_str(&text).ok()?;
            (note.is_sound() && lead >= 0).then(|| (id, Kept { logged_at: at, ..Kept::new(id, note, lead) }))
        };
        let mut found = BTreeMap::from_iter(found.into_iter().filter_map(read));
        if found.is_empty() {
            return;
        }
        let all = Arc::make_mut(&mut self.book.all);
        for kept in all.values_mut().flatten() {
            kept.logged_at = kept.logged_at.max(found.remove(&kept.id).and_then(|it| it.logged_at));
        }
        let mut found = Vec::from_iter(found.into_values());
        found.sort_by_key(|it| it.note.acknowledgement.at);
        self.is_unsaved |= !found.is_empty();
        for kept in found {
            let under = kept.note.excursion.clone();
            kept.file_in(all, under);
        }
    }

    /// Logs those that the roots lack, and that have no record on the line. Returns whether none is left.
    pub(in crate::local) fn log_unsent<L: Log>(&mut self, depot: &mut Depot<L>, now: Now) -> bool {
        let (roots, gaps) = (depot.roots_for_notes(), depot.log.gaps());
        let lacks_record =
            |it: &Kept| it.is_unsent(roots) && it.logged_at.is_none_or(|at| gaps.iter().any(|gap| gap.holds(at)));
        let record = |Kept { id, note, lead, .. }: &Kept| {
            let written = Written { id: *id, note: note.clone(), lead: *lead };
            Record::Note(serde_json::to_string(&written).expect("a note can be serialised").into())
        };
        let mut unlogged = self.book.all.values().flatten().filter(|it| lacks_record(it)).peekable();
        if unlogged.peek().is_none() {
            return true;
        }
        // An empty log must still pass for unused.
        let can_log = depot.check_ready().is_ok() && depot.log.tip().mark.count > 0;
        let records = || unlogged.map(record).collect();
        if !can_log || self.book.searched.boot != Some(depot.boot) || depot.log_records(now, records()).is_err() {
            return false;
        }
        let logged_at = depot.log.last_time();
        let all = Arc::make_mut(&mut self.book.all).values_mut().flatten();
        all.filter(|it| lacks_record(it)).for_each(|kept| kept.logged_at = logged_at);
        (depot.note_mail.last_logged_at, self.is_unsaved) = (logged_at, true);
        self.follow_line(&depot.log, depot.boot).is_ok()
    }
}
