//! A depot's side of the archive. Its hub archives from its own copy of the log, so the depot has little to do.
//!
//! It tells the hub how to read that copy, in a [`Legend`]. It says in its cursor what it has been told that the archive holds. And
//! `supply` answers a hub whose copy lacks something.

use tiertrack_protocol::archival::{Archived, Legend, SensorKeys};
use tiertrack_protocol::message::{DepotToHub, Welcome};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::{Archival, Conn, Cursor};
use tiertrack_query::{Log, Millis, SensorNo, Time, Version};
use tiertrack_series::Fleets;

use super::Depot;

/// Changes of fleet that a break remembers. Only those that have yet to be archived matter.
const MOST_BEFORE_BREAK: usize = 64;

/// The depot is retired, and the hub on this link will take its log up to the root's last cursor.
struct Drain {
    conn: Conn,
    cursor: Cursor,
    /// That root's number for each of the log's sensors.
    keys: Vec<Option<SensorNo>>,
}

#[derive(Default)]
pub(super) struct Archiver {
    /// How much log time goes in a piece, if the hub has an archive.
    every: Option<Millis>,
    /// By the hub of this session.
    told: Option<Archived>,
    drain: Option<Drain>,
}

impl Archiver {
    pub fn welcomed(&mut self, welcome: &Welcome) {
        let every = welcome.has_archive.then_some(welcome.tuning.archive_every.as_millis());
        *self = Archiver { every, told: None, drain: None };
    }

    pub fn drain(&mut self, conn: Conn, cursor: Cursor, keys: Vec<Option<SensorNo>>) {
        self.drain = Some(Drain { conn, cursor, keys });
    }

    /// What a new `cursor` should say.
    pub fn archival(&self, old: Cursor, cursor: Cursor) -> Archival {
        let fleet_since = if cursor.fleet == old.fleet { old.archival.fleet_since } else { Some(cursor.time) };
        let mut archival = Archival { is_on: self.every.is_some(), fleet_since, ..old.archival };
        if let Some((told, every)) = self.told.zip(self.every) {
            // The root can guess a round time, so that costs next to nothing.
            archival.hear(Archived { to: told.to.min(cursor.time).div_euclid(every) * every, ..told }, cursor.time);
        }
        archival
    }
}

impl<L: Log> Depot<L> {
    pub(super) fn hear_archived(&mut self, conn: Conn, archived: Archived) {
        if self.archive_link() == Some(conn) {
            self.archiver.told = Some(archived);
            self.end_salvage_by(archived.to);
        }
    }

    /// Call just before a session's opening is sent, or when it is to be drained.
    pub(super) fn send_legend(&mut self, mono: Mono) {
        let session = self.session.as_ref().filter(|_| self.archiver.every.is_some()).map(|it| (it.conn, it.cursor));
        let Some((conn, cursor)) = session.or(self.archiver.drain.as_ref().map(|it| (it.conn, it.cursor))) else {
            return;
        };
        let legend = Legend::new(&self.facts(), &self.fleets(), cursor.archival, self.sensor_keys());
        self.parents.send(mono, conn, DepotToHub::Legend(legend), &mut self.out);
    }

    /// The log hears of a new fleet only just before it takes a record under it.
    fn fleets(&self) -> Fleets {
        let (mut fleets, present) = (Fleets::of(&self.facts()), Fleets(vec![(0, self.numbering.layout.fleet)]));
        fleets.extend(self.log.last_time().unwrap_or(-1), &present);
        fleets
    }

    /// What is known of the fleets up to a break at `cursor`, given that this log is the covered one up to the time `shared`.
    pub(super) fn fleets_before_break(&self, cursor: Cursor, shared: Time) -> Vec<(Time, Version)> {
        let Fleets(mut own) = Fleets::of(&self.facts());
        own.retain(|it| it.0 <= shared);
        own.drain(..own.len().saturating_sub(MOST_BEFORE_BREAK));
        // Versions only rise, so nothing has changed since.
        if own.last().is_some_and(|last| last.1 == cursor.fleet) {
            return own;
        }
        vec![(cursor.archival.fleet_since.unwrap_or(0), cursor.fleet)]
    }

    /// The link of the hub that archives it. Its log fits the cursor there.
    pub(super) fn archive_link(&self) -> Option<Conn> {
        self.session.as_ref().map(|session| session.conn).or(self.archiver.drain.as_ref().map(|drain| drain.conn))
    }

    fn sensor_keys(&self) -> SensorKeys {
        let key = |no| match &self.archiver.drain {
            Some(drain) => *drain.keys.get(usize::from(no))?,
            None => self.numbering.at_root(no),
        };
        let numbers = (0..=SensorNo::MAX).take(self.numbering.layout.sensors.len());
        numbers.clone().any(|no| key(no) != Some(no)).then(|| numbers.map(key).collect())
    }
}
