//! Answers other depots about moved sensors: which readings have counted here, and whether those that they pass on have been taken.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::ops::Range;

use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::relay::{Body, Outcome, Parcel, Point, Relayed};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{CHECK_TIMEOUT, RELAY_TIMEOUT};
use tiertrack_protocol::twins::{Among, is_of_another};
use tiertrack_protocol::{Conn, Now};
use tiertrack_query::{DepotId, Doubt, Found, Gap, Log, Mark, Millis, Reading, Stamp, Time};

use super::twins::{Findings, Twin};
use crate::stamps::StampReader;
use crate::{Depot, Incoming, IntakeError, Origin};

/// Further questions of each kind go unanswered, and are asked again.
const MOST_WAITING: usize = 64;
/// Between reports it searches for one sensor's readings over this much time. That is about two segments of the log.
const SEARCHED_AT_ONCE: Millis = 3_600_000;

#[derive(Default)]
pub struct Answering {
    checks: VecDeque<Check>,
    /// What was passed on is safe only once the root covers it, so these replies wait for that.
    unconfirmed: Vec<Unconfirmed>,
    asked: u64,
}

impl Answering {
    pub fn awaits_the_root(&self) -> bool {
        !self.unconfirmed.is_empty()
    }
}

struct Check {
    question: Relayed,
    came_at: Mono,
    boot: u64,
    readings: Vec<(usize, Point)>,
    /// Of the first so many.
    outcomes: Vec<Outcome>,
    /// By name, how many of each earlier run have counted.
    earlier: BTreeMap<usize, Vec<u16>>,
    /// The end of the gap that may have the next.
    awaits: Option<Mark>,
}

impl Check {
    fn reply(&self) -> Relayed {
        let Body::Check(_, parcel) = &self.question.body else { return self.question.reply(&[]) };
        let counts = parcel.earlier.iter().enumerate().flat_map(|(name, it)| {
            (0..it.runs.len()).map(move |no| self.earlier.get(&name).and_then(|it| it.get(no)).copied().unwrap_or(0))
        });
        let mut outcomes = self.outcomes.clone();
        outcomes.resize(self.readings.len(), Outcome::Unknown);
        self.question.reply_to_check(&outcomes, &Vec::from_iter(counts))
    }
}

struct Unconfirmed {
    reply: Relayed,
    came_at: Mono,
    boot: u64,
    through: Time,
}

impl<L: Log> Depot<L> {
    pub(crate) fn hear_relayed(&mut self, now: Now, conn: Conn, message: Relayed) {
        if self.hear_of_note(conn, &message) || self.session.as_ref().is_none_or(|session| session.conn != conn) {
            return;
        }
        if let Body::Listed(difference) = message.body {
            self.heard_list = Some((message.id, difference));
            return;
        }
        let outcome = self.check_can_settle().and_then(|()| match &message.body {
            Body::Reply(runs) => self.hear_reply(now, (message.peer, message.id), runs),
            Body::Pass(_)
            | Body::Notes(_)
            | Body::Claim(_)
            | Body::Signed(_)
            | Body::WantClaims { .. }
            | Body::Compare(_)
            | Body::Listed(_) => Ok(()),
            Body::Claims(claims) => {
                self.heard_claims = Some((message.id, claims.clone()));
                Ok(())
            }
            Body::Passed(parcel, limits) => self.take_parcel(now, &message, parcel, limits),
            Body::Revive(_) | Body::LeftUnsigned(_) => Ok(()),
            Body::Check(_, parcel) => {
                let (question, came_at, boot) = (message.clone(), now.mono, self.boot);
                let (outcomes, earlier, awaits) = Default::default();
                let check = parcel.unpack().map(|readings| Check {
                    question,
                    came_at,
                    boot,
                    readings,
                    outcomes,
                    earlier,
                    awaits,
                });
                let checks = &mut self.answering.checks;
                checks.extend(check.filter(|_| checks.len() < MOST_WAITING));
                Ok(())
            }
        });
        if let Err(IntakeError::Log(error)) = &outcome {
            self.note_failure(error, "cannot settle a moved sensor's readings");
        }
        if outcome.is_err() && !message.is_reply() {
            self.send_relayed(now.mono, message.reply(&[]));
        }
    }

