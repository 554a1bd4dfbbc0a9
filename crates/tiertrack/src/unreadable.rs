//! A disk that fails to read a file at a start may work a moment later. To go on without that file would be to take it for absent.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use tiertrack_log::Unreadable;

/// Tries for as long as some file is [`Unreadable`], and says so ever more rarely. Blocks.
pub fn outwait<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut times = 0_u64;
    loop {
        let error = match open() {
            Err(error) if Unreadable::of(&error).is_some() => error,
            outcome => return outcome,
        };
        times += 1;
        if times.is_power_of_two() {
            tracing::error!(times, "waiting to start, since {error}");
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}

/// Like [`fs::read`], but it waits out the disk's own failures.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    patiently(path, || fs::read(path))
}

/// The same for any other way of reading a file.
pub fn patiently<T>(path: &Path, mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    outwait(|| read().map_err(|error| Unreadable::naming(&path.to_string_lossy(), error)))
}
