//! Choosing sensors by their labels, for a maintenance window or a token.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tiertrack_query::{Catalog, DepotId, SensorNo};

const MOST_LABELS: usize = 16;
/// In bytes, of a name and one text together.
const LONGEST_LABEL: usize = 500;
/// Of all its names and texts. Each depot's config has every token's.
const MOST_BYTES: usize = MOST_LABELS * LONGEST_LABEL;

/// The sensors that have all of these labels, or all sensors if there are none. `sensor` and `depot` count as labels.
///
/// A label has a text, or a list of which any will do. Its name may be in any case, as in SQL. Its text may not.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, utoipa::ToSchema)]
#[schema(value_type = BTreeMap<String, Texts>)]
pub struct Selector(pub BTreeMap<String, BTreeSet<String>>);

impl Selector {
    pub fn is_all(&self) -> bool {
        self.0.is_empty()
    }

    pub fn check(&self) -> Result<(), String> {
        if let Some((name, _)) = self.0.iter().find(|(_, texts)| texts.is_empty()) {
            return Err(format!("give `{name}` at least one text"));
        }
        if let Some((name, _)) = self.0.iter().find(|(name, texts)| self.get(name) != Some(texts)) {
            return Err(format!("`{name}` is there more than once, in other capitals; write it in one way"));
        }
        let sizes = || self.pairs().map(|(name, text)| name.len() + text.len());
        if self.0.len() > MOST_LABELS || sizes().any(|size| size > LONGEST_LABEL) {
            return Err(format!("give up to {MOST_LABELS} labels, of up to {LONGEST_LABEL} bytes"));
        }
        if sizes().sum::<usize>() > MOST_BYTES {
            return Err(format!(
                "give up to {MOST_BYTES} bytes of labels in all; one label that they share is shorter"
            ));
        }
        Ok(())
    }

    /// The texts that will do under a name.
    pub fn get(&self, name: &str) -> Option<&BTreeSet<String>> {
        self.0.iter().find(|it| it.0.eq_ignore_ascii_case(name)).map(|it| it.1)
    }

    /// Each name, once with each of its texts.
    pub fn pairs(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().flat_map(|(name, texts)| texts.iter().map(move |text| (&**name, &**text)))
    }

    /// Whether these names and texts include one for each of its labels.
    pub fn is_among<'a>(&self, labels: impl IntoIterator<Item = (&'a str, &'a str)>) -> bool {
        let mut wanted = Vec::from_iter(&self.0);
        let mut labels = labels.into_iter();
        while let Some((name, text)) = labels.next().filter(|_| !wanted.is_empty()) {
            wanted.retain(|it| !(it.0.eq_ignore_ascii_case(name) && it.1.contains(text)));
        }
        wanted.is_empty()
    }

    /// Whether `other` admits all that it does, in any fleet.
    pub fn is_within(&self, other: &Selector) -> bool {
        other.0.iter().all(|(name, texts)| self.get(name).is_some_and(|own| own.is_subset(texts)))
    }

    /// Whether `other` has every one of its texts.
    pub fn is_named_by(&self, other: &Selector) -> bool {
        self.0.iter().all(|(name, own)| other.get(name).is_some_and(|it| own.is_subset(it)))
    }

    /// With the labels of `other` that it does not name.
    pub fn completed_by(mut self, other: &Selector) -> Selector {
        let lacking = Vec::from_iter(other.0.clone().into_iter().filter(|it| self.get(&it.0).is_none()));
        self.0.extend(lacking);
        self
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

    /// The texts of its lists that none of the sensors has which both it and `only` admit.
    fn unused<'a>(&'a self, only: &Selector, catalog: &Catalog) -> Vec<(&'a str, &'a str)> {
        let mut unused = Vec::from_iter(self.pairs().filter(|it| self.0[it.0].len() > 1));
        let is_own = catalog.having(&only.0);
        let mut sensors = self.sensors(catalog).filter(|&(depot, no)| is_own(depot, no));
        while let Some((depot, no)) = (!unused.is_empty()).then(|| sensors.next()).flatten() {
            let entry = &catalog.depots[depot as usize];
            let names = [("depot", &*entry.name), ("sensor", &*entry.sensors[usize::from(no)].name)];
            for (name, text) in names.into_iter().chain(catalog.labels(depot, no)) {
                unused.retain(|it| !(it.1 == text && it.0.eq_ignore_ascii_case(name)));
            }
        }
        unused
    }

    /// Without the texts in its lists that only another's sensors could have.
    pub fn as_shown_to(&self, only: &Selector, catalog: &Catalog) -> Selector {
        let unused = self.unused(only, catalog);
        self.pairs().filter(|label| !unused.contains(label)).collect()
    }

    /// What is probably not meant: the texts that bring in no sensor.
    pub fn warnings(&self, catalog: &Catalog) -> Vec<String> {
        let warn = |labels: &dyn fmt::Display| format!("no sensor has {labels}; check the spelling");
        if !self.is_all() && self.depots(catalog).next().is_none() {
            return vec![warn(self)];
        }
        let alone = |(name, text): (&str, &str)| Selector::from_iter([(name, text)]).completed_by(self);
        self.unused(&Selector::default(), catalog).into_iter().map(|label| warn(&alone(label))).collect()
    }
}

