//! Passes what depots say to each other about moved sensors. See [`tiertrack_protocol::relay`].
//!
//! The root alone knows when an answer would be final. So it delivers a check only once no more readings can count in the stays
//! that it asks about.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_protocol::message::RootToHub;
use tiertrack_protocol::relay::{Body, CoveredLog, Outcome, Parcel, Relayed};
use tiertrack_protocol::timing::TAKEN_AFTER_RELEASE;
use tiertrack_query::{DepotId, HubId, SensorNo, Stay, Time};

use super::State;

impl State {
    pub(super) fn relay(&mut self, hub: HubId, messages: Vec<(DepotId, Relayed)>) {
        let depots = self.catalog.depots.len() as DepotId;
        for (from, message) in messages.into_iter().filter(|(from, it)| *from < depots && it.peer < depots) {
            let Some(message) = self.without_signature(from, message) else { continue };
            if let Body::LeftUnsigned(to) = message.body {
                self.hear_of_unsigned_copies(from, to);
                continue;
            }
            if let Body::Revive(sensors) = &message.body {
                if self.hub_of(from) == Some(hub) {
                    self.revive(from, sensors);
                }
                continue;
            }
            if let Body::Notes(notes) = &message.body {
                // A depot that has been let go has no hub of its own.
                let is_its_hub = self.hub_of(from) == Some(hub) || self.is_let_go(from);
                let outcomes = if is_its_hub { self.take_depot_notes(from, notes) } else { Vec::new() };
                self.tell(hub, RootToHub::relayed(from, message.reply(&outcomes), None));
                continue;
            }
            if let Body::Claim(_) | Body::WantClaims { .. } | Body::Claims(_) = message.body {
                if self.hub_of(from) == Some(hub) {
                    let body = Body::Claims(self.exchange_claims(from, message.body));
                    self.tell(hub, RootToHub::relayed(from, Relayed { body, ..message }, None));
                }
                continue;
            }
            if let Body::Compare(_) | Body::Listed(_) = message.body {
                if let (Body::Compare(digests), true) = (&message.body, self.hub_of(from) == Some(hub)) {
                    let body = Body::Listed(self.compare_list(from, digests).into());
                    self.tell(hub, RootToHub::relayed(from, Relayed { body, ..message }, None));
                }
                continue;
            }
            let may_ask = self.may_ask(hub, from, &message);
            match message.body {
                Body::Check(..) if may_ask => self.impose_release(message.peer),
                Body::Pass(_) if may_ask => self.want_depot(message.peer),
                _ => {}
            }
            match may_ask.then(|| self.route(&message)).flatten() {
                Some((next, log)) => {
                    let message = Relayed { body: self.with_limits(from, message.body), ..message };
                    self.tell(next, RootToHub::relayed(message.peer, Relayed { peer: from, ..message }, log));
                }
                None if message.is_reply() => {}
                None => self.tell(hub, RootToHub::relayed(from, message.reply(&[]), None)),
            }
        }
    }

    /// The root that it came to has checked the signature. `None` if that is another depot's, or its key is revoked.
    fn without_signature(&self, from: DepotId, message: Relayed) -> Option<Relayed> {
        let Body::Signed(signed) = message.body else { return Some(message) };
        let is_own =
            signed.depot == self.catalog.depots[from as usize].name && !self.is_revoked(signed.signature.serial);
        is_own.then_some(Relayed { body: signed.word.into(), ..message })
    }

    /// A depot may speak only of sensors that it and its peer have both had.
    fn may_ask(&self, hub: HubId, from: DepotId, message: &Relayed) -> bool {
        let (Body::Check(_, parcel) | Body::Pass(parcel)) = &message.body else { return message.is_reply() };
        let has_had_all = |depot| {
            let known = BTreeSet::from_iter(self.stays_at(depot, parcel).map(|it| it.0));
            parcel.names.iter().all(|name| known.contains(name))
        };
        self.hub_of(from) == Some(hub) && has_had_all(from) && has_had_all(message.peer)
    }

    /// Otherwise a depot's key could put any reading into the rows of every depot that it has ever handed a sensor to.
    fn with_limits(&self, from: DepotId, body: Body) -> Body {
        let Body::Pass(parcel) = body else { return body };
        let stays = BTreeMap::from_iter(self.stays_at(from, &parcel));
        let released_at = |name| self.released_at(from, stays.get(name)?.left.as_ref()?.version);
        let limits = parcel
            .names
            .iter()
            .map(|name| released_at(name).map_or(Time::MAX, |at| at + TAKEN_AFTER_RELEASE.as_millis()));
        let limits = limits.collect();
        Body::Passed(parcel, limits)
    }

    /// The hub to give it to.
    fn route(&self, message: &Relayed) -> Option<(HubId, Option<Box<CoveredLog>>)> {
        let (to, is_up) = (message.peer, |hub: &HubId| self.hubs[*hub as usize].is_up());
        let own_hub = self.hub_of(to).filter(is_up);
        let Body::Check(fleet, ref parcel) = message.body else { return Some((own_hub?, None)) };
        let departures = self.stays_at(to, parcel).filter_map(|(_, stay)| stay.left.as_ref());
        let is_final = departures.filter(|left| left.version <= fleet).all(|left| self.is_released(to, left.version));
        if !is_final || fleet > self.catalog.fleet_version {
            return None;
        }
        // Any other hub can read the archive, and may have had the depot as a guest. So each check ends at another of those.
        let (holders, all) = (self.hubs_with_copy(to), self.hubs_to_search(to));
        let others = &all[holders.len()..];
        let other = others.get(message.id as usize % others.len().max(1));
        let hubs = own_hub.iter().chain(&holders).chain(other).copied();
        let mut unasked = hubs.filter(|hub| !parcel.asked.contains(hub));
        let hub = unasked.next().or(all.first().copied())?;
        let has_more = unasked.any(|it| it != hub) && parcel.asked.len() < Parcel::MOST_ASKED;
        let if_lacking = if has_more { Outcome::NotAt(hub) } else { Outcome::Unknown };
        Some((hub, Some(self.covered_log(to, parcel, if_lacking).into())))
    }

    fn stays_at<'a>(&'a self, depot: DepotId, parcel: &'a Parcel) -> impl Iterator<Item = (&'a String, &'a Stay)> {
        let (entry, names) = (&self.catalog.depots[depot as usize], BTreeSet::from_iter(&parcel.names));
        let stays = entry.stays.iter().map(|(&no, stay)| (&entry.sensors[usize::from(no)].name, stay));
        stays.filter(move |(name, _)| names.contains(name))
    }

    fn covered_log(&self, depot: DepotId, parcel: &Parcel, if_lacking: Outcome) -> CoveredLog {
        let entry = &self.catalog.depots[depot as usize];
        let retired = (0..=SensorNo::MAX).zip(&entry.sensors).filter(|(_, sensor)| sensor.retired.is_some());
        let retired = Vec::from_iter(retired);
        let numbers = |name: &String| retired.iter().filter(|it| it.1.name == *name).map(|it| it.0).collect();
        CoveredLog {
            name: entry.name.clone(),
            cursor: self.cursor(depot),
            numbers: parcel.names.iter().map(numbers).collect(),
            if_lacking,
        }
    }
}
