//! The task behind one link, which moves its bytes both ways.
//!
//! Packets cost more than what is in them, so each send is one TLS record in one segment, nothing is sent to keep a
//! link alive, and a link ends with one reset instead of an alert and two rounds of FIN and ACK. An abrupt end is
//! safe: the protocol frames its own messages, and is built to lose any suffix of them.

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, Socket};
use tiertrack_protocol::Conn;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Dialer, Remote, Stream};
use crate::pki::Role;

/// How long a link that the machine has closed may go on sending.
pub(super) const LAST_WORDS: Duration = Duration::from_secs(2);
const CHUNK: usize = 4096;
/// A child is read at most once in this time on average, so at 1 MiB/s: fifty times what all hubs together may send.
const READ_COST: Duration = Duration::from_millis(4);
/// How much unused reading time a child may save up.
const READ_BURST: Duration = Duration::from_secs(1);
/// The kernel holds an acknowledgement back for at most 200 ms.
const LONGEST_ACK_DELAY: Duration = Duration::from_millis(250);

/// Bytes to send, and their share of the link's backlog.
pub(super) type Outgoing = (Vec<u8>, OwnedSemaphorePermit);

pub(super) enum News {
    Reached,
    /// With the serial number of the parent's certificate.
    Connected(u64),
    /// The link reads no more until the permit is dropped.
    Chunk(Vec<u8>, OwnedSemaphorePermit),
    /// The IP bytes that a child has sent so far. It comes before each chunk.
    Counted(u64),
    DialFailed(Remote, io::Error),
    Ended(io::Error),
}

pub(super) struct Pump {
    pub conn: Conn,
    pub to_send: mpsc::UnboundedReceiver<Outgoing>,
    pub news: mpsc::UnboundedSender<(Conn, News)>,
}

impl Pump {
    pub async fn call_parent(self, dialer: Dialer, role: Role, remote: Remote) {
        match Box::pin(dialer.dial_and_tell(role, &remote, || self.tell(News::Reached))).await {
            Ok((stream, parent)) => {
                self.tell(News::Connected(parent.serial));
                self.run(stream, Duration::ZERO).await;
            }
            Err(error) => self.tell(News::DialFailed(remote, error)),
        }
    }

    pub async fn serve_child(self, stream: Stream) {
        self.run(stream, READ_COST).await;
    }

    fn tell(&self, news: News) {
        self.news.send((self.conn, news)).ok();
    }

    async fn run(mut self, mut stream: Stream, read_cost: Duration) {
        if let Err(error) = self.carry(&mut stream, read_cost).await {
            self.tell(News::Ended(error));
        }
    }

    /// Returns `Ok` once the machine has closed the link and all that it sent is with the kernel.
    async fn carry(&mut self, stream: &mut Stream, read_cost: Duration) -> io::Result<()> {
        let socket = SockRef::from(stream.get_ref().0).try_clone()?;
        let reset = ResetOnDrop(&socket);
        let heard = Notify::new();
        let (reader, writer) = tokio::io::split(&mut *stream);
        let deliver = |bytes, turn| {
            heard.notify_one();
            if let Some(total) = (!read_cost.is_zero()).then(|| ip_bytes_received(&socket)).flatten() {
                self.news.send((self.conn, News::Counted(total))).ok();
            }
            self.news.send((self.conn, News::Chunk(bytes, turn))).ok();
        };
        tokio::select! {
            biased;
            ended = read(reader, read_cost, deliver) => ended?,
            ended = write(writer, &mut self.to_send) => ended?,
            ended = delay_acks(&socket, &heard) => ended?,
        }
        std::mem::forget(reset);
        Ok(())
    }
}

/// A process that is killed drops nothing, so the kernel ends its links with a FIN, which it repeats until it arrives. A
/// reset is sent once, and a depot that missed it would learn of its hub's death only at its next report.
struct ResetOnDrop<'a>(&'a Socket);

impl Drop for ResetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.set_linger(Some(Duration::ZERO)).ok();
    }
}

/// What the kernel has counted, with the headers of IPv4 or IPv6 and of TCP with timestamps. No safe wrapper reads this.
#[allow(unsafe_code)]
fn ip_bytes_received(socket: &Socket) -> Option<u64> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` is plain integers, so zeroes are valid, and the kernel writes at most `length` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
        info
    };
    let headers = if socket.peer_addr().ok()?.as_socket()?.ip().to_canonical().is_ipv4() { 52 } else { 72 };
    (info.tcpi_segs_in > 0).then(|| info.tcpi_bytes_received + headers * u64::from(info.tcpi_segs_in))
}

/// Lets acknowledgements ride on replies. After one has had to go alone, Linux sends the next ones at once, each in a
/// packet of its own, until it is told again not to.
async fn delay_acks(socket: &Socket, heard: &Notify) -> io::Result<()> {
    loop {
        socket.set_tcp_quickack(false)?;
        heard.notified().await;
        sleep(LONGEST_ACK_DELAY).await;
    }
}

async fn read(
    mut reader: impl AsyncRead + Unpin,
    cost: Duration,
    deliver: impl Fn(Vec<u8>, OwnedSemaphorePermit),
) -> io::Result<()> {
    let turns = Arc::new(Semaphore::new(1));
    let mut buffer = vec![0; CHUNK];
    let mut paid_until = Instant::now();
    loop {
        let turn = turns.clone().acquire_owned().await.map_err(io::Error::other)?;
        match reader.read(&mut buffer).await? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            length => deliver(buffer[..length].to_vec(), turn),
        }
        let now = Instant::now();
        paid_until = paid_until.max(now) + cost;
        if paid_until > now + READ_BURST {
            sleep_until(paid_until - READ_BURST).await;
        }
    }
}

async fn write(mut writer: impl AsyncWrite + Unpin, to_send: &mut mpsc::UnboundedReceiver<Outgoing>) -> io::Result<()> {
    while let Some((bytes, _room)) = to_send.recv().await {
        writer.write_all(&bytes).await?;
        writer.flush().await?;
    }
    Ok(())
}
