//! Which sensors are silent at a cursor, and how long the depot may count as fresh for the sake of the rest.

use tiertrack_query::{Evaluator, Log, Logged, SensorNo, Version};

use super::Depot;
use super::numbering::Numbering;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::{LOG_TIME_ERROR, SENSOR_QUIET};
use tiertrack_protocol::{FreshnessLimit, Now, Silence, Silent};

struct Quiet {
    /// The root's number for the sensor.
    sensor: SensorNo,
    silence: Silence,
    /// How long it has gone without a reading beyond its grace, if it has ever had one.
    overdue: Option<Duration>,
    is_silent: bool,
}

fn working(numbering: &Numbering, evaluator: &Evaluator, fleet: Version) -> impl Iterator<Item = Quiet> {
    let sensors =
        numbering.layout.sensors.iter().zip(0..=SensorNo::MAX).filter(move |(sensor, _)| sensor.is_working_in(fleet));
    let sensors = sensors.filter(move |&(_, no)| !numbering.layout.is_over(no, fleet, evaluator.time()));
    sensors.filter_map(|(sensor, no)| {
        let since = evaluator.current(no).map(|last| last.logged_at);
        let quiet = since.map(|since| Duration::between(since, evaluator.time()));
        let grace = Duration::from_millis(sensor.profile().grace());
        Some(Quiet {
            sensor: numbering.at_root(no)?,
            silence: Silence { since },
            overdue: quiet.map(|quiet| quiet - grace),
            is_silent: quiet.is_none_or(|quiet| quiet > SENSOR_QUIET.max(grace + LOG_TIME_ERROR)),
        })
    })
}

pub(super) fn silent(numbering: &Numbering, evaluator: &Evaluator, fleet: Version) -> Silent {
    Silent(working(numbering, evaluator, fleet).filter(|it| it.is_silent).map(|it| (it.sensor, it.silence)).collect())
}

pub(super) fn freshness(numbering: &Numbering, evaluator: &Evaluator, fleet: Version) -> FreshnessLimit {
    FreshnessLimit::of(working(numbering, evaluator, fleet).filter(|it| !it.is_silent).filter_map(|it| it.overdue))
}

pub struct LastReading {
    /// By its number in the log.
    pub sensor: SensorNo,
    pub reading: Option<Logged>,
    /// The number that the reading has, which is an earlier one just after a relabel.
    pub logged_under: SensorNo,
    pub is_silent: bool,
}

impl<L: Log> Depot<L> {
    /// Of each working sensor, as the log stands.
    pub fn last_readings(&self, now: Now) -> Vec<LastReading> {
        let working = (0..=SensorNo::MAX).zip(&self.numbering.layout.sensors).filter(|it| it.1.retired.is_none());
        let lasts = working.map(|(sensor, entry)| {
            let newest = self.numbering.relabels.newest(sensor, &self.log.tip().last);
            let (reading, logged_under) = (newest.map(|it| it.logged), newest.map_or(sensor, |it| it.sensor));
            let is_overdue = |it: Logged| {
                self.clock.at(now)
                    > it.logged_at + entry.profile().grace() + self.numbering.layout.stale_after.as_millis()
            };
            LastReading { sensor, reading, logged_under, is_silent: reading.is_none_or(is_overdue) }
        });
        lasts.collect()
    }
}
