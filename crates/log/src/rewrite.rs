//! Replaces a whole log by another, which is built beside it under staged names.

use std::io;
use std::sync::Arc;

use crate::switch::{self, STAGED, Switch};
use crate::{Disk, DiskFile, DiskLog, SEGMENT_BYTES, folder, length, sealed};

impl DiskLog {
    /// Has `write` fill an empty log, with its note and totals, and puts that in this one's place by one switch. If it fails before
    /// that, nothing has changed. Cuts, and the files that were set aside, stay. The folder must then be opened again.
    pub fn rewrite(mut self, write: impl FnOnce(&mut DiskLog, &mut DiskLog) -> io::Result<()>) -> io::Result<()> {
        let disk = self.synced.disk.clone();
        let staged = Arc::new(Staged(disk.clone()));
        let written = DiskLog::on(staged.clone(), SEGMENT_BYTES).and_then(|mut new| write(&mut self, &mut new));
        let committed = written.and_then(|()| commit(&*disk, staged.list()?));
        committed.and(switch::finish(&*disk))
    }
}

fn commit(disk: &dyn Disk, mut new: Vec<String>) -> io::Result<()> {
    let mut switch = Switch::default();
    // Once the note has been replaced, no earlier release will run on the folder.
    new.sort_unstable_by_key(|name| name != folder::NOTE);
    for name in &new {
        disk.open(&staged(name))?.sync()?;
        switch.rename(staged(name), name.clone());
    }
    new.sort_unstable();
    let is_of_line = |name: &String| {
        let is_numbered = name.get(..10).is_some_and(|number| number.parse::<u64>().is_ok());
        (is_numbered && !name.ends_with(folder::DAMAGED))
            || [folder::TOTALS, folder::NOTE_COPY, length::NAME].contains(&&**name)
    };
    let old = disk.list()?.into_iter().filter(is_of_line).chain(sealed::names(disk)?);
    old.filter(|name| !name.ends_with(STAGED) && new.binary_search(name).is_err()).for_each(|name| switch.remove(name));
    switch.commit(disk)
}

fn staged(name: &str) -> String {
    format!("{name}{STAGED}")
}

/// Nothing rests on its files until the switch, so they are synced only then.
struct Staged(Arc<dyn Disk>);

struct Unsynced(Box<dyn DiskFile>);

impl Disk for Staged {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.list()?.iter().filter_map(|name| name.strip_suffix(STAGED)).map(String::from).collect())
    }

    fn read(&self, name: &str, limit: usize) -> io::Result<Vec<u8>> {
        self.0.read(&staged(name), limit)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(Unsynced(self.0.open(&staged(name))?)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(&staged(from), &staged(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(&staged(name))
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl DiskFile for Unsynced {
    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.0.write(offset, bytes)
    }

    fn truncate(&mut self, len: usize) -> io::Result<()> {
        self.0.truncate(len)
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}
