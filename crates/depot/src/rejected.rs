//! Notes in the log of the readings that intake has refused, so that a report that is made years later can name them.
//!
//! A broken gateway can be refused thousands of times a second. So they are added up by sensor, reason and spell of their own times, and
//! logged once a minute at most. No value depends on them, and a restart forgets those that are waiting.

use std::collections::BTreeMap;
use std::io;

use tiertrack_protocol::Now;
use tiertrack_protocol::rejections::Reason;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{Batch, Log, Millis, Record, SensorNo, Time};

use super::{Depot, Incoming};

/// A probe that stays broken then costs its link under a byte a second.
const NOTE_EVERY: Duration = Duration::from_secs(60);
/// Of about 40 bytes each. The rest wait for the next minute, so that a report that carries them is not held up.
const MOST_AT_ONCE: usize = 500;
/// For one sensor and reason in one note. Beyond that the nearest are joined, so that scattered times take bounded room.
const MOST_SPELLS: usize = 16;

#[derive(Default)]
pub(super) struct Unnoted {
    /// In order of time, and none overlaps another.
    spells: BTreeMap<(SensorNo, Reason), Vec<Spell>>,
    /// Where the last note stopped, so that every sensor has its turn.
    next: SensorNo,
    noted_at: Option<Mono>,
}

/// A report can tell only the times of the first and last, so a long wait between two begins another.
#[derive(Clone, Copy)]
struct Spell {
    count: u32,
    times: (Time, Time),
    values: (i64, i64),
}

fn add(spells: &mut Vec<Spell>, time: Time, value: i64, longest_wait: Millis) {
    let new = Spell { count: 1, times: (time, time), values: (value, value) };
    spells.insert(spells.partition_point(|it| it.times.0 <= time), new);
    let waits = spells.windows(2).map(|pair| pair[1].times.0.saturating_sub(pair[0].times.1));
    if let Some((_, place)) = waits.zip(0..).min().filter(|it| it.0 <= longest_wait || spells.len() > MOST_SPELLS) {
        let (next, own) = (spells.remove(place + 1), &mut spells[place]);
        (own.count, own.times.1) = (own.count.saturating_add(next.count), own.times.1.max(next.times.1));
        own.values = (own.values.0.min(next.values.0), own.values.1.max(next.values.1));
    }
}

impl<L: Log> Depot<L> {
    /// A name that was never in this depot's fleet has no record to put it in.
    pub(super) fn count_rejected(&mut self, reason: Reason, Incoming { sensor: name, time, value }: Incoming) {
        let Some(&sensor) = self.numbering.all_of_name(name).last() else { return };
        let longest_wait =
            NOTE_EVERY.as_millis() + self.numbering.layout.sensors[usize::from(sensor)].profile().period.unwrap_or(0);
        add(self.unnoted.spells.entry((sensor, reason)).or_default(), time, value, longest_wait);
    }

    /// A disk that may be an old copy is left as it is, until a hub has welcomed it or it has logged something else. So is an empty
    /// log, which must still pass for unused.
    pub(super) fn log_rejected_if_due(&mut self, now: Now) -> io::Result<()> {
        let is_due =
            !self.unnoted.spells.is_empty() && self.unnoted.noted_at.is_none_or(|at| now.mono - at >= NOTE_EVERY);
        let mark = self.log.tip().mark;
        if !is_due
            || self.check_ready().is_err()
            || mark.count == 0
            || (self.session.is_none() && mark.boot != self.boot)
        {
            return Ok(());
        }
        self.unnoted.noted_at = Some(now.mono);
        let (all, next) = (&self.unnoted.spells, self.unnoted.next);
        let in_turn = all.iter().filter(|it| it.0.0 >= next).chain(all.iter().filter(|it| it.0.0 < next));
        let (mut keys, mut others) = (Vec::new(), Vec::new());
        for (&(sensor, reason), spells) in in_turn {
            if others.len() + spells.len() > MOST_AT_ONCE {
                break;
            }
            keys.push((sensor, reason));
            others.extend(spells.iter().map(|&Spell { count, times: (first, last), values: (least, greatest) }| {
                Record::Rejected { sensor, reason: reason as u8, count, first, last, least, greatest }
            }));
        }
        let clock = self.clock.at(now);
        self.clock.commit();
        self.log_heard(clock)?;
        let logged_at = clock.max(self.sealed + 1).max(self.log.last_time().unwrap_or(0));
        self.log.append_batch(Batch { logged_at, boot: self.boot, readings: Vec::new(), others })?;
        self.unnoted.next = keys.last().map_or(0, |key| key.0);
        keys.iter().for_each(|key| drop(self.unnoted.spells.remove(key)));
        Ok(())
    }
}

#[test]
fn rejections_that_are_far_apart_are_noted_apart_in_bounded_room() {
    let mut spells = Vec::new();
    [900, 0, 5, 500, 3].into_iter().for_each(|time| add(&mut spells, time, time, 10));
    assert_eq!(
        Vec::from_iter(spells.iter().map(|it| (it.count, it.times))),
        [(3, (0, 5)), (1, (500, 500)), (1, (900, 900))]
    );
    (1..=1000)
        .map(|step| step * step * 100)
        .chain([Time::MIN, Time::MAX])
        .for_each(|time| add(&mut spells, time, 0, 10));
    assert_eq!((spells.len(), spells.iter().map(|it| it.count).sum::<u32>()), (MOST_SPELLS, 1007));
}
