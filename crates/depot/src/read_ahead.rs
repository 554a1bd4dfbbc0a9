//! Batches that have been read for a hub, and that it has yet to be sent.
//!
//! To read any of a segment is to decode it from its start. A segment grows with the depot's sensors and a piece only with its link, so
//! a large depot that read the log for each piece would log faster than it could be copied.

use std::io;
use std::ops::ControlFlow;

use tiertrack_protocol::message::Wanted;
use tiertrack_query::{Batch, Gap, Log, Time};
use tiertrack_records::fetch::End;

/// A depot with no more sensors has segments of the least size, which are a few pieces each.
const FEW_SENSORS: usize = 4096;
/// About a segment. For the largest depot they take 25 MB.
const RECORDS_PER_SENSOR: usize = 16;

pub(super) struct ReadAhead {
    /// The boot and the gaps that the log had. One of them changes whenever its past does.
    line: (u64, Vec<Gap>),
    /// It has every batch with `after < logged_at <= to`, each with the end of the log before it.
    after: Time,
    pub to: Time,
    batches: Vec<(End, Batch)>,
}

impl ReadAhead {
    pub fn is_of_use(log: &dyn Log) -> bool {
        log.tip().last.len() > FEW_SENSORS
    }

    pub fn read(log: &dyn Log, Wanted { after, mut to, .. }: Wanted) -> io::Result<ReadAhead> {
        let (mut batches, mut room) = (Vec::new(), RECORDS_PER_SENSOR * log.tip().last.len());
        let mut end = None::<End>;
        log.batches(after, to, &mut |mark, batch| {
            if room == 0 && end.is_some_and(|end| end.time < batch.logged_at) {
                to = batch.logged_at - 1;
                return ControlFlow::Break(());
            }
            let before =
                end.replace(End { mark: mark.after(batch), time: batch.logged_at }).filter(|it| it.mark == mark);
            let before = before.unwrap_or_else(|| End { mark, time: last_record_before(log, batch.logged_at) });
            batches.push((before, batch.clone()));
            room = room.saturating_sub(batch.len());
            ControlFlow::Continue(())
        })?;
        Ok(ReadAhead { line: (log.tip().mark.boot, log.gaps()), after, to, batches })
    }

    /// Whether it has the start of what is wanted.
    pub fn serves(&self, log: &dyn Log, wanted: Wanted) -> bool {
        (self.after..self.to).contains(&wanted.after) && self.line == (log.tip().mark.boot, log.gaps())
    }

    pub fn after(&self, time: Time) -> &[(End, Batch)] {
        &self.batches[self.batches.partition_point(|(_, batch)| batch.logged_at <= time)..]
    }
}

/// Where gaps overlap, only a bound on it is known.
pub(super) fn last_record_before(log: &dyn Log, time: Time) -> Time {
    log.tip_at(time - 1).map_or(time - 1, |tip| tip.last_logged_at().unwrap_or(-1))
}
