//! Which depots move, and where to. Only the root decides that, from the one thing that is promised: the age of coverage.
//!
//! Each hub says which depots have idle links to it. A depot is **placed** at one of them, which then welcomes it:
//!
//! - at once, if its hub is down;
//! - when it asks, if it has no hub or is overdue;
//! - when it answers a **call**. One that is overdue at a hub that is up is called through its idle links, and so is one
//!   whose home is well again. The call proves the link first, so a depot that is simply offline costs almost nothing.
//!
//! A paused hub, a slow one, one that is cut off one way and one that cannot reach the roots are thus all one case. One that is only
//! busy is another: see [`strain`].
//! Nothing here can make an answer wrong: a placement only starts the move that [`super::handover`] carries out.

mod congestion;
mod going_home;
mod outdated;
mod reasons;
mod standby_configs;
mod strain;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, HubId, Time};

use self::going_home::GoingHome;
pub(crate) use self::strain::Strain;
use self::strain::Word;
use super::State;
use super::depots::List;
use super::handover::Decision;
use super::hubs::Health;
use super::liveness::Liveness;
use super::ownership::Ownership;
use tiertrack_protocol::message::{CohortId, Home, Place, Presence, Request, RootToHub, Standby, Verdict, tag};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{
    ANSWER, GIVE_UP, HOME_FIRST, HOME_FIRST_WHEN_STALE, LEADERLESS, MINUTE, STALE_AFTER, STEADY,
};

/// A hub is given so many depots whose configs it lacks before their next choice is given as many.
const MOVES_IN_A_ROUND: usize = 128;
/// A depot's first place waits while so many moves are under way. A new fleet's configs take many seconds in all, and a depot that gave
/// up meanwhile would need its own again. No other move waits.
const MOST_NEWCOMERS: usize = 3000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct StandbyLink {
    standby: Standby,
    /// When its request was made, or it last changed.
    since: Mono,
    /// The depot has been placed here, and the hub has said nothing of it since.
    is_tried: bool,
}

impl StandbyLink {
    /// A request that crossed with a place is one that its hub takes as answered, and so never withdraws.
    fn is_idle(&self, now: Mono) -> bool {
        self.standby.request.is_none() || now - self.since >= STEADY
    }

    fn is_asked_by_holder(&self, ownership: &Ownership) -> bool {
        self.standby.request.is_some_and(|request| ownership.is_held_by(request.applicant.process))
    }

