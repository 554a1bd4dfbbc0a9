//! The figures of a rehearsal: what was throttled and stale, and what the bytes were spent on.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::json;
use tiertrack_check::faults::Faults;
use tiertrack_check::fleet::Fleet;
use tiertrack_protocol::message::{HubReport, HubToRoot, MemberReport};
use tiertrack_protocol::packets::HANDSHAKE_BYTES;
use tiertrack_query::{DepotId, Millis, Stage};
use tiertrack_root::{Command, LinkEvent, State};

use super::control_room::ControlRoom;
use super::node::START;
use super::recovery::{History, LongOutage};
use super::{incidents, recovery};
use crate::bench::excursions::FAILED_FROM;
use crate::bench::workload::Workload;

/// A root's daemon waits so long for an excursion that it has been told of, before it raises the alarm `unlisted`.
const UNLISTED_ALARM_AFTER: Millis = 5000;

/// By now a network's start has left the minute, and the depots that it held up have had their 30 s.
const STEADY_FROM: Millis = 90_000;

/// How a depot was shown in one second.
pub(super) struct Sighting {
    pub at: Millis,
    pub depot: usize,
    /// The hub that it was shown under.
    pub hub: Option<usize>,
    is_waived: bool,
    pub is_stale: bool,
    pub age: Millis,
    pub owes: bool,
    pub owes_runs: bool,
}

pub struct Tally<'a> {
    fleet: &'a Fleet,
    is_traced: bool,
    counted_from: Millis,
    outage: Option<(LongOutage, History)>,
    /// The depots of that outage which have yet to be seen owing nothing, and when the last was.
    unsettled: BTreeSet<usize>,
    pub settled_at: Option<Millis>,
    /// The total at each second since `counted_from`.
    ingress: Vec<i64>,
    sightings: Vec<Sighting>,
    /// The spacing of reports at each second in which the roots answered.
    spacings: Vec<Millis>,
    /// By kind of message, their number and what the roots charged for them.
    costs: BTreeMap<String, (u64, i64)>,
    /// When each depot's first failed unit was confirmed, and when the root listed it.
    first_listings: BTreeMap<DepotId, (Millis, Millis)>,
    /// The same, until it paged: by that listing, or by the alarm that one is on its way.
    first_alerts: BTreeMap<DepotId, (Millis, Millis)>,
}

impl<'a> Tally<'a> {
    pub(super) fn new(fleet: &'a Fleet, is_traced: bool, counted_from: Millis, outage: Option<LongOutage>) -> Self {
        let (sightings, spacings, costs, first_listings, first_alerts) = Default::default();
        let (unsettled, settled_at) = (outage.iter().flat_map(|it| it.away.clone()).collect(), None);
        let outage = outage.map(|it| (it, History::default()));
        Tally {
            fleet,
            is_traced,
            counted_from,
            outage,
            unsettled,
            settled_at,
            ingress: vec![0],
            sightings,
            spacings,
            costs,
            first_listings,
            first_alerts,
        }
    }

    /// Call after every step.
    pub fn note(&mut self, at: Millis, room: &mut ControlRoom, ingress: i64) {
        if at <= self.counted_from {
            self.ingress[0] = ingress;
            return room.commands.clear();
        }
        room.commands.drain(..).for_each(|(at, command)| self.charge(at, &command));
        if at % 1000 != 0 {
            return;
        }
        self.ingress.push(ingress);
        let Some(answers) = room.answers(at) else { return };
        self.spacings.push(answers.spacing);
        if self.is_traced {
            let (minute, stale) = (
                ingress - self.ingress[self.ingress.len().saturating_sub(61)],
                answers.sources.iter().filter(|it| it.stale),
            );
            let owing = answers.sources.iter().filter(|it| it.owed.is_some()).count();
            println!("{at} minute {minute}, stale {}, owing {owing}, throttled {:?}", stale.count(), answers.throttled);
        }
        for source in &answers.sources {
            let Some(depot) = self.fleet.depot(&source.depot) else { continue };
            let home = &self.fleet.hubs[self.fleet.depots[depot].home];
            let is_waived = answers.throttled.iter().any(|hub| source.hub == hub || hub == home);
            let age = START + at - source.covered_to.unwrap_or(START);
            let hub = self.fleet.hubs.iter().position(|hub| source.hub == hub);
            let is_back = self.outage.as_ref().is_some_and(|it| at - age >= it.0.during.end);
            if is_back && source.owed.is_none() && self.unsettled.remove(&depot) && self.unsettled.is_empty() {
                self.settled_at = Some(at);
            }
            self.sightings.push(Sighting {
                at,
                depot,
                hub,
                is_waived,
                is_stale: source.stale,
                age,
                owes: source.owed.is_some(),
                owes_runs: room.state.cursor(depot as DepotId).debt.runs(0).next().is_some(),
            });
        }
    }

