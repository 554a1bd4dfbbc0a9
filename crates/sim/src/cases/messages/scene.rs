//! Depots with their intake, their brokers and their gateways, in a simulated network.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use fastrand::Rng;
use tiertrack_depot::IntakeError;
use tiertrack_intake::MemoryFiles;
use tiertrack_protocol::timing::TAKEN_AFTER_RELEASE;
use tiertrack_query::{Departure, Log, Millis, Time};
use tiertrack_root::{Change, Command};

use super::super::fixtures::{count, hushed, now};
use super::broker::Broker;
use super::devices::{Placing, WAYS, Way};
use super::door::{Door, PING_EVERY};
use super::oracle::{self, Excuse, Message};
use crate::action::Action;
use crate::net::Host;
use crate::plan::Plan;
use crate::roster::Node;
use crate::world::World;

pub const DEPOTS: usize = 3;
const TICK: Millis = 50;
/// A message this near a change may go by either side of it.
const AROUND_A_CHANGE: Millis = 2500;

/// A request that a gateway has yet to make.
struct Request {
    message: usize,
    due_at: Time,
    /// The time that it states.
    time: Time,
}

pub struct Scene {
    pub world: World,
    pub rng: Rng,
    pub doors: BTreeMap<Node, Door>,
    backups: BTreeMap<usize, MemoryFiles>,
    pub brokers: Vec<Broker>,
    /// Whether requests without times have keys.
    pub has_keys: bool,
    /// Every depot is sent what has a time of its own, as by one broker.
    pub is_shared: bool,
    /// And what has none.
    pub shares_untimed: bool,
    /// And what may repeat its time.
    pub shares_changes: bool,
    /// Of each sending and acknowledgement, in a hundred.
    pub losses: u32,
    /// This depot cannot reach its broker, until the end.
    pub off_broker: Option<usize>,
    /// This one's connection to its broker stands, and carries nothing.
    pub stalled: Option<usize>,
    /// A ping takes a tick, and goes only when the daemon would send one. Otherwise they go all the time.
    pub are_brokers_far: bool,
    has_branches: bool,
    /// When each depot last came to its broker.
    connected_at: [Time; DEPOTS],
    /// When each broker first sent a new message, and when it last did.
    new_sent_at: [Option<(Time, Time)>; DEPOTS],
    /// Each with when it was applied.
    placings: Vec<(Time, Placing)>,
    pub messages: Vec<Message>,
    requests: Vec<Request>,
    /// By message, each machine that has acknowledged it, and whether that has since lost its disk.
    holders: BTreeMap<usize, Vec<Node>>,
    /// The messages that came to a depot which had yet to hear of their devices, each with that depot and when.
    kept: Vec<(usize, Option<usize>, Time)>,
    /// Where each way's device is heard, whether or not it is in the fleet.
    sites: [usize; WAYS.len()],
}

impl Scene {
    pub fn new(seed: u64, placing: Placing) -> Result<Scene> {
        let plan = Plan { seed, ..Plan::quiet(&[2, 1], 1, [("q0".into(), count(60_000))].into()) };
        let mut world = hushed(plan);
        world.has_own_checker = true;
        let (doors, backups, messages, requests, holders, placings) = Default::default();
        let (rng, brokers) = (Rng::with_seed(seed), (0..DEPOTS).map(|_| Broker::new(false)).collect());
        let (is_shared, losses, sites) = (false, 0, [0; WAYS.len()]);
        let mut scene = Scene {
            world,
            rng,
            doors,
            backups,
            brokers,
            is_shared,
            losses,
            has_keys: true,
            shares_untimed: false,
            shares_changes: false,
            off_broker: None,
            stalled: None,
            are_brokers_far: false,
            has_branches: false,
            connected_at: [0; DEPOTS],
            new_sent_at: [None; DEPOTS],
            placings,
            messages,
            requests,
            holders,
            kept: Vec::new(),
            sites,
        };
        scene.apply(placing)?;
        scene.run_for(8000).map(|()| scene)
    }

