//! Takes retired sensors back into the queries and rules that left them out, before more of their readings count.
//!
//! A depot asks for that, and holds its reports until its config has it. For a retired depot that has yet to report its retirement, the root does so unasked.

use std::collections::BTreeMap;

use tiertrack_protocol::history::Act;
use tiertrack_query::{Catalog, DepotId, Millis, SensorNo, Time};

use super::State;
use super::depots::List;
use super::restore::Wait;

/// A revival reaches this far ahead, so that a depot can cause only one for each sensor in that time.
const AHEAD: Millis = 86_400_000;

impl State {
    pub(super) fn revive(&mut self, depot: DepotId, wanted: &[(SensorNo, Time)]) {
        let (entry, now) = (&self.catalog.depots[depot as usize], self.ticked_at.unwrap_or(0));
        let is_news = |&&(no, newest): &&(SensorNo, Time)| {
            entry.sensors.get(usize::from(no)).is_some_and(|it| it.retired.is_some())
                && entry.revived.get(&no) < Some(&newest)
        };
        let reach = |newest| if newest <= now + AHEAD / 2 { now + AHEAD } else { Time::MAX };
        let mut sensors = BTreeMap::from_iter(wanted.iter().filter(is_news).map(|&(no, newest)| (no, reach(newest))));
        if !sensors.is_empty() || !entry.revived.is_empty() || self.depots[depot as usize].retirement.is_listed() {
            self.rest_of_retired(depot).for_each(|(no, newest)| _ = sensors.entry(no).or_insert(newest));
        }
        let sensors = Vec::from_iter(sensors);
        let was_refused = || self.is_as_release_0_5() && Catalog::clone(&self.catalog).revive(depot, &sensors);
        if !sensors.is_empty() && self.restore.wait == Wait::None && !was_refused() {
            self.change_unasked(now, Act::Revived { depot, sensors });
        }
    }

    /// The sensors of a retired depot that have never been revived, each for the readings that it has had. A query must have all of these
    /// or none, since a depot fills in its past only once.
    fn rest_of_retired(&self, depot: DepotId) -> impl Iterator<Item = (SensorNo, Time)> {
        let (entry, cursor) = (&self.catalog.depots[depot as usize], self.cursor(depot));
        let is_due = entry.retired_at.is_some() && !self.is_as_release_0_6();
        let rest =
            (0..=SensorNo::MAX).zip(&entry.sensors).filter(move |it| is_due && !entry.revived.contains_key(&it.0));
        rest.map(move |(no, sensor)| {
            let heard = sensor.retired.and_then(|retired| self.depots[depot as usize].hearings.of(retired, cursor));
            (no, heard.map_or(self.ticked_at.unwrap_or(0) + AHEAD, |it| it.newest.max(it.time)))
        })
    }

    pub(super) fn gone_with(&self, depot: DepotId) -> Vec<(SensorNo, Time)> {
        let now = self.ticked_at.unwrap_or(0);
        self.catalog.gone_with(depot, self.cursor(depot).fleet, now).into_iter().map(|no| (no, now)).collect()
    }

    /// Call before a query or a rule is put. It would leave out retired depots, but one that has yet to hear of that logs on, and rows
    /// wait for one that is still a source.
    pub(super) fn revive_unheard(&mut self) {
        let now = self.ticked_at.unwrap_or(0);
        self.file_depots();
        for depot in self.depots.list(List::Leaving) {
            let (entry, fleet) = (&self.catalog.depots[depot as usize], self.cursor(depot).fleet);
            if entry.retired_at.is_some() && !self.is_as_release_0_5() {
                let unheard = (0..=SensorNo::MAX).zip(&entry.sensors).filter(|it| !it.1.is_retired_by(fleet));
                self.revive(depot, &Vec::from_iter(unheard.map(|it| (it.0, now))));
            }
        }
    }

    /// Call before a retired depot that was let go is placed again.
    pub(super) fn revive_with_depot(&mut self, depot: DepotId) {
        if !self.is_as_release_0_4 && !self.puts_off_revival(depot) {
            self.revive(depot, &self.gone_with(depot));
        }
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::answers::Row;
    use tiertrack_protocol::{Cursor, Tuning};
    use tiertrack_query::{Fleet, FleetDepot, FleetHub, FleetSensor};

    use super::*;
    use crate::{Command, Selection};

    const T: Time = 1_800_000_000_000;
    const SENSORS: SensorNo = 110;

    fn fleet(kind: impl Fn(SensorNo) -> String) -> Fleet {
        let sensor = |no| FleetSensor { name: format!("s{no}"), depot: "d".into(), labels: vec![kind(no)] };
        Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensor_labels: vec!["kind".into()],
            sensors: (0..SENSORS).map(sensor).collect(),
            ..Fleet::default()
        }
    }

