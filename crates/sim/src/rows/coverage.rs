//! Checks what a row says of its coverage, and that it is current and settled when it must be.

use anyhow::{Result, bail, ensure};
use tiertrack_protocol::answers::Row;
use tiertrack_query::{Time, Version};

use super::members::Counts;
use super::{Group, Scene, Seen, Watch};
use crate::gap::Gap;
use crate::question::{Bound, Tally};

impl Watch {
    /// Checks all that a row says of what it covers, as one of a group or else of the whole. Takes how it was last seen.
    pub(super) fn check_coverage(&mut self, number: Option<usize>, row: &Row, scene: &Scene) -> Result<Seen> {
        let mut seen = self.seen.remove(&(number, row.window)).unwrap_or_default();
        if !row.held || seen.coverage.is_empty() {
            seen.released = scene.released_now();
        }
        let group = number.map_or(&self.whole, |number| &self.groups[number]);
        let members = &group.members;
        // `trails` is the most that a depot may be behind, and `is_late` whether any is further behind than it may be.
        let (mut counted, mut trails, mut is_late) = (Vec::new(), 10_000, false);
        let tumbles_every = self.question.every.filter(|_| self.question.over.is_none());
        let end = row.window.zip(tumbles_every).map(|(start, _)| self.question.window(start).end);
        let mut is_owed = false;
        for (index, (depot, sensors)) in members.iter().enumerate() {
            let source = scene.sources[*depot];
            let time = row.coverage.get(source.depot.as_str()).copied().unwrap_or(source.covered_to).unwrap_or(-1);
            ensure!(Some(time) <= source.covered_to.or(Some(-1)), "a row covers more than its source: {source:?}");
            match seen.coverage.get_mut(index) {
                Some((_, last)) if time < *last => {
                    bail!("a row's coverage moved backward: {} from {last}", source.depot)
                }
                Some((_, last)) => *last = time,
                None => seen.coverage.push((*depot, time)),
            }
            let counts = self.counts((*depot, sensors), (row, end), time, scene);
            if counts != Counts::No {
                let entry = &scene.roster.depots[*depot];
                let is_silent =
                    |&no: &usize| source.silent.contains_key(&entry.sensors[no].name) && entry.shows(no, source.fleet);
                let is_behind = scene.time - time > entry.stale_after.as_millis();
                // Only a window that had ended by the depot's return may be owed, and it lacks nothing from before the outage.
                let owes = source.owed.zip(end).is_some_and(|((from, to), end)| end <= to && from <= time);
                is_owed |= owes;
                trails = entry.stale_after.as_millis().max(trails);
                is_late |= is_behind && !owes && counts == Counts::Yes;
                counted.push((counts, time, source.stale || is_behind || sensors.iter().any(is_silent)));
            }
        }
        if counted.iter().any(|it| it.0 == Counts::Yes) || self.is_empty(row) {
            counted.retain(|it| it.0 != Counts::AsLast);
        }
        let surely = || counted.iter().filter(|it| it.0 == Counts::Yes);
        let least = surely().map(|it| it.1).min();
        let is_least = |time: Time| least.is_none_or(|least| time <= least) && row.covered_to.unwrap_or(-1) == time;
        let is_right = counted.iter().any(|it| is_least(it.1)) || least.or(row.covered_to).is_none();
        ensure!(is_right, "a row's covered_to is wrong: not {least:?}");
        let stale = surely().filter(|it| it.2).count()..=counted.iter().filter(|it| it.2).count();
        ensure!(stale.contains(&(row.stale_sources as usize)), "stale_sources is wrong: not {stale:?}");
        if least.is_none() {
            // Only a depot that has had some of its sensors can show that the window is over.
            let each = members.iter().map(|(depot, _)| scene.roster.depots[*depot].stale_after.as_millis());
            trails = each.max().unwrap_or(trails);
        }

        let least = row.covered_to.or(least);
        let is_past = end.is_some_and(|end| least.unwrap_or(Time::MAX) >= end);
        ensure!(is_past || !row.settled, "a row settled too early: it is covered to {least:?}");
        let is_relative = matches!(self.question.bound, Bound::Percent(_));
        // A relative bound can shrink below the width that a lost disk left in a window, and then nothing can narrow that.
        let [has_broken, was_retired] = self.unknown_parts(group, row, scene);
        let is_outgrown = || row.held && is_relative && end.is_some() && (has_broken || was_retired);
        let must_be_current = scene.demands_current(group);
        let is_awaited = |&(depot, time): &(usize, Time)| time < 0 && scene.slow_to_look_back >> depot & 1 == 1;
        if must_be_current && self.question.held_for.is_some() && seen.coverage.iter().any(is_awaited) {
            self.gaps.insert(Gap::RowAwaitsLookBack);
        } else if must_be_current && !self.is_unknowable(group, row, scene) && !is_outgrown() {
            ensure!(!is_late, "a row is not current: at {}", scene.time);
            if !row.settled
                && !row.superseded
                && !has_broken
                && !is_owed
                && end.is_some_and(|end| scene.time - end > trails)
            {
                let has_bound = !matches!(self.question.bound, Bound::Absolute(0.0) | Bound::Percent(0.0));
                ensure!(was_retired && has_bound, "an ended window has not settled: at {}", scene.time);
                self.gaps.insert(Gap::UnsettledAfterRetirement);
            }
        } else if must_be_current && is_late {
            self.gaps.insert(Gap::HeldForGood);
        }
        Ok(seen)
    }

    /// When the last of a group's sensors was retired, if all have been.
    pub(super) fn last_retirement(&self, group: &Group, scene: &Scene) -> Option<(Version, Time)> {
        scene.last_retirement(group.members.iter().flat_map(|(depot, all)| all.iter().map(|&sensor| (*depot, sensor))))
    }

    /// Whether a row is as it would be over no readings.
    fn is_empty(&self, row: &Row) -> bool {
        let mut each = self.by_aggregate(row).into_iter().flatten();
        each.all(|(it, row)| [row.low, row.high] == [it.question.result(Tally::EMPTY, std::iter::empty()); 2])
    }

    /// Whether a row's window was open when a hole ended one of its depots' stays, and when one was retired. After a hole "its open windows
    /// may never settle". The contract allows a retirement no such thing.
    fn unknown_parts(&self, group: &Group, row: &Row, scene: &Scene) -> [bool; 2] {
        let Some(start) = row.window else { return [false; 2] };
        let was_open = |(at, newest): (Time, Time)| at < self.question.window(start).end && start <= at.max(newest);
        let mut truths = group.members.iter().map(|&(depot, _)| (depot, &scene.truths[depot]));
        let has_broken = truths.clone().any(|(_, truth)| truth.breaks.iter().copied().any(was_open));
        let was_retired =
            truths.any(|(depot, truth)| scene.released >> depot & 1 == 1 && was_open((truth.covered_to, truth.newest)));
        [has_broken, was_retired]
    }

    /// Whether a row has covered readings that are in a hole, which came before their depot had reported on this query. Nothing could make
    /// that row both current and right, so it is held without that depot.
    fn is_unknowable(&self, group: &Group, row: &Row, scene: &Scene) -> bool {
        let Some(((since, _), start)) = self.since.zip(row.window) else { return false };
        // A sliding row is held with every window that had begun by then.
        let last = |newest| if self.question.over.is_some() { self.newest_at_break.1 } else { newest };
        group.members.iter().any(|&(depot, _)| {
            row.coverage.get(scene.sources[depot].depot.as_str()) == Some(&None)
                && scene.truths[depot].breaks.iter().any(|&(_, newest)| since <= newest && start <= last(newest))
        })
    }
}
