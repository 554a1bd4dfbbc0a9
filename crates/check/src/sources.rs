//! Checks every state in which a source was ever shown: its count, its silent sensors, its staleness and its progress.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use super::faults::{Fault, Faults, Node, Outage, clear_of, may_be_mistimed};
use super::fleet::Fleet;
use super::history::History;
use super::record::{Answered, Sighting, Watched};
use super::sent::{Loss, Sent};
use super::throttling::Ingress;
use super::violation::{Kind, Violations};
use super::witness::Witness;
use super::{GRACE, LOG_TIME_SLACK, Ms, STALE_AFTER, WORST_TIME_ERROR, epochs, holes, losses, throttling};

/// The earliest that a source may be shown as stale.
const MAY_BE_STALE_AFTER: Ms = 6000;
/// A sensor is silent too if its newest reading was this old when it came, beyond what its period allows.
const BEHIND_AFTER: Ms = 300_000;
/// A depot may owe history only after it has been away for longer than this.
const LONG_OUTAGE: Ms = 120_000;
/// A sensor that logged this near to `covered_to` must not be listed as silent.
const NOT_SILENT_WITHIN: Ms = 3000;

/// The evidence about one depot.
struct Case<'a> {
    fleet: &'a Fleet,
    depot: usize,
    name: &'a str,
    history: &'a History,
    sent: &'a Sent,
    watched: &'a Watched,
    faults: &'a Faults,
    ingress: &'a Ingress,
    /// When it had over an hour of readings to report.
    backlogs: &'a [Range<Ms>],
    /// For each sensor, when each reading that was its newest was logged, and its own time.
    logged: HashMap<usize, Vec<(Ms, Ms)>>,
    silences: Vec<Range<Ms>>,
    wrong_clocks: Vec<Range<Ms>>,
    wrong_root_clocks: Vec<Range<Ms>>,
    /// When the contract lets it stay stale although it has a path. A wrong clock is no such excuse.
    excused: Vec<Range<Ms>>,
}

pub fn check(
    fleet: &Fleet,
    depot: usize,
    (history, sent): (&History, &Sent),
    watched: &Watched,
    faults: &Faults,
    (ingress, backlogs): (&Ingress, &[Range<Ms>]),
    found: &mut Violations,
) {
    let mut logged: HashMap<_, _> = fleet.depots[depot].sensors.iter().map(|&sensor| (sensor, Vec::new())).collect();
    for (logged_at, reading, _) in history.arrivals(fleet).filter(|(.., is_newest)| *is_newest) {
        logged.entry(reading.sensor).or_default().push((logged_at, reading.time));
    }
    let wrong_clocks = faults.wrong_clocks(Some(depot));
    let excused = watched.jumps();
    let (name, silences) = (&fleet.depots[depot].name, faults.silences(Node::Depot(depot)));
    let case = Case {
        fleet,
        depot,
        name,
        history,
        sent,
        watched,
        faults,
        ingress,
        backlogs,
        logged,
        silences,
        wrong_clocks,
        wrong_root_clocks: faults.wrong_clocks(None),
        excused,
    };
    let sightings = Vec::from_iter(&watched.depots[depot].sightings);
    sightings.iter().for_each(|seen| case.check_sighting(seen, found));
    // Roots that learn of several resets together show the first, and in an epoch they learn of each again.
    let epoch_of = |seen: &Sighting| watched.epochs.partition_point(|it| it.noticed < seen.received[0]);
    sightings.chunk_by(|a, b| epoch_of(a) == epoch_of(b)).for_each(|sightings| case.check_resets(sightings, found));
    losses::check(name, &sightings, sent, history, found);
    case.check_hubs(found);
    case.check_silences_shown(found);
    case.check_rows_current(found);
    case.check_closing(found);
}

/// All that can be asked of a depot whose record was lost: that its counts are ones it could have had, and that it is gone.
pub fn check_lost(fleet: &Fleet, depot: usize, history: &History, watched: &Watched, found: &mut Violations) {
    let (name, sightings) = (&fleet.depots[depot].name, &watched.depots[depot].sightings);
    sightings.iter().for_each(|seen| check_count(name, history, seen, found));
    if let Some(closing) = watched.snapshots.last().filter(|closing| !closing.sources[depot].stale) {
        found.add(Kind::HiddenStale, closing.moment, || format!("{name} is said to be lost, but is not stale"));
    }
}

/// The part of a silence in which the depot must be shown as stale.
fn overdue(silence: &Range<Ms>, stale_after: Ms) -> Range<Ms> {
    silence.start + stale_after + LOG_TIME_SLACK..silence.end
}

