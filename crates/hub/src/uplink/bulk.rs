//! The hub's bytes for work that can wait. It asks the root for them as it needs them, and each grant brings its own credit.

use crate::Hub;
use tiertrack_protocol::Conn;
use tiertrack_protocol::message::HubToRoot;

#[derive(Default)]
pub(crate) struct Bulk {
    /// What a piece will cost is known only roughly, so it may be overdrawn.
    balance: i64,
    /// The active link, and the total that it has brought.
    link: Option<Conn>,
    granted: u64,
    ask: Ask,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Ask {
    #[default]
    None,
    /// For a balance of so much.
    Due(u64),
    Sent,
}

impl Bulk {
    /// The bytes that are in hand. If they are fewer than are `wanted`, the root is asked for the rest, and may give less.
    pub fn available(&mut self, wanted: u64) -> u64 {
        let balance = self.balance.max(0) as u64;
        self.ask = match self.ask {
            Ask::None if balance < wanted => Ask::Due(wanted),
            Ask::Due(other) => Ask::Due(wanted.max(other)),
            ask => ask,
        };
        balance
    }

    pub fn spend(&mut self, bytes: u64) {
        self.balance -= bytes as i64;
    }

    /// Spends as many of the bytes that are `wanted` as are in hand, and returns how many. The root is asked for the rest.
    pub fn take(&mut self, wanted: u64) -> u64 {
        let taken = self.available(0).min(wanted);
        self.spend(taken);
        self.available(wanted - taken);
        taken
    }

    /// Takes the total from a heartbeat on the active `link`. Credit and asks end with their link.
    pub fn hear(&mut self, link: Option<Conn>, granted: u64) {
        if link != self.link {
            *self = Bulk { balance: self.balance.min(0), link, ..Bulk::default() };
        }
        if granted > self.granted {
            self.balance = self.balance.saturating_add((granted - self.granted).min(u32::MAX.into()) as i64);
            (self.granted, self.ask) = (granted, Ask::None);
        }
    }
}

impl Hub {
    pub(crate) fn ask_for_bulk(&mut self) {
        let Ask::Due(wanted) = self.bulk.ask else { return };
        if !self.uplink.is_free() || self.uplink.is_blocked() {
            return;
        }
        self.bulk.ask = Ask::None;
        if let Some(lacking) = wanted.checked_add_signed(-self.bulk.balance).filter(|&it| it > 0) {
            self.uplink.send(&HubToRoot::WantBulk(lacking), &mut self.out);
            self.bulk.ask = Ask::Sent;
        }
    }
}
