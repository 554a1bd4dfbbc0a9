//! Tells the root which depots could be moved to this hub, and which ask to be. The root answers with places.
//!
//! The root's copy is brought into line with the links by sending the difference. A request or its withdrawal goes as soon
//! as its burst is complete, and anything else with the next report.
//!
//! A depot is named twice in one message if two processes are asking under its name, and both are certainly running.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tiertrack_query::DepotId;

use super::index::LinkIndex;
use super::{DepotLink, MOST_LINKS, Stage};
use crate::Hub;
use crate::indexed::ALL_TIME;
use crate::uplink::schedule::Burst;
use tiertrack_protocol::Conn;
use tiertrack_protocol::message::{
    Applicant, HubToDepot, HubToRoot, Need, Place, Presence, ProcessId, Request, Standby, Verdict, tag,
};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{ANSWER, BURST_WAIT, LEADERLESS, REDIAL_EVERY};

#[derive(Default)]
pub(crate) struct Announcer {
    /// What the root has been told on the active link, by depot name. `None` if that is known to be out of date.
    told: BTreeMap<String, Option<Standby>>,
    pub requests: Burst,
    /// The last processes that it has turned away as copies.
    refused: VecDeque<ProcessId>,
}

impl Announcer {
    /// The root has forgotten this depot's link, or every link.
    pub fn forget(&mut self, name: Option<&str>) {
        match name {
            Some(name) => drop(self.told.remove(name)),
            None => self.told.clear(),
        }
    }

    /// The root has sent this config for a depot's idle link, and takes it as held.
    pub fn note_config(&mut self, name: &str, digest: tiertrack_protocol::Digest) {
        self.told.get_mut(name).into_iter().flatten().for_each(|told| told.config = Some(tag(digest)));
    }

    /// The root has answered this depot's request, to no effect, and must be told how things stand now.
    pub fn repeat(&mut self, name: &str) {
        self.told.insert(name.to_owned(), None);
    }
}

impl Hub {
    /// Returns when to call again.
    pub(crate) fn announce_if_due(&mut self) -> Mono {
        let clock = self.clock;
        if self.uplink.is_due_to_say_what_waits(clock) {
            let asking = self.links.values().filter(|link| link.stage() == Stage::Idle && link.application.is_asking());
            self.uplink.tell_of_unheard(asking.map(DepotLink::name), &mut self.out);
        }
        if self.uplink.is_free() && self.announcer.requests.due_at(true, false).is_none() {
            for conn in self.links.find(LinkIndex::UntoldWithdrawal, ALL_TIME) {
                self.links.modify(conn, |link| link.application.note_told(clock));
            }
        }
        for conn in self.links.find(LinkIndex::RetryAt, Mono::LONG_AGO..=clock) {
            self.links.modify(conn, |link| link.application.end_wait());
            self.announcer.requests.note(clock);
        }
        let mut due = self.links.first(LinkIndex::RetryAt).unwrap_or(Mono::NEVER);
        let is_complete = !self.links.has_any_after(LinkIndex::CalledAt, clock - BURST_WAIT);
        let are_newcomers = self.links.first(LinkIndex::Returning).is_none();
        match self.announcer.requests.due_at(is_complete, are_newcomers) {
            Some(at) if at > self.clock => due = due.min(at),
            Some(_) => self.announce(),
            None => {}
        }
        due
    }

