//! The evaluator at recent cursors.
//!
//! The next welcome will almost always name one of them, and then a move to another hub reads nothing from disk, and a
//! new layout only what it adds. One that the root has confirmed is also saved beside the log. A restart carries on from
//! it, so open windows keep their totals even if the readings behind them have since been damaged.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use tiertrack_query::{Evaluator, Layout, Log, Millis, SavedEvaluator, Time, is_gone};

use tiertrack_protocol::Cursor;

/// Totals of another format are ignored, so an earlier release's must be converted first.
const TOTALS_VERSION: u8 = 8;
/// Totals are saved once the root has confirmed this much more log time, or this many more readings. Both are a small
/// part of a segment, which holds about 35 minutes or 80,000 readings.
const SAVE_AFTER: (Millis, u64) = (60_000, 10_000);
/// They are also saved as soon as all that has been logged is confirmed, since a quiet depot's answers rest on its last readings for
/// long. Such saves write at most so many bytes a second, which is 43 MB a day, and may be so far ahead of that.
const WHEN_QUIET: (i64, Millis) = (500, 60_000);
/// A save writes a block more than it holds.
const BLOCK: i64 = 4096;

/// Gives totals in this release's format. Hubs and the archive keep them as they were written, by whichever release.
pub type ConvertTotals = fn(Vec<u8>) -> Vec<u8>;

pub fn totals_to_bytes(cursor: Cursor, evaluator: &SavedEvaluator) -> Vec<u8> {
    postcard::to_stdvec(&(TOTALS_VERSION, cursor, evaluator)).expect("totals can be serialised")
}

/// The saved totals, if they were made from this log.
fn read_saved(log: &dyn Log) -> io::Result<Option<(Evaluator, Cursor)>> {
    let decode =
        |bytes: Vec<u8>| postcard::from_bytes::<(Cursor, SavedEvaluator)>(bytes.strip_prefix(&[TOTALS_VERSION])?).ok();
    let Some((cursor, saved)) = log.totals()?.and_then(decode) else { return Ok(None) };
    let is_ours = match log.tip_at(cursor.time) {
        Err(error) if is_gone(&error) => false,
        tip => log.last_time().is_some() && Some(tip?.mark) == cursor.mark,
    };
    Ok(Evaluator::load(saved).ok().filter(|_| is_ours).map(|evaluator| (evaluator, cursor)))
}

#[derive(Default)]
pub(super) struct Snapshots {
    kept: VecDeque<(Evaluator, Cursor)>,
    /// The cursor of the totals that were last saved, or that there was an attempt to save.
    attempted: Cursor,
    saved_to: Option<Time>,
    /// The log time by which the saves of a quiet depot will have been paid for.
    paid_by: Time,
}

impl Snapshots {
    /// The root confirms within five beats or so. Beyond this many, the oldest stays and the next ones go.
    const MOST: usize = 12;

    /// Starts with the saved totals. If the disk fails to give them, [`Snapshots::rewind`] tries again.
    pub fn load(log: &dyn Log) -> Snapshots {
        let Ok(Some((evaluator, cursor))) = read_saved(log) else { return Snapshots::default() };
        Snapshots { kept: [(evaluator, cursor)].into(), attempted: cursor, saved_to: Some(cursor.time), paid_by: 0 }
    }

    pub fn save_if_due(&mut self, log: &mut dyn Log, confirmed: Time) -> io::Result<()> {
        let Some((evaluator, cursor)) = self.at_or_before(confirmed) else { return Ok(()) };
        let (cursor, last) = (*cursor, self.attempted);
        let is_recent = (0..SAVE_AFTER.0).contains(&(cursor.time - last.time))
            && cursor.readings.abs_diff(last.readings) < SAVE_AFTER.1;
        let dear_to_redo = |it: Cursor| (it.broke_at, it.looking_back, it.filling.filled.born);
        let is_due = !is_recent || dear_to_redo(cursor) != dear_to_redo(last);
        let has_gone_quiet = cursor.readings != last.readings && cursor.mark == Some(log.tip().mark);
        if !is_due && (!has_gone_quiet || self.paid_by > cursor.time + WHEN_QUIET.1) {
            return Ok(());
        }
        let bytes = totals_to_bytes(cursor, &evaluator.save());
        self.attempted = cursor;
        if !is_due {
            self.paid_by = self.paid_by.max(cursor.time) + (bytes.len() as i64 + BLOCK) * 1000 / WHEN_QUIET.0;
        }
        log.save_totals(cursor.time, &bytes)?;
        self.saved_to = Some(cursor.time);
        Ok(())
    }

    /// The log time of the saved totals.
    pub fn saved_to(&self) -> Option<Time> {
        self.saved_to
    }

    pub fn keep(&mut self, evaluator: &Evaluator, cursor: Cursor) {
        self.kept.retain(|(_, kept)| kept.time < cursor.time && kept.broke_at == cursor.broke_at);
        if self.kept.len() == Self::MOST {
            self.kept.remove(1);
        }
        self.kept.push_back((evaluator.clone(), cursor));
    }

    pub fn forget_before(&mut self, confirmed: Time) {
        while self.kept.get(1).is_some_and(|next| next.1.time <= confirmed) {
            self.kept.pop_front();
        }
    }

    pub fn at_or_before(&self, time: Time) -> Option<&(Evaluator, Cursor)> {
        self.kept.iter().rfind(|kept| kept.1.time <= time)
    }

    /// The one to give a hub. It is confirmed, unless only a later one has the present queries and rules: a rebuild needs those
    /// from the moment at which the root takes that report.
    pub fn for_a_hub(&self, confirmed: Time) -> Option<&(Evaluator, Cursor)> {
        let (last, confirmed) = (self.kept.back()?, self.at_or_before(confirmed)?);
        let terms = |it: Cursor| (it.looked_back(), it.filling.filled.born);
        Some(if terms(last.1) == terms(confirmed.1) { confirmed } else { last })
    }

    /// Drops those that are not of the log as it now is, and takes up any totals that came with it.
    pub fn follow_new_line(&mut self, log: &dyn Log) {
        let earlier = std::mem::replace(self, Snapshots::load(log)).kept;
        let is_of_line = |cursor: &Cursor| log.tip_at(cursor.time).is_ok_and(|tip| tip.mark == cursor.mark());
        let (from, to) = (self.saved_to, log.last_time());
        self.kept
            .extend(earlier.into_iter().filter(|(_, it)| from < Some(it.time) && Some(it.time) < to && is_of_line(it)));
    }

    /// The evaluator at `cursor`, if one of these leads there.
    pub fn rewind(&self, log: &dyn Log, layout: &Arc<Layout>, cursor: Cursor) -> io::Result<Option<Evaluator>> {
        let leads_there = |kept: Cursor| kept.time <= cursor.time && kept.broke_at == cursor.broke_at;
        let is_unread = self.saved_to.is_none() && !self.kept.iter().any(|it| leads_there(it.1));
        let saved = if is_unread { read_saved(log)? } else { None };
        let Some((evaluator, kept)) = saved.iter().chain(&self.kept).rfind(|it| leads_there(it.1)) else {
            return Ok(None);
        };
        match evaluator.carried_to(log, layout, cursor.time) {
            Ok((mut evaluator, counted)) => {
                if kept.unread.owed.is_some() && kept.unread != cursor.unread {
                    evaluator.find_runs_afresh(log)?;
                }
                Ok((kept.readings.wrapping_add(counted) == cursor.readings).then_some(evaluator))
            }
            // A gap since then may hold nothing that is needed.
            Err(error) if is_gone(&error) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
