//! Judges readings that are offered again. They have been acknowledged, so none is refused but for a conflict.

use std::collections::{BTreeMap, HashMap};

use tiertrack_protocol::Now;
use tiertrack_protocol::rejections::Reason;
use tiertrack_query::{Batch, Doubt, Found, Log, Logged, Reading, Record, SensorNo, Time, gap_in};

use crate::{Depot, Incoming, IntakeError, Origin, Place};

impl<L: Log> Depot<L> {
    pub(super) fn offer(&mut self, now: Now, logged_at: Time, readings: &[Reading]) -> Result<(), IntakeError> {
        self.follow_pending()?;
        let (numbering, mut readings) = (self.numbering.clone(), readings.to_vec());
        let sensors = &numbering.layout.sensors;
        readings.sort_by_key(|reading| reading.time);
        let heard = self.log.tip().facts.last_heard().unwrap_or_default();
        let works =
            |&no: &SensorNo| u32::from(no) < heard.sensors && !sensors[usize::from(no)].is_retired_by(heard.fleet);
        let mut batch = Batch { logged_at, boot: self.boot, ..Batch::default() };
        let mut added = HashMap::<SensorNo, BTreeMap<Time, i64>>::new();
        for Reading { sensor: first, time, value } in readings {
            let Some(name) = sensors.get(usize::from(first)).map(|it| &it.name) else { continue };
            let (mut known, mut lacked) = (None, None);
            for &no in numbering.all_of_name(name) {
                match self.log.find(no, time)? {
                    Found::There(logged) => known = Some(logged.value),
                    Found::Lacks(gap) => lacked = lacked.max(Some(gap)),
                    Found::Absent => {}
                }
            }
            if let Some(known) = known.or(self.pending_value(name, time)) {
                if known != value {
                    self.count_rejected(Reason::OutOfOrder, Incoming { sensor: name, time, value });
                    let why = "another value has counted for this sensor and time";
                    self.rejections
                        .note(self.clock.at(now), Reason::OutOfOrder, None, why, || format!("{name:.100} at {time}"));
                }
                continue;
            }
            let working = numbering.all_of_name(name).iter().copied().rfind(works);
            let (sensor, mut doubt) = match self.place(name, time, Origin::Offered) {
                Place::Here | Place::Gone(_) => (working.unwrap_or(first), None),
                Place::Under(no) => (working.map_or(no, |it| it.min(no)), None),
                Place::Pending(no, doubt) => (no, Some(doubt)),
            };
            let (reading, own) = (Reading { sensor, time, value }, added.entry(sensor).or_default());
            let pair = |it: Option<Logged>| it.map(|it| (it.time, it.value));
            let neighbours = (self.log.reading_before(sensor, time, Time::MAX))
                .and_then(|before| Ok((pair(before), pair(self.log.reading_after(sensor, time, Time::MAX)?))));
            let (before, after) = match neighbours {
                Err(error) => {
                    lacked = Some(gap_in(&error, &self.log).ok_or(error)?);
                    (None, None)
                }
                Ok(neighbours) => neighbours,
            };
            if let Some(gap) = lacked {
                self.lacks(now, gap)?;
                doubt = Some(Doubt::Hole);
            }
            let of_sensor = |(time, value)| Reading { sensor, time, value };
            let before = before.max(own.last_key_value().map(|(&time, &value)| (time, value))).map(of_sensor);
            match (doubt, after) {
                (Some(doubt), _) => batch.others.push(Record::Pending { reading, doubt }),
                _ if own.insert(time, value).is_some() => {}
                (None, Some(after)) => batch.others.push(Record::Late { reading, before, after: of_sensor(after) }),
                (None, None) => batch.readings.push(reading),
            }
        }
        if !batch.is_empty() {
            self.log.append_batch(batch)?;
        }
        Ok(())
    }
}
