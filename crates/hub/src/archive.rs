//! A hub's side of the archive: it gathers its depots' pieces, has them stored together, and tells each depot.
//!
//! A depot sends nothing more until it is told, so a hub holds one piece for each link and one batch that is being stored,
//! however long the archive is down. None of that is the only copy, so the hub stays disposable.
//!
//! The roots say which archive is the network's. The driver stores in no other, so a hub that has the wrong one, or was
//! given none by mistake, is to its depots one whose archive is down.

use std::collections::BTreeMap;
use std::sync::Arc;

use tiertrack_query::{DepotId, SensorNo, Time, Version};
use tiertrack_series::{Moves, Piece, Upload};

use super::Hub;
use tiertrack_protocol::archival::{SensorKeys, Supplied};
use tiertrack_protocol::inquiry::{Sample, Stretches};
use tiertrack_protocol::message::{Chunk, Drain, HubToDepot, HubToRoot};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{ARCHIVE_EVERY, GATHER_BACKLOG};
use tiertrack_protocol::validate::Fault;
use tiertrack_protocol::{Conn, DepotConfig, Effects, Event, Now, Tuning};

/// A piece has 100,000 readings and one more batch of up to 250,000, at no more than 15 bytes each.
const MOST_BYTES: usize = 6 << 20;

/// Work for whoever drives the hub. Each must be answered with one [`ArchiveReply`], however long that takes.
#[derive(Debug)]
pub enum ArchiveRequest {
    /// Try until they are durable.
    Store(Vec<Upload>),
    /// Fill these with a sensor's readings.
    History { id: u64, sensor: String, stretches: Stretches },
    /// Try once.
    Moves(Box<Moves>),
}

#[derive(Debug)]
pub enum ArchiveReply {
    /// All but those at these places, which were malformed.
    Stored { refused: Vec<usize> },
    /// `None` if the archive could not be read.
    History { id: u64, recorded: Option<Recorded> },
    /// Not the end of a request: the roots know of no archive, and the driver's has this id.
    Offer(u64),
    /// As in [`HubToRoot::MovesStored`], or `None` if they could not be stored.
    Moves { lacks_homes: Option<bool> },
}

/// What the archive has of a history.
#[derive(Clone, Debug)]
pub struct Recorded {
    pub samples: Vec<Sample>,
    /// Some of what was logged in the period, up to `reach`, is lost or missing.
    pub lacks_some: bool,
    /// It has nothing that was logged in the period after this.
    pub reach: Time,
    /// Where it last knows the sensor to have been. There may be several if it has no reading in the period.
    pub depots: Vec<String>,
}

#[derive(Default)]
pub(super) struct Archiving {
    pub requests: Vec<ArchiveRequest>,
    /// The link of each piece that is being stored.
    storing: Option<Vec<(Conn, Progress)>>,
    /// What the root has yet to hear of retired depots.
    drained: BTreeMap<DepotId, Progress>,
    /// The restore id and fleet of the moves that are being stored, and of those that the root has yet to hear are.
    storing_moves: Option<(u64, Version)>,
    stored_moves: Option<((u64, Version), bool)>,
}

#[derive(Clone, Copy)]
struct Progress {
    to: Time,
    /// From the start of the first lost stretch to the end of the last.
    lost: Option<(Time, Time)>,
}

#[derive(Default)]
pub(super) struct ArchiveId {
    /// As the roots last said.
    known: Option<u64>,
    /// For roots that know of none.
    to_offer: Option<u64>,
    /// If the network has an archive, so should this hub.
    is_expected: bool,
}

/// What one link has brought for the archive.
#[derive(Default)]
pub(crate) struct Inbox {
    /// The most that the depot has been told that the root covers. Only that much is sure to count.
    pub confirmed: Option<Time>,
    /// The root's last word of a retired depot, until the archive has all that it covers.
    drain: Option<Drain>,
    partial: Vec<u8>,
    /// A whole piece, and when it must be stored.
    waiting: Option<(Upload, Mono)>,
}