/// A name that is repeated gets each of its texts.
impl<N: Into<String>, T: Into<String>> FromIterator<(N, T)> for Selector {
    fn from_iter<I: IntoIterator<Item = (N, T)>>(labels: I) -> Selector {
        let mut all = BTreeMap::<String, BTreeSet<String>>::new();
        for (name, text) in labels {
            all.entry(name.into()).or_default().insert(text.into());
        }
        Selector(all)
    }
}

impl fmt::Display for Selector {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let label = |(name, texts): (&String, &BTreeSet<String>)| {
            format!("{name}={}", Vec::from_iter(texts.iter().map(String::as_str)).join(" or "))
        };
        f.write_str(&Vec::from_iter(self.0.iter().map(label)).join(", "))
    }
}

/// A label's text, or a list of which any will do.
#[derive(Serialize, Deserialize, utoipa::ToSchema)]
#[serde(untagged, expecting = "give a label a text, or a list of texts")]
pub enum Texts {
    One(String),
    Any(BTreeSet<String>),
}

/// It is stored as a map that repeats a name for each of its texts. Those are the bytes that it had when a label had one text, and
/// the catalog's history is never rewritten.
impl Serialize for Selector {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return serializer.collect_map(Vec::from_iter(self.pairs()));
        }
        serializer.collect_map(self.0.iter().map(|(name, texts)| match texts.first() {
            Some(text) if texts.len() == 1 => (name, Texts::One(text.clone())),
            _ => (name, Texts::Any(texts.clone())),
        }))
    }
}

impl<'de> Deserialize<'de> for Selector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Selector, D::Error> {
        let has_lists = deserializer.is_human_readable();
        deserializer.deserialize_map(Labels { has_lists })
    }
}

struct Labels {
    has_lists: bool,
}

impl<'de> Visitor<'de> for Labels {
    type Value = Selector;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a map of labels")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Selector, A::Error> {
        let mut all = Selector::default();
        while let Some(name) = map.next_key()? {
            let texts = all.0.entry(name).or_default();
            match if self.has_lists { map.next_value()? } else { Texts::One(map.next_value()?) } {
                Texts::One(text) => texts.extend([text]),
                Texts::Any(more) => texts.extend(more),
            }
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json, to_value};

    use super::*;

    fn of(labels: &[(&str, &str)]) -> Selector {
        labels.iter().copied().collect()
    }

    #[test]
    fn a_name_may_be_in_any_case_and_a_text_may_not() {
        let admits = |labels: Selector| labels.admits("d1", "s1", [("Customer", "acme")]);
        assert!(admits(of(&[("customer", "acme"), ("DEPOT", "d1")])) && admits(of(&[])));
        assert!(!admits(of(&[("customer", "Acme")])));
        let contrary: Selector = from_value(json!({"customer": "acme", "CUSTOMER": "other"})).unwrap();
        assert!(contrary.check().unwrap_err().contains("once") && !admits(contrary));
    }

    #[test]
    fn any_text_of_a_label_will_do_and_every_label_must() {
        let two = of(&[("depot", "d1"), ("depot", "d2"), ("kind", "fridge")]);
        let admits = |depot, kind| two.admits(depot, "s1", [("kind", kind)]);
        assert!(admits("d1", "fridge") && admits("d2", "fridge") && !admits("d3", "fridge") && !admits("d1", "door"));
        assert_eq!((two.check(), two.to_string()), (Ok(()), "depot=d1 or d2, kind=fridge".into()));
        assert!(two.is_within(&of(&[("Depot", "d1"), ("Depot", "d2"), ("Depot", "d3")])));
        assert!(!two.is_within(&of(&[("depot", "d1")])) && !two.is_within(&of(&[("customer", "acme")])));
    }

    #[test]
    fn one_text_is_written_as_it_always_was_and_several_come_back() {
        let (one, two) = (of(&[("a", "x"), ("b", "y")]), of(&[("a", "x"), ("a", "z"), ("b", "y")]));
        let earlier = postcard::to_stdvec(&BTreeMap::from([("a", "x"), ("b", "y")])).unwrap();
        assert_eq!(postcard::to_stdvec(&one).unwrap(), earlier);
        assert_eq!(to_value(&two).unwrap(), json!({"a": ["x", "z"], "b": "y"}));
        for it in [one, two] {
            assert_eq!(postcard::from_bytes::<Selector>(&postcard::to_stdvec(&it).unwrap()).unwrap(), it);
            assert_eq!(from_value::<Selector>(to_value(&it).unwrap()).unwrap(), it);
        }
    }

    /// An empty list would be stored as no label at all, which admits every sensor.
    #[test]
    fn an_empty_list_and_a_vast_one_are_refused() {
        assert!(from_value::<Selector>(json!({"depot": []})).unwrap().check().unwrap_err().contains("at least one"));
        let depots = |count| Selector::from_iter((0..count).map(|no| ("depot", format!("d{no:04}"))));
        assert!(depots(800).check().is_ok() && depots(801).check().unwrap_err().contains("8000 bytes"));
    }
}
