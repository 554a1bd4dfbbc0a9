//! Two neighbouring hubs and their depots, on one thread.
//!
//! They are the real state machines, and the hubs dial the roots over real TLS. What is simulated is the rest: the
//! depots' logs are in memory, and their links are a queue with no delay and no loss. A depot's only fallback is the
//! other hub of its pair.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_all;
use tiertrack::clock;
use tiertrack::link::{Arrival, Dialer, Links};
use tiertrack::pki::Role;
use tiertrack::workload::sensors::DepotTrace;
use tiertrack_depot::{self as depot, Depot, Incoming};
use tiertrack_hub::{self as hub, Hub};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_protocol::{Conn, Effect, Effects, Peer, Route};
use tiertrack_query::{MemoryLog, Millis};
use tokio::sync::mpsc;

use super::tally::Diary;

/// Sensors report once a second, at one of this many phases.
const PHASES: Millis = 10;

/// Hubs and depots are numbered within their pair.
pub enum Order {
    Crash(usize),
    Restart(usize),
    Cut(usize),
    Reconnect(usize),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Node {
    Hub(usize),
    Depot(usize),
}

pub struct HubSite {
    route: Route,
    dialer: Dialer,
    running: Option<(Hub, Links)>,
}

impl HubSite {
    pub fn new(name: &str, dialer: Dialer) -> HubSite {
        HubSite { route: Route { name: name.into(), address: String::new() }, dialer, running: None }
    }
}

struct DepotSite {
    machine: Depot<MemoryLog>,
    trace: DepotTrace,
    diary: Arc<Diary>,
    wake_at: Millis,
    read_at: Millis,
    is_cut: bool,
}

pub struct Pair {
    roots: Vec<Route>,
    hubs: Vec<HubSite>,
    depots: Vec<DepotSite>,
    /// Each end of each depot's link, and its other end.
    wires: HashMap<(Node, Conn), (Node, Conn)>,
    last_accepted: Conn,
    queue: VecDeque<(Node, Arrival)>,
}

impl Pair {
    pub fn new(roots: Vec<Route>, hubs: Vec<HubSite>) -> Pair {
        Pair { roots, hubs, depots: Vec::new(), wires: HashMap::new(), last_accepted: 0, queue: VecDeque::new() }
    }

    /// Returns the depot's number.
    pub fn add_depot(&mut self, name: &str, home: usize, trace: DepotTrace, diary: Arc<Diary>) -> usize {
        let ring = self.hubs[home..].iter().chain(&self.hubs[..home]);
        let hubs = ring.map(|hub| hub.route.clone()).collect();
        let (config, now) = (
            depot::Config { hubs, boot: rand::random(), retention: 0, longest_for: 0, look_back: Default::default() },
            clock::now(),
        );
        let machine = Depot::new(config, MemoryLog::new(), now).expect("an empty log has no note to misread");
        let identity = Arc::new(self.hubs[home].dialer.identity.clone());
        let machine = machine.with_notary(PretendKey::depot(name).under_roots_of(identity));
        let read_at = now.mono.as_millis() + rand::random_range(0..PHASES) * 1000 / PHASES;
        self.depots.push(DepotSite { machine, trace, diary, wake_at: 0, read_at, is_cut: false });
        self.depots.len() - 1
    }

    /// Ends when `orders` does.
    pub async fn run(mut self, mut orders: mpsc::UnboundedReceiver<Order>) {
        (0..self.hubs.len()).for_each(|hub| self.obey(Order::Restart(hub)));
        loop {
            let wake_at = self.wake_depots();
            while let Some((node, arrival)) = self.queue.pop_front() {
                self.deliver(node, &arrival);
                tokio::task::coop::consume_budget().await;
            }
            let wake_at = self.depots.iter().map(|depot| depot.wake_at).fold(wake_at, Millis::min);
            let wait = Duration::from_millis((wake_at - clock::now().mono.as_millis()).max(0) as u64);
            let uplinks = self.hubs.iter_mut().enumerate().map(|(hub, site)| {
                Box::pin(async move {
                    let Some((_, links)) = &mut site.running else { return std::future::pending().await };
                    (Node::Hub(hub), links.next().await)
                })
            });
            let from_above = async { select_all(uplinks).await.0 };
            tokio::select! {
                event = from_above => self.queue.push_back(event),
                order = orders.recv() => match order {
                    Some(order) => self.obey(order),
                    None => return,
                },
                () = tokio::time::sleep(wait) => {}
            }
        }
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Crash(hub) => {
                self.hubs[hub].running = None;
                self.sever(Node::Hub(hub));
            }
            Order::Restart(hub) => {
                let config = hub::Config {
                    roots: self.roots.clone(),
                    watched: Vec::new(),
                    run: rand::random(),
                    has_archive: false,
                };
                let HubSite { route, dialer, .. } = &self.hubs[hub];
                let key = PretendKey::hub(&route.name).under_roots_of(Arc::new(dialer.identity.clone()));
                let links = Links::new(Some((self.hubs[hub].dialer.clone(), Role::Root)), None);
                let machine = Hub::new(config, clock::now()).with_notary(key);
                self.hubs[hub].running = Some((machine, links));
            }
            Order::Cut(depot) => {
                self.depots[depot].is_cut = true;
                self.sever(Node::Depot(depot));
            }
            Order::Reconnect(depot) => self.depots[depot].is_cut = false,
        }
    }

