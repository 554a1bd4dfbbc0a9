//! `tiertrack alarms`.

use super::Output;
use super::text::{group, table};
use crate::daemon::root::api::alarms::{Alarm, AlarmList};
use crate::utc::rfc3339;

pub fn run(output: &Output) -> anyhow::Result<()> {
    let line = |alarm: Alarm| {
        let subject = [alarm.depot, alarm.hub, alarm.root, alarm.query, alarm.group.as_ref().map(group)];
        [
            alarm.kind,
            subject.into_iter().flatten().collect::<Vec<_>>().join(" "),
            rfc3339(alarm.raised_at),
            alarm.reason,
        ]
    };
    output.print(output.client.connect()?.get("/api/v1/alarms")?, |AlarmList { active, .. }| match active.is_empty() {
        true => "No alarms.\n".into(),
        false => table(["kind", "subject", "raised", "because"], active.into_iter().map(line)),
    })
}
