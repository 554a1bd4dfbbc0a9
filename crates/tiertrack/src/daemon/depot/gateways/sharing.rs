//! Tells the roots which series has each sensor, and asks them when the depot has taken on a past that its files do not know.
//!
//! That is when a sensor has moved here, or the log has come from another disk. Until the roots have answered, lines wait whose sensors have
//! such a past and no series here. A depot that they do not answer must log on, so that wait has an end.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tiertrack_depot::Depot;
use tiertrack_log::DiskLog;
use tiertrack_protocol::claims::{Claim, Claims, first_of};
use tiertrack_protocol::relay::{Body, Parcel};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{RELAY_RETRY, RELAY_TIMEOUT};
use tiertrack_query::{Log, Time, Version};

use super::holders::Holders;
use super::side_file::SideFile;

const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// What the depot has taken on.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Past {
    /// The log up to this log time may have been written beside other files than these.
    inherited_to: Option<Time>,
    /// When a sensor last moved here.
    came: Option<Time>,
    is_unasked: bool,
}

pub struct Sharing {
    file: SideFile,
    past: Past,
    /// The log's id and the fleet's version, when they were last looked at. An empty disk has neither.
    log: Option<tiertrack_protocol::LogId>,
    fleet: Option<(u64, Version)>,
    /// The last sensor that the roots have answered for.
    after: String,
    waits_until: Mono,
    /// The id of the message that is on its way, with the claims that it tells. A question has none.
    sent: Option<(u64, Claims)>,
    again_at: Mono,
    rest: Duration,
}

impl Sharing {
    pub fn open(data: &Path, depot: &Depot<DiskLog>, mono: Mono) -> Sharing {
        let mut past = Past::default();
        let file = SideFile::open(data.join("taken-on"), |_, saved| past = saved);
        Sharing {
            file,
            past,
            log: depot.is_admitted().then(|| depot.log_id()),
            fleet: None,
            after: String::new(),
            waits_until: mono + LONGEST_WAIT,
            sent: None,
            again_at: mono,
            rest: Duration::ZERO,
        }
    }

    pub fn inherited_to(&self) -> Option<Time> {
        self.past.inherited_to
    }

    /// Whether the roots may be about to name a series for a sensor that has none here.
    pub fn is_waiting(&self, mono: Mono) -> bool {
        self.past.is_unasked && mono < self.waits_until
    }

    pub fn tend(&mut self, depot: &mut Depot<DiskLog>, mono: Mono, holders: &mut Holders) {
        if depot.check_ready().is_err() {
            return;
        }
        self.notice_past(depot, mono);
        if let Some((id, claims)) = depot.take_claims()
            && let Some((_, told)) = self.sent.take_if(|sent| sent.0 == id)
        {
            self.hear(mono, depot.restore_id(), (told, claims), holders);
        }
        if mono >= self.again_at {
            self.send(depot, mono, holders);
        }
    }

    fn notice_past(&mut self, depot: &Depot<DiskLog>, mono: Mono) {
        let (Some(layout), mut past) = (depot.layout(), self.past) else { return };
        let (log, fleet) = (depot.log_id(), (depot.restore_id(), layout.fleet));
        if self.log.replace(log) != Some(log) && depot.log().tip().newest().is_some() {
            past.inherited_to = depot.log().last_time();
        }
        if self.fleet.replace(fleet) != Some(fleet) {
            past.came = layout.stays.values().filter_map(|stay| stay.came).max();
        }
        if past != self.past {
            (self.after, self.sent, self.waits_until) = (String::new(), None, mono + LONGEST_WAIT);
            (self.again_at, self.rest) = (mono, Duration::ZERO);
            self.save(Past { is_unasked: true, ..past });
        }
    }

    fn hear(&mut self, mono: Mono, roots: u64, (told, claims): (Claims, Claims), holders: &mut Holders) {
        let (was_question, last) = (told.is_empty(), claims.last().map(|(sensor, _)| sensor.clone()));
        if let Err(error) = holders.hear(roots, settled(told, claims)) {
            return tracing::warn!("cannot save the series of sensors: {error}");
        }
        (self.again_at, self.rest) = (mono, Duration::ZERO);
        match last {
            _ if !was_question => {}
            Some(last) => (self.after, self.waits_until) = (last, mono + LONGEST_WAIT),
            None => self.save(Past { is_unasked: false, ..self.past }),
        }
    }

    fn send(&mut self, depot: &mut Depot<DiskLog>, mono: Mono, holders: &mut Holders) {
        let bytes = if self.sent.is_some() { Parcel::SMALL_BYTES } else { Parcel::MOST_BYTES };
        let (told, body) = match self.past.is_unasked {
            _ if !depot.can_ask_roots() => return,
            true => (Vec::new(), Body::WantClaims { after: self.after.clone() }),
            false => match first_of(holders.untold(depot.restore_id()), bytes) {
                told if told.is_empty() => return,
                told => (told.clone(), Body::Claim(told)),
            },
        };
        // A question is small, and lines wait for its answer.
        let least = if told.is_empty() { RELAY_RETRY.0 } else { RELAY_TIMEOUT };
        self.rest = (2 * self.rest).min(RELAY_RETRY.1.max(RELAY_TIMEOUT)).max(least);
        (self.sent, self.again_at) = (Some((depot.ask_roots(mono, body), told)), mono + self.rest);
    }

    fn save(&mut self, past: Past) {
        self.past = past;
        match self.file.append(&[past]) {
            Ok(()) => self.file.compact([past].iter()),
            Err(error) => tracing::warn!("cannot save what the depot has taken on: {error}"),
        }
    }
}

/// The claims that the roots need not be told again, given their reply. They may know none of these sensors. And they take no later
/// claim from a depot that its sensor has left, however often they are told.
pub(super) fn settled(told: Claims, reply: Claims) -> Claims {
    if reply.is_empty() {
        return told;
    }
    let later = |(sensor, kept): &(String, Claim)| told.iter().find(|it| it.0 == *sensor && it.1.turn > kept.turn);
    reply.into_iter().map(|kept| later(&kept).cloned().unwrap_or(kept)).collect()
}
