//! The hub's part in telling a depot from a running copy of it. The root decides, in `root::tenure`.

use tiertrack_query::Millis;

use super::{Hub, Link, Stage};
use crate::message::{Applicant, HubToDepot, ProcessId, Verdict};

/// How often to ask again about a process that the root has told to wait, unless budget is short.
const APPLY_EVERY: Millis = 1500;

impl Hub {
    pub(super) fn applicant(&self, link: &Link) -> Applicant {
        let is_alone = self.members.values().find(|member| member.name == link.name()).is_some_and(|member| {
            let is_holder = |it: &Link| it.name() == link.name() && member.process == Some(it.process);
            member.is_adopted() && !self.links.values().any(is_holder)
        });
        Applicant { process: link.process, is_alone }
    }

    /// Acts on the root's word on which process speaks for a depot.
    pub(super) fn heed(&mut self, name: &str, process: ProcessId, verdict: Verdict) {
        let is_asking = |link: &Link| link.name() == name && link.process == process && link.is_looked_up();
        let asking = self.links.iter().find(|(_, link)| is_asking(link)).map(|(&conn, _)| conn);
        match (verdict, asking) {
            (Verdict::Admitted, _) => {
                self.hang_up_on(|_, link| link.name() == name && link.process != process && link.stage != Stage::New);
                self.members.values_mut().filter(|it| it.name == name).for_each(|it| it.process = Some(process));
            }
            (Verdict::Wait, Some(conn)) => {
                let at = self.clock + if self.rhythm.is_throttled() { 4 * APPLY_EVERY } else { APPLY_EVERY };
                self.links.entry(conn).and_modify(|link| link.stage = Stage::Waiting(at));
            }
            (Verdict::Copy, Some(conn)) => {
                tracing::warn!(depot = name, "refusing a second process with this depot's key");
                self.send(conn, &HubToDepot::Copy);
                self.hang_up_on(|other, _| other == conn);
            }
            (_, None) => {}
        }
    }
}
