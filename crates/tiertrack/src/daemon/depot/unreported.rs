//! The reasons for rejections that the root has yet to hear of, kept so that a restart in an outage loses no alarm.
//!
//! They are in the name of an empty file, which needs no room and cannot be torn.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use tiertrack_protocol::rejections::Reasons;

const PREFIX: &str = "rejecting.";

pub struct Unreported {
    data: PathBuf,
    pub reasons: Reasons,
}

impl Unreported {
    pub fn find(data: &Path) -> io::Result<Unreported> {
        let files = crate::unreadable::patiently(data, || files(data))?;
        Ok(Unreported { data: data.to_owned(), reasons: Reasons(files.iter().fold(0, |all, bits| all | bits)) })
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
        // One that is left behind only has its reasons reported again after a restart.
        files(&self.data)
            .unwrap_or_default()
            .into_iter()
            .filter(|&bits| bits != reasons.0)
            .for_each(|bits| drop(fs::remove_file(path(bits))));
    }
}

fn files(data: &Path) -> io::Result<Vec<u16>> {
    let bits = |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok();
    fs::read_dir(data)?.filter_map(|entry| entry.map(bits).transpose()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_cannot_be_listed_is_not_taken_to_have_no_reasons() {
        let dir = tempfile::tempdir().unwrap();
        Unreported::find(dir.path()).unwrap().set(Reasons(5));
        assert_eq!(Unreported::find(dir.path()).unwrap().reasons, Reasons(5));
        assert!(files(&dir.path().join("rejecting.5")).is_err());
    }
}
