//! The files that a depot keeps beside its log.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use tiertrack_depot::SideFiles;
use tiertrack_intake::Files;
use tiertrack_log::Unreadable;

use crate::files::{self, Readers};

pub struct Folder(pub PathBuf);

fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

impl Files for Folder {
    fn list(&self) -> io::Result<Vec<String>> {
        let names = fs::read_dir(&self.0)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        names.collect::<io::Result<_>>().map_err(|error| Unreadable::naming(".", error))
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        if_there(fs::read(self.0.join(name))).map_err(|error| Unreadable::naming(name, error))
    }

    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = File::options().append(true).create(true).open(self.0.join(name))?;
        let length = file.metadata()?.len();
        if length == 0 {
            File::open(&self.0)?.sync_all()?;
        }
        file.write_all(bytes).and_then(|()| file.sync_data()).inspect_err(|_| drop(file.set_len(length)))
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        files::replace(&self.0.join(name), bytes, Readers::Everyone)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        if_there(fs::remove_file(self.0.join(name)))?.map_or(Ok(()), |()| File::open(&self.0)?.sync_all())
    }
}

impl SideFiles for Folder {
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        if_there(crate::unreadable::read(&self.0.join(name)))
    }

    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        Files::replace(self, name, bytes)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        Files::remove(self, name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reading the start of a process's memory fails as a bad disk does.
    #[test]
    fn a_file_that_cannot_be_read_for_a_while_is_not_taken_for_empty() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, path) = (Folder(dir.path().into()), dir.path().join("records"));
        folder.append("kept", b"100").unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        std::thread::scope(|scope| {
            let opening = scope.spawn(|| crate::unreadable::outwait(|| Files::read(&folder, "records")));
            std::thread::sleep(std::time::Duration::from_millis(200));
            fs::rename(dir.path().join("kept"), &path).unwrap();
            assert_eq!(opening.join().unwrap().unwrap().unwrap(), b"100");
        });
    }
}
