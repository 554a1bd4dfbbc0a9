//! Takes back the sensors that restored roots have forgotten, from the depots that logged for them.
//!
//! Each layout tells its depot every sensor's [`Labels`], and the depot keeps them for as long as its log. After a restore
//! it makes a [`Claim`] for whatever the catalog lacks. The fleet stays as the backup had it, and keeps its version. So a
//! sensor that is taken back is retired, by a version that no fleet has, and it is a log time that says when it **ended**.

use std::collections::BTreeMap;

use indexmap::IndexSet;
use serde::{Deserialize, Serialize};

use crate::condition::Label;
use crate::fleet::{MAX_SENSORS, check_name};
use crate::{Catalog, DepotId, Lineage, Profile, Sensor, SensorNo, Time, Version};

/// A depot's note has each different row twice, and 2 MiB to spare beside its layout. This is about 5,000 rows.
const MOST_NOTED: usize = 512 << 10;
/// It holds a copy for each sensor. This is a dozen labels for each of the most sensors that it can have.
const MOST_IN_MEMORY: usize = 64 << 20;

/// The labels of one depot's sensors, with the depot's own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels {
    columns: Vec<String>,
    rows: Vec<Vec<String>>,
    /// By sensor, an index into `rows`. `None` if the labels are not known, as in a layout of release 0.2.0.
    of_sensor: Option<Vec<u16>>,
    /// By sensor, if there is no room for the labels themselves. They can show that a sensor is the same, but not what it was.
    digests: Vec<u32>,
    pub lineage: Lineage,
    /// The version that last added a column.
    pub filled_in: Version,
}

impl Labels {
    pub fn are_known(&self) -> bool {
        self.of_sensor.is_some()
    }

    /// Whether there is not even a digest of them.
    pub fn is_empty(&self) -> bool {
        !self.are_known() && self.digests.is_empty()
    }

    pub fn digest_of(&self, sensor: usize) -> Option<u32> {
        self.digests.get(sensor).copied()
    }

    pub fn columns(&self) -> &[String] {
        &self.columns
    }

    /// Each column's name and text.
    pub fn of(&self, sensor: usize) -> Option<impl Iterator<Item = (&String, &String)> + Clone> {
        Some(self.columns.iter().zip(self.rows.get(usize::from(*self.of_sensor.as_ref()?.get(sensor)?))?))
    }

    /// Tells them from others, and is zero only if they are empty. They are no part of a layout's digest.
    pub fn tag(&self) -> u32 {
        let hash = || xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(self).expect("labels can be serialised"));
        if self.is_empty() { 0 } else { hash() as u32 | 1 }
    }

    /// Whether a depot has room for them, in its note and in memory.
    pub fn fit(&self) -> bool {
        if !self.lineage.fits() {
            return false;
        }
        let Some(of_sensor) = &self.of_sensor else { return self.digests.len() <= MAX_SENSORS };
        let size = |texts: &Vec<String>| texts.iter().map(|text| text.len() + 2).sum::<usize>();
        let header = size(&self.columns);
        let rows = Vec::from_iter(self.rows.iter().map(|row| header + size(row)));
        let in_memory = |&row: &u16| Some(rows.get(usize::from(row))? + 2 * self.columns.len() * size_of::<String>());
        self.digests.is_empty()
            && rows.iter().sum::<usize>() <= MOST_NOTED
            && of_sensor.iter().map(in_memory).sum::<Option<usize>>().is_some_and(|bytes| bytes <= MOST_IN_MEMORY)
    }
}

/// What a depot's log shows, and the catalog does not. `ended` is the last log time at which the sensor was working.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// Of several texts for one column, the last is the newest.
    Forgotten { name: String, labels: Vec<(String, String)>, profile: Profile, ended: Time },
    /// If the fleet has it as working, a new sensor with the same labels takes its place.
    Ended { sensor: SensorNo, ended: Time },
    /// It is retired, and yet has readings that are still to be covered. The newest has this time.
    Revived { sensor: SensorNo, newest: Time },
    /// As [`Claim::Ended`], of a sensor that these roots filled a column of. It was logged under these other texts.
    EndedUnder { sensor: SensorNo, labels: Vec<(String, String)>, ended: Time },
}

