//! Each run of a hub has a root of its own, and goes back to it. Otherwise two roots' restarts would leave every hub at the third, whose
//! failure would then touch them all.

use super::{RootLink, Stage, Uplink};
use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{LEADERLESS, MINUTE, WIRED_LOSS};

pub(super) fn own_root(run: u64, roots: usize) -> usize {
    (run >> 32) as usize % roots
}

impl Uplink {
    /// By a minute or two, so that hubs go one by one.
    pub(super) fn put_off_return(&mut self, clock: Mono) {
        self.return_at = clock + MINUTE + (self.run % 60) as i64 * MINUTE / 60;
    }

    /// Takes the next step back. Returns whether a link is being made for that.
    pub(super) fn return_to_own_root(&mut self, clock: Mono, out: &mut Outbox) -> bool {
        if clock < self.returning_until {
            return true;
        }
        let (own, generation) = (own_root(self.run, self.roots.len()), self.synced.1);
        let is_calm = self.heartbeat().is_some_and(|it| it.has_leader && it.has_spare) && !self.is_blocked();
        let Some(active) = self.link().filter(|link| link.root != own && is_calm && clock >= self.return_at) else {
            return false;
        };
        let (slowest, has_dialled) = (active.round_trip + WIRED_LOSS, self.dialled_at >= self.return_at);
        let may_dial = !has_dialled && self.may_dial(clock, false);
        match self.links.iter_mut().find(|link| link.root == own) {
            Some(RootLink { stage: Stage::Dialling | Stage::Handshaking, .. } | RootLink { asked_at: Some(_), .. }) => {
                return true;
            }
            // An idle link may have died long ago.
            Some(link) if link.heard_at < self.return_at => {
                link.ping(clock, None, out);
                return true;
            }
            Some(link) if link.works(clock) && link.round_trip <= slowest => {
                link.ping(clock, Some(generation), out);
                self.returning_until = clock + LEADERLESS;
            }
            None if may_dial => {
                self.dial(own, clock, out);
                return true;
            }
            _ => {}
        }
        self.put_off_return(clock);
        clock < self.returning_until
    }
}
