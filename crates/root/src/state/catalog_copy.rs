//! The catalog as an operator's command fetches it, to export it or to compare a folder with it.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::history::{Act, Entry};
use tiertrack_query::{Branch, Catalog, FleetDiff, Shared, Version};

use super::{SNAPSHOT_VERSION, SnapshotError, State};

#[derive(Serialize, Deserialize)]
pub struct CatalogCopy {
    /// Names the history that its versions are of. A restore keeps it.
    pub network: u64,
    pub catalog: Shared<Catalog>,
    /// The restore id of the roots that give out the next version.
    branch: u64,
    /// What each version has changed, since the one that was asked about.
    pub changes: Vec<(Version, Item)>,
}

/// Something in a fleet folder that can be changed by itself.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    Column(String),
    /// A hub or a depot.
    Node(String),
    Sensor(String),
    Mappings,
    Query(String),
    Rule(String),
}

impl Item {
    fn all_in(diff: &FleetDiff) -> impl Iterator<Item = Item> {
        let rows = diff.nodes().cloned().map(Item::Node).chain(diff.sensors().cloned().map(Item::Sensor));
        let mappings = (!diff.mappings_changed.is_empty()).then_some(Item::Mappings);
        rows.chain(diff.columns().cloned().map(Item::Column)).chain(mappings)
    }

    fn changed_by(act: Act) -> Vec<Item> {
        match act {
            Act::Fleet(edit) => {
                let sensors = edit.rows.sensors.into_iter().map(|row| row.name).chain(edit.retired_sensors);
                let rows = edit.changed_nodes.into_iter().map(Item::Node).chain(sensors.map(Item::Sensor));
                let columns = edit.changed_columns.into_iter().map(Item::Column);
                rows.chain(columns).chain(edit.mappings.and(Some(Item::Mappings))).collect()
            }
            Act::PutQuery { name, .. } | Act::DeleteQuery { name } => vec![Item::Query(name)],
            Act::PutRule { name, .. } | Act::DeleteRule { name } => vec![Item::Rule(name)],
            _ => Vec::new(),
        }
    }
}

impl CatalogCopy {
    /// The branches of its versions, and that of the next. Two copies mean the same by a version until these differ.
    pub fn branches(&self) -> impl Iterator<Item = Branch> {
        let (known, next) = (&self.catalog.branches, Branch { id: self.branch, after: self.catalog.version });
        known.iter().copied().chain(known.last().is_none_or(|last| last.id != next.id).then_some(next))
    }

    /// What a difference would change. A column that goes, perhaps to come back under another name, takes every row's text with it.
    pub fn items_in(&self, diff: &FleetDiff) -> impl Iterator<Item = Item> {
        let is_lost =
            |item: &&Item| !diff.columns_dropped.is_empty() && matches!(item, Item::Node(_) | Item::Sensor(_));
        Item::all_in(diff).chain(self.changes.iter().map(|it| &it.1).filter(is_lost).cloned())
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<CatalogCopy, SnapshotError> {
        match postcard::take_from_bytes(bytes)? {
            (SNAPSHOT_VERSION, rest) => Ok(postcard::from_bytes(rest)?),
            (format, _) => Err(SnapshotError::Version(format)),
        }
    }
}

impl State {
    /// Makes the bytes of a [`CatalogCopy`] of this moment, later.
    pub fn copy_catalog(&self, since: Option<Version>) -> impl FnOnce() -> Vec<u8> + Send + use<> {
        let (catalog, history, branch) = (self.catalog.clone(), self.history.clone(), self.restore_id);
        move || {
            let entries = history.own.changes().rev().flatten();
            let later = entries.take_while(|entry| since.is_some_and(|since| entry.version > since));
            let items = |Entry { version, act, .. }| Item::changed_by(act).into_iter().map(move |item| (version, item));
            let (network, changes) = (history.own.head().first, later.flat_map(items).collect());
            let copy = CatalogCopy { network, catalog, branch, changes };
            postcard::to_extend(&copy, vec![SNAPSHOT_VERSION]).expect("a catalog can be serialised")
        }
    }
}
