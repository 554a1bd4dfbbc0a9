//! What a hub can tell the root about the processes that it hears, which the root cannot learn from reports.
//!
//! A depot that is fetching its log or sending a backlog, or whose disk is full, does not confirm in. Its hub still hears it, and says
//! so, or the root would move it, or give its place to a copy. That word goes ahead of any report, so a report without it is proof of silence.
//!
//! And a hub that hears two processes under one name says that. It keeps the word until it has credit, so a copy raises the
//! alarm even if it has been switched off by then.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_query::DepotId;

use super::{DepotLink, Stage};
use crate::Hub;
use tiertrack_protocol::Conn;
use tiertrack_protocol::message::{HubToDepot, HubToRoot, ProcessId};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{ANSWER, HUB_DOUBTED, OWNER_HOLD};

/// The most pairs that wait to be told. Any more are told once there is room, if they are still running.
const MOST_PAIRS: usize = 256;

#[derive(Default)]
pub(crate) struct Rivals {
    /// The depots that the root has been told are heard, on the active link.
    vouched: Vec<DepotId>,
    /// Processes that have been heard running at once, by their depot's name.
    untold: BTreeMap<String, [ProcessId; 2]>,
    told_at: BTreeMap<String, Mono>,
    looked_at: Mono,
}

impl Rivals {
    pub fn relinked(&mut self) {
        self.vouched.clear();
        self.told_at.clear();
    }
}

impl Hub {
    /// Looks for a process that asks for a hub while another with its name is running.
    pub(crate) fn look_for_copies(&mut self) {
        if self.clock - self.rivals.looked_at < ANSWER {
            return;
        }
        self.rivals.looked_at = self.clock;
        self.rivals.told_at.retain(|_, at| self.clock - *at < OWNER_HOLD / 2);
        let asking = self.links.iter().filter(|(_, link)| link.stage() == Stage::Idle && link.application.is_asking());
        let mut by_name: BTreeMap<&str, Vec<(Conn, &DepotLink)>> = BTreeMap::new();
        for (&conn, link) in asking.filter(|(_, link)| !self.rivals.told_at.contains_key(link.name())) {
            by_name.entry(link.name()).or_default().push((conn, link));
        }
        let mut unproven = BTreeSet::new();
        for (&conn, link) in self.links.iter().filter(|(_, link)| link.stage() != Stage::New) {
            let rivals = by_name.get(link.name()).into_iter().flatten();
            for &(other, rival) in rivals.filter(|(_, rival)| rival.hello.process != link.hello.process) {
                // A dead process's last words can come very late, but it cannot answer what was asked after both had started.
                let since = link.liveness.hello_at().max(rival.liveness.hello_at()).max(self.clock - OWNER_HOLD / 2);
                let in_doubt =
                    [(conn, link), (other, rival)].into_iter().filter(|it| !it.1.liveness.has_echoed_since(since));
                if in_doubt.clone().count() == 0 && self.rivals.untold.len() < MOST_PAIRS {
                    self.rivals.untold.insert(link.name().to_owned(), [link.hello.process, rival.hello.process]);
                }
                unproven.extend(in_doubt.map(|it| it.0));
            }
        }
        for conn in unproven {
            if self.links.get_mut(&conn).is_some_and(|link| link.liveness.challenge(self.clock)) {
                self.send(conn, &HubToDepot::Challenge(self.clock));
            }
        }
    }

    /// Call before each report, while the link is free.
    pub(crate) fn tell_of_rivals(&mut self) {
        // A depot that may not report says that it is alive this often, and has that long to be heard.
        let patience = self.tuning.heartbeat() + self.tuning.beat / 2 + HUB_DOUBTED;
        let is_unconfirmed = |link: &DepotLink| {
            let depot = link.depot().filter(|_| self.clock - link.liveness.bytes_at() < patience)?;
            let confirmed = self.members.get(&depot).filter(|member| member.is_adopted())?.confirmed();
            let is_vouched = self.rivals.vouched.binary_search(&depot).is_ok();
            let is_old = |at: Mono| match is_vouched {
                true => self.clock - at >= self.tuning.depot_overdue(),
                false => self.clock - at >= OWNER_HOLD / 2 && link.liveness.bytes_at() - at >= self.tuning.beat,
            };
            is_old(confirmed.unwrap_or(link.session.prompted_at())).then_some(depot)
        };
        let is_fetching = |link: &DepotLink| {
            let is_at_work = link.liveness.alive_at() > link.session.prompted_at()
                && self.clock - link.liveness.alive_at() < ANSWER + HUB_DOUBTED;
            link.session.welcomed_as().filter(|_| link.stage() == Stage::Welcomed && is_at_work)
        };
        let mut vouched = Vec::from_iter(self.links.values().filter_map(|it| is_fetching(it).or(is_unconfirmed(it))));
        vouched.sort_unstable();
        vouched.dedup();
        if vouched != self.rivals.vouched {
            self.uplink.send(&HubToRoot::Hears(vouched.clone()), &mut self.out);
            self.rivals.vouched = vouched;
        }
        if !self.rivals.untold.is_empty() && self.uplink.is_free() {
            let pairs = Vec::from_iter(std::mem::take(&mut self.rivals.untold));
            self.rivals.told_at.extend(pairs.iter().map(|(name, _)| (name.clone(), self.clock)));
            self.uplink.send(&HubToRoot::BothRunning(pairs), &mut self.out);
        }
    }
}
