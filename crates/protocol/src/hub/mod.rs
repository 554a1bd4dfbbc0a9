//! The hub: merges its depots' intervals, and forwards a cell only when it drifts outside the hub's own.
//!
//! It keeps nothing on disk and nothing that cannot be had again. The root's word settles every doubt: a sync replaces
//! the hub's idea of what the root holds, and the next report is the difference between that and what the depots say.

mod adoption;
mod depots;
mod governor;
mod inquiries;
mod lending;
mod member;
mod planning;
mod report;
mod rhythm;
mod uplink;

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_query::{DepotId, Millis, Time};

use self::adoption::Arrivals;
use self::depots::Link;
use self::inquiries::Hearing;
use self::lending::Book;
use self::member::Member;
use self::report::Term;
use self::rhythm::Rhythm;
use self::uplink::Uplink;
use crate::clock::PeerClock;
use crate::io::Outbox;
use crate::message::{HubToRoot, ROOT_PULSE, RootPulse, RootToHub, Sync};
use crate::{Conn, Effects, Event, Horizon, Now, Route, Traffic, Tuning};

/// A hub tells its depots to look elsewhere once it has had no leader for longer than an election takes, or sooner if
/// its leader has stopped answering without a word.
const LEADERLESS: Millis = 3000;
const CUT_OFF: Millis = 750;
/// An acknowledgement waits for a pulse, and this is two of them with time to spare.
const UNANSWERED: Millis = 2 * ROOT_PULSE + 1500;
/// A pulse that leaves unanswered what was sent this long before shows that the way up is slow, or lost.
const UNHEARD: Millis = 1500;
/// A round trip and a commit.
const ANSWER_SLACK: Millis = 450;
/// After a lookup or a pulse has taken as long, the hub warns for this long the depots that have a choice. With none, it sends no
/// reports that could show it to be slow.
const REMOTE: Millis = 10_000;

#[derive(Clone, Debug)]
pub struct Config {
    /// Every root in the group. Not empty.
    pub roots: Vec<Route>,
    /// Random, and new at every start.
    pub run: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The root that it is reporting to.
    pub root: Option<String>,
    /// Depots that it speaks for, and depots that are connected.
    pub members: usize,
    pub links: usize,
    pub throttled: bool,
    /// Bytes that the root's pool has paid for, since this start.
    pub refunded: u64,
}

/// How well the root's clock is known. A link's first pulse may have waited out a pause or a cut, and would make new
/// reports look old. So none goes until a lookup has been answered, which brings another pulse.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Timing {
    Rough,
    Asked,
    Sure,
}

/// What has been learned over the current link to the root.
struct Contact {
    conn: Conn,
    clock: PeerClock,
    timing: Timing,
    /// When its last pulse came, and whether that showed the link to be slow.
    pulsed_at: Millis,
    slow: bool,
    /// `None` until the first sync, and while another is awaited.
    term: Option<Term>,
    synced: bool,
    /// The last report that it has acknowledged.
    applied: (u64, u64),
    /// Since when the root has owed an answer.
    answered_at: Millis,
    /// Until when the way up still counts as slow, since a sync voided overdue reports. Any new acknowledgement ends it.
    far_until: Millis,
    /// When the oldest unanswered lookup was sent, and until when a late answer or pulse is remembered.
    asked_at: Option<Millis>,
    remote_until: Millis,
}

pub struct Hub {
    run: u64,
    /// The hub's clock less the monotonic clock. It is random, so that hubs do not all beat at once.
    offset: Millis,
    /// The hub's clock in this step.
    clock: Millis,
    tuning: Tuning,
    lineage: u64,
    /// The root's horizon in the last sync, less the hub's clock then.
    horizon_offset: Millis,
    wall_offset: Option<Millis>,
    /// This machine's wall clock. Its only use is as a second opinion for a root that doubts its own.
    wall: Time,
    revoked: BTreeSet<u64>,

    uplink: Uplink,
    contact: Option<Contact>,
    /// When a root was last there, and when the hub was last adrift, or near enough that its neighbours may have been.
    rooted_at: Millis,
    drifted_at: Millis,
    /// Whether the spending of earlier runs has been counted.
    inherited: bool,

