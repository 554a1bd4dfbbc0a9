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

fn entries(root: &FilePath, folder: &Path) -> Result<impl Iterator<Item = (Path, fs::DirEntry)>> {
    let place = root.join(folder.as_ref());
    let entries = fs::read_dir(&place).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    Ok(unless_absent(&place, entries)?.unwrap_or_default().into_iter().filter_map(move |entry| {
        // No object has a `#` in its name, and a file that is being written does.
        let name = entry.file_name().into_string().ok().filter(|name| !name.contains('#'))?;
        Some((Path::parse(format!("{folder}/{name}")).ok()?, entry))
    }))
}

/// As [`list`], but it looks nothing up.
pub(crate) fn names(root: &FilePath, folder: &Path) -> Result<Vec<String>> {
    let names = entries(root, folder)?.map(|(location, _)| location.into()).collect();
    check(root).map(|()| names)
}

/// What is directly in one folder of the archive at `root`. Blocks.
pub(crate) fn list(root: &FilePath, folder: &Path) -> Result<Listing> {
    let mut listing = Listing::default();
    for (location, entry) in entries(root, folder)? {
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
