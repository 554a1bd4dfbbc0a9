//! Calling other members. A call has a stream to itself, so a snapshot never delays a heartbeat.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse};
use openraft::{EntryPayload, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::time::{Instant, sleep, timeout_at};

use crate::error::is_of_the_disk;
use crate::health::Health;
use crate::pledge::Pledges;
use crate::room::Room;
use crate::types::{Id, Member, Snapshot, Types, Vote};
use crate::wire::{self, Call, Reply, Request};
use crate::{Config, Stream, Unavailable};

/// Streams kept open to each member: replication, heartbeats, barriers, checkups and one to spare.
const IDLE_STREAMS: usize = 5;
/// For a small call, connecting included. It is also how long a healed partition can go unnoticed.
pub(crate) const PATIENCE: Duration = Duration::from_millis(1500);
/// How slowly a large call may be written to disk, once it has arrived. While it is arriving, it is never given up.
const SLOWEST_BYTES_PER_S: u64 = 2 << 20;
const COPY_BYTES: usize = 256 << 10;

pub(crate) fn patience_for(bytes: u64) -> Duration {
    PATIENCE + Duration::from_secs(bytes / SLOWEST_BYTES_PER_S)
}

type Pool = HashMap<(String, String), Vec<Box<dyn Stream>>>;

#[derive(Clone)]
pub(crate) struct Peers {
    config: Arc<Config>,
    /// By name and address.
    idle: Arc<Mutex<Pool>>,
    room: Room,
    health: Health,
    pledges: Arc<Mutex<Pledges>>,
}

impl Peers {
    pub fn new(config: Arc<Config>, room: Room, health: Health, pledges: Arc<Mutex<Pledges>>) -> Self {
        Self { config, idle: Arc::default(), room, health, pledges }
    }

    /// The other members, as configured.
    pub fn named(&self) -> impl Iterator<Item = Member> {
        self.config.peers.keys().map(|name| Member { name: name.clone(), address: None })
    }

    pub async fn call(&self, to: &Member, request: &Request, patience: Duration) -> io::Result<Reply> {
        self.call_with(to, request, None, patience).await
    }

    /// What this member was told at its start, if that is not what the group has recorded.
    fn other_address(&self, name: &str, address: &str) -> Option<&String> {
        self.config.peers.get(name).filter(|configured| *configured != address)
    }

    /// An address that was advertised comes first, but the member may since have moved again with its disk.
    async fn connect(&self, name: &str, address: &str, patience: Duration) -> io::Result<Box<dyn Stream>> {
        let first = self.config.transport.connect(name, address);
        let Some(other) = self.other_address(name, address) else { return first.await };
        let second = Box::pin(async move {
            sleep(patience / 4).await;
            self.config.transport.connect(name, other).await
        });
        Ok(select_ok([first, second]).await?.0)
    }

    async fn call_with(
        &self,
        to: &Member,
        request: &Request,
        file: Option<File>,
        patience: Duration,
    ) -> io::Result<Reply> {
        self.room.check().map_err(io::Error::other)?;
        let address = to.address.as_ref().or(self.config.peers.get(&to.name));
        let address = address.ok_or_else(|| io::Error::other(format!("no address is known for {}", to.name)))?;
        let key = (to.name.clone(), address.clone());
        let exchange = async {
            let (idle, mut deadline) = (self.idle.lock().get_mut(&key).and_then(Vec::pop), Instant::now() + patience);
            let mut stream = match idle {
                Some(stream) => stream,
                None => timeout_at(deadline, self.connect(&to.name, address, patience)).await??,
            };
            let (mut from, mut to) = tokio::io::split(&mut stream);
            let send = async {
                wire::send(&mut to, request).await?;
                if let Some(file) = file {
                    let mut file = BufReader::with_capacity(COPY_BYTES, tokio::fs::File::from_std(file));
                    tokio::io::copy_buf(&mut file, &mut to).await?;
                }
                to.flush().await
            };
            let receive = async {
                loop {
                    match timeout_at(deadline, wire::receive_reply(&mut from)).await?? {
                        Some(reply) => return Ok(reply),
                        None => deadline = Instant::now() + patience,
                    }
                }
            };
            // A reply means that all was sent.
            let reply = tokio::select! {
                biased;
                Err(error) = send => return Err(error),
                reply = receive => reply,
            };
            reply.map(|reply| (reply, stream))
        };
        let result: io::Result<_> = exchange.await;
        let mut idle = self.idle.lock();
        match result {
            // It may be the machine that was replaced, still running at the address that this member was given.
            Ok((reply @ Reply::Refused(_), _)) if self.other_address(&to.name, address).is_some() => Ok(reply),
            Ok((reply, stream)) => {
                let streams = idle.entry(key).or_default();
                streams.push(stream);
                streams.truncate(IDLE_STREAMS);
                Ok(reply)
            }
            Err(error) => {
                // Whatever broke this stream has probably broken the others.
                idle.remove(&key);
                Err(error)
            }
        }
    }
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, id: Id, member: &Member) -> Peer {
        Peer { peers: self.clone(), id, member: member.clone() }
    }
}

