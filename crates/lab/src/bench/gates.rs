//! The figures that each scenario must reach.

use tiertrack::workload::generate::Workload;

use super::client::Role;
use super::feeder::PATIENCE;
use super::plan::{Scenario, Variant};
use super::report::{READING_BYTES, Report};
use super::watcher::CLOSE_THROTTLED_WITHIN;
use tiertrack_check::Ms;

/// The contract's limit on share, and what it allows a hub in a fleet of small hubs, in bytes per second.
const SHARE_LIMIT: f64 = 0.02;
const SMALL_HUB_LIMIT: f64 = 480.0;
/// Fewer hubs have more allowance each and fewer rows, so the targets for bytes mean something only from this size.
const COLDWAY_HUBS: usize = 40;
const LAG_P99: f64 = 3000.0;
/// From the reading that confirms an excursion to its alert.
const ALERT_P99: f64 = 4000.0;
/// A shorter run of chaos has too few faults for a percentile. The test suite's is shorter, and has no target for speed.
const TIMED_CHAOS_SECONDS: Ms = 600;

/// A hub that is throttled for long must be sending at least this much of its part, or it has not used that up.
const LEAST_USE: f64 = 0.25;
/// The feeders' patience and then the watcher's, with a little over. A later close would give the system extra time.
const CLOSED_WITHIN: Ms = PATIENCE + CLOSE_THROTTLED_WITHIN + 15_000;

pub fn share_limit(workload: Workload, hubs: usize, sensors: usize) -> f64 {
    let limit = if workload == Workload::National { super::national::SHARE_LIMIT } else { SHARE_LIMIT };
    limit.max(SMALL_HUB_LIMIT * hubs as f64 / (READING_BYTES * sensors as f64))
}

