//! How one of three members can vouch for a second's disk while the third is down. It has no sockets, disks or clocks: `pairing` drives it.
//!
//! An unproven member needs a floor at or above all that it helped to decide. One peer knows that, but for what the other two
//! decided without it. So while one member is absent, each of the rest **pledges** to deal with nobody but its partner, which
//! **holds** the pledge in memory. While a pledge stands every majority includes its holder, whose floor therefore serves for both others.
//!
//! 1. The giver notes the pledge at the [`Witness`](crate::Witness), stops Raft's traffic with the third, and stores the pledge in its
//!    log's header. Only then does it offer it, with its own floor. The holder vouches once it has reached that.
//! 2. The giver deals with the third again only when the holder has dropped the pledge, or the witness has noted its end. Whoever
//!    relies on a pledge asks the witness first.
//! 3. A giver whose disk has gone back may have forgotten its pledge. It is then admitted on the holder's report, which names the
//!    pledge, so that it is ended first. Or the third leads, and the holder has confirmed that: a holder drops a pledge as it deals with the third.
//!    Or the third vouches by the holder's own pledge: while a member is pledged, it holds none but its partner's.
//!
//! `journal/pledges.md` has the argument, and why the witness cannot be done without.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::wire::Floor;

/// An election is over by then, and a process that only restarts is often back.
const ABSENT_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pledge {
    pub id: u64,
    pub by: String,
    pub to: String,
}

impl Pledge {
    /// The witness's note that it was given. A witness that is empty, or another network's, vouches for nothing.
    pub fn given(&self) -> String {
        format!("{:016x}.given", self.id)
    }

    pub fn ended(&self) -> String {
        format!("{:016x}.ended", self.id)
    }

    /// Only such a witness can end it. An old image would go by that one, and not by another that has taken its place.
    pub fn is_known_by(&self, notes: &[String]) -> bool {
        notes.contains(&self.given()) || notes.contains(&self.ended())
    }

    pub fn stands_by(&self, notes: &[String]) -> bool {
        notes.contains(&self.given()) && !notes.contains(&self.ended())
    }
}

/// With the giver's floor, as it was once the pledge was in force.
pub(crate) type Offer = (Pledge, Floor);

#[derive(Clone, Default)]
enum Own {
    #[default]
    Free,
    /// In force, and not yet stored.
    Storing(Pledge),
    Offered(Offer),
    /// It is never offered again, since its holder may have been told to drop it.
    Ending(Pledge),
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    GiveTo(String),
    End(Pledge),
}

#[derive(Clone, Default)]
pub(crate) struct Pledges {
    own: Own,
    held: Option<Offer>,
    /// The members that have been asked for an offer, with nothing since that would have dropped it.
    asked: BTreeSet<String>,
    /// The members that take no part, and since when.
    absent: BTreeMap<String, Instant>,
}

impl Pledges {
    /// Takes up the pledge that an earlier run had stored.
    pub fn resume(&mut self, stored: Option<Pledge>) {
        (self.own, self.held, self.asked) = (stored.map_or(Own::Free, Own::Ending), None, BTreeSet::new());
    }

    pub fn own(&self) -> Option<&Pledge> {
        match &self.own {
            Own::Free => None,
            Own::Storing(pledge) | Own::Offered((pledge, _)) | Own::Ending(pledge) => Some(pledge),
        }
    }

    /// Whether Raft may send to this member.
    pub fn allows(&self, name: &str) -> bool {
        self.own().is_none_or(|pledge| pledge.to == name)
    }

    /// Whether Raft may take in a call or a reply from this member, or give it a reply.
    pub fn deal_with(&mut self, name: &str) -> bool {
        self.absent.remove(name);
        self.hold_only_from(name);
        self.allows(name)
    }

    fn hold_only_from(&mut self, name: &str) {
        self.asked.retain(|asked| asked == name);
        self.held.take_if(|(pledge, _)| pledge.by != name);
    }

    pub fn note_presence(&mut self, name: &str, takes_part: bool, now: Instant) {
        match takes_part {
            true => drop(self.absent.remove(name)),
            false => drop(self.absent.entry(name.into()).or_insert(now)),
        }
    }

    pub fn absent_since(&self, name: &str) -> Option<Instant> {
        self.absent.get(name).copied()
    }

    /// What to do next, given the other members' names. A pledge ends as soon as its holder is absent too, while the witness can still be told.
    pub fn step(&mut self, others: &[&str], may_pledge: bool, now: Instant) -> Option<Step> {
        let partner = match *others {
            [one, other] if may_pledge => match (self.absent.get(one), self.absent.get(other)) {
                (None, Some(&since)) => Some((one, since)),
                (Some(&since), None) => Some((other, since)),
                _ => None,
            },
            _ => None,
        };
        let partner = partner.filter(|it| now >= it.1 + ABSENT_FOR).map(|it| it.0);
        match self.own.clone() {
            Own::Free => partner.map(|it| Step::GiveTo(it.into())),
            Own::Offered((pledge, _)) if partner == Some(&pledge.to) => None,
            Own::Storing(pledge) | Own::Offered((pledge, _)) | Own::Ending(pledge) => {
                self.own = Own::Ending(pledge.clone());
                Some(Step::End(pledge))
            }
        }
    }

    pub fn give(&mut self, pledge: Pledge) {
        assert!(self.own().is_none(), "a member has one pledge at a time");
        self.hold_only_from(&pledge.to);
        self.own = Own::Storing(pledge);
    }

    pub fn note_stored(&mut self, floor: Floor) {
        if let Own::Storing(pledge) = &self.own {
            self.own = Own::Offered((pledge.clone(), floor));
        }
    }

    /// Its holder has dropped it, or the witness has noted its end.
    pub fn note_ended(&mut self) {
        assert!(matches!(self.own, Own::Ending(_)), "a pledge is withdrawn before it is ended");
        self.own = Own::Free;
    }

    pub fn offer_for(&self, name: &str) -> Option<Offer> {
        if let Own::Offered(offer) = &self.own { Some(offer.clone()).filter(|it| it.0.to == name) } else { None }
    }

    /// The holder that this member waits for, if the third is there to go on with.
    pub fn awaited(&self, others: &[&str]) -> Option<&str> {
        let Own::Ending(pledge) = &self.own else { return None };
        others.iter().any(|&name| name != pledge.to && !self.absent.contains_key(name)).then_some(&pledge.to)
    }

    /// Call before each request whose reply may have an offer. A member gets one such request at a time.
    pub fn ask(&mut self, name: &str) {
        if self.allows(name) {
            self.asked.insert(name.into());
        }
    }

    pub fn hear(&mut self, name: &str, offer: Option<Offer>) {
        if self.asked.remove(name) && offer.is_some() {
            self.held = offer;
        }
    }

    pub fn held_from(&self) -> Option<&str> {
        self.held.as_ref().map(|(pledge, _)| &*pledge.by)
    }

    pub fn release(&mut self, by: &str, id: u64) {
        self.asked.remove(by);
        self.held.take_if(|(pledge, _)| pledge.id == id);
    }

    /// For a report on this member's disk: the pledge that it holds, and whether `own` covers all that was decided before it.
    pub fn report(&mut self, own: Floor) -> Option<(Pledge, bool)> {
        // An offer that is on its way may be from before the asker's reboot.
        self.asked.clear();
        self.held.clone().map(|(pledge, floor)| (pledge, own.covers(floor)))
    }
}

#[cfg(test)]
mod tests;
