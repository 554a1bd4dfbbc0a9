//! The roots' state, from a backup or from a root's folder.

mod last_reports;
#[cfg(test)]
mod recorded;
#[cfg(test)]
mod sliding;
mod vault;
mod with_reports;

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use tiertrack_protocol::Cursor;
use tiertrack_protocol::message::CohortId;
use tiertrack_query::{Cell, DepotId, Fleet, Time, Version};
use tiertrack_root::{Change, Command, Outcome, Reached, Remnant, State, WayBack};

pub use self::vault::EarlierVault;
use crate::{Error, Release, Value, first_release};

fn release_of_log(version: u64) -> Result<Release, Error> {
    match version {
        11 => Ok(Release::V0_2),
        12 => Ok(Release::V0_3),
        13 => Ok(Release::V0_4),
        14 => Ok(Release::V0_5),
        15 => Ok(Release::V0_6),
        _ => Err(Error::new(format!("no release wrote a log of format {version}"))),
    }
}

fn release_of(snapshot: &[u8]) -> Option<Release> {
    match snapshot.first()? {
        4 => Some(Release::V0_1),
        12 => Some(Release::V0_2),
        13 => Some(Release::V0_3),
        14 => Some(Release::V0_4),
        15 => Some(Release::V0_5),
        16 => Some(Release::V0_6),
        _ => None,
    }
}

/// Whether the release that wrote a snapshot also kept a record of revocations beside each root's keys.
pub fn recorded_revocations(snapshot: &[u8]) -> bool {
    release_of(snapshot).is_none_or(|release| release >= Release::V0_3)
}

pub fn state_of_backup(snapshot: &[u8], now: Time) -> Result<State, Error> {
    let mut state = state(snapshot)?;
    if let Some(release) = release_of(snapshot) {
        allow_any_unsigned_copies(&mut state, release, now);
        if release < Release::V0_5 {
            state.expect_unsigned_leads();
        }
    }
    Ok(state)
}

/// Reads a snapshot of this release or of any earlier one.
pub fn state(snapshot: &[u8]) -> Result<State, Error> {
    let mut state = state_to_replay_on(snapshot)?;
    if let Some(release) = release_of(snapshot) {
        end_release(&mut state, release);
    }
    Ok(state)
}

fn end_release(state: &mut State, release: Release) {
    if release == Release::V0_4 {
        state.end_release_0_4();
    }
    if release <= Release::V0_5 {
        state.end_release_0_5();
    }
    state.end_release_0_6();
    match release {
        Release::V0_1 | Release::V0_2 | Release::V0_3 => state.part_stays_at_relabels(),
        Release::V0_4 => state.keep_way_back(WayBack::To0_4),
        Release::V0_5 => state.keep_way_back(WayBack::To0_5),
        Release::V0_6 => state.keep_way_back(WayBack::To0_6),
    }
}

/// Depots have signed their logs since 0.5.0.
fn allow_any_unsigned_copies(state: &mut State, release: Release, now: Time) {
    if release < Release::V0_5 {
        state.allow_unsigned_copies(now);
    }
}

fn state_to_replay_on(snapshot: &[u8]) -> Result<State, Error> {
    let Some(release) = release_of(snapshot) else { return State::restore(snapshot).map_err(Error::new) };
    if release == Release::V0_1 {
        return first_release::state(&snapshot[1..]);
    }
    let stored = release.decode("State", &snapshot[1..])?;
    if release >= Release::V0_4 {
        return Ok(stored.read::<State>()?.rederived());
    }
    let remnants = read_remnants(stored.copy("remnants")?);
    let earlier = stored.copy::<BTreeMap<u64, _>>("holds.remnants")?.into_iter();
    let earlier = earlier.map(|(version, all)| (version, read_remnants(all))).collect();
    let mut state = stored.read::<State>()?;
    if release == Release::V0_2 {
        state.keep_excursion_ids();
    }
    state.note_earlier_moves(&BTreeMap::new());
    state.begin_history();
    let mut state = state.rederived();
    state.hold_remnants(&remnants, &earlier);
    Ok(state)
}

#[derive(Deserialize)]
struct StoredRemnant {
    depot: DepotId,
    cohort: Option<CohortId>,
    cursor: Cursor,
    withheld: Withheld,
}

#[derive(Deserialize)]
struct Withheld {
    #[serde(rename = "until")]
    _until: Time,
    cells: Vec<(Cell, Cell)>,
}

fn read_remnants(stored: Vec<StoredRemnant>) -> Vec<Remnant> {
    let read =
        |StoredRemnant { depot, cohort, cursor, withheld }| Remnant { depot, cohort, cursor, withheld: withheld.cells };
    stored.into_iter().map(read).collect()
}

/// Makes a state from a root's snapshot and the entries after it. What hubs said to a release before 0.4.0 is left out, since this one
/// would make something else of it, and the state waits for depots to send that again. It is refused if one cannot, and
/// its [last report](last_reports) cannot be told from its neighbours'.
///
/// Given a random `restore_id`, it is instead restored to what there is, and waits for nobody.
pub fn state_of_folder(
    log_version: u64,
    snapshot: Option<&[u8]>,
    entries: &[Vec<u8>],
    restore_id: Option<u64>,
) -> Result<State, Error> {
    let release = release_of_log(log_version)?;
    let mut state = if release >= Release::V0_4 {
        with_reports::replay(release, snapshot, entries, restore_id)?
    } else {
        replay_without_reports(snapshot, entries, restore_id)?
    };
    // A folder has the time at which its roots stopped. To go by the clock would make each try at this give another log.
    allow_any_unsigned_copies(&mut state, release, 0);
    Ok(state)
}

