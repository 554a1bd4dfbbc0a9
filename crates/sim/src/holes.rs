//! "A *hole* is covered log that nobody in reach holds." The plan decides whether there can be one, and never the product's word.
//!
//! A holder is a hub whose disk took the record and has been spared since, or the archive. A hub is in reach of a depot if their link
//! has been clear for longer than a depot waits and tries again, or if both have had such a link to a hub between them. That hub
//! may read only what depots gave to a hub that it watches, and what it has itself passed on to a watcher.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use foldhash::HashSet;
use tiertrack_protocol::Cursor;
use tiertrack_protocol::fetch::Awaited;
use tiertrack_query::{Log, Mark, Millis, Time};
use tiertrack_records::fetch::Ask;

use super::clock::{Instant, NEVER};
use super::excursions::Scene;
use super::net::Host;
use super::roster::Node;
use super::truth::{Events, Written};
use super::world::World;

/// As in promise 6.
const IN_REACH_AFTER: Millis = 30_000;
/// "After 15 s it goes on without." So a holder has had those 30 s by then, if it has had the rest when the depot asks.
const IN_REACH_WHEN_ASKED: Millis = IN_REACH_AFTER - 15_000;
/// A hole may be shown for so long after all of it is in reach.
const CLOSED_WITHIN: Millis = 120_000;

#[derive(Default)]
pub struct Reach {
    /// By node and hub, until when either was last away or their link had trouble.
    hidden_until: BTreeMap<(Node, usize), Instant>,
    /// By depot and range, when it last reported that hole while nobody in reach could have filled it.
    true_hole_at: BTreeMap<(usize, (Time, Time)), Instant>,
}

impl World {
    /// Call whenever a node or a link has changed.
    pub fn survey_reach(&mut self) {
        for node in self.nodes().into_iter().chain(self.copies.keys().copied().map(Node::Copy)) {
            // A depot that has been off begins its wait when it starts.
            let is_away = match node {
                Node::Hub(hub) => self.net.host(node) != Host::Up || !self.oracle.roster.hubs[hub],
                _ => self.net.host(node) == Host::Paused,
            };
            for hub in 0..self.relays.len() {
                let is_working = self.net.host(Node::Hub(hub)) == Host::Up && self.oracle.roster.hubs[hub];
                let is_hidden = is_away || !is_working || self.net.is_troubled(node, Node::Hub(hub));
                let until = self.reach.hidden_until.entry((node, hub)).or_insert(Instant::MIN);
                *until = if is_hidden { NEVER } else { self.now.min(*until) };
            }
        }
    }

    /// The hubs that a node has been able to ask `since` then.
    fn hubs_in_reach(&self, node: Node, since: Instant) -> Vec<usize> {
        let is_known = |hub| node.depot().is_none() || self.site(node).hubs.contains(&hub);
        Vec::from_iter((0..self.relays.len()).filter(|&hub| is_known(hub) && self.is_clear(node, hub, since)))
    }

    fn is_clear(&self, node: Node, hub: usize, since: Instant) -> bool {
        self.reach.hidden_until.get(&(node, hub)) <= Some(&since)
    }

    /// Whether one hub has been able to read what a `holder` has from that origin.
    fn can_read(&self, hub: usize, holder: usize, origin: Option<Node>, since: Instant) -> bool {
        let watches = |hub: usize, other| self.relays[hub].watched.contains(&other);
        let is_open = origin.map_or(watches(hub, holder), |it| it == Node::Hub(hub) && watches(holder, hub));
        hub == holder || is_open && self.is_clear(Node::Hub(hub), holder, since)
    }

    /// By boot and count, the records of a depot that `node` has, or that are on a hub's disk which has been in its reach for so long.
    pub fn held_in_reach(&self, (node, depot): (Node, usize), within: Millis) -> Result<HashSet<(u64, u64)>> {
        let since = self.now - within;
        let hubs = self.hubs_in_reach(node, since);
        let mut held = node.depot().map(|_| Written::held_by(self.site(node).log())).transpose()?.unwrap_or_default();
        for holder in (0..self.relays.len()).filter(|&hub| self.relays[hub].disk.faulty_until <= since) {
            let is_open = |origin| hubs.iter().any(|&hub| self.can_read(hub, holder, origin, since));
            for (_, boot, (after, to)) in self.hub_copies.spared_from(holder, is_open).filter(|it| it.0 == depot) {
                held.extend((after + 1..=to).map(|count| (boot, count)));
            }
        }
        Ok(held)
    }

