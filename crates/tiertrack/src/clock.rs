//! The machine's clocks, as the state machines take them.

use rustix::time::{ClockId, clock_gettime};
use tiertrack_protocol::Now;

/// Both clocks. The monotonic one goes on through a suspend, so that a sleep can never make old news look fresh.
pub fn now() -> Now {
    let millis = |clock| {
        let time = clock_gettime(clock);
        time.tv_sec * 1000 + time.tv_nsec / 1_000_000
    };
    Now { mono: millis(ClockId::Boottime), wall: millis(ClockId::Realtime) }
}
