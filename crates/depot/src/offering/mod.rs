//! Readings that were acknowledged once, on their way through intake again.
//!
//! They are those of the branches that a rebase or damage has left behind, and the **strays** that hubs hold off the log. Intake drops what the line
//! has, so to offer too much, or twice, is harmless. A reading keeps its log time if that is still free, and so keeps its receipt true.
//!
//! Branches come before anything else is logged or sealed, even after a crash, or their log times would be taken. Strays hold nothing up.

mod fleets;
mod kept;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::io;

use tiertrack_protocol::Now;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::CLOCKS_AGREE;
use tiertrack_query::{Batch, Doubt, Log, Millis, Reading, Record, Stamp, StampFinder, Time, runs_of, sensors_in};

use self::fleets::{StrayFleet, note_fleets, taken_under};
pub use self::kept::KeptReading;
use super::hearing::changed_periods;
use super::stamps::Dater;
use super::standing::Standing;
use super::{Depot, IntakeError, MOST_PENDING, Origin};

/// The most batches and records in one step: some tens of milliseconds of work, so that links are still attended to.
const SLICE: (usize, usize) = (256, 20_000);
/// No cursor can fall inside a log time, so those that have lost theirs are spread over several. Each takes about so many readings,
/// whose own times are about so far apart.
const AT_ONE_TIME: (usize, Millis) = (50_000, 3_600_000);
/// While a fetch runs, or the disk fails.
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// While it waits for the kept messages, which are read a slice after each step.
const KEPT_SLICES_APART: Duration = Duration::from_millis(1);

/// Batches that are waiting their turn.
#[derive(Default)]
pub(super) struct Queue {
    batches: VecDeque<Batch>,
    /// What has been moved to the latest log time.
    moved: Option<Moved>,
    not_before: Mono,
    /// The last were logged under a fleet that these roots cannot account for, so their numbers mean other sensors.
    is_foreign: bool,
    /// The first log time of any that were passed over for that, and the fingerprint of the fleet that could not account for them.
    passed_over: Option<(Time, u64)>,
    /// Where these strays parted from the log, until one of them has proved new to it.
    parted_at: Option<Time>,
    stamps: Box<StampFinder>,
    stray_fleet: StrayFleet,
}

#[derive(Clone, Copy)]
struct Moved {
    to: Time,
    readings: usize,
    /// The own time of the first.
    first: Time,
}

pub(super) struct Offering {
    queue: Queue,
    /// The one that the queue was filled from.
    branch: Option<u64>,
    /// The first log time of each branch that has been looked at.
    starts: BTreeMap<u64, Option<Time>>,
    /// Only the [kept] messages are left.
    has_no_branches: bool,
    /// Receipts have had log times up to this, so no new reading may.
    pub promised: Time,
}

impl Queue {
    pub fn add(&mut self, batches: Vec<Batch>) {
        self.batches.extend(without_resolved(batches));
    }

    /// The log time for readings that cannot have their own, where `free` is the first that can be had.
    fn time_to_move_to(&self, free: Time, readings: &[Reading]) -> Time {
        let is_full = |moved: Moved| {
            moved.readings >= AT_ONE_TIME.0
                || readings.iter().any(|it| it.time.abs_diff(moved.first) > AT_ONE_TIME.1 as u64)
        };
        free + Time::from(self.moved.is_some_and(|moved| moved.to == free && is_full(moved)))
    }
}

impl<L: Log> Depot<L> {
    pub(super) fn begin_offering(&mut self, mut promised: Time) {
        if let Standing::Offering(unfinished) = &self.standing {
            promised = promised.max(unfinished.promised);
        }
        // Should this reach into time that is covered, the log no longer fits the cursor, and is rebased.
        let of_earlier_boot = self.log.tip().last_logged_at().filter(|_| self.log.tip().mark.boot != self.boot);
        let sealed = self.log.last_time().map(|last| last - 1).max(of_earlier_boot);
        (self.sealed, self.unwritten_seal) = (sealed.unwrap_or(-1), None);
        self.enter(Standing::Offering(Offering {
            queue: Queue::default(),
            branch: None,
            starts: BTreeMap::new(),
            has_no_branches: false,
            promised,
        }));
    }

