//! The worlds that the tests play besides the first seeds: kept plans, and the seeds that first showed some bugs.
//!
//! A change of timing draws these anew too, so `crates/sim/redraw` covers them. Pin no more seeds: keep a plan, or write a case.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use tiertrack_protocol::Tuning;

use super::kept::Kept;
use super::plan::Plan;
use super::trial::Failure;
use super::{failures_of, redraw};

/// What is drawn from a pinned seed.
#[derive(Clone, Copy)]
enum Drawn {
    EveryWorld,
    One(fn(u64) -> Plan),
}

const PLAIN: Drawn = Drawn::One(Plan::random);

/// Each with the bug that it showed.
const SEEDS: &[(&str, Drawn, &[u64])] = &[
    (
        "a reading was left out, an excursion cut, a copy welcomed or a wrong fleet shown",
        Drawn::EveryWorld,
        &[99_310_264, 99_317_500, 99_304_567, 99_306_768],
    ),
    (
        "a depot gave a run another id than the roots",
        Drawn::EveryWorld,
        &[472, 703, 1333, 1573, 320_224, 320_230, 331_117],
    ),
    ("a fast boot moved a rule", Drawn::EveryWorld, &[77_100_068]),
    ("a reading was left out of the archive", Drawn::EveryWorld, &[102_007_809]),
    ("an image archived its later readings with the log that it shares", Drawn::EveryWorld, &[7_001_510]),
    ("restored roots took no changes", Drawn::EveryWorld, &[825_956, 831_105]),
    ("a copy was welcomed", Drawn::EveryWorld, &[101_006_714]),
    ("a depot was reset with no lost disk", Drawn::EveryWorld, &[101_023_134]),
    ("a depot was stale for a cause that was never traced", Drawn::EveryWorld, &[101_005_422]),
    (
        "a depot was stale in a long run of seeds",
        PLAIN,
        &[
            6915, 8169, 12961, 22053, 29383, 40516, 43168, 51954, 66789, 78723, 83858, 93970, 99395, 102_956, 120_954,
            303_185, 408_209, 597_395,
        ],
    ),
    ("a dead or slow home was given 3 s to answer", Drawn::One(with_default_tuning), &[1_043_761, 1_055_935]),
    ("a guest went home to a hub that heard the root late", Drawn::One(with_default_tuning), &[1_016_283]),
    ("a move just after a change of leader made a depot stale early", PLAIN, &[12_038_949]),
    (
        "depots that were called home in turn kept the first from being adopted",
        Drawn::One(|seed| Plan::random(seed).with_copy().with_rules().with_archive()),
        &[755],
    ),
    ("a heartbeat that acknowledged only an older report passed for an answer", PLAIN, &[13_028_804]),
    ("a late report cleared the hub that held a depot up", PLAIN, &[63307, 89544]),
    ("a hub that held a depot up was not named", Drawn::One(with_tight_limit), &[20211, 21461, 21977, 23039, 24467]),
    ("a depot did not correct its clock while it waited for a welcome", PLAIN, &[1_024_343]),
    ("a restart with a clock that was set back hid a quiet sensor", PLAIN, &[6416, 17750, 29122, 40715, 59319, 61652]),
    ("a disk that was lost before its depot heard of a query left a window held", PLAIN, &[42027]),
    ("a relative sum whose parts nearly cancel was narrowed only once", PLAIN, &[71369]),
    ("a depot reported under a layout that lacked a sensor it knew", Drawn::One(with_default_tuning), &[1_405_924]),
    ("a move held a minimum that was merged at the hub", PLAIN, &[59164]),
    ("a wide maximum never fell after a change of queries", PLAIN, &[36, 57, 60, 78]),
];

fn with_default_tuning(seed: u64) -> Plan {
    let (plan, Tuning { beat, beats_per_heartbeat, limit_ppm, .. }) = (Plan::random(seed), Tuning::default());
    Plan { tuning: Tuning { beat, beats_per_heartbeat, limit_ppm, ..plan.tuning }, ..plan }
}

