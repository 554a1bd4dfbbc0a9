//! What an object's index says of one depot's part: blocks of readings by sensor, and the order in which they were logged.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tiertrack_query::{Mark, SensorNo, Time};
use tiertrack_series::{Decoder, Fleets, LONGEST_RUN, MOST_STRETCHES, OrderReader, Outline, Point, Ranges};

use crate::Result;
use crate::object::{Digest, damaged, digest};

/// The log times of one depot that are accounted for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// Every reading that counts and was logged then is here.
    pub kept: Ranges,
    /// Neither the hub nor the depot had these any more.
    pub lost: Ranges,
    /// Of those, when a disk was lost or damaged with readings that never counted. No other log can vouch for that time. An index has
    /// these in the section's order.
    #[serde(skip)]
    pub destroyed: Ranges,
}

impl Coverage {
    /// What one hub was told is lost may have been stored by another already.
    pub(crate) fn add(&mut self, other: &Coverage) {
        self.destroyed = self.destroyed.union(&other.destroyed);
        self.kept = self.kept.union(&other.kept).without(&self.destroyed);
        self.lost = self.lost.union(&other.lost).without(&self.kept);
    }

    pub fn all(&self) -> Ranges {
        self.kept.union(&self.lost)
    }

    /// The last time that it accounts for, or -1.
    pub fn known_to(&self) -> i64 {
        self.all().span().map_or(-1, |span| span.1)
    }

    /// Whether it has few enough stretches for one section.
    pub(crate) fn is_bounded(&self) -> bool {
        self.lost.len().max(self.destroyed.len()) <= MOST_STRETCHES && self.kept.len() <= MOST_STRETCHES + 1
    }
}

/// Its readings are in order of the sensor's name and number, and then as they were logged. With no `order`, they are by time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Section {
    pub depot: String,
    pub coverage: Coverage,
    pub blocks: Vec<Block>,
    /// `None` if it was first stored in format 1. In an index, it follows the section.
    #[serde(skip)]
    pub order: Option<Arc<Order>>,
    /// It lists more stretches than any depot has, so its coverage has been dropped. Release 0.2.0 stored such pieces.
    #[serde(skip)]
    pub is_forged: bool,
}

impl Section {
    /// In the order of their bytes.
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        let of_order = self.order.iter().map(|it| &it.part);
        self.blocks.iter().map(|block| &block.part).chain(of_order)
    }

    pub fn parts_mut(&mut self) -> impl Iterator<Item = &mut Part> {
        let order = self.order.iter_mut().map(Arc::make_mut);
        let of_order = order.map(|it| &mut it.part);
        self.blocks.iter_mut().map(|block| &mut block.part).chain(of_order)
    }

    pub fn rejected(&self) -> &[Rejected] {
        self.order.as_ref().map_or(&[], |order| &order.rejected)
    }

    /// The names of the sensors that it says anything of. They may repeat.
    pub fn sensors(&self) -> impl Iterator<Item = &String> {
        self.blocks.iter().flat_map(|block| &block.sensors).chain(self.rejected().iter().map(|it| &it.name))
    }

    /// The same, each after its number in the log. Empty in format 1.
    pub fn names(&self) -> impl Iterator<Item = (SensorNo, &String)> {
        self.numbered().chain(self.rejected().iter().map(|it| (it.number, &it.name)))
    }

    /// Each sensor that has readings, by its number in the log. Empty in format 1.
    pub fn numbered(&self) -> impl Iterator<Item = (SensorNo, &String)> {
        let keys = self.order.iter().flat_map(|order| &order.keys);
        keys.zip(&self.blocks).flat_map(|(keys, block)| keys.numbers.iter().copied().zip(&block.sensors))
    }
}

/// Some bytes of an object, which can be fetched and checked alone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Part {
    length: u32,
    digest: Digest,
    /// Where it starts in the object, which follows from the lengths.
    #[serde(skip)]
    pub offset: u64,
}

impl PartialEq for Part {
    fn eq(&self, other: &Part) -> bool {
        self.digest == other.digest
    }
}

