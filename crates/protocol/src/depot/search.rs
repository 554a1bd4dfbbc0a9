//! The pace of a depot's search for a working hub: which to dial next, and how long to wait for it.
//!
//! A search has to be quick at first, since it is most of a recovery, and has to reach every hub well within the 30 s that
//! the contract allows. But most searches are by depots that are offline for minutes, so it must also be cheap to keep up.
//! Depots of one home try the same fallbacks in the same order. They then arrive together, and the root can hand over
//! their cohort whole.

use tiertrack_query::Millis;

/// How long a dial may take. The kernel repeats its first packet every second meanwhile.
pub(super) const DIAL_LIFE: Millis = 4000;
/// After the first few hubs a dial gets a single packet, but for one in so many, in case the path is only slow.
const BRIEF_DIAL_LIFE: Millis = 950;
const FIRST_FEW: usize = 3;
const LONG_DIAL_EVERY: usize = 20;
/// Dials to home overlap, off the kernel's rhythm, so with three packets each a link that returns is found in half a second.
const HOME_EVERY: Millis = 1500;
const HOME_DIAL_LIFE: Millis = 2950;
/// The time given to each fallback.
pub(super) const FALLBACK_EVERY: Millis = 600;
/// While no hub can help, each of up to forty is still asked within this time, since any may be the one to find a root.
const ROUND: Millis = 40 * FALLBACK_EVERY;
/// What a handshake may take even on a wired link, when a crowd arrives.
const HEDGE: Millis = 350;
/// The time that a hub has, once asked, before the next is tried.
pub(super) const ANSWER_WITHIN: Millis = 3000;

/// Each method that returns a dial returns how long it may take.
pub(super) struct Search {
    hubs: usize,
    /// The last link's round trip, if a handshake like its own would fit a brief dial twice over.
    quick: Option<Millis>,
    home_at: Millis,
    fallback_at: Millis,
    /// Hubs passed so far, and when the last was dialled.
    tried: usize,
    tried_at: Millis,
    /// When to dial the first fallback a second time, and which it is. A crowd has recovered only when its last depot has,
    /// and the kernel takes a second to repeat a lost first packet.
    hedge: Option<(Millis, usize)>,
    /// Fallbacks that connected but could not help. If many do, the trouble is not with hubs and there is no hurry.
    futile: u32,
    /// Home has said that it cannot help, or has not answered although others did.
    pub home_is_out: bool,
    /// When home last turned a dial away. That may have been our own end's doing, if it was a while ago.
    refused_at: Millis,
}

impl Search {
    /// Home and the first fallback are dialled together. `round_trip` is that of the last link.
    pub fn new(mono: Millis, hubs: usize, round_trip: Option<Millis>) -> Search {
        Search {
            hubs,
            quick: round_trip.filter(|round_trip| 4 * round_trip < BRIEF_DIAL_LIFE),
            home_at: mono,
            fallback_at: mono,
            tried: 0,
            tried_at: mono,
            hedge: None,
            futile: 0,
            home_is_out: false,
            refused_at: Millis::MIN,
        }
    }

    pub fn due_at(&self) -> Millis {
        self.hedge.map_or(Millis::MAX, |hedge| hedge.0).min(self.home_at).min(self.fallback_at)
    }

    pub fn has_been_round(&self) -> bool {
        self.tried > self.hubs
    }

    pub fn next_home(&mut self, mono: Millis) -> Option<Millis> {
        (mono >= self.home_at).then(|| {
            self.home_at = mono + HOME_EVERY;
            if self.tried > FIRST_FEW && self.quick.is_some() { HOME_DIAL_LIFE } else { DIAL_LIFE }
        })
    }

    pub fn next_hedge(&mut self, mono: Millis) -> Option<(usize, Millis)> {
        self.hedge.take_if(|hedge| mono >= hedge.0).map(|(_, hub)| (hub, BRIEF_DIAL_LIFE))
    }

    pub fn next_fallback(&mut self, mono: Millis, is_worthwhile: impl Fn(usize) -> bool) -> Option<(usize, Millis)> {
        if mono < self.fallback_at {
            return None;
        }
        // The first fallback has longer, so that a lost packet does not part a depot from its cohort.
        // After one round there is no hurry, unless the hubs are many.
        let is_first = self.tried == 0;
        let usual = if self.has_been_round() { self.longest_turn().min(2 * FALLBACK_EVERY) } else { FALLBACK_EVERY };
        self.fallback_at = mono + if is_first { 2 * FALLBACK_EVERY } else { usual };
        let turn = (self.tried..self.tried + self.hubs).find(|turn| is_worthwhile(turn % self.hubs))?;
        let hub = turn % self.hubs;
        (self.tried, self.tried_at) = (turn + 1, mono);
        self.hedge = self.quick.filter(|_| is_first).map(|round_trip| (mono + (2 * round_trip + 100).max(HEDGE), hub));
        let is_long = self.tried <= FIRST_FEW || (hub + self.tried / self.hubs).is_multiple_of(LONG_DIAL_EVERY);
        let is_brief = !is_long && self.futile == 0 && self.quick.is_some();
        Some((hub, if is_brief { BRIEF_DIAL_LIFE } else { DIAL_LIFE }))
    }

    /// Returns how long home has to connect too, and whether it is to be dialled afresh for that. Our own link may only
    /// just have come back, so home deserves one try. If the old link has only just gone silent, a `twin` will do: a dial
    /// to home that was made together with this one.
    pub fn fallback_connected(&mut self, mono: Millis, dialled: Millis, has_twin: bool) -> (Millis, bool) {
        self.fallback_at = mono + ANSWER_WITHIN;
        let handshake = mono - dialled;
        if self.home_is_out || self.refused_at >= dialled {
            (0, false)
        } else if has_twin && self.tried <= FIRST_FEW && handshake < BRIEF_DIAL_LIFE {
            (handshake / 4 + 50, false)
        } else {
            self.home_at = mono;
            ((2 * handshake).min(1000) + 150, true)
        }
    }

    pub fn home_refused(&mut self, mono: Millis, retry_at: Millis) {
        (self.refused_at, self.home_at) = (mono, self.home_at.min(retry_at));
    }

    /// No fallback is being waited for. After one round, hurrying would only spin on a link that refuses everything.
    pub fn hurry(&mut self, mono: Millis) {
        if self.tried < self.hubs {
            self.fallback_at = mono;
        }
    }

    /// A fallback connected, and could not help.
    pub fn slow_down(&mut self) {
        self.fallback_at = self.tried_at + (100 << self.futile.min(9)).min(self.longest_turn());
        (self.futile, self.home_is_out) = (self.futile + 1, true);
    }

    fn longest_turn(&self) -> Millis {
        (ROUND / self.hubs as Millis).max(FALLBACK_EVERY)
    }
}
