//! Comparing states. The leader puts an empty entry in the log now and then. Each member captures its state on reaching
//! it, and works out a digest on another thread. `checkup` carries the digests around, and each member judges itself.
//!
//! The digest is of the whole state and not of the changes to it, so it also notices what changed by no command at all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use openraft::vote::RaftLeaderId;

use crate::types::{Id, LogId};

/// Digests that a member keeps, for others that are slower.
const KEPT: usize = 8;
/// Comparisons are this many times as far apart as one takes, so they use 2% of a core however large the state is.
const REST_PER_DIGEST: u32 = 50;

/// A digest of the state just after each of some entries, oldest first.
pub(crate) type Recent = VecDeque<(LogId, u64)>;

#[derive(Default)]
pub(crate) struct Digests {
    pub recent: Recent,
    busy_since: Option<Instant>,
    /// How long the last two took.
    took: [Duration; 2],
    ended: Option<Instant>,
}

impl Digests {
    /// False while the last one is still being made. A replay would otherwise hold many copies of the state at once.
    pub fn begin(&mut self) -> bool {
        self.busy_since.is_none() && self.busy_since.replace(Instant::now()).is_none()
    }

    pub fn end(&mut self, at: LogId, digest: u64) {
        self.took = [self.took[1], self.busy_since.take().map_or(Duration::ZERO, |began| began.elapsed())];
        self.ended = Some(Instant::now());
        self.recent.push_back((at, digest));
        self.recent.drain(..self.recent.len().saturating_sub(KEPT));
    }

    pub fn is_busy(&self) -> bool {
        self.busy_since.is_some()
    }

    pub fn is_rested(&self) -> bool {
        // A pause of the process makes one slow, and says nothing of what the next will cost.
        let took = self.took[0].min(self.took[1]);
        !self.is_busy() && self.ended.is_none_or(|ended| ended.elapsed() >= REST_PER_DIGEST * took)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// A majority of the voters has this member's state.
    Confirmed,
    /// This member must rebuild.
    Outvoted,
    /// States differ, and none has a majority so far.
    Disputed,
}

/// The verdict on `own` at the newest entry that allows one. `heard` has its own digests too.
pub(crate) fn judge(own: Id, voters: &BTreeSet<Id>, heard: &BTreeMap<Id, Recent>) -> Option<(LogId, Verdict)> {
    let newest = heard.get(&own)?.back()?.0;
    heard[&own].iter().rev().find_map(|&(at, ours)| {
        let digest = |id: &Id| heard.get(id)?.iter().find(|other| other.0 == at).map(|other| (*id, other.1));
        let votes: BTreeMap<Id, u64> = voters.iter().filter_map(digest).collect();
        let has_majority = |digest: u64| 2 * votes.values().filter(|vote| **vote == digest).count() > voters.len();
        let verdict = match votes.values().find(|digest| has_majority(**digest)) {
            Some(&agreed) if agreed == ours => Verdict::Confirmed,
            Some(_) => Verdict::Outvoted,
            None if votes.values().all(|digest| *digest == ours) => return None,
            None if at == newest && votes.len() == voters.len() && gives_way(&votes, at) == Some(own) => {
                Verdict::Outvoted
            }
            None => Verdict::Disputed,
        };
        Some((at, verdict))
    })
}

/// When every voter has spoken and no state has a majority, waiting cannot help. The leader's state is the one that
/// commands were made for, so the others take it on. They do so one at a time, to leave a majority running.
fn gives_way(votes: &BTreeMap<Id, u64>, at: LogId) -> Option<Id> {
    let leaders = votes.get(at.leader_id.node_id())?;
    votes.iter().rev().find(|(_, digest)| *digest != leaders).map(|(id, _)| *id)
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;
    use crate::types::Vote;

    /// Each voter's digests at entries 0, 1 and so on, and the verdict on each. The first voter leads.
    fn verdicts<const N: usize>(digests: [&[u64]; N]) -> [Option<Verdict>; N] {
        let at = |index| LogId::new(Vote::new(1, 0).leader_id.to_committed(), index);
        let recent = |digests: &[u64]| (0..).map(at).zip(digests.iter().copied()).collect();
        let heard: BTreeMap<Id, Recent> = (0..).zip(digests.map(recent)).collect();
        std::array::from_fn(|id| judge(id as Id, &heard.keys().copied().collect(), &heard).map(|(_, verdict)| verdict))
    }

    #[test]
    fn a_pause_during_one_digest_does_not_put_off_the_next() {
        let (mut digests, at) = (Digests::default(), LogId::new(Vote::new(1, 0).leader_id.to_committed(), 0));
        let rested = [(); 2].map(|()| {
            digests.busy_since = Some(Instant::now() - Duration::from_secs(2));
            digests.end(at, 7);
            digests.is_rested()
        });
        assert_eq!(rested, [true, false]);
    }

    #[test]
    fn a_majority_decides_even_against_the_leader() {
        assert_eq!(verdicts([&[9], &[7], &[7]]), [Outvoted, Confirmed, Confirmed].map(Some));
        assert_eq!(verdicts([&[7], &[7], &[]]), [Some(Confirmed), Some(Confirmed), None]);
        assert_eq!(verdicts([&[7], &[], &[]]), [None; 3]);
    }

    #[test]
    fn without_a_majority_nobody_answers_and_nobody_rebuilds_until_all_are_heard() {
        assert_eq!(verdicts([&[7], &[9], &[]]), [Some(Disputed), Some(Disputed), None]);
        assert_eq!(verdicts([&[7], &[7], &[9], &[], &[]])[..3], [Some(Disputed); 3]);
        assert_eq!(verdicts([&[7], &[8], &[9]]), [Disputed, Disputed, Outvoted].map(Some));
    }

    #[test]
    fn a_member_that_is_ahead_is_judged_where_the_others_have_got_to() {
        assert_eq!(verdicts([&[7, 9, 9], &[7, 8], &[7, 8]]), [Outvoted, Confirmed, Confirmed].map(Some));
    }
}
