//! Judges a settled row by the depots' logs, whatever it says that it covers, and holds it to having settled.

use anyhow::{Result, ensure};
use tiertrack_protocol::answers::Row;

use super::{Scene, Seen, Watch};

impl Watch {
    /// `seen` has the row's coverage, and says whether it had settled before.
    pub(super) fn check_settled(&self, group: usize, row: &Row, seen: &mut Seen, scene: &Scene) -> Result<()> {
        let Some(start) = row.window else { return Ok(()) };
        ensure!(row.settled || row.superseded || !seen.settled, "a settled row is settled no longer");
        seen.settled |= row.settled;
        seen.whole_at.resize(seen.coverage.len(), None);
        for (((depot, sensors), &(_, covered)), whole_at) in
            self.groups[group].members.iter().zip(&seen.coverage).zip(&mut seen.whole_at)
        {
            // The roots cannot know that a depot which they have let go is logging on.
            let left_at = || scene.last_retirement(sensors.iter().map(|&sensor| (*depot, sensor)));
            let is_gone = scene.released >> depot & 1 == 1 && left_at().is_some_and(|it| it.1 <= start);
            let is_named = row.lacks.iter().any(|it| *it == scene.sources[*depot].depot);
            if row.settled && !is_named && !is_gone {
                whole_at.get_or_insert(covered);
            }
            // The log is known only as it comes to be covered, so the row answers for what it said earlier.
            let last = self.last_prompt_reading.get(&(group, *depot, start)).copied();
            ensure!(
                whole_at.is_none_or(|at| last <= Some(at)),
                "a row settled without a reading that was logged in time: d{depot} logged it at {last:?}, \
                 and was covered to {whole_at:?}"
            );
        }
        Ok(())
    }
}
