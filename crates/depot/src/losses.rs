//! Readings that were destroyed before they counted.
//!
//! Only a cursor can say whether damage took anything that had yet to count. So the log goes on past a gap or a cut until the next
//! welcome. If it lies after that cursor and nobody has a copy, the depot rebases to just before it, and logs that it is lost. The
//! covered log thus never has a stretch that is left out, and each reading's `previous` is one that counts.

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;

use tiertrack_protocol::timing::CLOCKS_AGREE;
use tiertrack_protocol::{Cursor, LostRange, Now};
use tiertrack_query::{Base, Batch, Cut, Facts, Gap, Log, Record, Time, Tip, is_gone};

use super::holes::tip_unless_gone;
use super::rebase::Switch;
use super::{Depot, IntakeError};

/// A checkpoint keeps twice as many. Any more are listed as one range, with the good readings among them.
const MOST_AT_ONCE: usize = 32;

impl<L: Log> Depot<L> {
    /// Comes before any write. Damage may have cut the line back since the last, and its boot must not go on from there.
    pub(super) fn follow_cuts(&mut self, now: Now) {
        let cuts = self.log.cuts();
        if std::mem::replace(&mut self.known_cuts, cuts) == self.known_cuts || self.known_cuts.is_empty() {
            return;
        }
        self.end_session(now.mono);
        self.forget_other_sequel(None);
        self.start_boot();
        self.follow_new_line(self.known_cuts.iter().fold(self.sealed, |sealed, cut| sealed.max(cut.to)));
    }

    /// The log times that are missing from the line. A cut explains no more than would be listed as lost for it.
    pub(super) fn damage(&self, now: Now) -> io::Result<Vec<LostRange>> {
        let cuts = self.log.cuts().into_iter().map(|cut| Ok((cut.after + 1, self.end_of(now, cut)?)));
        self.log.gaps().into_iter().map(|gap| Ok((gap.after + 1, gap.to))).chain(cuts).collect()
    }

    /// The first log time from which damage may have taken readings that only this disk had, at log times which another disk's line has covered. That line has
    /// this `end` at `time`, and is the same as this one up to `shared`. If this disk `may_have_made_it`, only a gap's mark can show that.
    pub(super) fn first_lost_of_its_own(
        &self,
        now: Now,
        shared: Time,
        (end, time): (&Tip, Time),
        may_have_made_it: bool,
    ) -> io::Result<Option<Time>> {
        let marks = self.boot_ends_of(end);
        let is_covered = |gap: &Gap| marks.iter().any(|it| it.boot == gap.end.boot && it.count >= gap.end.count);
        // What was trimmed had counted, perhaps more boots ago than a log remembers.
        let (harmless, own): (Vec<_>, _) =
            self.log.gaps().into_iter().partition(|gap| gap.after < 0 || is_covered(gap));
        if may_have_made_it {
            return Ok(own.iter().find(|gap| shared < gap.to && gap.to <= time).map(|gap| gap.after.max(shared) + 1));
        }
        // A loss that this line has listed may never have reached the roots.
        let lost =
            self.damage(now)?.into_iter().chain(self.log.tip().facts.lost.iter().copied()).filter(|&(from, to)| {
                from.max(shared + 1) <= to.min(time)
                    && harmless.iter().all(|gap| (gap.after + 1, gap.to) != (from, to))
                    && end.facts.lost.iter().all(|listed| listed.1 != to)
            });
        Ok(lost.map(|(from, _)| from.max(shared + 1)).min())
    }

    /// The same, for a covered line that ends in a hole. Damage is taken to be that hole, unless this line had left that one before it.
    pub(super) fn first_lost_before_break(&self, now: Now, shared: Time, hole: &Base) -> io::Result<Option<Time>> {
        let whole_to = self.log.cuts().first().map_or(hole.time, |cut| cut.after.min(hole.time));
        let had_left = tip_unless_gone(&self.log, whole_to)?.is_some_and(|tip| tip.last_logged_at() > Some(shared));
        self.first_lost_of_its_own(now, shared, (&hole.tip, hole.time), !had_left)
    }