    fn take_parcel(
        &mut self,
        now: Now,
        message: &Relayed,
        parcel: &Parcel,
        limits: &[Time],
    ) -> Result<(), IntakeError> {
        let Some(points) = parcel.unpack().filter(|_| self.answering.unconfirmed.len() < MOST_WAITING) else {
            return Ok(());
        };
        // It may have yet to hear that a sensor has come, or have heard that it has gone again. The sender keeps those readings.
        let is_here = |name: &str| self.latest_stay(name).is_some_and(|stay| stay.left.is_none());
        let number = |name: &String| self.numbering.all_of_name(name).last().copied().filter(|_| is_here(name));
        let numbers = Vec::from_iter(parcel.names.iter().map(number));
        let (mut taken, mut stamps) = (BTreeMap::<Option<Doubt>, Vec<_>>::new(), HashMap::new());
        let (mut outcomes, mut first) = (vec![Outcome::Unknown; points.len()], 0);
        for run in points.chunk_by(|a, b| a.0 == b.0) {
            let (name, mut indexes) = (run[0].0, Vec::from_iter(first..first + run.len()));
            first += run.len();
            let Some(sensor) = numbers[name] else { continue };
            indexes.retain(|&index| parcel.untimed(index).is_none() || !self.may_yet_be_sent(points[index].1.time));
            let (twins, findings) =
                self.twins_in((message.peer, parcel), &points, indexes.iter().copied(), Among::All)?;
            if findings.wants_more {
                indexes.drain(..).for_each(|index| outcomes[index] = Outcome::TellMore);
            }
            for index in indexes {
                let (Point { time, value }, twin) = (points[index].1, twins.get(&index));
                let reading = Reading { sensor, time, value };
                outcomes[index] = Outcome::Taken;
                let (twin, mark) =
                    if let Some(&Twin::Uncounted(mark)) = twin { (None, Some(mark)) } else { (twin, None) };
                let id = parcel.untimed(index).map(|it| it.passed_by((message.peer, time), mark));
                let passed = id.map(|id| Stamp { id, count: 1, ..Stamp::default() }.of(reading));
                let passed = if twin.is_some() { passed.map(Stamp::as_twin) } else { passed };
                stamps.extend(parcel.stamp_of(index, reading).or(passed).map(|stamp| ((reading.sensor, time), stamp)));
                let doubt = match twin {
                    Some(Twin::Same) => continue,
                    _ if Some(&time) > limits.get(name) => Some(Doubt::Key),
                    twin => twin.map(|_| Doubt::Twin),
                };
                taken.entry(doubt).or_default().push(reading);
            }
        }
        // One that is left pending is taken too. If it turns out to have counted elsewhere, nothing here will remember that.
        for (doubt, readings) in taken {
            if doubt.is_some_and(|it| !self.has_room_for_pending(it, readings.len())) {
                return Err(IntakeError::TooManyPending);
            }
            self.take_acknowledged(now, &readings, &stamps, doubt.map_or(Origin::Passed, Origin::Suspect))?;
        }
        let reply = message.reply(&outcomes);
        let through = self.log.tip().last_logged_at().unwrap_or(-1);
        self.answering.unconfirmed.push(Unconfirmed { reply, came_at: now.mono, boot: self.boot, through });
        Ok(())
    }

    /// By index, the twins of some of a parcel's readings, which are of one sensor. One that has a stamp is sought by that instead.
    fn twins_in(
        &mut self,
        (peer, parcel): (DepotId, &Parcel),
        readings: &[(usize, Point)],
        indexes: impl Iterator<Item = usize>,
        among: Among,
    ) -> Result<(HashMap<usize, Twin>, Findings), IntakeError> {
        let indexes = Vec::from_iter(indexes.filter(|&it| !parcel.has_stamp(it)));
        let Some(&first) = indexes.first() else { return Ok(Default::default()) };
        let points = Vec::from_iter(indexes.iter().map(|&it| (readings[it].1, parcel.untimed(it))));
        let name = readings[first].0;
        let findings = self.find_twins((peer, &parcel.names[name]), (&points, parcel.earlier_of(name)), among)?;
        Ok((
            indexes.into_iter().zip(&findings.twins).filter_map(|(index, twin)| Some((index, (*twin)?))).collect(),
            findings,
        ))
    }

    /// Returns when to call again. After a rebase, what it had found or taken may no longer be in the log.
    pub(super) fn answer_if_due(&mut self, now: Now) -> Mono {
        let mono = now.mono;
        let (Answering { checks, unconfirmed, .. }, boot) = (&mut self.answering, self.boot);
        // A gap that is filled ends the session, so a check outlasts that.
        checks.retain(|it| it.boot == boot && mono - it.came_at < RELAY_TIMEOUT);
        unconfirmed.retain(|it| it.boot == boot && mono - it.came_at < RELAY_TIMEOUT);
        let mut replies =
            Vec::from_iter(unconfirmed.extract_if(.., |it| it.through <= self.confirmed).map(|it| it.reply));
        let next = self.answering.checks.iter().position(|it| self.check_due_at(it) <= mono);
        if let Some(mut check) = next.and_then(|place| self.answering.checks.remove(place)) {
            let has_time = mono - check.came_at < CHECK_TIMEOUT;
            let searched = self
                .search_on(now, &mut check, has_time)
                .inspect_err(|error| self.note_failure(error, "cannot search the log"));
            if searched.is_ok() && check.outcomes.len() < check.readings.len() && has_time {
                self.answering.checks.push_back(check);
            } else {
                replies.push(check.reply());
            }
        }
        replies.into_iter().for_each(|reply| self.send_relayed(mono, reply));
        self.answering.checks.iter().map(|it| self.check_due_at(it)).min().unwrap_or(Mono::NEVER)
    }

