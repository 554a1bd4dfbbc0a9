//! `tiertrack clock`.

use serde_json::Value;
use tiertrack_protocol::time::Duration;

use super::Output;
use crate::daemon::root::api::clock::AcceptedClock;
use crate::utc::rfc3339;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make one root's system clock the network's time, however far that is from the present one.
    ///
    /// It takes the clock of the root that it is sent to, so check that clock first: depots' logs follow, and can never go back.
    /// Correct the other roots too. If most of them agree on a time within 25 hours, the network returns to that in ten minutes.
    Accept(Output),
}

pub fn run(Command::Accept(output): Command) -> anyhow::Result<()> {
    let reply = output.client.connect()?.post("/api/v1/clock/accept", &Value::Null)?;
    output.print(reply, |AcceptedClock { root, time, step }| {
        let step = Duration::from_millis(step).as_lead();
        format!("the network's time is now {}, by the clock of {root}, which is {step} what it was\n", rfc3339(time))
    })
}
