//! Writes a running fleet as the files of a folder.

use foldhash::HashSet;

use crate::fleet_rows::lacking;
use crate::senders::is_sent_by;
use crate::{Catalog, Queries, Rules, StaleAfter};

impl Catalog {
    /// Each file's name and text. Applying them changes nothing.
    pub fn files(&self) -> [(&'static str, Vec<u8>); 6] {
        let (mut of_depots, mut of_sensors) = (self.depot_label_columns(), self.sensor_label_columns());
        let working = self.working_depots().flat_map(|depot| &depot.sensors).filter(|it| it.retired.is_none());
        let profiles = HashSet::from_iter(working.map(|sensor| sensor.profile()));
        let more = lacking(&self.other_sensor_columns(), [&of_sensors, &of_depots]);
        of_sensors.extend(
            more.into_iter().filter(|name| is_sent_by(name) || profiles.iter().any(|it| !it.field(name).is_empty())),
        );
        if self.working_depots().any(|depot| depot.stale_after.is_quiet()) {
            of_depots.extend(lacking(&[StaleAfter::COLUMN], [&of_sensors, &of_depots]));
        }

        let hubs = self.hub_rows().map(|it| ([it.name, it.address.unwrap_or_default()], Vec::new()));
        let depots = self.working_depots().map(|depot| self.depot_row(depot, &of_depots));
        let sensors = self.working_depots().flat_map(|depot| self.sensor_rows(depot, &of_sensors));
        // Of several that have one name, the first stands for the whole.
        let mut queries = Queries::new();
        self.queries.values().for_each(|it| _ = queries.entry(it.name.clone()).or_insert_with(|| it.text()));
        let rules = Rules::from_iter(self.rules.in_force().map(|(_, rule)| (rule.name.clone(), rule.text.clone())));
        [
            ("hubs.csv", table(["hub", "address"], &[], hubs)),
            ("depots.csv", table(["depot", "hub"], &of_depots, depots.map(|it| ([it.name, it.hub], it.labels)))),
            (
                "sensors.csv",
                table(["sensor", "depot"], &of_sensors, sensors.map(|it| ([it.name, it.depot], it.labels))),
            ),
            ("queries.toml", toml::to_string(&queries).expect("a query is a table").into()),
            ("rules.toml", toml::to_string(&rules).expect("a rule is a table").into()),
            ("mappings.toml", tiertrack_mapping::write_file(&self.mappings).into()),
        ]
    }
}

fn table(fixed: [&str; 2], others: &[String], rows: impl Iterator<Item = ([String; 2], Vec<String>)>) -> Vec<u8> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    for (fixed, others) in [(fixed.map(String::from), others.to_vec())].into_iter().chain(rows) {
        writer.write_record(fixed.iter().chain(&others)).expect("every row is as long as the header");
    }
    writer.into_inner().expect("memory can be written")
}
