//! What a depot's log is made of, and the pieces in which it is copied. `docs/formats/records.md` has the reasons.
//!
//! Every reading is a record, and so is everything else that values depend on. Each adds one to the log's [`Mark`], so two
//! logs that differ in any of them have different marks.

use serde::{Deserialize, Serialize};

use crate::{Facts, Mark, Proof, Reading, Resolved, SensorNo, Time, Version};

/// The most records in one batch.
pub const MAX_BATCH: usize = 250_000;

/// Records that were logged together, atomically. One with none is a seal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub logged_at: Time,
    pub boot: u64,
    /// Each is its sensor's newest. Nearly every record is one of these.
    pub readings: Vec<Reading>,
    /// They come after the readings.
    pub others: Vec<Record>,
}

impl Batch {
    pub fn of_readings(logged_at: Time, boot: u64, readings: Vec<Reading>) -> Batch {
        Batch { logged_at, boot, readings, others: Vec::new() }
    }

    /// In records. A proof is none.
    pub fn len(&self) -> usize {
        self.readings.len() + self.others.len() - usize::from(self.proof().is_some())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The records at these places, as far as there are any. A proof stays with the last record.
    pub fn part(&self, from: usize, to: usize) -> Batch {
        fn within<T: Clone>(all: &[T], from: usize, to: usize) -> Vec<T> {
            all.get(from..to.min(all.len())).unwrap_or_default().to_vec()
        }
        let to = if from < self.len() && self.len() <= to { usize::MAX } else { to.min(self.len()) };
        let past = |place: usize| place.saturating_sub(self.readings.len());
        Batch {
            readings: within(&self.readings, from, to),
            others: within(&self.others, past(from), past(to)),
            ..*self
        }
    }
}

/// The first and the last of some consecutive sensors.
pub type SensorRun = (SensorNo, SensorNo);

/// Any record but a reading that is its sensor's newest. Logs keep these in postcard, so a new kind goes last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// A reading that is older than its sensor's newest, with that sensor's readings on each side of it when it was logged.
    /// If an operator accepted it though those were out of reach, it is its own `after`.
    Late { reading: Reading, before: Option<Reading>, after: Reading },
    /// An acknowledged reading that cannot be judged yet. It counts only if it is logged again.
    Pending { reading: Reading, doubt: Doubt },
    /// These pending readings have been judged or passed on, or an operator has discarded them.
    Resolved(Resolved),
    /// This is in force from the record's log time.
    Heard(Heard),
    /// From the record's log time each of these sensors has a period if it had none, and none if it had one.
    Periods(Vec<SensorRun>),
    /// The stays here that moves had ended by this version will get no more readings.
    Release(Version),
    /// Readings that were logged between these log times, ends included, were destroyed before they counted.
    Lost { from: Time, to: Time },
    /// Counting starts afresh, since the log before this is out of reach. No reading in that was later than `newest`.
    Break { newest: Time },
    /// What a log of release 0.3.0 had in its note. It speaks for the log before it.
    Inherited(Box<Facts>),
    /// So many readings of a sensor were refused for one reason. Their times and values lay in these ranges. No value depends on it.
    Rejected { sensor: SensorNo, reason: u8, count: u32, first: Time, last: Time, least: i64, greatest: i64 },
    /// The versions from here on are those of this [`crate::Branch`]. Of the earlier ones, only those up to `shared` mean the same in it.
    NewRoots { id: u64, shared: Version },
    /// Another disk had the log up to this log time. Whatever else it had, and no other holds, is gone.
    /// That was found at `noticed_at`.
    Reset { at: Time, noticed_at: Time },
    /// In a migrated log, it keeps the place of a reading that did not count.
    Void,
    /// These sensors have had another `uploads_every`. It goes with a `Heard`, by which it is found again.
    FormerWaits(Vec<crate::FormerWait>),
    /// It is never in a depot's log, and adds nothing to a mark. In a copy it may end a batch.
    Proof(Box<Proof>),
    /// What release 0.5.0 logged in place of a keyed request's stamps.
    Request(Box<crate::KeyedRequest>),
    /// The readings that follow it at its log time were posted as history. No value depends on it, or on the next two.
    History,
    /// The readings of its batch were acknowledged earlier, here or at another depot.
    HeldUp,
    /// The rules are to restate a sensor's runs between these times, ends included.
    Recheck { sensor: SensorNo, from: Time, to: Time },
    /// It is logged before its readings, so that no copy has any of them without it. No value depends on it.
    Stamp(crate::Stamp),
    /// The last so many readings that count, which are those of its batch, were first logged under this version of the fleet.
    /// No value depends on it.
    TakenUnder { fleet: Version, readings: u32 },
    /// A note that someone wrote on an excursion here, in JSON that only the depot reads. No value depends on it.
    Note(Box<str>),
    /// Readings follow it at its log time that are from before this number was retired. The roots have cut its runs, so the rules take
    /// those readings as late, though they may be in order. No value depends on it.
    Backdated(SensorNo),
}

