//! Changes many files of a folder as one.
//!
//! New files are written under other names first. A list of renames then appears, by one rename, and that is the switch: from then on
//! whoever finds the list carries it out. No name is both a source and a target, so that can be done again after any crash, and it
//! needs no room.

use std::io;

use crate::{Disk, Fault, folder, recovery};

const LIST: &str = "switch";
pub const STAGED: &str = ".new";

#[derive(Default)]
pub struct Switch {
    /// Each file's new name, or none if it is to go.
    renames: Vec<(String, Option<String>)>,
}

impl Switch {
    pub fn write(&mut self, disk: &dyn Disk, name: String, contents: &[u8]) -> io::Result<()> {
        let staged = format!("{name}{STAGED}");
        folder::write(disk, &staged, contents).map(|()| self.rename(staged, name))
    }

    pub fn rename(&mut self, from: String, to: String) {
        self.renames.push((from, Some(to)));
    }

    /// It need not be there.
    pub fn remove(&mut self, name: String) {
        self.renames.push((name, None));
    }

    /// If this fails nothing has changed. Otherwise [`finish`] must succeed before the folder is used again.
    pub fn commit(self, disk: &dyn Disk) -> io::Result<()> {
        let (staged, list) = (format!("{LIST}{STAGED}"), postcard::to_stdvec(&self.renames));
        folder::write(disk, &staged, &folder::encode_note(&list.expect("names can be serialised"))?)?;
        disk.sync()?;
        disk.rename(&staged, LIST)
    }
}

/// Durably carries out a switch that was committed, and clears away one that was not.
pub fn finish(disk: &dyn Disk) -> io::Result<()> {
    if disk.list()?.iter().any(|name| name == LIST) {
        let list = folder::decode_note(LIST, &recovery::repaired(folder::read_needed(disk, LIST, usize::MAX)?))?;
        let renames: Vec<(String, Option<String>)> =
            postcard::from_bytes(&list).map_err(|_| Fault::Malformed.at(LIST, 0))?;
        disk.sync()?;
        for (from, to) in renames {
            folder::if_there(to.map_or_else(|| disk.remove(&from), |to| disk.rename(&from, &to)))?;
        }
        disk.sync()?;
        disk.remove(LIST)?;
    }
    disk.list()?.iter().filter(|name| name.ends_with(STAGED)).try_for_each(|name| disk.remove(name))?;
    disk.sync()
}
