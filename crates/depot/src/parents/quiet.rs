//! A quiet depot's links. It has time to dial when it must, so it keeps no standbys, and is slow to leave its hub.

use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{DIAL_EVERY, GIVE_UP, LONGEST_WAIT_FOR_HOME, SLOWEST_DIALS};

use super::Parents;

#[derive(Clone, Copy, Default)]
pub(crate) struct Leeway {
    /// Its `stale_after`, less the default.
    pub length: Duration,
    /// How much longer than usual the active link may be silent.
    pub rest: Duration,
    /// It has an excursion to report, and so seeks a hub as fast as any depot.
    pub is_urgent: bool,
}

impl Leeway {
    pub(super) fn is_quiet(self) -> bool {
        self.length > Duration::ZERO
    }

    pub(super) fn spare(self) -> Duration {
        if self.is_urgent { Duration::ZERO } else { self.length }
    }

    /// A round of its hubs takes at most half of its leeway more than another depot's.
    pub(super) fn dial_every(self) -> Duration {
        (DIAL_EVERY + self.spare() / (2 * super::TURNS_A_ROUND as i64)).min(SLOWEST_DIALS)
    }
}

impl Parents {
    /// Call while it is seeking. Returns when it may try a fallback. A hub that works now and then does not start that wait again.
    pub(super) fn falls_back_at(&mut self, mono: Mono) -> Mono {
        let since = self.sought.filter(|&(_, last)| mono - last < GIVE_UP).map_or(mono, |(first, _)| first);
        self.sought = Some((since, mono));
        since + (self.leeway.spare() / 10).min(LONGEST_WAIT_FOR_HOME)
    }

    /// Keeps only a way home, and dials that only when the root has said that home is well. Returns when to call again.
    pub(super) fn keep_no_standbys(&mut self, mono: Mono, out: &mut Outbox) -> Mono {
        self.turn = None;
        if std::mem::take(&mut self.is_wanted_home) && self.links.values().all(|link| link.hub != 0) {
            self.dial(mono, 0, out);
        }
        if mono < self.fetches_until {
            return self.fetches_until;
        }
        let active = self.active;
        self.close_where(out, |conn, link| Some(conn) != active && link.hub != 0);
        Mono::NEVER
    }
}