    /// A hole can put years of an old image in doubt, which is more than can be kept pending. The rest waits on the disk for room.
    pub(super) fn offer_any_branches(&mut self, mono: Mono) {
        if (self.log.tip().facts.pending.count() as usize) < MOST_PENDING / 4 {
            self.postponed_branches.clear();
        }
        let has_branch = self.log.branches().iter().any(|id| !self.postponed_branches.contains(id));
        if !self.standing.is_offering() && (has_branch || self.has_unread_kept()) {
            self.end_session(mono);
            self.begin_offering(self.sealed);
        }
    }

    /// Does one slice of work, if there is any. Returns when to call again.
    pub(super) fn offer_if_due(&mut self, now: Now) -> Mono {
        if !self.postponed_branches.is_empty() && self.session.is_some() {
            self.offer_any_branches(now.mono);
        }
        let is_offering = self.standing.is_offering();
        if self.session.is_some() && self.strays.batches.is_empty() {
            self.take_strays();
        }
        if !is_offering && (self.session.is_none() || self.strays.batches.is_empty()) {
            return Mono::NEVER;
        }
        let mut queue = std::mem::take(self.queue());
        if now.mono >= queue.not_before
            && let Err(error) = self.offer_slice(now, &mut queue)
        {
            queue.not_before = now.mono + TRY_AGAIN_AFTER;
            if let IntakeError::Log(error) = error {
                self.note_if_full(&error);
                self.note_failure(&error, "cannot log readings again");
                self.fault = Some(error.to_string());
            }
        }
        let due_at = queue.not_before;
        if is_offering == self.standing.is_offering() {
            *self.queue() = queue;
        }
        due_at
    }

    pub(super) fn queue(&mut self) -> &mut Queue {
        match &mut self.standing {
            Standing::Offering(offering) => &mut offering.queue,
            _ => &mut self.strays,
        }
    }

    fn take_strays(&mut self) {
        if let Some((from, _)) = self.strays.passed_over.take_if(|it| it.1 != self.numbering.fingerprint) {
            self.fetcher.rebased(from - 1);
        }
        let stretches = self.take_stranded();
        self.strays.is_foreign = false;
        self.strays.parted_at = stretches.first().map(|first| first.after.max(0));
        let batches = stretches.into_iter().flat_map(|it| self.strays.stray_fleet.batches_of(it, &self.log)).collect();
        self.strays.add(batches);
    }

    fn offer_slice(&mut self, now: Now, queue: &mut Queue) -> Result<(), IntakeError> {
        let (mut batches, mut records) = (0, 0);
        while batches < SLICE.0 && records < SLICE.1 {
            match queue.batches.pop_front() {
                Some(batch) => {
                    (batches, records) = (batches + 1, records + batch.len());
                    self.offer_batch(now, queue, &batch).inspect_err(|_| queue.batches.push_front(batch.clone()))?;
                }
                None if self.take_next_branch(now, queue)? => {}
                None => break,
            }
        }
        Ok(())
    }

