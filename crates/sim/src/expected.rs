//! The failures that the tests expect. `crates/sim/redraw` writes them into `crates/sim/expected.csv`.
//!
//! Any change of timing draws every seed anew, and about one in a hundred fails for a known issue. An entry covers one violation, of one
//! kind, in one seed or plan. One that does not come is only reported, since its bug has hidden and is no less open.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::trial::Failure;

/// The kinds of violation in which every answer was true, and said how far it reached. Any other may be a loss or a wrong answer.
const LATE: [&str; 6] = [
    "a depot with a path is stale",
    "a depot with a path is starved",
    "a row is held with no fault",
    "a row is not current",
    "copied_to is behind",
    "the archive is behind",
];

pub fn is_late(kind: &str) -> bool {
    LATE.contains(&kind)
}

/// A seed's name as a subject.
pub fn seed_name(seed: u64) -> String {
    format!("seed {seed}")
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    /// A [seed](seed_name), or a [pinned world](super::pinned::Subject).
    pub subject: String,
    /// As in [`super::trial::Violation::kind`].
    pub kind: String,
    /// Unless it is late: its file in `plans/open`, or its seed's name if its world has no plan.
    pub kept_as: Option<String>,
}

pub struct Expected(pub Vec<Entry>);

impl Expected {
    pub fn built_in() -> Expected {
        let mut reader = csv::Reader::from_reader(include_str!("../expected.csv").as_bytes());
        Expected(reader.deserialize().collect::<Result<_, _>>().expect("crates/sim/redraw wrote it"))
    }

    pub fn to_csv(&self) -> Result<Vec<u8>> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        self.0.iter().try_for_each(|entry| writer.serialize(entry))?;
        Ok(writer.into_inner()?)
    }

    /// Takes what is expected out of a subject's failures, and returns the kinds of those.
    pub fn set_aside(&self, subject: &str, failures: &mut Vec<Failure>) -> Vec<String> {
        let mut kinds = Vec::new();
        for Entry { kind, .. } in self.0.iter().filter(|entry| entry.subject == subject) {
            match failures.iter().position(|it| it.violation.kind == *kind) {
                Some(at) => kinds.push(failures.remove(at).violation.kind),
                None => eprintln!("{subject} was expected to fail, and did not: {kind}"),
            }
        }
        kinds
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trial::Violation;
    use crate::{pinned, redraw};

    #[test]
    fn an_entry_covers_one_violation_of_its_own_subject_and_kind() {
        let left = |seed, kinds: &[&str]| {
            let violation = |kind: &&str| Violation { kind: kind.to_string(), details: String::new() };
            let mut failures =
                kinds.iter().map(|kind| Failure { seed, violation: violation(kind), plan: None }).collect();
            let table = Expected(vec![Entry { subject: seed_name(7), kind: "stale".into(), kept_as: None }]);
            table.set_aside(&seed_name(seed), &mut failures);
            Vec::from_iter(failures.into_iter().map(|it| it.violation.kind))
        };
        assert_eq!(left(7, &["stale"]), [""; 0]);
        assert_eq!(left(7, &["lost", "stale", "stale"]), ["lost", "stale"]);
        assert_eq!(left(8, &["stale"]), ["stale"]);
        assert_eq!(left(7, &[]), [""; 0]);
    }

    #[test]
    fn each_expected_failure_is_late_or_is_kept_as_an_open_bug() {
        let page = std::fs::read_to_string(redraw::in_repository(redraw::PAGE)).unwrap();
        for Entry { subject, kind, kept_as } in Expected::built_in().0.iter().filter(|it| !is_late(&it.kind)) {
            let is_open =
                |name: &String| pinned::folder("open").join(name).exists() || (name == subject && page.contains(name));
            assert!(
                kept_as.as_ref().is_some_and(is_open),
                "{subject}, \"{kind}\": delete its line, or run crates/sim/redraw"
            );
        }
    }
}