    pub fn now(&self) -> Time {
        now(&self.world)
    }

    pub fn placing(&self) -> Placing {
        self.placings.last().map(|it| it.1.clone()).unwrap_or_default()
    }

    pub fn apply(&mut self, placing: Placing) -> Result<()> {
        let (fleet, time) = (placing.fleet(self.world.plan.roster.fleet()), self.world.control.time(self.world.now));
        self.world
            .note(format_args!("== the devices are at {:?}, under mappings {}", placing.devices, placing.mappings));
        let change = Command::Admin { who: "operator".into(), time, change: Change::ApplyFleet(fleet.into()) };
        self.world.control.administer(self.world.now, change, None);
        for (site, place) in self.sites.iter_mut().zip(placing.devices) {
            *site = place.map_or(*site, |it| it.0);
        }
        // A retired depot that is away has what it had not reported passed on.
        self.has_branches |= placing.closed.is_some();
        self.placings.push((self.now(), placing));
        self.run_for(TICK)
    }

    pub fn change(&mut self, change: impl FnOnce(&mut Placing)) -> Result<()> {
        let mut placing = self.placing();
        change(&mut placing);
        self.apply(placing)
    }

    /// Has a device send a value under a time, and returns the message's number.
    pub fn send(&mut self, way: Way, value: i64, time: Time) -> usize {
        let (message, sent_at, own) = (self.messages.len(), self.now(), self.sites[way as usize]);
        self.world.note(format_args!("== message {message} is {way:?} {value}, for d{own}"));
        let (arrived_at, is_owed, may_wait, may_have_twin, may_count, place, excuses) = Default::default();
        let home = self.placing().devices[way as usize].map(|it| it.0);
        let sent = Message {
            way,
            value,
            sent_at,
            arrived_at,
            home,
            is_owed,
            may_wait,
            may_have_twin,
            may_count,
            place,
            excuses,
        };
        self.messages.push(sent);
        if !way.is_by_broker() {
            self.send_again(message, 0, time);
        }
        let is_shared = match way {
            Way::Untimed => self.shares_untimed,
            Way::Changes => self.shares_changes,
            _ => self.is_shared,
        };
        for depot in (0..DEPOTS).filter(|&it| way.is_by_broker() && (it == own || is_shared)) {
            self.brokers[depot].publish(message, way.sensor(), way.text(value, time, message));
        }
        message
    }

    /// As [`Scene::send`], for a device that this depot's gateway has heard, wherever the fleet has it. A request is made once, and at once.
    pub fn send_at(&mut self, depot: usize, way: Way, value: i64) -> Result<()> {
        let site = std::mem::replace(&mut self.sites[way as usize], depot);
        self.send(way, value, self.now());
        if let Some(request) = self.requests.pop_if(|_| !way.is_by_broker()) {
            ensure!(self.post(&request)?, "d{depot} has not taken a request");
        }
        self.sites[way as usize] = site;
        Ok(())
    }

    /// Every depot that runs comes to its broker now, so that they date their queues alike.
    pub fn connect_together(&mut self) {
        (self.off_broker, self.stalled) = (None, None);
        for depot in 0..DEPOTS {
            if self.is_open(Node::Depot(depot)) && self.door(Node::Depot(depot)).held.is_none() {
                self.connect(depot);
            }
        }
    }

    fn connect(&mut self, depot: usize) {
        self.brokers[depot].disconnect();
        self.connected_at[depot] = self.now();
        self.doors.entry(Node::Depot(depot)).or_default().connect(&self.world.sites[depot], self.world.now);
    }

    /// A gateway makes a request again, or a frame is heard again under another `time`.
    pub fn send_again(&mut self, message: usize, after: Millis, time: Time) {
        self.requests.push(Request { message, due_at: self.now() + after, time });
    }