    fn charge(&mut self, at: Millis, command: &Command) {
        let Command::Link { root, event, .. } = command else { return };
        let text = match &event.event {
            LinkEvent::Heard { message: HubToRoot::Report(report), .. } => {
                report.members.iter().for_each(|member| self.time_alerts(at, member));
                if let Some((outage, history)) = self.outage.as_mut().filter(|it| at >= it.0.during.end) {
                    history.note(outage, event.hub, report);
                }
                describe(report)
            }
            LinkEvent::Heard { message: message @ HubToRoot::Unlisted(depots), .. } => {
                depots
                    .iter()
                    .for_each(|&(depot, time)| self.note_alert(depot, time - START, at + UNLISTED_ALARM_AFTER));
                format!("{message:?}")
            }
            LinkEvent::Heard { message: HubToRoot::Presence(it), .. } => format!("Presence {} {it:?}", it.len()),
            LinkEvent::Heard { message, .. } => format!("{message:?}"),
            other => format!("{other:?}"),
        };
        self.is_traced.then(|| {
            println!("{at} hub {} at {root}: {} + {} {text:.300}", event.hub, event.on_credit, event.overhead)
        });
        let kind: String = text.chars().take_while(char::is_ascii_alphabetic).collect();
        let handshake = if kind == "Hello" { HANDSHAKE_BYTES as i64 } else { 0 };
        let (own, rest) = (i64::from(event.on_credit) + handshake, i64::from(event.overhead) - handshake);
        for (kind, bytes) in [(kind, own), ("Acknowledgements and pings".to_owned(), rest)] {
            let sum = self.costs.entry(kind).or_default();
            *sum = (sum.0 + u64::from(bytes > 0), sum.1 + bytes);
        }
    }

    fn time_alerts(&mut self, at: Millis, member: &MemberReport) {
        let failures = member.excursions.iter().filter(|it| it.extremes.is_some_and(|it| it.max >= FAILED_FROM * 100));
        if let Some(first) = failures.filter(|it| matches!(it.stage, Stage::Confirmed(_))).map(|it| it.at).min() {
            self.first_listings.entry(member.depot).or_insert((first - START, at));
            self.note_alert(member.depot, first - START, at);
        }
    }

    fn note_alert(&mut self, depot: DepotId, confirmed_at: Millis, at: Millis) {
        let first = self.first_alerts.entry(depot).or_insert((confirmed_at, at));
        first.1 = first.1.min(at);
    }

    /// A Markdown table, and then one line of JSON. Ingress is given as a part of the limit.
    pub fn print(&self, workload: &Workload, faults: &Faults, state: &State) {
        let status = state.status();
        let (limit, seconds) = (status.limit * status.raw_bytes_per_s, self.ingress.len() - 1);
        println!("| message | count | bytes each | of the limit |\n|---|---|---|---|");
        for (kind, &(count, bytes)) in self.costs.iter().filter(|(_, cost)| cost.0 > 0) {
            let percent = 100.0 * bytes as f64 / limit / seconds as f64;
            println!("| {kind} | {count} | {} | {percent:.1}% |", bytes / count as i64);
        }
        let owed = Vec::from_iter(self.sightings.iter().filter(|it| faults.is_owed(it.depot, it.at)));
        let round = |part: f64| (part * 1000.0).round() / 1000.0;
        let fraction = |from: Millis, test: fn(&Sighting) -> bool| {
            let owed = &owed[owed.partition_point(|it| it.at < from)..];
            round(owed.iter().filter(|it| test(it)).count() as f64 / owed.len() as f64)
        };
        let worst_minute = self.ingress.windows(61).map(|minute| minute[60] - minute[0]).max().unwrap_or(0);
        let delay = |firsts: &BTreeMap<DepotId, (Millis, Millis)>| {
            let with_path = firsts.iter().filter(|&(&depot, &(from, to))| faults.has_path(depot as usize, from, to));
            p99(with_path.map(|(_, (from, to))| to - from).collect())
        };
        let recoveries = incidents::recoveries((self.fleet, state.catalog()), faults, &self.sightings);
        println!("\n| slowest recoveries | from | depot | ms |\n|---|---|---|---|");
        for it in recoveries.iter().rev().take(5) {
            println!("| {:?} of {} | {} | {} | {} |", it.outage.fault, it.outage.node, it.from, it.slowest, it.took);
        }
        let mut figures = json!({
            "spacing_mean_ms": self.spacings.iter().sum::<Millis>() / self.spacings.len().max(1) as Millis,
            "recovery_steady_p99_ms": p99(recoveries.iter().filter(|it| it.from >= STEADY_FROM).map(|it| it.took).collect()),
            "waived_steady_fraction": fraction(STEADY_FROM, |it| it.is_waived),
            "recovery_p50_ms": recoveries.get(recoveries.len() / 2).map(|it| it.took),
            "recovery_p99_ms": p99(recoveries.iter().map(|it| it.took).collect()),
            "ingress_mean": round((self.ingress[seconds] - self.ingress[0]) as f64 / limit / seconds as f64),
            "ingress_worst_60s": round(worst_minute as f64 / limit / 60.0),
            "waived_fraction": fraction(0, |it| it.is_waived),
            "stale_fraction": fraction(0, |it| it.is_stale),
            "coverage_age_p99_ms": p99(owed.iter().map(|it| it.age).collect()),
            "first_alert_p99_ms": delay(&self.first_alerts),
            "first_listing_p99_ms": delay(&self.first_listings),
        });
        if let Some((outage, history)) = &self.outage {
            for (name, value) in
                recovery::figures((workload, state.catalog()), faults, &self.sightings, (outage, history))
            {
                figures[name] = value;
            }
        }
        println!("{figures}");
    }
}

fn p99(mut times: Vec<Millis>) -> Option<Millis> {
    times.sort_unstable();
    times.get(times.len() * 99 / 100).copied()
}

fn describe(report: &HubReport) -> String {
    let HubReport { seq, beats, members, changes, entries, parked, .. } = report;
    let total = |count: fn(&MemberReport) -> usize| members.iter().map(count).sum::<usize>();
    format!(
        "Report seq {seq} beats {beats} members {} changes {} extremes {} entries {} events {} silent {} parked {}",
        members.len(),
        changes.len(),
        total(|it| it.per_depot.len()),
        entries.len(),
        total(|it| it.excursions.len()) + report.excursions.len(),
        total(|it| it.silent.len()),
        parked.len()
    )
}
