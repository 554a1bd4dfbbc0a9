//! A hub that has long had no root cannot do its job, and says so in `/-/ready` and its log.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;

/// Longer than a start or an election takes. The roots raise `hub_down` after the same time.
const ROOTLESS_SECONDS: u64 = 10;
const LOG_EVERY_SECONDS: u64 = 60;

/// Watches the gauge that says whether the hub has a root, and returns whether it is ready.
pub fn watch(has_root: Gauge) -> impl Fn() -> bool + Clone + Send + Sync + 'static {
    let is_ready = Arc::new(AtomicBool::new(true));
    let shown = is_ready.clone();
    tokio::spawn(async move {
        let mut seconds = 0;
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            seconds = if has_root.get() == 0 { seconds + 1 } else { 0 };
            is_ready.store(seconds < ROOTLESS_SECONDS, Relaxed);
            if seconds % LOG_EVERY_SECONDS == ROOTLESS_SECONDS {
                tracing::error!("no root has taken this hub's reports for {seconds} s");
            }
        }
    });
    move || shown.load(Relaxed)
}
