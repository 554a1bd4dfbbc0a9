//! Keeps what has been used of the traffic limit, and the roots' version, across a hub's restarts, in case the roots are restored meanwhile.
//!
//! Like the debt for dials, it is dated by the monotonic clock and not synced, and a hub that cannot keep it runs all the same.

use std::fs;
use std::path::{Path, PathBuf};

use tiertrack_hub::Minute;
use tiertrack_protocol::Now;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::MINUTE;

pub(super) struct MinuteFile {
    path: PathBuf,
    saved: Option<Minute>,
}

impl MinuteFile {
    /// Also returns what the last run had heard, and how long ago.
    pub fn open(folder: &Path, now: Now) -> (MinuteFile, Option<(Minute, Duration)>) {
        let path = folder.join("minute");
        let saved = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice::<(Minute, Mono)>(&bytes).ok());
        // After a reboot the minute is over, but the version still stands.
        let age = |at| if (Mono::ZERO..=now.mono).contains(&at) { now.mono - at } else { 2 * MINUTE };
        (MinuteFile { path, saved: saved.map(|it| it.0) }, saved.map(|(minute, at)| (minute, age(at))))
    }

    pub fn save(&mut self, (minute, age): (Minute, Duration), now: Now) {
        if self.saved.replace(minute) != Some(minute) {
            let text = serde_json::to_vec(&(minute, now.mono - age)).expect("numbers can be serialised");
            let new = self.path.with_extension("new");
            // The debt's file warns of a folder that cannot be written to.
            fs::write(&new, text).and_then(|()| fs::rename(&new, &self.path)).ok();
        }
    }
}
