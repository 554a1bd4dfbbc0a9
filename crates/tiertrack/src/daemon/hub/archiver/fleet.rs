//! Stores the fleet's changes in the archive.
//!
//! An entry of the history names rows, and only the catalog that it was made on says which sensors' numbers those are. That takes seconds to
//! replay for a national fleet, and half a gigabyte to keep. Edits tend to come together, so it is kept for a while after each.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tiertrack_archive::{Archive, Error, FleetChange, Moves, Result};
use tiertrack_protocol::history::{Act, Head, History, entries_in, head_of};
use tiertrack_query::{Catalog, Version};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

const KEPT_FOR: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct FleetArchiver(Mutex<Option<(Replayed, Instant)>>);

/// The start of a history, the catalog that it leads to, and the names that its changes of fleet are stored under.
#[derive(Default)]
struct Replayed {
    head: Head,
    catalog: Catalog,
    names: Vec<String>,
    /// The versions that were applied as fleets. Others may have taken sensors back, in an earlier release.
    fleets: BTreeSet<Version>,
}

impl FleetArchiver {
    /// It fails unless the history reaches this version of the fleet.
    pub async fn store(&self, archive: &Archive, history: History, fleet: Version) -> Result<()> {
        let mut kept = self.0.lock().await;
        let known = match kept.take() {
            Some((known, _)) if history.has(known.head) && archive.has_fleet(&known.names).await? => known,
            _ => Replayed::default(),
        };
        let replayed = tokio::task::spawn_blocking(move || known.follow(&history)).await.ok().flatten();
        let replayed = replayed.filter(|(it, _)| it.head.blocks > 0 && it.catalog.fleet_version >= fleet);
        let (mut known, changes) = replayed.ok_or_else(lacks_history)?;
        archive.store_fleet_after(&mut known.names, changes).await?;
        *kept = Some((known, Instant::now()));
        Ok(())
    }

    /// If the moves have a start, adds where each sensor that has ever moved was in this version of the fleet.
    pub async fn add_homes(
        &self,
        archive: &Archive,
        history: &History,
        fleet: Version,
        moves: &mut Moves,
    ) -> Result<()> {
        let Some((time, _)) = moves.start else { return Ok(()) };
        self.store(archive, history.clone(), fleet).await?;
        let known = self.0.lock().await.as_ref().map(|(it, _)| (it.catalog.clone(), it.fleets.clone()));
        let (catalog, mut fleets) = known.ok_or_else(lacks_history)?;
        fleets.retain(|&version| version <= fleet);
        let is_in_archive = archive.moved_sensors().await?;
        let arriving = BTreeSet::from_iter(moves.arrivals.iter().map(|it| it.sensor.clone()));
        let has_moved = move |name: &str| arriving.contains(name) || is_in_archive(name);
        let homes = tokio::task::spawn_blocking(move || homes(&catalog, &fleets, has_moved)).await;
        moves
            .homes
            .extend(homes.map_err(|_| lacks_history())?.into_iter().map(|(depot, sensors)| (time, depot, sensors)));
        Ok(())
    }

    pub async fn forget_when_idle(&self) {
        sleep(KEPT_FOR).await;
        self.0.lock().await.take_if(|(_, used_at)| used_at.elapsed() >= KEPT_FOR);
    }
}

fn lacks_history() -> Error {
    Error::Location("this hub lacks the fleet's history".into())
}

/// By depot, the wanted sensors that these versions of the fleet put there last.
fn homes(
    catalog: &Catalog,
    fleets: &BTreeSet<Version>,
    is_wanted: impl Fn(&str) -> bool,
) -> BTreeMap<String, Vec<String>> {
    let mut stays = Vec::new();
    for depot in &catalog.depots {
        let sensors =
            depot.sensors.iter().filter(|it| (it.added == 0 || fleets.contains(&it.added)) && is_wanted(&it.name));
        stays.extend(sensors.map(|it| (&it.name, Reverse(it.added), &depot.name)));
    }
    stays.sort_unstable();
    stays.dedup_by_key(|stay| stay.0);
    let mut homes = BTreeMap::<String, Vec<String>>::new();
    stays.into_iter().for_each(|(sensor, _, depot)| homes.entry(depot.clone()).or_default().push(sensor.clone()));
    homes
}

