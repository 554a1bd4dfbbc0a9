//! A hub's part in an [amendment](tiertrack_protocol::amendment).
//!
//! The member has its new config at once, so the hub's own reports never wait for a depot. A report that crosses with the amendment is
//! rewritten as it would be under that config, just as the root does with a hub's. Its cursor still says which queries it covers.

use std::collections::VecDeque;
use std::sync::Arc;

use tiertrack_protocol::amendment::{Amend, ConfigAmendment};
use tiertrack_protocol::message::{DepotReport, HubToDepot};
use tiertrack_protocol::validate::Fault;
use tiertrack_protocol::warrant::Warrant;
use tiertrack_protocol::{Conn, DepotConfig, Renumbering};
use tiertrack_query::{DepotId, Version};

use crate::Hub;

/// A depot that has yet to answer so many is welcomed instead.
const MOST_UNANSWERED: usize = 16;

/// The amendments of one session that its depot has yet to answer, oldest first.
#[derive(Default)]
pub(super) struct Unanswered(VecDeque<Superseded>);

/// What is needed of the layout that an amendment replaced.
struct Superseded {
    version: Version,
    fleet: Version,
    renumbering: Option<Renumbering>,
}

impl Unanswered {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Hub {
    /// The link of a member whose session could take an amendment now. A backlog is in the numbers of one layout.
    pub(crate) fn amendable_link(&self, depot: DepotId) -> Option<Conn> {
        let member = self.members.get(&depot)?;
        let is_able = member.is_adopted() && !member.is_staging() && !self.arriving.contains_key(&depot);
        self.reporting_link(depot)
            .filter(|conn| is_able && self.links[conn].session.unanswered.0.len() < MOST_UNANSWERED)
    }

    /// Gives the member on that link the `config` which comes of an amendment.
    pub(crate) fn amend(
        &mut self,
        conn: Conn,
        (amendment, config): (ConfigAmendment, Arc<DepotConfig>),
        warrant: Option<Arc<Warrant>>,
    ) {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let member = link.depot().and_then(|depot| self.members.get_mut(&depot)).expect("the caller found it");
        let old = member.config().clone();
        let renumbering = member.amend(config.clone(), self.tuning);
        member.warrant.clone_from(&warrant);
        let (version, fleet, loan) = (old.layout.version, old.layout.fleet, member.loan.number);
        link.session.unanswered.0.push_back(Superseded { version, fleet, renumbering });
        link.config = Some(config.clone());
        link.depot().filter(|_| link.is_quiet()).into_iter().for_each(|depot| self.chores.sleepers.add(depot));
        self.copy.note_layout(link.name(), &config.layout);
        let amendment = ConfigAmendment { revoked: amendment.revoked.filter(|new| *new != old.revoked), ..amendment };
        self.chores.counts.amendments += 1;
        self.send_bulky(conn, HubToDepot::Amend(Amend { amendment, loan, warrant }.into()));
    }

    pub(super) fn hear_amended(&mut self, conn: Conn) -> Result<(), Fault> {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        link.session.unanswered.0.pop_front().ok_or("it has taken an amendment that it was not sent")?;
        // The archive must know of a new fleet before it stores anything that was logged under that.
        if link.legend.is_some() {
            self.open_archive(conn);
        }
        Ok(())
    }

    /// Checks a report against the layout that it was written under, and rewrites it for the member's own.
    pub(super) fn bring_up_to_date(&mut self, conn: Conn, report: &mut DepotReport) -> Result<(), Fault> {
        let link = &self.links[&conn];
        let member = link.depot().and_then(|depot| self.members.get(&depot)).ok_or("it is not a member")?;
        let (unanswered, layout, last) =
            (&link.session.unanswered.0, &member.config().layout, member.latest().cursor());
        let (version, fleet) = unanswered.front().map_or((layout.version, layout.fleet), |it| (it.version, it.fleet));
        if report.cursor.version != last.version.max(version) {
            return Err("its cursor is not of its layout's version");
        }
        if report.cursor.fleet > last.fleet.max(fleet) {
            return Err("its fleet is newer than its layout");
        }
        for renumbering in unanswered.iter().flat_map(|it| &it.renumbering) {
            self.chores.counts.rewritten += 1;
            report.changes = renumbering.apply(&report.changes);
            for spans in [&mut report.entries, &mut report.paid] {
                *spans = renumbering.apply(&Vec::from_iter(std::mem::take(spans))).into_iter().collect();
            }
        }
        Ok(())
    }
}
