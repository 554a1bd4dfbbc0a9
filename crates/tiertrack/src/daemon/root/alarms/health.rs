//! Whether this root's own alarms are working. Their failure would otherwise look just like a quiet night.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tiertrack_query::{Millis, Time};
use tiertrack_root::alarms::{Sign, cause};

/// Several elections' time, and longer than an Alertmanager takes to restart.
pub const FAILING_FOR: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Health {
    /// Since when every round has failed, and why the last one did.
    judging: Mutex<Option<(Instant, String)>>,
    /// Why the last delivery failed, by the Alertmanager's host and port.
    deliveries: Mutex<BTreeMap<String, String>>,
    /// Those that it has not tried since it began to lead.
    untried: Mutex<BTreeSet<String>>,
}

impl Health {
    /// Notes how a round went, and logs each change.
    pub(super) fn judged(&self, outcome: Result<(), String>) {
        let mut failure = self.judging.lock();
        *failure = match (failure.take(), outcome) {
            (None, Ok(())) => None,
            (Some(_), Ok(())) => {
                tracing::info!("no longer failing to judge alarms");
                None
            }
            (last, Err(why)) => {
                if last.as_ref().is_none_or(|(_, last)| *last != why) {
                    tracing::error!("cannot judge alarms: {why}");
                }
                Some((last.map_or_else(Instant::now, |(since, _)| since), why))
            }
        };
    }

    /// Why this root, though it leads, has long been unable to raise or clear alarms.
    pub fn judging_failure(&self) -> Option<String> {
        let failure = self.judging.lock().clone().filter(|(since, _)| since.elapsed() >= FAILING_FOR);
        failure.map(|(_, why)| format!("this root cannot judge alarms: {why}"))
    }

    /// Notes that this root does not know whether it can reach an Alertmanager.
    pub(super) fn untried(&self, host: &str) {
        self.untried.lock().insert(host.into());
    }

    /// Notes how a delivery went, and logs each change.
    pub(super) fn delivered(&self, host: &str, outcome: Result<(), String>) {
        let mut failures = self.deliveries.lock();
        self.untried.lock().remove(host);
        match (failures.remove(host), outcome) {
            (None, Ok(())) => {}
            (Some(_), Ok(())) => tracing::info!(host, "no longer failing to deliver alarms"),
            (last, Err(why)) => {
                if last.is_none() {
                    tracing::warn!(host, "cannot deliver alarms, and will keep trying: {why}");
                }
                failures.insert(host.into(), why);
            }
        }
    }

    /// `root` is this root's name.
    pub(super) fn delivery_sign(&self, root: &str, now: Time) -> Sign {
        let failures = self.deliveries.lock();
        if !self.untried.lock().is_empty() {
            return Sign::Unknown;
        } else if failures.is_empty() {
            return Sign::Absent(now);
        }
        let describe = |(host, why)| format!("the Alertmanager at {host} took no alarms from {root}: {why}");
        let causes = failures.keys().map(|host| (cause((root, host)), FAILING_FOR.as_millis() as Millis)).collect();
        Sign::Several { reason: Vec::from_iter(failures.iter().map(describe)).join("; "), causes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unbroken_run_of_failed_rounds_is_reported() {
        let health = Health::default();
        health.judged(Err("no leader".into()));
        assert_eq!(health.judging_failure(), None);
        health.judging.lock().as_mut().unwrap().0 -= FAILING_FOR;
        health.judged(Err("too large".into()));
        assert_eq!(health.judging_failure().unwrap(), "this root cannot judge alarms: too large");
        health.judged(Ok(()));
        assert_eq!(health.judging_failure(), None);
    }

    #[test]
    fn a_new_leader_does_not_know_that_it_can_deliver_until_it_has() {
        let health = Health::default();
        health.untried("a:1");
        assert_eq!(health.delivery_sign("r2", 7), Sign::Unknown);
        health.delivered("a:1", Ok(()));
        assert_eq!(health.delivery_sign("r2", 7), Sign::Absent(7));
    }
}
