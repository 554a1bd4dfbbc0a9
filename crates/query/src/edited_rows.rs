//! The rows of a fleet's files that an edit has touched, as they were and as they are, for the audit log.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;

use crate::fleet_rows::lacking;
use crate::{Catalog, DepotId, FleetDiff, FleetEdit, SensorNo, StaleAfter, effort};

/// One hub, depot, sensor, column or mapping. It has a text for each of the `columns`, on each side where it is in the fleet.
pub struct EditedRow<'a> {
    pub kind: &'static str,
    pub name: &'a str,
    pub columns: &'a [String],
    pub before: Option<Vec<String>>,
    pub after: Option<Vec<String>>,
}

fn with_first(first: impl Into<String>, rest: Vec<String>) -> Vec<String> {
    [first.into()].into_iter().chain(rest).collect()
}

impl Catalog {
    /// Call on the catalog that `edit` has made of `old`. It holds one depot's rows at a time, and those of the sensors that moved.
    ///
    /// A row may be the same on both sides. A column that is dropped is one row, and not one for each sensor.
    pub fn each_edited_row(
        &self,
        old: &Catalog,
        (edit, diff): (&FleetEdit, &FleetDiff),
        mut visit: impl FnMut(EditedRow),
    ) {
        let mut each = |kind, names: BTreeSet<&String>, columns: &[String], row: &dyn Fn(&Catalog, &str) -> _| {
            for name in names {
                visit(EditedRow { kind, name, columns, before: row(old, name), after: row(self, name) });
            }
        };
        let column = |of: &Catalog, name: &str| {
            let files = [("depots.csv", &of.schema.depot_labels), ("sensors.csv", &of.schema.sensor_labels)];
            let (file, _) = files.into_iter().find(|(_, names)| names.iter().any(|it| it == name))?;
            // Its file is told only if it has moved.
            let has_moved = [old, self].iter().all(|it| it.columns().contains(name));
            Some(vec![name.to_owned(), if has_moved { file.into() } else { String::new() }])
        };
        each("column", diff.columns().collect(), &["name".into(), "file".into()], &column);

        let hub = |of: &Catalog, name: &str| {
            let found = of.hubs.iter().find(|it| it.name == name && !it.retired)?;
            Some(vec![found.name.clone(), found.address.clone().unwrap_or_default()])
        };
        let hubs = [&diff.hubs_added, &diff.hubs_brought_back, &diff.hubs_readdressed, &diff.hubs_retired];
        each("hub", hubs.into_iter().flatten().collect(), &["hub".into(), "address".into()], &hub);

        let mapping = |of: &Catalog, name: &str| {
            let (place, found) =
                (1..).zip(of.mappings.iter().filter(|it| it.is_mapping())).find(|it| it.1.name == name)?;
            let depots = found.depots.as_ref().map_or("all".into(), |names| names.join(", "));
            Some(vec![found.text.to_string(), depots, format!("{place}")])
        };
        let columns = ["definition", "depots", "order"].map(String::from);
        each("mapping", diff.mappings_changed.iter().collect(), &columns, &mapping);

        let named = HashSet::from_iter(edit.rows.depots.iter().map(|it| &it.name));
        let is_touched = |&id: &DepotId| {
            let new = &self.depots[id as usize];
            named.contains(&new.name) || !old.depots.get(id as usize).is_some_and(|it| it.is_shared_with(new))
        };
        let depots = Vec::from_iter((0..self.depots.len() as DepotId).filter(is_touched));
        self.each_edited_depot(old, &depots, &mut visit);
        self.each_edited_sensor(old, (edit, diff), &depots, &mut visit);
        self.each_lost_text(old, diff, &mut visit);
    }

    /// A sensor that is relabelled as columns change may have changed hands. No row of its file has its old text in one that has left that file.
    fn each_lost_text(&self, old: &Catalog, diff: &FleetDiff, visit: &mut impl FnMut(EditedRow)) {
        let columns = &diff.columns_dropped;
        let row = |of: &Catalog, (id, no)| {
            let text = |column: &String| of.labels(id, no).find(|it| it.0 == column).map_or("", |it| it.1).to_owned();
            Some(columns.iter().map(text).collect())
        };
        let names = diff.sensors_relabelled.iter().map(String::as_str).filter(|_| !columns.is_empty());
        let working = |of: &'_ Catalog| {
            let sensor = |(id, no): (DepotId, SensorNo)| &of.depots[id as usize].sensors[usize::from(no)];
            let places = of.places_of(names.clone()).into_iter().filter(|&it| sensor(it).retired.is_none());
            BTreeMap::from_iter(places.map(|it| (sensor(it).name.clone(), it)))
        };
        for ((name, was), is) in working(old).into_iter().zip(working(self).into_values()) {
            visit(EditedRow { kind: "sensor", name: &name, columns, before: row(old, was), after: row(self, is) });
        }
    }

    fn each_edited_depot(&self, old: &Catalog, depots: &[DepotId], visit: &mut impl FnMut(EditedRow)) {
        let mut labels = self.depot_label_columns();
        labels.extend(lacking(&[StaleAfter::COLUMN], [&labels, &[]]));
        let columns = &with_first("hub", labels.clone());
        for &id in depots {
            let row = |of: &Catalog| {
                let row = of.depot_row(of.depots.get(id as usize).filter(|it| it.retired_at.is_none())?, &labels);
                Some(with_first(row.hub, row.labels))
            };
            let name = &self.depots[id as usize].name;
            visit(EditedRow { kind: "depot", name, columns, before: row(old), after: row(self) });
        }
    }

    fn each_edited_sensor(
        &self,
        old: &Catalog,
        (edit, diff): (&FleetEdit, &FleetDiff),
        depots: &[DepotId],
        visit: &mut impl FnMut(EditedRow),
    ) {
        let others = [old, self].map(Catalog::other_sensor_columns).into_iter().max_by_key(Vec::len);
        let mut labels = self.sensor_label_columns();
        labels.extend(lacking(&others.unwrap_or_default(), [&labels, &[]]));
        let columns = &with_first("depot", labels.clone());
        let rows = |of: &Catalog, id: DepotId, names: &HashSet<&str>| {
            effort::check();
            let depot = of.depots.get(id as usize).filter(|it| it.retired_at.is_none() && !names.is_empty());
            let rows = depot.into_iter().flat_map(|it| of.rows_of_sensors(it, &labels, |name| names.contains(name)));
            BTreeMap::from_iter(rows.map(|row| (row.name, with_first(row.depot, row.labels))))
        };
        let named = edit.rows.sensors.iter().map(|it| &it.name).chain(&edit.retired_sensors);
        let named = HashSet::from_iter(named.map(String::as_str));
        let moved = HashSet::from_iter(diff.sensors_moved.iter().map(|it| &*it.0));
        let mut under_way = BTreeMap::from_iter(depots.iter().flat_map(|&id| rows(old, id, &moved)));
        for &id in depots {
            let mut were = rows(old, id, &named);
            for (name, after) in rows(self, id, &named) {
                let before = were.remove(&name).or_else(|| under_way.remove(&name));
                visit(EditedRow { kind: "sensor", name: &name, columns, before, after: Some(after) });
            }
            for (name, before) in were.into_iter().filter(|it| !moved.contains(&*it.0)) {
                visit(EditedRow { kind: "sensor", name: &name, columns, before: Some(before), after: None });
            }
        }
    }
}
