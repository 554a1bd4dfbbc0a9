//! Serving the copy back.
//!
//! `search` finds the answer to one ask: in this hub's store, then at the hubs that it has links with, and then in the archive. `depots`
//! does that for a depot, and cuts the answer to suit its link. `peers` answers other hubs. `walks` follows a log back over many
//! asks, for this hub's own use, such as a retired depot's `values`.
//!
//! Nothing here is remembered for long, and no answer to a query rests on it.

mod depots;
mod doubts;
mod peers;
mod search;
mod values;
mod walks;

use tiertrack_protocol::time::Mono;

use self::depots::Depots;
pub(crate) use self::peers::Between;
use self::peers::Peers;
use self::search::Searches;
pub(crate) use self::search::{Client, Holder, SearchId};
pub use self::values::Rebuild;
use self::values::Values;
use self::walks::Walks;
pub use self::walks::{LookedUp, WalkId};
use crate::Hub;

#[derive(Default)]
pub(crate) struct Fetching {
    searches: Searches,
    depots: Depots,
    doubts: doubts::Doubts,
    peers: Peers,
    walks: Walks,
    values: Values,
}

impl Hub {
    /// Call in each step. Returns when to call again.
    pub(crate) fn tend_fetches(&mut self) -> Mono {
        self.start_on_values();
        let mut search_at = self.tend_searches();
        while self.start_walk() {
            search_at = self.tend_searches();
        }
        search_at.min(self.answer_depots())
    }
}
