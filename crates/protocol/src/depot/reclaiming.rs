//! Offers restored roots the sensors that they have forgotten, before anything is reported to them.
//!
//! The depot takes up their fleet at once, and goes on logging. If they cannot take an offer, or its labels were never
//! noted, the stretch of log that holds those readings is listed as lost. No reading is covered without being counted.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use tiertrack_query::{Claim, Log, SensorNo, Time};

use super::Depot;
use super::fleet_history::FleetHistory;
use super::numbering::Numbering;
use crate::message::{DepotToHub, Offer, Welcome};
use crate::{Conn, DepotConfig, LostRange, Now};

/// Each takes up to 11 bytes.
const MOST_REVIVED: usize = Offer::MOST_BYTES / 11;

impl<L: Log> Depot<L> {
    /// Answers a welcome with an offer, if there is one to make, and returns whether it did.
    pub(super) fn offers_sensors(
        &mut self,
        now: Now,
        conn: Conn,
        welcome: &Welcome,
        config: &Arc<DepotConfig>,
        was_declined: bool,
    ) -> io::Result<bool> {
        let (cursor, layout, old) = (welcome.cursor, &config.layout, self.numbering.incarnations.clone());
        let is_restored = old.restore_id != welcome.restore_id;
        // A restore may have made these roots forget a column, which they have now been given with other texts.
        let is_refilled = !was_declined && layout.labels.filled_in > cursor.fleet && old.has_other_texts(layout);
        let may_offer = is_restored || old.is_unsettled || is_refilled;
        let Some(note) = self.note.as_mut().filter(|_| may_offer) else { return Ok(false) };
        let (floor, restore_id) = (note.floor, note.restore_id);
        self.sealed = self.sealed.max(self.log.last_time().unwrap_or(-1));
        if is_restored {
            // The versions that were in force until now mean nothing to these roots, which may give them to other fleets.
            note.fleets = FleetHistory::default();
            note.fleets.end(cursor.fleet, self.sealed, self.confirmed);
        }

        let mut numbering = self.renumber(now, layout, welcome.restore_id, true)?;
        let mut claims = numbering.incarnations.claims(layout, cursor, self.log.tip());
        if claims.is_empty() || was_declined || !layout.labels.are_known() {
            claims.clear();
            let mut settled = Arc::unwrap_or_clone(numbering.incarnations);
            settled.vouch(layout, cursor, self.sealed);
            if let Some(range) = self.stretch_of(&settled.unplaced(cursor.time, self.log.tip()), cursor.time) {
                tracing::error!(
                    ?range,
                    "the root cannot be told which sensors these readings are of, so they are lost"
                );
                self.history.unplaced = Some(range);
            }
            settled.is_unsettled = false;
            let settled = settled.follow(layout, welcome.restore_id, self.sealed);
            numbering = Numbering::new(layout, settled)?.with_period_changes(numbering.period_changes);
        }
        self.save_note(config.clone(), numbering.into(), floor, restore_id)?;
        if claims.is_empty() {
            return Ok(false);
        }
        tracing::warn!(claims = claims.len(), "offering the root sensors that it has forgotten");
        let offer = Offer { restore_id: welcome.restore_id, basis: Offer::basis_of(layout), claims, log_times: None };
        self.parents.send(now.mono, conn, DepotToHub::Offer { session: welcome.session, offer }, &mut self.out);
        Ok(true)
    }

    /// The same for sensors that the root takes for over, and that have readings still to be reported. Later queries lack those.
    pub(super) fn offers_revived_sensors(&mut self, now: Now, conn: Conn, welcome: &Welcome) -> bool {
        // Nodes of release 0.2.0 send no labels, and take no offers.
        let Some(layout) = self.config().map(|it| it.layout.clone()).filter(|_| welcome.labels != 0) else {
            return false;
        };
        let cursor = welcome.cursor;
        let settling = self.history.settlement(cursor.floor).filter(|it| cursor.time < it.end());
        let covered_to = settling.map_or(cursor.time, |settlement| settlement.shared_to.min(cursor.time));
        let sensors = (0..=SensorNo::MAX).zip(&layout.sensors).zip(&self.numbering.incarnations.in_log);
        let claims = sensors.filter(|it| it.0.1.is_retired_by(cursor.fleet)).filter_map(|((sensor, _), &no)| {
            let last = self.log.tip().last.get(usize::from(no)).copied().flatten()?;
            let is_news = last.logged_at > covered_to && layout.revived.get(&sensor) < Some(&last.time);
            is_news.then_some(Claim::Revived { sensor, newest: last.time })
        });
        let claims = Vec::from_iter(claims.take(MOST_REVIVED));
        if claims.is_empty() {
            return false;
        }
        tracing::warn!(
            claims = claims.len(),
            "telling the root of retired sensors that this disk has gone on logging for"
        );
        let offer = Offer { restore_id: welcome.restore_id, basis: Offer::basis_of(&layout), claims, log_times: None };
        self.parents.send(now.mono, conn, DepotToHub::Offer { session: welcome.session, offer }, &mut self.out);
        true
    }

    /// For a driver that goes on using the mappings of former roots until a fleet is applied.
    pub fn keep_mappings(&mut self) {
        self.keeps_mappings = true;
    }

    /// Tells roots that were founded anew that there were others, so that applying their own folder counts as a change.
    pub(super) fn tells_of_former_roots(&mut self, now: Now, conn: Conn, welcome: &Welcome) -> bool {
        let (layout, restore_id) = (&self.numbering.layout, welcome.restore_id);
        let is_first_fleet = layout.fleet == 0 && layout.applied.is_some_and(|it| it.restore_id == restore_id);
        let is_news =
            self.numbering.incarnations.has_had_other_roots() && self.told_of_former_roots != Some(restore_id);
        if !(self.keeps_mappings && is_first_fleet && is_news && self.restore_id() == restore_id) {
            return false;
        }
        let offer = Offer { restore_id, ..Offer::default() };
        self.parents.send(now.mono, conn, DepotToHub::Offer { session: welcome.session, offer }, &mut self.out);
        true
    }

    /// The log times of the first and the last reading of these sensors after `time`.
    fn stretch_of(&self, sensors: &[bool], time: Time) -> Option<LostRange> {
        let lasts = self.log.tip().last.iter().zip(sensors).filter(|it| *it.1).filter_map(|it| *it.0);
        let (mut from, to) = (time + 1, lasts.map(|last| last.logged_at).max().filter(|&to| to > time)?);
        // Damage only makes the stretch start sooner, and is dealt with when the log is next read.
        let _ = self.log.replay(time, to, &mut |logged_at, batch| {
            from = logged_at;
            match batch.iter().any(|it| sensors.get(usize::from(it.reading.sensor)) == Some(&true)) {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        });
        Some((from, to))
    }
}
