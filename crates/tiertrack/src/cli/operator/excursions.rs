//! `tiertrack excursions`.

use std::collections::HashSet;
use std::io;
use std::time::{Duration, Instant};

use anyhow::Context;
use serde_json::{Value, from_value, json};
use tiertrack_query::Time;

use super::text::table;
use super::{Output, escape};
use crate::client::{Client, Error};
use crate::daemon::excursions::{RecheckReply, RecheckRequest};
use crate::daemon::root::api::excursions::{ExcursionList, ListedExcursion};
use crate::sheet::text;
use crate::utc::{self, rfc3339};

/// A week of log over a slow link.
const LONGEST_FETCH: Duration = Duration::from_secs(600);
const COLUMNS: [&str; 20] = [
    "id",
    "rule",
    "sensor",
    "depot",
    "start",
    "end",
    "cut",
    "min",
    "max",
    "unit",
    "acknowledged_by",
    "acknowledged_at",
    "note",
    "earlier_notes",
    "severity",
    "explained",
    "withdrawn",
    "joined_to",
    "min_max_exact",
    "imported",
];

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    filter: Filter,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write every excursion that the options select as CSV, newest first.
    Export(Filter),
    /// Say that you have dealt with some excursions, and how.
    Acknowledge {
        #[arg(required = true, value_name = "ID")]
        ids: Vec<String>,
        /// What was found, and what was done.
        #[arg(long)]
        note: String,
    },
    /// Have a depot read a sensor's past again, and correct its excursions. Give the depot's address as --url.
    Recheck {
        #[arg(long)]
        sensor: String,
        /// 2027-01-04, 2027-01-04T09:30:00Z, or Unix milliseconds.
        #[arg(long, value_name = "TIME", value_parser = utc::parse)]
        from: Time,
        #[arg(long, value_name = "TIME", value_parser = utc::parse)]
        to: Time,
    },
}

#[derive(clap::Args)]
struct Filter {
    // Shortens the list. Off because a thaw that is over may still need someone. Turn it on to see what is warm now. No
    // gain was measured. See journal/excursions.md.
    /// Only those that have not ended.
    #[arg(long)]
    open: bool,
    // Shortens the list. Off because an acknowledged unit may still be warm. Turn it on to see what nobody has taken
    // up. No gain was measured. See journal/excursions.md.
    /// Only those that nobody has acknowledged, and that are not explained.
    #[arg(long)]
    unacknowledged: bool,
    /// Only those that late readings have withdrawn, or with `false`, the others.
    #[arg(long, value_name = "BOOL")]
    withdrawn: Option<bool>,
    /// Only this sensor's.
    #[arg(long)]
    sensor: Option<String>,
    /// Only those at this depot.
    #[arg(long)]
    depot: Option<String>,
    /// Only those under this rule.
    #[arg(long)]
    rule: Option<String>,
    /// Leave out those that ended before this: 2027-01-04, 2027-01-04T09:30:00Z, or Unix milliseconds.
    #[arg(long, value_name = "TIME", value_parser = utc::parse)]
    from: Option<Time>,
    /// Leave out those that started after this.
    #[arg(long, value_name = "TIME", value_parser = utc::parse)]
    to: Option<Time>,
}

impl Filter {
    /// Options may come before `export` as well as after it.
    fn or(self, other: Filter) -> Filter {
        Filter {
            open: self.open || other.open,
            unacknowledged: self.unacknowledged || other.unacknowledged,
            withdrawn: self.withdrawn.or(other.withdrawn),
            sensor: self.sensor.or(other.sensor),
            depot: self.depot.or(other.depot),
            rule: self.rule.or(other.rule),
            from: self.from.or(other.from),
            to: self.to.or(other.to),
        }
    }

    fn page(&self, client: &Client, after: Option<String>) -> anyhow::Result<Value> {
        let parameters = [
            ("open", self.open.then(|| "true".into())),
            ("acknowledged", self.unacknowledged.then(|| "false".into())),
            ("explained", self.unacknowledged.then(|| "false".into())),
            ("withdrawn", self.withdrawn.map(|it| it.to_string())),
            ("sensor", self.sensor.clone()),
            ("depot", self.depot.clone()),
            ("rule", self.rule.clone()),
            ("from", self.from.map(|time| time.to_string())),
            ("to", self.to.map(|time| time.to_string())),
            ("after", after),
        ];
        let given = parameters.iter().filter_map(|(name, value)| Some(format!("{name}={}", escape(value.as_ref()?))));
        Ok(client.get(&format!("/api/v1/excursions?{}", given.collect::<Vec<_>>().join("&")))?)
    }
}

pub fn run(Args { action, filter, output }: Args) -> anyhow::Result<()> {
    let client = output.client.connect()?;
    match action {
        None => output.print(filter.page(&client, None)?, describe),
        Some(Action::Export(after)) => export(&client, &after.or(filter)),
        Some(Action::Acknowledge { ids, note }) => {
            let seen_at = time_at(&client).context("cannot learn the time, which tells a new note from a retry")?;
            client.post("/api/v1/excursions/acknowledge", &json!({"ids": ids, "note": note, "seen_at": seen_at}))?;
            output.print(json!({"acknowledged": ids}), |_: Value| format!("Acknowledged {}.\n", ids.join(", ")))
        }
        Some(Action::Recheck { sensor, from, to }) => {
            let done = recheck(&client, RecheckRequest { sensor, from, to })?;
            output.print(json!(done), |RecheckReply { through, lacks_to, .. }| {
                let lacks = lacks_to.map(|to| format!("Nobody in reach has all of its log up to {}.\n", rfc3339(to)));
                let done = format!("Rechecked. The list is right once the depot is covered to {}.\n", rfc3339(through));
                done + &lacks.unwrap_or_default()
            })
        }
    }
}

