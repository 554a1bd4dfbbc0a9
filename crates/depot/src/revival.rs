//! Readings under a number that was retired before their time, such as an old image's from before it heard of a relabel.
//!
//! Queries may have left that number out since. So none of them is reported until the roots have
//! [revived](tiertrack_query::Catalog::revive) it. The log and the config alone say whether that is owed.

use tiertrack_protocol::relay::Body;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{Log, SensorNo, Time};

use super::Depot;

const ASK_EVERY: Duration = Duration::from_secs(2);
/// So many fill one message.
const AT_ONCE: usize = 256;

#[derive(Default)]
pub(super) struct Revival {
    ask_at: Mono,
}

impl<L: Log> Depot<L> {
    /// Whether the next report must wait. It asks the roots if so.
    pub(super) fn awaits_revival(&mut self, mono: Mono) -> bool {
        let Some(reported) = self.session.as_ref().map(|it| it.cursor.time) else { return false };
        let wanted = self.to_be_revived(reported);
        if wanted.is_empty() {
            return false;
        }
        if mono >= self.revival.ask_at {
            self.revival.ask_at = mono + ASK_EVERY;
            self.ask_roots(mono, Body::Revive(wanted));
        }
        true
    }

    /// Each with a time that none of its readings is dated after.
    fn to_be_revived(&self, logged_after: Time) -> Vec<(SensorNo, Time)> {
        let (tip, layout) = (self.log.tip(), &self.numbering.layout);
        let owed = |no: SensorNo| {
            let logged_at = tip.last_of(no).map(|it| it.logged_at).max(tip.facts.late.get(&no).copied());
            let logged_at = logged_at.filter(|&at| at > logged_after)?;
            let (retired_at, newest) = (self.retired_at(no)?, self.numbering.relabels.newest(no, &tip.last)?.time);
            let theirs = self.numbering.at_root(no)?;
            let is_owed = logged_at >= retired_at && newest > retired_at && layout.revived.get(&theirs) < Some(&newest);
            is_owed.then_some((theirs, newest))
        };
        let retired = (0..=SensorNo::MAX).zip(&layout.sensors).filter(|it| it.1.retired.is_some());
        retired.filter_map(|it| owed(it.0)).take(AT_ONCE).collect()
    }
}
