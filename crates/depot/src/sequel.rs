//! The log that carries on from a restored cursor: its **sequel**.
//!
//! After a restore, hubs and the archive hold what had counted since the backup. As strays, those readings would get new log times, and so
//! be under no rule that has ended since. So a depot first asks where the logs under its name end, and takes the newest if
//! its own lacks that. What joins its line becomes its line. The rest is offered to intake before any log time is sealed.
//!
//! Only marks say what carries on from the cursor. Whatever is not taken here comes back as a stray, so no total rests on this.

use std::io;

use tiertrack_protocol::{Cursor, Now};
use tiertrack_query::{Base, Batch, Log, Record, Time};
use tiertrack_records::fetch::End;

use super::Depot;
use super::fetch::{FetchId, Fetched, Want};
use super::rebase::{Switch, replayable};
use super::standing::Standing;

/// Each takes a fetch while the depot is stale, and any hub can invent them.
const MOST_ENDS_TRIED: usize = 4;
/// A log is fetched in several parts if it has holes, or is too long to hold in memory.
const MOST_PARTS: usize = 16;

pub(super) struct Search {
    /// The roots' restore id, and the time of their cursor.
    of: (u64, Time),
    /// It waits for hubs that are out of reach. Only a process that was itself reporting knows that its disk is no old image.
    insists: bool,
    fetch: Option<FetchId>,
    /// Those that are still to be tried, the next last. `None` until hubs have named them.
    ends: Option<Vec<Candidate>>,
    tried: usize,
    parts: usize,
    /// The count of the last end that this log has been found to have, or has taken. Only a log that goes on from it is still wanted.
    reached: Option<u64>,
    /// This log is the same as a hub's copy up to here.
    pub copied_to: Time,
}

#[derive(Clone, Copy)]
struct Candidate {
    end: End,
    /// It ends only an earlier part of the next one's log.
    is_part: bool,
    has_tried_earlier_part: bool,
}

impl Search {
    fn reach(&mut self, time: Time, candidate: Candidate) {
        self.copied_to = self.copied_to.max(time);
        if !candidate.is_part {
            // An end's time is only a bound, so one that seems older may still go on from this one.
            let count = *self.reached.insert(candidate.end.mark.count);
            self.ends.iter_mut().for_each(|ends| ends.retain(|it| it.end.mark.count > count));
        }
    }
}

impl<L: Log> Depot<L> {
    /// Takes the next step, for a cursor that is in this log. Returns `false` once the log has all of its sequel that can be had.
    pub(super) fn awaits_sequel(&mut self, now: Now, cursor: Cursor) -> io::Result<bool> {
        if !cursor.is_restored {
            return Ok(false);
        }
        let insists = !matches!(self.standing, Standing::Fits);
        if self.sequel.is_none() && self.log.last_time().is_none() {
            self.fetcher.note_other_disk();
        }
        // After a failure it is begun again.
        let mut search = self.sequel.take().unwrap_or_else(|| Search {
            insists,
            of: (self.restore_id(), cursor.time),
            fetch: Some(self.fetcher.seek_ends(cursor.time, insists)),
            ends: None,
            tried: 0,
            parts: 0,
            reached: None,
            copied_to: -1,
        });
        let awaits = self.search(now, cursor, &mut search)?;
        self.sequel = Some(search);
        Ok(awaits)
    }

    /// Forgets any search but that from this cursor. One that is over also serves the steps that this log has reported since.
    pub(super) fn forget_other_sequel(&mut self, cursor: Option<Cursor>) {
        let (id, time) = (self.restore_id(), cursor.filter(|it| it.is_restored).map(|it| it.time));
        let fits = matches!(self.standing, Standing::Fits);
        let serves = |it: &Search| {
            it.of.0 == id && (Some(it.of.1) == time || Some(it.of.1) < time && fits && it.fetch.is_none())
        };
        if let Some(fetch) = self.sequel.take_if(|search| !serves(search)).and_then(|search| search.fetch) {
            self.fetcher.cancel(fetch);
        }
    }

