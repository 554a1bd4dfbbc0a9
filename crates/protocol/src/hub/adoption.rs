//! Depots that have just arrived, and when to tell the root about them.
//!
//! They come in crowds, after a storm or another hub's death. Each message about them carries about as much for forty
//! as for one, so the hub waits for a lull, but not for long: this wait is most of the recovery time.

use std::collections::BTreeMap;
use std::ops::Range;

use tiertrack_query::{Millis, Span, Spans};

use super::Hub;
use super::uplink::RETRY;
use crate::charter::by_cell;
use crate::message::{Adoption, CohortId, HubToRoot};
use crate::tracks::merge_into;

/// The lull that ends a crowd, when everybody is accounted for and when not; and the longest that the first one waits.
const SHORT_LULL: Millis = 15;
const LULL: Millis = 300;
const LONGEST_WAIT: Millis = 1200;
/// The same for depots whose coverage is this old. They are soon stale, so they do not wait for those who lost a packet.
const AT_RISK: Range<Millis> = 3000..10_000;
const BRISK_LULL: Millis = 120;
const BRISK_WAIT: Millis = 400;
/// Depots that were never covered are not recovering from anything, and a whole fleet may be starting.
const NEWCOMER_LULL: Millis = 1500;
const NEWCOMER_WAIT: Millis = 6000;
/// Stragglers go no more often than this, or the longer time if budget is short. The last of them ends the recovery.
const SPACING: Millis = 100;
const THRIFTY_SPACING: Millis = 500;
/// About how long the root takes to give 30,000 depots their charters.
const LONGEST_BUSY: Millis = 10_000;

#[derive(Default)]
pub(super) struct Arrivals {
    /// When the first and the last of the current crowd came.
    crowd: Option<(Millis, Millis)>,
    flushed_at: Millis,
    pub looked_up_at: Millis,
    /// After a slow lookup, the root is taken to be busy for as long again.
    pub busy_until: Millis,
    /// How many depots are thought to be left in each cohort that some have come from.
    pub peers: BTreeMap<Option<CohortId>, u32>,
}

impl Arrivals {
    pub fn note(&mut self, clock: Millis) {
        self.crowd = Some((self.crowd.map_or(clock, |crowd| crowd.0), clock));
    }

    pub fn answered(&mut self, clock: Millis) {
        self.busy_until = clock + (clock - self.looked_up_at).min(LONGEST_BUSY);
    }
}

impl Hub {
    /// Asks the root for the depots that are not yet members, or reports those that are. Returns when to call again.
    pub(super) fn adopt_if_due(&mut self) -> Millis {
        let Some((first, last)) = self.arrivals.crowd else { return Millis::MAX };
        let mut groups: BTreeMap<Option<CohortId>, u32> = BTreeMap::new();
        let mut is_at_risk = false;
        for quote in self.members.values().filter_map(|member| member.quote.as_ref()) {
            *groups.entry(quote.cohort).or_default() += 1;
            is_at_risk |= self.wall_offset.is_some_and(|offset| AT_RISK.contains(&(self.clock + offset - quote.time)));
        }
        let is_whole = |(from, count): (&Option<CohortId>, &u32)| self.arrivals.peers.get(from) == Some(count);
        let are_all_in = groups.iter().all(is_whole) && !self.is_expecting();
        let (lull, wait) = if are_all_in {
            (SHORT_LULL, LONGEST_WAIT)
        } else if groups.len() == 1 && groups.contains_key(&None) {
            (NEWCOMER_LULL, NEWCOMER_WAIT)
        } else if is_at_risk {
            (BRISK_LULL, BRISK_WAIT)
        } else {
            (LULL, LONGEST_WAIT)
        };
        // The rest of a cohort moves without values, which costs next to nothing.
        let is_cheap = are_all_in && !groups.is_empty() && !self.rhythm.is_throttled();
        let spacing = if is_cheap || self.has_spare_budget() { SPACING } else { THRIFTY_SPACING };
        let due = (last + lull).min(first + wait).max(self.arrivals.flushed_at + spacing);
        if due > self.clock {
            return due;
        }
        if self.term().is_none() || !self.uplink.is_idle() {
            return self.clock + RETRY;
        }

        // Nothing can be reported until this adoption is answered, so those of the last one go first.
        if self.rhythm.has_newcomers {
            self.report_if_due();
        }
        (self.arrivals.crowd, self.arrivals.flushed_at) = (None, self.clock);
        self.rhythm.hurry();
        if !groups.is_empty() {
            let depots: u32 = groups.values().sum();
            tracing::info!(
                depots,
                are_all_in,
                gathered_ms = self.clock - first,
                budget = self.uplink.governor.available(self.clock),
                "asking the root for depots"
            );
            let adoptions = groups.into_iter().map(|(from, count)| self.adoption(from, count)).collect();
            self.uplink.send(&HubToRoot::Adopt(adoptions));
            self.await_sync();
        }
        if !self.is_expecting() {
            self.arrivals.peers.clear();
        }
        Millis::MAX
    }

    fn adoption(&mut self, from: Option<CohortId>, count: u32) -> Adoption {
        let left = self.arrivals.peers.entry(from).or_default();
        let needs_values = from.is_some() && *left != count;
        *left = left.saturating_sub(count);

        let (mut depots, mut values) = (Vec::new(), Spans::new());
        for (&depot, member) in &mut self.members {
            let Some(quote) = member.quote.as_mut().filter(|quote| quote.cohort == from) else { continue };
            quote.sent = true;
            depots.push((depot, quote.time));
            let spans = by_cell(&member.charter.layout, member.told.cursor.version, std::mem::take(&mut quote.values));
            for (key, rule, span) in spans.filter(|(_, rule, _)| needs_values && !self.tuning.is_direct(*rule)) {
                if span != Span::ZERO || rule.fold.is_extreme() {
                    merge_into(&mut values, key, rule, span);
                }
            }
        }
        Adoption { from, depots, values: needs_values.then_some(values) }
    }
}