/// That of the node, which dates the note, since this machine's clock may be wrong.
fn time_at(client: &Client) -> anyhow::Result<i64> {
    let reply = match client.get("/api/v1/sources?limit=0") {
        // It is a depot.
        Err(Error::Refused { status: 404, .. }) => client.get("/api/v1/uplink"),
        // A root that has just changed its leader cannot yet say which depots are stale.
        Err(Error::Refused { status: 503, .. }) => client.get("/api/v1/status"),
        reply => reply,
    };
    reply?["time"].as_i64().context("the reply has no time")
}

/// A depot takes a day at a time, and may first have to fetch that.
fn recheck(client: &Client, mut request: RecheckRequest) -> anyhow::Result<RecheckReply> {
    let (mut lacks_to, mut answered_at) = (None, Instant::now());
    loop {
        let reply: RecheckReply = match client.post("/api/v1/excursions/recheck", &json!(request)) {
            Err(Error::Refused { status: 503, .. }) if answered_at.elapsed() < LONGEST_FETCH => {
                std::thread::sleep(Duration::from_secs(1));
                continue;
            }
            reply => {
                from_value(reply.context("a recheck needs the sensor's depot as --url, and an administrator's token")?)?
            }
        };
        (lacks_to, answered_at) = (lacks_to.max(reply.lacks_to), Instant::now());
        match reply.next {
            Some(next) => request.from = next,
            None => return Ok(RecheckReply { lacks_to, ..reply }),
        }
    }
}

fn tell_what_it_lacks(ExcursionList { awaited, lacking, .. }: &ExcursionList) {
    if !awaited.is_empty() {
        eprintln!(
            "this may lack excursions of depots that have yet to report again after a restore: {}",
            awaited.join(", ")
        );
    }
    for (depot, &(from, to)) in lacking {
        eprintln!(
            "this may lack excursions of {depot} around {} to {}, which it still owes after an outage or read without a part of its log",
            rfc3339(from),
            rfc3339(to)
        );
    }
}

fn describe(list: ExcursionList) -> String {
    tell_what_it_lacks(&list);
    let ExcursionList { excursions, next, .. } = list;
    if excursions.is_empty() {
        return "No excursions.\n".into();
    }
    let line = |it: ListedExcursion| {
        let (worst, limit) = (it.with_unit(it.worst()), it.above.or(it.below).map(|limit| it.with_unit(limit)));
        let end = it.end.map_or("open".into(), |end| rfc3339(end) + if it.cut { " (cut)" } else { "" });
        let end = match &it.joined_to {
            Some(other) => format!("withdrawn: part of {other}"),
            None if it.withdrawn => "withdrawn".into(),
            None if it.imported => end + " (imported)",
            None => end + if it.explained { " (explained)" } else { "" },
        };
        let worst = if it.min_max_exact { worst } else { format!("at worst {worst}") };
        let notes = Vec::from_iter(it.acknowledgements.iter().map(|it| format!("{}: {}", it.by, it.note)));
        let answer = if notes.is_empty() { "-".into() } else { notes.join("; ") };
        let answer = answer + if it.needs_new_note { " (needs a new note)" } else { "" };
        [it.id, it.sensor, it.depot, it.rule, worst, limit.unwrap_or("-".into()), rfc3339(it.start), end, answer]
    };
    let headings = ["id", "sensor", "depot", "rule", ">worst", ">limit", "start", "end", "acknowledged"];
    let rest = next.map_or("", |_| "There are older ones. Narrow the list, or use `tiertrack excursions export`.\n");
    table(headings, excursions.into_iter().map(line)) + rest
}

fn export(client: &Client, filter: &Filter) -> anyhow::Result<()> {
    let (mut csv, mut after) = (csv::Writer::from_writer(io::stdout().lock()), None);
    csv.write_record(COLUMNS)?;
    // One that late readings widen meanwhile comes again on a later page.
    let mut seen = HashSet::new();
    loop {
        let list: ExcursionList = from_value(filter.page(client, after)?)?;
        if seen.is_empty() {
            tell_what_it_lacks(&list);
        }
        let ExcursionList { excursions, next, .. } = list;
        for it in excursions.into_iter().filter(|it| seen.insert(it.id.clone())) {
            let answer = it.acknowledged.map(|it| [it.by, rfc3339(it.at), it.note]).unwrap_or_default();
            let earlier = it.acknowledgements.split_last().map_or(&[][..], |(_, earlier)| earlier).iter();
            let earlier =
                Vec::from_iter(earlier.map(|it| format!("{} {}: {}", rfc3339(it.at), it.by, it.note))).join("\n");
            let (times, cut) = ((rfc3339(it.start), it.end.map(rfc3339)), it.cut);
            csv.serialize((
                it.id,
                text(&it.rule),
                text(&it.sensor),
                text(&it.depot),
                times,
                cut,
                it.min,
                it.max,
                it.unit.as_deref().map(text),
                answer.each_ref().map(|it| text(it)),
                earlier,
                text(&it.severity),
                (it.explained, it.withdrawn, it.joined_to, it.min_max_exact, it.imported),
            ))?;
        }
        if next.is_none() {
            return Ok(csv.flush()?);
        }
        after = next;
    }
}