    fn search(&mut self, now: Now, cursor: Cursor, search: &mut Search) -> io::Result<bool> {
        if search.ends.is_none() {
            let Some(mut ends) = self.fetcher.take_ends(now.mono, &self.parents) else {
                return Ok(true);
            };
            ends.retain(|end| end.time > cursor.time);
            let candidates = ends.iter().map(|&end| Candidate { end, is_part: false, has_tried_earlier_part: false });
            (search.fetch, search.ends) = (None, Some(candidates.collect()));
        }
        while let Some(ends) = &mut search.ends
            && search.tried < MOST_ENDS_TRIED
            && let Some(candidate @ Candidate { end, .. }) = ends.last().copied()
        {
            if search.fetch.is_none() && self.log_holds(end) {
                ends.pop();
                search.reach(end.time, candidate);
                continue;
            }
            let want = Want::Sequel { end: end.mark, time: end.time, after: cursor.time };
            let fetch = *search.fetch.get_or_insert_with(|| self.fetcher.start_within_reach(want));
            if search.insists {
                self.fetcher.insist(fetch);
            }
            let Some(fetched) = self.fetcher.take(fetch) else { return Ok(true) };
            search.fetch = None;
            ends.pop();
            let leaves_at = fetched.shared.and(fetched.stretches.first()).map(|first| first.parent.count);
            if leaves_at < search.reached {
                search.tried += 1;
                continue;
            }
            let before_hole = |earlier: Option<End>| earlier.or(fetched.stretches.first().map(End::before));
            if let Some(earlier) = fetched.holes.last().and_then(|hole| before_hole(hole.earlier))
                && earlier.time > cursor.time
                && !candidate.has_tried_earlier_part
                && search.parts < MOST_PARTS
            {
                search.parts += 1;
                ends.push(Candidate { has_tried_earlier_part: true, ..candidate });
                ends.push(Candidate { end: earlier, is_part: true, has_tried_earlier_part: false });
                continue;
            }
            search.tried += usize::from(!candidate.is_part);
            if let Some(time) = self.take_sequel(now, cursor, fetched)? {
                search.reach(time, candidate);
            }
            if self.standing.is_offering() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Its checkpoint knows the earlier boots, though their records be trimmed.
    fn log_holds(&self, End { mark, time }: End) -> bool {
        self.log.tip().facts.boot_ends.iter().any(|it| it.boot == mark.boot && it.count >= mark.count)
            || self.log.holds(mark, time).unwrap_or(false)
    }

    fn is_foreign(&self, batch: &Batch) -> bool {
        let is_known = |lineage| self.config().is_some_and(|config| config.layout.accounts_for(lineage));
        batch.others.iter().any(|record| matches!(record, Record::Heard(heard) if !is_known(heard.lineage)))
    }

    /// Rebases, if any of it is of use. Returns the last log time of what has joined the line.
    fn take_sequel(&mut self, now: Now, cursor: Cursor, fetched: Fetched) -> io::Result<Option<Time>> {
        let (base, mut batches) = self.place_in_line(cursor, fetched)?;
        // Another disk's clock must not carry this log into the future.
        let times = cursor.time + 1..self.clock.at(now);
        batches.truncate(before_first(&batches, |batch| !times.contains(&batch.logged_at) || self.is_foreign(batch)));
        let Some((first, last)) = batches.first().zip(batches.last()) else { return Ok(None) };
        let is_same_disk = self.earlier_boots.contains(&last.boot)
            || self
                .damage(now)?
                .iter()
                .chain(&self.log.tip().facts.lost)
                .any(|it| (it.0..=it.1).contains(&last.logged_at))
            || self.has_batch_at(last.logged_at)?;
        let gap = self.log.gaps().into_iter().find(|gap| gap.to > cursor.time);
        let parts_at = gap.map_or(Time::MAX, |gap| gap.after).min(first.logged_at - 1);

        // Restored roots know of no later break.
        let breaks = |batch: &Batch| batch.others.iter().any(|record| matches!(record, Record::Break { .. }));
        let rest = batches.split_off(before_first(&batches, |batch| base.is_none() || breaks(batch)));
        let joined_to = batches.last().map(|batch| batch.logged_at);
        let mut switch = match base.zip(joined_to) {
            Some((base, to)) => Switch { shared: base.time, base: Some(base), fetched: batches, ..Switch::at(to) },
            None => Switch::at(parts_at.max(cursor.time + Time::from(cursor.is_at_break()))),
        };
        switch.records = self.losses_after(now, switch.sealed)?;
        let next = switch.sealed + 1;
        let lists_next = matches!(switch.records.first(), Some(&Record::Lost { from, .. }) if from == next);
        if !is_same_disk && !lists_next && self.passes_over_a_loss(now, cursor, &switch)? {
            switch.records.insert(0, Record::Lost { from: next, to: next });
        }
        // A disk that has nothing of its own in the line may take it in several steps, each of which moves its reset on.
        let is_all_fetched = switch.shared < 0 || self.log.tip().facts.reset_at == Some(switch.shared);
        let at = if is_all_fetched { switch.sealed } else { switch.shared };
        switch.records.extend((!is_same_disk).then_some(Record::Reset { at, noticed_at: times.end }));
        self.rebase(switch, Cursor { time: joined_to.unwrap_or(cursor.time), ..cursor })?;
        self.queue().add(rest);
        Ok(joined_to)
    }

    /// Whether another disk's log takes the times at which damage to this one has lost readings, listed already or not.
    fn passes_over_a_loss(&self, now: Now, cursor: Cursor, switch: &Switch) -> io::Result<bool> {
        let Some(mut end) = switch.base.clone().filter(|_| self.log.damaged_files() > 0) else { return Ok(false) };
        end.advance(&switch.fetched)?;
        let mut passed = self.log.tip().facts.lost.iter().filter(|it| cursor.time < it.1 && it.1 <= switch.sealed);
        Ok(passed.any(|it| !end.tip.facts.lost.contains(it))
            || self.first_lost_of_its_own(now, switch.shared, (&end.tip, switch.sealed), false)?.is_some())
    }

    /// The batches, and the place in this line that they follow, if that is not before the cursor.
    fn place_in_line(&self, cursor: Cursor, mut fetched: Fetched) -> io::Result<(Option<Base>, Vec<Batch>)> {
        if fetched.stretches.first().is_some_and(|first| first.parent == cursor.mark()) && !cursor.is_at_break() {
            fetched.shared = cursor.covered_to();
        } else if fetched.shared <= Some(cursor.time) {
            return Ok((None, fetched.stretches.into_iter().flat_map(|stretch| stretch.batches).collect()));
        }
        Ok(replayable(&self.log, fetched, self.convert_totals)?
            .map_or((None, Vec::new()), |(base, batches)| (Some(base), batches)))
    }
}

/// How many come before the log time of the first that `stops`.
fn before_first(batches: &[Batch], stops: impl Fn(&Batch) -> bool) -> usize {
    let by_time = batches.chunk_by(|one, next| one.logged_at == next.logged_at);
    by_time.take_while(|batches| !batches.iter().any(&stops)).map(<[Batch]>::len).sum()
}