/// Why a reading is pending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// It may have counted in log that is out of reach.
    Hole,
    /// It may count at another depot.
    Move,
    /// It is ahead of a clock that may itself be behind.
    Clock,
    /// Its sensor has moved away, so it is to be passed on.
    Left,
    /// It is dated after its sensor was retired, and queries since then may have left that out.
    Retired,
    /// It has only the word of a key that may be a thief's.
    Key,
    /// It is ahead of a log time that the roots have confirmed, and only a wall clock that has stepped speaks for it.
    Step,
    /// It has no time, and an equal message has counted that may be the same one. Only an operator can know.
    Twin,
}

impl Doubt {
    pub fn is_of_clock(self) -> bool {
        matches!(self, Doubt::Clock | Doubt::Step)
    }

    /// Whether no node can end it. Such a reading stands in no other's way.
    pub fn awaits_operator(self) -> bool {
        matches!(self, Doubt::Key | Doubt::Twin)
    }
}

/// How much of the catalog a depot has heard of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heard {
    /// It has heard of every change to its layout up to this version.
    pub version: Version,
    /// The last that changed the fleet.
    pub fleet: Version,
    /// How many sensors the log has numbers for.
    pub sensors: u32,
    /// The [`crate::Layout::fingerprint`] of what those numbers stand for.
    #[serde(default)]
    pub lineage: u64,
}

impl Mark {
    /// No boot has logged the last of no records.
    pub fn is_possible(self) -> bool {
        self.count > 0 || self.boot == 0
    }

    /// The mark of the log that goes on from this one with `batch`.
    pub fn after(self, batch: &Batch) -> Mark {
        if batch.is_empty() {
            self
        } else {
            Mark { count: self.count.saturating_add(batch.len() as u64), boot: batch.boot }
        }
    }
}

/// Consecutive records of one boot: those after one mark, up to another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// The mark just before its first record. Where that has another boot, this boot began there.
    pub parent: Mark,
    /// The log time of that mark's record, or -1 at the start of a log.
    pub after: Time,
    /// In order, and with no seals. The first and the last may be parts of what was logged together.
    pub batches: Vec<Batch>,
}

impl Stretch {
    pub fn boot(&self) -> u64 {
        self.batches.first().map_or(self.parent.boot, |batch| batch.boot)
    }

    pub fn end(&self) -> Mark {
        self.batches.iter().fold(self.parent, Mark::after)
    }

    /// In records.
    pub fn len(&self) -> usize {
        self.batches.iter().map(Batch::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

/// All that a log still has with `after < logged_at <= to`. What was trimmed or damaged is absent, which the marks show.
///
/// One log time can hold more than a message may. So an extract may go on into the first log time past `to`, and the one that
/// carries on from it then leaves that part out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extract {
    pub after: Time,
    pub to: Time,
    pub stretches: Vec<Stretch>,
}

impl Extract {
    /// The most records in one.
    pub const MOST: usize = 1 << 17;

    /// In records.
    pub fn len(&self) -> usize {
        self.stretches.iter().map(Stretch::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn batches(&self) -> impl Iterator<Item = &Batch> + Clone {
        self.stretches.iter().flat_map(|stretch| &stretch.batches)
    }
}
