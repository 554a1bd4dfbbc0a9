//! Passes up the [word](Lead) of a depot whose log is ahead, and takes no cursor that the roots would refuse for want of one.

use std::collections::BTreeMap;

use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::time::ClockOffset;
use tiertrack_protocol::timing::{CLOCK_TOLERANCE, UNSIGNED_LEAD};
use tiertrack_protocol::validate::Fault;
use tiertrack_protocol::warrant::Lead;
use tiertrack_protocol::{Conn, Cursor};

use crate::Hub;

/// By their depots' names.
pub(crate) type UnsentLeads = BTreeMap<String, Lead>;

impl Hub {
    pub(super) fn hear_lead(&mut self, conn: Conn, lead: Lead) -> Result<(), Fault> {
        let horizon = self.horizon();
        let link = self.links.get_mut(&conn).expect("the caller found it");
        if !lead.is_from(link.name(), &*self.notary) || self.revoked.contains(&lead.signature.serial) {
            return Err("it has not signed its lead");
        }
        let member = link.depot().and_then(|depot| self.members.get(&depot));
        let warrant = member.map(|it| &it.warrant).or(link.session.place().map(|it| &it.warrant));
        let known = warrant.and_then(Option::as_ref).map_or(horizon.0, |it| it.terms.reach.max(horizon.0));
        let offset = ClockOffset::new(lead.time, self.clock);
        let is_repeat =
            link.lead.replace(offset).is_some_and(|last| member.is_some() && offset - last <= CLOCK_TOLERANCE);
        // Roots that have no time take the cursor all the same, and must be able to vouch for it if the depot's disk is lost.
        if lead.time > known + CLOCK_TOLERANCE && !is_repeat {
            self.unsent_leads.insert(link.name().to_owned(), lead);
        }
        Ok(())
    }

    pub(super) fn check_lead(&self, conn: Conn, cursor: Cursor) -> Result<(), Fault> {
        let signed = self.links[&conn].lead.map(|lead| lead.at(self.clock));
        let reach = signed.into_iter().fold(self.horizon().0, Ord::max);
        if cursor.time <= reach + UNSIGNED_LEAD.0 {
            Ok(())
        } else {
            Err("its log is further ahead than it has signed for")
        }
    }

    /// Call before reporting. The link is free afterwards only if all have gone.
    pub(crate) fn send_leads(&mut self) {
        while let Some((depot, lead)) = self.uplink.is_free().then(|| self.unsent_leads.pop_first()).flatten() {
            self.uplink.send(&HubToRoot::Lead(depot, lead), &mut self.out);
        }
    }
}
