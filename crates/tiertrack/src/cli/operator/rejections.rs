//! `tiertrack rejections`.

use tiertrack_protocol::answers::Answers;
use tiertrack_protocol::rejections::{NameTally, Reason, Rejections};

use super::text::{spinner, table};
use super::{Output, escape};
use crate::utc::rfc3339;

#[derive(clap::Args)]
pub struct Args {
    /// Ask this depot for counts, samples and the names that it does not know.
    depot: Option<String>,
    #[command(flatten)]
    output: Output,
}

pub fn run(Args { depot, output }: Args) -> anyhow::Result<()> {
    let client = output.client.connect()?;
    let Some(depot) = depot else {
        let Answers { mut sources, .. } = serde_json::from_value(client.get("/api/v1/answers?to=0")?)?;
        sources.retain(|source| !source.rejecting.is_empty());
        return output.print(serde_json::to_value(&sources)?, |_: serde_json::Value| {
            let reasons = |reasons: &[_]| Vec::from_iter(reasons.iter().copied().map(Reason::describe)).join("; ");
            match sources.is_empty() {
                true => "No depot is known to be rejecting readings.\n".to_owned(),
                false => table(
                    ["depot", "rejecting"],
                    sources.iter().map(|it| [it.depot.to_string(), reasons(&it.rejecting)]),
                ),
            }
        });
    };
    let reply = {
        let _waiting = spinner("Asking the depot");
        client.get(&format!("/api/v1/rejections?depot={}", escape(&depot)))?
    };
    output.print(reply, describe)
}

fn describe(Rejections { reasons, unknown_sensors, unused_fields }: Rejections) -> String {
    let mut parts = Vec::new();
    for tally in reasons {
        let samples = tally.samples.into_iter().map(|it| [rfc3339(it.at), it.what, it.why]);
        parts.push(format!(
            "{} for {}:\n{}",
            tally.count,
            tally.reason.describe(),
            table(["at", "what", "why"], samples)
        ));
    }
    if parts.is_empty() {
        parts.push("It has rejected nothing since it started.\n".to_owned());
    }
    for (heading, names) in [("unknown sensor", unknown_sensors), ("unused field", unused_fields)] {
        let row = |it: &NameTally| [it.name.clone(), it.count.to_string(), rfc3339(it.last_at)];
        parts
            .extend((!names.is_empty()).then(|| table([heading, ">times", "last heard"], names.iter().rev().map(row))));
    }
    parts.join("\n")
}
