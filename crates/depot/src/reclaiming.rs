//! Offers restored roots the sensors that they have forgotten, before anything is reported to them.
//!
//! The depot takes up their fleet at once, and goes on logging. If they cannot take an offer, or its labels were never
//! noted, the stretches of log that hold those readings are listed as lost. No reading is covered without being counted.

use std::io;
use std::sync::Arc;

use tiertrack_query::{Claim, Layout, Log, SensorNo};

use super::Depot;
use super::numbering::Numbering;
use tiertrack_protocol::message::{DepotToHub, Offer, Welcome};
use tiertrack_protocol::{Conn, DepotConfig, Now};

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
        let Some(note) = self.note.as_ref().filter(|_| may_offer) else { return Ok(false) };
        let restore_id = note.restore_id;
        self.sealed = self.sealed.max(self.log.last_time().unwrap_or(-1));
        if is_restored {
            // The versions that were in force until now mean nothing to these roots, which may give them to other fleets.
            // But if they have the very fleet that this depot has, that has been in force since the depot took it up.
            let own = &note.config.layout;
            let is_same = own.applied.is_some()
                && (own.applied, own.fleet, &own.sensors) == (layout.applied, layout.fleet, &layout.sensors);
            // So has an earlier one of theirs.
            let shared = if is_same || has_led_to(own, layout) { own.fleet } else { 0 };
            self.shared_fleet = Some(self.shared_fleet.map_or(shared, |earlier| earlier.min(shared)));
        }

        let mut numbering = self.renumber(now, layout, welcome.restore_id, true)?;
        let mut claims = numbering.incarnations.claims(layout, cursor, self.log.tip());
        if claims.is_empty() || was_declined || !layout.labels.are_known() {
            claims.clear();
            let mut settled = Arc::unwrap_or_clone(numbering.incarnations);
            settled.vouch(layout, cursor, self.sealed);
            if settled.unplaced(cursor.time, self.log.tip()).contains(&true) {
                tracing::error!("the root cannot be told which sensors some readings are of");
            }
            settled.is_unsettled = false;
            let settled = settled.follow(layout, welcome.restore_id, self.sealed);
            numbering = Numbering::new(layout, settled)?;
        }
        self.save_note(config.clone(), numbering.into(), restore_id)?;
        if claims.is_empty() {
            return Ok(false);
        }
        tracing::warn!(claims = claims.len(), "offering the root sensors that it has forgotten");
        let offer = Offer { restore_id: welcome.restore_id, basis: Offer::basis_of(layout), claims };
        self.parents.send(now.mono, conn, DepotToHub::Offer { session: welcome.session, offer }, &mut self.out);
        Ok(true)
    }

    /// The same for sensors that the root takes for over, and that have readings still to be reported. Later queries lack those.
    pub(super) fn offers_revived_sensors(&mut self, now: Now, conn: Conn, welcome: &Welcome) -> bool {
        // Labels that are too large to be sent cannot be offered either.
        let Some(layout) = self.config().map(|it| it.layout.clone()).filter(|_| welcome.labels != 0) else {
            return false;
        };
        let cursor = welcome.cursor;
        let covered_to = cursor.time;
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
        let offer = Offer { restore_id: welcome.restore_id, basis: Offer::basis_of(&layout), claims };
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
}

/// Whether one layout's fleet came before another's, which means the same by its version. It does if the same roots applied both,
/// since those have only one past, and no restore has changed the sensors of either.
fn has_led_to(earlier: &Layout, later: &Layout) -> bool {
    let [then, since] = [earlier, later].map(|layout| {
        let sensors = layout.sensors.iter().filter(|it| it.added <= earlier.fleet);
        Vec::from_iter(sensors.map(|it| (&it.name, it.added, it.retired.filter(|&version| version <= earlier.fleet))))
    });
    let has_same_roots = earlier.applied.zip(later.applied).is_some_and(|(a, b)| a.restore_id == b.restore_id);
    let is_untouched = earlier.ended.is_empty() && later.ended.is_empty();
    earlier.fleet < later.fleet && has_same_roots && is_untouched && then == since
}
