//! What the evaluator and the depot need from a log of readings.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Batch, Facts, Record, SensorNo, Time};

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

/// The readings of a silent sensor that a new query could need, kept so that the log around them can be trimmed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Remnant {
    /// Each is the `previous` of the one before it here.
    pub readings: Vec<Logged>,
    /// The oldest has no `previous`.
    pub is_whole: bool,
}

/// Tells one log's prefix from another's. A boot appends to only one log, so two prefixes of equal length that end in
/// the same boot are the same prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// How many of its records are readings in order.
    pub fn readings(&self) -> u64 {
        self.mark.count.saturating_sub(self.facts.count)
    }

    /// The log time of its last record.
    pub fn last_logged_at(&self) -> Option<Time> {
        self.last.iter().flatten().map(|last| last.logged_at).max().max(self.facts.last_at)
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
        batch.others.iter().for_each(|record| Arc::make_mut(&mut self.facts).apply(batch.logged_at, record));
        self.mark = self.mark.after(batch);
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

/// A stretch of a log whose batches are gone, because it was trimmed or damaged: those with `after < logged_at <= to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    pub after: Time,
    pub to: Time,
    /// No reading in it had a later time than this.
    pub newest: Time,
}

impl Gap {
    pub fn holds(self, logged_at: Time) -> bool {
        self.after < logged_at && logged_at <= self.to
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the readings around log time {0} were trimmed or damaged")]
struct Gone(Time);

/// The error for work that needs what a [`Gap`] held. Trying again cannot help.
pub fn gone(logged_at: Time) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, Gone(logged_at))
}

pub fn is_gone(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<Gone>())
}

/// Called with each batch and its log time.
pub type Visitor<'a> = dyn FnMut(Time, &[Replayed]) -> ControlFlow<()> + 'a;

/// Called with each batch and the mark before it.
pub type BatchVisitor<'a> = dyn FnMut(Mark, &Batch) -> ControlFlow<()> + 'a;

/// A depot's log. Every write is durable when it returns, and a write that fails leaves no trace in what is read.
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
    fn replay(&self, after: Time, to: Time, visit: &mut Visitor) -> io::Result<()>;

    /// The same for the batches as they were written, with all their records.
    fn batches(&self, after: Time, to: Time, visit: &mut BatchVisitor) -> io::Result<()>;

    /// A log time, as late as can be cheaply found, such that no kept reading logged by then has a time of
    /// `reading_time` or later.
    fn before(&self, reading_time: Time) -> Time;

    /// Whether the log has exactly this reading. Cheap when called for each reading of a batch that is sent again.
    fn contains(&self, reading: Reading) -> io::Result<bool>;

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

    /// Atomically replaces a sensor's remnant.
    fn save_remnant(&mut self, _sensor: SensorNo, _remnant: &Remnant) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn remnant(&self, _sensor: SensorNo) -> io::Result<Option<Remnant>> {
        Ok(None)
    }

    /// Atomically replaces a small blob that is kept beside the readings.
    fn save_note(&mut self, note: &[u8]) -> io::Result<()>;

    fn note(&self) -> Option<&[u8]>;

    /// Comes before a report. Makes durable any second copy of what has been logged, so that damage to one file changes no answer
    /// even after a power cut.
    fn harden(&mut self) {}

    /// Lets the next note, remnant or seal use the room that is kept back for a full disk. Returns whether there was any.
    fn release_reserve(&mut self) -> bool {
        false
    }

    /// In order of their starts. They may overlap. What was trimmed is the first, and is after -1.
    fn gaps(&self) -> Vec<Gap>;

    /// Stretches in which damage may have taken batches off what was then the end of the log. They hold none now, and the log
    /// goes on as if they never had.
    fn cut_ends(&self) -> Vec<Gap> {
        Vec::new()
    }

    /// Whether one more such stretch has begun. It ends just before whatever is logged or sealed next.
    fn has_open_cut(&self) -> bool {
        false
    }

    /// The latest log time of any reading that was lost in that stretch, if it is known. Nothing should be logged by then.
    fn open_cut_reaches(&self) -> Option<Time> {
        None
    }

    /// In order, the sensors whose readings from before some time count only after a newer one, since a backup brought them back.
    fn outdated_before(&self) -> Vec<(SensorNo, Time)> {
        Vec::new()
    }

    /// The sensors and times of readings that newer ones of another disk have overtaken, in order. A run ends with such a one.
    fn overtaken(&self) -> Vec<(SensorNo, Time)> {
        Vec::new()
    }

    /// Adds one log time to the [`Log::cut_ends`]. It must be sealed, and hold no batch.
    fn add_cut(&mut self, _time: Time) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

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

    fn totals(&self) -> Option<Vec<u8>> {
        None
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
}

impl KeptBatch {
    /// Takes `batch` into `tip`. `None` if some reading is not its sensor's newest, and the tip is then of no use.
    pub fn apply(batch: &Batch, tip: &mut Tip) -> Option<KeptBatch> {
        let (before, mut readings) = ((tip.mark, tip.facts.clone()), Vec::with_capacity(batch.readings.len()));
        let (logged_at, boot, others) = (batch.logged_at, batch.boot, batch.others.clone());
        tip.apply(batch, |it| readings.push(it)).then(|| KeptBatch {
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
