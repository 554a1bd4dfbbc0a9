//! A folder whose changes stay in memory, so that a log can be read as a start would leave it, and yet be left alone.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::{Disk, DiskFile, DiskLog, SEGMENT_BYTES, folder};

type Bytes = Arc<Mutex<Vec<u8>>>;

#[derive(Clone)]
enum Contents {
    /// Those of the file that has this name on the disk.
    Unchanged(String),
    Changed(Bytes),
}

struct Draft {
    disk: Arc<dyn Disk>,
    files: Mutex<BTreeMap<String, Contents>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}

impl DiskLog {
    /// Like [`DiskLog::recovering`], but nothing that it does reaches the disk.
    pub fn draft(disk: Arc<dyn Disk>) -> io::Result<DiskLog> {
        let files = disk.list()?.into_iter().map(|name| (name.clone(), Contents::Unchanged(name))).collect();
        DiskLog::recovering(Arc::new(Draft { disk, files: Mutex::new(files) }), SEGMENT_BYTES)
    }
}

impl Disk for Draft {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.files).keys().cloned().collect())
    }

    fn read(&self, name: &str, limit: usize) -> io::Result<Vec<u8>> {
        let contents = lock(&self.files).get(name).cloned();
        match contents.ok_or(io::ErrorKind::NotFound)? {
            Contents::Unchanged(name) => self.disk.read(&name, limit),
            Contents::Changed(bytes) => Ok(lock(&bytes).iter().take(limit).copied().collect()),
        }
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let contents = lock(&self.files).get(name).cloned();
        let bytes = match contents {
            Some(Contents::Changed(bytes)) => bytes,
            // A running depot may have taken it away.
            _ => Arc::new(Mutex::new(folder::read_if_any(self, name, usize::MAX)?.unwrap_or_default())),
        };
        lock(&self.files).insert(name.to_owned(), Contents::Changed(bytes.clone()));
        Ok(Box::new(bytes))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut files = lock(&self.files);
        let contents = files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        files.insert(to.to_owned(), contents);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        lock(&self.files).remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn machine_boot(&self) -> Option<String> {
        self.disk.machine_boot()
    }

    fn identity(&self, name: &str) -> io::Result<u64> {
        self.disk.identity(name)
    }
}

impl DiskFile for Bytes {
    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let (mut own, end) = (lock(self), offset + bytes.len());
        let length = own.len().max(end);
        own.resize(length, 0);
        own[offset..end].copy_from_slice(bytes);
        Ok(())
    }

    fn truncate(&mut self, len: usize) -> io::Result<()> {
        lock(self).resize(len, 0);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}
