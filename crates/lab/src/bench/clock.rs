//! The wall clock, and waiting by a clock that cannot be stepped.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::Instant;

use tiertrack_check::Ms;

pub fn now() -> Ms {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as Ms)
}

/// Time since the load began.
#[derive(Clone, Copy)]
pub struct Stopwatch {
    pub start: Ms,
    made: Instant,
    elapsed_when_made: Ms,
}

impl Stopwatch {
    pub fn new(start: Ms) -> Stopwatch {
        Stopwatch { start, made: Instant::now(), elapsed_when_made: now() - start }
    }

    pub fn elapsed(&self) -> Ms {
        self.elapsed_when_made + self.made.elapsed().as_millis() as Ms
    }

    pub async fn reach(&self, elapsed: Ms) {
        tokio::time::sleep(Duration::from_millis((elapsed - self.elapsed()).max(0) as u64)).await;
    }
}
