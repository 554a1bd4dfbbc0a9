//! The snapshot file. It is replaced atomically, so there is no torn tail to recover from.
//!
//! ```text
//! | "TTSN" | version: u32 | CRC-32 of the version and the rest: u32 | meta (postcard) | the machine's bytes |
//! ```
//! Numbers are little-endian. Everything here blocks.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::Error;
use crate::room::Room;
use crate::types::{Meta, Snapshot, encode};

const MAGIC: [u8; 4] = *b"TTSN";
const VERSION: u32 = 2;
const HEAD_BYTES: usize = 12;
/// Syncing as it goes keeps a large snapshot from queueing ahead of the log's small syncs.
const SYNC_BYTES: usize = 4 << 20;

pub(crate) struct Snapshots {
    path: PathBuf,
    /// The meta of the file now at `path`. Held while that file is replaced.
    current: Mutex<Option<Meta>>,
    room: Room,
}

impl Snapshots {
    /// Also gives the machine's bytes, if there is a snapshot.
    pub fn open(path: PathBuf, room: Room) -> Result<(Self, Option<Vec<u8>>), Error> {
        let (meta, state) = room.wait_for(|| read_if_any(&path))?.unzip();
        Ok((Self { path, current: Mutex::new(meta), room }, state))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn meta(&self) -> Option<Meta> {
        self.current.lock().clone()
    }

    pub fn file(&self) -> io::Result<File> {
        self.room.wait_for(|| File::open(&self.path))
    }

    pub fn current(&self) -> io::Result<Option<Snapshot>> {
        let current = self.current.lock();
        current.clone().map(|meta| Ok(Snapshot { meta, snapshot: self.file()? })).transpose()
    }

    /// Keeps the newer of this snapshot and the current one: a slow build may end after an install.
    pub fn save(&self, meta: &Meta, state: &[u8]) -> io::Result<()> {
        let (_occupant, mut current) = (self.room.enter()?, self.current.lock());
        if current.as_ref().is_some_and(|current| current.last_log_id > meta.last_log_id) {
            return Ok(());
        }
        self.room.wait_for(|| write_to(&self.path, meta, state))?;
        *current = Some(meta.clone());
        Ok(())
    }
}

pub(crate) fn write_to(path: &Path, meta: &Meta, state: &[u8]) -> io::Result<()> {
    let encoded = encode(meta);
    let mut checksum = crc32fast::Hasher::new();
    checksum.update(&VERSION.to_le_bytes());
    checksum.update(&encoded);
    checksum.update(state);
    replace(path, &[&MAGIC, &VERSION.to_le_bytes(), &checksum.finalize().to_le_bytes(), &encoded, state]).map(drop)
}

/// Checks a snapshot without holding it in memory. `path` only names it in errors.
pub(crate) fn verify(mut file: &File, path: &Path) -> Result<(), Error> {
    file.rewind().map_err(Error::at(path))?;
    check(BufReader::with_capacity(SYNC_BYTES, file), path)
}

fn check(mut bytes: impl BufRead, path: &Path) -> Result<(), Error> {
    let damaged = |why: &str| Error::Damaged { path: path.into(), why: why.into() };
    let mut head = [0; HEAD_BYTES];
    bytes.read_exact(&mut head).map_err(Error::reading(path))?;
    let ([MAGIC, version, checksum], _) = head.as_chunks::<4>() else {
        return Err(damaged("it is not a snapshot"));
    };
    // The version is believed only once the checksum is, or a flipped bit would pass for another release's file.
    let found = u32::from_le_bytes(*version);
    let mut sum = crc32fast::Hasher::new();
    if found != 1 {
        // That format left its version out of the checksum.
        sum.update(version);
    }
    while let chunk @ [_, ..] = bytes.fill_buf().map_err(Error::reading(path))? {
        sum.update(chunk);
        let length = chunk.len();
        bytes.consume(length);
    }
    if sum.finalize() != u32::from_le_bytes(*checksum) {
        return Err(damaged("its checksum does not match"));
    }
    if found != VERSION {
        return Err(Error::Version { path: path.into(), found: found.into(), supported: VERSION.into() });
    }
    Ok(())
}

pub(crate) fn read_if_any(path: &Path) -> Result<Option<(Meta, Vec<u8>)>, Error> {
    match File::open(path) {
        Ok(file) => read(file, path).map(Some),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(Error::reading(path)(error)),
    }
}

/// Reads and checks a snapshot. `path` only names it in errors.
pub(crate) fn read(mut file: File, path: &Path) -> Result<(Meta, Vec<u8>), Error> {
    let damaged = |why: &str| Error::Damaged { path: path.into(), why: why.into() };
    let mut bytes = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut bytes)).map_err(Error::reading(path))?;
    check(bytes.as_slice(), path)?;
    let body = &bytes[HEAD_BYTES..];
    let (meta, state) = postcard::take_from_bytes(body).map_err(|error| damaged(&error.to_string()))?;
    let head = bytes.len() - state.len();
    bytes.drain(..head);
    Ok((meta, bytes))
}

/// Atomically and durably makes `path` hold `parts`.
pub(crate) fn replace(path: &Path, parts: &[&[u8]]) -> io::Result<File> {
    let draft = path.with_extension("new");
    // Half a draft would take up the last of a full disk.
    let file = write(&draft, parts).inspect_err(|_| drop(std::fs::remove_file(&draft)))?;
    std::fs::rename(draft, path)?;
    sync_parent(path)?;
    Ok(file)
}

fn write(path: &Path, parts: &[&[u8]]) -> io::Result<File> {
    let mut file = File::create(path)?;
    for chunk in parts.iter().flat_map(|part| part.chunks(SYNC_BYTES)) {
        file.write_all(chunk)?;
        if chunk.len() == SYNC_BYTES {
            file.sync_data()?;
        }
    }
    file.sync_all()?;
    Ok(file)
}

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    File::open(parent.unwrap_or(Path::new(".")))?.sync_all()
}
