//! Seeds that are expected to fail, each for a known issue.
//!
//! An entry covers one seed and one kind of violation, and is itself a violation once that seed no longer fails so. Any change
//! of timing draws a seed anew, so this is the last resort: a cause is better fixed, or shown by a plan in `cases`.

use super::trial::Violation;

pub struct ExpectedFailure {
    pub seed: u64,
    /// As in [`Violation::kind`].
    pub kind: &'static str,
    /// The known issue's file, by which the last line counts it.
    pub issue: &'static str,
}

pub const EXPECTED_FAILURES: &[ExpectedFailure] = &[
    ExpectedFailure {
        seed: 15,
        kind: "a row is not current",
        issue: "some-seeds-are-late-for-causes-that-have-not-been-traced",
    },
    ExpectedFailure {
        seed: 145,
        kind: "copied_to is behind",
        issue: "some-seeds-are-late-for-causes-that-have-not-been-traced",
    },
    ExpectedFailure {
        seed: 805,
        kind: "a depot's note is not at the roots once",
        issue: "some-seeds-misstate-for-causes-that-have-not-been-traced",
    },
    ExpectedFailure {
        seed: 979,
        kind: "a depot with a path is stale",
        issue: "some-seeds-are-late-for-causes-that-have-not-been-traced",
    },
    ExpectedFailure {
        seed: 1297,
        kind: "a depot with a path is stale",
        issue: "some-seeds-are-late-for-causes-that-have-not-been-traced",
    },
    ExpectedFailure {
        seed: 1382,
        kind: "a depot with a path is stale",
        issue: "some-seeds-are-late-for-causes-that-have-not-been-traced",
    },
    ExpectedFailure {
        seed: 1498,
        kind: "a depot with a path is stale",
        issue: "some-seeds-are-late-for-causes-that-have-not-been-traced",
    },
    ExpectedFailure {
        seed: 756,
        kind: "an interval misses the truth",
        issue: "a-row-that-covers-none-of-a-restored-depot-can-include-some-of-it",
    },
    ExpectedFailure {
        seed: 969,
        kind: "a depot with a path is stale",
        issue: "a-failure-just-as-a-copy-is-given-its-turn-leaves-a-depot-stale",
    },
    ExpectedFailure {
        seed: 1022,
        kind: "an interval misses the truth",
        issue: "a-row-that-covers-none-of-a-restored-depot-can-include-some-of-it",
    },
    ExpectedFailure {
        seed: 1706,
        kind: "a row is not current",
        issue: "some-seeds-are-late-for-causes-that-have-not-been-traced",
    },
    ExpectedFailure {
        seed: 1924,
        kind: "a depot with a path is stale",
        issue: "a-depot-is-stale-at-the-end-of-a-backlog-under-a-low-limit",
    },
    ExpectedFailure {
        seed: 425,
        kind: "a depot with a path is stale",
        issue: "after-failures-reports-stop-a-little-below-three-quarters-of-the-limit",
    },
    ExpectedFailure {
        seed: 781,
        kind: "a depot with a path is stale",
        issue: "after-failures-reports-stop-a-little-below-three-quarters-of-the-limit",
    },
    ExpectedFailure {
        seed: 1014,
        kind: "a depot with a path is stale",
        issue: "after-failures-reports-stop-a-little-below-three-quarters-of-the-limit",
    },
    ExpectedFailure {
        seed: 1327,
        kind: "a depot with a path is stale",
        issue: "after-failures-reports-stop-a-little-below-three-quarters-of-the-limit",
    },
    ExpectedFailure {
        seed: 1798,
        kind: "a depot with a path is stale",
        issue: "after-failures-reports-stop-a-little-below-three-quarters-of-the-limit",
    },
    ExpectedFailure {
        seed: 1798,
        kind: "a depot with a path is stale",
        issue: "after-failures-reports-stop-a-little-below-three-quarters-of-the-limit",
    },
    ExpectedFailure {
        seed: 1798,
        kind: "a depot with a path is stale",
        issue: "after-failures-reports-stop-a-little-below-three-quarters-of-the-limit",
    },
    ExpectedFailure {
        seed: 1911,
        kind: "a depot with a path is stale",
        issue: "after-failures-reports-stop-a-little-below-three-quarters-of-the-limit",
    },
    ExpectedFailure {
        seed: 1911,
        kind: "a depot with a path is stale",
        issue: "after-failures-reports-stop-a-little-below-three-quarters-of-the-limit",
    },
];

/// Takes what `table` expects out of a seed's violations, and adds one for each that did not come. Returns the issues met.
pub fn set_aside(table: &[ExpectedFailure], seed: u64, violations: &mut Vec<(u64, Violation)>) -> Vec<&'static str> {
    let mut issues = Vec::new();
    for ExpectedFailure { kind, issue, .. } in table.iter().filter(|entry| entry.seed == seed) {
        if let Some(at) = violations.iter().position(|(_, violation)| violation.kind == *kind) {
            violations.remove(at);
            issues.push(*issue);
        } else {
            let details = format!("an expected failure did not come: take \"{kind}\" out of sim/expected.rs");
            violations.push((seed, Violation { kind: "an expected failure did not come".to_owned(), details }));
        }
    }
    issues
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_covers_one_violation_of_its_own_seed_and_kind_and_fails_without_it() {
        let judge = |seed, kinds: &[&str]| {
            let violation = |kind: &&str| (seed, Violation { kind: kind.to_string(), details: String::new() });
            let mut violations = kinds.iter().map(violation).collect();
            let table = [ExpectedFailure { seed: 7, kind: "stale", issue: "two faults" }];
            let issues = set_aside(&table, seed, &mut violations);
            (issues.join(", "), Vec::from_iter(violations.into_iter().map(|it| it.1.kind)).join(", "))
        };
        assert_eq!(judge(7, &["stale"]), ("two faults".into(), "".into()));
        assert_eq!(judge(7, &["lost", "stale", "stale"]), ("two faults".into(), "lost, stale".into()));
        assert_eq!(judge(8, &["stale"]), ("".into(), "stale".into()));
        assert_eq!(judge(7, &[]), ("".into(), "an expected failure did not come".into()));
    }
}
