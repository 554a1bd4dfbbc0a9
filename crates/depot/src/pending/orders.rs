//! Lists pending readings for an operator, and accepts or discards them on its word.
//!
//! To accept a reading is to stop waiting for it, and not to stop looking. One whose sensor has come from another depot still goes on its
//! [errand](crate::moves), which a hub now answers if that depot is away. So the answer to an order waits a few seconds for those.

use std::collections::BTreeSet;

use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::pending::{Chosen, PendingAction, PendingGroup, PendingList, PendingReading, Wait};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::INQUIRY_TIMEOUT;
use tiertrack_protocol::{Conn, Now};
use tiertrack_query::{Doubt, Found, Log, SensorNo};

use super::index::Kept;
use super::judging::AT_ONCE;
use crate::{Depot, IntakeError, Origin};

/// The most readings that one order settles. The depot does nothing else meanwhile.
const MOST_SETTLED: usize = 16 * AT_ONCE;

/// That leaves the answer time to reach its hub.
const CHECKED_WITHIN: Duration = INQUIRY_TIMEOUT.minus(Duration::from_millis(1500));

/// An order that has yet to be answered.
#[derive(Clone, Copy)]
pub(crate) struct Order {
    from: (Conn, u64),
    action: PendingAction,
    chosen: Chosen,
    until: Mono,
    /// How many of the chosen readings were pending when it came.
    pending: usize,
    /// How many of those waited only for an operator. One that is accepted may then wait to be passed on.
    vouched_for: usize,
    unchecked: usize,
}

impl Order {
    fn can_settle(&self, wait: Wait) -> bool {
        match self.action {
            PendingAction::List => false,
            PendingAction::Accept => !matches!(wait, Wait::MovedAway | Wait::Clock),
            PendingAction::Discard => true,
        }
    }
}

impl<L: Log> Depot<L> {
    /// If it fails there is no answer, and the operator is told that the depot could not be reached.
    pub(crate) fn hear_pending_order(&mut self, now: Now, from: (Conn, u64), action: PendingAction, chosen: Chosen) {
        if self.session.as_ref().is_none_or(|session| session.conn != from.0) {
            return;
        }
        let order =
            Order { from, action, chosen, until: now.mono + CHECKED_WITHIN, pending: 0, vouched_for: 0, unchecked: 0 };
        match self.obey(now, order) {
            Ok(order) if action == PendingAction::Accept && self.awaits_checks(now, &order) => {
                self.open_order.replace(order).into_iter().for_each(|earlier| self.answer_order(now, earlier));
                self.errands.hurry();
                self.look_at_pending(now.mono);
            }
            Ok(order) => self.answer_order(now, order),
            Err(error) => tracing::warn!(%error, "cannot answer for pending readings"),
        }
    }

    fn obey(&mut self, now: Now, order @ Order { action, chosen, .. }: Order) -> Result<Order, IntakeError> {
        self.check_can_settle()?;
        self.follow_pending()?;
        let pending = self.chosen(now, chosen).count();
        let is_due = |wait| order.can_settle(wait) && (action, wait) != (PendingAction::Accept, Wait::MovedHere);
        let kept = Vec::from_iter(self.chosen(now, chosen).filter(|it| is_due(it.0)).map(|it| it.1).take(MOST_SETTLED));
        let unchecked = match action {
            PendingAction::Accept => self.accept(now, &kept, &BTreeSet::new())?,
            _ => self.mark_pending(now, &kept).and_then(|()| self.resolve(now, &kept)).map(|_| 0)?,
        };
        let vouched_for = kept.iter().filter(|it| it.doubt.awaits_operator()).count();
        Ok(Order { pending, vouched_for, unchecked, ..order })
    }

    /// Counts those that have not counted here. Returns how many of them may have all the same, in a gap or as one of the `unknown`.
    fn accept(&mut self, now: Now, kept: &[Kept], unknown: &BTreeSet<Kept>) -> Result<usize, IntakeError> {
        let (suspect, rest): (Vec<Kept>, Vec<Kept>) = kept.iter().partition(|it| self.pending.suspect().contains(it));
        let mut unchecked = 0;
        for it in &rest {
            unchecked +=
                usize::from(match self.log.find(self.numbering.all_of_name(self.name_of(it.sensor)), it.time)? {
                    Found::There(_) => false,
                    Found::Lacks(_) => true,
                    Found::Absent => unknown.contains(it),
                });
        }
        self.judge_again(now, &rest, Origin::Accepted)?;
        self.judge_again(now, &suspect, Origin::Offered)?;
        Ok(unchecked)
    }

    /// Whether an operator is waiting for this reading to count.
    pub(crate) fn is_being_accepted(&self, kept: &Kept) -> bool {
        self.open_order.is_some_and(|Order { chosen, .. }| {
            (chosen.from..=chosen.to).contains(&kept.time) && self.is_named(chosen, kept.sensor)
        })
    }

    /// For such readings, at the end of their errand. Some depot's log was out of reach for the `unknown` among them.
    pub(crate) fn accept_checked(
        &mut self,
        now: Now,
        kept: &[Kept],
        unknown: &BTreeSet<Kept>,
    ) -> Result<(), IntakeError> {
        let unchecked = self.accept(now, kept, unknown)?;
        self.open_order.iter_mut().for_each(|order| order.unchecked += unchecked);
        Ok(())
    }

    fn awaits_checks(&self, now: Now, order: &Order) -> bool {
        now.mono < order.until && self.chosen(now, order.chosen).any(|it| it.0 == Wait::MovedHere)
    }

    /// Returns when to call again.
    pub(crate) fn answer_order_if_due(&mut self, now: Now) -> Mono {
        let Some(order) = self.open_order else { return Mono::NEVER };
        if self.awaits_checks(now, &order) {
            return order.until;
        }
        self.open_order = None;
        self.answer_order(now, order);
        Mono::NEVER
    }

    fn answer_order(&mut self, now: Now, order @ Order { from: (conn, id), chosen, .. }: Order) {
        let list = self.list(now, chosen);
        let list = PendingList {
            settled: (order.pending as u32).saturating_sub(list.pending).max(order.vouched_for as u32),
            unchecked: order.unchecked as u32,
            more: self.chosen(now, chosen).any(|it| order.can_settle(it.0)),
            ..list
        };
        self.parents.send(now.mono, conn, DepotToHub::Pending { id, list }, &mut self.out);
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

    fn is_named(&self, chosen: Chosen, sensor: SensorNo) -> bool {
        let name = chosen.sensor.map(|no| self.numbering.in_log(no).map_or("", |no| self.name_of(no)));
        name.is_none_or(|name| name == self.name_of(sensor))
    }

    fn chosen(&self, now: Now, chosen @ Chosen { from, to, .. }: Chosen) -> impl Iterator<Item = (Wait, Kept)> {
        let is_named = move |no| self.is_named(chosen, no);
        let suspect =
            self.pending.suspect().iter().filter(move |it| is_named(it.sensor) && (from..=to).contains(&it.time));
        let waiting = self.all_waits(now).filter(move |it| is_named(it.0)).flat_map(move |(no, wait, times)| {
            self.pending.within(no, from.max(*times.start())..=to.min(*times.end())).map(move |kept| (wait, kept))
        });
        waiting.chain(suspect.map(|&kept| (if kept.doubt == Doubt::Twin { Wait::Twin } else { Wait::Suspect }, kept)))
    }
}
