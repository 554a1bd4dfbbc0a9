//! `tiertrack queries`.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::ensure;
use indicatif::{DecimalBytes, HumanDuration};
use serde::Deserialize;
use serde_json::{Value, from_value, json, to_value};
use tiertrack_protocol::answers::CostEstimate;
use tiertrack_query::{AlarmText, QueryText, Within};

use super::audit::Why;
use super::text::{confirmed, table};
use super::{Output, addressable, escape};
use crate::utc::rfc3339;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    change: Option<Change>,
    #[command(flatten)]
    why: Why,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "there is only ever one")]
enum Change {
    /// Add or replace a query, after showing what it will cost. Changing anything but its alarm or its wording starts a new answer.
    Put {
        #[arg(value_parser = addressable)]
        name: String,
        /// Aggregates over `latest` or `readings`.
        #[arg(long)]
        sql: String,
        /// The error allowed: a number, a percentage such as 0.5%, or 0 for exact. Or one for each alias, as in least=0.1,total=2%.
        #[arg(long, value_name = "BOUND")]
        within: String,
        /// The length of a window over `readings`, such as 1h, 1d, 1w or 1mo.
        #[arg(long, value_name = "LENGTH")]
        every: Option<String>,
        /// The time zone of its windows and local hours, such as Europe/London. By default, UTC.
        #[arg(long)]
        zone: Option<String>,
        /// Cover the past too, from the window that this time is in. For a sliding query it is by default `--over` ago.
        #[arg(long, value_name = "TIME")]
        from: Option<String>,
        /// Give each group one row that slides by `--every` and covers this long, such as 24h.
        #[arg(long, value_name = "LENGTH")]
        over: Option<String>,
        /// Count a sensor only once the WHERE has held for this long, such as 30m.
        #[arg(long = "for", value_name = "LENGTH")]
        held_for: Option<String>,
        /// Raise an alarm for each row that is above this.
        #[arg(long, value_name = "LIMIT", allow_negative_numbers = true)]
        above: Option<f64>,
        /// Raise an alarm for each row that is below this.
        #[arg(long, value_name = "LIMIT", allow_negative_numbers = true)]
        below: Option<f64>,
        /// Refuse if someone has changed it since it had this revision, which `--json` lists.
        #[arg(long, value_name = "REVISION")]
        if_revision: Option<String>,
        // Gives the cost without incurring it: four estimates in five were within a factor of two. Off because the
        // command is there to add the query. Turn it on to compare bounds. See journal/cost-of-a-query.md.
        /// Only show what it would cost.
        #[arg(long)]
        dry_run: bool,
        // Saves a question. Off because a costly query can slow every other. Turn it on when you have seen the
        // estimate. No gain was measured. See journal/cost-of-a-query.md.
        /// Do not ask, even if it would take the network near its traffic limit. Only a terminal is ever asked.
        #[arg(long, conflicts_with = "dry_run")]
        yes: bool,
    },
    /// Delete a query, and its windows.
    Delete { name: String },
}

#[derive(Deserialize)]
struct List {
    queries: Vec<Listed>,
}

#[derive(Deserialize)]
struct Listed {
    name: String,
    bytes_per_s: f64,
    sql: String,
    within: Within,
    every: Option<String>,
    over: Option<String>,
    zone: Option<String>,
    #[serde(rename = "for")]
    held_for: Option<String>,
    alarm: Option<AlarmText>,
}

pub fn run(Args { change, why, output }: Args) -> anyhow::Result<()> {
    let client = output.client.connect()?.because(why.reason);
    let path = |name: &str| format!("/api/v1/queries/{}", escape(name));
    match change {
        None => {
            let (mut list, status) = (client.get("/api/v1/queries")?, client.get("/api/v1/status")?);
            for query in list["queries"].as_array_mut().into_iter().flatten() {
                let cost = query["name"].as_str().and_then(|name| status["query_bytes_per_s"][name].as_f64());
                query["bytes_per_s"] = cost.unwrap_or(0.0).into();
            }
            output.print(list, describe)
        }
        Some(Change::Put {
            name,
            sql,
            within,
            every,
            zone,
            from,
            over,
            held_for,
            above,
            below,
            if_revision,
            dry_run,
            yes,
        }) => {
            let within = Within::from(within.as_str());
            let alarm = above.or(below).map(|_| AlarmText { above, below });
            let text = to_value(QueryText {
                sql,
                within,
                every,
                over,
                held_for,
                alarm,
                zone,
                from: from.map(Into::into),
                zone_rules: None,
            })?;
            let reply = client.post(&format!("{}/estimate", path(&name)), &text)?;
            let estimate: CostEstimate = from_value(reply.clone())?;
            if dry_run {
                return output.print(reply, |estimate: CostEstimate| describe_cost(&estimate));
            }
            eprint!("{}", describe_cost(&estimate));
            if estimate.near_limit && !yes && io::stdin().is_terminal() {
                ensure!(confirmed("Save it?")?, "nothing was saved; to save it, answer `y` or give --yes");
            }
            let saved = client.put_if(&path(&name), &text, if_revision.as_deref())?;
            output.print(saved, |saved: Value| match saved["since"].as_i64() {
                Some(since) => format!("Saved {name}. Its first window starts at {}.\n", rfc3339(since)),
                None => format!("Saved {name}.\n"),
            })
        }
        Some(Change::Delete { name }) => {
            client.delete(&path(&name))?;
            output.print(json!({ "deleted": name }), |_: Value| format!("Deleted {name}.\n"))
        }
    }
}

fn describe_cost(estimate: &CostEstimate) -> String {
    let CostEstimate { bytes_per_s, most_bytes_per_s, share, share_after, limit, warnings, .. } = estimate;
    let [share, share_after, limit] = [share, share_after, limit].map(|fraction| 100.0 * fraction);
    let mut cost = format!(
        "It will cost about {bytes_per_s:.1} bytes/s, or up to {most_bytes_per_s:.0} if its sensors are volatile.\n\
         Traffic will go from {share:.2}% of raw volume to about {share_after:.2}%. The limit is {limit:.2}%.\n"
    );
    if estimate.past_bytes > 0.0 {
        let (bytes, time) =
            (DecimalBytes(estimate.past_bytes as u64), Duration::from_secs(estimate.past_seconds.ceil() as u64));
        cost += &format!(
            "Filling in its past will take about {bytes}, which is {} of spare budget.\n",
            HumanDuration(time)
        );
    }
    warnings.iter().fold(cost, |text, warning| format!("{text}warning: {warning}\n"))
}

/// The most expensive first.
fn describe(List { mut queries }: List) -> String {
    queries.sort_by(|a, b| b.bytes_per_s.total_cmp(&a.bytes_per_s));
    let line = |query: Listed| {
        let (above, below) = query.alarm.map_or((None, None), |alarm| (alarm.above, alarm.below));
        let options = [
            query.every.map(|length| format!("every {length}")),
            query.over.map(|length| format!("over {length}")),
            query.zone.map(|zone| format!("in {zone}")),
            query.held_for.map(|length| format!("for {length}")),
            above.map(|limit| format!("above {limit}")),
            below.map(|limit| format!("below {limit}")),
        ];
        let options: Vec<_> = options.into_iter().flatten().collect();
        [query.name, format!("{:.1}", query.bytes_per_s), query.within.to_string(), options.join(", "), query.sql]
    };
    table(["query", ">bytes/s", ">within", "options", "sql"], queries.into_iter().map(line))
}
