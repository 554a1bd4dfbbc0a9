//! Turns a run's evidence into its verdict, its figures and its last line.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::Serialize;
use tiertrack::workload::generate;

use super::client::Role;
use super::edits::{Change, Edit};
use super::evidence::Evidence;
use super::plan::{Scenario, Variant};
use super::traffic::Traffic;
use super::usage::Usage;
use super::workload::Workload;
use super::{archive, feed, gates};
use tiertrack_check::faults::{Fault, Faults, Node, Outage};
use tiertrack_check::fleet::Fleet;
use tiertrack_check::record::Watched;
use tiertrack_check::sent::Sent;
use tiertrack_check::throttling::Ingress;
use tiertrack_check::timing::{Incident, RecoveryFrom};
use tiertrack_check::violation::{Harm, Kind};
use tiertrack_check::{self as check, GRACE, Ms, throttling};

/// Raw volume, for each sensor in each second.
pub const READING_BYTES: f64 = 16.0;
/// Figures called steady leave out this much at the start.
const START_UP: Ms = 60_000;
/// Longer than the minute of the limit, so that a burst before a spell cannot explain a silence throughout it.
const LONG_SPELL: Ms = 90_000;

/// The last line. `docs/lab.md` says what each field means.
#[derive(Serialize)]
pub struct Report {
    pub scenario: Scenario,
    pub variant: Option<Variant>,
    pub workload: generate::Workload,
    pub hubs: usize,
    pub sensors: usize,
    seed: u64,
    pub seconds: Ms,
    readings: u64,
    readings_archived: u64,
    archive_lag_worst_ms: Ms,
    archive_outages: usize,
    /// Of the states of current depots, those in which `copied_to` was not `covered_to`.
    copy_trailing_fraction: Option<f64>,
    depots_checked: usize,
    slow_batches: u64,
    rows_checked: usize,
    snapshots_checked: usize,
    snapshots_during_faults: usize,
    answers_checked: usize,
    answers_while_well: usize,
    excursions_checked: usize,
    faults: BTreeMap<Fault, usize>,
    violations: u64,
    violations_by_kind: BTreeMap<Kind, u64>,
    violations_by_harm: BTreeMap<Harm, u64>,
    missed_targets: Vec<String>,
    pub share_mean: f64,
    pub share_worst_60s: f64,
    pub share_60s_ceiling: f64,
    share_worst_60s_at_s: Ms,
    sample_gap_worst_ms: Ms,
    share_steady_mean: f64,
    share_steady_worst_60s: f64,
    pub rebalance_fraction: f64,
    lag_p50_ms: Option<Ms>,
    pub lag_p99_ms: Option<Ms>,
    lag_worst_ms: Option<Ms>,
    pub lag_elsewhere_p99_ms: Option<Ms>,
    lag_elsewhere_worst_ms: Option<Ms>,
    alert_p50_ms: Option<Ms>,
    pub alert_p99_ms: Option<Ms>,
    alert_worst_ms: Option<Ms>,
    pub coverage_age_worst_ms: Ms,
    coverage_age_worst_of: String,
    coverage_age_worst_at_s: Ms,
    recovery_p50_ms: Option<Ms>,
    recovery_p90_ms: Option<Ms>,
    pub recovery_p99_ms: Option<Ms>,
    pub recovery_ms: Option<Ms>,
    pub recovery_by_role_ms: BTreeMap<Role, Ms>,
    drop_recovery_ms: Option<Ms>,
    pub catch_up_bytes: Option<u64>,
    pub depots_moved: usize,
    backlog_ms: Option<Ms>,
    pub edit_answered_worst_ms: Option<Ms>,
    pub query_covers_worst_ms: Option<Ms>,
    held_rows_most: u32,
    held_ms_worst: Ms,
    held_row_seconds: Ms,
    throttled_fraction: f64,
    pub waived_fraction: f64,
    unfounded_fraction: f64,
    excused_fraction: f64,
    excused_by_home_fraction: f64,
    pub throttled_least_use: Option<f64>,
    /// It leaves out the leeway of any depot with a `stale_after`.
    pub closed_after_ms: Option<Ms>,
    pub roots_unmetered: usize,
    pub uplink_bytes_per_s: f64,
    uplink_steady_bytes_per_s: f64,
    between_roots_bytes_per_s: f64,
    operator_bytes_per_s: f64,
    rss_mb: BTreeMap<Role, f64>,
    cores: BTreeMap<Role, f64>,
    rss_mb_over_time: BTreeMap<Role, Vec<f64>>,
    lag_elsewhere_over_time_ms: BTreeMap<Ms, [Option<Ms>; 2]>,
    recoveries: Vec<Recovery>,
    edits: Vec<TimedEdit>,
}