    /// Returns whether there is more to do in this step. Once there are no branches left, the offering is over.
    fn take_next_branch(&mut self, now: Now, queue: &mut Queue) -> io::Result<bool> {
        let has_unread_kept = self.has_unread_kept();
        let Standing::Offering(offering) = &mut self.standing else { return Ok(false) };
        offering.branch.map_or(Ok(()), |done| self.log.mark_offered(done))?;
        offering.branch = None;
        let mut waiting = self.log.branches();
        waiting.retain(|id| !self.postponed_branches.contains(id));
        // One that is offered again may begin after those that were left since. If it went first, they would lose their log times and fleets.
        for &id in waiting.iter().filter(|_| waiting.len() > 1) {
            if let Entry::Vacant(start) = offering.starts.entry(id) {
                let batches = self.log.branch(id)?;
                start.insert(batches.first().map(|batch| batch.logged_at));
                if batches.len() >= SLICE.0 || batches.iter().map(Batch::len).sum::<usize>() >= SLICE.1 {
                    return Ok(false);
                }
            }
        }
        if let Some(next) = waiting.into_iter().min_by_key(|id| offering.starts.get(id).copied()) {
            let (mut batches, facts) = (self.log.branch(next)?, self.log.facts_before(next)?);
            note_fleets(&mut batches, facts.last_heard().map(|it| it.fleet));
            let in_doubt_to = self.log.gaps().iter().map(|gap| gap.newest).max();
            let is_crowded = self.log.tip().facts.pending.count() as usize >= MOST_PENDING / 2;
            if is_crowded && batches.iter().flat_map(Batch::counted).all(|reading| Some(reading.time) <= in_doubt_to) {
                self.postponed_branches.insert(next);
                return Ok(false);
            }
            offering.branch = Some(next);
            queue.add(self.heard_only_in(&facts));
            queue.add(batches);
            self.log.defer_syncs();
            return Ok(true);
        }
        offering.has_no_branches = true;
        if has_unread_kept {
            queue.not_before = now.mono + KEPT_SLICES_APART;
            return Ok(false);
        }
        // After damage, a branch vouches for each log time that it gives back. So no new reading may share one.
        let promised = offering.promised.max(self.log.tip().last_logged_at().unwrap_or(-1));
        // A restart began the clock where the line ended, and the branches may have been far ahead of that.
        if promised > self.clock.at(now) + CLOCKS_AGREE {
            self.clock.reach(now, promised);
        }
        self.numbering = self.with_periods(self.numbering.clone());
        self.enter(Standing::Unchecked);
        self.seal_without_write(promised);
        Ok(false)
    }

