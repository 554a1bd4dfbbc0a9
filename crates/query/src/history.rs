//! What the evaluator and the depot need from a log of readings.

mod line;
mod own_time;

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::line::{Base, Cut, Filling, Rebased};
pub use self::own_time::{Found, Side, Sought};
use crate::{Batch, Facts, Numbered, Record, SensorNo, Time};

/// The largest magnitude of a reading, in thousandths.
pub const MAX_VALUE: i64 = 1_000_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub sensor: SensorNo,
    pub time: Time,
    /// Thousandths.
    pub value: i64,
}

/// One sensor's reading, and when it was logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logged {
    pub logged_at: Time,
    pub time: Time,
    pub value: i64,
}

/// A reading as it comes back out of the log, with the same sensor's reading before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replayed {
    pub reading: Reading,
    pub previous: Option<Logged>,
}

/// Where counting last started afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Break {
    pub logged_at: Time,
    /// No reading that was logged before it is later than this.
    pub newest: Time,
}

/// Tells one log's prefix from another's. A boot appends to only one log, so two prefixes of equal length that end in
/// the same boot are the same prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// Records ever logged, trimmed ones included.
    pub count: u64,
    /// The random id of the boot that logged the last of them, or zero if there are none.
    pub boot: u64,
}

/// What a log's prefix amounts to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub mark: Mark,
    /// Each sensor's last reading, by sensor number. Sensors past the end have none.
    pub last: Vec<Option<Logged>>,
    /// A file has these after its other fields, and only if there are any.
    #[serde(skip)]
    pub facts: Arc<Facts>,
}

impl Tip {
    /// How many of its records since the last break are readings in order.
    pub fn readings(&self) -> u64 {
        self.mark.count.saturating_sub(self.facts.count)
    }

    /// The log time of its last record.
    pub fn last_logged_at(&self) -> Option<Time> {
        self.last.iter().flatten().map(|last| last.logged_at).max().max(self.facts.last_at)
    }

    /// The log time of the last reading that counts, in order or late, or that may still be pending.
    pub fn last_reading_logged_at(&self) -> Option<Time> {
        let in_order = self.last.iter().flatten().map(|last| last.logged_at);
        in_order.chain(self.facts.late.values().copied()).chain(self.facts.pending.until()).max()
    }

    /// No reading so far is later than this.
    pub fn newest(&self) -> Option<Time> {
        self.last.iter().flatten().map(|last| last.time).max().max(self.facts.broke.map(|it| it.newest))
    }

    pub fn last_of(&self, sensor: SensorNo) -> Option<Logged> {
        *self.last.get(usize::from(sensor))?
    }

    /// Takes in a batch, showing each reading in order to `each`. Returns whether each was its sensor's newest, as it must be.
    #[must_use]
    pub fn apply(&mut self, batch: &Batch, mut each: impl FnMut(Replayed)) -> bool {
        for &reading in &batch.readings {
            let Reading { sensor, time, value } = reading;
            let sensor = usize::from(sensor);
            if self.last.len() <= sensor {
                self.last.resize(sensor + 1, None);
            }
            let previous = self.last[sensor].replace(Logged { logged_at: batch.logged_at, time, value });
            if previous.is_some_and(|previous| previous.time >= time) {
                return false;
            }
            each(Replayed { reading, previous });
        }
        for (place, record) in (batch.readings.len() as u64..).zip(&batch.others) {
            // Disks with and without the log before a break must agree from there on.
            if let Record::Break { .. } = record {
                self.last.clear();
                self.facts = Arc::new(Facts { count: self.mark.count.saturating_add(place), ..Facts::default() });
            }
            Arc::make_mut(&mut self.facts).apply(batch.logged_at, record);
        }
        let next = self.mark.after(batch);
        // The checkpoints of earlier releases have no facts, and their segments must still add up.
        if next.boot != self.mark.boot && self.mark.count > 0 && self.facts.count > 0 {
            Arc::make_mut(&mut self.facts).end_boot(self.mark);
        }
        self.mark = next;
        true
    }
}