    /// Whether the depot was stale when it came here, and may well be about to reach its own hub.
    fn is_too_new(&self, now: Mono, liveness: &Liveness) -> bool {
        now - self.since < HOME_FIRST_WHEN_STALE && liveness.is_older(self.since, STALE_AFTER)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Move {
    to: HubId,
    at: Mono,
    /// What the hub will spend on acknowledging the depot's config.
    reserved: u64,
    /// The time of the cursor in its place.
    #[serde(default)]
    from_time: Time,
    /// The depot made a request there.
    #[serde(default)]
    was_asked_for: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Placement {
    links: BTreeMap<(DepotId, HubId), StandbyLink>,
    /// The keys of `links` by hub, and the depots that have made a request on any.
    by_hub: BTreeSet<(HubId, DepotId)>,
    asking: BTreeSet<DepotId>,
    /// Placed, and not yet adopted.
    moves: BTreeMap<DepotId, Move>,
    /// When each depot was last called, for as long as that matters.
    called: BTreeMap<DepotId, Mono>,
    #[serde(default)]
    pub going_home: GoingHome,
    /// When a move last had to wait for budget.
    short_at: Option<Mono>,
    /// The hubs whose addresses have ever been changed, or that became a depot's home while it was moving there.
    readdressed: BTreeSet<HubId>,
    /// The depots that may be counting on a hub that is down, or soon could be. `None` until they have all been looked at once.
    in_doubt: Option<BTreeSet<DepotId>>,
    /// See [`congestion`].
    crowded_at: Option<Mono>,
    #[serde(skip)]
    are_hubs_starved: bool,
}

impl Placement {
    pub fn reserved(&self) -> u64 {
        self.moves.values().map(|it| it.reserved).sum()
    }

    /// Whether the two indexes say what `links` does.
    pub fn is_consistent(&self) -> bool {
        let asking = self.links.iter().filter(|(_, link)| link.standby.request.is_some()).map(|(&(depot, _), _)| depot);
        self.by_hub.len() == self.links.len()
            && self.links.keys().all(|&(depot, hub)| self.by_hub.contains(&(hub, depot)))
            && self.asking == asking.collect()
    }

    pub fn doubt(&mut self, depots: impl IntoIterator<Item = DepotId>) {
        if let Some(in_doubt) = &mut self.in_doubt {
            in_doubt.extend(depots);
        }
    }

    fn was_called_within(&self, depot: DepotId, now: Mono, time: Duration) -> bool {
        self.called.get(&depot).is_some_and(|&at| now - at < time)
    }

    pub fn forget_hub(&mut self, hub: HubId) {
        let depots: Vec<_> = self.by_hub.range((hub, 0)..=(hub, DepotId::MAX)).map(|it| it.1).collect();
        depots.iter().for_each(|&depot| self.set(depot, hub, None));
        self.moves.retain(|_, it| it.to != hub);
    }

    /// A depot has become a hub's member, so calls that it answered elsewhere no longer stand.
    pub fn adopted(&mut self, depot: DepotId, hub: HubId) {
        self.set(depot, hub, None);
        self.moves.remove(&depot);
        self.called.remove(&depot);
        let links = self.links.range_mut((depot, 0)..=(depot, HubId::MAX));
        links.filter_map(|(_, link)| link.standby.request.as_mut()).for_each(|request| request.is_invited = false);
    }

    /// Any word of a depot from the hub that it is moving to means that the move has failed. So does a request elsewhere
    /// that is too late to have crossed with the welcome.
    fn set(&mut self, depot: DepotId, hub: HubId, link: Option<StandbyLink>) {
        // A call cannot have gone through a link that was not known yet.
        if link.is_some() && !self.links.contains_key(&(depot, hub)) {
            self.called.entry(depot).and_modify(|at| *at = *at - GIVE_UP);
        }
        match link {
            Some(link) => (self.links.insert((depot, hub), link), self.by_hub.insert((hub, depot))),
            None => (self.links.remove(&(depot, hub)), self.by_hub.remove(&(hub, depot))),
        };
        let asked_at = link.filter(|link| link.standby.request.is_some()).map(|link| link.since);
        if self.moves.get(&depot).is_some_and(|it| it.to == hub || asked_at >= Some(it.at + ANSWER)) {
            self.moves.remove(&depot);
        }
        let is_asking = self.of(depot).any(|(_, link)| link.standby.request.is_some());
        match is_asking {
            true => self.asking.insert(depot),
            false => self.asking.remove(&depot),
        };
    }

    /// Whether the process that holds this depot is asking at any hub.
    pub fn is_asking(&self, depot: DepotId, ownership: &Ownership) -> bool {
        self.of(depot).any(|(_, link)| link.is_asked_by_holder(ownership))
    }

    pub fn has_request(&self, depot: DepotId) -> bool {
        self.asking.contains(&depot)
    }

    /// Whether a move has had to wait for budget at any time `since`.
    pub fn was_short(&self, since: Mono) -> bool {
        self.short_at >= Some(since)
    }

    /// Those that it has idle links to.
    pub fn hubs_of(&self, depot: DepotId) -> impl Iterator<Item = HubId> {
        self.of(depot).map(|link| link.0)
    }

    fn of(&self, depot: DepotId) -> impl Iterator<Item = (HubId, &StandbyLink)> {
        self.links.range((depot, 0)..=(depot, HubId::MAX)).map(|(key, link)| (key.1, link))
    }
}

impl State {
    /// Whether a depot's request for a place stands at a hub that is up.
    pub(super) fn asks_at_a_live_hub(&self, depot: DepotId) -> bool {
        self.placement.of(depot).any(|(hub, link)| link.standby.request.is_some() && self.hubs[hub as usize].is_up())
    }

    pub(super) fn hear_presence(&mut self, hub: HubId, changes: Vec<Presence>) {
        let (mut unknown, mut changed) = (Vec::new(), Vec::new());
        let (mut changes, asked_at) = (changes.into_iter().peekable(), self.witnessed_at(hub));
        while let Some(Presence { name, mut link }) = changes.next() {
            let known = self.index.depots.get(&name).copied();
            known.filter(|_| link.is_some()).into_iter().for_each(|depot| self.resume_arrears(depot));
            match known {
                Some(depot) if link.is_none() || self.may_report(depot) => {
                    let asker = |link: Option<Standby>| Some(link?.request?.applicant.process);
                    let ownership = &mut self.depots[depot as usize].ownership;
                    if let Some(first) = asker(link) {
                        ownership.asks(first, asked_at);
                        let twin = changes.next_if(|it| it.name == name && asker(it.link).is_some());
                        let twin = twin.and_then(|it| it.link);
                        if let Some(second) = asker(twin) {
                            ownership.asks(second, asked_at);
                            ownership.both_run([first, second], self.ticks);
                            link = if ownership.is_held_by(first) { link } else { twin };
                        }
                    }
                    // A hub names two processes again and again, which must not make the request young again.
                    let known = self.placement.links.get(&(depot, hub));
                    let repeated = known.filter(|it| Some(it.standby) == link && !it.is_idle(self.now));
                    let since = repeated.map_or(self.now, |it| it.since);
                    // Its adoption was refused. Reports that its own hub had on their way may since have made it look served there.
                    let was_welcomed = known.is_some_and(|it| it.is_tried);
                    let is_invited = link.and_then(|it| it.request).is_some_and(|it| it.is_invited);
                    if was_welcomed && is_invited && !self.is_as_release_0_5 {
                        self.depots[depot as usize].liveness.has_left();
                    }
                    let link = link.map(|standby| StandbyLink { standby, since, is_tried: false });
                    self.placement.set(depot, hub, link);
                    changed.push(depot);
                }
                // It may be added, brought back or revived by a change that is yet to come.
                _ if self.counts_nothing() || known.is_some_and(|depot| self.would_miss_revival(depot)) => {
                    self.restore.put_off.insert(hub);
                    unknown.extend(link.map(|_| (name, None)));
                }
                known => {
                    let retired = known.map(|depot| Place {
                        depot,
                        retired: true,
                        warrant: self.warrant(depot, None),
                        cursor: self.cursor(depot),
                        ..Place::default()
                    });
                    unknown.extend(link.map(|_| (name, retired)));
                }
            }
        }
        if !unknown.is_empty() {
            let retired = Vec::from_iter(unknown.iter().filter_map(|(_, place)| Some(place.as_ref()?.depot)));
            self.tell(hub, self.with_configs(RootToHub::Places(unknown), BTreeSet::new()));
            retired.into_iter().for_each(|depot| self.ask_to_drain(hub, depot));
        }
        self.placement.doubt(Vec::from_iter(changed.iter().copied().filter(|&id| self.is_displaced(id))));
        // When not all can move, the next tick chooses among them.
        if !self.is_behind && self.placement.short_at != Some(self.now) {
            self.place(changed);
        }
    }

    /// A hub is down or has restarted, so depots that were counting on it must find that out and dial another.
    pub(super) fn lose_standby_links(&mut self, hub: HubId) {
        // Those that were on their way there have left their own hubs, which would not miss them for two beats.
        let mut calls: BTreeMap<HubId, Vec<String>> = BTreeMap::new();
        for (depot, _) in Vec::from_iter(self.placement.moves.extract_if(.., |_, it| it.to == hub)) {
            let own = self.hub_of(depot).filter(|&own| self.hubs[own as usize].is_up());
            own.into_iter()
                .for_each(|own| calls.entry(own).or_default().push(self.catalog.depots[depot as usize].name.clone()));
        }
        calls.into_iter().for_each(|(own, names)| self.tell(own, RootToHub::Call(names)));
        let mut by_hub: BTreeMap<HubId, Vec<DepotId>> = BTreeMap::new();
        for &(_, depot) in self.placement.by_hub.range((hub, 0)..=(hub, DepotId::MAX)) {
            self.hub_of(depot).into_iter().for_each(|hub| by_hub.entry(hub).or_default().push(depot));
        }
        for (other, depots) in by_hub {
            if other != hub && self.hubs[other as usize].is_up() {
                self.tell(other, RootToHub::CheckLinks(depots, None));
            }
        }
    }

    /// A depot that has its home's address only from the fleet must have the new one before that hub moves there.
    /// And a hub that becomes the home of a depot that is there already must hear that, to keep its log.
    pub(super) fn tell_of_new_homes(&mut self, diff: &tiertrack_query::FleetDiff) {
        let (readdressed, rehomed) =
            (&diff.hubs_readdressed, BTreeSet::from_iter(diff.depots_rehomed.iter().map(|it| &it.0)));
        let hubs = readdressed.iter().filter_map(|name| self.index.hubs.get(name));
        self.placement.readdressed.extend(hubs);
        let mut by_hub_and_home: BTreeMap<(HubId, HubId), Vec<DepotId>> = BTreeMap::new();
        for (depot, entry) in (0..self.depots.len() as DepotId).zip(&self.catalog.depots) {
            // A place that is on its way names the old home.
            let is_arriving = self.depots[depot as usize].ownership.may_be_adopted_by(entry.home);
            self.placement.readdressed.extend((is_arriving && rehomed.contains(&entry.name)).then_some(entry.home));
            if let Some(hub) = self.hub_of(depot)
                && (readdressed.contains(&self.catalog.hubs[entry.home as usize].name)
                    || (hub == entry.home && rehomed.contains(&entry.name)))
            {
                by_hub_and_home.entry((hub, entry.home)).or_default().push(depot);
            }
        }
        for ((hub, _), depots) in by_hub_and_home {
            let home = self.home(depots[0]);
            self.tell(hub, RootToHub::CheckLinks(depots, Some(home)));
        }
    }

    /// Call after a sync. A new address is lost with the link that carries it, and misses a depot that is being adopted.
    pub(super) fn repeat_new_addresses(&mut self, hub: HubId, cohort: CohortId) {
        if self.placement.readdressed.is_empty() {
            return;
        }
        let mut by_home: BTreeMap<HubId, Vec<DepotId>> = BTreeMap::new();
        for &depot in &self.cohorts[&cohort].members {
            let home = self.catalog.depots[depot as usize].home;
            if self.placement.readdressed.contains(&home) {
                by_home.entry(home).or_default().push(depot);
            }
        }
        for depots in by_home.into_values() {
            let home = self.home(depots[0]);
            self.tell(hub, RootToHub::Readdressed(depots, home));
        }
    }

    /// All that a retired hub is told. A depot may know no other hub, and may have been away when this one was retired.
    pub(crate) fn signposts(&self, retired: HubId) -> Option<RootToHub> {
        let way_to = |hub: HubId| {
            let entry = Some(&self.catalog.hubs[hub as usize]).filter(|entry| !entry.retired)?;
            let address = entry.address.clone().or_else(|| self.hub_facts(hub)?.address.clone())?;
            Some(Home { name: entry.name.clone(), address: Some(address) })
        };
        let is_down = |hub: &HubId| self.hubs[*hub as usize].is_down();
        let hubs = (0..self.hubs.len() as HubId).filter(|&hub| way_to(hub).is_some());
        let any = hubs.min_by_key(|&hub| !self.hubs[hub as usize].is_up());
        let any = any.filter(|_| self.catalog.hubs[retired as usize].retired)?;
        let mut by_home = BTreeMap::from([((false, any), Vec::new())]);
        for (_, entry) in self.depots.iter().zip(&self.catalog.depots).filter(|it| it.0.via == Some(retired)) {
            let home = Some(entry.home).filter(|&home| !is_down(&home) && way_to(home).is_some()).unwrap_or(any);
            by_home.entry((home != any, home)).or_default().push(entry.name.clone());
        }
        let signposts = by_home.into_iter().filter_map(|((_, hub), depots)| Some((way_to(hub)?, depots)));
        Some(RootToHub::Signposts(signposts.collect()))
    }

    /// A cohort is being let go. Members that were waiting for that would ask again only every few seconds.
    pub(super) fn end_waits(&mut self, cohort: CohortId) {
        let mut calls: BTreeMap<HubId, Vec<String>> = BTreeMap::new();
        for &depot in &self.cohorts[&cohort].members {
            if let Some(last) = self.placement.of(depot).filter(|it| it.1.is_tried).max_by_key(|it| it.1.since) {
                calls.entry(last.0).or_default().push(self.catalog.depots[depot as usize].name.clone());
            }
        }
        calls.into_iter().for_each(|(hub, names)| self.tell(hub, RootToHub::Call(names)));
    }

    /// Call when a hub's word for a beat has arrived in good time, with the depots that it `reported`.
    pub(super) fn judge_members(&mut self, hub: HubId, word: Word, reported: &[DepotId]) {
        let now = self.now;
        self.placement.moves.retain(|_, it| it.to != hub || now - it.at < LEADERLESS);
        let members = self.members_to_judge(hub, reported);
        // Depots that go from one hub to another are adopted together or not at all. A report that is on its way fails one that
        // has just been called, and that must not fail those whose own first try may be failing now.
        let moving = members.iter().filter_map(|id| self.placement.moves.get(id));
        let awaited = BTreeSet::from_iter(moving.map(|it| it.to));
        let (mut calls, mut guests) = (BTreeMap::<HubId, Vec<String>>::new(), Vec::new());
        for id in members {
            let (is_overdue, home) = (self.judge_member(id, word), self.catalog.depots[id as usize].home);
            if !(is_overdue || home != hub) || self.placement.moves.contains_key(&id) || self.is_at_work(id) {
                continue;
            }
            let liveness = &self.depots[id as usize].liveness;
            if !is_overdue {
                // Nothing is reported during a move, so one that can wait starts only just after a report.
                guests.extend((reported.binary_search(&id).is_ok() && !awaited.contains(&home)).then_some(id));
            } else if !self.placement.was_called_within(id, now, GIVE_UP) {
                let is_wanted = |&(other, link): &(HubId, &StandbyLink)| {
                    other != hub
                        && self.may_call(other, link)
                        && !link.is_too_new(now, liveness)
                        && !self.is_in_a_crowd(id, other, link)
                        && !self.is_busy_like(id, other)
                };
                // It may have left for a hub that has failed to adopt it, so its own calls it too.
                for other in self.placement.of(id).filter(is_wanted).map(|link| link.0).chain([hub]) {
                    calls.entry(other).or_default().push(self.catalog.depots[id as usize].name.clone());
                }
                self.placement.called.insert(id, now);
            }
        }
        calls.into_iter().for_each(|(other, names)| self.tell(other, RootToHub::Call(names)));
        self.call_home(hub, guests);
    }

    fn may_call(&self, hub: HubId, link: &StandbyLink) -> bool {
        self.hubs[hub as usize].is_up() && !self.hubs[hub as usize].is_slow() && link.is_idle(self.now)
    }

    /// Call when a hub is found to be down.
    pub(super) fn doubt_depots_of(&mut self, hub: HubId) {
        let members = self.hubs[hub as usize].cohort().into_iter().flat_map(|id| &self.cohorts[&id].members);
        let placed = self.depots.list(List::Placed).into_iter();
        let placed = placed.filter(|&id| self.depots[id as usize].ownership.may_be_adopted_by(hub));
        self.placement.doubt(members.copied().chain(placed));
    }

    /// Places every depot that should move and can. After a storm there are many, so it is not done for each hub's news.
    pub(super) fn place_depots(&mut self) {
        self.placement.called.retain(|_, at| self.now - *at < STEADY);
        self.note_congestion();
        let in_doubt = self.placement.in_doubt.take();
        let (mut in_doubt, mut displaced) =
            (in_doubt.unwrap_or_else(|| (0..self.depots.len() as DepotId).collect()), Vec::new());
        in_doubt.retain(|&id| {
            // One that has nowhere left to go is looked at again when a hub has word of it.
            let can_move = self.is_displaced(id) && self.placement.of(id).any(|(_, link)| !link.is_tried);
            displaced.extend(can_move.then_some(id));
            can_move || (self.hub_of(id).is_none() && !self.depots[id as usize].liveness.is_older(self.now, STEADY))
        });
        self.placement.in_doubt = Some(in_doubt);
        displaced.extend(&self.placement.asking);
        self.place(displaced);
        self.warn_the_stranded();
    }

    fn is_displaced(&self, id: DepotId) -> bool {
        self.hub_of(id).is_some_and(|hub| self.hubs[hub as usize].is_down()) || self.is_adrift(id)
    }

    /// A hub that the root does not hear may still hear the root. Its depots think that all is well, and may have no other link.
    fn warn_the_stranded(&mut self) {
        for hub in 0..self.hubs.len() as HubId {
            let record = &self.hubs[hub as usize];
            let is_newly_down = matches!(record.health(), Health::Down { since } if self.now - since <= STEADY);
            let Some(cohort) = record.cohort().filter(|_| is_newly_down && record.active_link().is_some()) else {
                continue;
            };
            let is_stranded = |&id: &DepotId| {
                !self.depots[id as usize].liveness.is_older(self.now, STEADY + self.leeway(id))
                    && self.placement.of(id).all(|(other, _)| !self.hubs[other as usize].is_up())
                    && !self.placement.was_called_within(id, self.now, GIVE_UP)
            };
            let depots = Vec::from_iter(self.cohorts[&cohort].members.iter().copied().filter(is_stranded));
            if !depots.is_empty() {
                self.placement.called.extend(depots.iter().map(|&id| (id, self.now)));
                self.tell(hub, RootToHub::Stranded(depots));
            }
        }
    }

    /// Takes back the places of a depot that has not been heard of for a minute. It may have been placed after its death, at a hub that
    /// had yet to miss it. If that hub asks for it after all, it is refused, and the depot is placed again.
    pub(super) fn forget_failed_places(&mut self, id: DepotId) {
        let depot = &self.depots[id as usize];
        let is_lost = self.hub_of(id).is_none() && depot.liveness.is_older(self.now, MINUTE + self.leeway(id));
        let is_placed = depot.ownership.placed_at().next().is_some();
        if is_lost && is_placed && !self.placement.moves.contains_key(&id) && !self.is_at_work(id) {
            self.depots[id as usize].ownership.forget_places();
        }
    }

    /// Whether a depot that is no hub's member may be counting on one that is down. No report would show it to be
    /// overdue, and it may not know.
    fn is_adrift(&self, id: DepotId) -> bool {
        let depot = &self.depots[id as usize];
        let has_failed = |hub: HubId| self.hubs[hub as usize].is_down();
        let last = depot.via.filter(|_| !depot.liveness.is_older(self.now, STEADY));
        self.hub_of(id).is_none() && depot.ownership.placed_at().chain(last).any(has_failed)
    }

    /// Places those of these depots that should move and can, the one with the oldest coverage first.
    pub(super) fn place(&mut self, depots: Vec<DepotId>) {
        if self.counts_nothing() {
            return;
        }
        let is_in_doubt =
            |hub: &HubId| matches!(self.hubs[*hub as usize].health(), Health::Unlinked { was_closed: true, .. });
        let asking = depots.iter().filter(|depot| self.placement.asking.contains(depot));
        if let Some(hub) = asking.filter_map(|&depot| self.hub_of(depot)).find(is_in_doubt) {
            return self.declare_down(hub, "its link was closed, and a depot has lost it too");
        }
        let waiting = depots.into_iter().filter(|depot| !self.placement.moves.contains_key(depot));
        let waiting = waiting.filter(|&depot| !self.has_last_report(depot));
        let queue: BTreeSet<_> = waiting.map(|depot| (self.cursor(depot).time + self.leeway(depot), depot)).collect();
        if queue.is_empty() {
            return;
        }
        let mut room = self.budget.room(self.now, self.limit()).saturating_sub(self.placement.reserved());
        let mut placed: BTreeMap<HubId, Vec<_>> = BTreeMap::new();
        let mut arriving = vec![0; self.hubs.len()];
        self.placement.moves.values().for_each(|it| arriving[it.to as usize] += 1);
        self.note_congestion();
        // A process that must wait its turn does not keep the depot from the next place on its list.
        let mut choices: VecDeque<_> = queue.into_iter().map(|(_, depot)| (depot, 0)).collect();
        while let Some((depot, choice)) = choices.pop_front() {
            let Some(&(hub, standby)) = self.destinations(depot, &arriving).get(choice) else { continue };
            let is_member = self.hub_of(depot) == Some(hub);
            let is_newcomer = self.depots[depot as usize].cohort.is_none();
            if is_newcomer && self.placement.moves.len() >= MOST_NEWCOMERS && !placed.contains_key(&hub) {
                continue;
            }
            let digest = self.index.digest(depot);
            let has_config = standby.config == Some(tag(digest));
            // A measure takes about 8 bytes, and 2,800 bytes take one acknowledgement.
            let reserved = 10 + if has_config { 0 } else { self.index.outline(depot).measures().len() as u64 / 6 };
            if reserved > room {
                self.placement.short_at = Some(self.now);
                break;
            }
            let Some((process, verdict)) = self.admit(hub, depot, standby.request) else {
                continue;
            };
            if verdict == Verdict::Wait {
                choices.push_front((depot, choice + 1));
                continue;
            }
            let config = if verdict == Verdict::Admitted { Some(tag(digest)) } else { standby.config };
            // A copy's request may have hidden the holder's idle link to this hub.
            let is_tried = verdict == Verdict::Admitted || standby.request.is_none();
            let link = StandbyLink { standby: Standby { request: None, config, ..standby }, since: self.now, is_tried };
            self.placement.set(depot, hub, Some(link).filter(|_| !is_member));
            self.placement.doubt((!is_tried).then_some(depot));
            if verdict == Verdict::Admitted && !is_member {
                let (from_time, was_asked_for) = (self.cursor(depot).time, standby.request.is_some());
                self.placement.moves.insert(depot, Move { to: hub, at: self.now, reserved, from_time, was_asked_for });
                arriving[hub as usize] += 1;
                room -= reserved;
            }
            let lost_at = standby.request.and_then(|request| request.lost_at);
            let has_config = has_config || is_member;
            placed.entry(hub).or_default().push(Decision {
                depot,
                verdict: (process, verdict),
                lost_at,
                has_config,
                is_renewal: false,
            });
        }
        for (hub, mut depots) in placed {
            depots.sort_unstable_by_key(|it| it.depot);
            self.log_moves(hub, &depots);
            self.send_places(hub, depots);
        }
    }

    /// Where a depot should go now, if anywhere, with the best place first. So many are `arriving` at each hub already.
    fn destinations(&self, id: DepotId, arriving: &[usize]) -> Vec<(HubId, Standby)> {
        let (depot, entry) = (&self.depots[id as usize], &self.catalog.depots[id as usize]);
        let own = self.hub_of(id).map(|hub| &self.hubs[hub as usize]);
        let is_displaced = self.is_displaced(id);
        let is_served =
            own.is_some_and(|record| if record.is_up() { !depot.liveness.is_overdue() } else { !record.is_down() });
        let is_home_down = self.hubs[entry.home as usize].is_down();
        let is_home_expected =
            matches!(self.hubs[entry.home as usize].health(), Health::Unlinked { was_closed: false, .. });
        let is_slow = |hub: HubId| self.hubs[hub as usize].is_slow();
        // It has got through to its own hub since it was called here.
        let is_needless = |hub| hub != entry.home && Some(hub) != self.hub_of(id) && !self.is_as_release_0_5;
        let pace = |hub: HubId| self.hubs[hub as usize].pace();
        // It has answered at a slow hub, so it is alive, and its idle links to better ones are worth a try.
        let is_holder = |link: &StandbyLink| link.is_asked_by_holder(&depot.ownership);
        let stranded_at = self.placement.of(id).filter(|(_, link)| !is_served && is_holder(link));
        let stranded_at = stranded_at.map(|(hub, _)| pace(hub)).max();
        // One that must break can do so only when its hub has set its old values apart.
        let is_leaving = depot.evicted && own.is_some_and(|record| record.is_up());
        // Once it is overdue, a wait for its own hub and then a move would make it stale.
        let is_urgent = depot.liveness.is_overdue() && own.is_some();
        let is_open = |&(hub, link): &(HubId, &StandbyLink)| {
            let home_first = if is_urgent { Duration::ZERO } else { HOME_FIRST };
            let is_early = self.now - link.since < home_first || link.is_too_new(self.now, &depot.liveness);
            let has_waited = hub == entry.home || is_home_down || !(is_home_expected || is_early);
            let is_due = match link.standby.request {
                None => (is_displaced || stranded_at > Some(pace(hub))) && !link.is_tried && !self.is_at_work(id),
                Some(Request { lost_at: Some(_), .. }) if is_leaving => false,
                // A process other than the one that reports is not served by that one's hub.
                Some(Request { is_invited, applicant, .. }) => {
                    (is_invited && !(is_served && (is_slow(hub) || is_needless(hub))))
                        || (applicant.is_alone && (!is_served || self.hub_of(id) == Some(hub)))
                        || is_displaced
                        // Its own hub passes on the holder's request only if it takes another process for the holder.
                        || (self.hub_of(id) == Some(hub) && is_holder(link))
                        || (has_waited && !(is_served && depot.ownership.is_held_by(applicant.process)))
                        // A quiet depot knows of its hub's failure long before it is overdue.
                        || (has_waited && self.is_quiet(id) && own.is_some_and(|record| record.is_up()))
                }
            };
            self.hubs[hub as usize].is_up()
                && is_due
                && !self.is_in_a_crowd(id, hub, link)
                && !self.is_starved_like(id, hub)
                && !self.is_busy_like(id, hub)
        };
        // The request of a copy must not stand in the way of the original's.
        let mut requests = self.placement.of(id).filter_map(|(_, link)| link.standby.request);
        let has_rival = requests.any(|it| !depot.ownership.is_held_by(it.applicant.process));
        // A cohort that stays together moves for next to nothing, so the depot's own order decides.
        let preference = |&(hub, link): &(HubId, &StandbyLink)| {
            let is_invited = link.standby.request.is_some_and(|request| request.is_invited);
            // Only its own hub can tell that a depot has restarted, and has not been copied.
            let is_alone = link.standby.request.is_some_and(|request| request.applicant.is_alone);
            let has_config = link.standby.config == Some(tag(self.index.digest(id)));
            let round = if has_config { 0 } else { arriving[hub as usize] / MOVES_IN_A_ROUND };
            (
                has_rival && !is_holder(link),
                !is_alone,
                pace(hub),
                !is_invited,
                hub != entry.home,
                round,
                link.standby.rank,
            )
        };
        let mut open: Vec<_> = self.placement.of(id).filter(|_| self.may_report(id)).filter(is_open).collect();
        open.sort_by_key(preference);
        open.into_iter().map(|(hub, link)| (hub, link.standby)).collect()
    }

    /// The hub whose cohort a depot is in.
    pub(super) fn hub_of(&self, depot: DepotId) -> Option<HubId> {
        self.cohorts[&self.depots[depot as usize].cohort?].hub
    }
}