    /// Whether any of these records of a depot has no holder that has been in reach of `node` for so long. It needs none for its own.
    fn lacks_a_holder(
        &self,
        (node, depot): (Node, usize),
        mut records: impl Iterator<Item = (Time, Mark)>,
        within: Millis,
    ) -> Result<bool> {
        let since = self.now - within;
        if self.hubs_in_reach(node, since).is_empty() {
            return Ok(true);
        }
        let held = self.held_in_reach((node, depot), within)?;
        // `crate::archive` has checked that the archive has all that this says.
        let source = self.shown.0.sources.iter().find(|it| it.depot.parse() == Ok(Node::Depot(depot)));
        let is_readable = self.store.down_until < since.max(0);
        let archived_to = source.filter(|it| it.unarchived.is_none() && is_readable).and_then(|it| it.archived_to);
        Ok(records.any(|(logged_at, mark)| Some(logged_at) > archived_to && !held.contains(&(mark.boot, mark.count))))
    }

    fn may_have_a_hole(&self, node: Node, (from, to): (Time, Time), within: Millis) -> Result<bool> {
        let depot = node.depot().expect("only a depot has a log");
        let covered = self.oracle.truths[depot].log.iter().copied().filter(|it| (from..=to).contains(&it.0));
        self.lacks_a_holder((node, depot), covered, within)
    }

    /// Whether the roots may find no hub that can work out a depot's values from a copy of its log.
    pub fn may_lack_a_copy(&self, depot: usize) -> bool {
        let covered = || self.oracle.truths[depot].log.iter().copied();
        let lacks = |root| self.lacks_a_holder((Node::Root(root), depot), covered(), IN_REACH_AFTER);
        self.control.leader.is_none_or(|root| lacks(root).expect("a root has no log to read"))
    }

    /// If the plan has destroyed every copy of some covered record: the depot's newest reading at the end of its last hole.
    pub fn newest_in_lasting_hole(&self, depot: usize) -> Result<Option<Time>> {
        let truth = &self.oracle.truths[depot];
        let end = self.sites[depot].log().gaps().last().map(|gap| gap.to);
        let before = truth.facts.iter().take_while(|it| Some(it.logged.logged_at) <= end);
        let newest = before.map(|it| it.logged.reading.time).max();
        Ok(if self.may_have_a_hole(Node::Depot(depot), (0, Time::MAX), 0)? { newest.or(Some(-1)) } else { None })
    }

    /// Call when a process logs that these log times are lost. Restored roots may have asked for what is in a hole.
    pub fn note_loss(&mut self, node: Node, (from, to): (Time, Time)) -> Result<()> {
        let depot = node.depot().expect("only a depot has a log");
        let events = &self.oracle.truths[depot].events;
        let records = events.written.all().map(|(mark, line)| (line.logged_at, mark)).filter(|it| it.0 <= to);
        if events.roots_were_restored && self.lacks_a_holder((node, depot), records, IN_REACH_AFTER)? {
            self.oracle.truths[depot].events.out_of_reach.push((from, to));
        }
        Ok(())
    }

    /// Call when a process asks for log. It may get none, or have no room for it.
    pub fn note_fetch(&mut self, node: Node, ask: Ask) -> Result<()> {
        let depot = node.depot().expect("only a depot fetches");
        let to = self.site(node).log().gaps().last().map(|gap| gap.to);
        let sought_to = &mut self.oracle.truths[depot].events.sought_to;
        *sought_to = to.max(*sought_to);
        // "An error from a disk or a store costs time, and never data." It waits for the archive, if only that could have its log.
        let written = || self.oracle.truths[depot].events.written.all().map(|(mark, line)| (line.logged_at, mark));
        // A depot that reports asks where other logs end too, and never waits for that.
        let may_wait = self.now < self.store.down_until && !matches!(ask, Ask::Ends { .. });
        if may_wait && self.is_judged() && self.lacks_a_holder((node, depot), written(), 0)? {
            self.progress.interrupt(self.now, |other| other == depot);
        }
        let Events { unreadable_to, unread_to, filled_at, .. } = self.oracle.truths[depot].events;
        let Some(to) = to.filter(|&to| self.is_judged() && (Some(to) > unreadable_to || filled_at.is_some())) else {
            return Ok(());
        };
        let lacks = |within| anyhow::Ok(self.site(node).log().full || self.may_have_a_hole(node, (0, to), within)?);
        if lacks(IN_REACH_WHEN_ASKED)? {
            let is_unreadable = lacks(0)?;
            let events = &mut self.oracle.truths[depot].events;
            events.unreadable_to = unreadable_to.max(is_unreadable.then_some(to));
            (events.unread_to, events.filled_at) = (unread_to.max(Some(to)), None);
        }
        Ok(())
    }