#[derive(Serialize)]
struct TimedEdit {
    at_s: f64,
    change: Change,
    attempts: usize,
    answered_ms: Ms,
    /// From sending a query until it covered every current depot.
    covers_ms: Option<Ms>,
}

#[derive(Serialize)]
struct Recovery {
    at_s: f64,
    fault: Fault,
    node: Option<String>,
    depots: usize,
    slowest: String,
    median_ms: Ms,
    ms: Ms,
    /// The greatest age that coverage reached until they had recovered, among its depots that were fresh.
    oldest_ms: Ms,
    /// The most uplink that any of its depots used until it had recovered.
    catch_up_bytes: u64,
}

/// Checks a run and prints the outcome. Returns whether it passed.
pub fn conclude(
    fleet_dir: &Path,
    evidence: Evidence,
    gated: bool,
    allow_lost: bool,
    roots_counted_apart: usize,
) -> Result<bool> {
    let Evidence {
        plan,
        start,
        roots,
        mut feeds,
        watched,
        stream_rate,
        edits,
        mut outages,
        mut violations,
        traffic,
        usage,
        link_bytes,
    } = evidence;
    let fleet = Arc::new(Fleet::load(fleet_dir)?);
    let watched = watched.context("no record of the roots' answers was given")?;
    for depot in (0..fleet.depots.len()).filter(|depot| !feeds.contains_key(depot)) {
        let node = fleet.depots[depot].name.clone();
        anyhow::ensure!(allow_lost, "no record of what {node} was sent was given");
        outages.push(Outage { node, fault: Fault::Drop, from: start, to: Ms::MAX / 2 });
    }
    let workload = Workload::new(fleet_dir, fleet.clone(), plan, start)?;
    outages.extend(watched.epochs.iter().flat_map(|epoch| epoch.outages(&roots)));
    let faults = Faults::new(&fleet, &roots, start, outages)?;
    let open = |seen| archive::Reader::open(seen, &fleet, watched.end, &mut violations);
    let archive = watched.archive.as_ref().map(open).transpose().context("reading the archive")?;
    // One that cannot be read lacks everything, and verifying it has said why.
    let holdings = |depot: usize| Some(archive.as_ref()?.holdings(&fleet.depots[depot].name).unwrap_or_default());
    feed::demand_logs(&mut feeds, &fleet, holdings, &watched, &mut violations)?;
    let sent = |depot| match feeds.get(&depot) {
        Some(feed) => Sent { archived: holdings(depot), ..feed.replay(&workload, depot) },
        None => feed::infer(&workload, depot, &watched.depots[depot]),
    };
    let (traffic, usage) = (Traffic::combine(&traffic).context("no record has traffic")?, Usage::combine(usage));
    let limit = limit(&workload);
    let ingress = Ingress::new(&traffic.ingress(), limit);
    let is_cascade = workload.plan.scenario == Scenario::Cascade;
    let recovery_from = if is_cascade { RecoveryFrom::LastFailure } else { RecoveryFrom::EachFailure };
    let mut verdict = check::judge(&fleet, &watched, &faults, &ingress, recovery_from, sent)?;
    verdict.violations.merge(usage.crashes.clone());
    verdict.violations.merge(violations);
    print!("{}", verdict.violations);

    let timing = &verdict.timing;
    let recoveries =
        timing.recoveries.iter().map(|(incident, depots)| recovery(incident, depots, &fleet, &traffic, &watched));
    let (drops, recoveries): (Vec<_>, Vec<_>) = recoveries.partition(|it| it.fault == Fault::Drop);
    let (steady, last) = (traffic.after(start + START_UP.min(workload.plan.length() / 2)), traffic.after(watched.end));
    let (seconds, steady_seconds) = ((last.at - start) as f64 / 1000.0, (last.at - steady.at) as f64 / 1000.0);
    let (raw, depots) = (fleet.size() as f64 * READING_BYTES, feeds.len() as f64);
    let (worst_minute, worst_at) = traffic.worst_minute(Ms::MIN);
    let spent = |kind: &str| link_bytes.get(kind).copied().unwrap_or(0.0);
    let throttled = watched.answers.iter().filter(|answer| !answer.throttled.is_empty()).count();
    let of_owed = |seconds: u64| round(seconds as f64 / verdict.excuses.owed.max(1) as f64);
    let mut slowest: Vec<_> = recoveries.iter().map(|it| it.ms).collect();
    slowest.sort_unstable();
    let percentile = |percent: usize| slowest.get((slowest.len() * percent).div_ceil(100).checked_sub(1)?).copied();
    let edits: Vec<_> = edits.iter().map(|edit| timed(edit, &watched, &faults)).collect();
    let mut recovery_by_role_ms = BTreeMap::new();
    for Recovery { node, ms, .. } in &recoveries {
        let role = node.as_ref().map_or(Role::Depot, |node| if roots.contains(node) { Role::Root } else { Role::Hub });
        recovery_by_role_ms.entry(role).and_modify(|worst| *worst = Ms::max(*worst, *ms)).or_insert(*ms);
    }
    let stretches = timing.lag_elsewhere_over_time.iter();
    let stretches = stretches.map(|(at, lags)| (at / 1000, [0.99, 1.0].map(|fraction| lags.quantile(fraction))));
    let mut fault_counts = BTreeMap::new();
    faults.outages.iter().for_each(|(_, outage)| *fault_counts.entry(outage.fault).or_default() += 1);
    let mut report = Report {
        scenario: workload.plan.scenario,
        variant: workload.plan.variant,
        workload: workload.kind,
        hubs: fleet.hubs.len(),
        sensors: fleet.size(),
        seed: workload.plan.seed,
        seconds: workload.plan.restore_at() / 1000,
        readings: verdict.readings,
        readings_archived: verdict.archive.readings,
        archive_lag_worst_ms: verdict.archive.worst_lag,
        copy_trailing_fraction: (verdict.copies.current > 0)
            .then(|| verdict.copies.trailing as f64 / verdict.copies.current as f64),
        archive_outages: watched.archive.as_ref().map_or(0, |archive| archive.outages.len()),
        depots_checked: feeds.len(),
        slow_batches: feeds.values().map(|feed| feed.slow_batches).sum(),
        rows_checked: verdict.rows_checked,
        snapshots_checked: verdict.snapshots_checked,
        snapshots_during_faults: verdict.snapshots_during_faults,
        answers_checked: watched.answers.len(),
        answers_while_well: verdict.answers_while_well,
        excursions_checked: verdict.excursions.checked,
        faults: fault_counts,
        violations: verdict.violations.total(),
        violations_by_kind: verdict.violations.counts(),
        violations_by_harm: verdict.violations.by_harm(),
        missed_targets: Vec::new(),
        share_mean: round(last.ingress as f64 / seconds / raw),
        share_worst_60s: round(worst_minute / 60.0 / raw),
        share_60s_ceiling: round(traffic.ceiling() / 60.0 / raw),
        share_worst_60s_at_s: (worst_at - start) / 1000,
        sample_gap_worst_ms: traffic.longest_gap(),
        share_steady_mean: round((last.ingress - steady.ingress) as f64 / steady_seconds / raw),
        share_steady_worst_60s: round(traffic.worst_minute(steady.at).0 / 60.0 / raw),
        rebalance_fraction: round(spent("rebalance") / spent("report").max(1.0)),
        lag_p50_ms: timing.lag.quantile(0.5),
        lag_p99_ms: timing.lag.quantile(0.99),
        lag_worst_ms: timing.lag.quantile(1.0),
        lag_elsewhere_p99_ms: timing.lag_elsewhere.quantile(0.99),
        lag_elsewhere_worst_ms: timing.lag_elsewhere.quantile(1.0),
        alert_p50_ms: verdict.excursions.alert_delays.quantile(0.5),
        alert_p99_ms: verdict.excursions.alert_delays.quantile(0.99),
        alert_worst_ms: verdict.excursions.alert_delays.quantile(1.0),
        coverage_age_worst_ms: timing.coverage_age(),
        coverage_age_worst_of: fleet.depots[timing.oldest.1].name.clone(),
        coverage_age_worst_at_s: (timing.oldest.2 - start).max(0) / 1000,
        recovery_p50_ms: percentile(50),
        recovery_p90_ms: percentile(90),
        recovery_p99_ms: percentile(99),
        recovery_ms: percentile(100),
        recovery_by_role_ms,
        drop_recovery_ms: drops.iter().map(|it| it.ms).max(),
        catch_up_bytes: recoveries.iter().map(|it| it.catch_up_bytes).max(),
        depots_moved: depots_moved(&watched, &faults),
        backlog_ms: verdict.backlogs.iter().flatten().map(|backlog| backlog.end - backlog.start).max(),
        edit_answered_worst_ms: edits.iter().map(|edit| edit.answered_ms).max(),
        query_covers_worst_ms: edits.iter().filter_map(|edit| edit.covers_ms).max(),
        held_rows_most: watched.answers.iter().map(|answer| answer.held_rows).max().unwrap_or(0),
        held_ms_worst: watched.answers.iter().map(|answer| answer.held_by).max().unwrap_or(0),
        held_row_seconds: held_row_seconds(&watched),
        throttled_fraction: round(throttled as f64 / watched.answers.len().max(1) as f64),
        waived_fraction: of_owed(verdict.excuses.waived),
        unfounded_fraction: of_owed(verdict.excuses.unfounded),
        excused_fraction: of_owed(verdict.excuses.used),
        excused_by_home_fraction: of_owed(verdict.excuses.used_by_home),
        throttled_least_use: throttled_least_use(&fleet, limit, &watched, &traffic).map(round),
        closed_after_ms: watched.snapshots.last().map(|closing| {
            (closing.moment - watched.end - fleet.depots.iter().map(|it| it.leeway()).fold(0, Ms::max)).max(0)
        }),
        roots_unmetered: roots
            .iter()
            .filter(|root| !usage.seconds.contains_key(*root))
            .count()
            .abs_diff(roots_counted_apart),
        uplink_bytes_per_s: round(last.all_uplink() as f64 / seconds / depots),
        uplink_steady_bytes_per_s: round((last.all_uplink() - steady.all_uplink()) as f64 / steady_seconds / depots),
        between_roots_bytes_per_s: round(last.between_roots as f64 / seconds),
        operator_bytes_per_s: round(stream_rate),
        rss_mb: usage.peak_mb.iter().map(|(role, mb)| (*role, round(*mb))).collect(),
        cores: usage.cores().into_iter().map(|(role, cores)| (role, round(cores))).collect(),
        rss_mb_over_time: rss_over_time(&usage),
        lag_elsewhere_over_time_ms: stretches.collect(),
        recoveries,
        edits,
    };
    report.missed_targets = gates::missed(&report);
    report.missed_targets.iter().for_each(|missed| println!("MISSED {missed}"));
    println!("{}", serde_json::to_string(&report)?);
    Ok(report.violations == 0 && (!gated || report.missed_targets.is_empty()))
}

