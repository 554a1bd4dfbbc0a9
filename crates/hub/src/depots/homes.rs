//! Telling depots which hubs to keep links to.

use std::collections::BTreeSet;

use super::Stage;
use crate::Hub;
use crate::cohort::member::Member;
use tiertrack_protocol::Conn;
use tiertrack_protocol::message::{Home, HubToDepot, HubToRoot};
use tiertrack_query::DepotId;

/// No more depots than this arriving in a beat is no storm.
const FEW_ARRIVALS: usize = 3;

impl Hub {
    pub(crate) fn check_links(&mut self, depots: &[DepotId], home: &Option<Home>) {
        for depot in depots {
            self.members.get_mut(depot).zip(home.as_ref()).into_iter().for_each(|(member, home)| member.set_home(home));
        }
        for conn in BTreeSet::from_iter(depots.iter().flat_map(|&depot| self.conns_of(depot))) {
            self.send(conn, &HubToDepot::CheckLinks(home.clone()));
        }
        let is_here = |member: &Member| {
            self.links.named(member.name()).any(|(_, link)| member.is_run_by(link.name(), link.hello.process))
        };
        let is_gone = |depot: &DepotId| self.members.get(depot).is_some_and(|member| !is_here(member));
        let gone: Vec<_> = depots.iter().copied().filter(is_gone).collect();
        if !gone.is_empty() && self.uplink.is_free() {
            self.uplink.send(&HubToRoot::Gone(gone), &mut self.out);
        }
    }

    /// Tells those of these members that have not heard it where their home is.
    pub(crate) fn readdress(&mut self, depots: &[DepotId], home: &Home) {
        for &depot in depots {
            let Some(member) = self.members.get_mut(&depot).filter(|member| member.home() != home) else { continue };
            member.set_home(home);
            for conn in self.conns_of(depot) {
                self.send(conn, &HubToDepot::CheckLinks(Some(home.clone())));
            }
        }
    }

    /// A retired hub names another to each depot that is counting on it.
    pub(crate) fn show_the_way(&mut self, conn: Conn) {
        let Some((any, _)) = self.signposts.first() else { return };
        // One that the root has not named may just have been moved, and would take any hub for its home.
        let any = Some(any).filter(|_| self.has_no_root());
        let link = &self.links[&conn];
        let is_in_need = link.stage() != Stage::New && (link.depot().is_some() || link.application.is_asking());
        let named = || self.signposts.iter().find(|it| it.1.contains(&link.peer.name)).map(|it| &it.0).or(any);
        if let Some(home) = is_in_need.then(named).flatten().filter(|&home| link.sent_to.as_ref() != Some(home)) {
            let home = Some(home.clone());
            self.links.modify(conn, |link| link.sent_to.clone_from(&home));
            self.send(conn, &HubToDepot::CheckLinks(home));
        }
    }

    /// A depot that has been away waits before it dials its standbys, in case the whole fleet is arriving with it. Only its
    /// hub can see that it came alone. Call once a beat.
    pub(crate) fn prompt_standbys(&mut self) {
        let arrived = self.conns(|link| link.application.has_just_arrived() && !link.is_quiet());
        arrived.iter().for_each(|&conn| self.links.modify(conn, |link| link.application.forget_arrival()));
        for &conn in arrived.iter().filter(|_| arrived.len() <= FEW_ARRIVALS) {
            self.send(conn, &HubToDepot::CheckLinks(None));
        }
    }
}
