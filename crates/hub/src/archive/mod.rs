//! A hub's side of the archive. `pieces` gathers what is to be stored, `sources` gets each piece, and `progress` has how far each depot has got.
//!
//! The roots say which archive is the network's. The driver stores in no other, so a hub that has the wrong one, or was
//! given none by mistake, is to its depots one whose archive is down.

mod leads;
mod legends;
mod pieces;
mod progress;
mod sources;
mod unarchived;

use std::collections::BTreeMap;

use tiertrack_protocol::archival::Archived;
use tiertrack_protocol::history::History;
use tiertrack_protocol::inquiry::{Sample, Stretches};
use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::share::Share;
use tiertrack_protocol::timing::ARCHIVE_EVERY;
use tiertrack_protocol::{Effects, Event, Now};
use tiertrack_query::{DepotId, Time, Version};
use tiertrack_records::fetch::{Answer, Ask, Totals};
use tiertrack_series::{Dated, Moves, Upload};

use self::pieces::Pieces;
pub(crate) use self::unarchived::TailSearch;
use super::Hub;
use crate::fetch::Holder;

/// Work for whoever drives the hub. Unless it says otherwise, each must be answered with one [`ArchiveReply`], however long that takes.
#[derive(Debug)]
pub enum ArchiveRequest {
    /// Try until they are durable. Those of logs that are ahead have dates, which are stored first.
    Store(Vec<Upload>, Vec<Dated>),
    /// Fill these with a sensor's readings.
    History { id: u64, sensor: String, stretches: Stretches, share: Share },
    /// Try once, and store the fleet's part of the history too. That must reach this version.
    Moves(Box<Moves>, History, Version),
    /// Try once.
    Fetch { id: u64, depot: String, ask: Ask },
    /// Try once, and give no reply.
    Totals { depot: String, totals: Totals },
}

#[derive(Debug)]
pub enum ArchiveReply {
    /// All but those at these places, which were malformed.
    Stored {
        refused: Vec<usize>,
    },
    /// `None` if the archive could not be read.
    History {
        id: u64,
        recorded: Option<Recorded>,
    },
    /// Not the end of a request: the roots know of no archive, and the driver's has this id.
    Offer(u64),
    /// Not the end of a request either: readings have been stored, and there is no fleet beside them.
    LacksFleet,
    /// As in [`HubToRoot::MovesStored`], or `None` if they could not be stored.
    Moves {
        lacks_homes: Option<bool>,
    },
    Fetched {
        id: u64,
        answer: Answer,
    },
}

/// What the archive has of a history.
#[derive(Clone, Debug)]
pub struct Recorded {
    pub samples: Vec<Sample>,
    /// Some of what was logged in the period, up to `reach`, is lost or missing.
    pub lacks_some: bool,
    /// It has nothing that was logged in the period after this.
    pub reach: Time,
    /// The same in true time, which is earlier if a log is ahead.
    pub date: Time,
    /// Where it last knows the sensor to have been. There may be several if it has no reading in the period.
    pub depots: Vec<String>,
}

#[derive(Default)]
pub(super) struct Archiving {
    pub requests: Vec<ArchiveRequest>,
    pieces: Pieces,
    /// What the root has yet to hear of retired depots.
    drained: BTreeMap<DepotId, Archived>,
    /// The restore id and fleet of the moves that are being stored, and of those that the root has yet to hear are.
    storing_moves: Option<(u64, Version)>,
    stored_moves: Option<((u64, Version), bool)>,
}

#[derive(Default)]
pub(super) struct ArchiveId {
    /// As the roots last said.
    known: Option<u64>,
    /// For roots that know of none.
    to_offer: Option<u64>,
    url: Option<String>,
    /// The roots have yet to be told that it has no fleet.
    lacks_fleet: bool,
    /// If the network has an archive, so should this hub.
    is_expected: bool,
}

impl Hub {
    /// Only what the root is known to cover is archived. After an outage that must not wait for its routine heartbeats, so a step
    /// from `known` to `covered` that is this long is acknowledged at once.
    pub(super) fn holds_up_archive(&self, known: Time, covered: Time) -> bool {
        self.archive.is_some() && covered > known + self.tuning.archive_every.max(ARCHIVE_EVERY) / 2
    }