impl Part {
    pub fn of(bytes: &[u8]) -> Part {
        Part { length: bytes.len() as u32, digest: digest(bytes), offset: 0 }
    }

    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }

    /// Its bytes, if `start` reaches that far into the object.
    pub fn within(&self, start: &Bytes) -> Option<Bytes> {
        let Range { start: from, end } = self.range();
        (end <= start.len() as u64).then(|| start.slice(from as usize..end as usize))
    }

    pub fn check(&self, path: &Path, bytes: &[u8]) -> Result<()> {
        if digest(bytes) == self.digest { Ok(()) } else { Err(damaged(path, "a block does not match its checksum")) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Block {
    /// A run's key is its sensor's place here.
    pub sensors: Vec<String>,
    /// The earliest and latest time of a reading.
    pub first: i64,
    pub last: i64,
    pub readings: u64,
    pub part: Part,
}

impl Block {
    /// Each run, with its sensor's place. `is_by_time` if its section has no order.
    pub fn decode(
        &self,
        path: &Path,
        bytes: &[u8],
        is_by_time: bool,
    ) -> Result<impl Iterator<Item = Result<(usize, Vec<Point>)>> + use<>> {
        self.part.check(path, bytes)?;
        let (path, sensors, times) = (path.clone(), self.sensors.len(), self.first..=self.last);
        Ok(Decoder::new(bytes.to_vec()).map(move |run| {
            let run = run.ok().filter(|run| (run.key as usize) < sensors);
            let run = run.ok_or_else(|| damaged(&path, "a block cannot be decoded"))?;
            if !run.points.iter().all(|point| times.contains(&point.time)) {
                return Err(damaged(&path, "a block has other times than its index says"));
            }
            // Readings are put in order one time after another, so all those of one time must fit in memory.
            if is_by_time && run.points.len() == LONGEST_RUN && run.points[0].time == run.points[LONGEST_RUN - 1].time {
                return Err(damaged(&path, "it has too many readings with one time"));
            }
            Ok((run.key as usize, run.points))
        }))
    }
}

/// All that a section keeps of the log besides its readings' times and values.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Order {
    /// The mark before its first record, and then the last of each boot. Empty if its records are not simply a run of the log.
    pub marks: Vec<Mark>,
    pub fleets: Fleets,
    pub destroyed: Ranges,
    /// One for each block.
    pub keys: Vec<Keys>,
    pub rejected: Vec<Rejected>,
    /// The least and greatest own time of a pending reading. Those are in no block.
    pub pending: Option<(Time, Time)>,
    /// Its batches' [`Outline`]s.
    pub part: Part,
}

impl Order {
    /// Takes the mark before its first record, and then those of later and later records.
    pub fn note_mark(&mut self, mark: Mark) {
        let has_records = self.marks.len() > 1;
        self.marks.pop_if(|last| has_records && last.boot == mark.boot);
        self.marks.push(mark);
    }

    pub fn note_pending(&mut self, (first, last): (Time, Time)) {
        self.pending = Some(self.pending.map_or((first, last), |known| (known.0.min(first), known.1.max(last))));
    }

    /// Whether this is the mark of one of its records.
    pub fn holds(&self, mark: Mark) -> bool {
        self.marks.windows(2).any(|it| it[1].boot == mark.boot && it[0].count < mark.count && mark.count <= it[1].count)
    }

    /// Shows each batch to `visit`. `bytes` are those of its part.
    pub fn read(&self, path: &Path, bytes: &[u8], mut visit: impl FnMut(&Outline) -> Result<()>) -> Result<()> {
        self.part.check(path, bytes)?;
        let mut reader = OrderReader::new(bytes.to_vec());
        while let Some(batch) = reader.next_batch().map_err(|_| damaged(path, "its log order cannot be decoded"))? {
            visit(batch)?;
        }
        Ok(())
    }
}

/// How a block fits into the order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Keys {
    /// Each of its sensors' numbers in the log.
    pub numbers: Vec<SensorNo>,
    /// How many readings of the first are in earlier blocks.
    pub earlier: u64,
}

/// A sensor of which the order has records of rejected readings, and the times that those bear on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rejected {
    pub number: SensorNo,
    pub name: String,
    pub first: Time,
    pub last: Time,
}