/// Where counting started afresh after a lost disk: a reading counts only if it is past both times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    pub logged_at: Time,
    pub time: Time,
}

impl Floor {
    /// The floor of a depot that never lost its disk. Log times and reading times are never negative.
    pub const NONE: Floor = Floor { logged_at: -1, time: -1 };

    pub fn admits(self, logged_at: Time, time: Time) -> bool {
        logged_at > self.logged_at && time > self.time
    }
}

/// A stretch of a log that was trimmed, damaged or never fetched. Its batches are those with `after < logged_at <= to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    pub after: Time,
    pub to: Time,
    /// No reading in it had a later time than this.
    pub newest: Time,
    /// The mark of its last record.
    #[serde(skip)]
    pub end: Mark,
}

impl Gap {
    /// The one that ends at `tip`.
    pub fn up_to(after: Time, tip: &Tip) -> Gap {
        let to = tip.last_logged_at().unwrap_or(-1);
        Gap { after: after.min(to - 1), to, newest: tip.newest().unwrap_or(-1), end: tip.mark }
    }

    pub fn holds(self, logged_at: Time) -> bool {
        self.after < logged_at && logged_at <= self.to
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the readings around log time {0} are not on this disk")]
struct Gone(Time);

/// The error for work that needs what a [`Gap`] held. Trying again cannot help until that is filled.
pub fn gone(logged_at: Time) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, Gone(logged_at))
}

/// For a loop whose end rests on each turn's moving on. One that has not would hang its node, and this names it instead.
#[track_caller]
pub fn ensure_progress(has_moved: bool) -> io::Result<()> {
    let place = std::panic::Location::caller();
    if has_moved {
        Ok(())
    } else {
        Err(io::Error::other(format!("the loop at {place} makes no progress, which is a bug")))
    }
}

pub fn is_gone(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<Gone>())
}

/// The gap that a [`gone`] error is about, or else the last before it.
pub fn gap_in(error: &io::Error, log: &dyn Log) -> Option<Gap> {
    let &Gone(time) = error.get_ref()?.downcast_ref()?;
    log.gaps().into_iter().rfind(|gap| gap.after < time)
}

/// Called with each batch's log time, its readings in order, and its other records.
pub type RecordVisitor<'a> = dyn FnMut(Time, &[Replayed], &[Record]) -> ControlFlow<()> + 'a;

/// Called with each batch and its log time.
pub type Visitor<'a> = dyn FnMut(Time, &[Replayed]) -> ControlFlow<()> + 'a;

/// Called with each batch and the mark before it.
pub type BatchVisitor<'a> = dyn FnMut(Mark, &Batch) -> ControlFlow<()> + 'a;

/// A depot's log: one **line** of records, which may have gaps, and the **branches** that it has left behind.
///
/// Every write is durable when it returns, and a write that fails leaves no trace in what is read.
pub trait Log {
    /// Appends one atomic batch. `logged_at` never falls, and each sensor's times rise.
    /// A batch with no records is a seal: it only moves [`Log::last_time`].
    fn append_batch(&mut self, batch: Batch) -> io::Result<()>;

    /// The same, for one that has only readings.
    fn append(&mut self, logged_at: Time, boot: u64, readings: &[Reading]) -> io::Result<()> {
        self.append_batch(Batch::of_readings(logged_at, boot, readings.to_vec()))
    }

    /// The log time of the last batch or seal. `None` for a log that was never written to.
    fn last_time(&self) -> Option<Time>;

    /// The tip of the whole log.
    fn tip(&self) -> &Tip;

    /// The tip over the batches logged at or before `time`. Cheap for recent times. It is [`gone`] inside a gap.
    fn tip_at(&self, time: Time) -> io::Result<Tip>;

    /// Visits, in order, the readings of each kept batch with `after < logged_at <= to` that has any. Cheap for recent times.
    fn replay(&self, after: Time, to: Time, visit: &mut Visitor) -> io::Result<()> {
        self.replay_all(after, to, &mut |logged_at, readings, _| {
            if readings.is_empty() { ControlFlow::Continue(()) } else { visit(logged_at, readings) }
        })
    }

