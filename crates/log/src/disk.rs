//! The few file operations that the log uses, and their real implementation.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// One flat folder. Nothing is durable until it is synced: contents by [`DiskFile::sync`], names by [`Disk::sync`].
pub trait Disk: Send + Sync {
    fn list(&self) -> io::Result<Vec<String>>;
    /// Up to `limit` bytes from the start of a file.
    fn read(&self, name: &str, limit: usize) -> io::Result<Vec<u8>>;
    /// Opens a file for writing, and creates it if need be.
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;

    /// Names this run of the machine, if that can be known. Writes that were never synced last as long as it does.
    fn machine_boot(&self) -> Option<String> {
        None
    }

    /// Tells a file from any copy of it.
    fn identity(&self, _name: &str) -> io::Result<u64> {
        Ok(0)
    }

    /// Whether there is room that nothing is likely to want soon.
    fn has_room_to_spare(&self) -> bool {
        true
    }
}

pub trait DiskFile: Send {
    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&mut self, len: usize) -> io::Result<()>;
    fn sync(&mut self) -> io::Result<()>;
}

/// A folder on a real disk.
pub struct Directory {
    path: PathBuf,
    handle: File,
}

impl Directory {
    /// Opens a folder to look at, even one that a running depot holds.
    pub fn inspect(path: &Path) -> io::Result<Directory> {
        Ok(Directory { path: path.to_owned(), handle: File::open(path)? })
    }

    /// Creates the folder if need be, and keeps other writers out until this is dropped or the process dies.
    pub fn lock(path: &Path) -> io::Result<Directory> {
        create_durably(&std::path::absolute(path)?)?;
        let directory = Directory::inspect(path)?;
        match directory.handle.try_lock() {
            Ok(()) => Ok(directory),
            Err(TryLockError::WouldBlock) => {
                Err(io::Error::new(io::ErrorKind::ResourceBusy, "another process is writing to this log"))
            }
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

/// A synced file is still lost in a power cut if a folder above it is.
fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(path)?;
    File::open(parent)?.sync_all()
}

impl Disk for Directory {
    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn read(&self, name: &str, limit: usize) -> io::Result<Vec<u8>> {
        let file = File::open(self.path.join(name))?;
        let len = file.metadata()?.len().min(limit as u64);
        let mut bytes = Vec::with_capacity(len as usize);
        file.take(len).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(File::options().write(true).create(true).truncate(false).open(self.path.join(name))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn machine_boot(&self) -> Option<String> {
        Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().to_owned())
    }

    fn identity(&self, name: &str) -> io::Result<u64> {
        let file = fs::metadata(self.path.join(name))?;
        let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        Ok(file.ino() ^ born.as_nanos() as u64)
    }

    fn has_room_to_spare(&self) -> bool {
        /// More than the largest batch and a full spool need. On a small disk it is a tenth.
        const WANTED: u64 = 128 << 20;
        rustix::fs::fstatvfs(&self.handle)
            .map_or(true, |it| it.f_bavail * it.f_frsize >= WANTED.min(it.f_blocks * it.f_frsize / 10))
    }
}

impl DiskFile for File {
    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset as u64).map_err(quota_is_full)
    }

    fn truncate(&mut self, len: usize) -> io::Result<()> {
        self.set_len(len as u64)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data().map_err(quota_is_full)
    }
}

/// To a depot, a quota or a limit on file size is one more way for its disk to be full.
fn quota_is_full(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge => io::Error::new(io::ErrorKind::StorageFull, error),
        _ => error,
    }
}

/// Whether the disk as a whole is full, so that one file can make room for another.
pub fn is_out_of_room(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref::<io::Error>());
    error.kind() == io::ErrorKind::StorageFull && cause.is_none_or(|it| it.kind() != io::ErrorKind::FileTooLarge)
}
