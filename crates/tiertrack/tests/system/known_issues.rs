//! `docs/known-issues` names every test that is expected to fail.

use std::collections::{BTreeSet, HashSet};
use std::fs;
use std::path::Path;

const PREFIX: &str = "known_issue_";

/// Adds the name of each function that follows a test attribute, in any Rust file under `folder`.
fn collect_tests(folder: &Path, names: &mut HashSet<String>) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            collect_tests(&path, names);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let text = fs::read_to_string(&path).unwrap().replace("#[tokio::test", "#[test");
            let heads = text.split("#[test").skip(1).filter_map(|rest| rest.split_once("fn "));
            let run = heads.filter(|(attributes, _)| !attributes.contains("#[ignore"));
            names.extend(run.filter_map(|(_, rest)| Some(rest.split_once('(')?.0.to_owned())));
        }
    }
}

/// The names of expected failures that a file quotes, or any file under a folder.
fn known_issues_in(path: &Path) -> BTreeSet<String> {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().flat_map(|entry| known_issues_in(&entry.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    text.split('`').filter(|word| word.starts_with(PREFIX) && *word != PREFIX).map(str::to_owned).collect()
}

#[test]
fn the_known_issues_name_every_expected_failure_and_no_other() {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut tests = HashSet::new();
    collect_tests(&repository.join("crates"), &mut tests);
    let tests = BTreeSet::from_iter(tests.into_iter().filter(|name| name.starts_with(PREFIX)));
    let listed = known_issues_in(&repository.join("docs/known-issues"));
    let unmatched = Vec::from_iter(tests.symmetric_difference(&listed));
    assert!(unmatched.is_empty(), "these are not both a test and a known issue: {unmatched:?}");

    let excused = known_issues_in(&repository.join("crates/sim/src/gap.rs"));
    let unlisted = Vec::from_iter(excused.difference(&listed));
    assert!(!excused.is_empty() && unlisted.is_empty(), "the simulation excuses what is no known issue: {unlisted:?}");
}
