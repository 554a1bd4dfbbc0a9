//! `tiertrack fleet export`, and the file by which `fleet apply` knows how old an exported folder is.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tiertrack_query::Version;
use tiertrack_root::{CatalogCopy, Item};

use super::NAMES_SHOWN;
use crate::cli::operator::text::up_to;
use crate::files::{self, Readers};

const FILE: &str = "exported.toml";
const HEADING: &str =
    "# `tiertrack fleet apply` will not let this folder undo a change that is later than these versions.\n";

#[derive(Serialize, Deserialize)]
pub(super) struct Exported {
    network: String,
    /// For the `fleet`, the `queries` and the `rules`, a version of the catalog in which they were as in the folder.
    versions: BTreeMap<String, Version>,
    /// For each set of roots that had given out versions, the last one before theirs. Release 0.6.0 wrote none.
    branches: Option<BTreeMap<String, Version>>,
}

fn branches_of(running: &CatalogCopy) -> BTreeMap<String, Version> {
    running.branches().map(|branch| (format!("{:016x}", branch.id), branch.after)).collect()
}

pub(super) fn run(dir: &Path, running: &CatalogCopy) -> anyhow::Result<()> {
    for (name, text) in running.catalog.files() {
        let path = dir.join(name);
        let write = || match fs::read(&path) {
            Ok(old) if old == text => Ok(()),
            Err(_) if text.is_empty() && name == "mappings.toml" => Ok(()),
            _ => {
                if path.exists() {
                    fs::copy(&path, dir.join(format!("{name}.bak")))?;
                    println!("the last {name} is now {name}.bak");
                }
                files::replace(&path, &text, Readers::Everyone)
            }
        };
        write().with_context(|| format!("cannot write {}", path.display()))?;
    }
    let versions = ["fleet", "queries", "rules"].map(|kind| (kind.to_owned(), running.catalog.version)).into();
    Exported { network: format!("{:016x}", running.network), versions, branches: Some(branches_of(running)) }
        .write(dir)?;
    println!("wrote version {} of the fleet to {}", running.catalog.fleet_version, dir.display());
    Ok(())
}

impl Exported {
    /// `None` for a folder that was not exported.
    pub fn read(dir: &Path) -> anyhow::Result<Option<Exported>> {
        let path = dir.join(FILE);
        let read = || anyhow::Ok(toml::from_str(&fs::read_to_string(&path)?)?);
        let failure = || format!("cannot read {}; export the fleet again, or delete that file", path.display());
        path.exists().then(read).transpose().with_context(failure)
    }

    fn write(&self, dir: &Path) -> anyhow::Result<()> {
        let (path, text) = (dir.join(FILE), HEADING.to_owned() + &toml::to_string(self)?);
        files::replace(&path, text, Readers::Everyone).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Another network's versions say nothing of this one's.
    pub fn is_of(&self, running: &CatalogCopy) -> bool {
        u64::from_str_radix(&self.network, 16) == Ok(running.network)
    }

    /// An epoch that has lost changes gives their versions out again. Returns whether any of the folder's were among those.
    pub fn go_back_to_what_is_shared(&mut self, running: &CatalogCopy) -> bool {
        let theirs = branches_of(running);
        let Some(own) = self.branches.replace(theirs.clone()) else { return false };
        let [own, theirs] = [own, theirs].map(BTreeSet::from_iter);
        let shared = own.symmetric_difference(&theirs).map(|it| it.1).min().unwrap_or(Version::MAX);
        let was_lost = self.versions.values().any(|&version| version > shared);
        self.versions.values_mut().for_each(|version| *version = shared.min(*version));
        was_lost
    }

    pub fn oldest(&self) -> Version {
        self.versions.values().copied().min().unwrap_or(0)
    }

    /// Refuses if any of what the folder would change has been changed since it was exported.
    pub fn check(&self, dir: &Path, running: &CatalogCopy, items: impl Iterator<Item = Item>) -> anyhow::Result<()> {
        let (mut items, mut undone) = (BTreeSet::from_iter(items), Vec::new());
        for (version, item) in running.changes.iter().filter(|(_, item)| items.remove(item)) {
            let (kind, what) = match item {
                Item::Column(name) => ("fleet", format!("column {name}")),
                Item::Node(name) => ("fleet", name.clone()),
                Item::Sensor(name) => ("fleet", format!("sensor {name}")),
                Item::Mappings => ("fleet", "the mappings".to_owned()),
                Item::Query(name) => ("queries", format!("query {name}")),
                Item::Rule(name) => ("rules", format!("rule {name}")),
            };
            undone.extend((Some(version) > self.versions.get(kind)).then(|| format!("{what} (version {version})")));
        }
        ensure!(
            undone.is_empty(),
            "{} was exported before changes that it would undo, so nothing was changed: {}; export the fleet again and repeat \
             your edits, or delete {FILE} to apply it anyway",
            dir.display(),
            up_to(NAMES_SHOWN, &undone)
        );
        Ok(())
    }

    /// So that the folder's own changes are not taken for someone else's.
    pub fn note_current(&mut self, dir: &Path, kind: &str, version: Version) {
        if self.versions.insert(kind.to_owned(), version) != Some(version)
            && let Err(error) = self.write(dir)
        {
            eprintln!("warning: {error:#}; export the fleet again before you edit the same rows");
        }
    }
}
