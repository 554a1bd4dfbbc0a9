//! Which series has each sensor. That goes on disk before its reading is logged, and then [to the roots](super::sharing).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_depot::Incoming;
use tiertrack_protocol::claims::{Claim, Claims};
use tiertrack_query::Time;

use super::claimed::Claimed;
use super::untagged::{self, Untagged};
use super::{Sorting, sort};
use crate::Files;
use crate::parse::{Batch, Origin};
use crate::side_file::SideFile;
use crate::vocabulary::Vocabulary;

/// What a sensor has come as.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Held {
    pub claim: Option<Claim>,
    /// The restore id of the roots that have that.
    pub told: Option<u64>,
    /// The last move here since which that series has come.
    pub seen_since: Option<Time>,
    /// A line of each series that has been refused.
    pub rivals: Vec<String>,
    /// What release 0.4.0 knew, until there is a claim.
    pub untagged: Option<Untagged>,
}

impl Held {
    pub(super) fn claimed(&self) -> Claimed<'_> {
        self.claim.as_ref().map(|claim| Claimed::of(&claim.line)).unwrap_or_default()
    }
}

pub struct Holders {
    file: SideFile,
    by_sensor: foldhash::HashMap<String, Held>,
    /// A restore id, and the sensors whose claims those roots may lack.
    untold: (Option<u64>, BTreeSet<String>),
}

impl Holders {
    pub fn open(files: &Arc<dyn Files>) -> io::Result<Holders> {
        let held = |(name, untagged)| (name, Held { untagged, ..Held::default() });
        let mut by_sensor = foldhash::HashMap::from_iter(untagged::read(files)?.into_iter().map(held));
        let file = SideFile::open(files, "series", |(name, it)| _ = by_sensor.insert(name, it))?;
        Ok(Holders { file, by_sensor, untold: Default::default() })
    }

    pub fn knows(&self, sensor: &str) -> bool {
        self.by_sensor.get(sensor).is_some_and(|held| held.claim.is_some() || held.untagged.is_some())
    }

    /// A reading gives its series the sensor only if it `is_valid` for that sensor.
    pub fn sort<'a>(
        &mut self,
        tagged: impl Iterator<Item = (usize, Incoming<'a>, &'a Origin)> + Clone,
        vocabulary: &Vocabulary,
        is_valid: impl Fn(Incoming) -> bool,
    ) -> io::Result<Sorting> {
        let (sorting, updated) = sort(tagged, &self.by_sensor, vocabulary, is_valid);
        let if_given = |(name, held): &(String, Held)| {
            let before = self.by_sensor.get(name).cloned().unwrap_or_default();
            (before.claim != held.claim).then(|| (name.clone(), before))
        };
        let given = updated.iter().filter_map(if_given).collect();
        self.save(updated)?;
        Ok(Sorting { given, ..sorting })
    }

    /// Takes back each sensor that was given to a series none of whose items then `went_in`.
    pub fn take_back(&mut self, sorting: &Sorting, went_in: impl Fn(usize) -> bool, batch: &Batch) {
        if sorting.given.is_empty() {
            return;
        }
        let mut given = sorting.given.clone();
        for (index, reading, _) in batch.tagged() {
            if went_in(index) && sorting.unused.binary_search(&index).is_err() {
                given.remove(reading.sensor);
            }
        }
        if let Err(error) = self.save(given.into_iter().collect()) {
            tracing::warn!("cannot save the series of sensors: {error}");
        }
    }

    /// The claims that the roots with this restore id may lack.
    pub fn untold(&mut self, roots: u64) -> impl Iterator<Item = (String, Claim)> {
        if self.untold.0 != Some(roots) {
            let untold = self.by_sensor.iter().filter(|(_, held)| held.claim.is_some() && held.told != Some(roots));
            self.untold = (Some(roots), untold.map(|(name, _)| name.clone()).collect());
        }
        self.untold.1.iter().filter_map(|name| Some((name.clone(), self.by_sensor[name].claim.clone()?)))
    }

    /// Takes up those of a config's claims that are news.
    pub fn take_up(&mut self, roots: u64, claims: &[(String, Claim)]) {
        let is_news = |(name, claim): &&(String, Claim)| self.claim_of(name).is_none_or(|own| own.turn < claim.turn);
        let news = Vec::from_iter(claims.iter().filter(is_news).cloned());
        // They must hold even if they cannot be saved. The next start has the config too.
        for (name, claim) in news {
            let held = self.by_sensor.entry(name).or_default();
            (held.claim, held.told, held.seen_since, held.untagged) = (Some(claim), Some(roots), None, None);
        }
    }

    pub fn claim_of(&self, sensor: &str) -> Option<&Claim> {
        self.by_sensor.get(sensor)?.claim.as_ref()
    }

    /// Takes the roots' claims in place of its own, unless its own have followed them.
    pub fn hear(&mut self, roots: u64, claims: Claims) -> io::Result<()> {
        let heard = |(name, claim): (String, Claim)| {
            let held = self.by_sensor.get(&name).cloned().unwrap_or_default();
            let stands = held.claim.as_ref().is_none_or(|own| own.turn <= claim.turn);
            let seen_since = held.seen_since.filter(|_| held.claimed().series == Claimed::of(&claim.line).series);
            stands.then_some((name, Held { claim: Some(claim), told: Some(roots), seen_since, untagged: None, ..held }))
        };
        self.save(claims.into_iter().filter_map(heard).collect())
    }

    fn save(&mut self, updated: Vec<(String, Held)>) -> io::Result<()> {
        if updated.is_empty() {
            return Ok(());
        }
        self.file.append(&updated)?;
        for (name, held) in updated {
            match held.claim.is_some() && held.told != self.untold.0 {
                true => self.untold.1.insert(name.clone()),
                false => self.untold.1.remove(&name),
            };
            self.by_sensor.insert(name, held);
        }
        self.file.compact(self.by_sensor.iter());
        Ok(())
    }
}
