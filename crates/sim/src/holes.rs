//! "A *hole* is covered log that nobody in reach holds." The plan decides whether there can be one, and never the product's word.
//!
//! A holder is a hub whose disk took the record and has been spared since, or the archive. It is in reach if nothing has been wrong with it,
//! with its links or with the depot's, for longer than a depot waits and tries again.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use foldhash::HashSet;
use tiertrack_query::{Millis, Time};

use super::clock::{Instant, NEVER};
use super::net::Host;
use super::roster::Node;
use super::truth::Written;
use super::world::World;

/// As in promise 6.
const IN_REACH_AFTER: Millis = 30_000;
/// A hole may be shown for so long after all of it is in reach.
const CLOSED_WITHIN: Millis = 120_000;

#[derive(Default)]
pub struct Reach {
    /// By node, until when it was last down or had trouble on a link.
    hidden_until: BTreeMap<Node, Instant>,
}

impl World {
    /// Call whenever a node or a link has changed.
    pub fn survey_reach(&mut self) {
        for node in self.nodes().into_iter().chain(self.copies.keys().copied().map(Node::Copy)) {
            let is_troubled = self.net.troubles.iter().any(|it| [it.from, it.to].contains(&Some(node)));
            let is_retired = matches!(node, Node::Hub(hub) if !self.oracle.roster.hubs[hub]);
            let is_away = match node {
                Node::Hub(_) => self.net.host(node) != Host::Up,
                _ => self.net.host(node) == Host::Paused,
            };
            let until = self.reach.hidden_until.entry(node).or_insert(Instant::MIN);
            *until = if is_troubled || is_retired || is_away { NEVER } else { self.now.min(*until) };
        }
    }

    /// Whether some covered record in these log times has no holder that has been in reach `since` then. `own` are not needed.
    fn lacks_a_holder(&self, depot: usize, (from, to): (Time, Time), since: Instant, own: HashSet<(u64, u64)>) -> bool {
        let is_in_reach = |&hub: &usize| self.reach.hidden_until.get(&Node::Hub(hub)) <= Some(&since);
        let hubs = Vec::from_iter((0..self.relays.len()).filter(is_in_reach));
        if !hubs.iter().any(|hub| self.sites[depot].hubs.contains(hub)) {
            return true;
        }
        let mut held = own;
        for &hub in hubs.iter().filter(|&&hub| self.relays[hub].disk.faulty_until <= since) {
            for (_, boot, (after, to)) in self.hub_copies.spared(hub).filter(|it| it.0 == depot) {
                held.extend((after + 1..=to).map(|count| (boot, count)));
            }
        }
        // `crate::archive` has checked that the archive has all that this says.
        let source = self.shown.0.sources.iter().find(|it| it.depot.parse() == Ok(Node::Depot(depot)));
        let is_readable = self.store.down_until < since.max(0);
        let archived_to = source.filter(|it| it.unarchived.is_none() && is_readable).and_then(|it| it.archived_to);
        let mut needed = self.oracle.truths[depot].log.iter().filter(|it| (from..=to).contains(&it.0));
        needed.any(|&(logged_at, mark)| Some(logged_at) > archived_to && !held.contains(&(mark.boot, mark.count)))
    }

    fn may_have_a_hole(&self, node: Node, times: (Time, Time), within: Millis) -> Result<bool> {
        let (depot, since) = (node.depot().expect("only a depot has a log"), self.now - within);
        Ok(self.reach.hidden_until.get(&node) > Some(&since)
            || self.lacks_a_holder(depot, times, since, Written::held_by(self.site(node).log())?))
    }

    /// Whether the plan has destroyed every copy of some covered record.
    pub fn has_lasting_hole(&self, depot: usize) -> Result<bool> {
        self.may_have_a_hole(Node::Depot(depot), (0, Time::MAX), 0)
    }

    /// Call when a process says that it cannot know its values at the root's cursor. A hub's own cursor may be ahead of that.
    pub fn note_giving_up(&mut self, node: Node) -> Result<()> {
        let depot = node.depot().expect("only a depot gives up");
        if self.is_judged() && !self.sites[depot].may_break {
            self.sites[depot].may_break = self.may_have_a_hole(node, (0, Time::MAX), IN_REACH_AFTER)?;
        }
        Ok(())
    }

    /// Call with each snapshot.
    pub fn check_holes(&mut self) -> Result<()> {
        for depot in 0..self.control.state.catalog().depots.len() {
            let (cursor, node) = (self.control.state.cursor(depot as u32), Node::Depot(depot));
            let site = &mut self.sites[depot];
            if std::mem::replace(&mut site.judged_to, cursor.time) >= cursor.time {
                continue;
            }
            let nodes = || [node].into_iter().chain(self.copies.get(&depot).map(|_| Node::Copy(depot)));
            let may = |times, within| {
                nodes().try_fold(false, |may, it| anyhow::Ok(may || self.may_have_a_hole(it, times, within)?))
            };
            if let Some(hole) = cursor.hole.filter(|_| self.shown.1.fresh >> depot & 1 == 1) {
                ensure!(may(hole, CLOSED_WITHIN)?, "a hole is shown for log that is in reach: d{depot} {hole:?}");
            }
            if cursor.is_at_break() {
                let is_excused = self.sites[depot].may_break
                    || self.oracle.truths[depot].events.was_let_go
                    || may((0, Time::MAX), IN_REACH_AFTER)?;
                ensure!(is_excused, "stays were ended for log that is in reach: d{depot} {cursor:?}");
                self.sites[depot].may_break = false;
            }
        }
        Ok(())
    }
}
