//! The machine's clocks, as the state machines take them.

use std::fmt;
use std::time::UNIX_EPOCH;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::gauge::ConstGauge;
use rustix::time::{ClockId, clock_gettime};
use tiertrack_protocol::Now;
use tiertrack_query::Time;

/// Both clocks. The monotonic one goes on through a suspend, so that a sleep can never make old news look fresh.
pub fn now() -> Now {
    let mono = clock_gettime(ClockId::Boottime);
    Now::from_millis(mono.tv_sec * 1000 + mono.tv_nsec / 1_000_000, wall())
}

/// Read through the C library, which is where libfaketime steps it in tests. rustix would call the kernel directly.
fn wall() -> Time {
    UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as Time)
}

/// The metric that shows the wall clock just as the state machines are given it, before any correction.
#[derive(Debug)]
pub struct WallClockMetric;

impl Collector for WallClockMetric {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let gauge = ConstGauge::new(now().wall.to_time() as f64 / 1000.0);
        let help = "This machine's wall clock in Unix seconds, right or wrong.";
        gauge.encode(encoder.encode_descriptor("wall_clock_seconds", help, None, gauge.metric_type())?)
    }
}
