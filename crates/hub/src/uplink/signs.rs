//! Signs of life are sent behind the hub's back, and paid for afterwards.

use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::packets::ip_bytes;

use super::Uplink;
use crate::SignOfLife;

/// They see a hub through a step of 3 s. That step may spend the same credit, and so many fit in what the overdraft keeps for asides.
const MOST_SIGNS: u64 = 4;

impl Uplink {
    /// A hub that is waiting for credit needs none, since the root expects nothing of it.
    pub fn sign_of_life(&self) -> Option<SignOfLife> {
        let link = self.link().filter(|_| !self.is_blocked())?;
        let bytes = link.encoder.aside(&HubToRoot::Working);
        let most = MOST_SIGNS.min(link.credit.balance() / ip_bytes(bytes.len()));
        Some(SignOfLife { conn: link.conn, bytes, most })
    }

    pub fn pay_for_signs(&mut self, count: u64) {
        if let Some(link) = self.links.iter_mut().find(|link| count > 0 && Some(link.conn) == self.active) {
            let cost = count * ip_bytes(link.encoder.aside(&HubToRoot::Working).len());
            link.credit.spent += cost;
            link.credit.note(&HubToRoot::Working, cost);
        }
    }
}
