//! Under 0.3.0 a new sliding query began with the next window. Now it begins its `over` earlier.

use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub};
use tiertrack_root::{Command, State};

const ADDED_AT: i64 = 1_800_000_000_000;

#[test]
fn an_upgrade_from_0_3_keeps_a_sliding_querys_since() {
    let hubs = vec![FleetHub { name: "h".into(), address: None }];
    let depots = vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }];
    let catalog = Catalog::found(&Fleet { hubs, depots, ..Fleet::default() }, &[].into()).unwrap().into();
    let mut founded = State::default();
    founded.apply(Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time: ADDED_AT - 86_400_000 });

    let text = r#"{"sql": "SELECT max(value) FROM readings", "within": 0, "every": "10s", "over": "1h"}"#;
    let (commands, admin, put_query) = (0_u8, 1_u8, 0_u8);
    let entry = postcard::to_stdvec(&(commands, vec![(admin, "operator", ADDED_AT, put_query, "peak", text)])).unwrap();
    let state = super::state_of_folder(12, Some(&founded.snapshot()), &[entry], None).unwrap();
    let since = state.catalog().queries.values().next().unwrap().since.unwrap();
    assert_eq!(since, ADDED_AT + 10_000);
}
