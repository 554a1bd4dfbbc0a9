//! The folders whose names may be only in the kernel's cache.
//!
//! A write to a folder names its file, and any folder that it makes, before it syncs them. If it then fails, the names stay, and
//! can be listed and read. So nothing that is found there is taken for durable until those folders have been synced.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use object_store::path::Path;

use crate::store::failure;
use crate::{Result, compute};

pub(crate) struct Unsynced {
    root: PathBuf,
    /// Each with how often it has been doubted, so that a sync clears no doubt which arose while it ran.
    folders: Mutex<BTreeMap<PathBuf, u64>>,
}

/// A write that is under way. Unless it ends well, its folders are in doubt.
pub(crate) struct Write<'a>(Option<(&'a Unsynced, &'a Path)>);

impl Write<'_> {
    pub fn succeed(mut self) {
        self.0 = None;
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        let Some((unsynced, path)) = self.0 else { return };
        let (file, mut folders) = (unsynced.root.join(path.as_ref()), unsynced.folders());
        for folder in file.ancestors().skip(1).take_while(|it| it.starts_with(&unsynced.root)) {
            *folders.entry(folder.into()).or_default() += 1;
        }
    }
}

impl Unsynced {
    pub fn new(root: PathBuf) -> Unsynced {
        Unsynced { root, folders: Mutex::default() }
    }

    pub fn begin<'a>(&'a self, path: &'a Path) -> Write<'a> {
        Write(Some((self, path)))
    }

    pub async fn sync(&self) -> Result<()> {
        let doubted = self.folders().clone();
        for (folder, doubts) in doubted {
            let place = folder.clone();
            match compute(move || File::open(place)?.sync_all()).await {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    return Err(failure(format!("cannot sync {}: {error}", folder.display())));
                }
                _ => self.folders().retain(|it, count| (it, *count) != (&folder, doubts)),
            }
        }
        Ok(())
    }

    fn folders(&self) -> MutexGuard<'_, BTreeMap<PathBuf, u64>> {
        self.folders.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
