//! When a hub dials a root, probes an idle link, or gives one up.
//!
//! A handshake costs a tenth of a minute's budget, and the one that matters comes at the end of a trouble, however long.
//! So while the leader is lost or in doubt, an idle link is probed rather than replaced, and whatever has already come to
//! nothing is repeated only at a pace that the budget can keep up.

use tiertrack_query::Millis;

use super::{Link, Root, Uplink};
use crate::Conn;
use crate::io::Outbox;
use crate::message::{HubToRoot, ROOT_PULSE};
use crate::packets::{ACK_BYTES, GREETING_BYTES, HANDSHAKE_BYTES, ip_bytes};
use crate::wire::{Decoder, Queue};

const ROOT_SILENCE: Millis = ROOT_PULSE + 4000;
/// A dial is replaced after this long, so that a path that returns is found soon. Now and then one that was replaced
/// is given the longer time, in case the path is only slow.
const DIAL_LIFE: Millis = 2000;
const SLOW_DIAL_LIFE: Millis = 10_000;
/// An idle link can die unnoticed, and a few bytes make the kernels tell. They go this long after doubt begins, or as soon
/// as the leader is lost, and then so often. The root holds them all, so a link takes only so many.
const PROBE_AFTER: Millis = 500;
const PROBE_EVERY: Millis = 4000;
const MOST_PROBES: u32 = 16;
/// A proxy can swallow probes. So if there is budget to spare, an idle link is replaced after this long with no leader if
/// it is older than the trouble, and after the longer time if not.
const OLD_STANDBY: Millis = PROBE_EVERY;
const NEW_STANDBY: Millis = 4 * PROBE_EVERY;
/// A link to a follower waits no longer than this for budget to spare. A hub that lacks it when that root is elected loses
/// five seconds in finding out, and has to pay for it then.
const STANDBY_WAIT: Millis = 20_000;
/// What a dial costs if it is refused, and the most that it can without ever connecting.
const SYN_BYTES: u64 = 60;
const DIAL_BYTES: u64 = 350;
/// At the start each root has this long to answer before the next is dialled, since the budget is not yet known.
pub(super) const STAGGER: Millis = 300;
/// How long a hub that is not in the fleet waits. It has no budget, so what it sends comes out of the margin.
const REFUSED_WAIT: Millis = 20_000;
/// The time between dials, of all roots together while there is no leader, and of each while there is one.
const URGENT_BACKOFF: Millis = 1500;
const IDLE_BACKOFF: Millis = 15_000;
const SLOWEST_DIALS: Millis = 4000;
/// A root that has failed this often is down, and such roots are dialled this far apart.
const DOWN_AFTER: u32 = 3;
const TURN: Millis = 900;
/// With no root there are no refunds, so dials that keep failing must make the budget last this long.
const DIALS_LAST: Millis = 15_000;

impl Uplink {
    pub fn connected(&mut self, mono: Millis, conn: Conn, run: u64, out: &mut Outbox) {
        for root in &mut self.roots {
            if let Some(slow) = root.slow_dial.take_if(|slow| slow.conn == conn) {
                root.link.replace(slow).into_iter().for_each(|newer| out.close(newer.conn));
            } else if root.link.as_ref().is_some_and(|link| link.conn == conn) {
                root.slow_dial.take().into_iter().for_each(|slow| out.close(slow.conn));
            }
        }
        let Some(root) = self.find(conn) else { return };
        // The trouble may have been this hub's own, and over for every root.
        if self.roots[root].is_silent {
            for root in self.roots.iter_mut().filter(|root| root.is_silent) {
                (root.is_silent, root.failures) = (false, 0);
            }
            // The last leader most likely leads still, so it goes first if the budget is not enough for all.
            let earliest = self.roots.iter().map(|root| root.failed_at).fold(mono, Millis::min);
            self.last_leader.into_iter().for_each(|root| self.roots[root].failed_at = earliest - 1);
        }
        let root = &mut self.roots[root];
        root.greeted = true;
        let link = root.link.as_mut().expect("it was found by its link");
        let (queue, hello) = Queue::open(&HubToRoot::Hello { run });
        (link.queue, link.heard, link.probes) = (Some(queue), mono, (0, mono));
        self.spend_unseen(mono, HANDSHAKE_BYTES - SYN_BYTES + ip_bytes(hello.len()));
        self.handshakes += 1;
        out.send(conn, hello);
    }

