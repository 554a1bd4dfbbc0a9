//! Many depots on one thread. Each is the real state machine with its log in memory, and with no HTTP, TLS or disk.

use std::sync::Arc;
use std::time::Duration;

use tiertrack::clock;
use tiertrack_depot::{Config, Depot};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::{Effects, Event, Route};
use tiertrack_query::MemoryLog;
use tokio::time::Instant;

use super::gateway::Gateway;
use super::links::{Endpoint, Network, Packet};
use super::mailbox::Mailbox;
use super::meter::Meter;

/// Real depots have cores of their own. When all are busy at once here, hubs and roots should wait least.
const NICENESS: i32 = 3;

pub enum Input {
    Packet(Packet),
    /// With its image if it has one, or else with an empty disk. If it was running, its gateway sends everything again.
    Start,
    TakeImage,
    Stop,
    Cut,
    Reconnect,
    Tick(Mono),
    Read,
}

pub struct DepotSite {
    number: usize,
    key: PretendKey,
    hubs: Arc<[Route]>,
    network: Arc<Network>,
    endpoint: Endpoint,
    gateway: Gateway,
    machine: Option<Depot<MemoryLog>>,
    image: Option<MemoryLog>,
    /// Of the earliest tick that is on its way. Extra ticks are harmless, so that is never put off.
    wake_at: Mono,
}

pub async fn run(mut depots: Vec<DepotSite>, mut mailbox: Mailbox<(usize, Input)>, meter: Arc<Meter>) {
    // On Linux this is for one thread.
    rustix::process::nice(NICENESS).ok();
    loop {
        let ((place, input), late) = mailbox.next().await;
        meter.note_lateness(late);
        depots[place].take(input);
        meter.charge();
    }
}

impl DepotSite {
    pub fn new(
        number: usize,
        key: PretendKey,
        hubs: Arc<[Route]>,
        network: Arc<Network>,
        endpoint: Endpoint,
        gateway: Gateway,
    ) -> Self {
        DepotSite { number, key, hubs, network, endpoint, gateway, machine: None, image: None, wake_at: Mono::NEVER }
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Packet(packet) => self.endpoint.receive(packet).iter().for_each(|it| self.step(it.event())),
            Input::Start => self.start(),
            Input::TakeImage => self.image = self.machine.as_ref().map(|machine| machine.log().clone()),
            Input::Stop => self.machine = None,
            Input::Read if self.machine.is_none() => {}
            Input::Cut => self.endpoint.cut(),
            Input::Reconnect => self.endpoint.reconnect(),
            Input::Tick(at) if at == self.wake_at => {
                self.wake_at = Mono::NEVER;
                self.step(Event::Tick);
            }
            Input::Tick(_) => {}
            Input::Read => {
                if self.machine.as_mut().is_some_and(|machine| self.gateway.send(machine)) {
                    self.step(Event::Tick);
                }
                let wait = (self.gateway.due_at() - clock::now().wall.to_time()).clamp(0, 1000);
                self.network.tell_depot(self.number, Instant::now() + Duration::from_millis(wait as u64), Input::Read);
            }
        }
    }

    fn start(&mut self) {
        let (hubs, look_back) = (self.hubs.to_vec(), Default::default());
        let config = Config { hubs, boot: rand::random(), retention: 86_400_000, longest_for: 0, look_back };
        let machine = Depot::new(config, self.image.take().unwrap_or_default(), clock::now())
            .expect("a log in memory can be read")
            .with_notary(self.key.clone());
        match self.machine.replace(machine) {
            Some(_) => self.gateway.send_all_again(),
            None => self.network.tell_depot(self.number, Instant::now(), Input::Read),
        }
        self.endpoint.close_all();
        self.step(Event::Tick);
    }

    fn step(&mut self, event: Event) {
        let Some(machine) = &mut self.machine else { return };
        let Effects { actions, wake_at } = machine.step(clock::now(), event);
        actions.into_iter().for_each(|action| self.endpoint.carry(action));
        if wake_at < self.wake_at {
            self.wake_at = wake_at;
            let due = Instant::now() + wake_at.saturating_since(clock::now().mono).to_std();
            self.network.tell_depot(self.number, due, Input::Tick(wake_at));
        }
    }
}