    /// The records with which a disk goes on from covered log that ends at `time`, having lost readings of its own from `first_lost`.
    pub(super) fn losses_and_resets(
        &self,
        now: Now,
        time: Time,
        first_lost: Option<Time>,
        needs_reset: bool,
    ) -> io::Result<Vec<Record>> {
        let mut records = self.losses_after(now, time)?;
        // No covered time can be listed as lost. Those readings would have been logged again at the next.
        let lists_next = matches!(records.first(), Some(&Record::Lost { from, .. }) if from == time + 1);
        if first_lost.is_some() && !lists_next {
            records.insert(0, Record::Lost { from: time + 1, to: time + 1 });
        }
        // A gateway has to send again from before the first of them.
        let resets = (needs_reset || first_lost.is_some()).then_some(time).into_iter();
        let resets = resets.chain(first_lost.map(|first| (first - 1).max(0)));
        records.extend(resets.map(|at| Record::Reset { at, noticed_at: self.clock.at(now) }));
        Ok(records)
    }

    pub(super) fn has_open_cut(&self) -> bool {
        self.known_cuts.iter().any(|cut| cut.is_open)
    }

    /// The records that a line which goes on from `time` needs, for what this one lacks after that.
    pub(super) fn losses_after(&self, now: Now, time: Time) -> io::Result<Vec<Record>> {
        let mut ranges = Vec::from_iter(self.log.gaps().iter().map(|gap| (gap.after + 1, gap.to)));
        let put_back_to = self.sequel.as_ref().map_or(-1, |sequel| sequel.copied_to);
        for cut in self.log.cuts() {
            ranges.extend(self.still_missing(cut.after.max(time).max(put_back_to), self.end_of(now, cut)?)?);
        }
        ranges.sort_unstable();
        ranges.retain(|range| range.0.max(time + 1) <= range.1);
        if let Some(end) = ranges.iter().skip(MOST_AT_ONCE - 1).map(|range| range.1).max() {
            ranges.truncate(MOST_AT_ONCE);
            ranges[MOST_AT_ONCE - 1].1 = end;
        }
        Ok(ranges.into_iter().map(|(from, to)| Record::Lost { from: from.max(time + 1), to }).collect())
    }

    /// The parts of a cut whose readings no older branch has given back, at the log times that they had.
    fn still_missing(&self, after: Time, to: Time) -> io::Result<Vec<LostRange>> {
        let (mut parts, mut from) = (Vec::new(), after + 1);
        let offered = BTreeSet::from_iter(self.log.offered_times(after)?);
        let read = self.log.batches(after, to.max(after), &mut |_, batch| {
            if has_readings(batch) && offered.contains(&batch.logged_at) {
                parts.push((std::mem::replace(&mut from, batch.logged_at + 1), batch.logged_at - 1));
            }
            ControlFlow::Continue(())
        });
        parts.push((from, to));
        read.or_else(|error| if is_gone(&error) { Ok(()) } else { Err(error) }).map(|()| parts)
    }

