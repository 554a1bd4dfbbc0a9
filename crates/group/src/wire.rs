//! What members say to each other: one request, then its reply, at a time on each stream.
//!
//! ```text
//! | version: u16 | length: u32 | Request or Reply (postcard) |
//! ```
//! Numbers are big-endian. The file of a `Call::Snapshot` follows its frame, as it is on disk.
//!
//! While a request or its file is still arriving, its receiver sends back a frame of length zero now and then. Only that can
//! tell a slow link from a dead one, since the sender's last byte may lie in buffers for a long time.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, SnapshotResponse, StreamAppendError, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::digests::Recent;
use crate::pledge::{Offer, Pledge};
use crate::rollback_marker::Disk;
use crate::types::{Id, LogId, Meta, Types, Vote, decode};
use crate::{Stream, Unavailable};

/// It rises with the log's, since members that would apply an entry differently must not share a group.
pub const VERSION: u16 = 16;
/// The largest proposal: twice the largest change that the API takes, since reports may share its entry.
pub(crate) const MAX_BATCH: usize = 128 << 20;
/// The largest state that a conversion can put in an entry.
pub(crate) const MAX_STATE: usize = 1 << 30;
/// The largest entry, with room for the small ones that may share its message.
const MAX_FRAME: usize = MAX_STATE + (4 << 20);
/// A stream that brings nothing for this long is closed, so that those of dead peers do not pile up.
pub(crate) const IDLE: Duration = Duration::from_secs(120);
/// A sixth of the time for which a sender waits.
const PROGRESS_EVERY: Duration = Duration::from_millis(250);
const PIECE_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Raft's own traffic, for one id only.
    Raft {
        to: Id,
        call: Call,
    },
    DescribeDisk,
    Join {
        id: Id,
        address: Option<String>,
    },
    ReadIndex {
        from: Id,
    },
    Ask(Bytes),
    Checkup,
    Consult(Bytes),
    /// Drop the pledge that has this id.
    Release(u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Call {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Snapshot { vote: Vote, meta: Meta, length: u64 },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Appended(Result<Option<LogId>, StreamAppendError<Types>>),
    Voted(VoteResponse<Types>),
    Installed(SnapshotResponse<Types>),
    DiskReport(DiskReport),
    Joined,
    ReadIndex { index: u64, stamp: Vec<u8> },
    Answer(Bytes),
    Refused(Unavailable),
    Checkup(Checkup),
    Released,
}

/// What a member says of itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct DiskReport {
    pub id: Id,
    pub disk: Disk,
    pub floor: Floor,
    /// The ids of every membership on its disk. Groups that were founded or restored apart have none in common.
    pub kin: BTreeSet<Id>,
    /// The group's ids, from a leader that a majority has just confirmed.
    pub leads: Option<Vec<Id>>,
    /// How many names have a vote in its group.
    pub voters: usize,
    /// When its disk was begun.
    pub begun: Option<std::time::SystemTime>,
    pub holds: Option<Pledge>,
    /// The ids for which its floor is enough, if that pledge stands.
    pub vouches_for: Vec<Id>,
}

/// The vote and the last entry below which a member that may have forgotten something helps nobody. See `admission`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Floor {
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
}

impl Floor {
    pub fn covers(&self, other: Floor) -> bool {
        self.vote.map(|it| it.leader_id) >= other.vote.map(|it| it.leader_id) && self.last >= other.last
    }

    pub fn admits(&self, call: &Call) -> bool {
        let high_enough = |vote: &Vote| self.vote.is_none_or(|floor| vote.leader_id >= floor.leader_id);
        match call {
            Call::Append(request) => high_enough(&request.vote),
            Call::Snapshot { vote, .. } => high_enough(vote),
            Call::PreVote(request) | Call::Vote(request) => {
                high_enough(&request.vote) && request.last_log_id >= self.last
            }
        }
    }
}

/// How a member is. See `checkup`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Checkup {
    /// `None` until it takes part.
    pub id: Option<Id>,
    pub digests: Recent,
    /// It has a state to save, and needs a comparison at or after this entry.
    pub wants_comparison: Option<LogId>,
    pub trouble: Option<String>,
    /// Its pledge to the member that asked.
    pub offer: Option<Offer>,
}

pub(crate) async fn send(stream: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 6]).map_err(io::Error::other)?;
    let length = u32::try_from(frame.len() - 6).map_err(io::Error::other)?;
    frame[..2].copy_from_slice(&VERSION.to_be_bytes());
    frame[2..6].copy_from_slice(&length.to_be_bytes());
    stream.write_all(&frame).await?;
    stream.flush().await
}

pub(crate) async fn receive_request(stream: &mut impl Stream) -> io::Result<Request> {
    let length = timeout(IDLE, receive_length(stream)).await??;
    let mut frame = Vec::with_capacity(length);
    receive_into(stream, length as u64, &mut frame).await?;
    decode(&frame)
}

/// `None` if the request is still arriving.
pub(crate) async fn receive_reply(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<Reply>> {
    let mut frame = vec![0; receive_length(stream).await?];
    stream.read_exact(&mut frame).await?;
    (!frame.is_empty()).then(|| decode(&frame)).transpose()
}

/// Copies so many bytes, and keeps telling their sender that they are arriving.
pub(crate) async fn receive_into(
    stream: &mut impl Stream,
    mut length: u64,
    to: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let (mut piece, mut told_at) = (vec![0; length.min(PIECE_BYTES as u64) as usize], Instant::now());
    while length > 0 {
        let room = length.min(piece.len() as u64) as usize;
        let read = timeout(IDLE, stream.read(&mut piece[..room])).await??;
        if read == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        to.write_all(&piece[..read]).await?;
        length -= read as u64;
        if told_at.elapsed() >= PROGRESS_EVERY {
            timeout(IDLE, send(stream, &())).await??;
            told_at = Instant::now();
        }
    }
    to.flush().await
}

async fn receive_length(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<usize> {
    let invalid = |why| io::Error::new(io::ErrorKind::InvalidData, why);
    let version = stream.read_u16().await?;
    if version != VERSION {
        return Err(invalid(format!("the peer speaks group protocol {version}, but this program speaks {VERSION}")));
    }
    let length = stream.read_u32().await? as usize;
    if length > MAX_FRAME {
        return Err(invalid(format!("a frame of {length} bytes is over the limit of {MAX_FRAME}")));
    }
    Ok(length)
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn refusal(bytes: &[u8]) -> String {
        let (mut ours, mut theirs) = tokio::io::duplex(64);
        theirs.write_all(bytes).await.unwrap();
        drop(theirs);
        receive_request(&mut ours).await.err().expect("a refusal").to_string()
    }

    #[tokio::test]
    async fn other_versions_and_oversized_frames_are_refused_by_name() {
        assert!(refusal(&[0, 1, 0, 0, 0, 1, 1]).await.contains("group protocol 1"));
        assert!(refusal(&[&VERSION.to_be_bytes()[..], &[255; 4]].concat()).await.contains("over the limit"));
    }
}