    /// The same for every kept batch, with its other records.
    fn replay_all(&self, after: Time, to: Time, visit: &mut RecordVisitor) -> io::Result<()>;

    /// The same for the batches as they were written, with all their records.
    fn batches(&self, after: Time, to: Time, visit: &mut BatchVisitor) -> io::Result<()>;

    /// A log time, as late as can be cheaply found, such that no kept reading logged by then has a time of
    /// `reading_time` or later.
    fn before(&self, reading_time: Time) -> Time;

    /// The nearest among the kept readings, late ones included. It is cheap when called for one neighbour after another.
    fn nearest_kept(&self, sought: Sought) -> io::Result<Option<Logged>>;

    /// A sensor's last reading in the checkpoint that ends one of the gaps.
    fn last_before_end_of(&self, gap: Gap, sensor: SensorNo) -> io::Result<Option<Logged>>;

    /// Looks for a reading by its own time, anywhere on the line. Like the next two, it needs all the numbers of a [stay](crate::Relabels).
    fn find(&self, stay: &[SensorNo], time: Time) -> io::Result<Found> {
        own_time::find(self, stay, time)
    }

    /// A stay's newest reading that is older than `time`, of those logged by `logged_by` and since the last break by then. It is
    /// [`gone`] if a gap may hold a nearer one.
    fn reading_before(&self, stay: &[SensorNo], time: Time, logged_by: Time) -> io::Result<Option<Numbered>> {
        own_time::neighbour(self, stay, time, Side::Before, logged_by)
    }

    /// Likewise its oldest that is newer.
    fn reading_after(&self, stay: &[SensorNo], time: Time, logged_by: Time) -> io::Result<Option<Numbered>> {
        own_time::neighbour(self, stay, time, Side::After, logged_by)
    }

    /// It has no totals.
    fn base_at(&self, time: Time) -> io::Result<Base> {
        Ok(Base { time, tip: self.tip_at(time)?, totals: None })
    }

    /// Whether the record with this mark and log time is known to be on the line.
    fn holds(&self, mark: Mark, logged_at: Time) -> io::Result<bool> {
        line::holds(self, mark, logged_at)
    }

    /// The log time up to which this line is known to be the start of one that has all these marks, or -1.
    fn shared_with(&self, marks: &[Mark]) -> io::Result<Time> {
        line::shared_with(self, marks)
    }

    /// The last mark of any of these boots that the line is known to have.
    fn last_mark_of(&self, boots: &[u64]) -> io::Result<Option<Mark>>;

    /// In one atomic switch, leaves behind what was logged after `shared`, jumps over a gap to `base`, and appends `batches`. With no
    /// base, the log time goes back to `shared`. [`Rebased::plan`] says what is refused.
    fn rebase(&mut self, shared: Time, base: Option<&Base>, batches: &[Batch]) -> io::Result<()>;

    /// Shrinks or closes each gap whose end is reached by `batches`, which follow `base`. Returns whether there was one.
    fn fill(&mut self, base: &Base, batches: &[Batch]) -> io::Result<bool>;

    /// The branches that have yet to be offered, in the order in which they were logged and left. Each fits in memory.
    fn branches(&self) -> Vec<u64>;

    /// As much of a branch as can be read, without seals.
    fn branch(&self, id: u64) -> io::Result<Vec<Batch>>;

    /// Those of the line that a branch was on, where the branch begins. Damage may have taken the records that gave them.
    fn facts_before(&self, branch: u64) -> io::Result<Arc<Facts>>;

    /// Until the next [`Log::mark_offered`], a crash may take back the last appends. So none of them may be acknowledged or reported.
    fn defer_syncs(&mut self) {}

    /// It stays on the disk, and is offered again if a rebase leaves behind a gap, in which its readings may have been.
    fn mark_offered(&mut self, id: u64) -> io::Result<()>;

    /// The log times after `after` at which branches that have been offered have batches.
    fn offered_times(&self, _after: Time) -> io::Result<Vec<Time>> {
        Ok(Vec::new())
    }

