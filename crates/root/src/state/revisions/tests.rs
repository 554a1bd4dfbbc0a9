use std::sync::atomic::{AtomicUsize, Ordering};

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use serde_json::json;
use tiertrack_protocol::wire::{Decoder, Encoder};
use tiertrack_protocol::{DepotConfig, Tuning};
use tiertrack_query::{Fleet, FleetDepot, FleetHub, FleetPatch, FleetSensor, QueryText};

use super::*;
use crate::state::derived::index::Group;
use crate::{Change, Command, Outcome};

const QUERIES: [&str; 5] = [
    "SELECT max(value) FROM latest GROUP BY kind",
    "SELECT max(value) FROM latest WHERE kind = '0'",
    "SELECT count(*) FROM latest WHERE kind <> '1' GROUP BY depot",
    "SELECT min(value) FROM latest WHERE value > kind GROUP BY sensor ORDER BY 1 LIMIT 2",
    "SELECT max(value) FROM latest WHERE sensor <> 's3'",
];

fn text(query: usize) -> QueryText {
    serde_json::from_value(json!({"sql": QUERIES[query], "within": 1})).unwrap()
}

/// From each sensor's number, depot and kind.
fn fleet(sensors: impl IntoIterator<Item = (usize, (usize, usize))>) -> Fleet {
    let row = |(no, (depot, kind))| FleetSensor {
        name: format!("s{no}"),
        depot: format!("d{depot}"),
        labels: vec![format!("{kind}")],
    };
    let sensors = Vec::from_iter(sensors.into_iter().map(row));
    let depots = std::collections::BTreeSet::from_iter(sensors.iter().map(|sensor| sensor.depot.clone()));
    Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: depots.into_iter().map(|name| FleetDepot { name, hub: "h".into(), labels: Vec::new() }).collect(),
        sensor_labels: vec!["kind".into()],
        sensors,
        ..Fleet::default()
    }
}

fn founded(fleet: &Fleet, queries: usize) -> State {
    let catalog = Catalog::found(fleet, &(0..queries).map(|no| (format!("q{no}"), text(no))).collect()).unwrap().into();
    let mut state = State::default();
    state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: 1 });
    state
}