    fn check_due_at(&self, check: &Check) -> Mono {
        match check.awaits {
            _ if self.session.is_none() => Mono::NEVER,
            Some(end) if self.holes.is_fetching(end) => check.came_at + CHECK_TIMEOUT,
            _ => check.came_at,
        }
    }

    fn search_on(&mut self, now: Now, check: &mut Check, may_wait: bool) -> io::Result<()> {
        let Check { question, readings, outcomes, earlier, awaits, .. } = check;
        let (Body::Check(_, parcel), Some(&(name, first))) = (&question.body, readings.get(outcomes.len())) else {
            return Ok(());
        };
        let (sensor, numbers) = (&parcel.names[name], self.numbering.all_of_name(&parcel.names[name]).to_vec());
        let near = searched_together(parcel, readings, outcomes.len());
        // A message that waited may have been dated here at any time since.
        let earliest = near.clone().filter_map(|it| Some(parcel.untimed(it)?.age.earliest(readings[it].1.time))).min();
        let has_any = |gap: &Gap| earliest.is_some_and(|it| it <= gap.newest) && gap.after < first.time;
        let gaps = Vec::from_iter(self.log.gaps().into_iter().filter(has_any));
        if let Some(gap) = gaps.into_iter().rfind(|&gap| self.fetch_gap(gap) && may_wait) {
            *awaits = Some(gap.end);
            return Ok(());
        }
        let (twins, findings) = match self.twins_in((question.peer, parcel), readings, near.clone(), Among::Counted) {
            Err(IntakeError::Log(error)) => return Err(error),
            Err(_) => return Ok(()),
            Ok(found) => found,
        };
        if findings.wants_more {
            outcomes.resize(near.end, Outcome::TellMore);
            return Ok(());
        }
        earlier.entry(name).or_insert(findings.earlier);
        let mut stamps = StampReader::default();
        for &(_, point @ Point { time, value }) in &readings[near] {
            let stamp =
                numbers.last().and_then(|&sensor| parcel.stamp_of(outcomes.len(), Reading { sensor, time, value }));
            let untimed = parcel.untimed(outcomes.len());
            let own = numbers.last().zip(untimed).map(|(&sensor, it)| it.as_twin(Reading { sensor, time, value }));
            match own.map(|own| self.has_counted(now, Incoming { sensor, time, value }, own)) {
                None | Some(Ok(false)) => {}
                Some(Ok(true)) => {
                    outcomes.push(Outcome::Taken);
                    continue;
                }
                Some(Err(IntakeError::Log(error))) => return Err(error),
                Some(Err(_)) => break,
            }
            let found = match stamp.map(|stamp| self.find_sending(now, Incoming { sensor, time, value }, stamp)) {
                Some(Ok(found)) => found,
                Some(Err(IntakeError::Log(error))) => return Err(error),
                Some(Err(_)) => break,
                None => match twins.get(&outcomes.len()) {
                    Some(twin) => {
                        outcomes.push(if *twin == Twin::Same { Outcome::Taken } else { Outcome::Alike });
                        continue;
                    }
                    None => self.log.find(&numbers, time)?,
                },
            };
            let may_be_taken = match found {
                Found::There(own) => own.time == time && (stamp.is_some() || untimed.is_some()),
                // That may be said of another sending's time, if one is pending here.
                Found::Absent => stamp.is_some(),
                Found::Lacks(_) => false,
            };
            let is_rival =
                may_be_taken && stamps.of(self, sensor, time)?.is_some_and(|own| is_of_another(own, stamp, untimed));
            outcomes.push(match found {
                _ if is_rival => Outcome::Conflict,
                Found::There(logged) => Outcome::of(point.value, Some(logged.value)),
                Found::Absent if self.holds_other_change(Incoming { sensor, time, value }) => Outcome::Conflict,
                Found::Absent => Outcome::Absent,
                Found::Lacks(gap) if self.fetch_gap(gap) && may_wait => {
                    *awaits = Some(gap.end);
                    break;
                }
                Found::Lacks(_) => Outcome::Unknown,
            });
        }
        Ok(())
    }

    /// No other process has the same, so a late reply to one is never taken for a reply to this.
    pub(crate) fn next_relay_id(&mut self) -> u64 {
        self.answering.asked += 1;
        self.boot.wrapping_add(self.answering.asked)
    }

    pub(crate) fn send_relayed(&mut self, mono: Mono, message: Relayed) {
        if let Some(session) = &self.session {
            self.parents.send(mono, session.conn, DepotToHub::Relayed(message.signed_by(&*self.notary)), &mut self.out);
        }
    }
}

/// The readings from the `first` that are searched for in one go. Those without times are counted, and so must not be parted.
fn searched_together(parcel: &Parcel, readings: &[(usize, Point)], first: usize) -> Range<usize> {
    let own = first..first + readings[first..].iter().take_while(|it| it.0 == readings[first].0).count();
    let is_near = |&index: &usize| (readings[index].1.time - readings[first].1.time).abs() <= SEARCHED_AT_ONCE;
    if own.clone().any(|it| parcel.untimed(it).is_some()) {
        own
    } else {
        first..first + own.take_while(is_near).count()
    }
}
