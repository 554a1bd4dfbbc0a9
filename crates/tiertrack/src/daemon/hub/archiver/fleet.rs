//! Stores the fleet's changes in the archive.
//!
//! An entry of the history names rows, and only the catalog that it was made on says which sensors' numbers those are. That takes seconds to
//! replay for a national fleet, and half a gigabyte to keep. Edits tend to come together, so it is kept for a while after each.

use std::collections::BTreeMap;
use std::time::Duration;

use tiertrack_archive::{Archive, Error, FleetChange, Result};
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
        let (mut known, changes) =
            replayed.ok_or_else(|| Error::Location("this hub lacks the fleet's history".into()))?;
        archive.store_fleet_after(&mut known.names, changes).await?;
        *kept = Some((known, Instant::now()));
        Ok(())
    }

    pub async fn forget_when_idle(&self) {
        sleep(KEPT_FOR).await;
        self.0.lock().await.take_if(|(_, used_at)| used_at.elapsed() >= KEPT_FOR);
    }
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
            changes.push(FleetChange::between(&before, &self.catalog, entry.time, added_at));
        }
        Some((Replayed { head: head_of(history.whole()), ..self }, changes))
    }
}

#[cfg(test)]
mod tests {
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
}
