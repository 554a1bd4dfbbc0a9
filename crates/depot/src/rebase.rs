//! Putting a log onto the line that has counted.
//!
//! A lost disk, an old image, a clone, damage and a backup that is put back all come to the same: a welcome names a cursor from which this
//! log cannot go on. The depot then fetches the log that the cursor is in, and switches to it in one write. What it had of its own stays on
//! the disk as a branch, and is [offered](super::offering) to intake, which takes nothing twice.
//!
//! So nothing here has to be exact but the marks. To leave too much behind only makes more to offer, and to act on a stale welcome only
//! makes another rebase. Each rebase draws a new boot, since a boot may append to only one line.

use std::io;
use std::ops::{ControlFlow, RangeInclusive};

use tiertrack_protocol::fetch::overlap::marks_in;
use tiertrack_protocol::{Cursor, Now};
use tiertrack_query::{Base, Batch, Log, Mark, Rebased, Record, Stretch, Time, Tip};
use xxhash_rust::xxh3::xxh3_64;

use super::Depot;
use super::fetch::{FetchId, Fetched, Want};
use super::full_disk::is_full;
use super::numbering::Numbering;
use super::snapshots::ConvertTotals;
use super::standing::Standing;

const RECORDS_AT_ONCE: usize = 10_000;

/// A fetch of the log that ends at a cursor.
pub(super) struct Rebuild {
    pub fetch: FetchId,
    mark: Mark,
    time: Time,
    /// That log, once it has come. The fetch is then for the last log time that this disk has of it.
    found: Option<Box<(Base, Vec<Batch>)>>,
}

/// The line to switch to: this one up to `shared`, then any gap up to `base`, then `fetched`, and then `records` of this depot's own.
pub(super) struct Switch {
    pub shared: Time,
    pub base: Option<Base>,
    pub fetched: Vec<Batch>,
    /// Nothing more is logged at or before this.
    pub sealed: Time,
    pub records: Vec<Record>,
}

impl Switch {
    /// One that keeps this log up to `time`.
    pub fn at(time: Time) -> Switch {
        Switch { shared: time, base: None, fetched: Vec::new(), sealed: time, records: Vec::new() }
    }
}

pub(super) enum Rebuilding {
    Fetching,
    Done,
    /// Nobody in reach has the log.
    Impossible,
}

impl<L: Log> Depot<L> {
    /// Lets it be rebuilt from totals that an earlier release gave its hubs.
    pub fn converting_totals(self, convert_totals: ConvertTotals) -> Self {
        Depot { convert_totals, ..self }
    }

    /// Takes the next step towards a log that has this cursor.
    pub(super) fn rebuild(&mut self, now: Now, cursor: Cursor) -> io::Result<Rebuilding> {
        let (mark, time) = (cursor.mark(), cursor.time);
        // A late report moves the cursor only a little, so a long fetch is not begun again for it.
        let leads_there = |it: &Rebuild| it.mark.boot == mark.boot && it.mark.count <= mark.count && it.time <= time;
        let (fetch, mark, time) = match &self.standing {
            Standing::Fetching(running) if leads_there(running) => (running.fetch, running.mark, running.time),
            _ if self.holes.is_certain(mark) => return Ok(Rebuilding::Impossible),
            _ => {
                tracing::warn!(covered_to = time, "the root's cursor is not in this log, so the log is being fetched");
                let fetch = self.fetcher.start(Want::Rebuild { end: mark, time });
                self.insist_on(mark, fetch);
                self.enter(Standing::Fetching(Rebuild { fetch, mark, time, found: None }));
                return Ok(Rebuilding::Fetching);
            }
        };
        let Some(fetched) = self.fetcher.take(fetch) else { return Ok(Rebuilding::Fetching) };
        let found = if let Standing::Fetching(running) = &mut self.standing { running.found.take() } else { None };
        self.enter(Standing::Unchecked);
        if let Some(found) = found {
            let (sure, likely) = self.shared_with(&found.0.tip)?.into_inner();
            let own = self.log.tip_at(likely)?.mark;
            let had_more = marks_in(&fetched.stretches).get(&likely).is_some_and(|end| end.count > own.count);
            return self.switch_to(now, (cursor, mark, time), if had_more { sure } else { likely }, *found);
        }
        self.fetcher.note_other_disk();
        let Some(found) = replayable(&self.log, fetched, self.convert_totals)? else {
            self.holes.add(now.mono, mark);
            return self.rebuild(now, cursor);
        };
        let (sure, likely) = self.shared_with(&found.0.tip)?.into_inner();
        if sure == likely || found.0.tip.last_logged_at() <= Some(likely) {
            return self.switch_to(now, (cursor, mark, time), sure, found);
        }
        // A gap is filled from its end, so any hole in it would take this log time too. It is given up only if a copy has more of it.
        let want = Want::Records { end: found.0.tip.mark, after: likely - 1, to: likely, own_times: None };
        let fetch = self.fetcher.start_within_reach(want);
        self.enter(Standing::Fetching(Rebuild { fetch, mark, time, found: Some(found.into()) }));
        Ok(Rebuilding::Fetching)
    }

