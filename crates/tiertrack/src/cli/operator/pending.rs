//! `tiertrack pending`.

use tiertrack_protocol::answers::Answers;
use tiertrack_protocol::pending::{PendingGroup, PendingList, PendingReading};

use super::archive::Period;
use super::text::{spinner, table};
use super::{Output, escape};
use crate::utc::rfc3339;

/// Each waits a few seconds for readings to be checked, and a check that the traffic limit holds up may take 20.
const MOST_IDLE_ORDERS: u32 = 5;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the depots that have pending readings, or show what one has. This is the default.
    List {
        /// Ask this depot which sensors' readings are pending, and why.
        depot: Option<String>,
        #[command(flatten)]
        filter: Filter,
    },
    /// Stop waiting for absent depots and lost log. Readings are checked against every copy in reach, and count unless they have.
    Accept {
        depot: String,
        #[command(flatten)]
        filter: Filter,
    },
    /// Give up pending readings, so that they never count.
    Discard {
        depot: String,
        #[command(flatten)]
        filter: Filter,
    },
}

#[derive(clap::Args)]
struct Filter {
    /// Only this sensor's readings.
    #[arg(long)]
    sensor: Option<String>,
    #[command(flatten)]
    period: Period,
}

impl Filter {
    fn query(self, depot: &str) -> anyhow::Result<String> {
        let sensor = self.sensor.map(|name| format!("&sensor={}", escape(&name))).unwrap_or_default();
        let (has_end, period) = (self.period.to.is_some(), self.period.range()?);
        let to = if has_end { format!("&to={}", period.end - 1) } else { String::new() };
        Ok(format!("depot={}{sensor}&from={}{to}", escape(depot), period.start.max(0)))
    }
}

pub fn run(Args { command, output }: Args) -> anyhow::Result<()> {
    match command {
        None => list_depots(&output),
        Some(Command::List {
            depot: None,
            filter: Filter { sensor: None, period: Period { from: None, to: None } },
        }) => list_depots(&output),
        Some(Command::List { depot: None, .. }) => {
            anyhow::bail!("name the depot to ask; `tiertrack pending` lists them")
        }
        Some(Command::List { depot: Some(depot), filter }) => {
            let (client, waiting) = (output.client.connect()?, spinner("Asking the depot"));
            let reply = client.get(&format!("/api/v1/pending?{}", filter.query(&depot)?))?;
            drop(waiting);
            output.print(reply, describe)
        }
        Some(Command::Accept { depot, filter }) => settle(&output, "accept", &filter.query(&depot)?),
        Some(Command::Discard { depot, filter }) => settle(&output, "discard", &filter.query(&depot)?),
    }
}

fn list_depots(output: &Output) -> anyhow::Result<()> {
    let Answers { mut sources, retired, .. } =
        serde_json::from_value(output.client.connect()?.get("/api/v1/answers?to=0")?)?;
    sources.extend(retired);
    sources.retain(|source| source.pending > 0 || source.has_pending);
    let count = |pending: u32| if pending > 0 { pending.to_string() } else { "some".to_owned() };
    output.print(serde_json::to_value(&sources)?, |_: serde_json::Value| match sources.is_empty() {
        true => "No depot is known to have pending readings.\n".to_owned(),
        false => table(["depot", ">pending"], sources.iter().map(|it| [it.depot.to_string(), count(it.pending)])),
    })
}

fn settle(output: &Output, verb: &str, query: &str) -> anyhow::Result<()> {
    let (client, waiting) = (output.client.connect()?, spinner("Asking the depot"));
    let order = || -> anyhow::Result<PendingList> {
        Ok(serde_json::from_value(client.post(&format!("/api/v1/pending/{verb}?{query}"), &serde_json::json!({}))?)?)
    };
    let (mut list, mut idle) = (order()?, 0);
    while list.more && idle < MOST_IDLE_ORDERS {
        let next = order()?;
        // Checks go on between one order and the next.
        let settled = next.settled.max(list.pending.saturating_sub(next.pending));
        idle = if settled == 0 { idle + 1 } else { 0 };
        list = PendingList { settled: list.settled + settled, unchecked: list.unchecked + next.unchecked, ..next };
    }
    let PendingList { settled, unchecked, .. } = list;
    drop(waiting);
    let doubt = format!(" Nobody in reach has the log to check {unchecked} of them against, so those may count twice.");
    let doubt = if unchecked > 0 { &doubt } else { "" };
    let rest = if list.more { " The rest are still being checked. Run this again if they stay pending." } else { "" };
    output.print(serde_json::to_value(list)?, |list| format!("{settled} {verb}ed.{doubt}{rest}\n{}", describe(list)))
}

fn describe(PendingList { pending, others, groups, readings, .. }: PendingList) -> String {
    let group = |it: &PendingGroup| {
        let (count, values) = (it.count.to_string(), format!("{} to {}", it.min, it.max));
        [it.sensor.clone(), count, rfc3339(it.first), rfc3339(it.last), values, it.reason.describe().to_owned()]
    };
    let reading = |it: &PendingReading| [rfc3339(it.time), it.value.to_string()];
    let mut parts = vec![match others {
        0 => format!("{pending} pending.\n"),
        _ => format!("{} pending, of which {pending} match.\n", u64::from(pending) + u64::from(others)),
    }];
    let headings = ["sensor", ">readings", "first", "last", "values", "why"];
    parts.extend((!groups.is_empty()).then(|| table(headings, groups.iter().map(group))));
    parts.extend((!readings.is_empty()).then(|| table(["time", ">value"], readings.iter().map(reading))));
    parts.join("\n")
}
