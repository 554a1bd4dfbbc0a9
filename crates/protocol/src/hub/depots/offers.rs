//! Passes up depots' offers of the sensors that restored roots have forgotten. Each depot is then welcomed again.

use crate::hub::Hub;
use crate::message::{HubToDepot, HubToRoot, Offer};
use crate::time::{Duration, Mono};
use crate::timing::{BURST_WAIT, REDIAL_EVERY};
use crate::{Conn, validate};

/// Offers in one message. They deflate to a few kilobytes.
const OFFERS_AT_ONCE: usize = 4 * Offer::MOST_BYTES;
/// The pace while the budget has nothing to spare: a third of the least that a hub is allowed.
const PACED_BYTES_PER_S: u64 = 160;

impl Hub {
    pub(super) fn hear_offer(&mut self, conn: Conn, offer: Offer) -> Result<(), validate::Fault> {
        if !offer.is_bounded() {
            return Err("its offer is too large");
        }
        if self.links.values().all(|link| link.offer.is_none()) {
            self.offers_at.0 = self.offers_at.0.max(self.clock + BURST_WAIT);
        }
        let link = self.links.get_mut(&conn).expect("the caller found it");
        (link.place, link.offer, link.retry_at) = (None, Some(offer), Some(Mono::NEVER));
        link.invite();
        Ok(())
    }

    /// Returns when to call again.
    pub(crate) fn send_offers(&mut self) -> Mono {
        let due = if self.has_spare_budget() { self.offers_at.0 } else { self.offers_at.0.max(self.offers_at.1) };
        if !self.uplink.is_free() || self.links.values().all(|link| link.offer.is_none()) {
            return Mono::NEVER;
        } else if self.clock < due {
            return due;
        }
        let (mut offers, mut size) = (Vec::new(), 0);
        for link in self.links.values_mut() {
            if let Some(offer) = link.offer.take_if(|_| size < OFFERS_AT_ONCE) {
                size += offer.size();
                offers.push((link.peer.name.clone(), offer));
                // If the answer is lost, the depot makes its offer again.
                link.retry_at = Some(self.clock + REDIAL_EVERY);
            }
        }
        let cost = self.uplink.send(&HubToRoot::Offers(offers), &mut self.out);
        let paid_for = Duration::from_millis((1000 * cost / PACED_BYTES_PER_S) as i64);
        self.offers_at = (self.clock + BURST_WAIT, self.clock + paid_for);
        self.offers_at.0
    }

    pub(crate) fn hear_answers(&mut self, answers: Vec<(String, Option<u64>)>) {
        self.take_up_revisions();
        for (name, declined_by) in answers {
            for conn in self.conns(|link| link.name() == name && link.retry_at.is_some() && link.offer.is_none()) {
                self.links.entry(conn).and_modify(|link| link.retry_at = None);
                declined_by.into_iter().for_each(|id| self.send(conn, &HubToDepot::Declined(id)));
                self.announcer.repeat(&name);
                self.announcer.requests.note(self.clock);
            }
        }
    }
}
