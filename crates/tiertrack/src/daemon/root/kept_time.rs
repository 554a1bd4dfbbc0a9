//! The file in which a root keeps the network's time for its next process, so that a restart chooses none.
//!
//! It counts from the monotonic clock, so it names the boot that it is good for, and needs no sync. It is with the certificate
//! because that outlives the data.

use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use tiertrack_root::KeptTime;
use tokio::sync::watch;

use crate::daemon::kept_file::{self, KeptFile};

#[derive(Serialize, Deserialize)]
struct Note {
    boot: String,
    time: Box<RawValue>,
    /// The CRC-32 of `time` as it is written.
    checksum: u32,
}

/// Without it, a root is taken to have rebooted.
pub fn file(tls: &Path) -> PathBuf {
    tls.join("time")
}

/// Names the origin of the monotonic clock, where the system can. A container may have one of its own.
fn boot() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let offsets = fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    Some(Vec::from_iter(boot.split_whitespace().chain(offsets.split_whitespace())).join(" "))
}

fn checksum(time: &RawValue) -> u32 {
    crc32fast::hash(time.get().as_bytes())
}

pub(super) fn load(tls: &Path) -> Option<KeptTime> {
    let note: Note = serde_json::from_slice(&kept_file::read(&file(tls)).ok()??).ok()?;
    let is_good = note.checksum == checksum(&note.time) && Some(note.boot) == boot();
    serde_json::from_str(note.time.get()).ok().filter(|_| is_good)
}

fn save(path: &Path, time: &KeptTime) -> std::io::Result<()> {
    let Some(boot) = boot() else { return Ok(()) };
    let time = to_raw_value(time)?;
    kept_file::write_hint(path, &serde_json::to_vec(&Note { boot, checksum: checksum(&time), time })?)
}

/// Saves each change, for as long as the root runs.
pub(super) fn keep_saved(
    tls: &Path,
    mut times: watch::Receiver<Option<KeptTime>>,
) -> std::io::Result<impl Future<Output = ()> + use<>> {
    let kept = KeptFile::new(file(tls), "a restart would count as a reboot", save)?;
    times.mark_changed();
    Ok(async move {
        while times.changed().await.is_ok() {
            times.borrow_and_update().into_iter().for_each(|time| kept.set(time));
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_loaded_only_if_it_is_whole_and_of_this_boot() {
        let folder = tempfile::tempdir().unwrap();
        let time = serde_json::json!({"era": 1_800_000_000_000_i64, "offset": 1_799_999_000_000_i64, "unshown": null, "step": null});
        let time: KeptTime = serde_json::from_value(time).unwrap();
        assert_eq!(load(folder.path()), None);
        save(&file(folder.path()), &time).unwrap();
        assert_eq!(load(folder.path()), Some(time));

        let note = fs::read_to_string(file(folder.path())).unwrap();
        for other in [note.replace(&boot().unwrap(), "another boot"), note.replace("1799999", "1798999"), String::new()]
        {
            fs::write(file(folder.path()), other).unwrap();
            assert_eq!(load(folder.path()), None);
        }
    }

    #[test]
    fn an_upgrade_from_release_0_6_is_no_reboot() {
        let (folder, time) = (tempfile::tempdir().unwrap(), r#"{"era":9,"offset":8,"unshown":null,"step":null}"#);
        let (boot, checksum) = (boot().unwrap(), crc32fast::hash(time.as_bytes()));
        fs::write(file(folder.path()), format!(r#"{{"boot":"{boot}","time":{time},"checksum":{checksum}}}"#)).unwrap();
        assert_eq!(load(folder.path()), Some(serde_json::from_str(time).unwrap()));
    }
}
