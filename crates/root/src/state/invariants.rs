//! What holds between any two commands, whatever hubs have sent.
//!
//! Checking it takes a pass over the fleet, so only the simulator does, after every command. The invariants that cost
//! nothing to check are asserted where they could be broken, in release builds too.

use std::collections::BTreeSet;

use super::State;

impl State {
    /// Panics if the parts of the state disagree.
    pub fn assert_invariants(&self) {
        self.assert_each_depot_is_in_one_cohort();
        self.assert_depots_are_filed();
        self.assert_each_hub_has_its_own_cohort();
        let mut generations = BTreeSet::new();
        for generation in self.cohorts.values().map(|cohort| cohort.generation()).filter(|&generation| generation > 0) {
            assert!(generation <= self.serial && generations.insert(generation), "a generation is never used twice");
        }
        assert!(self.placement.is_consistent(), "the indexes of standby links are out of date");
    }

    /// A depot in two cohorts would be counted twice.
    fn assert_each_depot_is_in_one_cohort(&self) {
        for (&id, cohort) in &self.cohorts {
            for &member in &cohort.members {
                assert_eq!(self.depots[member as usize].cohort, Some(id), "depot {member} knows its cohort");
            }
            let is_empty = cohort.members.is_empty();
            assert!(cohort.hub.is_some() || !is_empty, "an orphan goes with its last member");
            assert!(!is_empty || cohort.intervals.is_empty(), "an empty cohort has no part in any row");
        }
        for (id, depot) in (0..).zip(self.depots.iter()) {
            let is_listed = |cohort| self.cohorts.get(&cohort).is_some_and(|cohort| cohort.members.contains(&id));
            assert!(depot.cohort.is_none_or(is_listed), "depot {id} is a member of its cohort");
        }
    }

    fn assert_each_hub_has_its_own_cohort(&self) {
        for (hub, record) in (0..).zip(&self.hubs) {
            assert!(
                record.cohort().is_none_or(|id| self.cohorts[&id].hub == Some(hub)),
                "hub {hub} has its own cohort"
            );
            assert!(record.cohort().is_some() || !record.has_links(), "hub {hub} has a cohort while it has links");
            assert_eq!(
                self.budget.is_open(hub),
                record.active_link().is_some(),
                "hub {hub} has credit only on its active link"
            );
        }
        for (&id, cohort) in &self.cohorts {
            assert!(
                cohort.hub.is_none_or(|hub| self.hubs[hub as usize].cohort() == Some(id)),
                "a hub speaks for one cohort"
            );
        }
    }
}