impl Inbox {
    /// Call when its depot is welcomed, and so is in the fleet.
    pub fn end_drain(&mut self) {
        self.drain = None;
    }

    /// Returns whether more chunks are to come. `reported` is how far the depot has reported to this hub.
    pub fn take(
        &mut self,
        chunk: Chunk,
        depot: &str,
        config: Option<&DepotConfig>,
        reported: Option<Time>,
        tuning: Tuning,
        clock: Mono,
    ) -> Result<bool, Fault> {
        if config.is_none() && self.drain.is_none() {
            return Err("it was offered no archive");
        }
        if chunk.is_first {
            self.partial.clear();
        }
        self.partial.extend(chunk.bytes);
        if self.partial.len() > MOST_BYTES {
            return Err("its piece for the archive is too large");
        }
        if !chunk.is_last {
            return Ok(true);
        }
        let supplied = postcard::from_bytes(&std::mem::take(&mut self.partial));
        let Supplied { piece, keys } = supplied.map_err(|_| "its piece for the archive is malformed")?;
        let confirmed =
            self.confirmed.filter(|&to| piece.to <= to).ok_or("it would archive what the root does not cover")?;
        let is_backlog = confirmed.max(reported.unwrap_or(-1)).saturating_sub(piece.after)
            > tuning.archive_every.as_millis() * 3 / 2;
        let due = clock + if is_backlog { GATHER_BACKLOG } else { tuning.gather_pieces() };
        let names = config.iter().flat_map(|config| &config.layout.sensors).map(|sensor| sensor.name.clone());
        let sensors = self.drain.as_ref().map_or_else(|| names.collect(), |drain| drain.sensors.clone());
        let sensors = names_in_log(sensors, &keys);
        self.waiting = Some((Upload { depot: depot.into(), sensors, piece }, due));
        Ok(false)
    }
}

/// `names` are by the root's numbers.
fn names_in_log(names: Arc<[String]>, keys: &SensorKeys) -> Arc<[String]> {
    let name = |key: &Option<SensorNo>| key.and_then(|key| names.get(usize::from(key))).cloned().unwrap_or_default();
    keys.as_ref().map_or_else(|| names.clone(), |keys| keys.iter().take(1 << SensorNo::BITS).map(name).collect())
}

impl Hub {
    /// A depot archives only what it knows the root to cover. After an outage it must not wait for routine heartbeats to
    /// tell it, so a step from `known` to `covered` that is this long is acknowledged at once.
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

    pub(super) fn hear_archive_id(&mut self, id: Option<u64>) {
        // Restored roots may have forgotten it.
        self.archive_id.to_offer = self.archive_id.known.or(self.archive_id.to_offer).filter(|_| id.is_none());
        self.archive_id.known = id.or(self.archive_id.known);
        if id.is_some() && self.archive_id.is_expected && self.archive.is_none() {
            self.archive = Some(Archiving::default());
            // They were told that there is none, and would trim what is not archived.
            self.hang_up_on(|_, link| link.was_welcomed());
        }
    }

    pub(super) fn send_archive_news(&mut self) {
        if let Some(id) = self.archive_id.to_offer.take_if(|_| self.stream.is_some() && self.uplink.is_free()) {
            self.uplink.send(&HubToRoot::OfferArchive(id), &mut self.out);
        }
        let archive = self.archive.as_mut().filter(|_| self.stream.is_some() && self.uplink.is_free());
        if let Some((depot, Progress { to, lost })) = archive.and_then(|archive| archive.drained.pop_first()) {
            self.uplink.send(&HubToRoot::Drained { depot, to, lost }, &mut self.out);
        }
        let archive = self.archive.as_mut().filter(|_| self.stream.is_some() && self.uplink.is_free());
        if let Some(((restore_id, fleet), lacks_homes)) = archive.and_then(|it| it.stored_moves.take())
            && restore_id == self.restore_id
        {
            self.uplink.send(&HubToRoot::MovesStored { fleet, lacks_homes }, &mut self.out);
        }
    }