fn with_tight_limit(seed: u64) -> Plan {
    let plan = Plan::random(seed);
    Plan { tuning: Tuning { limit_ppm: 6000, ..plan.tuning }, ..plan }
}

pub struct Subject {
    pub name: String,
    pub world: World,
}

pub enum World {
    Seed(u64),
    Drawn(Plan),
    Open(Kept),
    Fixed(Kept),
}

impl Subject {
    /// An open plan's own kind of violation is none, and any other is.
    pub fn failures(&self) -> Vec<Failure> {
        match &self.world {
            World::Seed(seed) => failures_of(*seed),
            World::Drawn(plan) | World::Fixed(Kept { plan, .. }) => Vec::from_iter(Failure::of(plan.clone())),
            World::Open(Kept { plan, kind }) => {
                let failure = Failure::of(plan.clone());
                if failure.is_none() {
                    eprintln!("{} passes under its timing, and stays open", self.name);
                }
                Vec::from_iter(failure.filter(|it| it.violation.kind != *kind))
            }
        }
    }
}

/// One of those in `crates/sim/plans`.
pub fn folder(name: &str) -> PathBuf {
    redraw::in_repository("crates/sim/plans").join(name)
}

pub fn seeds() -> Vec<Subject> {
    let subject = |bug, drawn, seed| Subject {
        name: format!("pinned seed {seed}: {bug}"),
        world: match drawn {
            Drawn::EveryWorld => World::Seed(seed),
            Drawn::One(draw) => World::Drawn(draw(seed)),
        },
    };
    SEEDS.iter().flat_map(|&(bug, drawn, seeds)| seeds.iter().map(move |&seed| subject(bug, drawn, seed))).collect()
}

pub fn open_plans() -> Result<Vec<Subject>> {
    plans("open", World::Open)
}

pub fn fixed_plans() -> Result<Vec<Subject>> {
    plans("fixed", World::Fixed)
}

fn plans(name: &str, world: fn(Kept) -> World) -> Result<Vec<Subject>> {
    let mut subjects = Vec::new();
    for file in fs::read_dir(folder(name))? {
        let file = file?;
        let name = format!("{name}/{}", file.file_name().display());
        subjects.push(Subject { name, world: world(Kept::read(&file.path())?) });
    }
    subjects.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(subjects)
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;
    use crate::expected::Expected;

    fn assert_all_go_as_expected(subjects: &[Subject]) {
        let expected = Expected::built_in();
        let unexpected = |subject: &Subject| {
            let mut failures = subject.failures();
            expected.set_aside(&subject.name, &mut failures);
            Vec::from_iter(failures.iter().map(|it| format!("{}: {}\n", subject.name, it.violation.details)))
        };
        let unexpected: String = subjects.par_iter().with_max_len(1).flat_map_iter(unexpected).collect();
        assert!(unexpected.is_empty(), "see \"After a change of timing\" in docs/lab.md\n{unexpected}");
    }

    /// Or not at all.
    #[test]
    fn known_issue_each_open_plan_fails_as_it_did() {
        assert_all_go_as_expected(&open_plans().unwrap());
    }

    #[test]
    fn each_plan_whose_bug_was_fixed_passes() {
        assert_all_go_as_expected(&fixed_plans().unwrap());
    }

    #[test]
    fn each_seed_that_once_showed_a_bug_passes() {
        assert_all_go_as_expected(&seeds());
    }

    #[test]
    fn an_open_plan_hides_no_other_kind_of_violation() {
        let mut plans = open_plans().unwrap().into_iter().filter_map(|subject| match subject.world {
            World::Open(kept) => Some(kept),
            _ => None,
        });
        let Some(kept) = plans.find(Kept::fails_as_it_did) else { return };
        let failures = |kept| Subject { name: String::new(), world: World::Open(kept) }.failures().len();
        assert_eq!(failures(Kept { kind: "another kind".into(), ..kept.clone() }), 1);
        assert_eq!(failures(kept), 0);
    }
}