    links: BTreeMap<Conn, Link>,
    members: BTreeMap<DepotId, Member>,
    arrivals: Arrivals,
    parked_at: Millis,
    book: Book,
    rhythm: Rhythm,
    hearings: Vec<Hearing>,
    traffic: Traffic,
    out: Outbox,
}

impl Hub {
    pub fn new(config: Config, now: Now) -> Hub {
        let clock = 60_000 + (config.run % 12_000) as Millis;
        Hub {
            run: config.run,
            offset: clock - now.mono,
            clock,
            tuning: Tuning::default(),
            lineage: 0,
            horizon_offset: 0,
            wall_offset: None,
            wall: now.wall,
            revoked: BTreeSet::new(),
            uplink: Uplink::new(config.roots, clock),
            contact: None,
            rooted_at: clock,
            drifted_at: 0,
            inherited: false,
            links: BTreeMap::new(),
            members: BTreeMap::new(),
            arrivals: Arrivals::default(),
            parked_at: 0,
            book: Book::default(),
            rhythm: Rhythm::default(),
            hearings: Vec::new(),
            traffic: Traffic::default(),
            out: Outbox::default(),
        }
    }

    pub fn status(&self) -> Status {
        Status {
            root: self.uplink.leader().filter(|_| self.has_root()).map(str::to_owned),
            members: self.members.values().filter(|member| member.is_adopted()).count(),
            links: self.links.len(),
            throttled: self.rhythm.is_throttled(),
            refunded: self.uplink.governor.refunded,
        }
    }

    /// The serial numbers of revoked certificates. The driver must pass on nothing from a root that holds one.
    pub fn revoked(&self) -> &BTreeSet<u64> {
        &self.revoked
    }

    pub fn traffic(&self) -> Traffic {
        self.traffic
    }

    /// The root's time, counted on since it was last heard.
    pub fn root_time(&self) -> Option<Time> {
        self.wall_offset.map(|offset| self.clock + offset)
    }

    /// What it would tell a root that asked for the time.
    pub fn wall_clock(&self) -> Time {
        self.wall
    }

    pub fn step(&mut self, now: Now, event: Event) -> Effects {
        self.clock = now.mono + self.offset;
        self.wall = now.wall;
        if self.has_root() {
            self.rooted_at = self.clock;
        }
        if self.is_adrift() || self.clock - self.rooted_at >= LEADERLESS / 2 {
            self.drifted_at = self.clock;
        }
        match event {
            Event::Tick => {}
            Event::Connected(conn) => self.uplink.connected(self.clock, conn, self.run, &mut self.out),
            Event::Stalled(conn, stalled) => self.uplink.stalled(self.clock, conn, stalled),
            Event::Closed(conn) if self.uplink.has(conn) => {
                self.uplink.closed(self.clock, conn, self.is_unanswered(), &mut self.out);
            }
            Event::Received(conn, bytes) if self.uplink.has(conn) => {
                let messages = self.uplink.receive(self.clock, conn, bytes, &mut self.out);
                self.forget_old_leader();
                let has_sync = messages.iter().any(|message| matches!(message, RootToHub::Sync(_)));
                for message in messages {
                    if self.uplink.conn() == Some(conn) {
                        self.hear_root(conn, message);
                    }
                }
                if has_sync {
                    self.renew_charters();
                }
            }
            Event::Accepted(conn, peer) => self.accept(conn, peer),
            Event::Closed(conn) => self.forget_link(conn),
            Event::Received(conn, bytes) => self.receive(conn, bytes),
        }
        self.ask_for_clock();
        self.doubt_root();
        self.uplink.tend(self.clock, &mut self.out);
        self.forget_old_leader();
        if self.has_root() {
            self.uplink.claim();
        }

        let deadlines = [self.attend(), self.adopt_if_due(), self.close_hearings(), self.report_if_due(), self.pulse()];
        let wake_at = deadlines.into_iter().fold(self.uplink.flush(self.clock, &mut self.out), Millis::min);
        self.out.finish(wake_at.max(self.clock + 1) - self.offset)
    }