    /// The id of the network's archive. The driver must use no other.
    pub fn archive_id(&self) -> Option<u64> {
        self.archive_id.known
    }

    /// For a hub that has no archive, and was not told to do without. It will make requests if the network has one.
    pub fn expect_archive(&mut self) {
        self.archive_id.is_expected = true;
    }

    /// For roots that have been told which URL is right.
    pub fn set_archive_url(&mut self, url: String) {
        self.archive_id.url = Some(url);
    }

    pub(super) fn hear_archive_id(&mut self, id: Option<u64>) {
        // Restored roots may have forgotten it.
        self.archive_id.to_offer = self.archive_id.known.or(self.archive_id.to_offer).filter(|_| id.is_none());
        self.archive_id.known = id.or(self.archive_id.known);
        if id.is_some() && self.archive_id.is_expected && self.archive.is_none() {
            self.archive = Some(Archiving::default());
            // They were told that there is none, and would trim what is not archived.
            self.hang_up(self.conns(|link| link.was_welcomed()));
        }
    }

    pub(super) fn send_archive_news(&mut self) {
        if let Some(id) = self.archive_id.to_offer.take_if(|_| self.stream.is_some() && self.uplink.is_free()) {
            let offer = self
                .archive_id
                .url
                .clone()
                .map_or(HubToRoot::OfferArchive(id), |url| HubToRoot::OfferArchiveAt(id, url));
            self.uplink.send(&offer, &mut self.out);
        }
        if self.archive_id.lacks_fleet && self.stream.is_some() && self.uplink.is_free() {
            self.uplink.send(&HubToRoot::ArchiveLacksFleet, &mut self.out);
            self.archive_id.lacks_fleet = false;
        }
        let archive = self.archive.as_mut().filter(|_| self.stream.is_some() && self.uplink.is_free());
        if let Some((depot, Archived { to, missed: lost })) = archive.and_then(|archive| archive.drained.pop_first()) {
            self.uplink.send(&HubToRoot::Drained { depot, to, lost }, &mut self.out);
        }
        let archive = self.archive.as_mut().filter(|_| self.stream.is_some() && self.uplink.is_free());
        if let Some(((restore_id, fleet), lacks_homes)) = archive.and_then(|it| it.stored_moves.take())
            && restore_id == self.restore_id
        {
            self.uplink.send(&HubToRoot::MovesStored { fleet, lacks_homes }, &mut self.out);
        }
    }

    /// The root asks again if it hears nothing. Another history than the roots' must not pass for theirs.
    pub(super) fn store_moves(&mut self, fleet: Version, moves: Box<Moves>) {
        let history = self.history().clone();
        if let Some(archive) =
            self.archive.as_mut().filter(|archive| archive.storing_moves.is_none() && !self.kept.is_foreign)
        {
            archive.storing_moves = Some((self.restore_id, fleet));
            archive.requests.push(ArchiveRequest::Moves(moves, history, fleet));
        }
    }

    /// Call after each step.
    pub fn archive_requests(&mut self) -> Vec<ArchiveRequest> {
        self.archive.as_mut().map(|archive| std::mem::take(&mut archive.requests)).unwrap_or_default()
    }

    pub fn archive_replied(&mut self, now: Now, reply: ArchiveReply) -> Effects {
        self.clock = now.mono + self.offset;
        match reply {
            ArchiveReply::History { id, recorded } => self.hear_archive(id, recorded),
            ArchiveReply::LacksFleet => self.archive_id.lacks_fleet = true,
            ArchiveReply::Offer(id) => self.archive_id.to_offer = self.archive_id.known.or(Some(id)),
            ArchiveReply::Moves { lacks_homes } => {
                self.archive.iter_mut().for_each(|it| it.stored_moves = it.storing_moves.take().zip(lacks_homes))
            }
            ArchiveReply::Fetched { id, answer } => self.hear_holder(id, Holder::Archive, answer),
            ArchiveReply::Stored { refused } => self.hear_stored(&refused),
        }
        self.step(now, Event::Tick)
    }
}
