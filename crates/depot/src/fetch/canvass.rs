//! Dials the hubs that may hold strays, and that the depot has no other reason to link to.
//!
//! A lost disk's last report may have gone to any hub, and only that disk knew which. A quiet depot links to one hub, and others to three.
//! So each is dialled until it has once said where this depot's logs end.

use std::collections::BTreeSet;

use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::time::{Duration, Mono};

use crate::parents::{NEAREST, Parents, STANDBYS};

/// The first round waits until the depot is current and has its standbys. Each wait is twice the last, since a hub may be gone for good.
const WAITS: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(600));

pub(super) struct Canvass {
    /// How far down its list of hubs it goes.
    pub reach: usize,
    answered: BTreeSet<String>,
    /// `None` until the log fits.
    due_at: Option<Mono>,
    wait: Duration,
}

impl Default for Canvass {
    /// Any start may be from an image that fits the root's cursor, and so shows no loss.
    fn default() -> Canvass {
        Canvass { reach: 1 + STANDBYS, answered: BTreeSet::new(), due_at: None, wait: WAITS.0 }
    }
}

impl Canvass {
    pub fn after_a_loss() -> Canvass {
        Canvass { reach: NEAREST, ..Canvass::default() }
    }

    pub fn note_answer(&mut self, hub: &str) {
        self.answered.insert(hub.to_owned());
    }

    /// Call while the log fits. Returns when to call again.
    pub fn tend(&mut self, mono: Mono, parents: &mut Parents, out: &mut Outbox) -> Mono {
        let hubs = parents.hub_names().take(self.reach).enumerate();
        let unheard = Vec::from_iter(hubs.filter(|(_, name)| !self.answered.contains(*name)).map(|(hub, _)| hub));
        if unheard.is_empty() {
            return Mono::NEVER;
        }
        let due_at = self.due_at.get_or_insert(mono + self.wait);
        if mono >= *due_at {
            unheard.into_iter().for_each(|hub| parents.look_at(mono, hub, out));
            *due_at = mono + self.wait;
            self.wait = (2 * self.wait).min(WAITS.1);
        }
        *due_at
    }
}
