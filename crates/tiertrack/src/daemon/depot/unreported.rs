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
    /// As they are on disk.
    pub reasons: Reasons,
    has_failed: bool,
}

impl Unreported {
    pub fn find(data: &Path) -> io::Result<Unreported> {
        let files = crate::unreadable::patiently(data, || files(data))?;
        let reasons = Reasons(files.iter().fold(0, |all, bits| all | bits));
        Ok(Unreported { data: data.to_owned(), reasons, has_failed: false })
    }

    /// If they cannot be saved, the next call tries again.
    pub fn set(&mut self, reasons: Reasons) {
        if self.reasons == reasons {
            return;
        }
        let path = |bits| self.data.join(format!("{PREFIX}{bits}"));
        if reasons != Reasons::default()
            && let Err(error) = File::create(path(reasons.0)).and_then(|_| File::open(&self.data)?.sync_all())
        {
            if !std::mem::replace(&mut self.has_failed, true) {
                tracing::warn!(%error, "cannot save the reasons for rejections");
            }
            return;
        }
        (self.reasons, self.has_failed) = (reasons, false);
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
    fn reasons_that_could_not_be_saved_are_tried_again() {
        let dir = tempfile::tempdir().unwrap();
        let (mut unreported, in_the_way) = (Unreported::find(dir.path()).unwrap(), dir.path().join("rejecting.5"));
        fs::create_dir(&in_the_way).unwrap();
        unreported.set(Reasons(5));
        fs::remove_dir(&in_the_way).unwrap();
        unreported.set(Reasons(5));
        assert_eq!(Unreported::find(dir.path()).unwrap().reasons, Reasons(5));
    }

    #[test]
    fn a_folder_that_cannot_be_listed_is_not_taken_to_have_no_reasons() {
        let dir = tempfile::tempdir().unwrap();
        Unreported::find(dir.path()).unwrap().set(Reasons(5));
        assert_eq!(Unreported::find(dir.path()).unwrap().reasons, Reasons(5));
        assert!(files(&dir.path().join("rejecting.5")).is_err());
    }
}