    fn offer_batch(&mut self, now: Now, queue: &mut Queue, batch: &Batch) -> Result<(), IntakeError> {
        for record in &batch.others {
            if let (Record::Heard(heard), Some(config)) = (record, self.config()) {
                queue.is_foreign = !config.layout.accounts_for(heard.lineage);
            }
        }
        // A note names its sensor, so it means the same under any fleet.
        self.note_mail.offer(batch);
        if queue.is_foreign {
            queue.passed_over.get_or_insert((batch.logged_at, self.numbering.fingerprint));
            return Ok(());
        }
        let pending = |origin: Origin| {
            batch.others.iter().filter_map(move |record| match *record {
                Record::Pending { reading, doubt } if Origin::of_pending(doubt) == origin => Some(reading),
                _ => None,
            })
        };
        let apart = [Origin::Ahead, Origin::Suspect(Doubt::Key), Origin::Suspect(Doubt::Twin)];
        let doubted = [Origin::Offered].into_iter().chain(apart).flat_map(pending);
        let (checked, others): (Vec<_>, Vec<_>) = batch.counted().partition(|&it| self.was_checked(it));
        let readings = Vec::from_iter(checked.iter().copied().chain(others).chain(doubted));
        let is_stray = !self.standing.is_offering();
        // Another disk's clock must not carry this log into the future.
        let own_time = if is_stray { batch.logged_at.min(self.clock.at(now)) } else { batch.logged_at };
        self.save_unsaved_note()?;
        self.log_again(own_time, batch)?;
        let stamps = self.stamps_in(batch);
        self.log_stamps_again(now, own_time, &stamps)?;
        queue.stamps.take(batch.logged_at, stamps);
        let Some(first) = readings.first() else { return Ok(()) };

        let known = self.heard_by(own_time).map_or(0, |heard| heard.sensors);
        if readings.iter().any(|reading| u32::from(reading.sensor) >= known) {
            self.log_heard(own_time)?;
        }
        let free = self.first_free_time();
        let logged_at = if own_time >= free { own_time } else { queue.time_to_move_to(free, &readings) };
        // A log time in a cut is listed as lost unless it has readings again, so only its own may take it.
        let cuts = self.known_cuts.iter().filter(|_| logged_at != own_time);
        let logged_at = cuts.fold(logged_at, |at, cut| if cut.after < at { at.max(cut.to + 1) } else { at });
        // Nothing that counts may be in a range that is listed as lost. Just after a start, one runs ahead of the clock to the end of the lease.
        let promised = if let Standing::Offering(offering) = &self.standing { offering.promised } else { -1 };
        let present = self.clock.at(now).max(own_time).max(free).max(promised);
        let lost = self.log.tip().facts.lost.iter().filter(|it| it.1 <= present);
        let logged_at = lost.fold(logged_at, |at, it| if it.0 <= at { at.max(it.1 + 1) } else { at });
        let before = self.log.tip().mark.count;
        let apart = apart.map(|origin| (origin, Vec::from_iter(pending(origin))));
        let credible = &readings[checked.len()..readings.len() - apart.iter().map(|it| it.1.len()).sum::<usize>()];
        let parts = [(Origin::Checked, &checked[..]), (Origin::Offered, credible)];
        for (origin, some) in parts.into_iter().chain(apart.iter().map(|it| (it.0, &it.1[..]))) {
            self.offer_stamped(now, origin, (Some(logged_at), taken_under(batch)), some, &mut |it| {
                queue.stamps.of(it)
            })?;
        }
        let added = (self.log.tip().mark.count - before) as usize;
        let facts = &self.log.tip().facts;
        // A disk that fits the cursor, and yet never had what its depot went on to report, is an old image.
        let was_never_here = added > 0
            && !self.earlier_boots.contains(&batch.boot)
            && !facts.lost.iter().any(|it| (it.0..=it.1).contains(&batch.logged_at));
        if let Some(at) = queue.parted_at.take_if(|_| was_never_here).filter(|&at| facts.reset_at < Some(at)) {
            let others = vec![Record::Reset { at: at.min(logged_at - 1), noticed_at: self.clock.at(now) }];
            self.log.append_batch(Batch { logged_at, boot: self.boot, readings: Vec::new(), others })?;
        }
        // Neither a log time that another process gave, nor one that stands in for the batch's own, shows how old it is.
        let is_of_this_start = batch.boot == self.boot || self.earlier_boots.contains(&batch.boot);
        if added > 0 && if logged_at == batch.logged_at { !is_of_this_start } else { !is_stray } {
            self.inherited = self.inherited.max(logged_at);
        }
        if added > 0 && logged_at != own_time {
            let new = Moved { to: logged_at, readings: 0, first: first.time };
            queue.moved.insert(queue.moved.filter(|moved| moved.to == logged_at).unwrap_or(new)).readings += added;
        }
        Ok(())
    }

    /// Logs those that are news, and have no reading to go with: a key's alone, and those of duplicates.
    fn log_stamps_again(&mut self, now: Now, time: Time, stamps: &[Stamp]) -> Result<(), IntakeError> {
        if stamps.is_empty() {
            return Ok(());
        }
        self.follow_pending()?;
        self.search_for_stamped(now, stamps.iter().copied())?;
        let news = Dater::new(self, now).news_among(stamps)?;
        if !news.is_empty() {
            let (logged_at, others) = (time.max(self.first_free_time()), news.into_iter().map(Record::Stamp).collect());
            self.log.append_batch(Batch { logged_at, boot: self.boot, readings: Vec::new(), others })?;
        }
        Ok(())
    }

    fn first_free_time(&self) -> Time {
        (self.sealed + 1).max(self.log.last_time().unwrap_or(0))
    }

