//! "An acknowledged reading counts once if any disk still holds it. Otherwise it is listed as pending or in conflict. It is never dropped in
//! silence."
//!
//! What a disk holds is what it was seen to write, less what the plan has destroyed. A depot that deletes a reading is still held to it.

use anyhow::{Result, bail, ensure};
use foldhash::{HashMap, HashSet};
use tiertrack_query::{Doubt, Mark, Reading, Time};

use super::ledger::{Key, Ledger};
use super::roster::Node;
use super::truth::Written;
use super::world::World;

/// The readings that one of a depot's disks was the first to write.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    /// Each with the log time that it was last written at.
    held: HashMap<Key, Time>,
    destroyed: Vec<(Key, Time)>,
    pub trimmed_to: Option<Time>,
    pub damaged_files: usize,
}

impl Holdings {
    pub fn add(&mut self, key: Key, logged_at: Time) {
        self.held.insert(key, logged_at);
    }

    pub fn destroy(&mut self, keys: &HashSet<Key>) {
        self.destroyed.extend(self.held.extract_if(|key, _| keys.contains(key)));
        self.destroyed.sort_unstable();
        self.damaged_files += 1;
    }

    /// The first that neither counts, with this value or with an earlier one, nor is pending. What has counted may be trimmed.
    pub fn first_owed(&self, ledger: &Ledger) -> Option<(Key, Time)> {
        let is_trimmed =
            |&(key, logged_at): &(Key, Time)| Some(logged_at) <= self.trimmed_to && ledger.once_counted(key);
        let held = self.held.iter().map(|(&key, &logged_at)| (key, logged_at));
        held.filter(|it| !is_accounted_for(ledger, it.0) && !is_trimmed(it)).min()
    }
}

fn is_accounted_for(ledger: &Ledger, key: Key) -> bool {
    ledger.counted(key).is_some() || ledger.was_kept(key)
}

impl World {
    /// For a network at rest.
    pub fn check_survivors_count(&self) -> Result<()> {
        let ledger = &self.oracle.ledger;
        for (depot, site) in self.sites.iter().enumerate() {
            let is_gone = site.process.is_none() && self.oracle.roster.depots.get(depot).is_none_or(|it| it.retired);
            let owed = site.holdings.first_owed(ledger).filter(|_| !is_gone);
            ensure!(owed.is_none(), "an acknowledged reading was never counted: d{depot} has {owed:?}");
        }
        for depot in self.oracle.roster.working_depots() {
            let (holdings, truth) = (&self.sites[depot].holdings, &self.oracle.truths[depot]);
            let is_shown = |logged_at| truth.lists_destroyed(logged_at);
            let hidden = holdings.destroyed.iter().find(|it| !is_accounted_for(ledger, it.0) && !is_shown(it.1));
            ensure!(
                hidden.is_none(),
                "a destroyed reading is not listed as lost: d{depot} had {hidden:?}, {:?}",
                truth.lost
            );
            // An image whose end is damaged cannot be told from the disk itself, damaged in the same place.
            let is_listed = truth.lost.iter().any(|range| Some(range.1) > truth.owes_reset);
            ensure!(
                truth.reset_to >= truth.owes_reset || is_listed,
                "a lost disk is not shown: d{depot} at {:?}",
                truth.owes_reset
            );
        }
        self.check_tails_count()?;
        self.check_pending()
    }

    /// A report can reach a hub's disk and no further.
    fn check_tails_count(&self) -> Result<()> {
        let (roster, ledger) = (&self.oracle.roster, &self.oracle.ledger);
        for hub in roster.working_hubs() {
            for (depot, boot, (after, to)) in self.hub_copies.spared(hub).filter(|it| !roster.depots[it.0].retired) {
                let written = &self.oracle.truths[depot].events.written;
                for mark in (after + 1..=to).map(|count| Mark { count, boot }) {
                    let Some(reading) = written.get(mark).and_then(|line| line.reading()) else { continue };
                    let key = (roster.depots[depot].sensors[usize::from(reading.sensor)].id, reading.time);
                    ensure!(
                        is_accounted_for(ledger, key),
                        "a reading on a hub's disk was never counted: h{hub} has {key:?} of d{depot}, as {boot:x}:{}",
                        mark.count
                    );
                }
            }
        }
        Ok(())
    }

