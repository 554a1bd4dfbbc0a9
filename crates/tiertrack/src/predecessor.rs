//! A process that was killed keeps its ports and locks until the kernel has freed its memory, and a restart can outrun that.

use std::io;
use std::time::{Duration, Instant};

/// Takes a port or a lock, trying for 5 s if it is held. Blocks.
pub fn outwait<T>(mut take: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let deadline = Instant::now() + Duration::from_secs(5);
    let is_held = |error: &io::Error| matches!(error.kind(), io::ErrorKind::AddrInUse | io::ErrorKind::ResourceBusy);
    loop {
        match take() {
            Err(error) if is_held(&error) && Instant::now() < deadline => std::thread::sleep(Duration::from_millis(20)),
            outcome => return outcome,
        }
    }
}
