//! What the archive is given, and how it is compressed: as sensors' time series, and the order in which those were logged.
//!
//! A *block* is a list of *runs*, and a run is some consecutive readings of one sensor. A block needs nothing else to be
//! decoded, so a reader can fetch one out of the middle of an object. The runs of a
//! block share what the coder has learned, and their timestamps where those agree.
//!
//! Archives are never rewritten, so nothing here may change what the bytes mean. `docs/formats/archive.md` describes them.

mod order;
mod piece;
mod ranges;
mod times;
mod values;

use serde::{Deserialize, Serialize};
use tiertrack_range::adaptive::{Coder, Integers, Odds};

pub use self::order::{OrderReader, OrderWriter, Outline};
pub use self::piece::{Dated, Fleets, MOST_STRETCHES, PIECE_RECORDS, Piece, Upload, readings_in};
pub use self::ranges::Ranges;
use self::times::Times;
use self::values::Values;

/// The most readings in one run, which bounds a decoder's memory. A day at one a second fits.
pub const LONGEST_RUN: usize = 1 << 17;

/// A reading, in Unix milliseconds and thousandths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Point {
    pub time: i64,
    pub value: i64,
}

impl From<Point> for tiertrack_query::Sample {
    #[inline]
    fn from(Point { time, value }: Point) -> Self {
        Self { time, value }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Run {
    /// Stands for the sensor. Whoever holds the block knows the names.
    pub key: u32,
    /// Not empty.
    pub points: Vec<Point>,
}

/// The fleet put a sensor at a depot, at this time by the roots' clock. It is kept only of sensors that have been at several.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub sensor: String,
    pub depot: String,
    pub time: i64,
}

/// What the roots tell the archive of where sensors are. Storing it twice is the same as once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moves {
    pub arrivals: Vec<Arrival>,
    /// A time, a depot, and sensors that were there from then on. Each is an arrival if the archive has that sensor elsewhere.
    pub homes: Vec<(i64, String, Vec<String>)>,
    /// Depots that sensors have been moved away from, each with the version of the fleet that did so, and its time.
    pub departures: Vec<(String, u32, i64)>,
    /// Depots that were out of the fleet at these times.
    pub retirements: Vec<(String, i64)>,
    /// When the roots were restored or founded, and the depots that are in their fleet. It comes with the homes of all sensors.
    pub start: Option<(i64, Vec<String>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a block of readings cannot be decoded")]
pub struct Malformed;

/// One function both writes and reads a run, so the two cannot disagree.
#[derive(Default)]
struct Model {
    has_more: Odds,
    key: i64,
    key_steps: Integers,
    times: Times,
    values: Values,
}

impl Model {
    /// A decoder ignores what is given. No points end the block.
    fn code(&mut self, coder: &mut Coder, key: u32, given: &[Point]) -> Result<Option<Run>, Malformed> {
        if !self.has_more.code(coder, !given.is_empty()) {
            return if coder.overran() { Err(Malformed) } else { Ok(None) };
        }
        self.key = self.key.wrapping_add(self.key_steps.code(coder, i64::from(key) - self.key));
        let key = u32::try_from(self.key).map_err(|_| Malformed)?;
        self.key += 1;
        let mut points = given.to_vec();
        self.times.code(coder, &mut points)?;
        self.values.code(coder, &mut points)?;
        if coder.overran() { Err(Malformed) } else { Ok(Some(Run { key, points })) }
    }
}

pub struct Encoder {
    coder: Coder,
    model: Box<Model>,
}

impl Default for Encoder {
    fn default() -> Encoder {
        Encoder { coder: Coder::writer(), model: Box::default() }
    }
}

impl Encoder {
    /// Adds a sensor's readings, in as many runs as they need. Any times and values survive, but rising times are smallest.
    pub fn push(&mut self, key: u32, points: &[Point]) {
        for run in points.chunks(LONGEST_RUN) {
            self.model.code(&mut self.coder, key, run).expect("only decoding can fail");
        }
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.model.code(&mut self.coder, 0, &[]).expect("only decoding can fail");
        self.coder.finish_in_full()
    }
}

/// The runs of a block, in order. It ends at its first error.
pub struct Decoder {
    coder: Coder,
    model: Option<Box<Model>>,
}

impl Decoder {
    pub fn new(block: Vec<u8>) -> Decoder {
        Decoder { coder: Coder::reader(block), model: Some(Box::default()) }
    }
}

impl Iterator for Decoder {
    type Item = Result<Run, Malformed>;

    fn next(&mut self) -> Option<Self::Item> {
        let run = self.model.as_mut()?.code(&mut self.coder, 0, &[]).transpose();
        self.model.take_if(|_| !matches!(run, Some(Ok(_))));
        run
    }
}

/// A length from 1 to `most`, as its difference from a guess.
fn code_length(
    coder: &mut Coder,
    misses: &mut Integers,
    guess: usize,
    most: usize,
    length: usize,
) -> Result<usize, Malformed> {
    let length = (guess as i64).wrapping_add(misses.code(coder, length as i64 - guess as i64));
    usize::try_from(length).ok().filter(|length| (1..=most).contains(length)).ok_or(Malformed)
}