impl Replayed {
    /// Also returns the changes of fleet in the rest of the history.
    fn follow(mut self, history: &History) -> Option<(Replayed, Vec<FleetChange>)> {
        let mut changes = Vec::new();
        for entry in entries_in(&history.whole()[self.head.blocks..]) {
            let (entry, before) = (entry?, self.catalog.clone());
            entry.apply_to(&mut self.catalog).ok()?;
            let added_at = match &entry.act {
                Act::Begin(beginning) => &beginning.fleets,
                Act::Fleet(_) => &BTreeMap::new(),
                _ => continue,
            };
            self.fleets.extend(added_at.keys().chain([&self.catalog.fleet_version]));
            changes.push(FleetChange::between(&before, &self.catalog, entry.time, added_at));
        }
        Some((Replayed { head: head_of(history.whole()), ..self }, changes))
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_archive::Arrival;
    use tiertrack_root::{Change, Command, State};

    use super::*;
    use crate::workload::generate::Shape;

    #[tokio::test]
    async fn changes_that_are_stored_one_by_one_are_those_of_a_whole_replay_and_an_empty_archive_gets_all() {
        let (mut fleet, mut state, time) = (Shape::new(1, 1).fleet(), State::default(), 1_800_000_000_000);
        let catalog = Catalog::found(&fleet, &Default::default()).unwrap().into();
        state.apply(Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time });
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open =
            |dir: &tempfile::TempDir| Archive::open(&format!("file://{}", dir.path().display()).parse().unwrap());
        let (archives, archiver) = (folders.each_ref().map(|dir| open(dir).unwrap()), FleetArchiver::default());
        for version in 1..=3 {
            fleet.sensors[0].labels[0] = version.to_string();
            state.apply(Command::Admin { who: "admin".into(), time, change: Change::ApplyFleet(fleet.clone().into()) });
            archiver.store(&archives[0], state.history().clone(), version).await.unwrap();
        }
        let names = archiver.0.lock().await.as_ref().unwrap().0.names.clone();
        archiver.store(&archives[1], state.history().clone(), 3).await.unwrap();
        assert!(names.len() == 4 && archives[1].has_fleet(&names).await.unwrap());
        assert!(archiver.store(&archives[1], state.history().clone(), 4).await.is_err());
    }

    #[tokio::test]
    async fn a_start_gets_the_homes_of_only_the_sensors_that_have_moved_as_of_its_version() {
        let (mut fleet, mut state, time) = (Shape::new(1, 1).fleet(), State::default(), 1_800_000_000_000);
        let catalog = Catalog::found(&fleet, &Default::default()).unwrap().into();
        state.apply(Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time });
        let (sensor, first) = (fleet.sensors[0].name.clone(), fleet.sensors[0].depot.clone());
        let second = fleet.depots.iter().find(|it| it.name != first).unwrap().name.clone();
        fleet.sensors[0].depot = second.clone();
        state.apply(Command::Admin { who: "admin".into(), time, change: Change::ApplyFleet(fleet.into()) });
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive::open(&format!("file://{}", folder.path().display()).parse().unwrap()).unwrap();
        let arrivals = vec![Arrival { sensor: sensor.clone(), depot: "elsewhere".into(), time }];
        archive.store_moves(&Moves { arrivals, ..Moves::default() }).await.unwrap();
        for (version, home) in [(0, first), (1, second)] {
            let mut moves = Moves { start: Some((time + 1, Vec::new())), ..Moves::default() };
            FleetArchiver::default().add_homes(&archive, state.history(), version, &mut moves).await.unwrap();
            assert_eq!(moves.homes, [(time + 1, home, vec![sensor.clone()])]);
        }
    }
}
