//! The pace of a depot's search for a working hub: which to dial next, and how long to wait for it.
//!
//! A search has to be quick at first, since it is most of a recovery, and has to reach every hub well within the 30 s that
//! the contract allows. But most searches are by depots that are offline for minutes, so it must also be cheap to keep up.
//! Depots of one home try the same fallbacks in the same order. They then arrive together, and the root can hand over
//! their cohort whole.
//!
//! A depot that has just lost its hub has about four seconds left before it is stale, and the first fallback may be dead too.
//! So the first few turns overlap: a dial that is overdue is made again, together with one to the next hub and one to home.
//! Order is kept by asking in order, not by dialling slowly.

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
/// The first to be asked has only this, and the time of a handshake. If later ones did too, a busy root would be asked
/// everything many times over.
const FIRST_ANSWER_WITHIN: Millis = 1000;

/// Each method that returns a dial returns how long it may take.
pub(super) struct Search {
    pub began: Millis,
    hubs: usize,
    /// The hub of the last link, where the round starts. Those before it were of no use last time.
    first: usize,
    /// That link's round trip.
    round_trip: Option<Millis>,
    has_asked: bool,
    home_at: Millis,
    fallback_at: Millis,
    /// Hubs passed so far, and when the last was dialled.
    tried: usize,
    tried_at: Millis,
    /// When to dial an early fallback a second time, and which it is. A crowd has recovered only when its last depot has,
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
    /// Home and the first fallback are dialled together. `last` is the hub and the round trip of the last link.
    pub fn new(mono: Millis, hubs: usize, last: Option<(usize, Millis)>) -> Search {
        Search {
            began: mono,
            hubs,
            first: last.map_or(0, |last| last.0),
            round_trip: last.map(|last| last.1),
            has_asked: false,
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

    /// Where a fallback comes in the round.
    pub fn rank(&self, hub: usize) -> usize {
        (hub + self.hubs - self.first) % self.hubs
    }

    pub fn next_home(&mut self, mono: Millis) -> Option<Millis> {
        (mono >= self.home_at).then(|| {
            self.home_at = mono + HOME_EVERY;
            if self.tried > FIRST_FEW && self.is_quick() { HOME_DIAL_LIFE } else { DIAL_LIFE }
        })
    }

    /// Home is then due too. With such a twin, the fallback need not wait for home to be tried afresh.
    pub fn next_hedge(&mut self, mono: Millis, is_pending: impl Fn(usize) -> bool) -> Option<(usize, Millis)> {
        let (_, hub) = self.hedge.take_if(|hedge| mono >= hedge.0).filter(|hedge| is_pending(hedge.1))?;
        self.home_at = mono;
        Some((hub, if self.is_quick() { BRIEF_DIAL_LIFE } else { DIAL_LIFE }))
    }

    pub fn next_fallback(&mut self, mono: Millis, is_worthwhile: impl Fn(usize) -> bool) -> Option<(usize, Millis)> {
        if mono < self.fallback_at {
            return None;
        }
        // After one round there is no hurry, unless the hubs are many.
        let is_first = self.tried == 0;
        let usual = if self.has_been_round() { self.longest_turn().min(2 * FALLBACK_EVERY) } else { FALLBACK_EVERY };
        self.fallback_at = mono + if is_first { 2 * FALLBACK_EVERY } else { usual };
        let hub_at = |turn| (self.first + turn) % self.hubs;
        let turn = (self.tried..self.tried + self.hubs).find(|&turn| is_worthwhile(hub_at(turn)))?;
        let hub = hub_at(turn);
        (self.tried, self.tried_at) = (turn + 1, mono);
        if let Some(turn) = self.early_turn() {
            (self.fallback_at, self.hedge) = (mono + turn, Some((mono + turn, hub)));
            self.home_at = if is_first { self.home_at } else { mono };
        }
        let is_long = self.tried <= FIRST_FEW || (hub + self.tried / self.hubs).is_multiple_of(LONG_DIAL_EVERY);
        let is_brief = !is_long && self.futile == 0 && self.is_quick();
        Some((hub, if is_brief { BRIEF_DIAL_LIFE } else { DIAL_LIFE }))
    }

    /// The next fallback is not dialled until this one has had time to answer.
    pub fn fallback_connected(&mut self, mono: Millis, handshake: Millis) {
        self.fallback_at = mono + self.patience(handshake);
    }

    /// Returns how long a hub that is now asked has to answer.
    pub fn ask(&mut self, handshake: Millis) -> Millis {
        let patience = self.patience(handshake);
        self.has_asked = true;
        patience
    }

    /// A path that is much slower than the last link's earns no more time, since another may be as quick as that was.
    fn patience(&self, handshake: Millis) -> Millis {
        let brief = |round_trip: Millis| FIRST_ANSWER_WITHIN + handshake.min(HEDGE.max(3 * round_trip));
        let is_first = !self.has_asked && self.tried <= FIRST_FEW + 1;
        self.round_trip.filter(|_| is_first).map_or(ANSWER_WITHIN, brief).min(ANSWER_WITHIN)
    }

    /// Until when a fallback that was dialled then must leave an earlier one to connect, so that a lost packet does not part
    /// a depot from its cohort. The earlier one was dialled again at the same moment, so it needs little longer than this did.
    pub fn yields_until(&self, mono: Millis, dialled: Millis) -> Millis {
        let handshake = mono - dialled;
        dialled + self.early_turn().unwrap_or(0).min(HEDGE.max(handshake + handshake / 4 + 50))
    }

    /// Returns how long home has to connect too, and whether it is to be dialled afresh for that. Our own link may only
    /// just have come back, so home deserves one try. If the old link has only just gone silent, a `twin` will do: a dial
    /// to home that was made together with this one.
    pub fn wait_for_home(&mut self, mono: Millis, dialled: Millis, has_twin: bool) -> (Millis, bool) {
        let handshake = mono - dialled;
        if self.home_is_out || self.refused_at >= dialled {
            (0, false)
        } else if has_twin && self.tried <= FIRST_FEW + 1 && handshake < BRIEF_DIAL_LIFE {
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

    /// Whether a handshake like the last link's would fit a brief dial twice over.
    fn is_quick(&self) -> bool {
        self.round_trip.is_some_and(|round_trip| 4 * round_trip < BRIEF_DIAL_LIFE)
    }

    /// When a dial is overdue, while turns still overlap.
    fn early_turn(&self) -> Option<Millis> {
        let is_early = self.tried <= FIRST_FEW.min(self.hubs) && self.futile == 0;
        self.round_trip.filter(|_| is_early).map(|round_trip| (2 * round_trip + 100).clamp(HEDGE, 2 * FALLBACK_EVERY))
    }

    fn longest_turn(&self) -> Millis {
        (ROUND / self.hubs as Millis).max(FALLBACK_EVERY)
    }
}
