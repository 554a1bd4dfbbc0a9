//! Answering other members.

use std::fs::File;
use std::io;

use tokio::io::BufWriter;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::shared::Shared;
use crate::types::{Id, Member, Snapshot};
use crate::wire::{self, Call, IDLE, Reply, Request};
use crate::{Machine, Stream, Unavailable, admission, barrier, checkup, roster, snapshot};

pub(crate) async fn serve<M: Machine>(shared: &Shared<M>, peer: &str, mut stream: impl Stream) -> io::Result<()> {
    loop {
        let reply = match wire::receive_request(&mut stream).await? {
            Request::Raft { to, call } => raft_call(shared, peer, to, call, &mut stream).await?,
            Request::Release(id) => {
                shared.pledges.lock().release(peer, id);
                Ok(Reply::Released)
            }
            Request::DescribeDisk => admission::describe_disk(shared).await.map(Reply::DiskReport),
            Request::Join { id, address } => {
                roster::admit(shared, id, Member { name: peer.into(), address }).await.map(|()| Reply::Joined)
            }
            Request::ReadIndex { from } => {
                barrier::read_index(shared, from).await.map(|(index, stamp)| Reply::ReadIndex { index, stamp })
            }
            Request::Checkup => Ok(Reply::Checkup(checkup::own(shared, peer))),
            Request::Consult(body) => shared.consult(body).await.map(Reply::Answer),
            Request::Ask(body) => shared.answer(body).await.map(Reply::Answer),
        };
        timeout(IDLE, wire::send(&mut stream, &reply.unwrap_or_else(Reply::Refused))).await??;
    }
}

async fn raft_call<M: Machine>(
    shared: &Shared<M>,
    peer: &str,
    to: Id,
    call: Call,
    stream: &mut impl Stream,
) -> io::Result<Result<Reply, Unavailable>> {
    let deal = || shared.pledges.lock().deal_with(peer).then_some(()).ok_or(Unavailable::Busy);
    let admitted = shared.running().and_then(|running| {
        if *running.raft.node_id() != to {
            return Err(Unavailable::NotMember);
        }
        deal()?;
        running.floor.admits(&call).then_some(&running.raft).ok_or(Unavailable::Unproven)
    });
    let raft = match admitted {
        Ok(raft) => raft,
        // The file that follows would be taken for the next request.
        Err(why) if matches!(call, Call::Snapshot { .. }) => return Err(io::Error::other(why)),
        Err(why) => return Ok(Err(why)),
    };
    let reply = match call {
        Call::Append(request) => {
            Reply::Appended(raft.append_entries(request).await.map_err(io::Error::other)?.map_err(Into::into))
        }
        Call::PreVote(request) => Reply::Voted(raft.pre_vote(request).await.map_err(io::Error::other)?),
        Call::Vote(request) => Reply::Voted(raft.vote(request).await.map_err(io::Error::other)?),
        Call::Snapshot { vote, meta, length } => {
            let received = receive_file(shared, length, stream).await.inspect_err(|error| {
                tracing::warn!("cannot receive the leader's snapshot of {length} bytes: {error}");
            })?;
            // openraft stops for good on a snapshot that cannot be installed, and the fault may well be the sender's.
            let verify = move || snapshot::verify(&received, "the leader's snapshot".as_ref()).map(|()| received);
            let snapshot = match spawn_blocking(verify).await? {
                Ok(snapshot) => Snapshot { meta, snapshot },
                Err(error) => {
                    tracing::error!("{error}");
                    return Ok(Err(Unavailable::DamagedSnapshot));
                }
            };
            Reply::Installed(raft.install_full_snapshot(vote, snapshot).await.map_err(io::Error::other)?)
        }
    };
    // A pledge may have been given meanwhile.
    Ok(deal().map(|()| reply))
}

async fn receive_file<M: Machine>(shared: &Shared<M>, length: u64, stream: &mut impl Stream) -> io::Result<File> {
    let mut file = tokio::fs::File::from_std(tempfile::tempfile_in(&shared.config.data)?);
    let mut buffered = BufWriter::with_capacity(256 << 10, &mut file);
    wire::receive_into(stream, length, &mut buffered).await?;
    Ok(file.into_std().await)
}
