//! Remembers what the depot has refused, in bounded memory. A restart forgets all but the reasons.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_protocol::Now;
use tiertrack_query::{Log, Millis, SensorNo, Stamp, Time};

use tiertrack_protocol::rejections::{
    LONGEST_TEXT, MOST_NAMES, MOST_SAMPLES, NameTally, Reason, ReasonTally, Reasons, RejectedSample, Rejections,
};
use tiertrack_protocol::timing::REJECTION_CURRENT;

use crate::{Depot, Origin};

#[derive(Default)]
pub(super) struct RejectionLog {
    entries: BTreeMap<Reason, Entry>,
    unknown_sensors: Vec<NameTally>,
    unused_fields: Vec<NameTally>,
    /// The last numbers of the sensors that have left, and that a broker has since been rejected for.
    departed: BTreeSet<SensorNo>,
}

struct Entry {
    tally: ReasonTally,
    /// It is current until the root has confirmed this log time.
    until: Time,
    /// How long it is to be current from the next report, if it has been seen since the last. Counting from the report
    /// keeps what was refused during an outage from expiring unseen.
    unreported: Option<Millis>,
    /// The time of the first of the reports that have carried it without a break.
    carried_from: Option<Time>,
}

impl<L: Log> Depot<L> {
    /// Records something that was refused or missed before it came to intake. `what` may be a sensor's name.
    pub fn note_rejection(&mut self, now: Now, reason: Reason, why: &str, what: &str) {
        let period = self
            .numbering
            .working(what)
            .and_then(|no| self.numbering.layout.sensors[usize::from(no)].profile().longest_wait());
        self.rejections.note(self.clock.at(now), reason, period, why, || what.to_owned());
    }

    /// Whether a rejection is no news. A shared broker sends a moved sensor's messages for good, and a device a field that has been retired.
    /// So of those that are proved to be from after a departure, only the first raises an alarm. Call once for each.
    pub(crate) fn is_expected(&mut self, why: (Origin, Reason), name: &str, stamp: Option<Stamp>) -> bool {
        let (Some(&last), (Origin::Broker, Reason::RetiredSensor)) = (self.numbering.all_of_name(name).last(), why)
        else {
            return false;
        };
        let may_be_earlier = |from| !self.has_left(last) && Some(from) <= self.worked_to(last);
        !stamp.and_then(|it| it.age().waited_from()).is_some_and(may_be_earlier)
            && !self.rejections.departed.insert(last)
    }
}

impl RejectionLog {
    /// `period` is the longest that the sensor normally waits, if that is given. `what` is called only if the sample is kept.
    pub fn note(&mut self, at: Time, reason: Reason, period: Option<Millis>, why: &str, what: impl FnOnce() -> String) {
        let blank = || Entry {
            tally: ReasonTally { reason, count: 0, samples: Vec::new() },
            until: -1,
            unreported: None,
            carried_from: None,
        };
        let Entry { tally, unreported, .. } = self.entries.entry(reason).or_insert_with(blank);
        *unreported = (*unreported).max(Some(REJECTION_CURRENT.as_millis() + 2 * period.unwrap_or(0)));
        tally.count += 1;
        if tally.samples.len() == MOST_SAMPLES && tally.samples[0].at != at {
            tally.samples.remove(0);
        }
        if tally.samples.len() < MOST_SAMPLES {
            tally.samples.push(RejectedSample { at, what: excerpt(&what()).into(), why: excerpt(why).into() });
        }
    }

    /// One more of a sensor that has been noted already.
    pub fn count(&mut self, at: Time, reason: Reason, name: &str) {
        self.entries.entry(reason).and_modify(|it| it.tally.count += 1);
        self.note_unknown_sensor(at, name);
    }

    pub fn note_unknown_sensor(&mut self, at: Time, name: &str) {
        count_name(&mut self.unknown_sensors, at, name);
    }

    pub fn note_unused_field(&mut self, at: Time, name: &str) {
        count_name(&mut self.unused_fields, at, name);
    }

