//! The order of a log: its batches, without the times and values of their readings.
//!
//! Those are in each sensor's own runs, in the same order. So the two together are the whole log, and one sensor can be read without
//! the others. A gateway mostly sends the same sensors each time, and a batch then costs little more than its log time.

use tiertrack_query::{Batch, MAX_BATCH, Mark, Proof, Record, SensorNo, Time};
use tiertrack_range::adaptive::{Coder, Integers, Odds};
use tiertrack_records::BatchCoder;
use tiertrack_records::proof::Joiner;

use crate::Malformed;
use crate::piece::late_readings;

/// Of one batch's other records and their bytes.
const MOST_OTHERS: usize = 8 << 20;

/// What is left of a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outline {
    pub logged_at: Time,
    pub boot: u64,
    /// Of its readings in order.
    pub sensors: Vec<SensorNo>,
    /// Whole, though a late reading is in its sensor's run too.
    pub others: Vec<Record>,
}

impl Outline {
    pub fn of(batch: &Batch) -> Outline {
        let sensors = batch.readings.iter().map(|reading| reading.sensor).collect();
        Outline { logged_at: batch.logged_at, boot: batch.boot, sensors, others: batch.others.clone() }
    }

    /// The sensor of each reading that it stands for in the runs.
    pub fn all_sensors(&self) -> impl Iterator<Item = SensorNo> {
        self.sensors.iter().copied().chain(late_readings(&self.others).map(|reading| reading.sensor))
    }

    /// The mark of the log that goes on from `parent` with this batch.
    pub fn mark_after(&self, parent: Mark) -> Mark {
        Mark { count: parent.count.saturating_add(self.records() as u64), boot: self.boot }
    }

    fn records(&self) -> usize {
        self.sensors.len() + self.others.len() - usize::from(Proof::ending(&self.others).is_some())
    }
}

/// One function both writes and reads a batch, which it leaves in `last`.
#[derive(Default)]
struct Model {
    last: Outline,
    has_more: Odds,
    /// The usual wait between batches. Each guess at the next, none or that, has a running mean of its misses' lengths.
    period: i64,
    scores: [u32; 2],
    misses: [Integers; 2],
    is_same_boot: Odds,
    boots: Integers,
    are_same_sensors: Odds,
    sizes: Integers,
    /// By sensor, the one that came after it last time.
    followers: Vec<SensorNo>,
    sensor: SensorNo,
    follows: Odds,
    jumps: Integers,
    has_others: Odds,
    others: BatchCoder,
}

impl Model {
    /// A decoder ignores what is given. Returns whether there was another batch.
    fn code(&mut self, coder: &mut Coder, given: Option<&Outline>) -> Result<bool, Malformed> {
        if !self.has_more.code(coder, given.is_some()) {
            return if coder.overran() { Err(Malformed) } else { Ok(false) };
        }
        let blank = Outline::default();
        let given = given.unwrap_or(&blank);
        self.code_time(coder, given.logged_at);
        if !self.is_same_boot.code(coder, given.boot == self.last.boot) {
            self.last.boot = self.boots.code(coder, given.boot as i64) as u64;
        }
        if !self.are_same_sensors.code(coder, given.sensors == self.last.sensors) {
            self.code_sensors(coder, &given.sensors)?;
        }
        self.last.others.clear();
        if self.has_others.code(coder, !given.others.is_empty()) {
            let given = Batch { others: given.others.clone(), ..Batch::default() };
            self.last.others = self.others.code(coder, &given, &mut { MOST_OTHERS }).map_err(|_| Malformed)?.others;
        }
        if coder.overran() { Err(Malformed) } else { Ok(true) }
    }

    fn code_time(&mut self, coder: &mut Coder, time: Time) {
        let (guesses, best) = ([0, self.period], usize::from(self.scores[1] < self.scores[0]));
        let miss = time.wrapping_sub(self.last.logged_at).wrapping_sub(guesses[best]);
        let wait = guesses[best].wrapping_add(self.misses[best].code(coder, miss));
        self.last.logged_at = self.last.logged_at.wrapping_add(wait);
        for (score, guess) in self.scores.iter_mut().zip(guesses) {
            *score = *score - score.div_ceil(8) + 32 * (64 - wait.abs_diff(guess).leading_zeros());
        }
        // Jitter only nudges the period. A gap or a new rhythm replaces it.
        let surprise = wait.wrapping_sub(self.period);
        let is_jitter = surprise.unsigned_abs() <= self.period.unsigned_abs() / 2;
        self.period = self.period.wrapping_add(if is_jitter { surprise / 16 + surprise.signum() } else { surprise });
    }

    fn code_sensors(&mut self, coder: &mut Coder, given: &[SensorNo]) -> Result<(), Malformed> {
        let size = usize::try_from(self.sizes.code(coder, given.len() as i64));
        let size = size.ok().filter(|&size| size <= MAX_BATCH).ok_or(Malformed)?;
        self.last.sensors.clear();
        for place in 0..size {
            let (sensor, known) = (given.get(place).copied().unwrap_or(0), self.followers.len());
            self.followers.extend((known..=usize::from(self.sensor)).map(|no| (no as SensorNo).wrapping_add(1)));
            let follower = &mut self.followers[usize::from(self.sensor)];
            if !self.follows.code(coder, sensor == *follower) {
                let jump = self.jumps.code(coder, i64::from(sensor) - i64::from(self.sensor));
                *follower = self.sensor.wrapping_add(jump as SensorNo);
            }
            self.sensor = *follower;
            self.last.sensors.push(self.sensor);
        }
        Ok(())
    }
}

/// It joins the batches' proofs.
pub struct OrderWriter(Coder, Box<Model>, Joiner<Outline>);

impl Default for OrderWriter {
    fn default() -> OrderWriter {
        OrderWriter(Coder::writer(), Box::default(), Joiner::default())
    }
}

impl OrderWriter {
    /// It fails if this batch or an earlier one is larger than a log takes.
    pub fn push(&mut self, mut batch: Outline) -> Result<(), Malformed> {
        let (records, others) = (batch.records(), std::mem::take(&mut batch.others));
        let done = self.2.push(records, batch, others);
        self.write(done)
    }

    fn write(&mut self, batches: Vec<(Outline, Vec<Record>)>) -> Result<(), Malformed> {
        let mut batches = batches.into_iter().map(|(batch, others)| Outline { others, ..batch });
        batches.try_for_each(|batch| self.1.code(&mut self.0, Some(&batch)).map(drop))
    }

    pub fn finish(mut self) -> Result<Vec<u8>, Malformed> {
        let rest = self.2.finish();
        self.write(rest)?;
        self.1.code(&mut self.0, None).expect("only decoding can fail");
        Ok(self.0.finish_in_full())
    }
}

pub struct OrderReader(Coder, Box<Model>);

impl OrderReader {
    pub fn new(bytes: Vec<u8>) -> OrderReader {
        OrderReader(Coder::reader(bytes), Box::default())
    }

    /// Must not be called again after `None` or an error.
    pub fn next_batch(&mut self) -> Result<Option<&Outline>, Malformed> {
        Ok(self.1.code(&mut self.0, None)?.then_some(&self.1.last))
    }
}