fn recovery(
    incident: &Incident,
    depots: &[(usize, Ms)],
    fleet: &Fleet,
    traffic: &Traffic,
    watched: &Watched,
) -> Recovery {
    let Incident { moment, fault, node } = incident.clone();
    let uplink = |&(depot, ms): &(usize, Ms)| {
        traffic.after(moment + ms).of(depot).saturating_sub(traffic.before(moment).of(depot))
    };
    let oldest = |&(depot, ms): &(usize, Ms)| {
        let steps = watched.depots[depot].sightings.array_windows();
        let during = steps.filter(|[_, next]| (moment..=moment + ms).contains(&next.from));
        watched.depots[depot].source_at(moment).filter(|source| !source.stale)?;
        during.filter_map(|[seen, next]| Some(next.first - seen.source.covered_to?)).max()
    };
    let mut depots = depots.to_vec();
    depots.sort_by_key(|entry| entry.1);
    let (slowest, ms) = depots[depots.len() - 1];
    Recovery {
        at_s: (moment - watched.start) as f64 / 1000.0,
        fault,
        node,
        depots: depots.len(),
        slowest: fleet.depots[slowest].name.clone(),
        median_ms: depots[depots.len() / 2].1,
        ms,
        oldest_ms: depots.iter().filter_map(oldest).max().unwrap_or(0),
        catch_up_bytes: depots.iter().map(uplink).max().unwrap_or(0),
    }
}