    /// Does it to the machine's other files too.
    pub fn act(&mut self, action: Action) -> Result<()> {
        self.has_branches |= matches!(action, Action::Wipe { .. } | Action::Restore { .. } | Action::Displace { .. });
        match action {
            Action::Backup { depot } => {
                let files = self.door(Node::Depot(depot)).files.copy();
                self.backups.insert(depot, files);
            }
            Action::Wipe { depot } | Action::Restore { depot } => {
                self.note_loss(Node::Depot(depot))?;
                let backup = self.backups.get(&depot).filter(|_| matches!(action, Action::Restore { .. }));
                self.doors.insert(Node::Depot(depot), backup.map_or_else(Door::default, Door::with));
            }
            Action::Displace { depot } => {
                self.note_loss(Node::Copy(depot))?;
                let own = self.door(Node::Depot(depot)).files.clone();
                self.doors.insert(Node::Copy(depot), Door::with(self.backups.get(&depot).unwrap_or(&own)));
            }
            Action::StopCopy { depot } => self.note_loss(Node::Copy(depot))?,
            _ => {}
        }
        self.world.act(action).and_then(|()| self.tend_doors())
    }

    pub fn door(&mut self, node: Node) -> &mut Door {
        self.doors.entry(node).or_default()
    }

    /// What a disk has acknowledged is safe only if it counts there, in log that a hub has.
    fn note_loss(&mut self, node: Node) -> Result<()> {
        let depot = node.depot().expect("only a depot has such a disk");
        if node == Node::Copy(depot) && !self.world.copies.contains_key(&depot) {
            return Ok(());
        }
        let source = oracle::all_sources(&mut self.world)?.remove(depot);
        let (site, is_current) = (self.world.site(node), |it: &&tiertrack_depot::Depot<_>| {
            source.log.as_deref() == Some(&it.log_id().to_string())
        });
        let copied_to = source.copied_to.filter(|_| site.process.as_ref().filter(is_current).is_some());
        let mut safe = oracle::counted_in(&self.world, depot, site.log())?;
        safe.retain(|it| Some(it.logged_at) <= copied_to);
        for (&no, _) in self.holders.iter().filter(|it| it.1.contains(&node)) {
            let (way, value) = (self.messages[no].way, self.messages[no].value);
            let equal = self.messages.iter().filter(|it| (it.way, it.value) == (way, value)).count();
            if safe.iter().filter(|it| (&it.sensor, it.value) == (&way.sensor(), value)).count() < equal {
                self.messages[no].excuses.push(Excuse::DiskLost);
            }
        }
        Ok(())
    }

    pub fn crash_broker(&mut self, depot: usize) {
        self.world.note(format_args!("== the broker of d{depot} crashes"));
        let before = Vec::from_iter(self.brokers[depot].waiting());
        self.brokers[depot].crash();
        let after = Vec::from_iter(self.brokers[depot].waiting());
        after.iter().for_each(|&no| self.messages[no].may_have_twin = true);
        let is_untimed = |no: &usize| self.messages[*no].way == Way::Untimed;
        // A change that it has forgotten leaves the next looking like the last.
        let forgotten = before.iter().filter(|no| !after.contains(no) && self.messages[**no].way == Way::Changes);
        let next =
            forgotten.flat_map(|&no| (no..self.messages.len()).filter(|&it| self.messages[it].way == Way::Changes));
        for no in Vec::from_iter(after.iter().copied().filter(is_untimed).chain(next)) {
            self.messages[no].excuses.push(Excuse::BrokerCrashed);
        }
        self.door(Node::Depot(depot)).held = None;
    }

    pub fn run_for(&mut self, millis: Millis) -> Result<()> {
        for _ in 0..millis / TICK {
            self.world.run_for(TICK)?;
            self.tend_doors()?;
            (0..DEPOTS).try_for_each(|depot| self.serve_broker(depot))?;
            let now = self.now();
            for request in Vec::from_iter(self.requests.extract_if(.., |it| it.due_at <= now)) {
                if !self.post(&request)? {
                    self.requests.push(Request { due_at: now + self.rng.i64(200..3000), ..request });
                }
            }
        }
        Ok(())
    }

