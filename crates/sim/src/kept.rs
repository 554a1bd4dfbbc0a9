//! Failing plans, kept in files.
//!
//! A seed's world changes with whatever draws it, and its failure can pass with any change of timing. A plan that has been shrunk keeps
//! the few faults that matter, and can be played under other timings until it fails again.

use std::cmp::Ordering;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Deserializer, Serialize};

use super::plan::Plan;
use super::trial::{self, Violation};

/// Seeds that are this far apart give their machines the same features, and differ only in what they draw as they run.
const TIMING_STEP: u64 = 6;

#[derive(Serialize, Deserialize)]
pub struct Kept {
    /// As in [`Violation::kind`].
    pub kind: String,
    pub plan: Plan,
}

impl Kept {
    pub fn read(path: &Path) -> Result<Kept> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        fs::write(path, serde_json::to_string(self)? + "\n").with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn file_name(&self) -> String {
        let words = Vec::from_iter(self.kind.split(' ').map(|word| word.replace(|it: char| !it.is_alphanumeric(), "")));
        format!("{:.60}-{}.json", words.join("-"), self.plan.seed)
    }

    /// Tries so many timings, from its own on, and takes the first under which it fails as it did.
    pub fn fail_again(&mut self, timings: u64, trace: bool) -> Option<Violation> {
        let first = self.plan.seed;
        (0..timings).find_map(|timing| {
            let plan = Plan { seed: first + timing * TIMING_STEP, ..self.plan.clone() };
            let violation = trial::run(&plan, trace).err().filter(|it| it.kind == self.kind)?;
            self.plan = plan;
            Some(violation)
        })
    }
}

/// Plays the plan in a file, and notes there the timing under which it fails. Returns whether it passed under all.
pub fn play(path: &Path, timings: u64, trace: bool) -> Result<bool> {
    let mut kept = Kept::read(path)?;
    let Some(violation) = kept.fail_again(timings, trace) else {
        println!("{} no longer fails so, in {timings} timings", path.display());
        let other = trial::run(&kept.plan, false).err();
        other.iter().for_each(|it| println!("{} fails in another way: {}", path.display(), it.details));
        return Ok(other.is_none());
    };
    println!("{}\n{} fails: {}", kept.plan, path.display(), violation.details);
    kept.write(path).map(|()| false)
}

/// One of the few labels that worlds have. serde would borrow a `&str` that it could see was one.
pub type Word = &'static str;

pub fn word<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Word, D::Error> {
    Ok(String::deserialize(deserializer)?.leak())
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Ordering")]
pub enum Order {
    Less,
    Equal,
    Greater,
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;

    /// The plans of a folder that `is_as_expected` refuses.
    fn unexpected(folder: &str, is_as_expected: impl Fn(Kept) -> bool + Sync) -> Vec<std::path::PathBuf> {
        let files = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("plans").join(folder)).unwrap();
        let paths = Vec::from_iter(files.map(|entry| entry.unwrap().path()));
        paths.into_par_iter().with_min_len(16).filter(|path| !is_as_expected(Kept::read(path).unwrap())).collect()
    }

    #[test]
    fn known_issue_each_open_plan_fails_as_it_did() {
        let passing = unexpected("open", |mut kept| kept.fail_again(1, false).is_some());
        assert!(passing.is_empty(), "see \"Kept plans\" in docs/lab.md for what to do with {passing:#?}");
    }

    #[test]
    fn each_plan_whose_bug_was_fixed_passes() {
        let failing = unexpected("fixed", |kept| trial::run(&kept.plan, false).is_ok());
        assert!(failing.is_empty(), "{failing:#?}");
    }
}
