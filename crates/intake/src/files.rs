//! The files that intake keeps beside the log.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// One flat folder. Each change is durable when it returns.
pub trait Files: Send + Sync {
    fn list(&self) -> io::Result<Vec<String>>;

    /// Only the disk's word that there is no such file gives `None`.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>>;

    /// It makes the file if need be. A crash may leave any part of the bytes.
    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()>;

    /// Atomically.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()>;

    /// It need not be there.
    fn remove(&self, name: &str) -> io::Result<()>;
}

/// For tests and the simulator.
#[derive(Default)]
pub struct MemoryFiles(Mutex<Memory>);

#[derive(Default)]
struct Memory {
    files: BTreeMap<String, Vec<u8>>,
    writes_left: Option<usize>,
    has_failed: bool,
}

impl MemoryFiles {
    /// What it holds, with no failure in store.
    pub fn copy(&self) -> MemoryFiles {
        MemoryFiles(Memory { files: self.lock().files.clone(), ..Memory::default() }.into())
    }

    /// After so many more changes, the next is torn and every one fails, as when the power goes.
    pub fn fail_after(&self, writes: usize) {
        self.lock().writes_left = Some(writes);
    }

    pub fn has_failed(&self) -> bool {
        self.lock().has_failed
    }

    fn lock(&self) -> MutexGuard<'_, Memory> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn for_writing(&self) -> io::Result<MutexGuard<'_, Memory>> {
        let mut memory = self.lock();
        memory.has_failed |= memory.writes_left == Some(0);
        memory.writes_left = memory.writes_left.map(|left| left.saturating_sub(1));
        if memory.has_failed { Err(io::Error::other("the power has gone")) } else { Ok(memory) }
    }
}

impl Files for MemoryFiles {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.lock().files.keys().cloned().collect())
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.lock().files.get(name).cloned())
    }

    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let (had_failed, outcome) = (self.has_failed(), self.for_writing().map(drop));
        if !had_failed {
            let written = if outcome.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
            self.lock().files.entry(name.to_owned()).or_default().extend(written);
        }
        outcome
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.for_writing().map(|mut memory| _ = memory.files.insert(name.to_owned(), bytes.to_vec()))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.for_writing().map(|mut memory| _ = memory.files.remove(name))
    }
}