    pub fn refused(&mut self, mono: Millis, out: &mut Outbox) {
        tracing::warn!(root = self.leader(), "the root says that this hub is revoked or not in the fleet");
        // The same root is asked first next time, and will most likely refuse before the others are dialled.
        let refuser = self.leader;
        self.close_all(mono, out);
        for (no, root) in self.roots.iter_mut().enumerate() {
            root.failed_at = mono + REFUSED_WAIT + if Some(no) == refuser { 0 } else { IDLE_BACKOFF };
        }
    }

    /// Gives up on silent roots, and dials those that have no link.
    pub fn tend(&mut self, mono: Millis, out: &mut Outbox) {
        // Longest waiting first, or a small budget could go on the same followers for ever.
        let mut turns: Vec<usize> = (0..self.roots.len()).collect();
        turns.sort_by_key(|&root| self.roots[root].failed_at);
        for root in turns {
            let given_up = self.roots[root].slow_dial.take_if(|slow| mono - slow.heard >= SLOW_DIAL_LIFE);
            given_up.into_iter().for_each(|slow| out.close(slow.conn));
            if mono < self.due_at(mono, root) {
                continue;
            }
            match &self.roots[root].link {
                Some(_) if self.leader == Some(root) => self.abandon(mono, out),
                Some(link) if !link.is_connected() && mono >= self.roots[root].slow_dial_at => {
                    let next_at = link.heard + SLOW_DIAL_LIFE * self.roots.len() as Millis;
                    self.spend_unseen(mono, 2 * DIAL_BYTES - SYN_BYTES);
                    let root = &mut self.roots[root];
                    (root.is_silent, root.slow_dial_at) = (true, next_at);
                    (root.slow_dial, root.failed_at, root.failures) = (root.link.take(), mono, root.failures + 1);
                }
                Some(link) if link.is_connected() => self.check_standby(mono, root, out),
                Some(_) => {
                    self.spend_unseen(mono, DIAL_BYTES - SYN_BYTES);
                    self.roots[root].is_silent = true;
                    self.fail(mono, root, out);
                }
                None if self.can_afford_dial(mono, root) => {
                    self.spend_unseen(mono, SYN_BYTES);
                    self.dialled_at = mono;
                    if self.roots[root].is_silent {
                        self.tried_silence_at = mono;
                    }
                    let (conn, decoder) = (out.dial(&self.roots[root].route), Decoder::default());
                    self.roots[root].link = Some(Link { conn, heard: mono, probes: (0, mono), decoder, queue: None });
                }
                None => {}
            }
        }
    }

    /// Finds out whether an idle link is still there. It is neither probed nor closed unless another can be paid for: probes
    /// of the followers would otherwise use up what is being saved to dial the leader.
    fn check_standby(&mut self, mono: Millis, root: usize, out: &mut Outbox) {
        let (can_spare, available, greeting) =
            (self.can_spare_dial(mono), self.available_to_dial(mono), self.greeting());
        let Some(Link { conn, heard, probes, queue: Some(queue), .. }) = &mut self.roots[root].link else { return };
        let replace_at = if *heard < self.lost_at { self.lost_at + OLD_STANDBY } else { *heard + NEW_STANDBY };
        let is_suspect = self.leader.is_none() && mono >= replace_at;
        if (is_suspect && can_spare) || (probes.0 >= MOST_PROBES && available >= greeting) {
            return self.fail(mono, root, out);
        }
        probes.1 = mono;
        if probes.0 < MOST_PROBES && available >= greeting + 2 * ACK_BYTES {
            probes.0 += 1;
            queue.push_aside(&HubToRoot::Claim(0));
            let (conn, bytes) = (*conn, queue.take(0));
            self.spend_unseen(mono, ip_bytes(bytes.len()));
            out.send(conn, bytes);
        }
    }