    /// Takes up the reasons that an earlier run reported, so that a restart clears no alarm. When they were last seen is
    /// not known, nor for which sensor, so they count from now and with the `longest` period of any.
    pub fn inherit(&mut self, reasons: Reasons, longest: impl Fn() -> Option<Millis>) {
        for reason in reasons.iter() {
            self.entries.entry(reason).or_insert_with(|| {
                let is_of_a_sensor = !matches!(
                    reason,
                    Reason::Malformed | Reason::UnknownSensor | Reason::RetiredSensor | Reason::LostSession
                );
                let period = longest().filter(|_| is_of_a_sensor).unwrap_or(0);
                let unreported = Some(REJECTION_CURRENT.as_millis() + 2 * period);
                Entry {
                    tally: ReasonTally { reason, count: 0, samples: Vec::new() },
                    until: -1,
                    unreported,
                    carried_from: None,
                }
            });
        }
    }

    /// The reasons for a cursor at `time` to carry.
    pub fn report(&mut self, time: Time, confirmed: Time) -> Reasons {
        for entry in self.entries.values_mut() {
            entry.until = entry.until.max(entry.unreported.take().map_or(-1, |length| time + length));
            entry.carried_from = entry.carried_from.or(Some(time)).filter(|_| confirmed < entry.until);
        }
        self.entries.iter().filter(|(_, entry)| confirmed < entry.until).map(|(&reason, _)| reason).collect()
    }

    /// The reasons that are current, and that the root's cursor may not have.
    pub fn unconfirmed(&self, confirmed: Time) -> Reasons {
        let is_news = |it: &Entry| it.carried_from.map_or(it.unreported.is_some(), |from| confirmed < from);
        self.entries.iter().filter(|(_, entry)| is_news(entry)).map(|(&reason, _)| reason).collect()
    }

    /// It leaves out the names that have since been added to the fleet.
    pub fn summary(&self, is_sensor: impl Fn(&str) -> bool) -> Rejections {
        let unknown = |names: &[NameTally]| names.iter().filter(|it| !is_sensor(&it.name)).cloned().collect();
        Rejections {
            reasons: self.entries.values().map(|entry| entry.tally.clone()).filter(|it| it.count > 0).collect(),
            unknown_sensors: unknown(&self.unknown_sensors),
            unused_fields: unknown(&self.unused_fields),
        }
    }
}

fn excerpt(text: &str) -> &str {
    &text[..text.floor_char_boundary(LONGEST_TEXT)]
}

/// Keeps the names in order of when they were last heard.
fn count_name(names: &mut Vec<NameTally>, at: Time, name: &str) {
    let name = excerpt(name);
    let place = names.iter().position(|it| it.name == name);
    let count = place.map_or(0, |place| names.remove(place).count) + 1;
    if names.len() == MOST_NAMES {
        names.remove(0);
    }
    names.push(NameTally { name: name.to_owned(), count, last_at: at });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reason_is_current_until_the_root_has_had_time_to_see_it() {
        let (mut log, current) = (RejectionLog::default(), Reasons::from_iter([Reason::InvalidValue]));
        log.note(0, Reason::InvalidValue, Some(1000), "why", String::new);
        // The uplink was down for a day, and then went down again before that report arrived.
        assert_eq!([86_400_000, 172_800_000].map(|time| log.report(time, 0)), [current; 2]);
        let expires = 86_400_000 + REJECTION_CURRENT.as_millis() + 2000;
        assert_eq!([expires - 1, expires].map(|confirmed| log.report(172_802_000, confirmed)), [current, Reasons(0)]);
    }

    #[test]
    fn a_reason_outlasts_a_restart_and_then_expires() {
        let (mut log, current) = (RejectionLog::default(), Reasons::from_iter([Reason::InvalidValue]));
        let expires = REJECTION_CURRENT.as_millis() + 2000;
        let reports = [0, expires - 1, expires].map(|time| {
            log.inherit(current, || Some(1000));
            log.report(time, time)
        });
        assert_eq!(reports, [current, current, Reasons(0)]);
        assert!(log.summary(|_| false).reasons.is_empty());
    }

    #[test]
    fn a_flood_is_counted_in_bounded_memory() {
        let mut log = RejectionLog::default();
        for at in 0..1000 {
            let text = format!("{at}{}", "é".repeat(500));
            log.note(at / 10, Reason::UnknownSensor, None, &text, || text.clone());
            log.note_unknown_sensor(at, &text);
        }
        let summary = log.summary(|name| name.starts_with("999"));
        assert!(summary.is_bounded());
        assert_eq!((summary.reasons[0].count, summary.reasons[0].samples[0].at), (1000, 99));
        assert_eq!(summary.unknown_sensors.last().unwrap().last_at, 998);
    }
}
