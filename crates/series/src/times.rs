//! The times of a run.
//!
//! A gateway often stamps all its sensors with one time, so the longest run so far serves as a reference. A run that has
//! just those times costs one bit. In any other, each time is guessed from the reference or from the sensor's own rhythm,
//! whichever has lately done better. All arithmetic wraps: a poor guess costs bits, and never correctness.

use tiertrack_range::adaptive::{Coder, Integers, Odds};

use crate::{LONGEST_RUN, Malformed, Point, code_length};

/// Misses are coded apart by how many bits they have lately had, up to this.
const CLASSES: usize = 8;

#[derive(Default)]
pub(crate) struct Times {
    reference: Vec<i64>,
    is_reference: Odds,
    lengths: Integers,
    starts: Integers,
    misses: [Integers; CLASSES],
}

impl Times {
    /// A decoder is given no points, and gets them without their values.
    pub fn code(&mut self, coder: &mut Coder, points: &mut Vec<Point>) -> Result<(), Malformed> {
        let is_reference = points.iter().map(|point| &point.time).eq(&self.reference);
        if !self.reference.is_empty() && self.is_reference.code(coder, is_reference) {
            points.extend(self.reference[points.len()..].iter().map(|&time| Point { time, value: 0 }));
            return Ok(());
        }
        let length = code_length(coder, &mut self.lengths, self.reference.len(), LONGEST_RUN, points.len())?;
        points.resize(length, Point::default());
        let start = self.reference.first().copied().unwrap_or(0);
        points[0].time = start.wrapping_add(self.starts.code(coder, points[0].time.wrapping_sub(start)));

        // Each guess's running mean of the length of its misses, in 256ths of a bit.
        let (mut scores, mut period, mut next) = ([0_u32; 2], 0_i64, 0);
        for place in 1..length {
            let last = points[place - 1].time;
            while self.reference.get(next).is_some_and(|&time| time <= last) {
                next += 1;
            }
            let by_rhythm = last.wrapping_add(period);
            let guesses = [self.reference.get(next).copied().unwrap_or(by_rhythm), by_rhythm];
            let best = usize::from(scores[1] < scores[0]);
            let misses = &mut self.misses[(scores[best].div_ceil(512) as usize).min(CLASSES - 1)];
            let time = guesses[best].wrapping_add(misses.code(coder, points[place].time.wrapping_sub(guesses[best])));
            points[place].time = time;

            for (score, guess) in scores.iter_mut().zip(guesses) {
                *score = *score - score.div_ceil(8) + 32 * (64 - time.abs_diff(guess).leading_zeros());
            }
            // Jitter only nudges the period. A gap or a new rhythm replaces it.
            let surprise = time.wrapping_sub(by_rhythm);
            let is_jitter = surprise.unsigned_abs() <= period.unsigned_abs() / 2;
            period = period.wrapping_add(if is_jitter { surprise / 16 + surprise.signum() } else { surprise });
        }
        if length > self.reference.len() {
            self.reference = points.iter().map(|point| point.time).collect();
        }
        Ok(())
    }
}
