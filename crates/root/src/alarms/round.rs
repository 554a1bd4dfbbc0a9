//! One round of judging. The state is read a page of rows at a time, so no number of rows is too many.

use std::collections::{BTreeSet, HashSet};

use tiertrack_protocol::retention::kept_for;
use tiertrack_query::{Every, Millis, QueryId, Time};

use super::judge::Judge;
use super::rows::{Behaviour, Table};
use super::signs::{self, Sign, Signs};
use super::{StateAccess, Surroundings, clocks, copies, history};
use crate::{
    AlarmRecord, Breach, MOST_ROWS, ReadSnapshot, Selection, SelectionError, State, Subject, Trouble, Verdicts,
    WindowRun,
};

/// About 20 MB while they are judged.
const PAGE_ROWS: usize = 100_000;
/// The current window and the two before.
const WINDOWS_SHOWN: usize = 3;
/// A long backlog takes many rounds, so that it delays no current alarm by more than a fraction of a second.
const OVERDUE_ROWS: usize = 500_000;
/// Each merges up to a thousand windows while the state is held.
const LAST_ROWS_AT_ONCE: usize = 20;
/// A few hundred kB of each sort, well within one entry of the group's log. The rest are found again in the next round.
const MOST_VERDICTS: usize = 2000;

impl Judge {
    /// Holds the state only to copy each page. Use a new judge after a round whose verdicts may not have been committed.
    pub fn round(&mut self, root: &impl StateAccess, around: &Surroundings) -> Result<Verdicts, SelectionError> {
        judge(root, around, self)
    }
}

/// The signs of depots, hubs and roots, and the least coverage among the depots that are not stale.
fn read_nodes(
    root: &impl StateAccess,
    around: &Surroundings,
    record: &AlarmRecord,
) -> Result<(Signs, Time), SelectionError> {
    let (nodes, status, copied, waits) = root.read(|state| {
        let copied: Vec<_> = state.copied_depots().map(str::to_owned).collect();
        let owned = |names: Vec<&str>| names.into_iter().map(str::to_owned).collect();
        let waits: Vec<_> = state.awaited_depots().map(|(it, others)| (it.to_owned(), owned(others))).collect();
        (look(root, state, &[], Selection::default()), state.status(), copied, waits)
    });
    let standing = record.latest.iter().filter(|(_, it)| it.stands() || it.awaits_proof());
    let alarmed = HashSet::<&str>::from_iter(standing.filter_map(|(trouble, _)| match trouble.describe().subject {
        Subject::Depot(name) => Some(name),
        _ => None,
    }));
    let sources = nodes?.snapshot.sources().all();
    let time = sources.time;
    let mut signs = Signs::read_beside(&sources, &status.hubs, |depot| alarmed.contains(depot))
        .with_copies(copied)
        .with_waits(waits)
        .with_roots(&around.roots);
    signs.of.extend(root.read(history::signs));
    let matters =
        |(trouble, sign): &(Trouble, Sign)| !matches!(sign, Sign::Absent(_)) || record.latest.contains_key(trouble);
    signs.of.extend(root.read(signs::unlisted));
    signs.of.extend(root.read(|state| super::losses::unread(state, time)));
    signs.of.extend(root.read(signs::awaited_holders));
    root.read(|state| signs.explain_archive_lag(&state.hubs_awaited_for_archive()));
    signs.of.extend(clocks::signs(around, time).filter(matters));
    signs.add_hub_copies(&sources, &status.hubs, &root.read(copies::disk_faults));
    let ends = root.read(|state| signs::certificate_ends(state, around.roots.keys())).into_iter();
    let expiries = ends.map(|(trouble, end)| (trouble, signs::expiry(end, around.certificate_warning, time)));
    signs.of.extend(expiries.filter(matters));
    // That an Alertmanager is out of reach is one trouble, whichever root leads. It keeps the name of the first to meet it.
    let standing = record.latest.iter().filter(|(_, episode)| episode.stands()).map(|(trouble, _)| trouble);
    let inherited = standing.chain(record.waits.keys()).find(|it| matches!(it, Trouble::Undelivered(_))).cloned();
    let undelivered = inherited.unwrap_or_else(|| Trouble::Undelivered(around.name.clone()));
    signs.of.insert(undelivered, around.undelivered.clone());
    let oldest = sources.sources.iter().filter(|it| !it.stale).filter_map(|it| it.covered_to).fold(time, Time::min);
    Ok((signs, oldest))
}

