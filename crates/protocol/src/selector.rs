//! Choosing sensors by their labels, for a maintenance window or a token.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Catalog, DepotId, SensorNo};

const MOST_LABELS: usize = 16;
/// In bytes, of a name and its text together.
const LONGEST_LABEL: usize = 500;

/// The sensors that have all of these labels, or all sensors if there are none. `sensor` and `depot` count as labels.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(transparent)]
pub struct Selector(pub BTreeMap<String, String>);

impl Selector {
    pub fn is_all(&self) -> bool {
        self.0.is_empty()
    }

    pub fn check(&self) -> Result<(), String> {
        let fits = self.0.len() <= MOST_LABELS && self.0.iter().all(|it| it.0.len() + it.1.len() <= LONGEST_LABEL);
        fits.then_some(()).ok_or_else(|| format!("give up to {MOST_LABELS} labels, of up to {LONGEST_LABEL} bytes"))
    }

    /// Whether these names and texts include all of its own. No name may come twice.
    pub fn is_among<'a>(&self, labels: impl IntoIterator<Item = (&'a str, &'a str)>) -> bool {
        let own = labels.into_iter().filter(|&(name, text)| self.0.get(name).is_some_and(|wanted| wanted == text));
        own.take(self.0.len()).count() == self.0.len()
    }

    pub fn admits<'a>(
        &self,
        depot: &'a str,
        sensor: &'a str,
        labels: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> bool {
        self.is_among([("depot", depot), ("sensor", sensor)].into_iter().chain(labels))
    }

    pub fn admits_sensor(&self, catalog: &Catalog, depot: DepotId, sensor: SensorNo) -> bool {
        let entry = &catalog.depots[depot as usize];
        self.admits(&entry.name, &entry.sensors[usize::from(sensor)].name, catalog.labels(depot, sensor))
    }

    /// The depots at which it admits a working sensor, in order.
    pub fn depots<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = DepotId> {
        let admits = catalog.having(&self.0);
        (0..catalog.depots.len() as DepotId).filter(move |&depot| {
            let mut sensors = (0..=SensorNo::MAX).zip(catalog.depots[depot as usize].sensors.iter());
            sensors.any(|(no, sensor)| admits(depot, no) && sensor.retired.is_none())
        })
    }

    /// The working sensors that it admits.
    pub fn sensors<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = (DepotId, SensorNo)> {
        let admits = catalog.having(&self.0);
        let working = (0..).zip(catalog.depots.iter()).flat_map(|(id, depot)| {
            (0..=SensorNo::MAX).zip(depot.sensors.iter()).filter(|it| it.1.retired.is_none()).map(move |it| (id, it.0))
        });
        working.filter(move |&(depot, no)| admits(depot, no))
    }

    /// What is probably not meant.
    pub fn warnings(&self, catalog: &Catalog) -> Vec<String> {
        let has_any = self.is_all() || self.depots(catalog).next().is_some();
        Vec::from_iter((!has_any).then(|| format!("no sensor has {self}; check the spelling")))
    }
}

impl fmt::Display for Selector {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().map(|(name, text)| format!("{name}={text}"))).join(", "))
    }
}