    pub(crate) fn announce(&mut self) {
        if !self.uplink.is_free() || self.kept.is_ahead {
            return;
        }
        self.announcer.requests.sent(self.clock);
        let holders: BTreeMap<&str, _> = self.members.values().map(|it| (it.name(), it.process())).collect();
        let mut present: BTreeMap<String, Option<Standby>> = BTreeMap::new();
        let (mut asking, mut twins) = (BTreeMap::new(), BTreeMap::new());
        for link in self.links.values().filter(|link| link.stage() != Stage::New) {
            let (name, holder) = (link.name(), holders.get(link.name()));
            if link.stage() == Stage::Idle && holder != Some(&Some(link.hello.process)) {
                let has_holder = |(_, other): (_, &DepotLink)| holder == Some(&Some(other.hello.process));
                let is_alone = holder.is_some() && !self.links.named(name).any(has_holder);
                let standby = link.standby(is_alone, !self.announcer.refused.contains(&link.hello.process), self.clock);
                let known = present.entry(name.to_owned()).or_default();
                if standby.request.is_some()
                    && let Some((other, theirs)) = asking.insert(name, (link, standby))
                {
                    if link.liveness.runs_beside(&other.liveness) {
                        twins.insert(name, [theirs, standby]);
                    } else if other.liveness.heard_at() <= link.liveness.hello_at() {
                        // The earlier process has not been heard since this one started, and has most likely died.
                        *known = None;
                    }
                }
                *known = known.filter(|other| other.request.is_some()).or(Some(standby));
            }
        }
        // Any word of a depot that is on its way here would tell the root that the move has failed. So it has, if the
        // welcome goes unanswered and another process asks.
        for link in self.links.values().filter(|link| link.is_arriving(&self.members)) {
            let has_rival = present.get(link.name()).is_some_and(|it| it.is_some_and(|it| it.request.is_some()));
            if has_rival && link.session.place().is_some() && self.clock - link.session.prompted_at() >= LEADERLESS {
                continue;
            }
            present.extend(self.announcer.told.get(link.name()).map(|&told| (link.name().to_owned(), told)));
        }
        let told = std::mem::replace(&mut self.announcer.told, present);
        let present = &self.announcer.told;
        let gone = told.keys().filter(|&name| !present.contains_key(name)).map(|name| (name, &None));
        let changed = present.iter().filter(|&(name, link)| told.get(name) != Some(link));
        let mut changes: Vec<_> =
            gone.chain(changed).map(|(name, &link)| Presence { name: name.clone(), link }).collect();
        changes.retain(|it| !twins.contains_key(&*it.name));
        for (name, links) in twins {
            changes.extend(links.map(|link| Presence { name: name.to_owned(), link: Some(link) }));
            self.announcer.repeat(name);
        }
        changes.sort_by(|a, b| a.name.cmp(&b.name));
        if !changes.is_empty() {
            self.uplink.send(&HubToRoot::Presence(changes), &mut self.out);
        }
    }

    /// Asks depots whether they can come to this hub.
    pub(crate) fn call(&mut self, names: &[String]) {
        // One whose word of a hole is on the way will ask again at once.
        let [crossing, called] = [Stage::Welcomed, Stage::Idle].map(|stage| {
            BTreeSet::from_iter(names.iter().flat_map(|name| self.conns_named(name, |link| link.stage() == stage)))
        });
        crossing.into_iter().for_each(|conn| self.links.modify(conn, |link| link.application.forgive_losses()));
        // A move takes the root's word twice, so a hub that hears the root slowly is no better for a depot that has another.
        let round_trip = self.uplink.slow_round_trip(self.clock, &mut self.out).unwrap_or_default();
        let called_at = self.clock - self.root_delay.max(round_trip).min(2 * ANSWER);
        for conn in called {
            let link = self.links.get_mut(&conn).expect("it was there a moment ago");
            if link.application.call(self.clock, called_at) {
                self.send(conn, &HubToDepot::Call);
            }
        }
    }

    /// Takes a sync's word on which process has a member's place.
    pub(crate) fn follow_holder(&mut self, depot: DepotId, process: ProcessId) {
        let Some(member) = self.members.get_mut(&depot).filter(|it| it.is_adopted() && it.process() != Some(process))
        else {
            return;
        };
        member.admit(process);
        self.hang_up(self.conns_of(depot).into_iter().filter(|it| self.links[it].hello.process != process).collect());
    }

    /// Passes up how far retired depots have logged. They are asked again after a sync, in case that is lost.
    pub(crate) fn send_last_words(&mut self) {
        for conn in self.links.find(LinkIndex::LastWords, ALL_TIME) {
            let link = self.links.get_mut(&conn).expect("it was there a moment ago");
            let is_free = || self.stream.is_some() && self.uplink.is_free();
            if let Some((depot, logged_to)) = &mut link.retired
                && let Some(time) = logged_to.take_if(|_| is_free())
            {
                self.uplink.send(&HubToRoot::LoggedTo(*depot, time), &mut self.out);
            }
        }
    }

    /// The link on which a depot has been told that it is retired. It still carries that depot's notes.
    pub(crate) fn retired_link(&mut self, depot: DepotId) -> Option<Conn> {
        let all = self.links.find(LinkIndex::Retired, ALL_TIME);
        all.into_iter().find(|conn| self.links[conn].retired_as() == Some(depot))
    }