fn check_count(name: &str, history: &History, Sighting { source, from, .. }: &Sighting, found: &mut Violations) {
    let acknowledged = history.readings_to(source.covered_to);
    if source.readings != acknowledged {
        found.add(Kind::Count, *from, || format!("{name} acknowledged {acknowledged}, but {source:?}"));
    }
}

impl Case<'_> {
    fn leeway(&self) -> Ms {
        self.fleet.depots[self.depot].leeway()
    }

    fn check_sighting(&self, seen: &Sighting, found: &mut Violations) {
        check_count(self.name, self.history, seen, found);
        let (least, greatest) = self.history.steps_at(seen.source.covered_to);
        if !(least..=greatest).contains(&seen.source.step) {
            let (name, source) = (self.name, &seen.source);
            found.add(Kind::Coverage, seen.from, || {
                format!("{name} logged under steps {least} and {greatest}: {source:?}")
            });
        }
        if seen.source.covered_to > Some(seen.until + WORST_TIME_ERROR) {
            found.add(Kind::Clock, seen.from, || format!("{} is far in the future: {:?}", self.name, seen.source));
        }
        if seen.source.owed.is_some_and(|(from, to)| to - from <= LONG_OUTAGE || Some(to) > seen.source.covered_to) {
            found
                .add(Kind::Coverage, seen.from, || format!("{} owes for no long outage: {:?}", self.name, seen.source));
        }
        if seen.source.stale {
            self.check_stale(seen, found);
        } else {
            self.check_fresh(seen, found);
        }
    }

    /// How far ahead of true time the depot's log is known to have been, around one of its times. A wrong clock can put it
    /// there, and it comes back only slowly. A time that was seen before it had come shows by how much, at least.
    fn lead(&self, log_time: Option<Ms>, moment: Ms) -> Ms {
        let Some(log_time) = log_time.filter(|_| may_be_mistimed(&self.wrong_clocks, moment, true)) else { return 0 };
        let sightings = self.watched.depots[self.depot].sightings.iter();
        let shown = sightings.filter_map(|seen| Some((seen.from, seen.source.covered_to?)));
        let near = self.sent.mistimed.iter().copied().chain(shown).filter(|it| (it.1 - log_time).abs() <= STALE_AFTER);
        near.map(|(seen, time)| time - seen).max().unwrap_or(0).max(0)
    }

    /// `reset_at` is a time that was covered before a disk was lost, or before a copy or its depot had a turn. It stays shown.
    fn check_resets(&self, sightings: &[&Sighting], found: &mut Violations) {
        let clones = self.faults.of(Node::Depot(self.depot)).filter(|it| it.fault == Fault::Clone);
        let losses = self.sent.losses.iter().map(|loss| (loss.at, loss.at));
        let causes = Vec::from_iter(losses.chain(clones.map(|clone| (clone.from, clone.to))));
        let mut shown = Vec::from_iter(sightings.iter().filter_map(|seen| seen.source.reset_at));
        shown.sort_unstable();
        shown.dedup();
        for Sighting { source, from, .. } in sightings {
            let explains = |&(began, ended): &(Ms, Ms)| {
                began <= *from && source.reset_at <= Some(ended + LOG_TIME_SLACK + self.lead(source.reset_at, ended))
            };
            let passes = |&at: &Ms| source.covered_to.is_some_and(|to| at < to && !self.is_whole_before_a_loss(at, to));
            let is_hidden = shown.iter().filter(|&&at| source.reset_at < Some(at)).any(passes);
            let is_founded =
                source.reset_at.is_none() || source.reset_at <= source.covered_to && causes.iter().any(explains);
            if is_hidden || !is_founded {
                found.add(Kind::Reset, *from, || format!("{} has {causes:?}, and {shown:?}: {source:?}", self.name));
            }
        }
    }

    /// An old copy's `reset_at` is its last batch, and the disk that it replaced may have reported past that. Such coverage hides
    /// nothing, if it is from before the first loss that could have given this `reset_at`, and all that was acknowledged in it counts.
    fn is_whole_before_a_loss(&self, reset_at: Ms, covered_to: Ms) -> bool {
        let could_give_it = |loss: &&Loss| reset_at <= loss.at + LOG_TIME_SLACK + self.lead(Some(reset_at), loss.at);
        let Some(loss) = self.sent.losses.iter().find(could_give_it) else { return false };
        let counts = |at: Ms| self.history.batches.binary_search_by_key(&at, |it| it.0).is_ok();
        let acknowledged = self.sent.batches[..loss.batches].iter().filter_map(|it| it.logged_at);
        covered_to <= loss.at + self.lead(Some(covered_to), loss.at)
            && acknowledged.filter(|at| (reset_at + 1..=covered_to).contains(at)).all(counts)
    }

    fn check_stale(&self, Sighting { source, first, from, until, .. }: &Sighting, found: &mut Violations) {
        let (name, home) = (self.name, self.fleet.depots[self.depot].home);
        let age = source.covered_to.map(|to| first - to);
        let ahead = age.is_some_and(|age| age < 0);
        // A root that has restarted has no proof of an earlier confirmation, until a hub repeats that.
        let restarts = |it: &Outage| it.fault.kills() && it.from <= *from && Some(it.to + GRACE) > source.covered_to;
        // Nor is it known to the second how far ahead a quiet depot's log still is, once a clock has been wrong.
        let is_unsure = self.faults.of(Node::Root).any(restarts) || may_be_mistimed(&self.wrong_clocks, *from, true);
        let least = MAY_BE_STALE_AFTER + if is_unsure { 0 } else { self.leeway() };
        if age.is_some_and(|age| age + self.lead(source.covered_to, *from) < least - LOG_TIME_SLACK)
            && !may_be_mistimed(&self.wrong_clocks, *from, ahead)
        {
            found.add(Kind::WronglyStale, *from, || format!("{name} is stale too soon: {source:?}"));
        }
        let owed = |answer: &&Answered| {
            (*from..=*until).contains(&answer.moment)
                && self.faults.is_owed(self.depot, answer.moment)
                && clear_of(&self.excused, answer.moment - GRACE, answer.moment)
                && !(throttling::names_its_hub(answer, source, home) && self.ingress.waives(answer))
                && !self.ingress.drains(self.backlogs, answer.moment)
                && !epochs::may_await_archive(self.watched, self.faults, (self.depot, source), answer.moment)
                && !holes::may_await_archive(&self.history.breaks, self.watched, source.covered_to, answer.moment)
        };
        if let Some(answer) = self.watched.answers.iter().find(owed) {
            found.add(Kind::Progress, answer.moment, || {
                let hub = |hub: &u32| self.fleet.hubs[*hub as usize].as_str();
                format!(
                    "{name} of {} has had a path for 30 s, but is stale from {from} until {until} under {:?}, \
                     covered to {:?}, reset at {:?}, with {:?} throttled{}",
                    self.fleet.hubs[home],
                    source.hub.as_ref().map(hub),
                    source.covered_to,
                    source.reset_at,
                    answer.throttled.iter().map(hub).collect::<Vec<_>>(),
                    if self.ingress.waives(answer) { "" } else { " and nothing waived" },
                )
            });
        }
    }

    /// Whether an answer was given when a silence was overdue. One from a root whose clock is a few seconds behind cannot be
    /// told from one that has waited in its stream, so it may have been given at any time until it arrived.
    fn is_overdue(&self, silence: &Range<Ms>, moment: Ms, received: Ms) -> bool {
        overdue(silence, STALE_AFTER + self.leeway()).contains(&moment)
            && (received < silence.end || !may_be_mistimed(&self.wrong_root_clocks, received, false))
    }

    fn check_fresh(&self, seen: &Sighting, found: &mut Violations) {
        let (name, Sighting { source, first, last, from, until, received, .. }) = (self.name, seen);
        let long_gone =
            |gap: &&Range<Ms>| self.is_overdue(gap, *from, received[0]) || self.is_overdue(gap, *until, received[1]);
        if let Some(gap) = self.silences.iter().find(long_gone) {
            found.add(Kind::HiddenStale, *until, || format!("{name} is gone since {}, but {source:?}", gap.start));
        }
        for (&sensor, times) in &self.logged {
            let is_working = self.fleet.sensors[sensor].steps.contains(&source.step);
            let grace = 2 * self.fleet.period(sensor).unwrap_or(0) + self.fleet.uploads_every(sensor).unwrap_or(0);
            let (last_logged, own_time) = times[..times.partition_point(|it| Some(it.0) <= source.covered_to)]
                .last()
                .copied()
                .filter(|it| Some(it.0) > source.broke_at)
                .unzip();
            // A log may be ahead, but no reading came after an answer that covers it.
            let came_by = last_logged.map(|at| at.min(received[0].max(*first)));
            let is_behind = came_by.zip(own_time).is_some_and(|(came_by, time)| came_by - time > BEHIND_AFTER + grace);
            // A wrong clock leaves a log ahead for long afterwards.
            let has_true_dates = self.wrong_clocks.is_empty() && self.wrong_root_clocks.is_empty();
            let evidence =
                || format!("{} last logged at {last_logged:?}: {name} {source:?}", self.fleet.sensors[sensor].name());
            match source.silent.iter().find(|entry| entry.0 as usize == sensor) {
                None if is_working
                    && last - last_logged.map_or(self.watched.start, |time| time + grace)
                        > STALE_AFTER + self.leeway() =>
                {
                    found.add(Kind::HiddenStale, *until, evidence);
                }
                None if is_working && is_behind && has_true_dates => found.add(Kind::HiddenStale, *until, evidence),
                None => {}
                Some((_, shown)) => {
                    let recent = last_logged.is_some_and(|time| Some(time + NOT_SILENT_WITHIN) >= source.covered_to);
                    let is_early = grace > 0 && last_logged.is_some_and(|time| first - time < grace);
                    if (recent || is_early) && !is_behind || *shown != last_logged {
                        found.add(Kind::WronglyStale, *until, evidence);
                    }
                }
            }
        }
    }

    /// What was logged after a hub fell silent cannot have come through it. `hub` decides what `throttled` excuses.
    fn check_hubs(&self, found: &mut Violations) {
        let mut silences = HashMap::new();
        for Sighting { source, from, .. } in &self.watched.depots[self.depot].sightings {
            let Some((hub, to)) = source.hub.map(|hub| hub as usize).zip(source.covered_to) else { continue };
            let silences = silences.entry(hub).or_insert_with(|| self.faults.silences(Node::Hub(hub)));
            let bars = |gap: &Range<Ms>| gap.start < to - LOG_TIME_SLACK && from + LOG_TIME_SLACK < gap.end;
            if silences.iter().any(bars) && !may_be_mistimed(&self.wrong_clocks, *from, true) {
                let (name, hub) = (self.name, &self.fleet.hubs[hub]);
                found.add(Kind::Coverage, *from, || format!("{name} cannot have come through {hub}: {source:?}"));
            }
        }
    }

    /// A depot whose log time is ahead can be shown in one state until after it is back. It must be stale in every
    /// answer in between.
    fn check_silences_shown(&self, found: &mut Violations) {
        let (name, sightings) = (self.name, &self.watched.depots[self.depot].sightings);
        let stale: Vec<_> = sightings.iter().filter(|seen| seen.source.stale).collect();
        for gap in &self.silences {
            let hides =
                |answer: &&Answered| !stale.iter().any(|seen| (seen.from..=seen.until).contains(&answer.moment));
            let is_overdue = |answer: &&Answered| self.is_overdue(gap, answer.moment, answer.received);
            for answer in self.watched.answers.iter().filter(is_overdue).filter(hides) {
                found.add(Kind::HiddenStale, answer.moment, || format!("{name} is gone since {}", gap.start));
            }
        }
    }

    /// Once every depot is owed progress, no row may be over 10 s behind.
    fn check_rows_current(&self, found: &mut Violations) {
        let reaches = &self.watched.depots[self.depot].reaches;
        let mut reached = 0;
        for answer in self.watched.answers.iter().filter(|answer| answer.held_rows > 0 && !self.ingress.waives(answer))
        {
            reached += reaches[reached..].iter().take_while(|reach| reach.at <= answer.received).count();
            let to = reaches[..reached].last().map(|reach| reach.to);
            if to < Some(answer.time - STALE_AFTER - self.leeway())
                && clear_of(&self.excused, answer.moment - GRACE, answer.moment)
                && !self.ingress.drains(self.backlogs, answer.moment)
                && self.faults.all_are_owed(answer.moment)
            {
                let name = self.name;
                return found
                    .add(Kind::Progress, answer.moment, || format!("all is well, but a row has {name} at {to:?}"));
            }
        }
    }

    /// Promise 1: in the end, everything counts. A count that does not fit its own coverage has been found already, as in any answer.
    fn check_closing(&self, found: &mut Violations) {
        let Some(closing) = self.watched.snapshots.last().filter(|_| self.watched.closed) else { return };
        let (source, all) = (&closing.sources[self.depot], self.history.readings());
        if source.step != self.fleet.corrections.len() {
            found.add(Kind::Progress, closing.moment, || format!("{} lacks the last fleet: {source:?}", self.name));
        }
        if source.owed.is_some() {
            found.add(Kind::Progress, closing.moment, || format!("{} never pays what it owes: {source:?}", self.name));
        }
        let &Case { fleet, depot, sent, watched, faults, .. } = self;
        let is_in_doubt = Witness { fleet, depot, sent, watched, faults }.doubts(&self.history.batches);
        let doubted = (0..).zip(&sent.batches).flat_map(|(place, batch)| batch.taken.iter().map(move |it| (place, it)));
        let doubted = doubted.filter(|&(place, it)| is_in_doubt(place, it)).map(|it| it.1);
        let may_be_pending = HashSet::<_>::from_iter(doubted.map(|it| (fleet.name_of(it.sensor), it.time))).len();
        if self.history.readings_to(source.covered_to) < all || source.pending > may_be_pending as u64 {
            found.add(Kind::CountLate, closing.moment, || {
                format!("{} acknowledged {all} in all, but {source:?}", self.name)
            });
        }
    }
}
