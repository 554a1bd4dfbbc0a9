//! A log that is ahead of the roots' time counts only on its depot's own [word](Lead).
//!
//! The roots allow a hub a minute without one, and the log then follows. So a depot signs for no more than its clock at its start, or what
//! the roots have vouched for. Otherwise a hub could gain that minute again and again.

use tiertrack_protocol::message::{DepotToHub, Welcome};
use tiertrack_protocol::time::ClockOffset;
use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_protocol::warrant::Lead;
use tiertrack_protocol::{Conn, Now};
use tiertrack_query::Log;

use crate::Depot;

impl<L: Log> Depot<L> {
    /// Call once a screened welcome has set the clock.
    pub(crate) fn sign_any_lead(&mut self, now: Now, conn: Conn, welcome: &Welcome) {
        let vouched = welcome.warrant.iter().map(|it| ClockOffset::new(it.terms.reach, now.mono));
        self.trust.reach = vouched.fold(self.trust.reach, Ord::max);
        let time = self.clock.at(now).max(self.sealed).min(self.trust.reach.at(now.mono));
        if self.root_time_by(now.mono, conn, &welcome.heartbeat).is_none_or(|roots| time > roots + CLOCK_TOLERANCE) {
            self.parents.send(now.mono, conn, DepotToHub::Lead(Lead::new(time, &*self.notary)), &mut self.out);
        }
    }
}
