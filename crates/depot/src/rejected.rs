//! Notes in the log of the readings that intake has refused, so that a report that is made years later can name them.
//!
//! A broken gateway can be refused thousands of times a second. So they are added up by sensor and reason, and logged once a minute
//! at most. No value depends on them, and a restart forgets those that are waiting.

use std::collections::BTreeMap;
use std::io;

use tiertrack_protocol::Now;
use tiertrack_protocol::rejections::Reason;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{Batch, Log, Record, SensorNo};

use super::{Depot, Incoming};

/// A probe that stays broken then costs its link under a byte a second.
const NOTE_EVERY: Duration = Duration::from_secs(60);
/// Of about 40 bytes each. The rest wait for the next minute, so that a report that carries them is not held up.
const MOST_AT_ONCE: usize = 500;

#[derive(Default)]
pub(super) struct Unnoted {
    /// Each is a [`Record::Rejected`].
    records: BTreeMap<(SensorNo, Reason), Record>,
    /// Where the last note stopped, so that every sensor has its turn.
    next: SensorNo,
    noted_at: Option<Mono>,
}

impl<L: Log> Depot<L> {
    /// A name that was never in this depot's fleet has no record to put it in.
    pub(super) fn count_rejected(&mut self, reason: Reason, Incoming { sensor: name, time, value }: Incoming) {
        let Some(&sensor) = self.numbering.all_of_name(name).last() else { return };
        let (first, last, least, greatest) = (time, time, value, value);
        let new = Record::Rejected { sensor, reason: reason as u8, count: 0, first, last, least, greatest };
        let record = self.unnoted.records.entry((sensor, reason)).or_insert(new);
        if let Record::Rejected { count, first, last, least, greatest, .. } = record {
            (*count, *first, *last) = (count.saturating_add(1), time.min(*first), time.max(*last));
            (*least, *greatest) = (value.min(*least), value.max(*greatest));
        }
    }

    /// A disk that may be an old copy is left as it is, until a hub has welcomed it or it has logged something else. So is an empty
    /// log, which must still pass for unused.
    pub(super) fn log_rejected_if_due(&mut self, now: Now) -> io::Result<()> {
        let is_due =
            !self.unnoted.records.is_empty() && self.unnoted.noted_at.is_none_or(|at| now.mono - at >= NOTE_EVERY);
        let mark = self.log.tip().mark;
        if !is_due
            || self.check_ready().is_err()
            || mark.count == 0
            || (self.session.is_none() && mark.boot != self.boot)
        {
            return Ok(());
        }
        self.unnoted.noted_at = Some(now.mono);
        let (records, next) = (&self.unnoted.records, self.unnoted.next);
        let in_turn = records.iter().filter(|it| it.0.0 >= next).chain(records.iter().filter(|it| it.0.0 < next));
        let (keys, others): (Vec<(SensorNo, Reason)>, _) =
            in_turn.take(MOST_AT_ONCE).map(|(key, it)| (*key, it.clone())).unzip();
        let clock = self.clock.at(now);
        self.clock.commit();
        self.log_heard(clock)?;
        let logged_at = clock.max(self.sealed + 1).max(self.log.last_time().unwrap_or(0));
        self.log.append_batch(Batch { logged_at, boot: self.boot, readings: Vec::new(), others })?;
        self.unnoted.next = keys.last().map_or(0, |key| key.0);
        keys.iter().for_each(|key| drop(self.unnoted.records.remove(key)));
        Ok(())
    }
}
