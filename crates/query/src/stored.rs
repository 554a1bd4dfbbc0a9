//! How the long lists of catalogs and layouts are serialised: what their items share in memory is written once, and is shared again when read.
//!
//! An item that refers to nothing earlier is just as release 0.3.0 stored it.

/// Each name is written as it differs from the last.
pub(crate) mod sensors {
    use std::borrow::Cow;
    use std::sync::Arc;

    use foldhash::fast::RandomState;
    use indexmap::IndexSet;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::{Profile, Shared, Version};

    #[derive(Serialize, Deserialize)]
    struct Sensor<'a> {
        /// How many bytes of the last name come before `name`.
        #[serde(default)]
        prefix: u8,
        #[serde(borrow)]
        name: Cow<'a, str>,
        added: Version,
        retired: Option<Version>,
        profile: Option<Profile>,
        /// Or else one of the list's earlier profiles, counting from one.
        #[serde(default)]
        earlier_profile: usize,
    }

    pub fn serialize<S: Serializer>(sensors: &[crate::Sensor], serializer: S) -> Result<S::Ok, S::Error> {
        let (mut last, mut profiles) = ("", IndexSet::<&Profile, RandomState>::default());
        serializer.collect_seq(sensors.iter().map(|crate::Sensor { name, added, retired, profile }| {
            let alike = std::mem::replace(&mut last, name).bytes().zip(name.bytes()).take_while(|(a, b)| a == b);
            let prefix = name.floor_char_boundary(alike.take(u8::MAX.into()).count());
            let (profile, earlier_profile) = match profile.as_deref().map(|it| (*it, profiles.insert_full(it))) {
                Some((_, (place, false))) => (None, place + 1),
                new => (new.map(|it| it.0), 0),
            };
            let name = name[prefix..].into();
            Sensor { prefix: prefix as u8, name, added: *added, retired: *retired, profile, earlier_profile }
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Shared<Vec<crate::Sensor>>, D::Error> {
        let stored = Vec::<Sensor>::deserialize(deserializer)?;
        let (mut sensors, mut profiles) = (Vec::<crate::Sensor>::with_capacity(stored.len()), vec![None]);
        for Sensor { prefix, name, added, retired, profile, earlier_profile } in stored {
            profiles.extend(profile.map(|it| Some(Arc::new(it))));
            let profile = if profile.is_some() { profiles.last() } else { profiles.get(earlier_profile) };
            let start = sensors.last().map_or("", |last| &last.name).get(..prefix.into());
            let (start, profile) = start.zip(profile.cloned()).ok_or_else(|| Error::custom("a sensor is malformed"))?;
            sensors.push(crate::Sensor { name: [start, &name].concat(), added, retired, profile });
        }
        Ok(sensors.into())
    }
}

/// A percentile has hundreds of measures over one list of sensors.
pub(crate) mod measures {
    use std::sync::Arc;

    use foldhash::fast::RandomState;
    use indexmap::IndexSet;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use smallvec::SmallVec;

    use crate::{Allowance, Feed, PredicateNo, Recipe, SensorNo};

    #[derive(Serialize, Deserialize)]
    struct Measure {
        recipe: Arc<Recipe>,
        tightest: Allowance,
        feeds: SmallVec<[Feed; 1]>,
        sensors: Option<Arc<[SensorNo]>>,
        /// Or else one of the earlier lists.
        #[serde(default)]
        earlier_sensors: usize,
        filter: SmallVec<[PredicateNo; 4]>,
    }

    pub fn serialize<S: Serializer>(measures: &[crate::Measure], serializer: S) -> Result<S::Ok, S::Error> {
        let mut lists = IndexSet::<_, RandomState>::default();
        serializer.collect_seq(measures.iter().map(|measure| {
            let crate::Measure { recipe, tightest, feeds, sensors, filter } = measure.clone();
            let (earlier_sensors, is_new) = lists.insert_full(&measure.sensors);
            Measure { recipe, tightest, feeds, sensors: is_new.then_some(sensors), earlier_sensors, filter }
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<crate::Measure>, D::Error> {
        let mut lists = Vec::new();
        let read = |Measure { recipe, tightest, feeds, sensors, earlier_sensors, filter }| {
            lists.extend(sensors.clone());
            let sensors = sensors.or_else(|| lists.get(earlier_sensors).cloned());
            let sensors = sensors.ok_or_else(|| Error::custom("a measure is malformed"))?;
            Ok(crate::Measure { recipe, tightest, feeds, sensors, filter })
        };
        Vec::<Measure>::deserialize(deserializer)?.into_iter().map(read).collect()
    }
}
