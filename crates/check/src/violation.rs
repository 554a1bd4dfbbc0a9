//! Broken promises: all are counted, and the first few of each kind are kept as evidence.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::Ms;

/// One broken row can repeat in every answer of a run, so only this many of a kind are spelled out.
const EXAMPLES: usize = 40;
/// One cause can break a thousand rows at once. So that it cannot hide the next, examples are this far apart.
const EXAMPLE_GAP: Ms = 1000;
const EXAMPLE_LENGTH: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Promise 1: a source's `readings` is not what its depot acknowledged up to `covered_to`.
    Count,
    /// Promises 2 and 5: a row's `value`, `low`, `high` or `settled` is not true to the covered data.
    Bound,
    /// Promise 2: a row or source is missing, or a row misstates its coverage.
    Coverage,
    /// Promise 3: a version or a coverage moved backward, or `since` moved.
    Backward,
    /// Promise 4: a depot or sensor that is stale is not shown so.
    HiddenStale,
    /// A depot or sensor is shown as stale sooner than the contract allows.
    WronglyStale,
    /// Promise 6: the system had all it needed, and did not catch up or did not answer.
    Progress,
    /// `reset_at` does not match the disks that were lost.
    Reset,
    /// A depot's reply to a batch breaks the rules for duplicates and rejections.
    Receipt,
    /// A `logged_at`, or an answer's `time`, lies outside its request.
    Clock,
    /// A reply is not the contract's JSON.
    Malformed,
    /// A node died that nobody killed.
    Crash,
    /// `lost` names readings that nothing destroyed, or fails to name some that are left out.
    Lost,
    /// Something happened that must raise an alarm, and none was raised.
    Alarm,
    /// A fault was injected and did not take effect, so the run shows less than it claims.
    Ineffective,
    /// Promise 7: an excursion is missing, listed twice or misdescribed, or has lost its id or its acknowledgement.
    Excursion,
    /// Promise 8: the archive lacks a reading that `archived_to` claims, or has one that it should not.
    Archive,
    /// `copied_to` is ahead, or hubs' disks lack readings that they should have.
    Copy,
    /// At the close, some of a depot's readings were pending or past its `covered_to`.
    CountLate,
    /// `archived_to` trails, or had not reached a depot's last reading by the close.
    ArchiveLate,
    /// `copied_to` trails.
    CopyLate,
    /// `logged_at` was still behind 30 s after its depot's clock was put right, and the roots had yet to hear from it.
    ClockLate,
}

/// What a kind of violation says of a run. Any of them fails it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    /// Something was lost or misstated, or the checker cannot rule that out.
    Wrong,
    /// All that was said was true, but something took too long or never came.
    Late,
    /// A node died, or a fault had no effect.
    Other,
}

impl Kind {
    pub fn harm(self) -> Harm {
        use Kind::*;
        match self {
            Count | Bound | Coverage | Backward | HiddenStale | WronglyStale | Reset | Receipt | Clock | Malformed
            | Lost | Alarm | Excursion | Archive | Copy => Harm::Wrong,
            Progress | CountLate | ArchiveLate | CopyLate | ClockLate => Harm::Late,
            Crash | Ineffective => Harm::Other,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations(BTreeMap<Kind, Tally>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Tally {
    count: u64,
    examples: Vec<(Ms, String)>,
}

impl Violations {
    pub fn add(&mut self, kind: Kind, time: Ms, evidence: impl FnOnce() -> String) {
        let tally = self.0.entry(kind).or_default();
        tally.count += 1;
        if tally.examples.len() < EXAMPLES
            && tally.examples.iter().all(|(other, _)| (time - other).abs() >= EXAMPLE_GAP)
        {
            tally.examples.push((time, evidence().chars().take(EXAMPLE_LENGTH).collect()));
        }
    }

    /// Adds `other`, keeping the earliest examples: the first wrong answer is the nearest to its cause.
    pub fn merge(&mut self, other: Violations) {
        for (kind, theirs) in other.0 {
            let tally = self.0.entry(kind).or_default();
            tally.count += theirs.count;
            tally.examples.extend(theirs.examples);
            tally.examples.sort();
            tally.examples.dedup_by(|later, earlier| later.0 - earlier.0 < EXAMPLE_GAP);
            tally.examples.truncate(EXAMPLES);
        }
    }

    pub fn total(&self) -> u64 {
        self.0.values().map(|tally| tally.count).sum()
    }

    /// Each harm is there, if only as a zero.
    pub fn by_harm(&self) -> BTreeMap<Harm, u64> {
        let count = |harm| self.0.iter().filter(|it| it.0.harm() == harm).map(|it| it.1.count).sum();
        [Harm::Wrong, Harm::Late, Harm::Other].map(|harm| (harm, count(harm))).into()
    }

    pub fn counts(&self) -> BTreeMap<Kind, u64> {
        self.0.iter().map(|(kind, tally)| (*kind, tally.count)).collect()
    }
}

impl fmt::Display for Violations {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, tally) in &self.0 {
            writeln!(f, "VIOLATION {kind:?}, {} times:", tally.count)?;
            for (time, evidence) in &tally.examples {
                writeln!(f, "  at {time}: {evidence}")?;
            }
        }
        if !self.0.is_empty() {
            let [wrong, late, other] = [Harm::Wrong, Harm::Late, Harm::Other].map(|harm| self.by_harm()[&harm]);
            writeln!(f, "IN ALL {wrong} lost or misstated, {late} only late, and {other} crashes or idle faults")?;
        }
        Ok(())
    }
}
