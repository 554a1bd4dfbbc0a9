//! One real hub, on the threads that its daemon would give it. Its store is on disk, and it dials the roots over TLS.

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tiertrack::clock;
use tiertrack::link::{Arrival, Dialer, Links};
use tiertrack::pki::Role;
use tiertrack_hub::{Config, Hub, Rebuild};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::{Effect, Effects, Route};
use tiertrack_store::{Folder, Limits, Request, RequestId, Store};
use tokio::time::Instant;

use super::links::{Endpoint, Network, Packet, TO_ROOTS};
use super::mailbox::{Mailbox, Sender};
use super::meter::Meter;

/// As in the daemon: how often an idle store does its upkeep, and the least time between two syncs.
const IDLE: Duration = Duration::from_secs(1);
const SYNC_EVERY: Duration = Duration::from_millis(5);

pub enum Input {
    Packet(Packet),
    Start,
    Kill,
    /// With the run that it belongs to.
    Own(u64, Work),
}

pub enum Work {
    ToRoots(Vec<Effect>),
    Step(Box<dyn FnOnce(&mut Hub) -> Effects + Send>),
}

pub struct HubSite {
    pub number: usize,
    pub name: String,
    pub roots: Vec<Route>,
    pub watched: Vec<Route>,
    pub dialer: Dialer,
    pub store: (PathBuf, Limits),
    pub network: Arc<Network>,
    pub endpoint: Endpoint,
    pub meter: Arc<Meter>,
}

/// What dies with the hub's process.
struct Process {
    hub: Hub,
    uplinks: Links,
    wake_at: Mono,
    store: mpsc::Sender<Vec<(RequestId, Request)>>,
    caller: Caller,
}

/// How the process's other threads reach its hub.
#[derive(Clone)]
struct Caller {
    run: u64,
    sender: Sender<Input>,
    meter: Arc<Meter>,
}

impl Caller {
    fn step_after(&self, wait: Duration, step: impl FnOnce(&mut Hub) -> Effects + Send + 'static) {
        self.meter.charge();
        self.sender.send_at(Instant::now() + wait, Input::Own(self.run, Work::Step(Box::new(step))));
    }
}

impl HubSite {
    pub async fn run(mut self, mut mailbox: Mailbox<Input>) {
        let mut process: Option<Process> = None;
        loop {
            self.meter.charge();
            let Some(running) = &mut process else {
                match mailbox.next().await.0 {
                    Input::Start => process = Some(self.start()),
                    Input::Packet(packet) => drop(self.endpoint.receive(packet)),
                    Input::Kill | Input::Own(..) => {}
                }
                continue;
            };
            // The uplinks' tasks share this thread.
            tokio::task::yield_now().await;
            tokio::select! {
                biased;
                arrival = running.uplinks.next() => match arrival {
                    Arrival::Tick => self.step(running, |hub| hub.step(clock::now(), arrival.event())),
                    _ => running.caller.step_after(TO_ROOTS, move |hub| hub.step(clock::now(), arrival.event())),
                },
                (input, late) = mailbox.next() => {
                    self.meter.note_lateness(late);
                    if matches!(input, Input::Kill) {
                        self.network.is_listening[self.number].store(false, Relaxed);
                        self.endpoint.close_all();
                        process = None;
                    } else {
                        self.take(running, input);
                    }
                }
            }
        }
    }

    fn take(&mut self, process: &mut Process, input: Input) {
        match input {
            Input::Packet(packet) => {
                if let Some(arrival) = self.endpoint.receive(packet) {
                    self.step(process, |hub| hub.step(clock::now(), arrival.event()));
                }
            }
            Input::Own(run, work) if run == process.caller.run => match work {
                Work::ToRoots(actions) => process.uplinks.apply(Effects { actions, wake_at: process.wake_at }),
                Work::Step(step) => self.step(process, step),
            },
            Input::Own(..) | Input::Start | Input::Kill => {}
        }
    }

    fn start(&self) -> Process {
        let (run, sender) = (rand::random(), self.network.hubs[self.number].clone());
        let caller = Caller { run, sender, meter: self.meter.clone() };
        let (roots, watched) = (self.roots.clone(), self.watched.clone());
        let config = Config { roots, watched, run: rand::random(), has_archive: false };
        let mut hub = Hub::new(config, clock::now()).with_store(&self.name);
        hub.hand_out_heavy_frames();
        let ((store, requests), (folder, limits), keeper) = (mpsc::channel(), self.store.clone(), caller.clone());
        super::spawn("store", move || {
            let store = Store::open(Box::new(Folder::new(&folder)), limits).expect("the run's own folder works");
            keep(store, &requests, &keeper);
        });
        self.network.is_listening[self.number].store(true, Relaxed);
        let uplinks = Links::new(Some((self.dialer.clone(), Role::Root)), None);
        Process { hub, uplinks, wake_at: Mono::ZERO, store, caller }
    }

    fn step(&mut self, process: &mut Process, step: impl FnOnce(&mut Hub) -> Effects) {
        let Effects { actions, wake_at } = step(&mut process.hub);
        process.wake_at = wake_at;
        process.uplinks.apply(Effects { actions: Vec::new(), wake_at });
        let Process { hub, caller, store, .. } = process;
        let mut upward = Vec::new();
        for action in actions {
            let is_upward = match &action {
                Effect::Dial(_, route) => self.roots.contains(route),
                Effect::Send(conn, _) | Effect::Close(conn) => !self.endpoint.has(*conn),
            };
            if is_upward { upward.push(action) } else { self.endpoint.carry(action) }
        }
        if !upward.is_empty() {
            caller.sender.send_at(Instant::now() + TO_ROOTS, Input::Own(caller.run, Work::ToRoots(upward)));
        }
        let requests = hub.store_requests();
        if !requests.is_empty() {
            store.send(requests).expect("the store's thread runs as long as its hub");
        }
        while let Some(frame) = hub.next_heavy_frame() {
            let caller = caller.clone();
            std::thread::spawn(move || {
                let frame = frame.decode();
                caller.step_after(Duration::ZERO, |hub| hub.frame_decoded(clock::now(), frame));
            });
        }
        while let Some(Rebuild { want, fetched }) = hub.next_rebuild() {
            let caller = caller.clone();
            std::thread::spawn(move || {
                let values = tiertrack_depot::values_from_copy(&want, fetched);
                caller.step_after(Duration::ZERO, move |hub| hub.rebuilt(clock::now(), &want, values));
            });
        }
    }
}

fn keep(mut store: Store, inbox: &mpsc::Receiver<Vec<(RequestId, Request)>>, caller: &Caller) {
    let (opened_at, mut has_work) = (Instant::now(), true);
    loop {
        let mut requests = match inbox.recv_timeout(if has_work { Duration::ZERO } else { IDLE }) {
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
            received => received.unwrap_or_default(),
        };
        requests.extend(inbox.try_iter().flatten());
        let began = Instant::now();
        store.set_uptime(opened_at.elapsed());
        let (replies, health) = (store.serve(requests), store.health());
        caller.step_after(Duration::ZERO, move |hub| hub.store_replied(clock::now(), replies, &health));
        let until = Instant::now() + began.elapsed().clamp(SYNC_EVERY, 10 * SYNC_EVERY);
        has_work = true;
        while has_work && Instant::now() < until {
            has_work = store.tend();
        }
        std::thread::sleep(SYNC_EVERY.saturating_sub(began.elapsed()));
    }
}