    /// In order. They stand until they are forgotten.
    fn cuts(&self) -> Vec<Cut>;

    fn forget_cuts(&mut self) -> io::Result<()>;

    /// Lets the log forget batches logged before `time`. Tips at `time` and later are unaffected.
    fn trim(&mut self, time: Time) -> io::Result<()>;

    /// Does what appending a seal does, in a way that is slower but works on a full disk. The log must not be empty.
    fn seal_without_room(&mut self, _time: Time) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }

    /// Whether its disk will soon be full.
    fn is_short_of_room(&self) -> bool {
        false
    }

    /// Atomically replaces a small blob that is kept beside the readings.
    fn save_note(&mut self, note: &[u8]) -> io::Result<()>;

    fn note(&self) -> Option<&[u8]>;

    /// Comes before a report that overtakes its records. Makes durable any second copy of what has been logged, so that damage to one file changes no answer
    /// even after a power cut.
    fn harden(&mut self) {}

    /// Lets the next note, remnant or seal use the room that is kept back for a full disk. Returns whether there was any.
    fn release_reserve(&mut self) -> bool {
        false
    }

    /// In order, and apart. What was trimmed is the first, and is after -1.
    fn gaps(&self) -> Vec<Gap>;

    /// If `error` came from this log and reports damage, repairs that or turns it into a gap. Returns whether it did.
    fn recover(&mut self, _error: &io::Error) -> io::Result<bool> {
        Ok(false)
    }

    /// How many damaged files have been set aside, and are still there.
    fn damaged_files(&self) -> u16 {
        0
    }

    /// Atomically replaces a second blob, which sums up the log to a `time` that is sealed. A log need not keep it.
    fn save_totals(&mut self, _time: Time, _totals: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn totals(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(None)
    }
}

impl Batch {
    /// Its readings that count: those in order, and then the late ones.
    pub fn counted(&self) -> impl Iterator<Item = Reading> {
        let late = self
            .others
            .iter()
            .filter_map(|it| if let Record::Late { reading, .. } = it { Some(reading) } else { None });
        self.readings.iter().chain(late).copied()
    }
}

/// A batch that is kept in memory, with what it takes to undo it.
#[derive(Clone, Debug)]
pub struct KeptBatch {
    pub logged_at: Time,
    pub boot: u64,
    pub readings: Arc<[Replayed]>,
    pub others: Vec<Record>,
    /// Of the log before it.
    pub before: (Mark, Arc<Facts>),
    /// Each sensor's last reading before it, if it has a break.
    broken: Option<Vec<Option<Logged>>>,
}

impl KeptBatch {
    /// Takes `batch` into `tip`. `None` if some reading is not its sensor's newest, and the tip is then of no use.
    pub fn apply(batch: &Batch, tip: &mut Tip) -> Option<KeptBatch> {
        let (before, mut readings) = ((tip.mark, tip.facts.clone()), Vec::with_capacity(batch.readings.len()));
        let (logged_at, boot, others) = (batch.logged_at, batch.boot, batch.others.clone());
        let broken = others.iter().any(|it| matches!(it, Record::Break { .. })).then(|| tip.last.clone());
        tip.apply(batch, |it| readings.push(it)).then(|| KeptBatch {
            broken,
            logged_at,
            boot,
            readings: readings.into(),
            others,
            before,
        })
    }

    /// Takes `tip` back to before this batch, which was its last.
    pub fn undo(&self, tip: &mut Tip) {
        (tip.mark, tip.facts) = self.before.clone();
        if let Some(last) = &self.broken {
            return tip.last.clone_from(last);
        }
        for undone in self.readings.iter().rev() {
            tip.last[usize::from(undone.reading.sensor)] = undone.previous;
        }
        while tip.last.pop_if(|last| last.is_none()).is_some() {}
    }

    pub fn as_written(&self) -> Batch {
        let readings = self.readings.iter().map(|it| it.reading).collect();
        Batch { logged_at: self.logged_at, boot: self.boot, readings, others: self.others.clone() }
    }
}
