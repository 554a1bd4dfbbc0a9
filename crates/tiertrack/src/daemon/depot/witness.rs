//! The log time of the last receipt, kept beside the keys. An old copy of the data folder looks whole from inside.
//!
//! It is written once a batch is on disk, so it never claims too much, and need not be synced. A depot can do without it.

use std::fs::{File, OpenOptions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tiertrack_depot::Depot;
use tiertrack_query::{Log, Time};

use crate::clock;

#[derive(Default)]
pub struct Witness(Option<File>);

impl Witness {
    /// Tells a depot that has just started what was last noted. Two processes may share their keys, so each data folder has its own file.
    pub fn consult(tls: &Path, data: &Path, depot: &mut Depot<impl Log>) -> Witness {
        let data = std::path::absolute(data).unwrap_or_else(|_| data.to_owned());
        let path = tls.join(format!("witness.{:08x}", crc32fast::hash(data.as_os_str().as_bytes())));
        let outcome =
            OpenOptions::new().read(true).write(true).create(true).truncate(false).open(&path).and_then(|file| {
                let bytes = crate::unreadable::read(&path)?;
                parse(&bytes).map_or(Ok(()), |time| depot.hear_witness(clock::now(), time))?;
                Ok(file)
            });
        let witness =
            Witness(outcome.inspect_err(|error| tracing::warn!("cannot use {}: {error}", path.display())).ok());
        // A lost disk's clock may have been ahead, and its loss is to be told only once.
        witness.note(depot.log().tip().last_reading_logged_at().unwrap_or(0));
        witness
    }

    pub fn note(&self, logged_at: Time) {
        self.0.iter().for_each(|file| drop(file.write_all_at(line(logged_at).as_bytes(), 0)));
    }
}

/// Its length is constant, so it is written in place and needs no room.
fn line(time: Time) -> String {
    format!("{time:020} {:08x}\n", crc32fast::hash(&time.to_le_bytes()))
}

fn parse(bytes: &[u8]) -> Option<Time> {
    let time = str::from_utf8(bytes).ok()?.split(' ').next()?.parse().ok()?;
    (line(time).as_bytes() == bytes).then_some(time)
}
