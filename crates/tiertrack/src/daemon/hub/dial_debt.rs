//! Keeps what a hub's dials have cost across its restarts, so that a crash loop stays within the traffic limit.
//!
//! The file is one line: the bytes, and the monotonic clock, which runs from the machine's boot. It is not synced, since the debt
//! is paid off in the time that a machine takes to boot. A hub that cannot read or write it runs all the same.

use std::io;
use std::path::Path;

use tiertrack_protocol::Now;
use tiertrack_protocol::time::{Duration, Mono};

use crate::daemon::kept_file::{AT_A_START, KeptFile, read_hint, write_hint};

/// A debt that shrinks is saved once it has shrunk by this much, as when a root has counted a handshake.
const REFUND_BYTES: u64 = 500;

pub(super) struct DebtFile {
    file: KeptFile<String>,
    /// The debt at the last step, and as it was saved.
    last: u64,
    saved: u64,
}

impl DebtFile {
    /// Also returns the last run's debt, and how long ago that was, if the folder has been able to keep it.
    pub fn open(folder: &Path, now: Now) -> io::Result<(DebtFile, Option<(u64, Duration)>)> {
        let path = folder.join("dials");
        let found = read_hint(&path);
        let read = || {
            let text = str::from_utf8(found.as_ref()?).ok()?;
            let (bytes, at) = text.trim_end().split_once(' ')?;
            let at = Mono::from_millis(at.parse().ok().filter(|at| *at >= 0)?);
            Some((bytes.parse().ok()?, now.mono - at)).filter(|_| at <= now.mono)
        };
        let (debt, age) = read().unwrap_or((0, Duration::ZERO));
        let file = KeptFile::new(path, "frequent restarts could break the traffic limit", write_hint)?;
        let mut it = DebtFile { file, last: debt, saved: debt };
        it.write(debt, now.mono - age);
        let is_known = it.file.await_saved(AT_A_START) && found.is_some();
        Ok((it, is_known.then_some((debt, age))))
    }

    pub fn save(&mut self, debt: u64, now: Now) {
        let has_grown = debt > std::mem::replace(&mut self.last, debt);
        if !has_grown && debt + REFUND_BYTES > self.saved {
            return;
        }
        self.write(debt, now.mono);
    }

    fn write(&mut self, debt: u64, at: Mono) {
        self.saved = debt;
        self.file.set(format!("{debt} {}\n", at.as_millis()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_run_takes_on_the_debt_unless_the_machine_has_booted_since() {
        let (folder, at) = (tempfile::tempdir().unwrap(), |millis| Now::from_millis(millis, 0));
        let data = folder.path().join("hub");
        let inherited =
            |millis| DebtFile::open(&data, at(millis)).unwrap().1.map(|(debt, age)| (debt, age.as_millis()));
        assert_eq!((inherited(9000), inherited(9000)), (None, Some((0, 0))));
        let mut file = DebtFile::open(&data, at(9000)).unwrap().0;
        file.save(1250, at(10_000));
        file.save(1200, at(11_000));
        assert!(file.file.await_saved(10 * AT_A_START));
        assert_eq!((inherited(12_000), inherited(500)), (Some((1250, 2000)), Some((0, 0))));
        file.save(0, at(13_000));
        assert!(file.file.await_saved(10 * AT_A_START));
        assert_eq!(inherited(14_000), Some((0, 1000)));
    }
}