    /// Rebases onto the log that was fetched, which has `mark` at `time`.
    fn switch_to(
        &mut self,
        now: Now,
        (cursor, mark, time): (Cursor, Mark, Time),
        shared: Time,
        (base, batches): (Base, Vec<Batch>),
    ) -> io::Result<Rebuilding> {
        let damage = Vec::from_iter(self.damage(now)?.into_iter().filter(|range| range.1 > shared));
        let is_damaged = |time: Time| damage.iter().any(|range| range.0 <= time && time <= range.1);
        // An image of a damaged disk has all the same readings, but it never listed the loss.
        let has_listed = |batch: &Batch| {
            let listed = &self.log.tip().facts.lost;
            let is_news = |it: &Record| matches!(*it, Record::Lost { to, .. } if listed.iter().all(|it| it.1 != to));
            batch.logged_at <= shared || is_damaged(batch.logged_at) || !batch.others.iter().any(is_news)
        };
        // What followed damage is logged again under another boot. Nothing follows an open cut.
        let may_have_logged_again = !damage.is_empty()
            && batches.iter().all(has_listed)
            && (self.log.gaps().iter().any(|gap| gap.to > shared) || self.log.cuts().iter().any(|cut| !cut.is_open));
        // A disk that has logged the last covered record needs no alarm for being another.
        let is_same_disk = match batches.last().map(|batch| batch.logged_at).or(base.tip.last_logged_at()) {
            Some(last) if last > shared => {
                self.earlier_boots.contains(&mark.boot)
                    || is_damaged(last)
                    || (may_have_logged_again && self.has_batch_at(last)?)
            }
            _ => is_damaged(time),
        };
        // Damage can hide whether this disk made the cursor. It did not, if it was logging something else by then.
        let is_same_disk =
            is_same_disk && (damage.is_empty() || !self.has_logged_besides(&batches, base.time.max(shared), time)?);
        let mut end = Base { totals: None, ..base.clone() };
        end.advance(&batches)?;
        let first_lost = self.first_lost_of_its_own(now, shared, (&end.tip, time), is_same_disk)?;
        let records = self.losses_and_resets(now, time, first_lost, !is_same_disk)?;
        self.rebase(Switch { shared, base: Some(base), fetched: batches, sealed: time, records }, cursor)?;
        Ok(Rebuilding::Done)
    }

    /// The last mark of each boot in the covered line that has this tip.
    pub(super) fn boot_ends_of(&self, tip: &Tip) -> Vec<Mark> {
        // A break forgets the boots before it, but the root has kept their ends.
        let forgotten = self.holes.boot_ends.iter().filter(|end| end.count < count_at_break(tip));
        tip.facts.boot_ends.iter().chain([&tip.mark]).chain(forgotten).copied().collect()
    }

    /// The log time up to which this line is the start of the one that has this tip. It is the end of this range, unless that line has
    /// a further batch at that time.
    pub(super) fn shared_with(&self, tip: &Tip) -> io::Result<RangeInclusive<Time>> {
        let (marks, hole_end) = (self.boot_ends_of(tip), count_at_break(tip));
        let own = self.log.last_mark_of(&Vec::from_iter(marks.iter().map(|mark| mark.boot)))?;
        let Some((own, end)) = own.and_then(|own| Some((own, *marks.iter().find(|end| end.boot == own.boot)?))) else {
            return Ok(-1..=-1);
        };
        // A boot begins at a new log time, so a line that has all of one has all of its last log time too. And before a hole nobody
        // could supply more.
        let keeps_last = own.count >= end.count || end.count <= hole_end;
        let likely = self.log.shared_with(&[own.min(end)])?;
        Ok(if keeps_last { likely } else { self.log.shared_with(&marks)? }..=likely)
    }

    pub(super) fn has_batch_at(&self, time: Time) -> io::Result<bool> {
        let mut has_one = false;
        self.log.batches(time - 1, time, &mut |_, _| {
            has_one = true;
            ControlFlow::Break(())
        })?;
        Ok(has_one)
    }