    /// Takes the root's word on a depot.
    pub(crate) fn place(&mut self, name: &str, place: Option<Place>) {
        let retired = place.as_ref().filter(|place| place.retired).map(|place| (place.depot, None));
        let farewell = retired.and(place.as_ref()).map(|it| HubToDepot::Retired(it.cursor.into(), it.warrant.clone()));
        let Some(mut place) = place.filter(|place| !place.retired) else {
            tracing::warn!(depot = name, "this depot is not in the fleet");
            // The root has kept nothing, so the depot's next link is news even if it looks like this one.
            self.announcer.repeat(name);
            for conn in self.conns_named(name, |link| link.stage() == Stage::Idle) {
                let link = self.links.get_mut(&conn).expect("it was there a moment ago");
                link.session.disown();
                link.retired = retired;
                if let Some(farewell) = &farewell {
                    self.send(conn, farewell);
                }
            }
            return;
        };
        let Some((process, verdict)) = place.verdict else {
            return place
                .config
                .into_iter()
                .for_each(|config| self.hear_config(name, place.depot, config, place.warrant.take()));
        };
        let has_spoken = |link: &DepotLink| link.stage() != Stage::New;
        let conn = self.conns_named(name, |link| has_spoken(link) && link.hello.process == process).pop();
        if verdict == Verdict::Copy {
            tracing::warn!(depot = name, "refusing a second process with this depot's key");
            if let Some(conn) = conn {
                self.send(conn, &HubToDepot::Copy);
            }
            self.announcer.refused.retain(|&other| other != process);
            self.announcer.refused.push_front(process);
            self.announcer.refused.truncate(MOST_LINKS);
            self.announcer.repeat(name);
            return self.hang_up(Vec::from_iter(conn));
        }
        if place.is_renewal && conn.is_none_or(|conn| self.links[&conn].stage() == Stage::Idle) {
            return;
        }
        // The root takes the request as answered.
        if let Some(Some(told)) = self.announcer.told.get_mut(name) {
            (told.request, told.config) = (None, Some(tag(place.digest)));
        }
        // The same place again would only start the move afresh.
        let from = (place.cohort, place.cursor.time);
        let is_under_way = |link: &DepotLink| match link.depot().and_then(|depot| self.members.get(&depot)) {
            Some(member) => member.adopting_from() == Some(from) && member.config().digest == place.digest,
            None => link
                .session
                .place()
                .is_some_and(|it| (it.cohort, it.cursor, it.digest) == (place.cohort, place.cursor, place.digest)),
        };
        if conn.is_some_and(|conn| is_under_way(&self.links[&conn])) {
            return;
        }
        match self.members.get_mut(&place.depot) {
            Some(member) if member.is_adopted() => {
                member.admit(process);
                if member.config().digest == place.digest {
                    member.warrant = place.warrant;
                }
                self.announcer.forget(Some(name));
                return self.hang_up(self.conns_named(name, |link| has_spoken(link) && link.hello.process != process));
            }
            // The answer to its adoption is on the way.
            Some(member) if member.is_adoption_sent() => return,
            _ => self.members.remove(&place.depot),
        };
        let Some((conn, link)) = conn.and_then(|conn| Some((conn, self.links.get_mut(&conn)?))) else {
            // Another process may stand by under that name. To announce it again would only bring the same place again.
            if self.links.named(name).any(|(_, link)| has_spoken(link) && !link.application.is_asking()) {
                return self.call(&[name.to_owned()]);
            }
            self.announcer.repeat(name);
            return self.announcer.requests.note(self.clock);
        };
        link.config = place.config.take().or(link.config.take()).filter(|config| config.digest == place.digest);
        // It has found another hub since it asked here. Or it may have, if the move is so old that the root has given up on it.
        let has_withdrawn = link.application.take_withdrawal(self.clock - self.root_delay);
        if (has_withdrawn || self.root_delay >= LEADERLESS)
            && !link.application.is_asking()
            && link.stage() == Stage::Idle
        {
            self.announcer.repeat(name);
            return self.announcer.requests.note(self.clock);
        }
        if link.config.is_none() {
            link.invite();
            return self.announcer.requests.note(self.clock);
        }
        self.arrivals.peers.insert(place.cohort, place.peers);
        self.arrivals.prompt_peers.insert(place.cohort, place.peers.saturating_sub(place.quiet_peers));
        link.session.set_place(place);
        self.welcome(conn, None);
        self.hang_up(self.conns_named(name, |link| {
            has_spoken(link) && link.hello.process != process && link.stage() != Stage::Idle
        }));
    }
}

impl DepotLink {
    fn standby(&self, is_alone: bool, is_first: bool, clock: Mono) -> Standby {
        // One that is seeking says so at least every 10 s. A dead process's request would keep its successor waiting.
        let is_dead = self.application.is_seeking() && clock - self.liveness.heard_at() > 2 * REDIAL_EVERY + 2 * ANSWER;
        let request = (self.application.is_due() && !is_dead).then(|| Request {
            applicant: Applicant { process: self.hello.process, is_alone, has_waiting: self.hello.has_waiting },
            is_invited: matches!(self.application.need(), Need::Called(_)),
            lost_at: self.application.lost_at(),
            is_first,
        });
        Standby { rank: self.hello.rank, config: self.config.as_ref().map(|config| tag(config.digest)), request }
    }
}
