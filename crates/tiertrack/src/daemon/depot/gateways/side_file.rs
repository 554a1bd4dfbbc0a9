//! A file beside the log that records are appended to, each as a line of JSON under a checksum.
//!
//! ```text
//! \n 8 hex digits of CRC-32 │ space │ JSON
//! ```
//!
//! A line begins with the break, so it never joins one that was torn. A line that is damaged costs only itself.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::files::{self, Readers};

/// A file is written afresh once it has this many records more than twice those that are in force.
const SLACK: usize = 1000;

pub struct SideFile {
    path: PathBuf,
    length: u64,
    records: usize,
    /// Opened at the first write, so that a depot with no use for the file has none.
    writer: Option<File>,
}

impl SideFile {
    /// Shows `each` record with its offset, oldest first. Damage must not keep a depot from starting.
    pub fn open<T: DeserializeOwned>(path: PathBuf, mut each: impl FnMut(u64, T)) -> SideFile {
        let (mut offset, mut records) = (0, 0);
        let mut read_on = || {
            let mut file = File::open(&path)?;
            let length = file.metadata()?.len();
            file.seek(SeekFrom::Start(offset))?;
            for line in BufReader::new(file).split(b'\n') {
                let line = line?;
                match decode(&line) {
                    Some(record) => each(u64::max(offset, 1) - 1, record),
                    None if line.is_empty() => {}
                    None => tracing::warn!("{} is torn or damaged at byte {offset}", path.display()),
                }
                (offset, records) = (offset + line.len() as u64 + 1, records + usize::from(!line.is_empty()));
            }
            Ok(length)
        };
        let length = crate::unreadable::patiently(&path, &mut read_on);
        let length = length.or_else(|_| fs::metadata(&path).map(|file| file.len())).unwrap_or(0);
        SideFile { length, path, records, writer: None }
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    /// `None` if that record has been damaged since.
    pub fn read<T: DeserializeOwned>(&self, offset: u64) -> io::Result<Option<T>> {
        let mut file = BufReader::new(File::open(&self.path)?);
        file.seek(SeekFrom::Start(offset + 1))?;
        Ok(file.split(b'\n').next().transpose()?.and_then(|line| decode(&line)))
    }

    /// Returns once they are synced.
    pub fn append<T: Serialize>(&mut self, records: &[T]) -> io::Result<()> {
        self.append_with_offsets(records).map(drop)
    }

    pub fn append_with_offsets<T: Serialize>(&mut self, records: &[T]) -> io::Result<Vec<u64>> {
        let (bytes, length) = (encode(records), self.length);
        let file = self.writer()?;
        let written = file.write_all_at(&bytes, length).and_then(|()| file.sync_data());
        written.inspect_err(|_| drop(file.set_len(length)))?;
        (self.length, self.records) = (length + bytes.len() as u64, self.records + records.len());
        Ok((length..).zip(bytes).filter(|it| it.1 == b'\n').map(|it| it.0).collect())
    }

    /// Leaves only the records that are in force, if the others have come to outnumber them.
    pub fn compact<T: Serialize>(&mut self, in_force: impl ExactSizeIterator<Item = T>) {
        if self.records > 2 * in_force.len() + SLACK {
            let (records, bytes) = (in_force.len(), encode(&Vec::from_iter(in_force)));
            if let Err(error) = files::replace(&self.path, bytes, Readers::Everyone) {
                tracing::warn!("cannot compact {}: {error}", self.path.display());
            }
            // Even after a failure, the file may be the new one.
            (self.writer, self.records) = (None, records);
            self.length = fs::metadata(&self.path).map_or(self.length, |file| file.len());
        }
    }

    /// Moves its records to the file of `other`, in place of that one's.
    pub fn move_to(&mut self, other: &mut SideFile) -> io::Result<()> {
        fs::rename(&self.path, &other.path)?;
        (other.length, other.records, other.writer) = (self.length, self.records, None);
        (self.length, self.records, self.writer) = (0, 0, None);
        Ok(())
    }

    fn writer(&mut self) -> io::Result<&File> {
        if self.writer.is_none() {
            let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
            File::open(self.path.parent().unwrap_or(Path::new(".")))?.sync_all()?;
            self.writer = Some(file);
        }
        Ok(self.writer.as_ref().expect("it has just been opened"))
    }
}

fn encode<T: Serialize>(records: &[T]) -> Vec<u8> {
    let line = |record| {
        let json = serde_json::to_string(record).expect("a record can be serialised");
        format!("\n{:08x} {json}", crc32fast::hash(json.as_bytes()))
    };
    String::from_iter(records.iter().map(line)).into_bytes()
}

fn decode<T: DeserializeOwned>(line: &[u8]) -> Option<T> {
    let (checksum, json) = str::from_utf8(line).ok()?.split_once(' ')?;
    (u32::from_str_radix(checksum, 16) == Ok(crc32fast::hash(json.as_bytes())))
        .then(|| serde_json::from_str(json).ok())?
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reopen(path: &Path) -> (SideFile, Vec<(u64, u32)>) {
        let mut records = Vec::new();
        (SideFile::open(path.to_owned(), |offset, record| records.push((offset, record))), records)
    }

    #[test]
    fn a_torn_end_costs_only_its_own_record_and_later_ones_are_found_by_their_offsets() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("records");
        reopen(&path).0.append(&[100, 200]).unwrap();
        let whole = fs::read(&path).unwrap();
        for length in whole.len() / 2..whole.len() {
            fs::write(&path, &whole[..length]).unwrap();
            reopen(&path).0.append(&[300]).unwrap();
            let (file, records) = reopen(&path);
            assert_eq!(records, [(0, 100), (length as u64, 300)]);
            assert_eq!(file.read(length as u64).unwrap(), Some(300));
        }
    }

    /// Reading the start of a process's memory fails as a bad disk does.
    #[test]
    fn a_file_that_cannot_be_read_for_a_while_is_not_taken_for_empty() {
        let dir = tempfile::tempdir().unwrap();
        let (path, kept) = (dir.path().join("records"), dir.path().join("kept"));
        reopen(&kept).0.append(&[100]).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        std::thread::scope(|scope| {
            let opening = scope.spawn(|| reopen(&path).1);
            std::thread::sleep(std::time::Duration::from_millis(200));
            fs::rename(&kept, &path).unwrap();
            assert_eq!(opening.join().unwrap(), [(0, 100)]);
        });
    }

    #[test]
    fn it_stays_in_proportion_to_what_is_in_force() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("records");
        let mut file = reopen(&path).0;
        file.append(&[1; SLACK + 3]).unwrap();
        file.compact([2].into_iter());
        file.append(&[3]).unwrap();
        assert_eq!(Vec::from_iter(reopen(&path).1.into_iter().map(|it| it.1)), [2, 3]);
    }
}
