//! The leader's pager, and an Alertmanager that is away now and then.
//!
//! It is the least forgiving that is allowed. An alert must fire for a while, uninhibited, before it pages, and the same labels never page again.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use tiertrack_query::{Millis, Time};
use tiertrack_root::{Delivered, ExcursionId, State};

use crate::clock::Instant;
use crate::pick;

const GROUP_WAIT: Millis = 3000;
/// One look in this many begins an outage.
const OUTAGE_ODDS: u32 = 300;

/// An excursion's id as people see it, and its page's `noticed_at`.
type Labels = (String, Option<Time>);

pub struct Alertmanager {
    rng: Rng,
    away_until: Instant,
    leader: usize,
    /// Each with when this leader began to fire it.
    firing: BTreeMap<Labels, (ExcursionId, Instant)>,
    paged: BTreeSet<Labels>,
}

impl Alertmanager {
    pub fn new(rng: Rng) -> Alertmanager {
        Alertmanager { rng, away_until: 0, leader: 0, firing: BTreeMap::new(), paged: BTreeSet::new() }
    }

    /// Returns the excursions that page now, and what the leader has to commit.
    pub fn look(
        &mut self,
        state: &State,
        (at, time): (Instant, Time),
        leader: usize,
    ) -> (Vec<ExcursionId>, Option<Delivered>) {
        let is_same_leader = std::mem::replace(&mut self.leader, leader) == leader;
        let before = Some(std::mem::take(&mut self.firing)).filter(|_| is_same_leader).unwrap_or_default();
        if self.rng.u32(0..OUTAGE_ODDS) == 0 {
            self.away_until = at + pick(&mut self.rng, &[2000, 20_000]);
        }
        if at < self.away_until {
            return (Vec::new(), None);
        }
        let (pages, mut paged, mut delivered) = (state.pages(), Vec::new(), Delivered { time, ..Delivered::default() });
        for (id, notice, page) in pages.owed(time) {
            if !pages.record.get(id).is_some_and(|it| page.fires_for(it)) {
                delivered.resolved.extend((!page.is_held && notice.resolved_at.is_none()).then_some(id));
                continue;
            }
            let labels = (pages.record.text_of(&pages.catalog, id), page.noticed_at);
            let since = before.get(&labels).map_or(at, |it| it.1);
            self.firing.insert(labels.clone(), (id, since));
            if at - since >= GROUP_WAIT {
                paged.extend((!page.is_taken && self.paged.insert(labels)).then_some(id));
                if !page.is_paid {
                    delivered.fired.push(id);
                    delivered.noticed_at.extend(page.noticed_at.map(|at| (id, at)));
                }
            }
        }
        let has_news = !(delivered.fired.is_empty() && delivered.resolved.is_empty() && pages.record.is_awaited());
        (paged, has_news.then_some(delivered))
    }

    pub fn firing(&self) -> impl Iterator<Item = ExcursionId> {
        self.firing.values().map(|it| it.0)
    }
}
