//! Holds a depot's log at the close to its receipts.
//!
//! The log is believed only about *when* a reading counts, and only once something can have changed that. *Whether* it counts is
//! decided here: each distinct reading that was acknowledged must be there once, with its value, and no other. One may be
//! missing only if every time that it was sent, it went to a disk that was lost or damaged before any root covered it.

use std::collections::{HashMap, HashSet};

use super::corrections::Step;
use super::faults::{Fault, Faults, Node};
use super::fleet::Fleet;
use super::record::{Sighting, Watched};
use super::sent::{Batch, Line, Reading, Sent};
use super::violation::{Kind, Violations};
use super::{LOG_TIME_SLACK, Ms, holes, losses};

/// Each time that a reading was acknowledged: its batch's place, and the reading under that batch's labels.
type Receipts = Vec<(usize, Reading)>;
/// As in a [`History`](super::history::History).
type BatchesAndSteps = (Vec<(Ms, Vec<Reading>)>, Vec<(Ms, Step)>);

pub struct Witness<'a> {
    pub fleet: &'a Fleet,
    pub depot: usize,
    pub sent: &'a Sent,
    pub watched: &'a Watched,
    pub faults: &'a Faults,
}

impl Witness<'_> {
    pub fn check(&self, log: &[Line], found: &mut Violations) -> BatchesAndSteps {
        let (Witness { fleet, sent, .. }, name) = (self, &self.fleet.depots[self.depot].name);
        let mut receipts = HashMap::<_, Receipts>::new();
        for (place, batch) in sent.batches.iter().enumerate() {
            for &reading in &batch.taken {
                receipts.entry((fleet.name_of(reading.sensor), reading.time)).or_default().push((place, reading));
            }
        }
        let (mut seen, mut batches, mut steps) = (HashSet::new(), Vec::<(Ms, Vec<Reading>)>::new(), Vec::new());
        let (stands_to, has_true_clock) = (self.stands_to(), self.faults.wrong_clocks(Some(self.depot)).is_empty());
        let mut lines = [&self.trimmed(log), log].concat();
        self.add_those_in_a_hole(&mut lines, &receipts);
        for line @ &Line { logged_at, time, value, .. } in &lines {
            let mut complain = |kind, why: &str| found.add(kind, logged_at, || format!("{name} has {line:?} {why}"));
            if !seen.insert((line.name, time)) {
                complain(Kind::Count, "twice");
                continue;
            }
            let reading = if fleet.is_moved(line.name) {
                // Either depot may have been sent it, so `moves` checks it.
                let Some(sensor) = fleet.sensor_at(self.depot, fleet.sensors[line.name].name(), 0) else {
                    complain(Kind::Count, "of a sensor that was never there");
                    continue;
                };
                Reading { sensor, time, value }
            } else {
                let Some(all) = receipts.get(&(line.name, time)) else {
                    complain(Kind::Count, "that it never acknowledged");
                    continue;
                };
                let given = |it: &(usize, Reading)| sent.batches[it.0].logged_at;
                let own = all.iter().find(|it| given(it) == Some(logged_at));
                let stands = !sent.batches[all[0].0].has_pending && given(&all[0]).is_some_and(|at| at <= stands_to);
                if own != all.first() && stands {
                    complain(Kind::Receipt, &format!("whose receipt said {:?}", given(&all[0])));
                } else if own.is_none() && has_true_clock && logged_at < time - LOG_TIME_SLACK {
                    complain(Kind::Clock, "logged before it was read");
                }
                steps.extend(own.filter(|it| self.is_first_disk(it.0)).map(|it| (logged_at, sent.batches[it.0].step)));
                // One that counts later than it was acknowledged keeps its labels too.
                let reading = own.unwrap_or(&all[0]).1;
                if reading.thousandths() != (Reading { value, ..reading }).thousandths() {
                    complain(Kind::Count, &format!("that was sent as {}", reading.value));
                }
                reading
            };
            match batches.last_mut().filter(|batch| batch.0 == logged_at) {
                Some(batch) => batch.1.push(reading),
                None => batches.push((logged_at, vec![reading])),
            }
        }
        receipts.retain(|key, all| !seen.contains(key) && !fleet.is_moved(key.0) && !self.may_be_gone(all));
        let (is_in_doubt, lacking) = (self.doubts(&batches), receipts.len());
        receipts.retain(|_, all| !all.iter().any(|(place, it)| is_in_doubt(*place, it)));
        let (kept, shown) = (lacking - receipts.len(), self.sightings().last().map_or(0, |seen| seen.source.pending));
        if kept as u64 > shown {
            found
                .add(Kind::Count, self.watched.end, || format!("{name} has kept {kept} for a hole, and shows {shown}"));
        }
        if let Some(first) = receipts.values().map(|all| all[0]).min_by_key(|it| it.0) {
            let (count, at) = (receipts.len(), sent.batches[first.0].logged_at);
            found.add(Kind::Count, first.1.time, || format!("{name} lacks {count}, from {:?} at {at:?}", first.1));
        }
        steps.dedup();
        (batches, steps)
    }

    /// Its log may begin after its last break, or have a hole. The archive says when those readings counted, or else their receipts do.
    fn add_those_in_a_hole(&self, lines: &mut Vec<Line>, receipts: &HashMap<(usize, Ms), Receipts>) {
        let Some((from, to)) = holes::lacking(self.sightings()) else { return };
        let listed = HashSet::<_>::from_iter(lines.iter().map(|line| (line.name, line.time)));
        for (&(name, time), all) in receipts.iter().filter(|(key, _)| !listed.contains(key)) {
            let archived = self.sent.archived.as_ref().and_then(|it| it.log_times.get(self.fleet.sensors[name].name()));
            let given = || self.sent.batches[all.iter().find(|it| !self.may_have_lost(it.0))?.0].logged_at;
            let logged_at = archived.and_then(|times| times.get(&time).copied()).or_else(given);
            let line = |logged_at| Line { logged_at, name, time, value: all[0].1.value };
            lines.extend(logged_at.filter(|at| (from..=to).contains(at)).map(line));
        }
        lines.sort_by_key(|line| (line.logged_at, line.time, line.name));
    }

    /// Whether a batch may leave a reading pending for good. "A reading that is no newer than the depot's newest at the hole's end is
    /// pending until that log turns up." Its receipt says so, unless a new disk took it while that still waited for its log.
    pub fn doubts(&self, counted: &[(Ms, Vec<Reading>)]) -> impl Fn(usize, &Reading) -> bool + use<> {
        let end = holes::lacking(self.sightings()).map(|it| it.1);
        let newest =
            counted.iter().take_while(|batch| Some(batch.0) <= end).flat_map(|it| &it.1).map(|it| it.time).max();
        let back_at =
            self.sightings().iter().find(|it| it.source.covered_to > end && !it.source.stale).map(|it| it.from);
        let is_in_doubt = |(place, batch): (usize, &Batch)| {
            batch.has_pending || !self.is_first_disk(place) && batch.logged_at.is_some_and(|at| Some(at) < back_at)
        };
        let batches = Vec::from_iter(self.sent.batches.iter().enumerate().map(is_in_doubt));
        move |place, reading| batches[place] && Some(reading.time) <= newest
    }

    /// What a depot that trims no longer lists, by its receipts.
    fn trimmed(&self, log: &[Line]) -> Vec<Line> {
        let is_gone = |at: &Ms| Some(*at) <= self.sent.trimmed_to && log.first().is_none_or(|it| *at < it.logged_at);
        let gone = self.sent.batches.iter().filter_map(|batch| Some((batch.logged_at.filter(is_gone)?, &batch.taken)));
        let line = |logged_at, it: &Reading| Line {
            logged_at,
            name: self.fleet.name_of(it.sensor),
            time: it.time,
            value: it.value,
        };
        gone.flat_map(|(at, readings)| readings.iter().map(move |it| line(at, it))).collect()
    }

    fn sightings(&self) -> &[Sighting] {
        &self.watched.depots[self.depot].sightings
    }

    /// An old copy may log under an old fleet.
    fn is_first_disk(&self, batch: usize) -> bool {
        self.sent.losses.first().is_none_or(|loss| batch < loss.batches)
    }

    /// Receipts up to this log time stand. They were covered before anything could change them.
    fn stands_to(&self) -> Ms {
        let clones = self.faults.of(Node::Depot(self.depot)).filter(|it| it.fault == Fault::Clone).map(|it| it.from);
        let losses = self.sent.losses.iter().map(|loss| loss.at).chain(self.sent.damage.map(|damage| damage.at));
        let covered = clones.chain(losses).min().map(|at| {
            let before = self.sightings().iter().filter(|seen| seen.received[0] < at);
            before.max_by_key(|seen| seen.received[0]).and_then(|seen| seen.source.covered_to).unwrap_or(Ms::MIN)
        });
        covered.unwrap_or(Ms::MAX)
    }

    fn may_be_gone(&self, receipts: &Receipts) -> bool {
        receipts.iter().all(|receipt| self.may_have_lost(receipt.0))
    }

    /// Whether a batch went to a disk that was then lost, or that lists it as damaged. A loss must show in `reset_at`, unless nothing
    /// that it took had been covered: no other disk can then tell of it.
    pub fn may_have_lost(&self, batch: usize) -> bool {
        let logged_at = self.sent.batches[batch].logged_at;
        let sources = || self.sightings().iter().map(|seen| &seen.source);
        let is_damaged = logged_at.is_some_and(|at| sources().any(|source| losses::lists(&source.lost, at)));
        let mut took_it = self.sent.losses.iter().filter(|loss| (loss.copied..loss.batches).contains(&batch));
        is_damaged
            || took_it.any(|loss| {
                let earlier = self.sightings().iter().filter(|seen| seen.received[0] < loss.at);
                let covered = earlier.filter_map(|seen| seen.source.covered_to).max();
                let first_lost = self.sent.batches[loss.copied..].iter().find_map(|batch| batch.logged_at);
                let is_shown = sources().filter_map(|it| it.reset_at).any(|at| logged_at.is_none_or(|it| at < it));
                logged_at.is_none_or(|at| Some(at) > covered) && (is_shown || first_lost > covered)
            })
    }
}