    /// The root asks again if it hears nothing.
    pub(super) fn store_moves(&mut self, fleet: Version, moves: Box<Moves>) {
        if let Some(archive) = self.archive.as_mut().filter(|archive| archive.storing_moves.is_none()) {
            archive.storing_moves = Some((self.restore_id, fleet));
            archive.requests.push(ArchiveRequest::Moves(moves));
        }
    }

    /// A retired depot has no session, and is asked for its last pieces without one.
    pub(super) fn drain(&mut self, drain: Drain) {
        for conn in self.conns(|link| self.archive.is_some() && link.name() == drain.name && link.is_unknown()) {
            let inbox = self.links.get_mut(&conn).expect("it was there a moment ago").inbox_mut();
            (inbox.confirmed, inbox.drain) = (inbox.confirmed.max(Some(drain.cursor.time)), Some(drain.clone()));
            let (cursor, sensors, past) = (drain.cursor.into(), drain.sensors.clone(), drain.past.clone());
            self.send(conn, &HubToDepot::Drain { cursor, restore_id: self.restore_id, sensors, past });
        }
    }

    fn note_drained(&mut self, conn: Conn, progress: Progress) {
        let Some((link, archive)) = self.links.get_mut(&conn).zip(self.archive.as_mut()) else { return };
        if let Some(drain) = &link.inbox().drain {
            let lost = progress.lost.or(archive.drained.get(&drain.depot).and_then(|earlier| earlier.lost));
            archive.drained.insert(drain.depot, Progress { lost, ..progress });
        }
        link.inbox_mut().drain.take_if(|drain| drain.cursor.time <= progress.to);
    }

    /// Call after each step.
    pub fn archive_requests(&mut self) -> Vec<ArchiveRequest> {
        self.archive.as_mut().map(|archive| std::mem::take(&mut archive.requests)).unwrap_or_default()
    }

    pub fn archive_replied(&mut self, now: Now, reply: ArchiveReply) -> Effects {
        match reply {
            ArchiveReply::History { id, recorded } => self.hear_archive(id, recorded),
            ArchiveReply::Offer(id) => self.archive_id.to_offer = self.archive_id.known.or(Some(id)),
            ArchiveReply::Moves { lacks_homes } => {
                self.archive.iter_mut().for_each(|it| it.stored_moves = it.storing_moves.take().zip(lacks_homes))
            }
            ArchiveReply::Stored { refused } => {
                let stored = self.archive.as_mut().and_then(|archive| archive.storing.take()).unwrap_or_default();
                for (place, (conn, progress)) in stored.into_iter().enumerate() {
                    if refused.contains(&place) {
                        tracing::warn!("closing a link whose piece for the archive is malformed");
                        self.hang_up_on(|other, _| other == conn);
                    } else {
                        self.send(conn, &HubToDepot::Archived(progress.to));
                        self.note_drained(conn, progress);
                    }
                }
            }
        }
        self.step(now, Event::Tick)
    }

    /// Returns when to call again.
    pub(super) fn store_if_due(&mut self) -> Mono {
        let Some(archive) = self.archive.as_mut().filter(|archive| archive.storing.is_none()) else {
            return Mono::NEVER;
        };
        let Some(due) = self.links.values().filter_map(|link| Some(link.inbox().waiting.as_ref()?.1)).min() else {
            return Mono::NEVER;
        };
        if self.clock < due && self.links.values().any(|link| link.is_reporting() && link.inbox().waiting.is_none()) {
            return due;
        }
        let pieces = self.links.iter_mut().filter_map(|(&conn, link)| Some((conn, link.inbox_mut().waiting.take()?.0)));
        let progress = |piece: &Piece| Progress { to: piece.to, lost: piece.lost.span() };
        let (storing, uploads) = pieces.map(|(conn, upload)| ((conn, progress(&upload.piece)), upload)).unzip();
        archive.storing = Some(storing);
        archive.requests.push(ArchiveRequest::Store(uploads));
        Mono::NEVER
    }
}
