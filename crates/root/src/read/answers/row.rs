//! What a row says of its coverage, from the [part](super::part) of each of its depots.

use std::collections::BTreeMap;

use tiertrack_protocol::answers::{Numbers, Row};
use tiertrack_protocol::debt::out_of_sight;
use tiertrack_query::{Cell, DepotId, Key, Query, Readout, Time, Version};

use super::part::{Part, RowAt};
use super::{CoverageSummary, View, values};
use crate::state::derived::index::Group;
use crate::state::rows::Coverage;

/// A depot in one row.
#[derive(Clone, Copy)]
struct Member {
    id: DepotId,
    covered: Time,
    part: Part,
}

impl Part {
    /// Whether a depot that is in the fleet counts towards the row's `covered_to` and `stale_sources`.
    fn counts(self) -> bool {
        matches!(self, Part::Done | Part::Awaited | Part::Joined)
    }
}

impl View<'_> {
    /// `key` is that of the first of the row's cells. If they are `held`, they are as they were at that coverage.
    pub(super) fn row(
        &self,
        query: &Query,
        group: &Group,
        key: Key<Cell>,
        readout: &Readout,
        held: Option<&Coverage>,
    ) -> Row {
        let snapshot = self.snapshot;
        let window_end = key
            .window
            .zip(query.rule.every)
            .map(|(start, every)| every.end_of(query.over.map_or(start, |_| snapshot.time)));
        let row = &RowAt { query, group, key, window_end, held };
        let (summary, members) = match self.plain_summary(row, readout) {
            Some(summary) => (summary, Vec::new()),
            None => {
                let members = self.members(row);
                (self.summary_of_members(row, readout, &members), members)
            }
        };
        let name = |id: DepotId| snapshot.catalog.depots[id as usize].name.clone();
        let trailing = members.iter().filter(|it| it.covered != snapshot.depots[it.id as usize].cursor.time);
        let mut coverage =
            BTreeMap::from_iter(trailing.map(|it| (name(it.id), Some(it.covered).filter(|&to| to >= 0))));

        // Those that have no sensor left in the row may have had one.
        let is_shown =
            |id: &&DepotId| snapshot.sources.scope.as_ref().is_none_or(|it| it.depots.binary_search(id).is_ok());
        let left_out = snapshot.left_out.iter().filter(is_shown).filter(|&&id| snapshot.is_left_out(id, query));
        coverage.extend(left_out.map(|&id| (name(id), None)));

        let is_revived =
            |id: &DepotId| key.window <= snapshot.catalog.depots[*id as usize].revived.values().max().copied();
        let crowded_out = snapshot.catalog.crowded_out_of(query, &group.labels);
        let crowded_out = Vec::from_iter(crowded_out.iter().filter(is_shown).copied().filter(is_revived));
        let lacking = members.iter().filter(|it| it.part == Part::Lacking && !crowded_out.contains(&it.id));
        let lacks = lacking.map(|it| it.id).chain(crowded_out.iter().copied()).map(name).collect();

        // A depot says that its sensors read only when the window ends. If one never got to say, neither a zero nor `no_readings` is known to
        // be true. The row then does not settle, unless it does without that depot.
        let is_zero = readout.is_blank && readout.has_number();
        let untold = || members.iter().filter(|it| is_zero && self.may_have_read(row, it));
        let is_in_doubt = untold().any(|it| self.leaves_in_doubt(row, it));

        let reached = |it: &Member| snapshot.depots[it.id as usize].reached(it.covered).min(snapshot.latest_end + 1);
        let is_past = |end| match summary.time {
            Time::MAX => snapshot.committed_time > end || members.iter().any(|it| reached(it) > end),
            covered_to => covered_to.min(summary.lived_to) > end && end <= snapshot.latest_end,
        };
        // Restored roots may lack the return of a retired sensor. Its depot reports only once they have that.
        let may_return = |it: &Member| {
            let depot = &snapshot.depots[it.id as usize];
            matches!(it.part, Part::Left | Part::Out)
                && depot.cursor.is_restored
                && !depot.released
                && Some(depot.cursor.time) <= window_end
                && row.versions_of(it.id).is_some_and(|own| own.retired <= depot.cursor.fleet)
        };
        let settled = row.tumbling().is_some_and(|window| is_past(window.end))
            && readout.is_exact
            && !is_in_doubt
            && crowded_out.is_empty()
            && !members.iter().any(may_return);
        let Numbers { low, value, high } = readout.estimate.into();
        Row {
            group: group.labels.clone(),
            window: key.window,
            value,
            window_end: window_end.filter(|_| query.rule.every.is_some_and(|every| !every.is_regular())),
            low,
            high,
            values: values(query, readout),
            settled,
            superseded: readout.is_superseded,
            no_readings: Some(settled && is_zero && untold().next().is_none())
                .filter(|&is_so| !is_so || window_end > snapshot.first_release_to),
            certain: None,
            held: held.is_some(),
            covered_to: (0..Time::MAX).contains(&summary.time).then_some(summary.time),
            stale_sources: summary.stale,
            sources: (summary.stale > 0).then_some(summary.depots.max(summary.stale)),
            coverage,
            lacks,
        }
    }

    /// Whether no depot has a sensor left in a group over `latest`. `key` is that of its first cell.
    pub(super) fn has_no_sensors(&self, query: &Query, group: &Group, key: Key<Cell>) -> bool {
        let row = &RowAt { query, group, key, window_end: None, held: None };
        group.versions.retired != Version::MAX && self.members(row).iter().all(|it| it.part == Part::Out)
    }

    fn members(&self, row: &RowAt) -> Vec<Member> {
        let member = |&id: &DepotId| {
            let covered = self.parts.coverage(id, row);
            Member { id, covered, part: self.parts.of(id, row, covered) }
        };
        self.snapshot.index.sets[row.group.set].iter().map(member).collect()
    }

    fn silent_in(&self, row: &RowAt) -> &[DepotId] {
        self.silent.get(&row.key.id).map_or(&[], Vec::as_slice)
    }

    /// A short cut for the usual row, which covers each depot as far as `sources` says, and in which those that do not count make no difference.
    fn plain_summary(&self, row: &RowAt, readout: &Readout) -> Option<CoverageSummary> {
        let (snapshot, RowAt { query, group, key, .. }) = (self.snapshot, *row);
        let (mut summary, silent) = (self.summary(group), self.silent_in(row));
        if row.held.is_some()
            || summary.version < query.born
            || !query.is_filled(summary.filled, key.window)
            || row.tumbling().is_some_and(|window| Some(out_of_sight(&window)) <= summary.owed_to)
            || summary.any_released
            || summary.any_broke && readout.is_blank
            || snapshot.left_out.iter().any(|&id| snapshot.is_left_out(id, query))
        {
            return None;
        }
        summary.stale += silent.len() as u32;
        for &(id, _) in &group.changed {
            let own = self.depot(id);
            let part = self.parts.of(id, row, own.time);
            let holds_it_back = || {
                own.time == summary.time
                    || own.lived_to < Time::MAX
                    || own.stale > 0
                    || silent.binary_search(&id).is_ok()
                    || snapshot.depots[id as usize].cursor.is_restored
            };
            match part {
                _ if part.counts() => {}
                Part::Out if !holds_it_back() => summary.depots -= 1,
                _ => return None,
            }
        }
        Some(summary)
    }

    fn summary_of_members(&self, row: &RowAt, readout: &Readout, members: &[Member]) -> CoverageSummary {
        let (snapshot, silent) = (self.snapshot, self.silent_in(row));
        let sum = |counts: &dyn Fn(&Member) -> bool| {
            let counted = members.iter().filter(|it| counts(it) && !snapshot.depots[it.id as usize].released);
            let each = counted.map(|&Member { id, covered, .. }| {
                let (own, limit) = (self.depot(id), snapshot.catalog.depots[id as usize].stale_after.as_millis());
                let is_stale = own.stale > 0 || silent.binary_search(&id).is_ok() || snapshot.time - covered > limit;
                let lived_to = snapshot.depots[id as usize].lived_by(covered);
                CoverageSummary { time: covered, lived_to, stale: is_stale.into(), ..own }
            });
            each.reduce(CoverageSummary::and)
        };
        // A row that has only what depots logged before they heard that their sensors had left is covered as far as they are. One that
        // is behind another which is past the window has nothing to add, and must not unsettle it.
        let of_those_that_left = || {
            let has_left = |it: &Member| it.part == Part::Left && !self.parts.was_let_go(it.id, row);
            sum(&|it| has_left(it) && Some(it.covered) > row.window_end).or_else(|| sum(&has_left))
        };
        let summary = sum(&|it| it.part.counts()).or_else(|| (!readout.is_empty).then(of_those_that_left)?);
        summary.unwrap_or(CoverageSummary::NOBODY)
    }

    /// Whether a depot may have readings in a row's window of which the row has heard nothing.
    fn may_have_read(&self, row: &RowAt, &Member { id, covered, part }: &Member) -> bool {
        let (depot, Some(window)) = (&self.snapshot.depots[id as usize], row.tumbling()) else { return false };
        let is_cut_short = depot.reached(covered) < window.end && window.start <= depot.cursor.newest;
        !matches!(part, Part::Out | Part::Joined) && (is_cut_short || depot.broke_in(window))
    }

    /// For such a depot, whether the row must not settle for that.
    fn leaves_in_doubt(&self, row: &RowAt, &Member { id, part, .. }: &Member) -> bool {
        let has_broken = row.tumbling().is_some_and(|window| self.snapshot.depots[id as usize].broke_in(window));
        part != Part::Lacking && (has_broken || !self.parts.was_let_go(id, row))
    }
}