    /// Each sensor had a kind of its own, and all now have one. The queries came after the depot was covered past that.
    fn relabelled() -> State {
        let mut catalog = Catalog::found(&fleet(|no| format!("old{no}")), &Default::default()).unwrap();
        catalog.apply(&fleet(|_| "new".into()), T).unwrap();
        catalog.note_coverage(0, catalog.fleet_version, T);
        let median = "percentile_disc(value, 0.5)";
        let both = format!("count(*) AS n, {median} AS median");
        for (name, items) in [("count", "count(*)"), ("median", median), ("both", &both)] {
            let sql = format!("SELECT kind, {items} FROM readings WHERE value BETWEEN 0 AND 1000 GROUP BY kind");
            let text = serde_json::json!({"sql": sql, "within": 1, "every": "1h"});
            catalog.put_query(name, &serde_json::from_value(text).unwrap(), T + 3_600_000).unwrap();
        }
        let mut state = State::default();
        state.apply(Command::Found { catalog: catalog.into(), tuning: Tuning::default(), admin: [0; 32], time: T });
        state.ticked_at = Some(T);
        state
    }

    fn revive_all(state: &mut State) {
        state.revive(0, &Vec::from_iter((0..SENSORS).map(|no| (no, T + 7_200_000))));
    }

    /// Of the hour before last, with the depot covered to `time`.
    fn row(state: &mut State, query: &str, kind: &str, time: Time) -> Row {
        let (version, fleet) = (state.catalog.version, state.catalog.fleet_version);
        state.depots[0].reported.cursor = Cursor { time, version, fleet, ..Cursor::START };
        (state.ticked_at, state.ended_to) = (Some(time), time);
        let answers = state.read_snapshot(&Selection::default(), time, &[]).unwrap().answers().answers;
        let rows = answers.into_iter().find(|it| it.query == query).unwrap().rows;
        rows.into_iter().find(|row| row.group["kind"] == kind).unwrap()
    }

    #[test]
    fn rows_of_a_percentile_that_has_no_room_for_old_labels_name_the_depot_and_do_not_settle() {
        let mut state = relabelled();
        revive_all(&mut state);
        let mut shown = |query, kind, hours: Time| {
            let row = row(&mut state, query, kind, T + hours * 3_600_000 + 1000);
            (row.lacks, row.settled)
        };
        let (whole, lacking) = ((vec![], true), (vec!["d".to_owned()], false));
        assert_eq!(shown("count", "old7", 4), whole);
        assert_eq!(shown("median", "new", 4), whole);
        assert_eq!(shown("median", "old7", 4), lacking);
        assert_eq!(shown("both", "old7", 4), lacking);
        assert_eq!(shown("median", "old7", 30), whole, "no reading is dated so late");
    }

    #[test]
    fn a_replay_of_release_0_5_makes_no_revival_that_it_refused() {
        let mut state = State { is_as_release_0_5: true, ..relabelled() };
        revive_all(&mut state);
        assert_eq!(state.catalog.version, relabelled().catalog.version);
    }

    /// The depot has yet to hear of the query, and had no part in this row until now.
    #[test]
    fn a_revival_moves_no_rows_coverage_back() {
        let mut state = relabelled();
        let (time, fleet) = (T + 7_200_000, state.catalog.fleet_version);
        state.depots[0].reported.cursor = Cursor { time, version: fleet, fleet, ..Cursor::START };
        state.revive(0, &[(7, time)]);
        for (later, coverage) in [(0, None), (2000, Some(("d".to_owned(), Some(time))))] {
            state.depots[0].reported.cursor.time = time + later;
            let answers = state.read_snapshot(&Selection::default(), time, &[]).unwrap().answers().answers;
            let row = answers[0].rows.iter().find(|row| row.group["kind"] == "old7").unwrap();
            assert_eq!(row.coverage, BTreeMap::from_iter(coverage));
        }
    }
}
