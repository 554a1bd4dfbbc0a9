//! Lists pending readings for an operator, and accepts or discards them on its word.

use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::pending::{Chosen, PendingAction, PendingGroup, PendingList, PendingReading, Wait};
use tiertrack_protocol::{Conn, Now};
use tiertrack_query::Log;

use super::index::Kept;
use super::judging::AT_ONCE;
use crate::{Depot, IntakeError, Origin};

/// The most readings that one order settles. The depot does nothing else meanwhile.
const MOST_SETTLED: usize = 16 * AT_ONCE;

impl<L: Log> Depot<L> {
    /// If it fails there is no answer, and the operator is told that the depot could not be reached.
    pub(crate) fn hear_pending_order(
        &mut self,
        now: Now,
        (conn, id): (Conn, u64),
        action: PendingAction,
        chosen: Chosen,
    ) {
        if self.session.as_ref().is_none_or(|session| session.conn != conn) {
            return;
        }
        match self.obey(now, action, chosen) {
            Ok(list) => self.parents.send(now.mono, conn, DepotToHub::Pending { id, list }, &mut self.out),
            Err(error) => tracing::warn!(%error, "cannot answer for pending readings"),
        }
    }

    fn obey(&mut self, now: Now, action: PendingAction, chosen: Chosen) -> Result<PendingList, IntakeError> {
        self.check_can_settle()?;
        self.follow_pending()?;
        let can_settle = |wait| match action {
            PendingAction::List => false,
            PendingAction::Accept => !matches!(wait, Wait::MovedAway | Wait::Clock),
            PendingAction::Discard => true,
        };
        let kept = self.chosen(now, chosen).filter(|it| can_settle(it.0)).map(|it| it.1);
        let kept = Vec::from_iter(kept.take(MOST_SETTLED));
        let settled = match action {
            PendingAction::Accept => {
                let (suspect, rest): (Vec<_>, Vec<_>) = kept.iter().partition(|it| self.pending.suspect().contains(it));
                self.judge_again(now, &rest, Origin::Accepted)? + self.judge_again(now, &suspect, Origin::Offered)?
            }
            _ => self.resolve(now, &kept)?,
        };
        let more = self.chosen(now, chosen).any(|it| can_settle(it.0));
        Ok(PendingList { settled: settled as u32, more, ..self.list(now, chosen) })
    }

    fn list(&self, now: Now, chosen: Chosen) -> PendingList {
        let mut list = PendingList::default();
        for (reason, Kept { sensor, time, value, .. }) in self.chosen(now, chosen) {
            let (name, value) = (self.name_of(sensor), value as f64 / 1000.0);
            list.pending += 1;
            if chosen.sensor.is_some() && list.readings.len() < PendingList::MOST_READINGS {
                list.readings.push(PendingReading { time, value, reason });
            }
            if let Some(it) = list.groups.last_mut().filter(|it| it.reason == reason && it.sensor == name) {
                (it.count, it.first, it.last) = (it.count + 1, it.first.min(time), it.last.max(time));
                (it.min, it.max) = (it.min.min(value), it.max.max(value));
            } else if list.groups.len() < PendingList::MOST_GROUPS {
                let sensor = name.to_owned();
                list.groups.push(PendingGroup {
                    sensor,
                    reason,
                    count: 1,
                    first: time,
                    last: time,
                    min: value,
                    max: value,
                });
            }
        }
        PendingList { others: self.log.tip().facts.pending.count().saturating_sub(list.pending), ..list }
    }

    fn chosen(&self, now: Now, Chosen { sensor, from, to }: Chosen) -> impl Iterator<Item = (Wait, Kept)> {
        let name = sensor.map(|no| self.numbering.in_log(no).map_or("", |no| self.name_of(no)));
        let is_named = move |no| name.is_none_or(|name| name == self.name_of(no));
        let suspect =
            self.pending.suspect().iter().filter(move |it| is_named(it.sensor) && (from..=to).contains(&it.time));
        let waiting = self.all_waits(now).filter(move |it| is_named(it.0)).flat_map(move |(no, wait, times)| {
            self.pending.within(no, from.max(*times.start())..=to.min(*times.end())).map(move |kept| (wait, kept))
        });
        waiting.chain(suspect.map(|&kept| (Wait::Suspect, kept)))
    }
}
