//! A deterministic [`Machine`] replicated over a group of 1, 3 or 5 processes.
//!
//! Consensus is openraft's. This crate adds what openraft leaves to its user: storage (`log`,
//! `snapshot`, `stopped`, `replica`, `replay`, `room`), a network (`wire`, `peers`, `serve`), linearizable reads from any member
//! (`barrier`), and a life cycle that needs no operator (`admission`, `rollback_marker`, `roster`).
//!
//! Raft assumes that a disk never forgets. Disks do, so a member here is a *name*, which the transport
//! authenticates, held by an *id*, which is drawn at random with each data directory. Messages are
//! addressed to ids. An emptied disk is therefore a stranger, with no vote, until the leader has caught
//! it up and swapped it for the id that it replaces. `admission` deals with disks that went back in time, and
//! `pledge` lets it do so while one of three members is down.
//!
//! Raft also assumes that a disk never lies and that every member computes the same state. So all that is stored has a
//! checksum, and members compare their states as they run (`digests`, `checkup`). One that finds itself at fault stops
//! voting and answering (`health`), and rebuilds from the others (`recovery`).
//!
//! The modules form layers, and imports point only downwards: storage and the network at the bottom, then `shared`, then
//! the member's tasks (`barrier`, `admission`, `pairing`, `checkup`, `recovery`, `roster`, `serve`), and `group` at the top.

mod admission;
mod alone;
mod barrier;
mod checkup;
mod conversion;
mod data_dir;
mod digests;
mod error;
mod group;
mod health;
mod log;
mod pace;
mod pairing;
mod peers;
mod pledge;
mod recovery;
mod replay;
mod replica;
mod rewrite;
mod rollback_marker;
mod room;
mod roster;
mod serve;
mod shared;
mod snapshot;
mod stopped;
mod types;
mod wire;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};

pub use alone::LoneCopy;
pub use conversion::{Older, convert};
pub use data_dir::restore;
pub use error::{Error, Unavailable};
pub use group::{Group, MemberStatus, Status};
pub use shared::{Barrier, Leader, Question};
pub use wire::VERSION as WIRE_VERSION;

/// The replicated state. It lives in memory, and is rebuilt from a snapshot and the log.
pub trait Machine: Default + Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Send + Sync;
    type Output: Clone + Send + Sync + 'static;

    /// Must depend on nothing but the state and the command.
    fn apply(&mut self, command: Self::Command) -> Self::Output;

    /// How long the work took that was done beforehand for the commands since the last call. A replay would have to do it too.
    fn take_work_done_ahead(&mut self) -> Duration {
        Duration::ZERO
    }

    /// Whether the [`Witness`] is working, and is this group's. Members come to depend on it only while that holds.
    fn trusts_witness(&self) -> bool {
        true
    }

    /// Makes a [`Machine::snapshot`] of what an earlier release held. It need not be the same at every member.
    fn convert(older: Older) -> io::Result<Vec<u8>> {
        Err(io::Error::other(format!("its log has format version {}, which this program cannot read", older.version)))
    }

    /// Captures the state. Applying waits for this call, but not for the closure that it returns.
    fn snapshot(&self) -> impl FnOnce() -> Vec<u8> + Send + Sync + 'static;

    fn restore(snapshot: &[u8]) -> io::Result<Self>;

    /// Captures the state like [`Machine::snapshot`], for a digest of it. Two members that have applied the same commands
    /// must give the same digest, even if one of them was restored on the way.
    fn digest(&self) -> impl FnOnce() -> u64 + Send + 'static;
}

/// An ordered byte stream whose other end has been authenticated.
pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> Stream for S {}

/// Dials other members. What they accept goes to [`Group::serve`].
pub trait Transport: Send + Sync + 'static {
    /// Must fail unless whoever answers at `address` proves to be `name`.
    fn connect<'a>(&'a self, name: &'a str, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>>;
}

/// A set of notes that every member can reach, and that does not go back when a member's disk does. With one, three members
/// survive a reboot while one of them is down.
pub trait Witness: Send + Sync + 'static {
    /// Succeeds only once the note is durable, and in every later list.
    fn add(&self, note: String) -> BoxFuture<'_, io::Result<()>>;

    fn remove(&self, note: String) -> BoxFuture<'_, io::Result<()>>;

    fn list(&self) -> BoxFuture<'_, io::Result<Vec<String>>>;
}

pub struct Config {
    pub name: String,
    /// The other members' addresses, by name.
    pub peers: BTreeMap<String, String>,
    /// Where to reach this member, if that is no longer where the others were told.
    pub advertise: Option<String>,
    pub data: PathBuf,
    /// A small file that must not be wiped or restored together with `data`.
    pub rollback_marker: PathBuf,
    /// The operator's word that `data` is the best there is: an old or unproven disk takes part at
    /// once, and an emptied one may found a group. If that is wrong, committed entries are lost.
    pub trust_disk: bool,
    /// The most log entries between snapshots. The log, on disk and in memory, holds about 1.5 times as many.
    pub snapshot_every: u64,
    /// The least time between comparisons of the members' states. A large state is compared less often.
    pub compare_every: Duration,
    pub transport: Arc<dyn Transport>,
    pub witness: Option<Arc<dyn Witness>>,
    /// Asked on the leader for each [`Barrier`], which carries the result back.
    pub stamp: Arc<dyn Fn() -> Vec<u8> + Send + Sync>,
}
