//! Goes back through the log along each sensor's chain of readings, a stretch at a time.
//!
//! A log is read forward, so each stretch is held in memory and then visited from its end. Stretches are sized by how many
//! readings they hold, and not by time, since a second may have twenty thousand and an upload a day's worth.

use std::io;
use std::ops::ControlFlow;

use super::latest::admitted;
use crate::{Floor, Log, Logged, Millis, SensorNo, Time};

/// The readings to aim for in one stretch. They take 7 MB and about 50 ms, of which a quarter goes on the start of a segment
/// that is decoded only to get past it.
pub const STRETCH: u64 = 1 << 17;
/// Most chains are one reading long.
const FIRST_REACH: Millis = 2_000;

#[derive(Clone, Debug)]
pub(super) struct Chains {
    floor: Floor,
    /// By sensor, the reading to visit next.
    heads: Vec<Option<Logged>>,
    /// The latest log time among those. What no chain points into is skipped, so a sensor that fell silent a year ago costs no
    /// more than one that did not.
    to: Option<Time>,
    /// The length of the next stretch.
    reach: Millis,
}

impl Chains {
    pub fn new(floor: Floor, lasts: impl IntoIterator<Item = (SensorNo, Logged)>) -> Chains {
        let mut heads = Vec::new();
        for (sensor, last) in lasts {
            heads.resize(heads.len().max(usize::from(sensor) + 1), None);
            heads[usize::from(sensor)] = Some(last);
        }
        Chains { floor, to: heads.iter().flatten().map(|head| head.logged_at).max(), heads, reach: FIRST_REACH }
    }

    pub fn is_done(&self) -> bool {
        self.to.is_none()
    }

    /// Visits one stretch of each sensor's readings, backward, for as long as `visit` says to go on. With each reading comes its
    /// `previous`, or `None` if the reading is in a gap and in no remnant.
    ///
    /// Returns how many readings it read. That is at most half as many again as `aim`, and those of one log time.
    pub fn follow(
        &mut self,
        log: &dyn Log,
        aim: u64,
        mut visit: impl FnMut(SensorNo, Logged, Option<Option<Logged>>) -> bool,
    ) -> io::Result<u64> {
        let Some(to) = self.to else { return Ok(0) };
        let (after, floor, heads) = (to.saturating_sub(self.reach), self.floor, &mut self.heads);
        let (mut stretch, mut read, mut first, mut last, mut unread) = (Vec::new(), 0, to, after, None);
        log.replay(after, to, &mut |logged_at, batch| {
            if read > aim + aim / 2 && logged_at > last {
                unread = Some(logged_at);
                return ControlFlow::Break(());
            }
            (read, first, last) = (read + batch.len() as u64, first.min(logged_at), logged_at);
            let is_wanted = |sensor: SensorNo| heads.get(usize::from(sensor)).is_some_and(Option::is_some);
            stretch.extend(batch.iter().filter(|replayed| is_wanted(replayed.reading.sensor)).copied());
            ControlFlow::Continue(())
        })?;
        if let Some(unread) = unread {
            self.reach = scaled(unread - first, aim, read).min((to - unread + 1) / 2).max(1);
            return Ok(read);
        }
        for replayed in stretch.iter().rev() {
            let (sensor, previous) = (replayed.reading.sensor, admitted(replayed.previous, floor));
            let head = &mut heads[usize::from(sensor)];
            if let Some(reading) = head.filter(|head| head.time == replayed.reading.time) {
                let go_on = visit(sensor, reading, Some(previous));
                *head = previous.filter(|_| go_on);
            }
        }
        for (head, sensor) in heads.iter_mut().zip(0..=SensorNo::MAX) {
            let Some(trimmed) = head.take_if(|head| head.logged_at > after) else { continue };
            let remnant = log.remnant(sensor)?.unwrap_or_default();
            read += remnant.readings.len() as u64;
            let mut older = remnant.readings.iter().copied().skip_while(|&it| it != trimmed);
            let (is_whole, mut next) = (older.next().is_some() && remnant.is_whole, Some(trimmed));
            while let Some(reading) = next {
                let previous = older.next().map(|it| admitted(Some(it), floor)).or(is_whole.then_some(None));
                next = previous.flatten();
                if !visit(sensor, reading, previous) {
                    break;
                }
            }
        }
        self.to = heads.iter().flatten().map(|head| head.logged_at).max();
        self.reach = scaled(self.reach, aim, read).clamp(1, self.reach.saturating_mul(2));
        Ok(read)
    }
}

/// How long `aim` readings take, if `read` took `length`.
fn scaled(length: Millis, aim: u64, read: u64) -> Millis {
    Millis::try_from(i128::from(length) * i128::from(aim) / i128::from(read.max(1))).unwrap_or(Millis::MAX)
}
