//! Readings under a number that was retired before their time, such as an old image's from before it heard of a relabel.
//!
//! Queries may have left that number out since. So none of them is reported until the roots have
//! [revived](tiertrack_query::Catalog::revive) it. The log and the config alone say whether that is owed.

use std::io;

use tiertrack_protocol::relay::Body;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{Log, SensorNo, Side, Sought, Time};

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
    pub(super) fn awaits_revival(&mut self, mono: Mono) -> io::Result<bool> {
        let Some(reported) = self.session.as_ref().map(|it| it.cursor.time) else { return Ok(false) };
        let retired = (0..=SensorNo::MAX).zip(&self.numbering.layout.sensors).filter(|it| it.1.retired.is_some());
        let wanted = retired.filter_map(|it| self.revival_owed(it.0, reported).transpose()).take(AT_ONCE);
        let wanted = wanted.collect::<io::Result<Vec<_>>>()?;
        if wanted.is_empty() {
            return Ok(false);
        }
        if mono >= self.revival.ask_at {
            self.revival.ask_at = mono + ASK_EVERY;
            self.ask_roots(mono, Body::Revive(wanted));
        }
        Ok(true)
    }

    /// The roots' number for a retired sensor, with a time that none of the readings logged under it `after` a log time is dated after.
    fn revival_owed(&self, sensor: SensorNo, after: Time) -> io::Result<Option<(SensorNo, Time)>> {
        let (tip, numbering) = (self.log.tip(), &self.numbering);
        let logged_at = tip.last_of(sensor).map(|it| it.logged_at).max(tip.facts.late.get(&sensor).copied());
        let retired_at =
            logged_at.filter(|&at| at > after).and_then(|at| self.retired_at(sensor).filter(|&it| it <= at));
        let Some((retired_at, theirs)) = retired_at.zip(numbering.at_root(sensor)) else { return Ok(None) };
        // No query leaves a number out of a window from before its retirement, unless it went with its depot.
        let has_successor = numbering.all_of_name(self.name_of(sensor)).last() != Some(&sensor);
        let kept_to = self.worked_to(sensor).filter(|_| has_successor).unwrap_or(retired_at);
        let newest =
            self.log.nearest_kept(Sought { sensor, time: Time::MAX, side: Side::Before, after, to: Time::MAX })?;
        let is_owed = |&time: &Time| time > kept_to && numbering.layout.revived.get(&theirs) < Some(&time);
        Ok(newest.map(|it| it.time).filter(is_owed).map(|time| (theirs, time)))
    }
}