    fn forget_old_leader(&mut self) {
        if self.contact.take_if(|contact| Some(contact.conn) != self.uplink.conn()).is_some() {
            self.hearings.clear();
            self.uplink.governor.is_ample = false;
        }
    }

    fn horizon(&self) -> Horizon {
        Horizon(self.clock + self.horizon_offset.max(self.wall_offset.unwrap_or(0)))
    }

    fn has_root(&self) -> bool {
        self.contact.as_ref().is_some_and(|contact| contact.synced)
    }

    /// Gives up on a root that still speaks but does not answer, as when packets are lost one way only.
    fn doubt_root(&mut self) {
        let is_looking_up = self.is_looking_up() || self.awaits_clock();
        let Some(contact) = &mut self.contact else { return };
        let is_owed = is_looking_up || contact.term.as_ref().is_none_or(Term::is_unacknowledged);
        if !is_owed || !self.uplink.is_idle() {
            contact.answered_at = self.clock;
        } else if self.clock - contact.answered_at >= UNANSWERED {
            self.uplink.abandon(self.clock, &mut self.out);
        }
    }

    /// Whether reports are slow to reach the root, and not by this hub's own choice.
    fn is_far(&self) -> bool {
        let is_late = |contact: &Contact| {
            contact.slow || contact.pulsed_at - contact.answered_at >= UNHEARD || self.clock < contact.far_until
        };
        self.contact.as_ref().is_some_and(is_late) && !self.rhythm.is_throttled()
    }

    /// Whether an answer has been owed for longer than a root that hears the hub would leave it.
    fn is_unanswered(&self) -> bool {
        let longest = self.tuning.beat.max(ROOT_PULSE - self.tuning.beat) + ANSWER_SLACK;
        let since = |contact: &Contact| {
            let reported_at = contact.term.as_ref().and_then(Term::unacknowledged_since);
            reported_at.into_iter().chain(contact.asked_at).min().unwrap_or(contact.answered_at)
        };
        let is_overdue = self.contact.as_ref().is_some_and(|contact| self.clock - since(contact) >= longest);
        self.is_far() || (is_overdue && !self.rhythm.is_throttled())
    }

    fn is_remote(&self) -> bool {
        self.contact.as_ref().is_some_and(|contact| self.clock < contact.remote_until)
    }

    fn is_adrift(&self) -> bool {
        self.clock >= self.adrift_at()
    }

    fn adrift_at(&self) -> Millis {
        let cut_off_at = self.uplink.doubt_at().map_or(Millis::MAX, |at| at + CUT_OFF);
        if self.has_root() { cut_off_at } else { cut_off_at.min(self.rooted_at + LEADERLESS) }
    }

    fn awaits_clock(&self) -> bool {
        !self.members.is_empty() && self.contact.as_ref().is_some_and(|contact| contact.timing != Timing::Sure)
    }

    fn ask_for_clock(&mut self) {
        let is_needed = self.has_root() && self.awaits_clock();
        if let Some(contact) = self.contact.as_mut().filter(|contact| is_needed && contact.timing == Timing::Rough) {
            contact.timing = Timing::Asked;
            self.uplink.send(&HubToRoot::Lookup(Vec::new()));
        }
    }

    fn term(&mut self) -> Option<&mut Term> {
        self.contact.as_mut()?.term.as_mut()
    }

    /// Stops reporting until the sync that the last message will cause.
    fn await_sync(&mut self) {
        self.contact.iter_mut().for_each(|contact| contact.term = None);
    }