    fn tend_doors(&mut self) -> Result<()> {
        let copies = Vec::from_iter(self.world.copies.keys().map(|&depot| Node::Copy(depot)));
        (0..DEPOTS).map(Node::Depot).chain(copies).for_each(|node| _ = self.is_open(node));
        Ok(())
    }

    /// Whether it takes messages. One whose power has gone in a write is stopped.
    fn is_open(&mut self, node: Node) -> bool {
        let (at, door) = (self.world.now, self.doors.entry(node).or_default());
        let is_open = door.tend(self.world.site_mut(node), at);
        if door.has_failed(self.world.site(node)) {
            self.world.note(format_args!("{node} loses power"));
            *door = Door::with(&door.files);
            self.world.stop(node, Host::Off);
            self.world.survey_paths();
            return false;
        }
        is_open
    }

    fn is_lost(&mut self) -> bool {
        self.rng.u32(0..100) < self.losses
    }

    /// Returns whether the gateway has had a reply.
    fn post(&mut self, &Request { message, time, .. }: &Request) -> Result<bool> {
        let Message { way, value, .. } = self.messages[message];
        let depot = self.sites[way as usize];
        let has_copy = self.world.copies.get(&depot).is_some_and(|it| it.site.process.is_some());
        let node = if has_copy && self.rng.bool() { Node::Copy(depot) } else { Node::Depot(depot) };
        if !self.is_open(node) {
            return Ok(false);
        }
        let (at, key, door) = (self.world.now, format!("key {message}"), self.doors.entry(node).or_default());
        let (is_known, body) = (door.has(&way.sensor()), way.text(value, time, message));
        let key = (self.has_keys && way != Way::Frames).then_some(key.as_str());
        let receipt = door.post(self.world.site_mut(node), at, way.form(), (body, key));
        self.world.note(format_args!("{node} is sent message {message}: {receipt:?}"));
        self.note_arrival(message, node, is_known);
        let Some(receipt) = receipt.filter(|_| self.is_open(node) && !self.is_lost()) else { return Ok(false) };
        self.note_acknowledgement(message, node, !receipt.rejected.is_empty());
        Ok(true)
    }

