//! Passes up depots' offers of the sensors that restored roots have forgotten. Each depot is then welcomed again.

use super::DepotLink;
use crate::Hub;
use tiertrack_protocol::message::{HubToDepot, HubToRoot, Offer};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{BURST_WAIT, REDIAL_EVERY};
use tiertrack_protocol::{Conn, Digest, validate};

/// Offers in one message. They deflate to a few kilobytes.
const OFFERS_AT_ONCE: usize = 4 * Offer::MOST_BYTES;
/// The pace while the budget has nothing to spare: a third of the least that a hub is allowed.
const PACED_BYTES_PER_S: u64 = 160;
/// The pace of one depot's offers while they change nothing, after the first that is repeated. A stolen key could make them
/// without end.
const IN_VAIN_BYTES_PER_S: usize = 80;

/// What a depot's offers have cost.
pub(crate) struct Offered {
    /// The config that it had when the last went up. One that is granted changes that.
    config: Option<Digest>,
    paid_until: Mono,
}

fn time_to_pay(bytes: usize) -> Duration {
    Duration::from_millis((1000 * bytes / IN_VAIN_BYTES_PER_S) as i64)
}

fn config_of(link: &DepotLink) -> Option<Digest> {
    link.config.as_ref().map(|config| config.digest)
}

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
        self.offered.retain(|_, offered| offered.paid_until > self.clock);
        let is_in_debt = |link: &DepotLink, offered: &Offered| {
            offered.config == config_of(link) && offered.paid_until - self.clock > time_to_pay(Offer::MOST_BYTES)
        };
        let ready = self.conns(|link| {
            link.offer.is_some() && self.offered.get(link.name()).is_none_or(|offered| !is_in_debt(link, offered))
        });
        if !self.uplink.is_free() || ready.is_empty() {
            return Mono::NEVER;
        } else if self.clock < due {
            return due;
        }
        let (mut offers, mut size) = (Vec::new(), 0);
        for conn in ready {
            let link = self.links.get_mut(&conn).expect("it was there a moment ago");
            if let Some(offer) = link.offer.take_if(|_| size < OFFERS_AT_ONCE) {
                size += offer.size();
                let (config, before) = (config_of(link), self.offered.remove(link.name()));
                let from = before.filter(|it| it.config == config).map_or(self.clock, |it| it.paid_until);
                self.offered
                    .insert(link.peer.name.clone(), Offered { config, paid_until: from + time_to_pay(offer.size()) });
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