fn timed(&Edit { change, sent, answered, attempts }: &Edit, watched: &Watched, faults: &Faults) -> TimedEdit {
    let is_put = matches!(change, Change::AddQuery | Change::ReplaceQuery);
    let uptake = watched.uptakes.iter().find(|uptake| is_put && uptake.put_at == answered);
    let covers_ms = uptake.and_then(|uptake| uptake.took(sent, watched, faults));
    TimedEdit {
        at_s: (sent - watched.start) as f64 / 1000.0,
        change,
        attempts,
        answered_ms: answered - sent,
        covers_ms,
    }
}

/// How many depots with no fault of their own changed hubs, from 30 s into the run or from an earlier failure.
fn depots_moved(watched: &Watched, faults: &Faults) -> usize {
    let failures = faults.outages.iter().filter(|(_, outage)| outage.fault != Fault::Drop);
    let from = failures.map(|(_, outage)| outage.from).fold(watched.start + GRACE, Ms::min);
    let moved = |&depot: &usize| {
        let timeline = &watched.depots[depot];
        let mut later = timeline.sightings.iter().filter(|seen| seen.from > from).map(|seen| seen.source.hub);
        let first = timeline.hub_at(from).map(|hub| hub as u32);
        faults.of(Node::Depot(depot)).next().is_none() && later.any(|hub| hub != first)
    };
    (0..watched.depots.len()).filter(moved).count()
}

