//! Why a member cannot run, and why it cannot serve just now.

use std::io;
use std::path::PathBuf;

/// The member cannot run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {source}", path.display())]
    Io { path: PathBuf, source: io::Error },
    #[error("{} is damaged: {why}", path.display())]
    Damaged { path: PathBuf, why: String },
    #[error("{} has format version {found}, but this program reads version {supported}", path.display())]
    Version { path: PathBuf, found: u64, supported: u64 },
    #[error("{} is of an earlier release, and cannot be converted: {why}", path.display())]
    Unconvertible { path: PathBuf, why: String },
    #[error("{} already holds a group's data; move it away first", .0.display())]
    Occupied(PathBuf),
    #[error("consensus stopped: {0}")]
    Stopped(String),
    /// Whoever runs the member should discard all that it read from the machine, and start it again.
    #[error("this member must start again: {0}")]
    Restart(String),
}

impl Error {
    pub(crate) fn at(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |source| Self::Io { path: path.into(), source }
    }

    /// [`Error::at`], for a read. Only bytes that were read, and are wrong or too few, are damage.
    pub(crate) fn reading(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        move |source| match matches!(source.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof) {
            true => Self::Damaged { path: path.into(), why: source.to_string() },
            false => Self::at(path)(source),
        }
    }

    pub(crate) fn stopped(why: impl ToString) -> Self {
        Self::Stopped(why.to_string())
    }
}

/// Whether a disk, or the way to it, has failed. That may pass, and says nothing of what it holds.
pub(crate) fn is_of_the_disk(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG | libc::ESTALE | libc::ETIMEDOUT))
}

/// The member cannot be sure just now. A proposal that fails so may still take effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Unavailable {
    #[error("waiting for the other members, to found or join the group")]
    Joining,
    #[error("this member's data is missing or older than it once was, and no majority has been found to catch up from")]
    DataLost,
    #[error("this member restarted and cannot vouch for its disk until it hears from a leader or from every member")]
    Unproven,
    #[error("no leader is confirmed by a majority")]
    NoLeader,
    #[error("this member is not in the group: it has yet to join, or was replaced")]
    NotMember,
    #[error("this member is catching up")]
    Behind,
    #[error("this member no longer leads")]
    Deposed,
    #[error("the leader is too busy")]
    Busy,
    #[error("the proposal is too large to replicate")]
    TooLarge,
    #[error("this member's disk is full, and it takes no part until there is room")]
    DiskFull,
    #[error("this member has stopped voting and answering: {0}")]
    Faulty(String),
    #[error("this member's state differs from another's, and no majority has yet shown which is right")]
    Disputed,
    #[error("the snapshot that this member was sent is damaged")]
    DamagedSnapshot,
    #[error(
        "this member's disk gives errors, and it takes no part until they pass: {0}. If they last and the others are \
         working, start it on an empty data folder"
    )]
    DiskFails(String),
    #[error("this member last worked with {0} alone, and must tell it or the vault before it goes on with another")]
    Pledged(String),
}
