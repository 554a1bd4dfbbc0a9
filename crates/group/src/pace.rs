//! How slow the disk has been lately, so that elections can wait for it.
//!
//! An election takes four syncs, one after another, and a follower acknowledges a heartbeat only once
//! its log is synced. With fixed timeouts, a slow disk makes each election time out and start the next,
//! for ever. So a member does not stand while its disk is busy, or for a few syncs' time afterwards.
//! On a fast disk that is a few milliseconds, and costs nothing. One stall does not make a disk slow, so the wait
//! goes by the second slowest of the last few syncs.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The wait after a sync, in lengths of that sync. It is random, so that members do not stand together.
const SYNCS: std::ops::Range<f64> = 3.0..6.0;
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// How many syncs are remembered: those of one election.
const RECENT: usize = 4;

#[derive(Default)]
pub(crate) struct Pace {
    busy_since: Option<Instant>,
    calm_at: Option<Instant>,
    recent: VecDeque<Duration>,
}

impl Pace {
    pub fn begin(&mut self, now: Instant) {
        self.busy_since = Some(now);
    }

    pub fn end(&mut self, now: Instant) {
        self.recent.push_front(now - self.busy_since.take().unwrap_or(now));
        self.recent.truncate(RECENT);
        let mut sorted = Vec::from(self.recent.clone());
        sorted.sort_unstable();
        let took = sorted[sorted.len().saturating_sub(2)];
        self.calm_at = Some(now + took.mul_f64(rand::random_range(SYNCS)).min(LONGEST_WAIT));
    }

    pub fn is_calm(&self, now: Instant) -> bool {
        self.busy_since.is_none() && self.calm_at <= Some(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a member may stand so long after the last of some syncs of these lengths, with one straight after another.
    fn is_calm_after(syncs: &[u64], millis: u64) -> bool {
        let (mut pace, mut now) = (Pace::default(), Instant::now());
        for &took in syncs {
            pace.begin(now);
            now += Duration::from_millis(took);
            assert!(!pace.is_calm(now));
            pace.end(now);
        }
        pace.is_calm(now + Duration::from_millis(millis))
    }

    #[test]
    fn the_wait_follows_a_slow_disk_up_to_a_limit() {
        assert!(is_calm_after(&[], 0));
        for syncs in [&[500][..], &[1, 500, 500], &[500, 500, 1], &[500, 1, 500, 1]] {
            assert!(!is_calm_after(syncs, 1499) && is_calm_after(syncs, 3000), "{syncs:?}");
        }
        assert!(is_calm_after(&[60_000, 60_000], 5000));
    }

    #[test]
    fn a_stall_that_is_over_does_not_hold_up_an_election() {
        for syncs in [&[1, 1500][..], &[1, 1500, 1], &[1500, 1500, 1, 1, 1]] {
            assert!(is_calm_after(syncs, 6), "{syncs:?}");
        }
    }
}
