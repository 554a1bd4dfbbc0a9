//! Operators' orders about pending readings. The readings are at their depots, so the root records an order and ends its own waits.

use tiertrack_protocol::END_OF_TIME;
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::Act;
use tiertrack_protocol::inquiry::InquiryError;
use tiertrack_protocol::pending::{Chosen, PendingAction};
use tiertrack_query::{DepotId, Problems, SensorNo, Time};

use crate::{Outcome, State};

impl State {
    /// The same choice in numbers.
    pub(crate) fn choose_pending(
        &self,
        depot: &str,
        chosen: &Chosen<String>,
    ) -> Result<(DepotId, Chosen), InquiryError> {
        let &id = self.index.depots.get(depot).ok_or_else(|| InquiryError::NotFound(format!("depot named {depot}")))?;
        let number = |name: &String| {
            let place = self.catalog.depots[id as usize].sensors.iter().position(|it| it.name == *name);
            place
                .map(|no| no as SensorNo)
                .ok_or_else(|| InquiryError::NotFound(format!("sensor named {name} at {depot}")))
        };
        Ok((id, Chosen { sensor: chosen.sensor.as_ref().map(number).transpose()?, from: chosen.from, to: chosen.to }))
    }

    /// Whether the depot of this name has not confirmed in for long enough to be stale.
    pub fn is_out_of_touch(&self, depot: &str) -> bool {
        self.index.depots.get(depot).is_some_and(|&id| self.is_absent(id))
    }

    /// How many readings an order gives up with no word from their depot. One that is retired and away may never give any, so an order
    /// to discard all of its readings ends the wait for them.
    pub fn written_off_by(&self, depot: &str, action: PendingAction, chosen: &Chosen<String>) -> Option<u32> {
        let is_all = chosen.sensor.is_none() && chosen.from <= 0 && chosen.to >= END_OF_TIME;
        let &id = self.index.depots.get(depot)?;
        (action == PendingAction::Discard && is_all && self.is_let_go(id)).then(|| self.cursor(id).pending)
    }

    pub(super) fn record_settling(
        &mut self,
        (who, time): (String, Time),
        depot: &str,
        action: PendingAction,
        chosen: &Chosen<String>,
    ) -> Outcome {
        let (id, sensor) = match self.choose_pending(depot, chosen) {
            Ok((id, chosen)) => (id, chosen.sensor),
            Err(error) => return Outcome::Refused(Problems(vec![error.to_string()])),
        };
        if action == PendingAction::Accept && !self.is_as_release_0_5() {
            self.order_releases(id, sensor);
        }
        let is_written_off = self.written_off_by(depot, action, chosen).is_some() && !self.is_as_release_0_4;
        let known_to = Some(self.cursor(id).time).max(self.depots[id as usize].arrears.map(|it| it.to));
        let written_off_to = known_to.filter(|_| is_written_off);
        let verb = if action == PendingAction::Accept { "accept" } else { "discard" };
        let sensor = chosen.sensor.as_ref().map_or(String::new(), |name| format!(" of {name}"));
        let from = if chosen.from > 0 { format!(" from {}", chosen.from) } else { String::new() };
        let to = if chosen.to < END_OF_TIME { format!(" up to {}", chosen.to) } else { String::new() };
        let what = format!("told {depot} to {verb} its pending readings{sensor}{from}{to}");
        self.record_new(who.clone(), time, Act::Settled { depot: id, what: what.clone(), written_off_to });
        self.settle(id, written_off_to, AuditEntry { time, who, what });
        Outcome::Done
    }

    pub(super) fn settle(&mut self, depot: DepotId, written_off_to: Option<Time>, order: AuditEntry) {
        let record = &mut self.depots[depot as usize];
        record.written_off_to = record.written_off_to.max(written_off_to);
        // An order that comes back late says nothing of what the depot has kept since.
        if Some(record.reported.cursor.time) <= written_off_to {
            record.reported.cursor.pending = 0;
        }
        self.access.record(order);
    }
}