    fn serve_broker(&mut self, depot: usize) -> Result<()> {
        let (node, at) = (Node::Depot(depot), self.world.now);
        let is_open = self.is_open(node);
        let is_off = self.off_broker == Some(depot) || self.door(node).has_left_its_broker();
        let is_parting = self.door(node).is_parting();
        self.door(node).held.take_if(|held| is_off || is_parting && held.is_empty());
        if self.door(node).held.is_none() {
            self.brokers[depot].disconnect();
            if !is_open || is_off || self.rng.u32(0..10) > 0 {
                return Ok(());
            }
            self.connect(depot);
        }
        let is_stalled = self.stalled == Some(depot);
        for (message, publication) in if is_stalled { Vec::new() } else { self.brokers[depot].send() } {
            let Message { way, value, sent_at, .. } = self.messages[message];
            let is_like = |it: &Message| (it.way, it.value) == (way, value);
            // The last connection may have ended before it came, or before it was logged.
            // A change on a new connection also looks like what a broker sends again after a crash.
            let may_be_again = publication.is_marked || way == Way::Changes && sent_at <= self.connected_at[depot];
            if may_be_again && self.brokers[depot].reuses_ids && self.messages[..message].iter().any(is_like) {
                self.messages[message].excuses.push(Excuse::IdReused);
            }
            // A depot has seen its broker go round once a new message has followed a ping, unless it has lost its disk since.
            let is_seen = self.new_sent_at[depot].is_some_and(|(first, last)| last > first + PING_EVERY);
            let may_reuse = self.brokers[depot].reuses_ids || !is_seen || self.has_branches;
            self.messages[message].may_have_twin |= may_be_again && may_reuse;
            if self.is_lost() {
                self.door(node).held = None;
            }
            if !publication.is_marked && self.door(node).held.is_some() {
                self.new_sent_at[depot] = Some((self.new_sent_at[depot].map_or(self.now(), |it| it.0), self.now()));
            }
            self.doors.entry(node).or_default().receive(self.world.site(node), at, (message, publication));
        }
        if !is_open {
            return Ok(());
        }
        if !is_stalled && self.door(node).held.is_some() {
            self.answer_pings(depot);
        }
        let held = Vec::from_iter(self.door(node).held.iter().flatten().map(|it| it.0));
        let known = Vec::from_iter(held.iter().map(|&no| self.doors[&node].has(&self.messages[no].way.sensor())));
        let taken = self.doors.entry(node).or_default().take_held(self.world.site_mut(node), at);
        if !held.is_empty() {
            self.world.note(format_args!("{node} takes {held:?} from its broker: {taken:?}"));
        }
        held.into_iter().zip(known).for_each(|(message, is_known)| self.note_arrival(message, node, is_known));
        let taken = match taken {
            _ if !self.is_open(node) => return Ok(()),
            Ok(taken) => taken,
            Err(IntakeError::Log(error)) => bail!("{node} cannot log, though nothing is wrong with its disk: {error}"),
            Err(_) => return Ok(()),
        };
        for (message, id, is_rejected) in taken {
            if self.is_lost() {
                self.door(node).held = None;
            }
            if self.door(node).held.is_some() {
                self.brokers[depot].acknowledge(id);
                self.note_acknowledgement(message, node, is_rejected);
            }
        }
        let (door, site) = (self.doors.entry(node).or_default(), self.world.site(node));
        if door.held.as_ref().is_some_and(Vec::is_empty)
            && if self.are_brokers_far { door.wants_ping(site, at) } else { !is_stalled && self.rng.bool() }
        {
            door.ping(site, at);
            // A broker that has more sends that first.
            if !self.are_brokers_far && self.brokers[depot].is_empty() {
                self.answer_pings(depot);
            }
        }
        Ok(())
    }

    fn answer_pings(&mut self, depot: usize) {
        let node = Node::Depot(depot);
        self.doors.entry(node).or_default().answer_pings(self.world.site(node), self.world.now);
    }

    /// What has been in force for a way's device, unless that has changed since shortly before `time`.
    fn in_force_since(&self, way: Way, time: Time) -> Option<(Option<(usize, usize)>, i64)> {
        let state = |it: &(Time, Placing)| (it.1.devices[way as usize], it.1.mappings);
        let first = self.placings.iter().rposition(|it| it.0 <= time - AROUND_A_CHANGE)?;
        Some(state(&self.placings[first])).filter(|&own| self.placings[first..].iter().all(|it| state(it) == own))
    }

    fn note_arrival(&mut self, no: usize, node: Node, is_known: bool) {
        let (&Message { way, sent_at, .. }, now) = (&self.messages[no], self.now());
        let first = self.placings.iter().rposition(|it| it.0 <= sent_at - AROUND_A_CHANGE).unwrap_or(0);
        let was_in_fleet = self.placings[first..].iter().any(|it| it.1.devices[way as usize].is_some());
        let layout = self.world.site(node).process.as_ref().and_then(|it| it.layout());
        let is_up_to_date = layout.is_some_and(|it| it.fleet == self.world.control.state.catalog().fleet_version);
        let may_be_passed_on = way.is_by_broker() && self.passes_to_one_that_has_it(node, &way.sensor());
        // A depot goes by the labels and mappings that it has for a sensor that it knows, or has yet to release.
        let is_read = is_known || way.is_by_broker() && self.unreleased_departure(node, &way.sensor()).is_some();
        let place = self.in_force_since(way, sent_at).filter(|_| is_up_to_date || !is_read);
        let place = place.and_then(|(place, mappings)| place.map(|(depot, owner)| (depot, owner, mappings)));
        // A retirement takes effect when the depot hears of it.
        let heard = &self.world.site(node).log().tip().facts.heard;
        let was_unheard = heard.last().is_some_and(|it| it.0 >= sent_at);
        self.kept.extend((!is_known).then_some((no, node.depot(), now)));
        let message = &mut self.messages[no];
        message.may_count |= was_in_fleet || is_known || was_unheard || may_be_passed_on;
        if place.is_none_or(|it| node.depot() == Some(it.0)) {
            message.place =
                if message.arrived_at.is_none() { place } else { message.place.filter(|_| message.place == place) };
            message.arrived_at.get_or_insert(now);
        }
    }

