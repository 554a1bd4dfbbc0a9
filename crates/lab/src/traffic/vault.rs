//! Weighs what a rehearsal's commands would write to a vault. A second state follows them through the real shipper, and every
//! request is answered at once.

use std::collections::BTreeSet;

use tiertrack_query::Millis;
use tiertrack_root::vault::{Name, Object, Reply, Request, Shipper, VaultStep};
use tiertrack_root::{Command, State};

use super::node::now;

/// The fleet has come up by then.
const COUNT_FROM: Millis = 60_000;

pub struct Scales {
    state: State,
    shipper: Shipper<()>,
    names: BTreeSet<Name>,
    at: Millis,
    /// Of the log.
    objects: u64,
    bytes: u64,
}

impl Scales {
    pub fn new(founded: &State) -> Scales {
        let mut state = State::restore(&founded.snapshot()).expect("a state reads its own snapshot");
        state.apply(Command::Vault(VaultStep::Reign { group: Some(1) }));
        Scales {
            shipper: Shipper::new(now(0).mono, &state),
            state,
            names: BTreeSet::new(),
            at: 0,
            objects: 0,
            bytes: 0,
        }
    }

    /// Call with each command, in order.
    pub fn note(&mut self, at: Millis, command: &Command) {
        self.ship();
        while self.at < at {
            self.at += 1;
            self.ship();
        }
        self.shipper.push(command.clone(), None);
    }

    fn ship(&mut self) {
        let clock = now(self.at).mono;
        for (command, _) in self.shipper.take_batch(clock).into_iter().flatten() {
            self.shipper.applied(&self.state.apply(command));
        }
        for (ticket, request) in self.shipper.requests(clock) {
            let reply = self.serve(request);
            self.shipper.replied(clock, ticket, reply);
        }
    }

    fn serve(&mut self, request: Request) -> Reply {
        match request {
            Request::List => return Reply::Listed(self.names.iter().copied().collect()),
            Request::Trim(kept) => self.names.retain(|name| !name.is_expired_by(kept)),
            Request::WriteState => _ = self.names.insert(Name::State(self.state.vault_position())),
            Request::Write(object) => {
                self.names.insert(object.name);
                if self.at >= COUNT_FROM {
                    (self.objects, self.bytes) = (self.objects + 1, self.bytes + object.to_bytes().len() as u64);
                }
            }
        }
        Reply::Done
    }

    pub fn print(&self) {
        let (seconds, state) = ((self.at - COUNT_FROM) as f64 / 1000.0, Object::of_state(&self.state).to_bytes().len());
        let [objects, bytes] = [self.objects, self.bytes].map(|count| count as f64 / seconds);
        println!(
            "vault, after the first minute: {objects:.1} objects and {bytes:.0} bytes a second. A state has {state} bytes"
        );
    }
}
