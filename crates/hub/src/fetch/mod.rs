//! Serving the copy back.
//!
//! `search` finds the answer to one ask: in this hub's store, then at the hubs that it has links with, and then in the archive. `depots`
//! does that for a depot, and cuts the answer to suit its link. `peers` answers other hubs. `refills` follows a log back over many
//! asks, for this hub's own use.
//!
//! Nothing here is remembered for long, and no answer to a query rests on it.

mod depots;
mod peers;
mod refills;
mod search;

use tiertrack_protocol::time::Mono;

use self::depots::Depots;
pub(crate) use self::peers::Between;
use self::peers::Peers;
use self::refills::Refills;
use self::search::Searches;
pub(crate) use self::search::{Client, Holder, SearchId};
use crate::Hub;

#[derive(Default)]
pub(crate) struct Fetching {
    searches: Searches,
    depots: Depots,
    peers: Peers,
    refills: Refills,
}

impl Hub {
    /// Call in each step. Returns when to call again.
    pub(crate) fn tend_fetches(&mut self) -> Mono {
        self.start_refill();
        let search_at = self.tend_searches();
        search_at.min(self.answer_depots())
    }
}