fn judge(root: &impl StateAccess, around: &Surroundings, judge: &mut Judge) -> Result<Verdicts, SelectionError> {
    let (record, queries, runs) = root.read(|state| {
        let watched = state.catalog().queries.iter().filter(|(_, query)| query.alarm.is_some());
        let queries: Vec<_> = watched.map(|(&id, query)| (id, query.groups.len(), query.tumbles_every())).collect();
        (state.alarm_record(), queries, state.unjudged_windows())
    });
    let (mut signs, oldest) = read_nodes(root, around, &record)?;
    let mut queries = Vec::from_iter(queries.into_iter().map(|query| Current::of(query, oldest, signs.time)));
    queries.sort_by_key(|it| (it.from, it.to));
    let mut breaches = read_current(root, &record, &queries, &mut signs)?;

    let mut verdicts = judge.weigh(&record, signs);
    verdicts.raise.truncate(MOST_VERDICTS);
    verdicts.clear.truncate(MOST_VERDICTS);
    // A current breach counts as reported only once the judge has raised its alarm.
    let raised: BTreeSet<_> = verdicts.raise.iter().map(|(trouble, _)| trouble).collect();
    breaches.retain(|it| raised.contains(&it.trouble) || record.latest.get(&it.trouble).is_some_and(|it| it.stands()));
    breaches.truncate(MOST_VERDICTS);
    // A breach in windows that have ended raises its own alarm, which is then a late one.
    let is_over = |it: &&Breach| it.windows.last().is_some_and(|times| times.end <= verdicts.time);
    let late: BTreeSet<_> = breaches.iter().filter(is_over).map(|it| &it.trouble).collect();
    verdicts.raise.retain(|(trouble, _)| !late.contains(trouble));

    let (overdue, judged) = read_overdue(root, &record, runs)?;
    let reopened: BTreeSet<_> = overdue.iter().map(|breach| &breach.trouble).collect();
    verdicts.clear.retain(|trouble| !reopened.contains(trouble));
    breaches.extend(overdue);
    Ok(Verdicts { breaches, judged, ..verdicts })
}

/// The rows that give a query's troubles their signs.
struct Current {
    query: QueryId,
    rows: usize,
    /// The newest window that quiet depots have finished, if that is older than those that are shown.
    from: Option<Time>,
    /// Set if there is no room for another window, which could begin before the rows are read.
    to: Option<Time>,
}

impl Current {
    /// `oldest` is the least coverage among the depots that are not stale. Windows for which a snapshot has no room are left to
    /// the backlog, which raises their alarms. Until a group's depots have finished a newer one, its alarm cannot clear.
    fn of((query, groups, every): (QueryId, usize, Option<Every>), oldest: Time, time: Time) -> Current {
        let room = (MOST_ROWS / groups.max(1)).max(WINDOWS_SHOWN);
        let from = every.filter(|it| oldest < it.shift(time, -1)).map(|it| {
            let wanted = it.shift(oldest, -1);
            if it.starts(wanted, time).nth(room).is_some() { it.shift(time, 1 - room as i64) } else { wanted }
        });
        let windows = every.zip(from).map_or(WINDOWS_SHOWN, |(every, from)| every.starts(from, time).count());
        Current { query, rows: groups * windows, from, to: from.and((windows >= room).then_some(time)) }
    }

    /// Those that are read together: one, or as many with the same windows as fit a page.
    fn pages(queries: &[Current]) -> impl Iterator<Item = &[Current]> {
        let mut rows = 0;
        queries.chunk_by(move |last, next| {
            rows += last.rows;
            let fits = rows + next.rows <= PAGE_ROWS && (last.from, last.to) == (next.from, next.to);
            rows *= usize::from(fits);
            fits
        })
    }
}

fn read_current(
    root: &impl StateAccess,
    record: &AlarmRecord,
    queries: &[Current],
    signs: &mut Signs,
) -> Result<Vec<Breach>, SelectionError> {
    let standing = record.latest.iter().filter(|(_, episode)| episode.awaits_proof());
    let mut unread: BTreeSet<&str> = standing
        .filter_map(|(trouble, _)| match trouble.describe().subject {
            Subject::Row(row) => Some(row.query.as_str()),
            _ => None,
        })
        .collect();
    let mut breaches = Vec::new();
    for page in Current::pages(queries) {
        let (ids, from, to) = (Vec::from_iter(page.iter().map(|it| it.query)), page[0].from, page[0].to);
        root.read(|state| look(root, state, &ids, Selection { from, to, ..Selection::default() }))?.for_each(|table| {
            breaches.extend(table.read_current(record, unread.remove(table.answer.query.as_str()), signs));
            read_last_rows(root, record, &table, signs);
        });
    }
    // A query that was edited between two pages has not been read, and an edit clears no alarm.
    let is_watched = |state: &State, name: &str| state.catalog().query(name).is_some_and(|it| it.1.alarm.is_some());
    signs.waiting.extend(unread.into_iter().filter(|it| root.read(|s| is_watched(s, it))).map(String::from));
    Ok(breaches)
}

fn read_last_rows(root: &impl StateAccess, record: &AlarmRecord, table: &Table, signs: &mut Signs) {
    for groups in table.groups_that_left().chunks(LAST_ROWS_AT_ONCE) {
        let rows = root.read(|state| state.last_rows(table.answer.id, groups, signs.time));
        for (&(group, _), row) in groups.iter().zip(rows.into_iter().flatten()) {
            table.read_last_row(group, row.estimate.into(), record, signs);
        }
    }
}

