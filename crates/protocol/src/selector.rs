//! Choosing sensors by their labels, for a maintenance window or a token.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Catalog, DepotId, SensorNo};

const MOST_LABELS: usize = 16;
/// In bytes, of a name and its text together.
const LONGEST_LABEL: usize = 500;

/// The sensors that have all of these labels, or all sensors if there are none. `sensor` and `depot` count as labels.
///
/// A label's name may be in any case, as in SQL. Its text may not.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(transparent)]
pub struct Selector(pub BTreeMap<String, String>);

impl Selector {
    pub fn is_all(&self) -> bool {
        self.0.is_empty()
    }

    pub fn check(&self) -> Result<(), String> {
        let fits = self.0.len() <= MOST_LABELS && self.0.iter().all(|it| it.0.len() + it.1.len() <= LONGEST_LABEL);
        if let Some((name, _)) = self.0.iter().find(|(name, text)| self.get(name) != Some(text.as_str())) {
            return Err(format!("a sensor must have all of the labels, so give `{name}` once"));
        }
        fits.then_some(()).ok_or_else(|| format!("give up to {MOST_LABELS} labels, of up to {LONGEST_LABEL} bytes"))
    }

    /// The text that it wants under a name.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.iter().find(|it| it.0.eq_ignore_ascii_case(name)).map(|it| it.1.as_str())
    }

    /// Whether these names and texts include all of its own.
    pub fn is_among<'a>(&self, labels: impl IntoIterator<Item = (&'a str, &'a str)>) -> bool {
        let mut wanted = Vec::from_iter(&self.0);
        let mut labels = labels.into_iter();
        while let Some((name, text)) = labels.next().filter(|_| !wanted.is_empty()) {
            wanted.retain(|it| !(it.0.eq_ignore_ascii_case(name) && it.1 == text));
        }
        wanted.is_empty()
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

#[cfg(test)]
mod tests {
    use super::*;

    fn of(labels: &[(&str, &str)]) -> Selector {
        Selector(labels.iter().map(|&(name, text)| (name.into(), text.into())).collect())
    }

    #[test]
    fn a_name_may_be_in_any_case_and_a_text_may_not() {
        let admits = |labels| of(labels).admits("d1", "s1", [("Customer", "acme")]);
        assert!(admits(&[("customer", "acme"), ("DEPOT", "d1")]) && admits(&[]));
        assert!(!admits(&[("customer", "Acme")]));
        let contrary = [("customer", "acme"), ("CUSTOMER", "other")];
        assert!(!admits(&contrary) && of(&contrary).check().unwrap_err().contains("once"));
    }
}
