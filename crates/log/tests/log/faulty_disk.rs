//! A disk in memory that keeps no promise beyond what POSIX makes.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

use fastrand::Rng;
use tiertrack_log::{Disk, DiskFile};

#[derive(Clone, Default)]
pub struct FaultyDisk(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    /// Where the cache starts to differ from the disk.
    dirty_from: Option<usize>,
}

type Names = BTreeMap<String, usize>;

#[derive(Clone, Default)]
pub struct State {
    inodes: Vec<Inode>,
    names: Names,
    durable_names: Names,
    /// Each change to the names since they were synced. Any subset may survive a power cut.
    renamings: Vec<Vec<(String, Option<usize>)>>,
    /// Operations so far that change anything.
    pub writes: usize,
    pub reads: usize,
    /// These operations fail, having done part of their work.
    pub failing: std::ops::Range<usize>,
    /// These reads fail, and so does every read of these files.
    pub failing_reads: std::ops::Range<usize>,
    bad_inodes: Vec<usize>,
    pub capacity: Option<usize>,
    /// Files take room in multiples of this, if it is not zero.
    pub block: usize,
    /// Writing over a file's bytes needs room too, as on a file system that copies on write.
    pub copies_on_write: bool,
    pub machine_boot: Option<String>,
}

impl State {
    fn step(&mut self) -> io::Result<()> {
        self.writes += 1;
        if self.failing.contains(&(self.writes - 1)) { Err(io::Error::other("injected")) } else { Ok(()) }
    }

    fn inode(&self, name: &str) -> io::Result<usize> {
        self.names.get(name).copied().ok_or(ErrorKind::NotFound.into())
    }

    fn rename(&mut self, change: Vec<(String, Option<usize>)>) {
        apply(&mut self.names, &change);
        self.renamings.push(change);
    }

    pub fn sizes(&self) -> Vec<usize> {
        self.names.values().map(|&inode| self.inodes[inode].cached.len()).collect()
    }

    pub fn used(&self) -> usize {
        self.sizes().iter().map(|size| size.next_multiple_of(self.block.max(1))).sum()
    }
}

fn apply(names: &mut Names, change: &[(String, Option<usize>)]) {
    for (name, inode) in change {
        match inode {
            Some(inode) => names.insert(name.clone(), *inode),
            None => names.remove(name),
        };
    }
}

impl FaultyDisk {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub fn holding(files: impl IntoIterator<Item = (String, Vec<u8>)>) -> FaultyDisk {
        let mut state = State::default();
        for (name, bytes) in files {
            state.names.insert(name, state.inodes.len());
            state.inodes.push(Inode { cached: bytes.clone(), durable: bytes, dirty_from: None });
        }
        state.durable_names = state.names.clone();
        FaultyDisk(Arc::new(Mutex::new(state)))
    }

    pub fn files(&self) -> BTreeMap<String, Vec<u8>> {
        let state = self.state();
        state.names.iter().map(|(name, &inode)| (name.clone(), state.inodes[inode].cached.clone())).collect()
    }

    /// Gives just these files a bad sector. A new file of the same name has none.
    pub fn set_unreadable(&self, names: &[&str]) {
        let mut state = self.state();
        state.bad_inodes = names.iter().map(|name| state.inode(name).unwrap()).collect();
    }

    /// The least that a power cut could leave now.
    pub fn with_only_what_is_synced(&self) -> FaultyDisk {
        let state = self.state();
        FaultyDisk::holding(
            state.durable_names.iter().map(|(name, &it)| (name.clone(), state.inodes[it].durable.clone())),
        )
    }

    /// One of the disks that a power cut could leave now.
    pub fn after_power_cut(&self, rng: &mut Rng) -> FaultyDisk {
        let state = self.state();
        let mut names = state.durable_names.clone();
        state.renamings.iter().filter(|_| rng.bool()).for_each(|change| apply(&mut names, change));
        FaultyDisk::holding(names.into_iter().map(|(name, inode)| (name, state.inodes[inode].survivor(rng))))
    }
}

