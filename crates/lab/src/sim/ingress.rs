//! Counts the IP bytes that hubs send to the roots, and holds every sliding minute to the limit.
//!
//! The contract limits all hubs together. Each is also held to its own part, for what it starts once it knows that.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result, ensure};
use tiertrack_protocol::{Conn, Effect, Tuning, answers, hub};

use super::clock::Instant;
use super::net::Arrival;
use super::roster::{Node, Roster};

const MINUTE: Instant = 60_000;
/// "A fleet with under 1,500 sensors a hub is allowed 480 bytes/s a hub", at a limit of 2%.
const BYTES_A_HUB_PER_PPM: f64 = 480.0 / 20_000.0;
/// Budgets leave a margin, for what a hub cannot hold back.
const MARGIN: f64 = 100.0 / 92.0;
const HEADERS: u64 = 52;
const SEGMENT: u64 = 1448;
const TLS_RECORD: u64 = 22;
const SYN: u64 = 60;
/// The rest of a TLS handshake, and the close.
const HANDSHAKE: u64 = 1150;

#[derive(Default)]
pub struct Ingress {
    /// Every byte.
    all: Meter,
    /// All but the handshakes of hubs in a crash loop. Only this may never go over.
    sober: Meter,
    pub is_over_in_a_crash_loop: bool,
    hubs: BTreeMap<usize, Sender>,
}

#[derive(Default)]
struct Sender {
    meter: Meter,
    /// When each run of it began.
    starts: Vec<Instant>,
    /// This run has been told its budget.
    briefed: bool,
    /// The last connection that it dialled before then.
    last_early_dial: Conn,
    /// What the root's pool has paid for in this run.
    refunded: u64,
    /// When the current burst of segments from the root last grew, and its bytes.
    burst: (Instant, u64),
}

impl Ingress {
    pub fn started(&mut self, at: Instant, hub: usize) {
        let sender = self.hubs.entry(hub).or_default();
        sender.starts.push(at);
        (sender.briefed, sender.refunded) = (false, 0);
    }

    /// Takes note of the contract's limit, and of each hub's own budget.
    pub fn divide(&mut self, at: Instant, tuning: Tuning, roster: &Roster, status: &answers::Status) {
        let limit = |ppm: u64| BYTES_A_HUB_PER_PPM * ppm as f64 * status.hubs.len() as f64;
        // Until they first reach a root, hubs can only assume the default limit.
        for meter in [&mut self.all, &mut self.sober] {
            meter.limits.push_back((at, limit(tuning.limit_ppm.max(Tuning::default().limit_ppm))));
        }
        let parts: BTreeMap<usize, _> = roster.working_hubs().zip(&status.hubs).collect();
        // Under a tight limit, which the meters of all hubs do not apply, a budget is nearly the whole of an even part.
        let even = BYTES_A_HUB_PER_PPM * tuning.limit_ppm as f64;
        for (number, sender) in &mut self.hubs {
            // A retired hub has no part, and is limited only as one of all.
            let part = parts.get(number).map_or(f64::INFINITY, |hub| even.min(hub.budget_bytes_per_s as f64 * MARGIN));
            sender.meter.limits.push_back((at, part));
        }
    }

    /// The hub cannot yet have heard of any change to its part.
    pub fn postpone_limit(&mut self, at: Instant, hub: usize) {
        self.hubs.entry(hub).or_default().meter.limits.iter_mut().skip(1).for_each(|limit| limit.0 = at);
    }

    /// Counts one step of a hub: what its kernel and TLS sent in reply to `arrival`, and then its own actions.
    pub fn count(
        &mut self,
        at: Instant,
        hub: usize,
        status: &hub::Status,
        arrival: &Arrival,
        actions: &[Effect],
    ) -> Result<()> {
        let sender = self.hubs.entry(hub).or_default();
        sender.briefed |= status.root.is_some();
        sender.meter.refund(status.refunded.saturating_sub(std::mem::replace(&mut sender.refunded, status.refunded)));
        let bytes = sender.cost_of_hearing(at, arrival) + actions.iter().map(cost_of_doing).sum::<u64>();
        for action in actions.iter().filter(|_| !sender.briefed) {
            if let Effect::Dial(conn, _) = action {
                sender.last_early_dial = *conn;
            }
        }
        self.is_over_in_a_crash_loop |= bytes > 0 && self.all.add(at, bytes).is_err();
        if bytes == 0 || sender.is_crash_looping(at) {
            return Ok(());
        }
        if sender.briefed && !matches!(arrival, Arrival::Connected(conn) if *conn <= sender.last_early_dial) {
            sender.meter.add(at, bytes).context(Node::Hub(hub))?;
        }
        self.sober.add(at, bytes).context("all hubs together")
    }
}

impl Sender {
    /// A hub remembers nothing, so each start costs handshakes before it can learn what it has spent. Seven starts with
    /// three roots are a whole minute's limit. This is a known gap in the limit, and its supervisor must slow it down.
    fn is_crash_looping(&self, now: Instant) -> bool {
        matches!(self.starts[..], [.., first, _, _, last] if last - first < MINUTE && now - last < 2000)
    }

    /// The kernel acknowledges every second segment, and the end of each burst of them.
    fn cost_of_hearing(&mut self, at: Instant, arrival: &Arrival) -> u64 {
        match arrival {
            Arrival::Connected(_) => HANDSHAKE,
            Arrival::Received(conn, bytes) if is_to_a_root(*conn) => {
                let before = if at - self.burst.0 <= 1 { self.burst.1 } else { 0 };
                self.burst = (at, before + bytes.len() as u64);
                HEADERS * (self.burst.1.div_ceil(2 * SEGMENT) - before.div_ceil(2 * SEGMENT))
            }
            _ => 0,
        }
    }
}

fn cost_of_doing(effect: &Effect) -> u64 {
    match effect {
        Effect::Dial(..) => SYN,
        Effect::Send(conn, bytes) if is_to_a_root(*conn) => {
            let payload = bytes.len() as u64 + TLS_RECORD;
            payload + HEADERS * payload.div_ceil(SEGMENT)
        }
        _ => 0,
    }
}

/// Hubs dial only roots, and connections that are dialled have odd numbers.
fn is_to_a_root(conn: Conn) -> bool {
    conn % 2 == 1
}

#[derive(Default)]
struct Meter {
    sent: VecDeque<(Instant, u64)>,
    in_minute: u64,
    /// The limit in bytes a second, from each time on. A minute is held to the greatest that applied in it.
    limits: VecDeque<(Instant, f64)>,
}

impl Meter {
    /// Takes off the newest bytes. The meter of all hubs together gets no refunds, so a false one is still caught.
    fn refund(&mut self, mut left: u64) {
        for (_, sent) in self.sent.iter_mut().rev() {
            if left == 0 {
                break;
            }
            let part = left.min(*sent);
            (*sent, left, self.in_minute) = (*sent - part, left - part, self.in_minute - part);
        }
    }

    fn add(&mut self, at: Instant, bytes: u64) -> Result<()> {
        self.sent.push_back((at, bytes));
        self.in_minute += bytes;
        while let Some((_, old)) = self.sent.pop_front_if(|old| old.0 <= at - MINUTE) {
            self.in_minute -= old;
        }
        while self.limits.get(1).is_some_and(|next| next.0 <= at - MINUTE) {
            self.limits.pop_front();
        }
        let limit = 60.0 * self.limits.iter().map(|limit| limit.1).fold(0.0, f64::max);
        ensure!(self.in_minute as f64 <= limit, "a minute is over the limit: {} bytes of {limit:.0}", self.in_minute);
        Ok(())
    }
}
