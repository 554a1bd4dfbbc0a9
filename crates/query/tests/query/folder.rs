//! Fleet folders, and the places that their problems name.

use std::fs;

use tiertrack_query::{Fleet, Queries, Within, load};

const SOUND: [(&str, &str); 3] = [
    ("depots.csv", "\u{feff}depot,hub,region\r\nd1,h1,\"north, far\"\r\n"),
    ("sensors.csv", "sensor,depot,kind\nfridge 1,d1,\n"),
    ("queries.toml", "[q]\nsql = 'SELECT count(*) FROM latest'\nwithin = 2\n"),
];

/// Loads the sound folder with one file replaced.
fn load_with(file: &str, text: &str) -> Result<(Fleet, Queries), Vec<String>> {
    let dir = tempfile::tempdir().unwrap();
    for (file, text) in SOUND.into_iter().chain([(file, text)]) {
        fs::write(dir.path().join(file), text).unwrap();
    }
    let prefix = format!("{}/", dir.path().display());
    load(dir.path()).map_err(|problems| problems.0.iter().map(|problem| problem.replace(&prefix, "")).collect())
}

#[track_caller]
fn assert_problems(file: &str, text: &str, expected: &[(usize, &str)]) {
    let problems = load_with(file, text).unwrap_err();
    assert_eq!(problems.len(), expected.len(), "{problems:#?}");
    for (problem, (line, words)) in problems.iter().zip(expected) {
        assert!(problem.starts_with(&format!("{file}:{line}: ")) && problem.contains(words), "{problems:#?}");
    }
}

#[test]
fn a_spreadsheets_csv_loads() {
    let (fleet, queries) = load_with("hubs.csv", "hub,address\nspare,spare.example:1\n").unwrap();
    let hubs: Vec<_> = fleet.hubs.iter().map(|hub| (&*hub.name, hub.address.as_deref())).collect();
    assert_eq!(hubs, [("spare", Some("spare.example:1")), ("h1", None)]);
    assert_eq!((&*fleet.depots[0].labels[0], &*fleet.sensors[0].labels[0]), ("north, far", ""));
    assert_eq!(queries["q"].within, Within::Absolute(2.0));
}

#[test]
fn csv_problems_name_their_lines() {
    assert_problems("depots.csv", "hub,site\n", &[(1, "names the columns `depot` and `hub`")]);
    assert_problems("sensors.csv", "sensor,depot,Region,value\n", &[(1, "`Region` clashes"), (1, "`value` clashes")]);
    assert_problems(
        "depots.csv",
        "depot,hub\r\nd1,h1\r\n\r\nd2\r\nd1,h1\r\n../d3,h1\r\nh1,h1\r\n",
        &[(4, "give it 2"), (5, "listed twice"), (6, "cannot name a depot"), (7, "both a depot and a hub")],
    );
    assert_problems("sensors.csv", "sensor,depot\n\ns1,d9\n,d1", &[(3, "no such depot as `d9`"), (4, "cannot name")]);
    assert_problems("hubs.csv", "hub,address\nh1,\nh1,\n", &[(3, "listed twice")]);
}

#[test]
fn query_problems_name_their_lines() {
    assert_problems("queries.toml", "[q]\nsql = \n", &[(2, "TOML")]);
    let text = "\
        [z]\nsql = 'SELECT count(*) FROM latest'\nwithn = 2\n\
        [y]\nwithin = 2\nsql = 'SELECT count(*) FROM latest LIMIT 1'\n\
        [x]\nsql = 'SELECT count(*) FROM readings'\nwithin = 2\n\
        [w]\nsql = 'SELECT count(*) FROM latest'\nwithin = true\n";
    assert_problems("queries.toml", text, &[(3, "`withn`"), (6, "LIMIT"), (7, "needs `every`"), (12, "percentage")]);
}

#[test]
fn a_missing_folder_names_each_file() {
    let problems = load(&tempfile::tempdir().unwrap().path().join("none")).unwrap_err().0;
    assert!(problems.len() == 3 && problems[1].contains("none/sensors.csv"), "{problems:#?}");
}

#[test]
fn the_examples_in_the_reference_are_a_fleet() {
    let blocks = include_str!("../../../../docs/queries.md").split("```").skip(1).step_by(2);
    let dir = tempfile::tempdir().unwrap();
    for (file, block) in ["depots.csv", "sensors.csv", "hubs.csv", "queries.toml"].into_iter().zip(blocks) {
        fs::write(dir.path().join(file), block.split_once('\n').unwrap().1).unwrap();
    }
    let (fleet, queries) = load(dir.path()).unwrap();
    assert_eq!((fleet.hubs.len(), fleet.sensors.len(), queries.len()), (3, 4, 4));
}

#[test]
fn problems_in_rules_name_their_lines() {
    let rules = "[a]\nwhen = 'value > 8'\nfor = '4s'\n[b]\nwhen = 'value > 8 GROUP BY kind'\nfor = '5s'\n\
                 [c]\nwhen = 'knd = 1'\nfor = '1d'\n[d]\nwhen = 'value > 8'\n";
    let expected = [(3, "from \"5s\" to"), (5, "does not parse"), (8, "no column `knd`"), (10, "missing field `for`")];
    assert_problems("rules.toml", rules, &expected);
}

#[test]
fn an_optional_file_that_cannot_be_reached_is_not_taken_for_absent() {
    for name in ["hubs.csv", "mappings.toml", "rules.toml"] {
        let dir = tempfile::tempdir().unwrap();
        SOUND.iter().for_each(|(file, text)| fs::write(dir.path().join(file), text).unwrap());
        std::os::unix::fs::symlink(dir.path().join("unmounted").join(name), dir.path().join(name)).unwrap();
        let problems = load(dir.path()).expect_err(name).0;
        assert!(problems.iter().any(|problem| problem.contains(&format!("{name}: No such file"))), "{problems:?}");
    }
}
