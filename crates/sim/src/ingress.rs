//! Counts the IP bytes that hubs send to the roots, and holds every sliding minute to the limit.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result, ensure};
use tiertrack_protocol::{Conn, Effect, Tuning};
use tiertrack_query::Millis;

use super::clock::Instant;
use super::net::{Arrival, Net};
use super::roster::Node;

const MINUTE: Instant = 60_000;
/// "A fleet with under 1,500 sensors a hub is allowed 480 bytes/s a hub", at a limit of 2%.
const BYTES_A_HUB_PER_PPM: f64 = 480.0 / 20_000.0;
const HEADERS: u64 = 52;
const SEGMENT: u64 = 1448;
const TLS_RECORD: u64 = 22;
const SYN: u64 = 60;
/// The rest of a TLS handshake, and the close.
const HANDSHAKE: u64 = 1150;
/// "If, at some moment in the last 20 s, ingress over 10 s or over 60 s ran at" some part of the limit's rate.
const LATELY: Millis = 20_000;

#[derive(Default)]
pub struct Ingress {
    /// Every byte. Until they first reach a root, hubs can only assume the default limit, so this is held to no tighter one.
    all: Meter,
    /// What is sent on links once they are open, which is held to the limit however tight that is.
    on_links: Meter,
    /// The limit in bytes a second, and when ingress last ran at half of that, and at three quarters.
    limit: f64,
    at_half: Option<Instant>,
    at_three_quarters: Option<Instant>,
    /// By hub, when the current burst of segments from a root last grew, and its bytes.
    bursts: BTreeMap<usize, (Instant, u64)>,
    /// By the root's number for each.
    links: BTreeMap<Conn, Link>,
}

/// What a root's kernel counts.
#[derive(Default)]
struct Link {
    ip_bytes: u64,
    /// What has yet to arrive of each write, and the count once it has.
    writes: VecDeque<(usize, u64)>,
}

impl Ingress {
    /// Takes note of the contract's limit.
    pub fn set_limit(&mut self, at: Instant, tuning: Tuning, hubs: usize) {
        let limit = |ppm: u64| BYTES_A_HUB_PER_PPM * ppm as f64 * hubs as f64;
        self.limit = limit(tuning.limit_ppm);
        self.all.limits.push_back((at, limit(tuning.limit_ppm.max(Tuning::default().limit_ppm))));
        self.on_links.limits.push_back((at, self.limit));
    }

    /// How much of the limit the last minute has used.
    pub fn percent(&self, now: Instant) -> f64 {
        let minute = self.all.sent.iter().filter(|sent| now - sent.0 < MINUTE).map(|sent| sent.1);
        minute.sum::<u64>() as f64 / (0.6 * self.limit)
    }

    /// Whether `throttled` waives promise 6.
    pub fn is_in_use(&self, now: Instant) -> bool {
        self.at_three_quarters.is_some_and(|at| now - at <= LATELY)
    }

    /// Whether a depot with over an hour of readings to report may be stale.
    pub fn excuses_backlog(&self, now: Instant) -> bool {
        self.at_half.is_some_and(|at| now - at <= LATELY)
    }

    /// Counts one step of a hub: what its kernel and TLS sent in reply to `arrival`, and then its own actions.
    pub fn count(&mut self, at: Instant, hub: usize, net: &Net, arrival: &Arrival, actions: &[Effect]) -> Result<()> {
        let of_hearing = self.cost_of_hearing(at, hub, arrival);
        let at_root = |conn| net.other_end(Node::Hub(hub), conn).filter(|_| is_to_a_root(conn));
        if let Arrival::Received(conn, _) = arrival {
            at_root(*conn).into_iter().for_each(|conn| self.links.entry(conn).or_default().ip_bytes += of_hearing);
        }
        for action in actions {
            let Effect::Send(conn, bytes) = action else { continue };
            let Some(link) = at_root(*conn).map(|conn| self.links.entry(conn).or_default()) else { continue };
            link.ip_bytes += cost_of_sending(action);
            link.writes.push_back((bytes.len(), link.ip_bytes));
        }
        let on_links = of_hearing + actions.iter().map(cost_of_sending).sum::<u64>();
        let dials = actions.iter().filter(|action| matches!(action, Effect::Dial(..))).count() as u64;
        let bytes = on_links + SYN * dials + if matches!(arrival, Arrival::Connected(_)) { HANDSHAKE } else { 0 };
        if bytes == 0 {
            return Ok(());
        }
        self.all.add(at, bytes).context("all hubs together")?;
        self.on_links.add(at, on_links).context("on open links")?;
        let recent = self.all.sent.iter().rev().take_while(|sent| at - sent.0 < 10_000).map(|sent| sent.1);
        let rate = (recent.sum::<u64>() as f64 / 10.0).max(self.all.in_minute as f64 / 60.0);
        self.at_half = if rate >= 0.5 * self.limit { Some(at) } else { self.at_half };
        self.at_three_quarters = if rate >= 0.75 * self.limit { Some(at) } else { self.at_three_quarters };
        Ok(())
    }

    /// Call when so many bytes reach a root. Returns its kernel's count for that link, which the daemon passes on too.
    pub fn arrive(&mut self, conn: Conn, bytes: usize) -> Option<u64> {
        let writes = &mut self.links.get_mut(&conn)?.writes;
        let (left, total) = writes.front_mut()?;
        *left = left.saturating_sub(bytes);
        let count = SYN + HANDSHAKE + *total - *left as u64;
        writes.pop_front_if(|write| write.0 == 0);
        Some(count)
    }

    /// The kernel acknowledges every second segment, and the end of each burst of them.
    fn cost_of_hearing(&mut self, at: Instant, hub: usize, arrival: &Arrival) -> u64 {
        let (Arrival::Received(conn, bytes), burst) = (arrival, self.bursts.entry(hub).or_default()) else { return 0 };
        if !is_to_a_root(*conn) {
            return 0;
        }
        let before = if at - burst.0 <= 1 { burst.1 } else { 0 };
        *burst = (at, before + bytes.len() as u64);
        HEADERS * (burst.1.div_ceil(2 * SEGMENT) - before.div_ceil(2 * SEGMENT))
    }
}

fn cost_of_sending(effect: &Effect) -> u64 {
    match effect {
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