    /// Logs those of a batch's other records that are news to the line, at `time` or as soon after it as is free.
    fn log_again(&mut self, time: Time, batch: &Batch) -> io::Result<()> {
        let (facts, layout, free) = (&self.log.tip().facts, &self.numbering.layout, self.first_free_time());
        let last = facts.last_heard().map(|heard| (heard.fleet, heard.version));
        let is_news = |record: &Record| {
            let heard = match record {
                Record::Heard(heard) => Some(*heard),
                // After a break, only this says from which roots the rest was heard.
                Record::Inherited(inherited) if last.is_none() => inherited.last_heard(),
                _ => None,
            };
            heard
                .is_some_and(|it| Some((it.fleet, it.version)) > last && it.version <= layout.version.max(layout.fleet))
        };
        let hears_news = self.standing.is_offering() && batch.others.iter().any(is_news);
        let renewed = |record: &Record| {
            Ok(match record {
                Record::Heard(_) | Record::FormerWaits(_) => hears_news.then(|| record.clone()),
                // A second would undo what the line has heard from these roots.
                &Record::NewRoots { id, shared } => {
                    // It says what those roots share with its own line's, and this line may have had others since.
                    let shared = if last.is_some() { layout.shared_with(facts.roots) } else { shared };
                    (hears_news && (id != facts.roots || last.is_none())).then_some(Record::NewRoots { id, shared })
                }
                Record::Inherited(_) => (hears_news && last.is_none() && facts.broke.is_none()).then(|| record.clone()),
                // Each is a change from what its own line had.
                Record::Periods(runs) if hears_news => {
                    let owed = sensors_in(&changed_periods(facts, layout));
                    Some(Record::Periods(runs_of(owed.intersection(&sensors_in(runs)).copied())))
                }
                Record::Rejected { .. } => (batch.logged_at >= free).then(|| record.clone()),
                &Record::Reset { at, .. } => (facts.reset_at < Some(at) && at < time).then(|| record.clone()),
                // A cut may leave it on a branch whose turn comes after that of the readings which followed it.
                &Record::Lost { from, to }
                    if self.standing.is_offering() && to < free && !self.known_cuts.is_empty() =>
                {
                    (facts.lost.iter().all(|it| it.1 != to) && self.has_no_readings(from, to)?).then(|| record.clone())
                }
                &Record::Lost { from, to } if self.standing.is_offering() => (to >= free
                    && facts.lost.iter().all(|it| it.1 != to))
                .then_some(Record::Lost { from: from.max(free), to }),
                _ => None,
            })
        };
        let others = batch.others.iter().map(renewed).filter_map(Result::transpose).collect::<io::Result<Vec<_>>>()?;
        if others.is_empty() {
            return Ok(());
        }
        // No log time is shared by batches of two versions.
        let after_last = self.log.tip().last_logged_at().map_or(0, |last| last + Time::from(hears_news));
        let batch = Batch { logged_at: time.max(free).max(after_last), boot: self.boot, readings: Vec::new(), others };
        self.log.append_batch(batch)?;
        self.has_logged_heard = false;
        Ok(())
    }
}

/// Leaves out the pending readings whose wait these batches also end. Each has been logged again among them, or discarded.
pub(super) fn without_resolved(mut batches: Vec<Batch>) -> Vec<Batch> {
    let mut resolved = BTreeMap::<_, Vec<_>>::new();
    for record in batches.iter().flat_map(|batch| &batch.others) {
        if let Record::Resolved(it) = record {
            resolved.entry((it.kept_at, it.sensor)).or_default().push(*it);
        }
    }
    for Batch { logged_at, others, .. } in batches.iter_mut().filter(|_| !resolved.is_empty()) {
        others.retain(|record| {
            !matches!(*record, Record::Pending { reading, .. }
                if resolved.get(&(*logged_at, reading.sensor)).into_iter().flatten().any(|it| it.covers(*logged_at, reading)))
        });
    }
    batches
}