/// Returns the breaches in some of the backlog, and the windows that they are all the breaches of.
fn read_overdue(
    root: &impl StateAccess,
    record: &AlarmRecord,
    mut runs: Vec<WindowRun>,
) -> Result<(Vec<Breach>, Vec<WindowRun>), SelectionError> {
    // The newest come first, so that a week of history does not hold up the window that has just ended.
    runs.sort_by_key(|run| std::cmp::Reverse(run.times.end));
    let (mut breaches, mut judged, mut rows) = (Vec::new(), Vec::new(), 0);
    for mut run in runs.into_iter().take(MOST_VERDICTS) {
        let page = root.read(|state| {
            let query = state.catalog().queries.get(&run.query)?;
            let (every, windows) = (query.rule.every?, (PAGE_ROWS / query.groups.len().max(1)).max(1) as Millis);
            // Windows enter by the leader's wall clock. After a step, some have not yet ended by the time that answers show.
            let now = root.time();
            run.times.end = run.times.end.min(every.start_of(now));
            if run.times.is_empty() {
                return None;
            }
            let (newest, from) = (every.shift(run.times.end, -1), every.shift(run.times.end, -windows));
            // A step of years leaves a long run. What is too old to be kept goes with the last page.
            if from > now - kept_for(every) - WINDOWS_SHOWN as Millis * every.length() {
                run.times.start = run.times.start.max(from);
            }
            let windows = Selection { from: Some(run.times.start.max(from)), to: Some(newest), ..Selection::default() };
            Some(look(root, state, &[run.query], windows))
        });
        let Some(page) = page.transpose()? else { continue };
        rows += page.snapshot.rows() + page.snapshot.catalog().depots.len();
        page.for_each(|table| {
            breaches.extend(table.read_overdue(record, page.snapshot.is_finished_somewhere(table.answer.id)));
        });
        if breaches.len() > MOST_VERDICTS {
            breaches.truncate(MOST_VERDICTS);
            break;
        }
        judged.push(run);
        if rows >= OVERDUE_ROWS {
            break;
        }
    }
    Ok((breaches, judged))
}

/// Some queries' rows at one moment, with their limits.
struct Page {
    snapshot: ReadSnapshot,
}

/// Leaves out the queries that are gone.
fn look(root: &impl StateAccess, state: &State, ids: &[QueryId], windows: Selection) -> Result<Page, SelectionError> {
    let names = ids.iter().filter_map(|id| Some(state.catalog().queries.get(id)?.name.clone()));
    let selection = Selection { queries: Some(names.collect()), ..windows };
    Ok(Page { snapshot: root.snapshot(state, &selection)? })
}

impl Page {
    fn for_each(&self, mut read: impl FnMut(Table)) {
        for answer in &self.snapshot.next_rows(&mut Default::default(), usize::MAX) {
            let query = &self.snapshot.catalog().queries[&answer.id];
            if let Some(alarm) = query.alarm {
                let behaviour = Behaviour::of(self.snapshot.catalog(), answer.id);
                let lifetimes = self.snapshot.lifetimes(answer.id);
                let first_end =
                    query.over.and(query.since).zip(query.rule.every).map(|(since, every)| every.end_of(since));
                read(Table { answer, alarm, behaviour, lifetimes, first_end });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_page_has_more_rows_than_a_snapshot_however_long_depots_are_quiet() {
        let (every, time) = (Every::of(10_000), 1_800_000_005_000);
        let sizes = [3, 5, 200_000, 7, 60_000, 4000, 4000, 4000, 200_000, 0];
        for quiet_for in [0, 25_000, 85_000, 104_000, 3_600_000] {
            let of = |(id, groups): (QueryId, usize)| Current::of((id, groups, Some(every)), time - quiet_for, time);
            let queries = Vec::from_iter((0..).zip(sizes).map(of));
            for page in Current::pages(&queries) {
                // They are read once another window has begun.
                let rows = |it: &Current| {
                    let windows = it.from.map(|from| every.starts(from, it.to.unwrap_or(time + 10_000)).count());
                    sizes[it.query as usize] * windows.unwrap_or(WINDOWS_SHOWN)
                };
                assert!(page.iter().map(rows).sum::<usize>() <= MOST_ROWS, "quiet for {quiet_for} ms");
                assert!(page.iter().all(|it| (it.from, it.to) == (page[0].from, page[0].to)));
            }
            assert_eq!(Current::pages(&queries).flatten().count(), sizes.len());
            let finished = every.shift(time - quiet_for, -1);
            assert!(queries[0].from.unwrap_or(every.shift(time, -2)) <= finished, "a small query lost windows");
        }
    }
}