    /// Whether the line has readings from between these log times at one that `others` lack. A slow clock could date any there.
    pub(super) fn has_logged_besides(&self, others: &[Batch], after: Time, to: Time) -> io::Result<bool> {
        let (after, mut has_any) = (self.log.gaps().last().map_or(after, |gap| gap.to.max(after)), false);
        self.log.batches(after, (to - CLOCKS_AGREE).max(after), &mut |_, batch| {
            has_any = has_readings(batch) && others.binary_search_by_key(&batch.logged_at, |it| it.logged_at).is_err();
            if has_any { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(has_any && !self.was_slow_at_cut)
    }

    /// Whether the line is known to have none at these log times.
    pub(super) fn has_no_readings(&self, from: Time, to: Time) -> io::Result<bool> {
        let mut has_any = false;
        let read = self.log.batches(from - 1, to, &mut |_, batch| {
            has_any = has_readings(batch);
            if has_any { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        read.map(|()| !has_any)
    }

    /// What the log heard in a gap that is to be left out, where the line that stays has heard all before it. The checkpoint after it knows.
    pub(super) fn heard_within(&self, gap: Gap, kept: &Facts) -> io::Result<Vec<Record>> {
        let Some(Tip { facts, .. }) = tip_unless_gone(&self.log, gap.to)? else { return Ok(Vec::new()) };
        let is_news = facts.heard.len() > kept.heard.len() && facts.heard.starts_with(&kept.heard);
        let release = (facts.released > kept.released).then_some(Record::Release(facts.released));
        Ok(is_news.then(|| Record::Inherited(Facts::clone(&facts).into())).into_iter().chain(release).collect())
    }

    /// What this line says is lost, and neither the root nor the part that is `kept` knows. Damage may have taken the records themselves.
    pub(super) fn unreported_losses(&self, cursor: Cursor, kept: &Facts) -> Vec<Record> {
        let facts = &self.log.tip().facts;
        let lost =
            facts.lost.iter().filter(|range| range.1 > cursor.time && kept.lost.iter().all(|it| it.1 != range.1));
        let resets = facts
            .resets
            .iter()
            .filter(|reset| Some(reset.0) > kept.reset_at.max(cursor.reset_at))
            .map(|&(at, noticed_at)| Record::Reset { at, noticed_at });
        lost.map(|&(from, to)| Record::Lost { from: from.max(cursor.time + 1), to }).chain(resets).collect()
    }

    /// What an open cut took may have been logged at any time before the next reading. If a slow clock has dated that, then at any
    /// time until now.
    fn end_of(&self, now: Now, cut: Cut) -> io::Result<Time> {
        let mut end = if cut.is_open { self.clock.at(now).max(self.sealed) } else { cut.to };
        if cut.is_open && !self.was_slow_at_cut {
            self.log.batches(cut.to, end, &mut |_, batch| {
                if !has_readings(batch) {
                    return ControlFlow::Continue(());
                }
                end = batch.logged_at - 1;
                ControlFlow::Break(())
            })?;
        }
        Ok(end.max(cut.to))
    }

    /// The switch that lists what the line lacks after `time`, if it lacks anything that it does not list.
    pub(super) fn switch_past_losses(&self, now: Now, time: Time) -> io::Result<Option<Switch>> {
        let mut records = self.losses_after(now, time)?;
        let (listed, gaps) = (&self.log.tip().facts.lost, self.log.gaps());
        // A cut stands until a session opens.
        records.retain(|record| {
            matches!(*record, Record::Lost { from, .. }
                if gaps.iter().any(|gap| gap.holds(from)) || !listed.iter().any(|it| it.0 <= from && from <= it.1))
        });
        let Some(&Record::Lost { from, to }) = records.first() else { return Ok(None) };
        tracing::error!(from, to, "readings were destroyed before they counted, and nobody has a copy");
        Ok(Some(Switch { sealed: to, records, ..Switch::at(from - 1) }))
    }

    /// Call at a start, with the log time of the last batch that was acknowledged on this machine, as kept outside the log. If the log
    /// ends sooner it is an old copy. No other node may know of that, so the depot says so itself.
    pub fn hear_witness(&mut self, now: Now, acknowledged: Time) -> io::Result<()> {
        // Damage and an unfinished rebase leave a log short too, and account for that themselves.
        let is_whole = self.is_admitted() && self.known_cuts.is_empty() && self.log.branches().is_empty();
        let Some(at) = self.log.last_time().filter(|&last| last < acknowledged && is_whole) else { return Ok(()) };
        tracing::error!(
            from = at + 1,
            to = acknowledged,
            "the log is an old copy, and lacks readings that were acknowledged"
        );
        self.log_heard(0)?;
        let logged_at = (self.sealed + 1).max(self.log.last_time().unwrap_or(0));
        let others = vec![Record::Reset { at, noticed_at: self.clock.at(now) }];
        self.log.append_batch(Batch { logged_at, boot: self.boot, readings: Vec::new(), others })
    }

    /// Lists the next millisecond as lost, for readings that were acknowledged and then destroyed before they had a log time.
    pub fn list_loss(&mut self, now: Now) -> Result<(), IntakeError> {
        self.follow_cuts(now);
        self.check_ready()?;
        self.clock.commit();
        self.log_heard(self.clock.at(now))?;
        let time = self.clock.at(now).max(self.sealed).max(self.log.last_time().unwrap_or(0)) + 1;
        let others = vec![Record::Lost { from: time, to: time }];
        self.log.append_batch(Batch { logged_at: time, boot: self.boot, readings: Vec::new(), others })?;
        self.sealed = time;
        Ok(())
    }
}

fn has_readings(batch: &Batch) -> bool {
    let is_reading = |record: &Record| matches!(record, Record::Late { .. } | Record::Pending { .. });
    !batch.readings.is_empty() || batch.others.iter().any(is_reading)
}

/// The parts of the lost ranges with `after < logged_at <= to`.
pub(super) fn lost_between(facts: &Facts, after: Time, to: Time) -> Vec<LostRange> {
    let mut parts =
        Vec::from_iter(facts.lost.iter().map(|it| (it.0.max(after + 1), it.1.min(to))).filter(|it| it.0 <= it.1));
    parts.sort_unstable();
    parts
}
