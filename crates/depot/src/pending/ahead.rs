//! A reading that was kept for the clock stays in doubt across a restart, since the machine's clock may be as fast as it was.

use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{Doubt, Log};

use crate::{Depot, Incoming, Origin};

impl<L: Log> Depot<L> {
    /// Whether an earlier process found this reading to be ahead, and this one has only its own clock to say otherwise.
    ///
    /// One that was ahead of its log time may only have met a slow clock, and the depot's own alarms should see it. So it does not wait,
    /// unless the roots had confirmed that log time.
    pub(crate) fn awaits_roots_time(&self, Incoming { sensor, time, .. }: Incoming, origin: Origin) -> bool {
        let Some(started_at) = self.clock.alone_since() else { return false };
        let kept = self.numbering.all_of_name(sensor).iter().flat_map(|&no| self.pending.within(no, time..=time));
        let mut inherited = kept.filter(|it| it.doubt.is_of_clock() && it.kept_at <= started_at);
        origin == Origin::Ahead || inherited.any(|it| it.doubt == Doubt::Step || time <= it.kept_at + READING_AHEAD)
    }
}