/// The limit on ingress, in bytes a second.
fn limit(Workload { fleet, kind, .. }: &Workload) -> f64 {
    gates::share_limit(*kind, fleet.hubs.len(), fleet.size()) * READING_BYTES * fleet.size() as f64
}

/// The least fraction of its part that a hub sent, over a long spell in which it was said to have used its part up.
fn throttled_least_use(fleet: &Fleet, limit: f64, watched: &Watched, traffic: &Traffic) -> Option<f64> {
    let (hubs, sensors) = (fleet.hubs.len(), fleet.size());
    let uses = (0..hubs).flat_map(|hub| {
        // The contract does not say how the limit is divided: evenly or by sensors, whichever gives this hub less.
        let own: usize = fleet.region(hub).map(|depot| fleet.depots[depot].sensors.len()).sum();
        let part = limit * (own as f64 / sensors as f64).min(1.0 / hubs as f64);
        let spells = throttling::spells(&watched.answers, hub).into_iter();
        spells.filter_map(move |spell| Some(traffic.least_rate(hub, &spell, LONG_SPELL)? / part))
    });
    uses.reduce(f64::min)
}

fn held_row_seconds(watched: &Watched) -> Ms {
    let steps = watched.answers.array_windows();
    steps.map(|[now, next]| Ms::from(now.held_rows) * (next.received - now.received)).sum::<Ms>() / 1000
}

/// The largest of each role in each tenth of the run.
fn rss_over_time(usage: &Usage) -> BTreeMap<Role, Vec<f64>> {
    let samples: Vec<_> = usage.rss_mb.values().collect();
    let tenths = samples.chunks(samples.len().div_ceil(10).max(1));
    let series = |role: &Role| {
        let largest = |tenth: &[&BTreeMap<Role, f64>]| {
            round(tenth.iter().filter_map(|sizes| sizes.get(role).copied()).fold(0.0, f64::max))
        };
        (*role, tenths.clone().map(largest).collect())
    };
    usage.peak_mb.keys().map(series).collect()
}

/// To four significant figures.
fn round(figure: f64) -> f64 {
    format!("{figure:.3e}").parse().unwrap_or(figure)
}
