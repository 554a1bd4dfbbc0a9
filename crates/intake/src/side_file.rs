//! A file beside the log that records are appended to, each as a line of JSON under a checksum.
//!
//! ```text
//! \n 8 hex digits of CRC-32 │ space │ JSON
//! ```
//!
//! A line begins with the break, so it never joins one that was torn. A line that is damaged costs only itself.

use std::io::{self, Write};
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Files;

/// A file is written afresh once it has this many records more than twice those that are in force.
const SLACK: usize = 1000;

pub struct SideFile {
    files: Arc<dyn Files>,
    name: &'static str,
    records: usize,
}

impl SideFile {
    /// Shows `each` record, oldest first. Damage must not keep a depot from starting.
    pub fn open<T: DeserializeOwned>(
        files: &Arc<dyn Files>,
        name: &'static str,
        mut each: impl FnMut(T),
    ) -> io::Result<SideFile> {
        let mut records = 0;
        for record in decode(&files.read(name)?.unwrap_or_default()) {
            record.map_or_else(|| tracing::warn!("a line of the file {name} is torn or damaged"), &mut each);
            records += 1;
        }
        Ok(SideFile { files: files.clone(), name, records })
    }

    /// Returns once they are synced.
    pub fn append<T: Serialize>(&mut self, records: &[T]) -> io::Result<()> {
        self.files.append(self.name, &encode(records)).map(|()| self.records += records.len())
    }

    /// Leaves only the records that are in force, if the others have come to outnumber them.
    pub fn compact<T: Serialize>(&mut self, in_force: impl ExactSizeIterator<Item = T>) {
        if self.records > 2 * in_force.len() + SLACK {
            self.records = in_force.len();
            if let Err(error) = self.files.replace(self.name, &encode(&Vec::from_iter(in_force))) {
                tracing::warn!("cannot compact the file {}: {error}", self.name);
            }
        }
    }
}

pub fn encode<T: Serialize>(records: &[T]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for record in records {
        let json = serde_json::to_vec(record).expect("a record can be serialised");
        write!(bytes, "\n{:08x} ", crc32fast::hash(&json)).expect("memory can be written to");
        bytes.extend(json);
    }
    bytes
}

/// Each line, or `None` for one that is torn or damaged.
pub fn decode<T: DeserializeOwned>(file: &[u8]) -> impl Iterator<Item = Option<T>> {
    file.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()).map(|line| {
        let (checksum, json) = str::from_utf8(line).ok()?.split_once(' ')?;
        (u32::from_str_radix(checksum, 16) == Ok(crc32fast::hash(json.as_bytes())))
            .then(|| serde_json::from_str(json).ok())?
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryFiles;

    fn reopen(files: &Arc<dyn Files>) -> (SideFile, Vec<u32>) {
        let mut records = Vec::new();
        (SideFile::open(files, "records", |record| records.push(record)).unwrap(), records)
    }

    #[test]
    fn a_torn_end_costs_only_its_own_record() {
        let (files, whole): (Arc<dyn Files>, _) = (Arc::new(MemoryFiles::default()), encode(&[100, 200]));
        for length in whole.len() / 2..whole.len() {
            files.replace("records", &whole[..length]).unwrap();
            reopen(&files).0.append(&[300]).unwrap();
            assert_eq!(reopen(&files).1, [100, 300]);
        }
    }

    #[test]
    fn it_stays_in_proportion_to_what_is_in_force() {
        let files: Arc<dyn Files> = Arc::new(MemoryFiles::default());
        let mut file = reopen(&files).0;
        file.append(&[1; SLACK + 3]).unwrap();
        file.compact([2].into_iter());
        file.append(&[3]).unwrap();
        assert_eq!(reopen(&files).1, [2, 3]);
    }
}
