//! Which sensors are silent at a cursor, and how long the depot may count as fresh for the sake of the rest.

use tiertrack_query::{Evaluator, Log, Logged, Millis, Sensor, SensorNo, Version};

use super::Depot;
use super::numbering::Numbering;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::{LOG_TIME_ERROR, SENSOR_QUIET};
use tiertrack_protocol::{FreshnessLimit, Now, Silence, Silent};

/// Longer than any network delays a reading, and than an unsynchronised clock drifts in a season.
const BEHIND_AFTER: Millis = 300_000;

/// Whether a sensor's newest reading says nothing of the present, as when its gateway is hours behind. `lead` is how far log time is ahead
/// of the true date. It was more when the reading came only by what has passed since, so a reading that this misjudges is as old by now.
fn is_behind(sensor: &Sensor, newest: Logged, lead: Millis) -> bool {
    newest.logged_at - lead - newest.time > BEHIND_AFTER + sensor.profile().grace()
}

struct Quiet {
    /// The root's number for the sensor.
    sensor: SensorNo,
    silence: Silence,
    /// How long it has gone without a reading beyond its grace, if it has ever had one.
    overdue: Option<Duration>,
    is_silent: bool,
}

fn working(numbering: &Numbering, evaluator: &Evaluator, fleet: Version, lead: Millis) -> impl Iterator<Item = Quiet> {
    let sensors =
        numbering.layout.sensors.iter().zip(0..=SensorNo::MAX).filter(move |(sensor, _)| sensor.is_working_in(fleet));
    let sensors = sensors.filter(move |&(_, no)| !numbering.layout.is_over(no, fleet, evaluator.time()));
    sensors.filter_map(move |(sensor, no)| {
        let last = evaluator.current(no);
        let (since, is_behind) = (last.map(|it| it.logged_at), last.is_some_and(|it| is_behind(sensor, it, lead)));
        let quiet = since.map(|since| Duration::between(since, evaluator.time()));
        let grace = Duration::from_millis(sensor.profile().grace());
        Some(Quiet {
            sensor: numbering.at_root(no)?,
            silence: Silence { since, is_behind },
            overdue: quiet.map(|quiet| quiet - grace),
            is_silent: is_behind || quiet.is_none_or(|quiet| quiet > SENSOR_QUIET.max(grace + LOG_TIME_ERROR)),
        })
    })
}

pub(super) fn silent(numbering: &Numbering, evaluator: &Evaluator, fleet: Version, lead: Millis) -> Silent {
    Silent(
        working(numbering, evaluator, fleet, lead)
            .filter(|it| it.is_silent)
            .map(|it| (it.sensor, it.silence))
            .collect(),
    )
}

pub(super) fn freshness(numbering: &Numbering, evaluator: &Evaluator, fleet: Version, lead: Millis) -> FreshnessLimit {
    FreshnessLimit::of(
        working(numbering, evaluator, fleet, lead).filter(|it| !it.is_silent).filter_map(|it| it.overdue),
    )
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
                    || is_behind(entry, it, self.clock.lead(now))
            };
            LastReading { sensor, reading, logged_under, is_silent: reading.is_none_or(is_overdue) }
        });
        lasts.collect()
    }
}