/// Says which targets a run missed. A figure that could not be measured misses its target.
pub fn missed(report: &Report) -> Vec<String> {
    let mut missed = Vec::new();
    let mut at_most = |name: &str, figure: Option<f64>, most: f64| match figure {
        Some(figure) if figure <= most => {}
        Some(figure) => missed.push(format!("{name} is {figure}, over {most}")),
        None => missed.push(format!("{name} was not measured")),
    };
    let ms = |figure: Option<Ms>| figure.map(|ms| ms as f64);
    // No ingress at all means that the counters missed it.
    at_most(
        "share_60s_ceiling",
        Some(report.share_60s_ceiling).filter(|share| *share > 0.0),
        share_limit(report.workload, report.hubs, report.sensors),
    );
    at_most("roots_unmetered", Some(report.roots_unmetered as f64), 0.0);
    at_most("closed_after_ms", ms(report.closed_after_ms), CLOSED_WITHIN as f64);
    if let Some(used) = report.throttled_least_use {
        at_most("1 - throttled_least_use", Some(1.0 - used), 1.0 - LEAST_USE);
    }

    let coldway = report.hubs >= COLDWAY_HUBS;
    let has_byte_targets = coldway && report.workload == Workload::Standard;
    let (lag, recovery) = (ms(report.lag_p99_ms), ms(report.recovery_ms));
    // The targets are set for Coldway's size on a quiet machine. Smaller runs are made anywhere, and get more time.
    let by_size = |at_coldway: f64, smaller: f64| if coldway { at_coldway } else { smaller };
    if coldway && matches!(report.scenario, Scenario::Calm | Scenario::Thrash) && report.alert_p99_ms.is_some() {
        at_most("alert_p99_ms", ms(report.alert_p99_ms), ALERT_P99);
    }
    match (report.scenario, report.variant) {
        (Scenario::Calm, _) => {
            at_most("lag_p99_ms", lag, LAG_P99);
            if has_byte_targets {
                at_most("share_mean", Some(report.share_mean), 0.005);
                at_most("uplink_bytes_per_s", Some(report.uplink_bytes_per_s), 120.0);
            }
        }
        (Scenario::Thrash, Some(Variant::Thaw | Variant::Chatter)) => at_most("lag_p99_ms", lag, LAG_P99),
        (Scenario::Thrash, _) => {
            at_most("lag_p99_ms", lag, LAG_P99);
            at_most("rebalance_fraction", Some(report.rebalance_fraction), 0.05);
            if has_byte_targets {
                at_most("share_worst_60s", Some(report.share_worst_60s), 0.008);
            }
        }
        // A run that never needed the limit shows nothing.
        (Scenario::Flood, Some(_)) => at_most("1 - waived_fraction", Some(1.0 - report.waived_fraction), 0.9),
        (Scenario::Flood, None) => {
            at_most("coverage_age_worst_ms", ms(Some(report.coverage_age_worst_ms)), by_size(15_000.0, 30_000.0));
        }
        (Scenario::Storm, Some(Variant::History)) => {
            at_most("lag_elsewhere_p99_ms", ms(report.lag_elsewhere_p99_ms), LAG_P99)
        }
        (Scenario::Storm, variant) => {
            at_most("recovery_ms", recovery, by_size(if variant.is_none() { 2000.0 } else { 4000.0 }, 8000.0));
            at_most("catch_up_bytes", report.catch_up_bytes.map(|bytes| bytes as f64), 20_000.0);
            if variant.is_none() {
                at_most("lag_elsewhere_p99_ms", ms(report.lag_elsewhere_p99_ms), LAG_P99);
            }
        }
        (Scenario::Reparent, None) => at_most("recovery_ms", recovery, by_size(1200.0, 6000.0)),
        (Scenario::Reparent, _) => {}
        (Scenario::Blackhole, Some(Variant::Barrage)) => at_most("recovery_ms", recovery, 12_000.0),
        (Scenario::Blackhole, Some(Variant::FromRoots)) => at_most("recovery_ms", recovery, by_size(4000.0, 12_000.0)),
        (Scenario::Blackhole, _) => at_most("recovery_ms", recovery, by_size(3000.0, 12_000.0)),
        (Scenario::Failover, Some(Variant::Follower)) => {
            at_most("depots_moved", Some(report.depots_moved as f64), 0.0);
            at_most("lag_p99_ms", lag, LAG_P99);
        }
        (Scenario::Failover, None) => at_most("recovery_ms", recovery, by_size(2000.0, 8000.0)),
        (Scenario::Failover, _) => at_most("recovery_ms", recovery, by_size(3000.0, 8000.0)),
        (Scenario::Cascade, _) => at_most("recovery_ms", recovery, 5000.0),
        (Scenario::Nation, _) => {
            at_most("edit_answered_worst_ms", ms(report.edit_answered_worst_ms), 1000.0);
            at_most("query_covers_worst_ms", ms(report.query_covers_worst_ms), 10_000.0);
            for (role, most) in [(Role::Hub, 6000.0), (Role::Root, 4000.0), (Role::Depot, 15_000.0)] {
                at_most(&format!("recovery_ms of {role:?}"), ms(report.recovery_by_role_ms.get(&role).copied()), most);
            }
        }
        (Scenario::Edits, _) => {
            at_most("lag_p99_ms", lag, LAG_P99);
            at_most("edit_answered_worst_ms", ms(report.edit_answered_worst_ms), 250.0);
            at_most("query_covers_worst_ms", ms(report.query_covers_worst_ms), 5000.0);
        }
        (Scenario::Chaos, variant) => {
            at_most("coverage_age_worst_ms", ms(Some(report.coverage_age_worst_ms)), 120_000.0);
            let is_timed = variant.is_none() && report.seconds >= TIMED_CHAOS_SECONDS;
            if is_timed && coldway {
                at_most("lag_p99_ms", lag, 3500.0);
                at_most("recovery_p99_ms", ms(report.recovery_p99_ms), 5000.0);
            }
            if is_timed || coldway {
                let most = if is_timed { by_size(0.01, 0.05) } else { 0.9 };
                at_most("waived_fraction", Some(report.waived_fraction), most);
            }
        }
    }
    missed
}
