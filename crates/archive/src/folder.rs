//! Listing an archive that is a folder. The library's own listing leaves out each file that it fails to look up, whatever the error.

use std::path::Path as FilePath;
use std::{fs, io};

use object_store::ObjectMeta;
use object_store::path::Path;

use crate::Result;
use crate::store::failure;

#[derive(Default)]
pub(crate) struct Listing {
    pub objects: Vec<ObjectMeta>,
    pub folders: Vec<Path>,
}

/// A folder that is not there, perhaps because it is not mounted, must not pass for an empty archive.
pub(crate) fn check(root: &FilePath) -> Result<()> {
    match unless_absent(root, fs::metadata(root))? {
        Some(found) if found.is_dir() => Ok(()),
        _ => Err(crate::Error::Location(format!("{} is not a folder", root.display()))),
    }
}

/// What is directly in one folder of the archive at `root`. Blocks.
pub(crate) fn list(root: &FilePath, folder: &Path) -> Result<Listing> {
    let (place, mut listing) = (root.join(folder.as_ref()), Listing::default());
    let entries = fs::read_dir(&place).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    for entry in unless_absent(&place, entries)?.unwrap_or_default() {
        // No object has a `#` in its name, and a file that is being written does.
        let name = entry.file_name().into_string().ok().filter(|name| !name.contains('#'));
        let Some(location) = name.and_then(|name| Path::parse(format!("{folder}/{name}")).ok()) else { continue };
        let found = fs::metadata(entry.path()).and_then(|it| Ok((it.modified()?.into(), it)));
        match unless_absent(&entry.path(), found)? {
            Some((_, found)) if found.is_dir() => listing.folders.push(location),
            Some((last_modified, found)) if found.is_file() => listing.objects.push(ObjectMeta {
                location,
                last_modified,
                size: found.len(),
                e_tag: None,
                version: None,
            }),
            _ => {}
        }
    }
    listing.folders.sort_unstable();
    check(root).map(|()| listing)
}

/// Every object under one folder. Blocks.
pub(crate) fn list_all(root: &FilePath, folder: Path) -> Result<Vec<ObjectMeta>> {
    let (mut all, mut unlisted) = (Vec::new(), vec![folder]);
    while let Some(folder) = unlisted.pop() {
        let Listing { objects, folders } = list(root, &folder)?;
        all.extend(objects);
        unlisted.extend(folders);
    }
    Ok(all)
}

fn unless_absent<T>(path: &FilePath, outcome: io::Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => Ok(None),
        outcome => outcome.map(Some).map_err(|error| failure(format!("cannot look up {}: {error}", path.display()))),
    }
}