    /// Once this depot has released a sensor, it passes on nothing that is new.
    fn unreleased_departure(&self, node: Node, sensor: &str) -> Option<&Departure> {
        let layout = self.world.site(node).process.as_ref()?.layout()?;
        let stay = layout.stays.iter().rfind(|stay| layout.sensors[usize::from(*stay.0)].name == sensor)?;
        stay.1.left.as_ref().filter(|left| left.version > self.world.site(node).log().tip().facts.released)
    }

    /// Whether a sensor has left this depot for one whose log has yet to hear that it is retired. What that is sent still counts.
    fn passes_to_one_that_has_it(&self, node: Node, sensor: &str) -> bool {
        self.unreleased_departure(node, sensor).is_some_and(|left| {
            let depot = left.now_at.0 as usize;
            let heard = self.world.sites[depot].log().tip().facts.heard.last().map_or(0, |it| it.1.fleet);
            let sensors = &self.world.control.state.catalog().depots[depot].sensors;
            sensors.iter().any(|it| it.name == sensor && it.is_working_in(heard))
        })
    }

    fn note_acknowledgement(&mut self, no: usize, node: Node, is_rejected: bool) {
        let Message { way, sent_at, .. } = self.messages[no];
        let first = self.placings.iter().rposition(|it| it.0 <= sent_at - AROUND_A_CHANGE).unwrap_or(0);
        let is_here = |it: &(Time, Placing)| it.1.devices[way as usize].map(|place| place.0) == node.depot();
        let has_stayed = self.placings[first..].iter().all(is_here);
        let has_had = self.world.site(node).process.as_ref().is_some_and(|it| it.has_had(&way.sensor()));
        // Nothing shows that a message without a time is from before a retirement.
        // Nor a changed value from its very millisecond, which is dated in the next.
        let is_at_retirement = self.placings.iter().any(|it| it.0 == sent_at && it.1.devices[way as usize].is_none());
        let can_count = match way {
            Way::Untimed => !self.has_been_retired(way, sent_at),
            _ => way != Way::Changes || !is_at_retirement,
        };
        // A depot's key is not believed for good.
        let is_old = |it: &&(Time, Placing)| it.0 + TAKEN_AFTER_RELEASE.as_millis() < self.now();
        let is_long_after_a_move = self.placings[first..].iter().filter(is_old).any(|it| !is_here(it));
        let message = &mut self.messages[no];
        let is_home = way.is_by_broker() && message.home == node.depot();
        self.holders.entry(no).or_default().push(node);
        // At a shared broker, more can wait as twins than have counted: see the known issue.
        let may_be_twin = self.shares_untimed && is_home && !has_stayed;
        message.may_wait |= way == Way::Untimed && (is_long_after_a_move && is_home || may_be_twin);
        message.is_owed |= has_stayed || has_had && !is_rejected || is_home && can_count;
        // A depot that has yet to hear of a sensor's return keeps what a broker sends, as well as rejecting it.
        message.excuses.extend((is_rejected && has_stayed && !way.is_by_broker()).then_some(Excuse::Rejected));
    }

    /// Whether a way's device has been out of the fleet, since shortly before `time`.
    fn has_been_retired(&self, way: Way, time: Time) -> bool {
        let first = self.placings.iter().rposition(|it| it.0 <= time - AROUND_A_CHANGE).unwrap_or(0);
        self.placings[first..].iter().any(|it| it.1.devices[way as usize].is_none())
    }