fn change(state: &mut State, change: Change) {
    let outcome = state.apply(Command::Admin { who: "admin".into(), time: 1, change }).outcome;
    assert!(!matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
}

/// All that the index says, but for how it numbers its sets.
fn described(State { index, .. }: &State) -> Vec<String> {
    let group = |it: &Group| format!("{:?} {:?}", Group { set: 0, ..it.clone() }, index.sets[it.set]);
    let outlines = index.outlines.iter().map(|it| format!("{} {:?}", it.digest(), Vec::from_iter(it.cells())));
    index.groups.values().flatten().chain(index.rankings.values()).map(group).chain(outlines).collect()
}

proptest! {
    #[test]
    fn an_index_that_has_followed_changes_is_the_one_that_a_restart_makes(
        steps in vec((btree_map(0..12_usize, (0..6_usize, 0..3_usize), 0..3), 0..16_usize, 0..5_usize, 0..10_usize), 1..10),
    ) {
        let mut sensors = BTreeMap::from_iter((0..8).chain([99]).map(|no| (no, (no % 5, no % 3))));
        let mut state = founded(&fleet(sensors.clone()), QUERIES.len());
        for (rows, retired, name, query) in steps {
            sensors.extend(rows);
            sensors.remove(&retired);
            change(&mut state, Change::ApplyFleet(fleet(sensors.clone()).into()));
            prop_assert_eq!(described(&state), described(&state.duplicate().rederived()));
            if query < QUERIES.len() {
                change(&mut state, Change::PutQuery { name: format!("q{name}"), text: text(query) });
            }
        }
    }
}

fn at(time: i64, change: &Change) -> Command {
    Command::Admin { who: "admin".into(), time, change: change.clone() }
}

proptest! {
    #[test]
    fn a_root_that_has_tried_a_change_of_fleet_at_another_time_ends_as_one_that_has_not(
        steps in vec((btree_map(0..12_usize, (0..6_usize, 0..3_usize), 0..3), 0..16_usize, any::<bool>()), 1..8),
    ) {
        let mut sensors = BTreeMap::from_iter((0..8).chain([99]).map(|no| (no, (no % 5, no % 3))));
        let [mut tried, mut untried] = [(); 2].map(|()| founded(&fleet(sensors.clone()), QUERIES.len()));
        for ((rows, retired, tries_another), time) in steps.into_iter().zip((100_000..).step_by(100_000)) {
            sensors.extend(rows);
            let other = Change::ApplyFleet(fleet(sensors.clone()).into());
            sensors.remove(&retired);
            let change = Change::ApplyFleet(fleet(sensors.clone()).into());
            tried.duplicate().rehearse(at(time - 5000, if tries_another { &other } else { &change })).unwrap();
            prop_assert_eq!(tried.apply(at(time, &change)).outcome, untried.apply(at(time, &change)).outcome);
            prop_assert!(tried.snapshot() == untried.snapshot());
            prop_assert_eq!(described(&tried), described(&tried.duplicate().rederived()));
            for (id, layout) in (0..).zip(tried.catalog.layouts()) {
                prop_assert_eq!(tried.index.outline(id).content_hash(&tried.catalog), layout.content_hash());
            }
        }
    }
}

#[test]
fn a_change_of_fleet_that_has_been_tried_reads_no_row_and_compiles_nothing() {
    let mut state = founded(&fleet((0..400).map(|no| (no, (no % 20, no / 20 % 2)))), 3);
    let Fleet { sensor_labels, sensors, .. } = fleet((0..5).map(|no| (no, (no, 2))));
    let patch = FleetPatch { sensor_labels: Some(sensor_labels), sensors, ..FleetPatch::default() };
    let (change, copy) = (Change::PatchFleet(patch.into()), state.duplicate());
    assert!(effort_of(|| copy.rehearse(at(1, &change)).unwrap()) > 20);
    assert_eq!(effort_of(|| drop(state.apply(at(2, &change)))), 0);
    assert_eq!(state.catalog.fleet_version, 1);
}

#[test]
fn a_view_of_one_depot_keeps_as_little_in_a_fleet_that_is_a_hundred_times_larger() {
    let [small, large] = [2, 200].map(|depots| {
        let state = founded(&fleet((0..depots).map(|no| (no, (no, 0)))), 3);
        let selection = crate::Selection { depots: Some(vec!["d1".into()]), ..Default::default() };
        let snapshot = state.read_snapshot(&selection, 1, &[]).unwrap();
        assert_eq!(snapshot.sources().kept().all(), snapshot.sources().all());
        snapshot.sources().kept().size()
    });
    assert_eq!(small, large);
}

/// How many rows, queries at a depot, and different projections the work looks at.
fn effort_of(work: impl FnOnce() + Send) -> usize {
    let (count, pool) =
        (Arc::new(AtomicUsize::new(0)), rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap());
    let counter = count.clone();
    pool.install(|| {
        tiertrack_query::effort::watch_this_thread(move || _ = counter.fetch_add(1, Ordering::Relaxed));
        work();
    });
    count.load(Ordering::Relaxed)
}

#[test]
fn an_edit_takes_the_same_work_in_a_fleet_that_is_a_hundred_times_larger() {
    let [small, large] = [(20, 20), (200, 200)].map(|(depots, each)| {
        let mut state = founded(&fleet((0..depots * each).map(|no| (no, (no % depots, no / depots % 2)))), 3);
        let Fleet { sensor_labels, sensors, .. } = fleet((0..5).map(|no| (no, (no + no % 2, 2))));
        let patch = FleetPatch { sensor_labels: Some(sensor_labels), sensors, ..FleetPatch::default() };
        effort_of(|| change(&mut state, Change::PatchFleet(patch.into())))
    });
    assert!(small > 20 && large <= small + 5, "{small} and {large}");
}

#[test]
fn a_new_query_takes_no_work_for_each_sensor() {
    let [small, large] = [20, 2000].map(|each| {
        let mut state = founded(&fleet((0..20 * each).map(|no| (no, (no % 20, no / 20 % 2)))), 2);
        let rule = serde_json::from_value(json!({"when": "kind = '0' AND value > 8", "for": "5s"})).unwrap();
        change(&mut state, Change::PutRule { name: "r".into(), text: rule });
        effort_of(|| change(&mut state, Change::PutQuery { name: "new".into(), text: text(2) }))
    });
    assert!(small >= 20 && large == small, "{small} and {large}");
}

proptest! {
    #[test]
    fn compiled_configs_cross_a_link_whole_whichever_came_before(
        fleets in vec(btree_map(0..60_usize, (0..2_usize, 0..4_usize), 1..60), 1..4),
    ) {
        send_configs(fleets);
    }
}

/// Such a frame is nearly all padding, so it is refused if the reader counts any more work than the writer did.
#[test]
fn so_do_those_of_large_depots_whose_sensors_are_all_alike() {
    for size in [2500, 20_000, 65_000] {
        let with_last_of =
            |kind| (0..2 * size).map(|no| (no, (no / size, if no == size - 1 { kind } else { 3 }))).collect();
        send_configs(vec![with_last_of(3), with_last_of(2)]);
    }
}

fn send_configs(fleets: Vec<std::collections::BTreeMap<usize, (usize, usize)>>) {
    let mut state = founded(&fleet(fleets[0].clone()), QUERIES.len());
    let (mut encoder, mut decoder) = (Encoder::<RootToHub>::default(), Decoder::<RootToHub>::default());
    for (no, sensors) in fleets.into_iter().enumerate() {
        let rule = serde_json::from_value(json!({"when": format!("kind <> '{no}' AND value > kind"), "for": "5s"}));
        let rule = Change::PutRule { name: "r".into(), text: rule.unwrap() };
        let query = Change::PutQuery { name: "q4".into(), text: text(no) };
        for (depots, next) in [(&[0, 1, 0][..], Change::ApplyFleet(fleet(sensors).into())), (&[0], rule), (&[0], query)]
        {
            change(&mut state, next);
            let layouts = state.catalog.layouts();
            for layout in depots.iter().filter_map(|&depot: &usize| layouts.get(depot)) {
                let config = DepotConfig::new(layout.clone(), Vec::new(), Arc::default());
                let member =
                    MemberRevision { layout: LayoutChange::Replaced(Some(config.into())), ..Default::default() };
                let sent = RootToHub::Revise(Revision { members: vec![member], ..Revision::default() });
                assert!(decoder.decode(&encoder.encode(&sent)).unwrap()[0].0 == sent);
            }
        }
    }
}
