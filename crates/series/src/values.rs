//! The values of a run: first the distinct ones in order, and then each reading's place among them.
//!
//! A probe moves between a few levels, which need not be evenly spaced: steps of 0.0625 become 62 or 63 thousandths. By
//! its place among the levels, any probe moves by one at a time, and tends to return to where it has lately been.

use tiertrack_range::adaptive::{Coder, Integers, Odds};

use crate::{Malformed, Point, code_length};

/// How restless a sensor has lately been, and how far it is from its recent mean, are each put in this many classes.
const ACTIVITIES: usize = 10;
const PULLS: usize = 4;

#[derive(Default)]
pub(crate) struct Values {
    level_counts: Integers,
    zeros: Integers,
    lowest: Integers,
    /// For the first gap between levels, and for the rest.
    gaps: [Integers; 2],
    starts: Integers,
    moves: [[Odds; PULLS]; ACTIVITIES],
    returns: [Odds; PULLS],
    jumps: [Odds; ACTIVITIES],
    distances: [Integers; ACTIVITIES],
}

impl Values {
    /// A decoder fills in the values.
    pub fn code(&mut self, coder: &mut Coder, points: &mut [Point]) -> Result<(), Malformed> {
        let is_reading = coder.is_reading();
        let levels = self.levels(coder, points.len(), if is_reading { &[] } else { points })?;
        if let [only] = levels[..] {
            points.iter_mut().for_each(|point| point.value = only);
            return Ok(());
        }
        let place_of = |value: i64| if is_reading { 0 } else { levels.partition_point(|&level| level < value) as i64 };
        let mut place = self.starts.code(coder, place_of(points[0].value));
        // Running means, in 256ths: of the place, and of the size of a step.
        let (mut mean, mut activity) = (place.wrapping_mul(256), 32);
        for (index, Point { value, .. }) in points.iter_mut().enumerate() {
            let step = match index {
                0 => 0,
                _ => self.step(coder, mean - place * 256, activity, place_of(*value) - place),
            };
            place = place.wrapping_add(step);
            *value = *usize::try_from(place).ok().and_then(|place| levels.get(place)).ok_or(Malformed)?;
            mean += (place * 256 - mean) / 4;
            activity += (step.abs() * 256 - activity) >> 4;
        }
        Ok(())
    }

    fn levels(&mut self, coder: &mut Coder, length: usize, given: &[Point]) -> Result<Vec<i64>, Malformed> {
        let mut levels = Vec::from_iter(given.iter().map(|point| point.value));
        levels.dedup();
        levels.sort_unstable();
        levels.dedup();
        let count = code_length(coder, &mut self.level_counts, 1, length, levels.len())?;
        levels.resize(count, 0);
        let zeros = (1..=3).take_while(|&zeros| levels.iter().all(|level| level % 10_i64.pow(zeros) == 0)).count();
        let unit = 10_i64.pow(code_length(coder, &mut self.zeros, 3, 4, zeros + 1)? as u32 - 1);

        let (mut last, mut gap) = (self.lowest.code(coder, levels[0] / unit), 1_i64);
        levels[0] = last.wrapping_mul(unit);
        for (index, level) in levels.iter_mut().skip(1).enumerate() {
            let miss = (*level / unit).wrapping_sub(last).wrapping_sub(gap);
            gap = gap.wrapping_add(self.gaps[index.min(1)].code(coder, miss));
            last = last.wrapping_add(gap);
            *level = last.wrapping_mul(unit);
        }
        Ok(levels)
    }

    /// `pull` is how far the recent mean is above the last place.
    fn step(&mut self, coder: &mut Coder, pull: i64, activity: i64, step: i64) -> i64 {
        let activity = ((activity / 16 * 2 + 1).ilog2() as usize).min(ACTIVITIES - 1);
        let strength = (pull.unsigned_abs().div_ceil(64) as usize).min(PULLS - 1);
        if !self.moves[activity][strength].code(coder, step != 0) {
            return 0;
        }
        let is_up = self.returns[strength].code(coder, (step > 0) == (pull > 0)) == (pull > 0);
        let size = match self.jumps[activity].code(coder, step.abs() > 1) {
            true => self.distances[activity].code(coder, step.abs() - 2).wrapping_add(2),
            false => 1,
        };
        if is_up { size } else { size.wrapping_neg() }
    }
}
