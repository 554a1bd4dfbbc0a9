//! A *break*: counting starts afresh, since nobody holds some of a depot's covered log.
//!
//! What had counted still does. The hole is only what was covered and not yet copied when the disk was lost, and only hubs' full disks
//! explain that. All before it must still reach the archive.

use super::faults::{Fault, Faults};
use super::record::Sighting;
use super::sent::Sent;
use super::violation::{Kind, Violations};
use super::{GRACE, Ms};

#[derive(Clone, Copy, Debug)]
pub struct Break {
    /// Its log time, which is just past the last that was covered.
    pub at: Ms,
    copied_to: Option<Ms>,
}

impl Break {
    pub fn has_in_hole(&self, logged_at: Ms) -> bool {
        self.copied_to < Some(logged_at) && logged_at < self.at
    }
}

/// Those that a source has shown, in order.
pub fn breaks(sightings: &[Sighting]) -> Vec<Break> {
    let mut times = Vec::from_iter(sightings.iter().filter_map(|seen| seen.source.broke_at));
    times.sort_unstable();
    times.dedup();
    let with_hole = |at| {
        let before = sightings.iter().filter(|seen| seen.source.covered_to < Some(at));
        Break { at, copied_to: before.filter_map(|seen| seen.source.copied_to.flatten()).max() }
    };
    times.into_iter().map(with_hole).collect()
}

/// "One lost disk makes no break."
pub fn check(name: &str, breaks: &[Break], sent: &Sent, faults: &Faults, found: &mut Violations) {
    for it @ &Break { at, copied_to } in breaks {
        let mut harms = sent.losses.iter().map(|loss| loss.at).chain(sent.damage.map(|damage| damage.at));
        let mut full_disks = faults.outages.iter().map(|it| &it.1).filter(|it| it.fault == Fault::FullStore);
        let has_cause = it.has_in_hole(at - 1)
            && harms.any(|harmed_at| Some(harmed_at) > copied_to)
            && full_disks.any(|full| full.from < at && Some(full.to + GRACE) > copied_to);
        if !has_cause {
            found.add(Kind::Reset, at, || format!("{name} broke at {at} for no reason, copied to {copied_to:?}"));
        }
    }
}
