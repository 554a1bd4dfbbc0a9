//! The pending readings of a log, by sensor and time.
//!
//! It follows the log, and nothing else changes it. So it needs no file, and nobody has to tell it of a rebase or a fetch.

use std::collections::BTreeSet;
use std::io;
use std::ops::{ControlFlow, RangeInclusive};

use tiertrack_query::{Batch, Gap, Log, PendingSpans, Record, SensorNo, Time};

/// A pending reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kept {
    pub sensor: SensorNo,
    pub time: Time,
    /// The log time of its record.
    pub kept_at: Time,
    pub value: i64,
}

#[derive(Default)]
pub struct PendingIndex {
    kept: BTreeSet<Kept>,
    /// `None` until it has read a log, and after a failure.
    seen: Option<Seen>,
}

/// What the log was when it was last followed.
struct Seen {
    /// Within one boot a log only grows, but for its gaps.
    boot: u64,
    gaps: Vec<Gap>,
    spans: PendingSpans,
    records: u64,
    last_time: Time,
}

impl PendingIndex {
    pub fn follow(&mut self, log: &dyn Log, boot: u64) -> io::Result<()> {
        let (tip, last_time) = (log.tip(), log.last_time().unwrap_or(-1));
        let (spans, records) = (&tip.facts.pending, tip.mark.count);
        let Some(since) = spans.since() else {
            *self = PendingIndex::default();
            return Ok(());
        };
        let gaps = Vec::from_iter(log.gaps().into_iter().filter(|gap| gap.to >= since));
        match self.seen.take().filter(|seen| seen.boot == boot && seen.gaps == gaps) {
            Some(seen) if seen.records == records => {}
            Some(seen) if seen.spans == *spans && tip.facts.last_at < Some(seen.last_time) => {}
            Some(seen) => self.read(log, seen.last_time..=last_time, seen.records)?,
            None => {
                self.kept.clear();
                spans.to_read().into_iter().try_for_each(|(from, to)| self.read(log, from..=to, 0))?;
            }
        }
        self.seen = Some(Seen { boot, gaps, spans: spans.clone(), records, last_time });
        Ok(())
    }

    /// Takes in the batches of these log times, but for the log's first `skip` records.
    fn read(&mut self, log: &dyn Log, times: RangeInclusive<Time>, skip: u64) -> io::Result<()> {
        log.batches(times.start() - 1, *times.end(), &mut |before, batch| {
            if before.count >= skip {
                self.take(batch, log.tip().facts.pending.may_hold(batch.logged_at));
            }
            ControlFlow::Continue(())
        })
    }

    fn take(&mut self, batch: &Batch, may_be_pending: bool) {
        for record in &batch.others {
            match *record {
                Record::Pending { reading, .. } if may_be_pending => {
                    let (sensor, time, value) = (reading.sensor, reading.time, reading.value);
                    self.kept.insert(Kept { sensor, time, kept_at: batch.logged_at, value });
                }
                Record::Resolved(it) => {
                    let ended = self.within(it.sensor, it.first..=it.last).filter(|kept| kept.kept_at == it.kept_at);
                    Vec::from_iter(ended).iter().for_each(|kept| _ = self.kept.remove(kept));
                }
                _ => {}
            }
        }
    }

    /// One sensor's, in order of time.
    pub fn within(&self, sensor: SensorNo, times: RangeInclusive<Time>) -> impl Iterator<Item = Kept> + use<'_> {
        let (first, last) = times.into_inner();
        let from = Kept { sensor, time: first, kept_at: Time::MIN, value: i64::MIN };
        self.kept.range(from..).take_while(move |it| it.sensor == sensor && it.time <= last).copied()
    }
}
