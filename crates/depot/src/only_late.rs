//! Notices a sensor whose readings all come late.
//!
//! They count in their windows, but `latest` keeps an older arrival, and no run that they make is ever open. Nothing can mend that without
//! a guess at which clock was wrong, so it raises an alarm.

use std::collections::{BTreeSet, HashMap};

use tiertrack_protocol::Now;
use tiertrack_protocol::rejections::Reason;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{Log, SensorNo, Time};

use super::Depot;

/// Beyond a sensor's own grace. It is longer than a logger takes to send its memory.
const ONLY_LATE_FOR: Duration = Duration::from_secs(300);

/// By sensor: the time of its newest reading when it last sent a late one, and when it first sent one under that.
#[derive(Default)]
pub(super) struct LateSenders(HashMap<SensorNo, (Time, Mono)>);

impl<L: Log> Depot<L> {
    /// Call when late readings of these sensors have been logged.
    pub(super) fn note_late(&mut self, now: Now, sensors: BTreeSet<SensorNo>) {
        let numbering = self.numbering.clone();
        for no in sensors {
            let Some(newest) = numbering.relabels.newest(no, &self.log.tip().last).map(|it| it.time) else { continue };
            let since = self.late_senders.0.get(&no).filter(|it| it.0 == newest).map_or(now.mono, |it| it.1);
            self.late_senders.0.insert(no, (newest, since));
            let sensor = &numbering.layout.sensors[usize::from(no)];
            let why = if newest > self.date(now) + READING_AHEAD {
                format!("a reading from the future, at {newest}, is its latest until then; give the sensor a new name")
            } else if now.mono - since > ONLY_LATE_FOR + Duration::from_millis(sensor.profile().grace()) {
                format!("it keeps sending readings that are older than its latest, at {newest}; set its clock")
            } else {
                continue;
            };
            self.note_rejection(now, Reason::OnlyLate, &why, &sensor.name);
        }
    }
}