impl Inode {
    /// Unsynced bytes are all lost, all kept, or kept in any pieces, with zeros or noise in the holes.
    fn survivor(&self, rng: &mut Rng) -> Vec<u8> {
        let Some(from) = self.dirty_from.filter(|_| rng.u8(..4) > 0) else { return self.durable.clone() };
        let mut bytes = self.written(from);
        if rng.bool() {
            bytes.truncate(rng.usize(from..=bytes.len()));
        }
        let holes = rng.bool();
        for piece in bytes[from..].chunks_mut(16) {
            match rng.u8(..6) {
                0 if holes => piece.fill(0),
                1 if holes => rng.fill(piece),
                _ => {}
            }
        }
        bytes
    }

    fn written(&self, from: usize) -> Vec<u8> {
        let mut bytes = self.durable.clone();
        bytes.resize(from, 0);
        bytes.extend(&self.cached[from..]);
        bytes
    }

    fn touch(&mut self, offset: usize) {
        self.dirty_from = Some(self.dirty_from.map_or(offset, |from| from.min(offset)));
    }
}

impl Disk for FaultyDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().names.keys().cloned().collect())
    }

    fn read(&self, name: &str, limit: usize) -> io::Result<Vec<u8>> {
        let mut state = self.state();
        state.reads += 1;
        let inode = state.inode(name)?;
        if state.failing_reads.contains(&(state.reads - 1)) || state.bad_inodes.contains(&inode) {
            return Err(rustix::io::Errno::IO.into());
        }
        let bytes = &state.inodes[inode].cached;
        Ok(bytes[..bytes.len().min(limit)].to_vec())
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.state();
        state.step()?;
        if state.inode(name).is_err() {
            let inode = state.inodes.len();
            state.inodes.push(Inode::default());
            state.rename(vec![(name.to_owned(), Some(inode))]);
        }
        Ok(Box::new(File { disk: self.clone(), inode: state.inode(name)?, is_length: name == "length" }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        let inode = state.inode(from)?;
        state.rename(vec![(from.to_owned(), None), (to.to_owned(), Some(inode))]);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        state.inode(name)?;
        state.rename(vec![(name.to_owned(), None)]);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        state.durable_names = state.names.clone();
        state.renamings.clear();
        Ok(())
    }

    fn machine_boot(&self) -> Option<String> {
        self.state().machine_boot.clone()
    }
}

struct File {
    disk: FaultyDisk,
    inode: usize,
    is_length: bool,
}

impl DiskFile for File {
    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.disk.state();
        let room = state.capacity.map_or(usize::MAX, |capacity| capacity.saturating_sub(state.used()));
        let length = state.inodes[self.inode].cached.len();
        let own = if state.copies_on_write { 0 } else { length.next_multiple_of(state.block.max(1)) - offset };
        let room = room.saturating_add(own);
        let is_unsynced = offset >= state.inodes[self.inode].durable.len();
        let may_write_over = self.is_length || state.capacity.is_some() || is_unsynced;
        let (len, outcome) = match state.step() {
            Err(error) => (bytes.len() / 2, Err(error)),
            Ok(()) if room < bytes.len() => (room, Err(ErrorKind::StorageFull.into())),
            Ok(()) => (bytes.len(), Ok(())),
        };
        let inode = &mut state.inodes[self.inode];
        assert!(
            offset == length || (offset < length && may_write_over),
            "with room, the log never writes over what is synced"
        );
        inode.cached.splice(offset..length.min(offset + len), bytes[..len].iter().copied());
        // Writing what the disk has already puts it at no more risk than an append puts the rest of its block.
        let durable = inode.durable.iter().take(length).skip(offset);
        let same = durable.zip(&bytes[..len]).take_while(|(old, new)| old == new).count();
        inode.touch(if same == len { length } else { offset + same });
        outcome
    }

    fn truncate(&mut self, len: usize) -> io::Result<()> {
        let mut state = self.disk.state();
        state.step()?;
        let inode = &mut state.inodes[self.inode];
        inode.cached.resize(len, 0);
        inode.touch(len);
        Ok(())
    }

    /// As on Linux, a failed sync marks the pages clean without writing them, so that a second sync succeeds.
    fn sync(&mut self) -> io::Result<()> {
        let mut state = self.disk.state();
        let outcome = state.step();
        let inode = &mut state.inodes[self.inode];
        if let (Some(from), Ok(())) = (inode.dirty_from, &outcome) {
            inode.durable = inode.written(from);
        }
        inode.dirty_from = None;
        outcome
    }
}