    pub(super) fn rebase(&mut self, switch: Switch, cursor: Cursor) -> io::Result<()> {
        let Switch { shared, base, fetched: mut batches, sealed, mut records } = switch;
        let has_break = records.iter().any(|record| matches!(record, Record::Break { .. }));
        let kept = if has_break {
            None
        } else {
            Some(Rebased::plan(&self.log, shared, base.as_ref(), &batches)?.end.tip.facts)
        };
        let gap = self.log.gaps().into_iter().find(|gap| gap.after <= sealed && sealed <= gap.to);
        if let Some((gap, kept)) = gap.zip(kept.as_ref()) {
            records.extend(self.heard_within(gap, kept)?);
        }
        // An old copy may have said that all after its own end is lost. The new line has that, as far as its own reset.
        let reset_at = |record: &Record| if let Record::Reset { at, .. } = *record { Some(at) } else { None };
        let whole_to = records.iter().find_map(reset_at);
        let unreported = self.unreported_losses(cursor, &kept.unwrap_or_default()).into_iter();
        records.extend(unreported.filter(|record| reset_at(record).is_none_or(|at| Some(at) > whole_to)));
        let promised = self.sealed.max(self.log.last_time().unwrap_or(-1));
        // Its records may be of sensors that only the note in memory has.
        self.save_unsaved_note()?;
        self.start_boot();
        batches.extend(in_batches(sealed + 1, self.boot, &records));
        let switched = self.write(true, |log| log.rebase(shared, base.as_ref(), &batches));
        if switched.as_ref().is_err_and(is_full) {
            self.make_room_for_rebase(shared, cursor);
        }
        switched?;
        tracing::info!(shared, at = sealed, "rebased the log");
        if let Some(Base { time, totals: Some(totals), .. }) = base
            && let Err(error) = self.log.save_totals(time, &totals)
        {
            tracing::warn!(%error, "cannot save the totals that were fetched");
        }
        self.inherited = self.inherited.max(sealed);
        self.follow_new_line(promised);
        self.fetcher.rebased(sealed);
        // A log that was migrated may number its sensors in its own way.
        let Some(note) = self.note.as_ref().filter(|note| note.numbers != self.facts().numbers) else { return Ok(()) };
        let numbering = Numbering::new(&note.config.layout, &self.facts().numbers)?;
        self.save_note(note.config.clone(), numbering.into(), note.restore_id)
    }

    /// Every start draws its first boot at random, so each of these is as unlikely to be another's.
    pub(super) fn start_boot(&mut self) {
        self.earlier_boots = [self.boot, self.earlier_boots[0], self.earlier_boots[1]];
        self.boot = xxh3_64(&self.boot.to_le_bytes()).max(1);
    }

    /// Forgets all that rested on the last line, and offers what is left of it. No new reading is then logged by `promised`.
    pub(super) fn follow_new_line(&mut self, promised: Time) {
        self.snapshots.follow_new_line(&self.log);
        self.looking_back.abandon();
        self.filler.abandon();
        self.payer.abandon();
        self.folding = Default::default();
        (self.dead_end, self.has_logged_heard) = (None, false);
        self.begin_offering(promised);
    }
}

/// Zero if it has had none.
fn count_at_break(tip: &Tip) -> u64 {
    tip.facts.broke.map_or(0, |_| tip.facts.boot_ends.first().unwrap_or(&tip.mark).count)
}

/// At least one. A break logs again all that is pending, which can be more than one batch of the log holds.
fn in_batches(logged_at: Time, boot: u64, records: &[Record]) -> impl Iterator<Item = Batch> {
    let parts = records.chunks(RECORDS_AT_ONCE).chain(records.is_empty().then_some(records));
    parts.map(move |part| Batch { logged_at, boot, readings: Vec::new(), others: part.to_vec() })
}

/// The end of what was fetched, from as far back as it can be replayed. `None` if a hole leaves nowhere to start.
pub(super) fn replayable(
    log: &dyn Log,
    fetched: Fetched,
    convert: ConvertTotals,
) -> io::Result<Option<(Base, Vec<Batch>)>> {
    let Fetched { shared, totals, stretches, holes } = fetched;
    let mut own = Vec::new();
    let base = match (shared, totals) {
        // An image may have been made between two batches of one log time.
        (Some(time), _) if stretches.first().is_some_and(|first| first.batches[0].logged_at <= time) => {
            let time = stretches[0].batches[0].logged_at;
            log.batches(time - 1, time, &mut |_, batch| {
                own.push(batch.clone());
                ControlFlow::Continue(())
            })?;
            Some(log.base_at(time - 1)?)
        }
        (Some(time), _) => Some(log.base_at(time)?),
        (_, Some(totals)) => {
            let base = Base::from_bytes(&totals.bytes).filter(|base| base.tip.mark == totals.mark);
            base.map(|base| Base { totals: base.totals.map(convert), ..base })
        }
        _ => holes.is_empty().then(Base::default),
    };
    // Every record may be signed, and those before the first be left out.
    let start = base.as_ref().map(|base| own.iter().fold(base.tip.mark, Mark::after));
    let found = match base.filter(|_| stretches.first().is_none_or(|first| Some(first.parent) == start)) {
        Some(base) => Some((base, own.into_iter().chain(stretches.into_iter().flat_map(|it| it.batches)).collect())),
        None => from_first_break(stretches),
    };
    // Only a false copy does not add up, and that is as good as none.
    Ok(found.filter(|(base, batches): &(Base, Vec<Batch>)| base.clone().advance(batches).is_ok()))
}

/// Nothing after a break depends on what came before.
fn from_first_break(stretches: Vec<Stretch>) -> Option<(Base, Vec<Batch>)> {
    let mut mark = stretches.first()?.parent;
    let mut batches = stretches.into_iter().flat_map(|stretch| stretch.batches).peekable();
    loop {
        if let Batch { logged_at, others, .. } = batches.peek()?
            && let Some(&Record::Break { newest }) = others.first()
        {
            return Some((Base::of_hole(mark, logged_at - 1, newest), batches.collect()));
        }
        mark = mark.after(&batches.next()?);
    }
}
