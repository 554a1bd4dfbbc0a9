//! Does a batch's searches ahead of intake, away from the writer.
//!
//! A batch that is scattered over history takes seconds to look up, which would make the depot stale. A [`Lookup`] goes through it in
//! order of time, so that each segment is decoded about once, and keeps only the answers.

use std::collections::HashMap;
use std::io;

use tiertrack_query::{Logged, Reading, SensorNo, Side, Sought, Time};

use crate::Reader;

/// A step ends after so many readings, or with the first that needs a segment to be decoded.
const STEP: usize = 2048;

pub struct Lookup {
    reader: Reader,
    /// The oldest is last.
    pending: Vec<(Time, SensorNo)>,
    found: HashMap<(Time, SensorNo), Answer>,
}

/// What the finished segments have.
enum Answer {
    There(Logged),
    Between(Option<Logged>, Option<Logged>),
}

impl Lookup {
    /// For readings that the tip alone cannot answer for.
    pub(crate) fn new(reader: &Reader, readings: impl Iterator<Item = Reading>) -> Option<Lookup> {
        let mut pending = Vec::from_iter(readings.map(|it| (it.time, it.sensor)));
        pending.sort_unstable_by(|one, other| other.cmp(one));
        (!pending.is_empty() && reader.len() > 1).then(|| Lookup {
            reader: reader.clone(),
            pending,
            found: HashMap::new(),
        })
    }

    /// How many readings it has yet to look up.
    pub fn left(&self) -> usize {
        self.pending.len()
    }

    pub fn is_done(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn step(&mut self) -> io::Result<()> {
        let decoded = self.reader.cache().decoded;
        for _ in 0..STEP {
            let Some((time, sensor)) = self.pending.pop() else { break };
            let search = |side| {
                self.reader.search(Sought { sensor, time, side, after: self.after(side), to: Time::MAX }, 0, None)
            };
            let answer = match search(Side::At)? {
                Some(reading) => Answer::There(reading),
                None => Answer::Between(search(Side::Before)?, search(Side::After)?),
            };
            self.found.insert((time, sensor), answer);
            if self.reader.cache().decoded != decoded {
                break;
            }
        }
        Ok(())
    }

    /// What it found, if it looked for that, and the first segment that it did not look in. It may take minutes, so it outlasts a trim.
    pub(crate) fn answer(&self, sought: Sought, now: &Reader) -> Option<(Option<Logged>, usize)> {
        let is_same = self.reader.generation - self.reader.trims.0 == now.generation - now.trims.0
            && sought.after == self.after(sought.side)
            && Some(sought.to) >= self.reader.end.last_time;
        let found = match (self.found.get(&(sought.time, sought.sensor)).filter(|_| is_same)?, sought.side) {
            (&Answer::There(reading), Side::At) => Some(reading),
            (Answer::There(_), _) => return None,
            (&Answer::Between(before, _), Side::Before) => before,
            (Answer::Between(..), Side::At) => None,
            (&Answer::Between(_, after), Side::After) => after,
        };
        let trimmed = now.trims.1 - self.reader.trims.1;
        let is_kept = |it: Logged| trimmed == 0 || now.start(0).is_ok_and(|first| first.logged_at < it.logged_at);
        found.is_none_or(is_kept).then_some((found, (self.reader.len() - 1).saturating_sub(trimmed)))
    }

    /// Neighbours do not cross a break.
    fn after(&self, side: Side) -> Time {
        self.reader.tip().facts.broke.filter(|_| side != Side::At).map_or(-1, |it| it.logged_at - 1)
    }
}