    fn hear_root(&mut self, conn: Conn, message: RootToHub) {
        // The first depot to leave a slow hub causes a sync, which must not call the others back.
        let hides_delay = matches!(&message, RootToHub::Sync(sync) if !sync.answers) && self.is_far();
        if let Some(contact) = &mut self.contact {
            if hides_delay && contact.term.as_ref().is_some_and(Term::has_backlog) {
                contact.far_until = self.clock + ROOT_PULSE;
            }
            if matches!(message, RootToHub::Sync(_) | RootToHub::Places(_)) {
                contact.answered_at = self.clock;
            }
            // Charters also come unasked, and may have waited out a pause together with the first pulse.
            let is_asked_for = |name| self.links.values().any(|link| link.is_looked_up() && link.name() == name);
            if let RootToHub::Places(places) = &message {
                if places.is_empty() || places.iter().any(|place| is_asked_for(&place.0)) {
                    contact.timing = Timing::Sure;
                }
                // The depot may have left meanwhile, and its lookup must not make the next one seem slow.
                if contact.asked_at.take().is_some_and(|at| self.clock - at >= UNHEARD) {
                    contact.remote_until = self.clock + REMOTE;
                }
            }
        }
        match message {
            RootToHub::Refund(bytes) => self.uplink.governor.refund(bytes),
            RootToHub::Held(_) => {}
            RootToHub::Refused => self.uplink.refused(self.clock, &mut self.out),
            RootToHub::Pulse(pulse) => self.hear_pulse(conn, pulse),
            RootToHub::Ask { id, question, depots } => self.open_hearing(id, question, depots),
            RootToHub::Sync(sync) => self.sync(*sync),
            RootToHub::Places(places) => {
                if !places.is_empty() && self.links.values().any(Link::is_looked_up) {
                    self.arrivals.answered(self.clock);
                }
                places.into_iter().for_each(|(name, place)| self.place(&name, place));
            }
            RootToHub::Grants { number, grants, urgent } => {
                self.book.granted = number;
                self.book.grants.extend(grants);
                if urgent && !self.rhythm.is_thrifty() {
                    self.rhythm.hurry();
                }
            }
        }
    }

    fn hear_pulse(&mut self, conn: Conn, pulse: RootPulse) {
        let clock = PeerClock::new(pulse.clock, self.clock);
        let contact = self.contact.get_or_insert(Contact {
            conn,
            clock,
            timing: Timing::Rough,
            pulsed_at: self.clock,
            slow: false,
            term: None,
            synced: false,
            applied: (0, 0),
            answered_at: self.clock,
            far_until: 0,
            asked_at: None,
            remote_until: 0,
        });
        contact.clock.hear(pulse.clock, self.clock);
        let is_late = contact.clock.at(self.clock).saturating_sub(pulse.clock) >= UNHEARD;
        (contact.pulsed_at, contact.slow) = (self.clock, pulse.slow);
        if pulse.wall == RootPulse::NO_TIME {
            self.uplink.send(&HubToRoot::WallClock(self.wall));
        } else {
            // Left alone while it is close, since a number that does not change costs nothing to send.
            let offset = pulse.wall + (contact.clock.at(self.clock) - pulse.clock) - self.clock;
            self.wall_offset = self.wall_offset.filter(|old| (old - offset).abs() <= 25).or(Some(offset));
        }

        for (depot, time) in self.term().map(|term| term.acknowledged(pulse.applied)).unwrap_or_default() {
            self.members.entry(depot).and_modify(|member| member.acknowledge(time));
        }
        // One report may always be on its way, and the root says so if each is slow. But it cannot know of several that are stuck.
        if let Some(contact) = self.contact.as_mut().filter(|contact| contact.applied != pulse.applied) {
            let owed_since = contact
                .term
                .as_ref()
                .filter(|term| term.has_backlog())
                .and_then(Term::unacknowledged_since)
                .unwrap_or(self.clock);
            contact.answered_at = contact.answered_at.max(owed_since);
            (contact.applied, contact.far_until) = (pulse.applied, 0);
        }
        // A pulse that ends a silence must not call off the depots' search if the way down is still slow.
        if let Some(contact) = self.contact.as_mut().filter(|_| is_late) {
            contact.slow |= contact.term.as_ref().is_some_and(Term::is_unacknowledged);
            contact.remote_until = self.clock + REMOTE;
        }
        (self.rhythm.recall, self.rhythm.strain) = (pulse.recall, pulse.strain);
        self.uplink.governor.is_ample = pulse.ample;
    }

