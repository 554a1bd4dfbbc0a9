//! How a depot's log stands to the one that has counted, as far as this process knows.
//!
//! ```text
//!  Unchecked, Refused or Fits ── a welcome ──▶ Fetching ──▶ (rebase) ──▶ Offering ──▶ Unchecked ──▶ Fits
//!                                                  └──▶ AwaitingBreak
//! ```

use tiertrack_query::Log;

use super::Depot;
use super::offering::Offering;
use super::rebase::Rebuild;

pub(super) enum Standing {
    /// The log has yet to be compared with a cursor. It takes readings, since any that it should not have are offered again.
    Unchecked,
    /// Another process has this depot's place at the root. This one takes readings until its turn comes.
    Refused,
    /// The root's cursor is not in this log, and the log that it is in is on its way.
    Fetching(Rebuild),
    /// What the line has left behind is going through intake again. Nothing else is logged, sealed or reported until it has.
    Offering(Offering),
    /// Nobody has what it takes to work out the values at the root's cursor, and the root has been told.
    AwaitingBreak,
    /// It has opened a session on this line.
    Fits,
}

impl Standing {
    fn name(&self) -> &'static str {
        match self {
            Standing::Unchecked => "unchecked",
            Standing::Refused => "refused",
            Standing::Fetching(_) => "fetching",
            Standing::Offering(_) => "offering",
            Standing::AwaitingBreak => "awaiting a break",
            Standing::Fits => "fits",
        }
    }

    pub fn is_offering(&self) -> bool {
        matches!(self, Standing::Offering(_))
    }
}

impl<L: Log> Depot<L> {
    pub(super) fn enter(&mut self, next: Standing) {
        let (from, to) = (self.standing.name(), next.name());
        assert!(self.session.is_none(), "a depot went from {from} to {to} in the middle of a session");
        let may_follow = !self.standing.is_offering() || matches!(next, Standing::Offering(_) | Standing::Unchecked);
        assert!(may_follow, "a depot went from {from} to {to}");
        tracing::debug!(from, to, "the log's standing changes");
        if let Standing::Fetching(rebuild) = std::mem::replace(&mut self.standing, next) {
            self.fetcher.cancel(rebuild.fetch);
        }
    }

    /// Whether it cannot tell for now which readings it has. A fetch that has lost its hub holds up only an empty disk.
    pub(super) fn is_rebasing(&self) -> bool {
        match self.standing {
            Standing::Offering(_) => true,
            // That may take days.
            _ if self.fetcher.awaits_a_holder() => false,
            Standing::Fetching(_) if self.held_welcome.is_some() => true,
            Standing::AwaitingBreak => false,
            _ => self.log.last_time().is_none(),
        }
    }
}
