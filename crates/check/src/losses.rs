//! Readings that damage or trimming destroyed before they were covered, and a source's `lost`, which must name them.
//!
//! "Damage to covered readings changes no existing answer. Otherwise the source lists `lost` in log time, no wider than
//! the damaged file, and truth leaves those readings out." So whatever a source lists is left out of the truth, for every
//! answer. If it lists readings that were covered, the earlier answers that counted them then fail. If it loses readings
//! without listing them, its later counts do.

use serde::{Deserialize, Serialize};

use super::Ms;
use super::record::Sighting;
use super::violation::{Kind, Violations};

/// The first and last log time of an entry in `lost`.
pub type LostRange = (Ms, Ms);

/// A stretch of a depot's log that it can no longer be expected to read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Destroyed {
    pub cause: Cause,
    /// It holds what was logged after this time.
    pub after: Option<Ms>,
    /// Its last log time. None for the file that was being appended to, which ends before the next batch.
    pub until: Option<Ms>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Cause {
    /// A bit of its file was flipped, when this many batches had been sent.
    Damage { at: Ms, batches: usize },
    /// The depot dropped it. It may do that only with covered readings, so only roots that were restored can miss them.
    Trimming,
}

pub fn lists(ranges: &[LostRange], logged_at: Ms) -> bool {
    ranges.iter().any(|&(from, to)| (from..=to).contains(&logged_at))
}

/// Checks the `lost` of one state of a source. `log_times` has the `logged_at` of each batch that was sent, and
/// `left_out` those that the truth leaves out. `doubt` is the range that an old copy must list.
pub fn check(
    name: &str,
    seen: &Sighting,
    (destroyed, doubt): (Option<Destroyed>, Option<LostRange>),
    log_times: &[Option<Ms>],
    left_out: &[Ms],
    found: &mut Violations,
) {
    let Sighting { source, from: shown, .. } = seen;
    let explains = |it: Destroyed, (from, to): LostRange| {
        let (is_possible, next_batch) = match it.cause {
            Cause::Damage { at, batches } => (*shown >= at, log_times[batches..].iter().flatten().next()),
            Cause::Trimming => (seen.restores > 0, None),
        };
        let until = it.until.or(next_batch.map(|next| next - 1)).unwrap_or(Ms::MAX);
        // The range may begin at the earlier file's last log time, if no batch of that file goes with it.
        let begins_in_it = Some(from) > it.after || Some(from) == it.after && !left_out.contains(&from);
        is_possible && begins_in_it && from <= to && to <= until
    };
    if let Some(doubt) = doubt.filter(|it| Some(it.1) <= source.covered_to && !source.lost.contains(it)) {
        found.add(Kind::Lost, *shown, || format!("{name} has readings in doubt at {doubt:?}, but {source:?}"));
    }
    if let Some(range) =
        source.lost.iter().find(|&&range| Some(range) != doubt && !destroyed.is_some_and(|it| explains(it, range)))
    {
        found.add(Kind::Lost, *shown, || format!("{name} lists {range:?} as lost, but what it lost is {destroyed:?}"));
    }
    if let Some(hidden) = left_out.iter().find(|&&at| Some(at) <= source.covered_to && !lists(&source.lost, at)) {
        found.add(Kind::Lost, *shown, || format!("{name} has lost its batch of {hidden}, but {source:?}"));
    }
}
