//! What intake needs beside the log: a way to the roots' [claims](tiertrack_protocol::claims).

use tiertrack_protocol::claims::Claims;
use tiertrack_protocol::relay::{Body, Relayed};
use tiertrack_protocol::time::Mono;
use tiertrack_query::Log;

use crate::Depot;

impl<L: Log> Depot<L> {
    pub fn can_ask_roots(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.has_reported)
    }

    /// Sends the roots a message, and returns its id. Nobody repeats it.
    pub fn ask_roots(&mut self, mono: Mono, body: Body) -> u64 {
        let id = self.next_relay_id();
        self.send_relayed(mono, Relayed { peer: 0, id, body });
        id
    }

    /// The last reply to a message about claims, with its id.
    pub fn take_claims(&mut self) -> Option<(u64, Claims)> {
        self.heard_claims.take()
    }
}