    /// Ends every fault, waits until all has been delivered and judged, and asks the oracle.
    pub fn finish(&mut self) -> Result<()> {
        self.come_to_rest()?;
        self.excuse_those_at_changes();
        for no in 0..self.messages.len() {
            let Message { way, sent_at, .. } = self.messages[no];
            let was_retired = self.has_been_retired(way, sent_at);
            let is_back = self.placings.iter().any(|it| it.0 > sent_at && it.1.devices[way as usize].is_some());
            let message = &mut self.messages[no];
            message.may_wait |= was_retired;
            // It was kept since its queue began before the retirement.
            message.may_count |= way == Way::Untimed && message.is_owed && is_back;
        }
        oracle::check(&mut self.world, &self.messages, self.has_branches, self.shares_untimed)
    }

    pub fn come_to_rest(&mut self) -> Result<()> {
        (self.losses, self.off_broker, self.stalled) = (0, None, None);
        for depot in 0..DEPOTS {
            let disk = self.world.sites[depot].disk();
            (disk.fails_in_write, disk.spared_writes) = (None, 0);
            self.door(Node::Depot(depot)).files.fail_after(usize::MAX);
            self.act(Action::StopCopy { depot })?;
        }
        self.act(Action::Heal)?;
        let (healed_at, mut quiet_since) = (self.now(), self.now());
        for _ in 0..600 {
            self.run_for(1000)?;
            let sources = oracle::all_sources(&mut self.world)?;
            // What a depot took of a retired device waits for an operator. Any other that is still pending is missed as lost.
            let may_be_pending = self.now() > healed_at + 120_000 && self.placing().devices.contains(&None);
            let is_settled = |(depot, it): (usize, &tiertrack_protocol::answers::Source)| {
                let log = self.world.sites[depot].log();
                let waiting = oracle::waiting_at(&self.world, depot).unwrap_or_default();
                (it.pending as usize == waiting.iter().filter(|it| it.1.awaits_operator()).count() || may_be_pending)
                    && match self.placing().closed == Some(depot) {
                        true => it.covered_to >= log.tip().last_reading_logged_at(),
                        false => !it.stale && it.covered_to >= log.tip().last_logged_at(),
                    }
                    && log.gaps().is_empty()
            };
            if !(self.requests.is_empty()
                && (0..DEPOTS)
                    .all(|it| self.brokers[it].is_empty() || self.doors[&Node::Depot(it)].has_left_its_broker())
                && sources.iter().enumerate().all(is_settled))
            {
                quiet_since = self.now();
            } else if self.now() > quiet_since + 15_000 {
                return Ok(());
            }
        }
        let sources = oracle::all_sources(&mut self.world)?;
        ensure!(false, "it does not come to rest: {sources:?}");
        Ok(())
    }

    /// A change that follows a message closely was not known when that came.
    fn excuse_those_at_changes(&mut self) {
        for &(no, depot, came_at) in &self.kept {
            let way = self.messages[no].way as usize;
            let puts_it_there = |(applied, placing): &(Time, Placing)| {
                (came_at..came_at + AROUND_A_CHANGE).contains(applied) && placing.devices[way].map(|it| it.0) == depot
            };
            self.messages[no].may_count |= self.placings.iter().any(puts_it_there);
        }
        for message in &mut self.messages {
            let (way, at) = (message.way as usize, message.arrived_at.unwrap_or(message.sent_at));
            for pair in self.placings.windows(2) {
                let [(_, before), (applied, after)] = pair else { unreachable!() };
                let is_near = (at..at + AROUND_A_CHANGE).contains(applied);
                let has_left = before.devices[way].map(|it| it.0) != after.devices[way].map(|it| it.0);
                if is_near && (before.devices[way], before.mappings) != (after.devices[way], after.mappings) {
                    (message.place, message.may_count) = (None, true);
                    message.excuses.extend((has_left && after.devices[way].is_none()).then_some(Excuse::AtAChange));
                }
            }
        }
    }
}
