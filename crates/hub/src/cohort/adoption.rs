//! Depots that have just arrived: asks the root for those that are not yet members, and then reports them all.

use std::collections::BTreeMap;

use tiertrack_query::{Span, Spans};

use crate::Hub;
use crate::depots::index::MemberIndex;
use crate::indexed::ALL_TIME;
use crate::neighbours::LEAST_DEALT;
use crate::uplink::schedule::Burst;

use tiertrack_protocol::intervals::merge_into;
use tiertrack_protocol::message::{Adoption, CohortId, HubToRoot};
use tiertrack_protocol::time::Mono;

#[derive(Default)]
pub(crate) struct Arrivals {
    pub burst: Burst,
    /// How many depots are thought to be left in each cohort that some have come from.
    pub peers: BTreeMap<Option<CohortId>, u32>,
    /// And how many of those are not quiet.
    pub prompt_peers: BTreeMap<Option<CohortId>, u32>,
    /// Those who wait to be adopted are not counted again before this.
    count_at: Mono,
}

impl Hub {
    /// Returns when to call again.
    pub(crate) fn adopt_if_due(&mut self) -> Mono {
        if self.arrivals.burst.due_at(true, false).is_none() {
            return Mono::NEVER;
        }
        if self.clock < self.arrivals.count_at {
            return self.arrivals.count_at;
        }
        self.arrivals.count_at = self.clock + self.scan_gap();
        let mut groups: BTreeMap<Option<CohortId>, u32> = BTreeMap::new();
        let (mut prompt, mut can_wait) = (groups.clone(), true);
        for member in self.members.find(MemberIndex::Unadopted, ALL_TIME).iter().map(|depot| &self.members[depot]) {
            let Some((cohort, time)) = member.adopting_from() else { continue };
            *groups.entry(cohort).or_default() += 1;
            *prompt.entry(cohort).or_default() += u32::from(!member.is_quiet());
            can_wait &= time < 0 || member.is_quiet();
        }
        // A whole cohort moves without values, which costs next to nothing, so a large part of one waits for the rest.
        let is_whole = |(from, count): (&Option<CohortId>, &u32)| {
            self.arrivals.peers.get(from) == Some(count)
                || (prompt[from] > 0 && self.arrivals.prompt_peers.get(from) == prompt.get(from))
        };
        let may_be_whole = |from| self.arrivals.peers.get(from).is_none_or(|&peers| peers < LEAST_DEALT);
        let is_part = |group @ (from, &count)| count > 1 && may_be_whole(from) && !is_whole(group);
        let is_patient = can_wait && !groups.iter().all(is_whole);
        let is_complete = !self.is_expecting() && (is_patient || !groups.iter().any(is_part));
        let due = self.arrivals.burst.due_at(is_complete, is_patient).unwrap_or(Mono::NEVER);
        if due > self.clock {
            return due;
        }
        // Nothing can be reported until an adoption is answered, so the depots of the last one go first.
        if self.schedule.is_hurried() && !groups.is_empty() {
            self.report_if_due();
        }
        if self.stream.is_none() || !self.uplink.is_free() {
            return Mono::NEVER;
        }
        self.arrivals.burst.sent(self.clock);
        self.schedule.hurry();
        if !groups.is_empty() {
            let depots: u32 = groups.values().sum();
            let adoptions = groups.into_iter().map(|(from, count)| self.adoption(from, count)).collect();
            let bytes = self.uplink.send(&HubToRoot::Adopt(adoptions), &mut self.out);
            tracing::info!(depots, bytes, is_complete, "asking the root for depots");
            self.stream = None;
        }
        Mono::NEVER
    }

    fn adoption(&mut self, from: Option<CohortId>, count: u32) -> Adoption {
        let left = self.arrivals.peers.entry(from).or_default();
        let needs_values = from.is_some() && *left != count;
        *left = left.saturating_sub(count);

        let (mut depots, mut values) = (Vec::new(), Spans::new());
        for depot in self.members.find(MemberIndex::Unadopted, ALL_TIME) {
            let member = self.members.get_mut(&depot).expect("it was there a moment ago");
            let Some((_, time)) = member.adopting_from().filter(|&(cohort, _)| cohort == from) else { continue };

            depots.push((depot, time));
            let prompt = self.arrivals.prompt_peers.entry(from).or_default();
            *prompt = prompt.saturating_sub((!member.is_quiet()).into());
            let spans = member.send_adoption();
            for (key, rule, span) in spans.filter(|(_, rule, _)| needs_values && !self.tuning.is_per_depot(*rule)) {
                if span != Span::ZERO || rule.fold.is_extreme() {
                    merge_into(&mut values, key, rule, span);
                }
            }
        }
        Adoption { from, depots, values: needs_values.then_some(values) }
    }
}
