//! A depot's note and totals.

use tiertrack_query::{SensorNo, Time, Version};

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps =
    &[("SavedConfig", Step::Rewrite(inherit_facts)), ("SavedConfig", Step::Drop(&["floor", "history"]))];

/// The note had the last log time of each earlier fleet, and of each sensor's earlier periods. The depot logs these as one record.
/// What depends on the log's own numbers is filled in by [`tiertrack_depot::SavedConfig::converted`].
fn inherit_facts(note: &mut Value) -> Result<(), Error> {
    let ended: Vec<(Version, Time)> = note.take("fleets")?.read()?;
    let changes: Vec<(SensorNo, Time)> = note.take("period_changes")?.read()?;

    let fleets = ended.iter().map(|it| it.0).chain([note.copy("config.layout.fleet")?]);
    let starts = [-1].into_iter().chain(ended.iter().map(|it| it.1.saturating_add(1)));
    let heard = starts.zip(fleets).map(|(from, fleet)| {
        let heard = Value::record([("version", 0.into()), ("fleet", fleet.into()), ("sensors", 0.into())]);
        Value::List(vec![from.into(), heard])
    });
    let changes = changes
        .iter()
        .map(|&(no, until)| Value::List(vec![until.saturating_add(1).into(), Value::from_iter([no, no])]));
    let facts = Value::record([
        ("count", 0.into()),
        ("last_at", Value::Option(None)),
        ("roots", 0.into()),
        ("heard", heard.collect()),
        ("periods", Value::List(Vec::new())),
        ("period_changes", changes.collect()),
    ]);
    note.set("inherited", Some(facts))
}

#[cfg(test)]
mod tests {
    use tiertrack_depot::{Config, Depot, Incoming, SavedConfig};
    use tiertrack_protocol::{Now, Route};
    use tiertrack_query::{Log, MemoryLog, Reading};

    use super::*;
    use crate::shape::Shape;
    use crate::{SHAPES, decode};

    const T: Time = 1_800_000_000_000;

    /// Its one sensor gained a period with the third of three fleets.
    fn note() -> Result<SavedConfig, Error> {
        let [mut note, mut sensor, mut profile] =
            ["SavedConfig", "Sensor", "Profile"].map(|name| decode::zero(&SHAPES, &Shape::Named(name)));
        let pairs = |pairs: &[[Time; 2]]| Value::from_iter(pairs.iter().map(|&pair| Value::from_iter(pair)));
        profile.set("period", Some(60_000))?;
        sensor.set("name", "door".to_owned())?;
        sensor.set("profile", Some(profile))?;
        note.set("config.layout.sensors", Value::List(vec![sensor]))?;
        note.set("config.layout.fleet", 7)?;
        note.set("restore_id", 5)?;
        note.set("fleets", pairs(&[[0, T + 100], [3, T + 200]]))?;
        note.set("period_changes", pairs(&[[0, T + 200]]))?;
        let token = decode::zero(&SHAPES, &Shape::Named("Token"));
        note.set("config.tokens", Value::List(vec![token]))?;
        note.read().map(SavedConfig::converted)
    }

    #[test]
    fn a_notes_changes_of_fleet_and_period_go_into_the_log_after_the_mark_that_it_had() {
        let mut log = MemoryLog::new();
        log.append(T, 1, &[Reading { sensor: 0, time: T, value: 0 }]).unwrap();
        log.save_note(&note().unwrap().to_bytes()).unwrap();
        let (mark, now) = (log.tip().mark, Now::from_millis(0, T + 10_000));
        let hubs = vec![Route { name: "h".into(), address: String::new() }];
        let mut depot =
            Depot::new(Config { hubs, boot: 2, retention: 0, longest_for: 0, look_back: Default::default() }, log, now)
                .unwrap();
        depot.ingest(now, [Ok(Incoming { sensor: "door", time: T + 1, value: 0 })]).unwrap();

        let facts = &depot.log().tip().facts;
        assert_eq!([100, 101, 200, 201, 20_000].map(|time| facts.fleet_at(T + time).unwrap()), [0, 3, 3, 7, 7]);
        assert_eq!((facts.roots, &facts.periods[..]), (5, &[(0, 0)][..]));
        assert_eq!(facts.period_changes, [(T + 201, (0, 0))]);
        assert_eq!(depot.log().tip_at(T + 5000).unwrap().mark, mark);
    }
}
