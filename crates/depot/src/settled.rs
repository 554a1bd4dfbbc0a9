//! The log as a [`Settlement`] has it: without the readings that do not count, and with the rest where they do.

use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{Gap, Log, Logged, Replayed, SensorNo, Time, Tip, Visitor};

use super::Settlement;

/// With no settlement it is just the log. A mark still names a prefix of the log itself.
#[derive(Clone, Copy)]
pub(super) struct Settled<'a> {
    pub log: &'a dyn Log,
    pub settlement: Option<&'a Settlement>,
}

impl Settled<'_> {
    /// How far into the log the readings go that count by `time`.
    pub fn logged_by(&self, time: Time) -> Time {
        self.settlement.map_or(time, |settlement| settlement.logged_by(time))
    }

    pub fn tip_at(&self, time: Time) -> io::Result<Tip> {
        let mut tip = self.log.tip_at(self.logged_by(time))?;
        if let Some(settlement) = self.settlement {
            tip.last.iter_mut().zip(0..=SensorNo::MAX).for_each(|(last, no)| *last = counted(settlement, no, *last));
        }
        Ok(tip)
    }

    pub fn replay(&self, after: Time, to: Time, visit: &mut Visitor) -> io::Result<()> {
        let Some(settlement) = self.settlement else { return self.log.replay(after, to, visit) };
        let mut kept = Vec::new();
        self.log.replay(self.logged_by(after).max(settlement.after), self.logged_by(to), &mut |logged_at, batch| {
            let counts = |it: &&Replayed| settlement.admits(logged_at, it.reading.sensor, it.reading.time);
            kept.clear();
            kept.extend(batch.iter().filter(counts).map(|&Replayed { reading, previous }| {
                Replayed {
                    reading,
                    previous: counted(settlement, reading.sensor, previous)
                        .filter(|it| settlement.can_precede(reading.sensor, it.time, reading.time)),
                }
            }));
            if kept.is_empty() { ControlFlow::Continue(()) } else { visit(settlement.counted_at(logged_at), &kept) }
        })
    }

    /// The range that stands for the readings in doubt is one of them.
    pub fn gaps(&self) -> Vec<Gap> {
        let Some(settlement) = self.settlement else { return self.log.gaps() };
        let moved = |gap: Gap| Gap {
            // What was trimmed stays the first.
            after: if gap.after < 0 { gap.after } else { settlement.counted_at(gap.after + 1) - 1 },
            to: settlement.counted_at(gap.to),
            ..gap
        };
        let mut gaps: Vec<_> = self.log.gaps().into_iter().map(moved).chain(settlement.doubt).collect();
        gaps.sort_unstable();
        gaps
    }

    /// Whether damage that came after the settlement has taken some, but not all, of what is to count at one log time after `time`.
    /// That whole time would be listed as lost, and a settlement cannot be changed, so the rest needs another reset.
    pub fn is_partly_damaged_after(&self, time: Time) -> bool {
        let Some(settlement) = self.settlement.filter(|it| time < it.end()) else { return false };
        let mut has_more = false;
        for gap in self.log.gaps().into_iter().filter(|gap| gap.after >= 0) {
            let (after, to) = (time.max(settlement.counted_at(gap.after + 1) - 1), settlement.counted_at(gap.to));
            if after < to {
                // Further damage is dealt with when the log is next read.
                let _ = self.replay(after, to, &mut |_, _| {
                    has_more = true;
                    ControlFlow::Break(())
                });
            }
        }
        has_more
    }

    pub fn before(&self, reading_time: Time) -> Time {
        let time = self.log.before(reading_time);
        self.settlement.map_or(time, |settlement| settlement.counted_at(time + 1) - 1)
    }
}

fn counted(settlement: &Settlement, sensor: SensorNo, reading: Option<Logged>) -> Option<Logged> {
    let reading = settlement.last_admitted(sensor, reading?)?;
    Some(Logged { logged_at: settlement.counted_at(reading.logged_at), ..reading })
}
