//! Keeps what has been used of the traffic limit, and the roots' version, across a hub's restarts, in case the roots are restored meanwhile.
//!
//! Like the debt for dials, it is dated by the monotonic clock and not synced, and a hub that cannot keep it runs all the same.

use std::io;
use std::path::Path;

use tiertrack_hub::Minute;
use tiertrack_protocol::Now;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::MINUTE;

use crate::daemon::kept_file::{KeptFile, read_hint, write_hint};

pub(super) struct MinuteFile {
    file: KeptFile<Vec<u8>>,
    saved: Option<Minute>,
}

impl MinuteFile {
    /// Also returns what the last run had heard, and how long ago.
    pub fn open(folder: &Path, now: Now) -> io::Result<(MinuteFile, Option<(Minute, Duration)>)> {
        let path = folder.join("minute");
        let saved = read_hint(&path).and_then(|bytes| serde_json::from_slice::<(Minute, Mono)>(&bytes).ok());
        // After a reboot the minute is over, but the version still stands.
        let age = |at| if (Mono::ZERO..=now.mono).contains(&at) { now.mono - at } else { 2 * MINUTE };
        let file = KeptFile::new(path, "a restart would forget what restored roots must be told", write_hint)?;
        Ok((MinuteFile { file, saved: saved.map(|it| it.0) }, saved.map(|(minute, at)| (minute, age(at)))))
    }

    pub fn save(&mut self, (minute, age): (Minute, Duration), now: Now) {
        if self.saved.replace(minute) != Some(minute) {
            self.file.set(serde_json::to_vec(&(minute, now.mono - age)).expect("numbers can be serialised"));
        }
    }
}