    /// Rolls back to what the root holds.
    fn sync(&mut self, mut sync: Sync) {
        let Some(contact) = &mut self.contact else { return };
        let is_first = !std::mem::replace(&mut contact.synced, true);

        // The root can hold only cursors that this hub sent it, unless it was restored from a backup. Even if they are all
        // the same then, they may rest on layouts that it has never had.
        let is_other_network = (sync.lineage, sync.tuning) != (self.lineage, self.tuning);
        let has_branched =
            is_other_network && (!self.members.is_empty() || self.links.values().any(Link::was_welcomed));
        let is_ours = |(depot, membership): (&DepotId, &crate::message::Membership)| {
            let time = membership.standing.cursor.time;
            self.members.get(depot).is_some_and(|member| (member.acknowledged..=member.cursor.time).contains(&time))
        };
        if has_branched || !sync.members.iter().all(is_ours) {
            tracing::warn!("the root's copy of this hub's cohort is not one that it sent; starting afresh");
            return self.start_afresh();
        }

        tracing::debug!(members = sync.members.len(), answers_adoption = sync.answers, "synced");
        if sync.tuning.beat != self.tuning.beat {
            // It counts in beats, so its numbers mean nothing under another.
            self.rhythm = Rhythm::default();
        }
        // A sync that somebody else caused may arrive ahead of the answer to an adoption that is still in flight.
        let answered = is_first || sync.answers;
        let mut gone = Vec::new();
        // Most syncs follow a change of query or a parking, and leave the hub with nothing new to say.
        let was_void = self.term().is_some_and(|term| term.is_unacknowledged());
        let mut has_news = answered || was_void;
        for (&depot, member) in &mut self.members {
            if let Some(membership) = sync.members.remove(&depot) {
                member.acknowledge(membership.standing.cursor.time);
                self.rhythm.has_newcomers |= membership.is_new;
                let is_as_told = member.told.cursor == membership.standing.cursor && !is_first && !was_void;
                has_news |= !is_as_told || membership.evicted;
                (member.told, member.told_confirmed) =
                    (membership.standing, member.told_confirmed.filter(|_| is_as_told));
                (member.quote, member.wanted, member.parking) = (None, membership.charter, false);
                member.is_promised = membership.charter_follows;
                member.leaving |= membership.evicted;
            } else if member.quote.as_ref().is_none_or(|quote| quote.sent && answered) {
                gone.push(depot);
            }
        }
        has_news |= gone.iter().any(|depot| !self.members[depot].parking);
        gone.into_iter().for_each(|depot| self.dismiss(depot));

        let in_flight = self.members.values().any(|member| member.quote.as_ref().is_some_and(|quote| quote.sent));
        let term = (!in_flight).then(|| Term::new(sync.term, sync.tracks));
        self.contact.iter_mut().for_each(|contact| contact.term = term.clone());
        self.rhythm.start_again(self.clock, has_news);
        (self.book.grants, self.book.granted, self.book.honoured) = (sync.grants.into_iter().collect(), sync.grant, 0);
        (self.tuning, self.lineage) = (sync.tuning, sync.lineage);
        self.horizon_offset = sync.horizon.0 - self.clock;
        self.uplink.governor.set_budget(sync.budget);
        for &(age, bytes) in sync.spent.iter().filter(|_| !self.inherited) {
            self.uplink.governor.spend(self.clock - age, bytes);
        }
        self.inherited = true;
        if is_first {
            self.uplink.reconcile(self.clock, &sync.spent);
            self.rhythm.resume(self.clock, sync.throttled);
            self.hurry_depots();
            let adopted = self.members.values().filter(|member| member.is_adopted());
            let charters: Vec<_> = adopted.map(|member| member.charter.clone()).collect();
            if !charters.is_empty() {
                self.uplink.hold(charters);
            }
        }
        self.revoked = sync.revoked.into_iter().collect();
        self.review_links(is_first);
    }

    /// Becomes a new run, as a restart would.
    fn start_afresh(&mut self) {
        self.run = self.run.wrapping_add(1);
        self.members.clear();
        std::mem::take(&mut self.links).into_keys().for_each(|conn| self.out.close(conn));
        self.uplink.close_all(self.clock, &mut self.out);
    }
}