/// A log of 0.3.0 may still begin with entries of 0.2.0.
fn replay_without_reports(
    snapshot: Option<&[u8]>,
    entries: &[Vec<u8>],
    restore_id: Option<u64>,
) -> Result<State, Error> {
    let state = snapshot.map(state_to_replay_on).transpose()?.unwrap_or_default();
    let mut replay = Replay { state, ..Replay::default() };
    replay.state.act_as_release_0_5();
    for entry in entries {
        let (release, list) = match &entry[..] {
            [0, list @ ..] if !list.is_empty() => (Release::V0_3, list),
            list => (Release::V0_2, list),
        };
        release.decode("Commands", list)?.items().try_for_each(|command| replay.take(command, release))?;
        if release == Release::V0_2 {
            replay.state.keep_excursion_ids();
        }
    }
    replay.state.note_earlier_moves(&replay.newest);
    replay.state.begin_history();
    end_release(&mut replay.state, Release::V0_3);
    match restore_id {
        Some(restore_id) if replay.state.is_founded() => {
            replay.state.branch(restore_id);
            replay.state.note_upgrade();
        }
        Some(_) => {}
        None => replay.await_depots()?,
    }
    Ok(replay.state)
}

#[derive(Default)]
struct Replay {
    state: State,
    reached: BTreeMap<DepotId, Reached>,
    /// The own time of the newest reading that each depot has reported.
    newest: BTreeMap<DepotId, Time>,
    trails: last_reports::Trails,
    /// What has happened since the snapshot that no depot can send again.
    beyond_recall: BTreeSet<String>,
    /// How many versions of the catalog were made by depots' offers of sensors, as far as is known.
    versions_left_out: Version,
}

impl Replay {
    fn take(&mut self, command: &Value, release: Release) -> Result<(), Error> {
        if let Some(link) = command.of_variant("Link") {
            self.state.apply_without_reports(None);
            let heard = link.get("event.event")?.of_variant("Heard");
            return heard.map_or(Ok(()), |heard| self.note(heard.get("message")?));
        }
        let mut command = command.clone().read()?;
        if let Command::Admin { change: Change::ApplyFleet(fleet), .. } = &command
            && release == Release::V0_2
            && has_padding(fleet)
        {
            self.beyond_recall.insert("a fleet was applied with spaces that this release would trim".into());
        }
        if let Command::Vetted { tried_on: Some(version), .. } = &mut command {
            self.note_version(*version);
            *version = version.saturating_sub(self.versions_left_out);
        }
        // It was tried out before it was committed, so the release that committed it took it.
        let was_taken = matches!(command, Command::Vetted { tried_on: Some(_), .. });
        let version = self.state.catalog().version;
        if let Outcome::Refused(problems) = self.state.apply_without_reports(Some(command))
            && was_taken
        {
            self.beyond_recall.insert(format!("a change was made that this release would refuse ({problems})"));
        }
        if self.state.catalog().version > version {
            let covered_to = |depot| self.reached.get(&depot).map_or(self.state.cursor(depot).time, |it| it.covered_to);
            let covered_to = Vec::from_iter((0..self.state.catalog().depots.len() as DepotId).map(covered_to));
            self.state.place_rules_by_time(&covered_to);
        }
        Ok(())
    }

    /// A report that was void counts too. Its depot has that much to send all the same.
    fn note(&mut self, message: &Value) -> Result<(), Error> {
        let Some(report) = message.of_variant("Report") else { return Ok(()) };
        self.trails.follow(&self.state, report)?;
        for member in report.get("members")?.items() {
            let depot: DepotId = member.copy("depot")?;
            if depot as usize >= self.state.catalog().depots.len() {
                continue;
            }
            self.state.note_report_left_out(depot);
            self.note_version(member.copy("cursor.version")?);
            let newest = self.newest.entry(depot).or_insert(-1);
            *newest = member.copy::<Time>("cursor.newest")?.max(*newest);
            let (covered_to, archived_to) = (member.copy("cursor.time")?, member.copy("cursor.archival.to")?);
            self.state.note_cursor_left_out(depot, member.copy("cursor.fleet")?, covered_to);
            let reached = self.reached.entry(depot).or_insert(Reached { covered_to, archived_to });
            reached.covered_to = reached.covered_to.max(covered_to);
            reached.archived_to = reached.archived_to.max(archived_to);
        }
        Ok(())
    }

    /// The catalog had got to this version at least.
    fn note_version(&mut self, version: Version) {
        if version > self.state.catalog().version + self.versions_left_out {
            self.versions_left_out = version - self.state.catalog().version;
            self.beyond_recall.insert("depots brought back sensors that the roots had lost".into());
        }
    }

    fn await_depots(&mut self) -> Result<(), Error> {
        self.beyond_recall.extend(std::mem::take(&mut self.trails).hand_over(&mut self.state));
        if !self.beyond_recall.is_empty() {
            return Err(Error::new(format!(
                "since its last snapshot {}, so depots cannot send again all that was counted. Nothing has been changed. Give \
                 the earlier release's program to `tiertrack migrate --earlier PROGRAM`, or a backup that it has taken. Or accept the loss, with \
                 `tiertrack migrate --call-it-a-restore` on this root's data folder",
                Vec::from_iter(self.beyond_recall.iter().map(String::as_str)).join(", and ")
            )));
        }
        self.state.await_depots(std::mem::take(&mut self.reached));
        Ok(())
    }
}

fn has_padding(fleet: &Fleet) -> bool {
    let depots = fleet.depots.iter().flat_map(|it| [&it.name, &it.hub].into_iter().chain(&it.labels));
    let sensors = fleet.sensors.iter().flat_map(|it| [&it.name, &it.depot].into_iter().chain(&it.labels));
    depots.chain(sensors).chain(&fleet.depot_labels).chain(&fleet.sensor_labels).any(|text| text.trim() != text)
}