/// One depot's claims, and the time to which it is covered. What has been covered keeps its meaning.
pub struct Claims<'a> {
    pub depot: DepotId,
    pub covered_to: Time,
    /// The version of the catalog that it is covered under.
    pub version: Version,
    pub claims: &'a [Claim],
}

impl Catalog {
    /// There are only digests if the depot has no room for them.
    pub fn labels_at(&self, depot: DepotId) -> Labels {
        let entry = &self.depots[depot as usize];
        let columns = self.schema.sensor_labels.iter().chain(&self.schema.depot_labels);
        let columns = columns.filter(|name| !name.is_empty()).cloned().collect();
        let mut rows = IndexSet::<Vec<&str>>::new();
        let row_of = |no| rows.insert_full(self.labels(depot, no as SensorNo).map(|it| it.1).collect()).0 as u16;
        let of_sensor = Some((0..entry.sensors.len()).map(row_of).collect());
        let rows = rows.into_iter().map(|row| row.into_iter().map(str::to_owned).collect()).collect();
        let digest = |no| {
            let bytes = postcard::to_stdvec(&Vec::from_iter(self.labels(depot, no as SensorNo)));
            xxhash_rust::xxh3::xxh3_64(&bytes.expect("labels can be serialised")) as u32
        };
        let digests = || Labels { digests: (0..entry.sensors.len()).map(digest).collect(), ..Labels::default() };
        let labels = Some(Labels { columns, rows, of_sensor, ..Labels::default() }).filter(Labels::fit);
        Labels { lineage: self.lineage(depot), filled_in: entry.filled.0, ..labels.unwrap_or_else(digests) }
    }

    /// Whether a claim is one that a new column can call for, at a depot that is covered under the version `fleet`. Each
    /// sensor can be ended so only once for each time that columns are added.
    pub fn is_for_new_column(&self, depot: DepotId, fleet: Version, claim: &Claim) -> bool {
        let entry = &self.depots[depot as usize];
        let is_retired = |no: SensorNo| entry.sensors.get(usize::from(no)).is_some_and(|it| it.retired.is_some());
        entry.filled.0 > fleet
            && match *claim {
                Claim::EndedUnder { sensor, ref labels, .. } => {
                    let is_older = |it: &(String, String)| entry.lineage.is_older_text(sensor.into(), &it.0);
                    usize::from(sensor) < entry.filled.1 && !labels.iter().any(is_older)
                }
                Claim::Ended { sensor, .. } => is_retired(sensor),
                Claim::Forgotten { .. } | Claim::Revived { .. } => false,
            }
    }

    /// Grants all of these claims or none, and says which. None are if one is malformed, or would overfill a depot or a query.
    pub fn reclaim(&mut self, all: &[Claims]) -> bool {
        let mut changed = self.clone();
        changed.version += 1;
        all.iter().for_each(|it| changed.keep_lineage(it.depot));
        let mut sets: IndexSet<_> = changed.label_sets.drain(..).collect();
        let is_sound = all.iter().all(|it| it.claims.iter().all(|claim| changed.grant(it, claim, &mut sets).is_some()));
        changed.label_sets.extend(sets);
        let is_granted = is_sound && changed.find_groups(self).is_empty();
        if is_granted {
            all.iter().for_each(|it| changed.extend_lineage(it.depot));
            *self = changed;
            // Roots that were founded anew learn only now that there were others before them.
            let is_undone = |claim: &Claim| !matches!(claim, Claim::Revived { .. });
            self.is_restored |= self.fleet_version == 0 && all.iter().flat_map(|it| it.claims).any(is_undone);
            if self.applied.is_some() {
                self.find_moved();
            }
        }
        is_granted
    }

