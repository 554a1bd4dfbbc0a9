//! Tells the roots which series has each sensor, and asks them when the depot has taken on a past that its files do not know.
//!
//! That is when a sensor has moved here, or the log has come from another disk. A move's config has the claim as it stood then. After a
//! lost disk, lines wait until the roots have answered if their sensors have had readings and have no series here.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_depot::Depot;
use tiertrack_protocol::Now;
use tiertrack_protocol::claims::{Claim, Claims, first_of};
use tiertrack_protocol::rejections::Reason;
use tiertrack_protocol::relay::{Body, Parcel};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{RELAY_RETRY, RELAY_TIMEOUT};
use tiertrack_query::{Log, Time, Version};

use super::claimed::Claimed;
use super::holders::Holders;
use crate::Files;
use crate::parse::origin_of;
use crate::side_file::SideFile;
use crate::vocabulary::Vocabulary;

/// What the depot has taken on.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Past {
    /// The log up to this log time may have been written beside other files than these.
    inherited_to: Option<Time>,
    /// When a sensor last moved here.
    came: Option<Time>,
    is_unasked: bool,
    /// And it is for the log's sake.
    #[serde(default)]
    holds_lines: bool,
}

pub struct Sharing {
    file: SideFile,
    past: Past,
    /// The log's id and the fleet's version, when they were last looked at. An empty disk has neither.
    log: Option<tiertrack_protocol::LogId>,
    fleet: Option<(u64, Version)>,
    /// The last sensor that the roots have answered for.
    after: String,
    /// The id of the message that is on its way, with the claims that it tells. A question has none.
    sent: Option<(u64, Claims)>,
    again_at: Mono,
    rest: Duration,
}

impl Sharing {
    pub fn open(files: &Arc<dyn Files>, depot: &Depot<impl Log>, mono: Mono) -> io::Result<Sharing> {
        let mut past = Past::default();
        let file = SideFile::open(files, "taken-on", |saved| past = saved)?;
        Ok(Sharing {
            file,
            past,
            log: depot.is_admitted().then(|| depot.log_id()),
            fleet: None,
            after: String::new(),
            sent: None,
            again_at: mono,
            rest: Duration::ZERO,
        })
    }

    /// Whether the roots may be about to name a series for a sensor that has none here.
    pub fn is_waiting(&self) -> bool {
        self.past.holds_lines
    }

    pub fn tend(&mut self, depot: &mut Depot<impl Log>, now: Now, vocabulary: &Vocabulary, holders: &mut Holders) {
        let mono = now.mono;
        if depot.check_ready().is_err() {
            return;
        }
        self.notice_past(depot, mono);
        if let Some((id, claims)) = depot.take_claims()
            && let Some((_, told)) = self.sent.take_if(|sent| sent.0 == id)
        {
            for (sensor, why) in claims.iter().filter_map(|it| Some((&it.0, rivalry(it, holders, vocabulary)?))) {
                depot.note_rejection(now, Reason::TwoMeasurements, &why, sensor);
            }
            self.hear(mono, depot.restore_id(), (told, claims), holders);
        }
        if mono >= self.again_at {
            self.send(depot, mono, holders);
        }
    }

    fn notice_past(&mut self, depot: &Depot<impl Log>, mono: Mono) {
        let (Some(layout), mut past) = (depot.layout(), self.past) else { return };
        let (log, fleet) = (depot.log_id(), (depot.restore_id(), layout.fleet));
        if self.log.replace(log) != Some(log) && depot.log().tip().newest().is_some() {
            (past.inherited_to, past.holds_lines) = (depot.log().last_time(), true);
        }
        if self.fleet.replace(fleet) != Some(fleet) {
            past.came = layout.stays.values().filter_map(|stay| stay.came).max();
        }
        if past != self.past {
            (self.after, self.sent) = (String::new(), None);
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
            Some(last) => self.after = last,
            None => self.save(Past { is_unasked: false, holds_lines: false, ..self.past }),
        }
    }

    fn send(&mut self, depot: &mut Depot<impl Log>, mono: Mono, holders: &mut Holders) {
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

/// Says so if two disks have each given a sensor to another series, neither knowing of the other's.
fn rivalry((sensor, theirs): &(String, Claim), holders: &Holders, vocabulary: &Vocabulary) -> Option<String> {
    let own = holders.claim_of(sensor).filter(|own| own.turn == theirs.turn && own.line != theirs.line)?;
    let [own, theirs] = [own, theirs].map(|it| Claimed::of(&it.line));
    let series = |line: Option<&str>| Some(origin_of(line?, sensor, vocabulary)?.series);
    let pairs = [series(own.series).zip(series(theirs.series)), series(own.device).zip(series(theirs.device))];
    let (own, theirs) = pairs.into_iter().flatten().find(|(own, theirs)| !own.is_alike_but_for_host(theirs))?;
    let (here, there) = (own.beside(&theirs), theirs.beside(&own));
    Some(format!(
        "{sensor:.40} has counted as {here} here, and as {there} elsewhere; say in mappings.toml which is meant"
    ))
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
