//! Readings that damage destroyed before they were covered, and a source's `lost`, which must name them.
//!
//! "Damage to covered readings changes no existing answer. Otherwise the source lists `lost` in log time, no wider than
//! the damaged file, and truth leaves those readings out." So the depot's log may lack whatever its source lists. If that had been
//! covered, the earlier answers that counted it then fail.

use serde::{Deserialize, Serialize};

use super::Ms;
use super::history::History;
use super::record::Sighting;
use super::sent::Sent;
use super::violation::{Kind, Violations};

/// The first and last log time of an entry in `lost`.
pub type LostRange = (Ms, Ms);

/// A bit was flipped in one file of a depot's log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Damage {
    pub at: Ms,
    /// How many batches had been sent by then.
    pub batches: usize,
    /// The file holds what was logged after this time.
    pub after: Option<Ms>,
    /// Its last log time. None for the file that was being appended to, which ends before the next batch.
    pub until: Option<Ms>,
}

pub fn lists(ranges: &[LostRange], logged_at: Ms) -> bool {
    ranges.iter().any(|&(from, to)| (from..=to).contains(&logged_at))
}

/// Checks the `lost` of every state of a source.
pub fn check(name: &str, sightings: &[&Sighting], sent: &Sent, history: &History, found: &mut Violations) {
    let mut listed = Vec::from_iter(sightings.iter().flat_map(|seen| seen.source.lost.iter().copied()));
    listed.sort_unstable();
    listed.dedup();
    let log_times = |from: usize| sent.batches[from..].iter().filter_map(|batch| batch.logged_at);
    let left_out = Vec::from_iter(log_times(0).filter(|&at| lists(&listed, at)));
    if let Some((at, _)) = history.batches.iter().find(|batch| lists(&listed, batch.0)) {
        found.add(Kind::Lost, *at, || format!("{name} lists {listed:?} as lost, but its batch of {at} counts"));
    }
    for Sighting { source, from: shown, .. } in sightings {
        let explains = |it: Damage, (from, to): LostRange| {
            let until = it.until.or(log_times(it.batches).next().map(|next| next - 1)).unwrap_or(Ms::MAX);
            // The range may begin at the earlier file's last log time, if no batch of that file goes with it.
            let begins_in_it = Some(from) > it.after || Some(from) == it.after && !left_out.contains(&from);
            *shown >= it.at && begins_in_it && from <= to && to <= until
        };
        let damage = sent.damage;
        if let Some(range) = source.lost.iter().find(|&&range| !damage.is_some_and(|it| explains(it, range))) {
            found.add(Kind::Lost, *shown, || format!("{name} lists {range:?} as lost, but its damage is {damage:?}"));
        }
        if let Some(hidden) = left_out.iter().find(|&&at| Some(at) <= source.covered_to && !lists(&source.lost, at)) {
            found.add(Kind::Lost, *shown, || format!("{name} has lost its batch of {hidden}, but {source:?}"));
        }
    }
}
