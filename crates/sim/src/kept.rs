//! Failing plans, kept in files.
//!
//! A seed's world changes with whatever draws it, and its failure can pass with any change of timing. A plan that has been shrunk keeps
//! the few faults that matter, and can be played under other timings until it fails again.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::{Deserialize, Deserializer, Serialize};

use super::plan::Plan;
use super::trial::{self, Violation};

/// Seeds that are this far apart give their machines the same features, and differ only in what they draw as they run.
const TIMING_STEP: u64 = 6;
/// A plan passes under about two timings in three though its bug is there, so one that passes shows little.
const TIMINGS_OF_A_PROOF: u64 = 24;

#[derive(Clone, Serialize, Deserialize)]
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

    /// The same under another timing. Its own is 0.
    pub fn retimed(&self, timing: u64) -> Kept {
        Kept {
            kind: self.kind.clone(),
            plan: Plan { seed: self.plan.seed + timing * TIMING_STEP, ..self.plan.clone() },
        }
    }

    pub fn fails_as_it_did(&self) -> bool {
        trial::run(&self.plan, false).is_err_and(|violation| violation.kind == self.kind)
    }
}

/// Plays the plan in a file until it fails as it did, and notes that timing there. Returns whether it passed under all.
pub fn play(path: &Path, timings: u64, trace: bool) -> Result<bool> {
    let (kept, mut others) = (Kept::read(path)?, Vec::new());
    for retimed in (0..timings).map(|timing| kept.retimed(timing)) {
        let Err(violation) = trial::run(&retimed.plan, trace) else { continue };
        if violation.kind == kept.kind {
            println!("{}\n{} fails: {}{}", retimed.plan, path.display(), violation.details, by_kind(&others));
            return retimed.write(path).map(|()| false);
        }
        others.push((retimed.plan.seed, violation));
    }
    println!("{} no longer fails so, in {timings} timings{}", path.display(), by_kind(&others));
    Ok(others.is_empty())
}

/// Plays the plan in a file under many timings. Returns whether it passed under all.
pub fn prove(path: &Path) -> Result<bool> {
    let kept = Kept::read(path)?;
    let plans = Vec::from_iter((0..TIMINGS_OF_A_PROOF).map(|timing| kept.retimed(timing).plan));
    let failures: Vec<_> =
        plans.par_iter().with_max_len(1).filter_map(|it| Some((it.seed, trial::run(it, false).err()?))).collect();
    let passes = plans.len() - failures.len();
    println!("{} passes under {passes} of {} timings{}", path.display(), plans.len(), by_kind(&failures));
    Ok(failures.is_empty())
}

/// For each kind, the seeds of the timings that failed so, and the first of those in full.
fn by_kind(failures: &[(u64, Violation)]) -> String {
    let mut kinds: BTreeMap<&str, (&str, Vec<u64>)> = BTreeMap::new();
    for (seed, Violation { kind, details }) in failures {
        kinds.entry(kind).or_insert((details, Vec::new())).1.push(*seed);
    }
    kinds.values().map(|(details, seeds)| format!("\n  with its seed at {seeds:?}: {details}")).collect()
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
