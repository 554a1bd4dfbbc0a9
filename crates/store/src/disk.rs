//! The few file operations that the store uses, and their real implementation.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use tiertrack_log::{Directory, Disk as _};

/// One flat folder. Nothing is durable until it is synced: contents by [`Disk::sync`], names by [`Disk::sync_names`].
pub trait Disk: Send {
    /// Each file, with its length.
    fn list(&mut self) -> io::Result<Vec<(String, u64)>>;
    /// Exactly `len` bytes.
    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>>;
    /// Creates the file if need be.
    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()>;
    fn sync(&mut self, name: &str) -> io::Result<()>;
    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&mut self, name: &str) -> io::Result<()>;
    fn sync_names(&mut self) -> io::Result<()>;
    fn free_bytes(&mut self) -> io::Result<u64>;
}

/// A folder on a real disk. It is created and locked when it is first used, and again if it is deleted.
pub struct Folder {
    path: PathBuf,
    lock: Option<Directory>,
    /// The files that are being appended to.
    open: HashMap<String, File>,
}

impl Folder {
    pub fn new(path: &Path) -> Folder {
        Folder { path: path.to_owned(), lock: None, open: HashMap::new() }
    }

    fn lock(&mut self) -> io::Result<&Directory> {
        if self.lock.is_none() || !self.path.is_dir() {
            self.lock = None;
            self.lock = Some(Directory::lock(&self.path)?);
        }
        Ok(self.lock.as_ref().expect("it was locked just now"))
    }
}

impl Disk for Folder {
    fn list(&mut self) -> io::Result<Vec<(String, u64)>> {
        let names = self.lock()?.list()?;
        names.into_iter().map(|name| Ok((name.clone(), fs::metadata(self.path.join(name))?.len()))).collect()
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        let read = File::open(self.path.join(name)).and_then(|file| file.read_exact_at(&mut bytes, offset));
        read.map(|()| bytes).map_err(|error| io::Error::new(error.kind(), format!("cannot read {name}: {error}")))
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        if !self.open.contains_key(name) {
            self.lock()?;
            self.open
                .insert(name.to_owned(), File::options().append(true).create_new(true).open(self.path.join(name))?);
        }
        (&self.open[name]).write_all(bytes)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        let file = self.open.get(name).ok_or(io::ErrorKind::NotFound)?;
        file.sync_data()?;
        // A file that has been deleted still takes writes and syncs.
        if file.metadata()?.nlink() == 0 {
            return Err(io::Error::new(io::ErrorKind::NotFound, format!("{name} has been deleted")));
        }
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.open.remove(from);
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.open.remove(name);
        fs::remove_file(self.path.join(name))
    }

    fn sync_names(&mut self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }

    fn free_bytes(&mut self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.path)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }
}

/// Whether an error from a read means that bytes are wrong or gone. A disk's own failure says nothing of them.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

pub fn damage(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

/// Files are numbered in the order of their making, whatever their kind.
pub type FileNo = u32;

pub const JOURNAL: &str = "journal";
pub const TABLE: &str = "table";
/// A table that is being written.
pub const DRAFT: &str = "draft";

pub fn file_name(no: FileNo, kind: &str) -> String {
    format!("{no:010}.{kind}")
}

pub fn parse_name(name: &str) -> Option<(FileNo, &str)> {
    let (no, kind) = name.split_once('.')?;
    Some((no.parse().ok()?, kind)).filter(|&(no, kind)| file_name(no, kind) == name && no < FileNo::MAX / 2)
}