pub(crate) struct Peer {
    peers: Peers,
    id: Id,
    member: Member,
}

impl Peer {
    async fn call(&self, call: Call, file: Option<File>, patience: Duration) -> io::Result<Reply> {
        let (pledges, name) = (&self.peers.pledges, &self.member.name);
        let pledged = || io::Error::other("this member is pledged to another");
        if !pledges.lock().allows(name) {
            return Err(pledged());
        }
        let reply = self.peers.call_with(&self.member, &Request::Raft { to: self.id, call }, file, patience).await?;
        // A pledge may have been given meanwhile.
        if matches!(reply, Reply::Refused(_)) || pledges.lock().deal_with(name) { Ok(reply) } else { Err(pledged()) }
    }

    async fn ask_about_disks(&self, call: Call) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(call, None, PATIENCE).await {
            Ok(Reply::Voted(response)) => Ok(response),
            other => Err(unreachable(other).into()),
        }
    }
}

/// A link can time out too.
fn is_unreadable(error: &io::Error) -> bool {
    is_of_the_disk(error) && error.kind() != io::ErrorKind::TimedOut
}

fn unreachable(outcome: io::Result<Reply>) -> Unreachable<Types> {
    Unreachable::new(&match outcome {
        Ok(Reply::Refused(why)) => io::Error::other(why),
        Ok(_) => io::Error::other("the reply does not fit the request"),
        Err(error) => error,
    })
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = File;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let sizes = request.entries.iter().map(|entry| match &entry.payload {
            EntryPayload::Normal(batch) => batch.0.len() as u64,
            _ => 0,
        });
        let patience = patience_for(sizes.sum());
        match self.call(Call::Append(request), None, patience).await {
            Ok(Reply::Appended(result)) => Ok(result.map_err(Into::into)),
            other => Err(unreachable(other).into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_about_disks(Call::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_about_disks(Call::PreVote(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let length = snapshot.metadata().map_err(|error| unreachable(Err(error)))?.len();
        // Installing takes several syncs, however small the file.
        let patience = patience_for(length) + 10 * PATIENCE;
        tokio::select! {
            closed = cancel => Err(closed.into()),
            outcome = self.call(Call::Snapshot { vote, meta, length }, Some(snapshot), patience) => match outcome {
                Ok(Reply::Installed(response)) => Ok(response),
                other => {
                    if matches!(&other, Ok(Reply::Refused(Unavailable::DamagedSnapshot))) || other.as_ref().is_err_and(is_unreadable) {
                        tracing::error!("the snapshot for {} was damaged, so it will be written again", self.member.name);
                        self.peers.health.suspect_snapshot();
                    }
                    Err(unreachable(other).into())
                }
            },
        }
    }
}
