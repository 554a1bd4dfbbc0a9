//! Short cursors, for the replicated log.
//!
//! A whole cursor takes about 60 bytes, and most differ from the last only by a beat and a few readings. A report is applied only after
//! every earlier one of its generation. So once a link has carried a depot's cursor in that generation, the state has the same one, and
//! a **step** from it will do.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::message::{HubReport, HubToRoot, MemberReport};
use tiertrack_protocol::{Archival, Changes, Cursor, FreshnessLimit};
use tiertrack_query::{DepotId, Mark, MeasureNo, Millis};

/// A [`MemberReport`] with nothing unusual in it. A hub may send any numbers, so sums wrap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    depot: DepotId,
    age: u16,
    freshness: FreshnessLimit,
    /// How far each of these has moved.
    time: Millis,
    archived_to: Millis,
    readings: u64,
    /// How much further than `time` these have, and the mark than `readings`.
    newest: Millis,
    copied_to: Millis,
    records: u64,
    per_depot: Changes<MeasureNo>,
}

impl Step {
    fn between(old: &Cursor, member: &MemberReport) -> Step {
        let new = &member.cursor;
        let (time, readings) = (new.time.wrapping_sub(old.time), new.readings.wrapping_sub(old.readings));
        let beyond_time = |(new, old): (Millis, Millis)| new.wrapping_sub(old).wrapping_sub(time);
        Step {
            depot: member.depot,
            age: member.age,
            freshness: new.freshness,
            time,
            archived_to: new.archival.to.wrapping_sub(old.archival.to),
            readings,
            newest: beyond_time((new.newest, old.newest)),
            copied_to: new.copied_to.zip(old.copied_to).map_or(0, beyond_time),
            records: new.mark().count.wrapping_sub(old.mark().count).wrapping_sub(readings),
            per_depot: Changes::new(),
        }
    }

    fn taken_from(self, old: &Cursor) -> MemberReport {
        let records = self.records.wrapping_add(self.readings);
        let cursor = Cursor {
            time: old.time.wrapping_add(self.time),
            readings: old.readings.wrapping_add(self.readings),
            newest: old.newest.wrapping_add(self.time).wrapping_add(self.newest),
            mark: old.mark.map(|mark| Mark { count: mark.count.wrapping_add(records), ..mark }),
            freshness: self.freshness,
            archival: Archival { to: old.archival.to.wrapping_add(self.archived_to), ..old.archival },
            copied_to: old.copied_to.map(|to| to.wrapping_add(self.time).wrapping_add(self.copied_to)),
            ..*old
        };
        MemberReport { depot: self.depot, cursor, age: self.age, per_depot: self.per_depot, ..MemberReport::default() }
    }
}

/// The cursors that one link has carried in its latest generation.
#[derive(Default)]
pub(crate) struct Shortener {
    generation: u64,
    cursors: foldhash::HashMap<DepotId, Cursor>,
}

/// Twice as many as a hub can have. One that names more makes this root hold no more.
const MOST_CURSORS: usize = 16_384;

impl Shortener {
    /// Takes out of a report the members that a step can stand for.
    pub fn shorten(&mut self, message: &mut HubToRoot) -> Vec<Step> {
        let HubToRoot::Report(report) = message else { return Vec::new() };
        let is_new = std::mem::replace(&mut self.generation, report.generation) != report.generation;
        if is_new || self.cursors.len() > MOST_CURSORS {
            self.cursors = Default::default();
        }
        let mut steps = Vec::with_capacity(report.members.len());
        report.members.retain_mut(|member| {
            let Some(old) = self.cursors.insert(member.depot, member.cursor) else { return true };
            let (step, per_depot) = (Step::between(&old, member), std::mem::take(&mut member.per_depot));
            // So a field that steps know nothing of only makes for a whole cursor when it changes.
            let is_unusual = step.clone().taken_from(&old) != *member;
            match is_unusual {
                true => member.per_depot = per_depot,
                false => steps.push(Step { per_depot, ..step }),
            }
            is_unusual
        });
        steps
    }
}

/// Undoes [`Shortener::shorten`], given the state's cursors. What it makes of a report that is void does not matter.
pub(crate) fn lengthen(report: &mut HubReport, steps: Vec<Step>, cursor: impl Fn(DepotId) -> Cursor) {
    let is_mixed = !report.members.is_empty() && !steps.is_empty();
    report
        .members
        .extend(steps.into_iter().map(|step| (cursor(step.depot), step)).map(|(old, step)| step.taken_from(&old)));
    if is_mixed {
        report.members.sort_by_key(|member| member.depot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(generation: u64, beat: i64, pending: u32) -> HubReport {
        let member = |depot: DepotId| {
            let (time, readings) = (1_800_000_000_000 + 2000 * beat, 1_000_000 + 80 * beat as u64);
            let mark = Some(Mark { count: readings + 9, boot: !u64::from(depot) });
            let pending = if depot == 5 { pending } else { 0 };
            let cursor = Cursor { time, readings, newest: time, copied_to: Some(time), mark, pending, ..Cursor::START };
            MemberReport { depot, cursor, ..MemberReport::default() }
        };
        HubReport { generation, members: (0..40).map(member).collect(), ..HubReport::default() }
    }

    #[test]
    fn a_usual_cursor_takes_a_dozen_bytes_and_any_other_comes_whole() {
        let (mut shortener, mut last) = (Shortener::default(), HubReport::default());
        for (sent, usual) in [(report(1, 0, 0), 0), (report(1, 1, 0), 40), (report(1, 2, 7), 39), (report(2, 3, 7), 0)]
        {
            let mut message = HubToRoot::Report(sent.clone());
            let steps = shortener.shorten(&mut message);
            assert!(steps.len() == usual && postcard::to_stdvec(&steps).unwrap().len() <= 1 + 12 * usual);
            let HubToRoot::Report(mut logged) = message else { unreachable!() };
            lengthen(&mut logged, steps, |depot| last.members[depot as usize].cursor);
            assert_eq!(logged, sent);
            last = sent;
        }
    }
}