    /// Whether a depot's covered log had heard that a reading's sensor is retired, by a log time before the reading's own.
    fn was_retired_before(&self, depot: usize, (id, time): Key) -> bool {
        let (truth, retired_in) =
            (&self.oracle.truths[depot], self.oracle.roster.newest_of(id).and_then(|it| it.retired_in));
        let last = truth.log.iter().rfind(|it| it.0 < time).and_then(|it| truth.events.written.get(it.1));
        last.zip(retired_in).is_some_and(|(line, retired_in)| line.fleet >= retired_in)
    }

    /// What is still pending must be shown, and must be so for a fault that has no cure.
    fn check_pending(&self) -> Result<()> {
        let (mut pending, roster) = (self.oracle.ledger.pending(), &self.oracle.roster);
        // One that no disk holds any more cannot be shown as pending. Its loss must be.
        for (depot, truth) in self.oracle.truths.iter().enumerate() {
            let listed =
                truth.pending_in_holes().filter(|it| truth.is_listed_as_lost(it.1) && truth.has_reset_before(it.2));
            let key = |it: Reading| Some((roster.depots[depot].sensors.get(usize::from(it.sensor))?.id, it.time));
            let mut gone = HashSet::from_iter(listed.filter_map(|it| key(it.0)));
            if !gone.is_empty() && self.newest_in_lasting_hole(depot)?.is_some() {
                let held = Written::held_by(self.sites[depot].log())?.into_iter();
                let held = held.filter_map(|(boot, count)| truth.events.written.get(Mark { count, boot })?.reading());
                held.filter_map(key).for_each(|key| _ = gone.remove(&key));
                pending.retain(|it| !gone.contains(&it.0));
            }
        }
        let shown: usize = self.shown.0.sources.iter().chain(&self.shown.0.retired).map(|it| it.pending as usize).sum();
        ensure!(shown >= pending.len(), "pending readings are not shown: {shown} are, of {pending:?}");
        if shown == 0 {
            return Ok(());
        }
        let holes = (0..roster.depots.len()).map(|depot| self.newest_in_lasting_hole(depot));
        let holes = holes.collect::<Result<Vec<_>>>()?;
        for &((id, time), doubt) in &pending {
            let depots = Vec::from_iter(roster.places_of(id).map(|it| it.0));
            let is_homeless = roster.newest_of(id).is_some_and(|it| it.retired_in.is_some());
            // One that was kept for a slow clock meets its sensor's retirement next, if it is dated after the log heard of that.
            let is_too_late = doubt == Doubt::Retired
                || doubt.is_of_clock() && depots.iter().any(|&depot| self.was_retired_before(depot, (id, time)));
            let has_no_judge = depots.iter().any(|&it| roster.depots[it].retired && self.sites[it].process.is_none())
                || (depots.len() > 1 || is_too_late) && is_homeless;
            let is_ahead = doubt.is_of_clock() && time > self.shown.0.time;
            if !(depots.iter().any(|&depot| holes[depot] >= Some(time)) || has_no_judge || is_ahead) {
                bail!("a reading is pending for good: {:?} for {doubt:?}, and {} more", (id, time), pending.len() - 1);
            }
        }
        for source in self.shown.0.sources.iter().filter(|it| it.pending > 0) {
            let Ok(Node::Depot(depot)) = source.depot.parse() else { continue };
            let mut neighbours = roster.depots[depot].sensors.iter().flat_map(|it| roster.places_of(it.id));
            let may_be = !pending.is_empty() || neighbours.any(|it| holes[it.0].is_some());
            ensure!(may_be, "a reading that counts is still pending: {source:?}");
        }
        Ok(())
    }
}