    fn sever(&mut self, node: Node) {
        for ((end, conn), _) in self.wires.extract_if(|near, far| near.0 == node || far.0 == node) {
            self.queue.push_back((end, Arrival::Closed(conn)));
        }
    }

    /// Logs the readings and queues the ticks that are due. Returns when readings are next due.
    fn wake_depots(&mut self) -> Millis {
        let mut read_at = Millis::MAX;
        let mono = clock::now().mono.as_millis();
        for (number, depot) in self.depots.iter_mut().enumerate() {
            if depot.read_at <= mono {
                depot.read_at += ((mono - depot.read_at) / 1000 + 1) * 1000;
                depot.read_sensors();
            }
            if depot.wake_at <= mono {
                self.queue.push_back((Node::Depot(number), Arrival::Tick));
            }
            read_at = read_at.min(depot.read_at);
        }
        read_at
    }

    fn deliver(&mut self, node: Node, arrival: &Arrival) {
        let actions = match node {
            Node::Depot(depot) => {
                let effects = self.depots[depot].machine.step(clock::now(), arrival.event());
                self.depots[depot].wake_at = effects.wake_at.as_millis();
                effects.actions
            }
            Node::Hub(hub) => {
                let Some((machine, links)) = &mut self.hubs[hub].running else { return };
                let Effects { actions, wake_at } = machine.step(clock::now(), arrival.event());
                // A machine numbers the links that it dials with odd numbers.
                let (actions, downward) = actions.into_iter().partition(|action| {
                    let (Effect::Dial(conn, _) | Effect::Send(conn, _) | Effect::Close(conn)) = action;
                    conn % 2 == 1
                });
                links.apply(Effects { actions, wake_at });
                downward
            }
        };
        actions.into_iter().for_each(|action| self.carry(node, action));
    }

    fn carry(&mut self, from: Node, action: Effect) {
        match (action, from) {
            (Effect::Dial(conn, route), Node::Depot(depot)) => self.dial(depot, conn, &route),
            (Effect::Dial(..), Node::Hub(_)) => unreachable!("a hub dials only roots"),
            (Effect::Send(conn, bytes), _) => {
                if let Some(&(to, conn)) = self.wires.get(&(from, conn)) {
                    self.queue.push_back((to, Arrival::Received(conn, bytes)));
                }
            }
            (Effect::Close(conn), _) => {
                if let Some((to, conn)) = self.wires.remove(&(from, conn)) {
                    self.wires.remove(&(to, conn));
                    self.queue.push_back((to, Arrival::Closed(conn)));
                }
            }
        }
    }

    fn dial(&mut self, depot: usize, conn: Conn, route: &Route) {
        let hub = self.hubs.iter().position(|hub| hub.route.name == route.name && hub.running.is_some());
        let Some(hub) = hub.filter(|_| !self.depots[depot].is_cut) else {
            return self.queue.push_back((Node::Depot(depot), Arrival::Closed(conn)));
        };
        self.last_accepted += 2;
        let (near, far) = ((Node::Depot(depot), conn), (Node::Hub(hub), self.last_accepted));
        self.wires.extend([(near, far), (far, near)]);
        let peer = Peer { name: self.depots[depot].trace.depot().into(), serial: 0, is_hub: false };
        self.queue.extend([(far.0, Arrival::Accepted(far.1, peer)), (near.0, Arrival::Connected(conn))]);
    }
}

impl DepotSite {
    fn read_sensors(&mut self) {
        if !self.machine.is_admitted() {
            return;
        }
        let now = clock::now();
        let samples = self.trace.step(now.wall.to_time());
        let batch = samples.iter().map(|sample| {
            Ok(Incoming { sensor: &sample.sensor, time: sample.time, value: (sample.value * 1000.0).round() as i64 })
        });
        let receipt = self.machine.ingest(now, batch).expect("an admitted depot logs to memory");
        if let Some(logged_at) = receipt.logged_at {
            self.diary.note(logged_at, receipt.accepted as u64);
        }
    }
}