    fn grant(&mut self, of: &Claims, claim: &Claim, sets: &mut IndexSet<Vec<String>>) -> Option<()> {
        let (version, entry) = (self.version, &mut self.depots[of.depot as usize]);
        let count = entry.sensors.len();
        let (number, ended) = match claim {
            Claim::Forgotten { name, labels, profile, ended } => {
                check_name("sensor", name).ok()?;
                profile.is_sound().then_some(())?;
                // A column that it never had is filled as it is when one is added: from the name's present row.
                let claimed: BTreeMap<_, _> = labels.iter().map(|(column, text)| (column, text)).collect();
                let row = |columns: &[String], present: Option<&Vec<String>>| -> Vec<String> {
                    let text = |(at, column): (usize, &String)| {
                        claimed.get(column).filter(|_| !column.is_empty()).copied().or(present.map(|row| &row[at]))
                    };
                    columns.iter().enumerate().map(|it| text(it).cloned().unwrap_or_default()).collect()
                };
                let working = entry.sensors.iter().position(|it| it.name == *name && it.retired.is_none());
                let own = row(&self.schema.sensor_labels, working.map(|no| &sets[entry.label_sets[no]]));
                let of_depot = row(&self.schema.depot_labels, Some(&entry.labels));
                if of_depot != entry.labels {
                    entry.former_labels.extend([(count, entry.labels.clone()), (count + 1, of_depot)]);
                }
                // The fleet may be given one of its other columns before its depot has heard that it was taken back.
                let is_known =
                    |column| self.schema.sensor_labels.iter().chain(&self.schema.depot_labels).any(|it| it == column);
                let others = claimed.iter().filter(|(column, _)| !column.is_empty() && !is_known(**column));
                entry.keep_dropped(
                    count as SensorNo,
                    others.map(|(&column, &text)| (column.clone(), text.clone())).collect(),
                );
                let profile = (*profile != Profile::default()).then(|| Box::new(*profile));
                entry.sensors.push(Sensor { name: name.clone(), added: version, retired: Some(version), profile });
                entry.label_sets.push(sets.insert_full(own).0);
                (count, ended)
            }
            Claim::Ended { sensor, ended } => {
                let number = usize::from(*sensor);
                if entry.sensors.get(number)?.retired.is_none() {
                    entry.sensors.push(entry.sensors[number].clone());
                    entry.label_sets.push(entry.label_sets[number]);
                    entry.sensors[number].retired = Some(version);
                }
                (number, ended)
            }
            Claim::EndedUnder { sensor, labels, ended } => {
                let number = usize::from(*sensor);
                if entry.ended.contains_key(sensor) {
                    return Some(());
                }
                // Cells that differ must differ for ever. So if it gets no successor, a retired copy keeps the texts that it had.
                if entry.sensors.get(number)?.retired.is_some() {
                    entry.sensors.push(entry.sensors[number].clone());
                    entry.label_sets.push(entry.label_sets[number]);
                    entry.set_labels_of(count, entry.labels_of(number).to_vec());
                }
                self.grant(of, &Claim::Ended { sensor: *sensor, ended: *ended }, sets)?;
                self.correct(of, *sensor, labels, sets);
                return Some(());
            }
            Claim::Revived { sensor, newest } => {
                entry.sensors.get(usize::from(*sensor))?.retired?;
                let known = entry.revived.entry(*sensor).or_insert(*newest);
                *known = (*known).max(*newest);
                entry.first_revivals.entry(*sensor).or_insert((version, *newest));
                return Some(());
            }
        };
        (entry.sensors.len() <= MAX_SENSORS).then_some(())?;
        entry.ended.entry(number as SensorNo).or_insert(of.covered_to.max(*ended));
        Some(())
    }

    /// Gives a sensor the texts that it was logged under, but for those that its covered readings have been counted by. Those too
    /// are changed if they are from release 0.2.0, since its depot's number may have logged under the others ever since.
    fn correct(
        &mut self,
        of: &Claims,
        sensor: SensorNo,
        labels: &[(String, String)],
        sets: &mut IndexSet<Vec<String>>,
    ) {
        let (entry, number) = (&self.depots[of.depot as usize], usize::from(sensor));
        let corrected = |columns: &[String], row: &[String], label: fn(usize) -> Label| -> Vec<String> {
            let text = |(at, (column, text)): (usize, (&String, &String))| {
                let claimed = labels.iter().rfind(|it| it.0 == *column && !column.is_empty());
                let may_change = entry.lineage.is_older_text(number, column) || !self.is_read_by(label(at), of.version);
                claimed.filter(|_| may_change).map_or(text, |it| &it.1).clone()
            };
            columns.iter().zip(row).enumerate().map(text).collect()
        };
        let own = corrected(&self.schema.sensor_labels, &sets[entry.label_sets[number]], Label::OfSensor);
        let of_depot = corrected(&self.schema.depot_labels, entry.labels_of(number), Label::OfDepot);
        let entry = &mut self.depots[of.depot as usize];
        entry.label_sets[number] = sets.insert_full(own).0;
        entry.set_labels_of(number, of_depot);
        entry.corrected.insert(sensor, self.version);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Fleet, FleetDepot, FleetHub, FleetSensor, MAX_GROUPS, QueryText, Within};