    /// Call at rest. A gap is no excuse for a depot's excursions once it is in reach again, and its source shows none that never was one.
    pub fn check_gaps_are_read(&self) -> Result<()> {
        let mut regained = 0;
        for depot in self.oracle.roster.working_depots().filter(|_| self.is_judged()) {
            let (truth, unread) = (&self.oracle.truths[depot], self.control.state.cursor(depot as u32).unread);
            let is_back = |to| self.may_have_a_hole(Node::Depot(depot), (0, to), 0).map(|may| !may);
            regained |= u64::from(truth.events.unread_to.map_or(Ok(false), is_back)?) << depot;
            let is_overdue = unread.owed.map_or(Ok(false), |it| is_back(it.lacks))?;
            ensure!(!is_overdue, "a recheck is owed for good: d{depot}, {unread:?}");
            let had_cause = truth.events.unread_to.is_some() || !truth.breaks.is_empty();
            ensure!(had_cause || unread.given_up.is_none(), "runs are given up for no reason: d{depot}, {unread:?}");
        }
        if regained == 0 {
            return Ok(());
        }
        let scene = Scene { regained, ..self.oracle.scene(self.now, &self.control.state, true) };
        self.oracle.excursions.clone().check(&self.control.state, &scene).context("though its log is in reach again")
    }

    /// "A node that lacks a fact which another node may hold waits for that node." That excuses a depot only while the plan does hide one of
    /// the hubs that it names, or that hub's disk or the archive, and only if the roots were restored or some of its log is out of reach.
    pub fn note_awaiting(&mut self, node: Node, awaited: &Awaited) -> Result<()> {
        let depot = node.depot().expect("only a depot waits");
        let is_hidden = |hub: usize| !self.is_clear(node, hub, self.now) || self.now < self.store.down_until;
        let is_named = |hub: &usize| awaited.hubs.contains(&Node::Hub(*hub).to_string());
        let has_cause = (0..self.relays.len()).filter(is_named).any(|hub| {
            self.oracle.roster.hubs[hub] && (is_hidden(hub) || self.now < self.relays[hub].disk.faulty_until)
        });
        let events = &self.oracle.truths[depot].events;
        let written = events.written.all().map(|(mark, line)| (line.logged_at, mark));
        if has_cause
            && self.is_judged()
            && (events.roots_were_restored || self.lacks_a_holder((node, depot), written, 0)?)
        {
            self.progress.interrupt(self.now, |other| other == depot);
        }
        Ok(())
    }

    /// Call when a process says that it cannot know its values at the root's cursor. A hub's own cursor may be ahead of that.
    pub fn note_giving_up(&mut self, node: Node) -> Result<()> {
        let depot = node.depot().expect("only a depot gives up");
        if self.is_judged() && !self.sites[depot].may_break {
            self.sites[depot].may_break = self.may_have_a_hole(node, (0, Time::MAX), IN_REACH_AFTER)?;
        }
        Ok(())
    }

    /// Call when a process reports.
    pub fn note_hole(&mut self, node: Node, cursor: Cursor) -> Result<()> {
        if let Some(hole) = cursor.hole.filter(|_| self.is_judged())
            && self.may_have_a_hole(node, hole, 0)?
        {
            self.reach.true_hole_at.extend(node.depot().map(|depot| ((depot, hole), self.now)));
        }
        if let Node::Depot(depot) = node {
            let (events, gaps) = (&mut self.oracle.truths[depot].events, self.sites[depot].log().gaps());
            if !events.was_cloned && gaps.iter().all(|gap| Some(gap.after) >= events.unread_to) {
                events.filled_at.get_or_insert(cursor.time);
            }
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
                let was_true = self.reach.true_hole_at.iter().any(|(&(of, (from, to)), at)| {
                    of == depot && from <= hole.0 && hole.1 <= to && self.now - at < CLOSED_WITHIN
                });
                ensure!(
                    was_true || may(hole, CLOSED_WITHIN)?,
                    "a hole is shown for log that is in reach: d{depot} {hole:?}"
                );
            }
            if cursor.is_at_break() {
                let is_excused = self.sites[depot].may_break || may((0, Time::MAX), IN_REACH_AFTER)?;
                ensure!(is_excused, "stays were ended for log that is in reach: d{depot} {cursor:?}");
                self.sites[depot].may_break = false;
            }
        }
        Ok(())
    }
}
