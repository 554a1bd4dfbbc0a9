//! One real hub, under its daemon's own [`Driver`]. Its store and the archive are on disk, and it dials the roots over TLS.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tiertrack::clock;
use tiertrack::daemon::hub::{Driver, Storage};
use tiertrack::link::{Arrival, Dialer, Links};
use tiertrack::pki::Role;
use tiertrack_hub::{Config, Hub};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::{Effect, Effects, Route};
use tokio::time::Instant;

use super::links::{Endpoint, Network, Packet, TO_ROOTS};
use super::mailbox::Mailbox;
use super::meter::Meter;

pub enum Input {
    Packet(Packet),
    Start,
    Kill,
    /// These two have crossed the backbone. Each has the run that it belongs to.
    ToRoots(u64, Vec<Effect>),
    FromRoots(u64),
}

pub struct HubSite {
    pub number: usize,
    pub name: String,
    pub roots: Vec<Route>,
    pub watched: Vec<Route>,
    pub watchers: Vec<String>,
    pub dialer: Dialer,
    pub storage: Storage,
    pub network: Arc<Network>,
    pub endpoint: Endpoint,
    pub meter: Arc<Meter>,
}

/// What dies with the hub's process.
struct Process {
    run: u64,
    driver: Driver,
    uplinks: Links,
    /// Each with when it is due. Only the first has a place in the mailbox, since a daemon too reads one chunk of a link at a time.
    from_roots: VecDeque<(Instant, Arrival)>,
    wake_at: Mono,
}

impl HubSite {
    pub async fn run(mut self, mut mailbox: Mailbox<Input>) {
        loop {
            match mailbox.next().await.0 {
                Input::Start => {
                    self.network.is_listening[self.number].store(true, Relaxed);
                    self.run_until_killed(self.start(), &mut mailbox).await;
                    self.network.is_listening[self.number].store(false, Relaxed);
                    self.endpoint.close_all();
                }
                Input::Packet(packet) => drop(self.endpoint.receive(packet)),
                Input::Kill | Input::ToRoots(..) | Input::FromRoots(..) => {}
            }
        }
    }

    fn start(&self) -> Process {
        let (roots, watched, run) = (self.roots.clone(), self.watched.clone(), rand::random());
        let config = Config { roots, watched, run, has_archive: self.storage.archive.is_some() };
        let key = PretendKey::hub(&self.name).under_roots_of(Arc::new(self.dialer.identity.clone()));
        let hub = Hub::new(config, clock::now()).with_notary(key).with_watchers(self.watchers.clone());
        let driver = Driver::start(hub, &self.name, &self.storage, &mut Default::default());
        let uplinks = Links::new(Some((self.dialer.clone(), Role::Root)), None);
        let driver = driver.expect("the run's own folders work");
        Process { run, driver, uplinks, from_roots: VecDeque::new(), wake_at: Mono::ZERO }
    }

    async fn run_until_killed(&mut self, mut process: Process, mailbox: &mut Mailbox<Input>) {
        loop {
            self.meter.charge();
            // The uplinks' tasks share this thread.
            tokio::task::yield_now().await;
            let effects = tokio::select! {
                biased;
                arrival = process.uplinks.next() => match arrival {
                    Arrival::Tick => process.driver.hear(arrival, || None),
                    _ => {
                        process.from_roots.push_back((Instant::now() + TO_ROOTS, arrival));
                        if process.from_roots.len() == 1 {
                            self.cross_backbone(Input::FromRoots(process.run));
                        }
                        continue;
                    }
                },
                finished = process.driver.next_finished() => process.driver.finish(finished),
                (input, late) = mailbox.next() => {
                    self.meter.note_lateness(late);
                    if matches!(input, Input::Kill) {
                        return;
                    }
                    let Some(arrival) = self.take(&mut process, input) else { continue };
                    process.driver.hear(arrival, || self.next_waiting(mailbox))
                }
            };
            self.carry(&mut process, effects);
        }
    }

    fn next_waiting(&mut self, mailbox: &mut Mailbox<Input>) -> Option<Arrival> {
        loop {
            let (Input::Packet(packet), late) = mailbox.next_due_if(|input| matches!(input, Input::Packet(_)))? else {
                return None;
            };
            self.meter.note_lateness(late);
            if let Some(arrival) = self.endpoint.receive(packet) {
                return Some(arrival);
            }
        }
    }

    /// What the hub must hear of it, if anything.
    fn take(&mut self, process: &mut Process, input: Input) -> Option<Arrival> {
        match input {
            Input::Packet(packet) => return self.endpoint.receive(packet),
            Input::FromRoots(run) if run == process.run => {
                let (_, arrival) = process.from_roots.pop_front()?;
                if let Some(&(due, _)) = process.from_roots.front() {
                    self.network.hubs[self.number].send_at(due.max(Instant::now()), Input::FromRoots(run));
                }
                return Some(arrival);
            }
            Input::ToRoots(run, actions) if run == process.run => {
                process.uplinks.apply(Effects { actions, wake_at: process.wake_at })
            }
            _ => {}
        }
        None
    }

    fn carry(&mut self, process: &mut Process, Effects { actions, wake_at }: Effects) {
        process.wake_at = wake_at;
        process.uplinks.apply(Effects { actions: Vec::new(), wake_at });
        let mut upward = Vec::new();
        for action in actions {
            let is_upward = match &action {
                Effect::Dial(_, route) => self.roots.contains(route),
                Effect::Send(conn, _) | Effect::Close(conn) => !self.endpoint.has(*conn),
            };
            if is_upward { upward.push(action) } else { self.endpoint.carry(action) }
        }
        if !upward.is_empty() {
            self.cross_backbone(Input::ToRoots(process.run, upward));
        }
    }

    fn cross_backbone(&self, input: Input) {
        self.network.hubs[self.number].send_at(Instant::now() + TO_ROOTS, input);
    }
}