    /// Of one depot, with a sensor of each of these kinds.
    fn fleet(kinds: impl Iterator<Item = String>) -> Fleet {
        let sensor = |(no, kind)| FleetSensor { name: format!("s{no}"), depot: "d".into(), labels: vec![kind] };
        Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensor_labels: vec!["kind".into()],
            sensors: kinds.enumerate().map(sensor).collect(),
            ..Fleet::default()
        }
    }

    /// So many sensors, each of an old kind of its own, are relabelled as so many `kinds`. Then a query is added, and they are revived.
    fn revived(sensors: usize, kinds: usize, aggregate: &str) -> (Option<Catalog>, Fleet) {
        let old = fleet((0..sensors).map(|no| format!("old{no}")));
        let new = fleet((0..sensors).map(|no| format!("new{}", no % kinds)));
        let mut catalog = Catalog::found(&old, &Default::default()).unwrap();
        catalog.apply(&new, 0).unwrap();
        catalog.note_coverage(0, catalog.fleet_version, 0);
        let sql = format!("SELECT kind, {aggregate} FROM readings WHERE value BETWEEN 0 AND 1000 GROUP BY kind");
        let (within, every) = (Within::Absolute(1.0), Some("1m".into()));
        catalog.put_query("q", &QueryText { sql, within, every, over: None, held_for: None, alarm: None }, 0).unwrap();
        let claims = Vec::from_iter((0..sensors as SensorNo).map(|sensor| Claim::Revived { sensor, newest: 90_000 }));
        let is_granted = catalog.reclaim(&[Claims { depot: 0, covered_to: 0, version: 0, claims: &claims }]);
        (is_granted.then_some(catalog), new)
    }

    #[test]
    fn a_rule_that_came_after_a_relabel_follows_a_revived_sensor() {
        let mut catalog = revived(1, 1, "count(*)").0.unwrap();
        let text = crate::RuleText { when: "value > 8".into(), held_for: "5s".into(), unit: None };
        catalog.put_rule("r", &text, 1000).unwrap();
        assert!(catalog.compiler().layout(0).monitors.iter().any(|it| it.sensors.contains(&0)), "no rule follows it");
    }

    const MEDIAN: &str = "percentile_disc(value, 0.5)";

    #[test]
    fn a_query_that_is_full_still_takes_in_what_an_old_copy_logs() {
        for (kinds, aggregate) in [(MAX_GROUPS, "count(*)"), (20, MEDIAN)] {
            let (catalog, mut fleet) = revived(kinds, kinds, aggregate);
            let mut catalog = catalog.expect("its readings are in no row");
            assert_eq!(catalog.query("q").unwrap().1.groups.len(), 2 * kinds);
            fleet.sensors.push(FleetSensor { name: "more".into(), ..fleet.sensors[0].clone() });
            catalog.apply(&fleet, 0).expect("a change that needs no room is refused");
            fleet.sensors[0].labels = vec!["another".into()];
            assert!(catalog.apply(&fleet, 0).is_err());
        }
    }

    #[test]
    #[should_panic(expected = "its readings are in no row")]
    fn known_issue_a_percentile_that_would_outgrow_its_depot_misses_what_an_old_copy_logs() {
        assert!(revived(90, 1, MEDIAN).0.is_some());
        assert!(revived(110, 1, MEDIAN).0.is_some(), "its readings are in no row");
    }
}
