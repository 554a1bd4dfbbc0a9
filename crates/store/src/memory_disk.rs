//! A disk in memory that keeps no promise beyond what POSIX makes, for tests and the simulator.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use fastrand::Rng;

use crate::Disk;

/// Its clones are the same disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Clone, Default)]
pub struct Faults {
    /// These operations fail, having done part of their work. Reads are counted too.
    pub failing: Range<usize>,
    /// No write may take the files past this many bytes.
    pub capacity: Option<usize>,
}

#[derive(Clone, Default)]
struct Inode {
    bytes: Vec<u8>,
    /// Bytes past this many may be lost in a power cut.
    synced: usize,
    /// As on Linux, a failed sync marks its pages clean without writing them, so that a second sync succeeds.
    unwritten: Vec<Range<usize>>,
}

type Names = BTreeMap<String, usize>;
type Renaming = Vec<(String, Option<usize>)>;

#[derive(Clone, Default)]
struct State {
    inodes: BTreeMap<usize, Inode>,
    names: Names,
    durable_names: Names,
    /// Each change to the names since they were synced. Any subset may survive a power cut.
    renamings: Vec<Renaming>,
    operations: usize,
    syncs: usize,
    faults: Faults,
}

impl State {
    fn step(&mut self) -> io::Result<()> {
        self.operations += 1;
        if self.faults.failing.contains(&(self.operations - 1)) { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
    }

    fn inode(&mut self, name: &str) -> io::Result<&mut Inode> {
        self.names.get(name).and_then(|inode| self.inodes.get_mut(inode)).ok_or(ErrorKind::NotFound.into())
    }

    fn rename(&mut self, renaming: Renaming) {
        apply(&mut self.names, &renaming);
        self.renamings.push(renaming);
    }

    fn used(&self) -> usize {
        self.names.values().map(|inode| self.inodes[inode].bytes.len()).sum()
    }

    fn room(&self) -> usize {
        self.faults.capacity.map_or(usize::MAX, |capacity| capacity.saturating_sub(self.used()))
    }
}

fn apply(names: &mut Names, renaming: &Renaming) {
    for (name, inode) in renaming {
        match inode {
            Some(inode) => names.insert(name.clone(), *inode),
            None => names.remove(name),
        };
    }
}

impl Inode {
    fn durable(&self) -> Vec<u8> {
        let mut bytes = self.bytes[..self.synced].to_vec();
        self.unwritten.iter().for_each(|range| bytes[range.clone()].fill(0));
        bytes
    }

    /// Unsynced bytes are all lost, all kept, or kept in any pieces, with zeros or noise in the holes.
    fn survivor(&self, rng: &mut Rng) -> Vec<u8> {
        let mut bytes = self.durable();
        let kept = [self.synced, self.bytes.len(), rng.usize(self.synced..=self.bytes.len())][rng.usize(..3)];
        bytes.extend(&self.bytes[self.synced..kept]);
        let has_holes = rng.bool();
        for piece in bytes[self.synced..].chunks_mut(16).filter(|_| has_holes) {
            match rng.u8(..6) {
                0 => piece.fill(0),
                1 => rng.fill(piece),
                _ => {}
            }
        }
        bytes
    }
}

impl MemoryDisk {
    /// Another disk, on which these are durable.
    pub fn holding(files: impl IntoIterator<Item = (String, Vec<u8>)>) -> MemoryDisk {
        let mut state = State::default();
        for (inode, (name, bytes)) in files.into_iter().enumerate() {
            state.names.insert(name, inode);
            state.inodes.insert(inode, Inode { synced: bytes.len(), bytes, unwritten: Vec::new() });
        }
        state.durable_names = state.names.clone();
        MemoryDisk(Arc::new(Mutex::new(state)))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no operation panics")
    }

    pub fn files(&self) -> BTreeMap<String, Vec<u8>> {
        let state = self.state();
        state.names.iter().map(|(name, inode)| (name.clone(), state.inodes[inode].bytes.clone())).collect()
    }

    pub fn used(&self) -> usize {
        self.state().used()
    }

    pub fn operations(&self) -> usize {
        self.state().operations
    }

    pub fn syncs(&self) -> usize {
        self.state().syncs
    }

    pub fn faults(&self) -> Faults {
        self.state().faults.clone()
    }

    pub fn set_faults(&self, faults: Faults) {
        self.state().faults = faults;
    }

    /// Changes a file's bytes, where they lie.
    pub fn damage(&self, name: &str, harm: impl FnOnce(&mut [u8])) {
        if let Ok(inode) = self.state().inode(name) {
            harm(&mut inode.bytes);
        }
    }

    /// The least that a power cut could leave now.
    pub fn with_only_what_is_synced(&self) -> MemoryDisk {
        let state = self.state();
        MemoryDisk::holding(state.durable_names.iter().map(|(name, it)| (name.clone(), state.inodes[it].durable())))
    }

    /// One of the disks that a power cut could leave now.
    pub fn after_power_cut(&self, rng: &mut Rng) -> MemoryDisk {
        let state = self.state();
        let mut names = state.durable_names.clone();
        state.renamings.iter().filter(|_| rng.bool()).for_each(|renaming| apply(&mut names, renaming));
        MemoryDisk::holding(names.into_iter().map(|(name, inode)| (name, state.inodes[&inode].survivor(rng))))
    }
}

impl Disk for MemoryDisk {
    fn list(&mut self) -> io::Result<Vec<(String, u64)>> {
        let mut state = self.state();
        state.step()?;
        Ok(state.names.iter().map(|(name, inode)| (name.clone(), state.inodes[inode].bytes.len() as u64)).collect())
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut state = self.state();
        state.step()?;
        let bytes = state.inode(name)?.bytes.get(offset as usize..).and_then(|rest| rest.get(..len));
        Ok(bytes.ok_or(ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state();
        let room = state.room();
        let (len, outcome) = match state.step() {
            Err(error) => (room.min(bytes.len() / 2), Err(error)),
            Ok(()) if room < bytes.len() => (room, Err(ErrorKind::StorageFull.into())),
            Ok(()) => (bytes.len(), Ok(())),
        };
        if !state.names.contains_key(name) {
            let inode = state.inodes.last_key_value().map_or(0, |(last, _)| last + 1);
            state.inodes.insert(inode, Inode::default());
            state.rename(vec![(name.to_owned(), Some(inode))]);
        }
        state.inode(name)?.bytes.extend(&bytes[..len]);
        outcome
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        let mut state = self.state();
        state.syncs += 1;
        let outcome = state.step();
        let inode = state.inode(name)?;
        inode.unwritten.extend(outcome.is_err().then_some(inode.synced..inode.bytes.len()));
        inode.synced = inode.bytes.len();
        outcome
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        let inode = *state.names.get(from).ok_or(ErrorKind::NotFound)?;
        state.rename(vec![(from.to_owned(), None), (to.to_owned(), Some(inode))]);
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        state.inode(name)?;
        state.rename(vec![(name.to_owned(), None)]);
        Ok(())
    }

    fn sync_names(&mut self) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        let State { inodes, names, durable_names, renamings, .. } = &mut *state;
        durable_names.clone_from(names);
        renamings.clear();
        inodes.retain(|inode, _| names.values().any(|named| named == inode));
        Ok(())
    }

    fn free_bytes(&mut self) -> io::Result<u64> {
        Ok(self.state().room() as u64)
    }
}
