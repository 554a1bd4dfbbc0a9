//! Whether this root's own alarms are working. Their failure would otherwise look just like a quiet night.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tiertrack_query::{Millis, Time};

use super::signs::Sign;

/// Several elections' time, and longer than an Alertmanager takes to restart.
pub const FAILING_FOR: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Health {
    /// Since when every round has failed, and why the last one did.
    judging: Mutex<Option<(Instant, String)>>,
    /// Why the last delivery failed, by the Alertmanager's host and port.
    deliveries: Mutex<BTreeMap<String, String>>,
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

    /// Notes how a delivery went, and logs each change.
    pub(super) fn delivered(&self, host: &str, outcome: Result<(), String>) {
        let mut failures = self.deliveries.lock();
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

    pub(super) fn delivery_sign(&self, now: Time) -> Sign {
        self.deliveries.lock().first_key_value().map_or(Sign::Absent(now), |(host, why)| Sign::Present {
            reason: format!("the Alertmanager at {host} took no alarms: {why}"),
            patience: FAILING_FOR.as_millis() as Millis,
        })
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
}