    fn can_afford_dial(&self, mono: Millis, root: usize) -> bool {
        let Root { is_silent, greeted, failed_at, .. } = self.roots[root];
        // Dials into silence are spaced as reports are, or a long outage would leave nothing to end it with. So are
        // handshakes, after a round of them that came to nothing.
        let since = mono - self.tried_silence_at;
        let is_paced = if is_silent {
            // The more roots there are, the more handshakes it may take to end it.
            let weight = DIAL_BYTES * (1 + self.roots.len() as u64);
            since >= SLOWEST_DIALS || self.governor.lasts(mono, weight, since, DIALS_LAST)
        } else {
            // The wait must end, since dials to a root that refuses can keep the budget too low for the pace.
            let (is_futile, since) = (greeted && self.handshakes > self.roots.len(), mono - failed_at);
            !is_futile || since >= DIALS_LAST || self.governor.lasts(mono, GREETING_BYTES, since, DIALS_LAST)
        };
        let is_overdue = mono - failed_at >= STANDBY_WAIT && self.available_to_dial(mono) >= GREETING_BYTES;
        let is_needed = is_overdue || mono >= self.troubled_at();
        is_paced && if is_needed { self.available_to_dial(mono) >= self.greeting() } else { self.can_spare_dial(mono) }
    }

    /// A link that may never be needed must leave the cushion for reports.
    fn can_spare_dial(&self, mono: Millis) -> bool {
        self.available_to_dial(mono) >= self.governor.cushion() + GREETING_BYTES.min(self.governor.burst() / 4)
    }

    /// What must be available for a dial, if a tight limit ever allows so much.
    fn greeting(&self) -> u64 {
        GREETING_BYTES.min(self.governor.burst() * 3 / 4)
    }

    fn available_to_dial(&self, mono: Millis) -> u64 {
        self.governor.available_to_dial(mono).saturating_sub(self.committed())
    }

    /// What the dials in progress may yet cost.
    pub(super) fn committed(&self) -> u64 {
        GREETING_BYTES
            * self.roots.iter().flat_map(|root| &root.link).filter(|link| !link.is_connected()).count() as u64
    }

    /// When to dial a root, to probe its link, or to give up on it.
    pub(super) fn due_at(&self, mono: Millis, root: usize) -> Millis {
        let Root { link, failed_at, failures, is_silent, .. } = &self.roots[root];
        let troubled_at = self.troubled_at();
        match link {
            None if mono < troubled_at => {
                let backoff = if *is_silent { IDLE_BACKOFF } else { (250 << failures.min(&8)).min(IDLE_BACKOFF) };
                troubled_at.min(failed_at + backoff)
            }
            // Roots that are down are tried in turn. When they are back, the turns stop at the leader, which saves
            // handshakes just when all hubs need them together.
            None if !is_silent && *failures >= DOWN_AFTER => (*failed_at).max(self.dialled_at + TURN),
            None => {
                let unlinked = self.roots.iter().filter(|root| root.link.is_none()).count() as Millis;
                failed_at + ((100 << failures.min(&8)) - 200).min(URGENT_BACKOFF * unlinked)
            }
            Some(link) if !link.is_connected() => link.heard + DIAL_LIFE,
            Some(link) if self.leader == Some(root) => link.heard + ROOT_SILENCE,
            Some(link) if link.probes.1 < troubled_at => troubled_at,
            Some(link) => link.probes.1 + PROBE_EVERY,
        }
    }

    /// From when the hub looks for another leader.
    fn troubled_at(&self) -> Millis {
        self.leader.and(self.doubt_at()).map_or(self.lost_at, |at| at + PROBE_AFTER)
    }

    pub(super) fn fail(&mut self, mono: Millis, index: usize, out: &mut Outbox) {
        let root = &mut self.roots[index];
        let Some(link) = root.link.take() else { return };
        out.close(link.conn);
        let lasted = link.is_connected() && mono - link.heard >= NEW_STANDBY;
        (root.failed_at, root.failures) = (mono, if lasted { 1 } else { root.failures + 1 });
        if self.leader.take_if(|leader| *leader == index).is_some() {
            self.lost_at = mono;
        }
    }
}
