//! The reasons for rejections that the root has yet to hear of, kept so that a restart in an outage loses no alarm.
//!
//! They are in the name of an empty file, which needs no room and cannot be torn.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use tiertrack_protocol::rejections::Reasons;

const PREFIX: &str = "rejecting.";

pub struct Unreported {
    data: PathBuf,
    pub reasons: Reasons,
}

impl Unreported {
    pub fn find(data: &Path) -> Unreported {
        Unreported { data: data.to_owned(), reasons: Reasons(files(data).fold(0, |all, bits| all | bits)) }
    }

    pub fn set(&mut self, reasons: Reasons) {
        if std::mem::replace(&mut self.reasons, reasons) == reasons {
            return;
        }
        let path = |bits| self.data.join(format!("{PREFIX}{bits}"));
        if reasons != Reasons::default()
            && let Err(error) = File::create(path(reasons.0)).and_then(|_| File::open(&self.data)?.sync_all())
        {
            return tracing::warn!(%error, "cannot save the reasons for rejections");
        }
        files(&self.data).filter(|&bits| bits != reasons.0).for_each(|bits| drop(fs::remove_file(path(bits))));
    }
}

fn files(data: &Path) -> impl Iterator<Item = u16> {
    let entries = fs::read_dir(data).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok())
}
