//! `tiertrack export`: CSV that an auditor can rely on. It holds only exact figures, and what it leaves out is counted.

use std::io;

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::from_value;
use tiertrack_protocol::answers::{Answer, Answers, Row};
use tiertrack_protocol::inquiry::History;
use tiertrack_protocol::root::kept_for;
use tiertrack_query::{Millis, Time};

use super::text::spinner;
use super::{ClientArgs, escape};
use crate::client::Client;
use crate::pki::Role;
use crate::utc::{self, rfc3339};

/// About 4 MB of JSON a request, so that a year's export does not tie up the root.
const ROWS_A_PAGE: usize = 20_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// A query's settled windows, which are exact. One with no readings has no value. Those that have not settled are
    /// left out, and counted.
    Windows {
        query: String,
        #[command(flatten)]
        period: Period,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Every reading of a sensor, from its depot's log and by log time. With --url, give the depot's URL and not a
    /// root's. `tiertrack record` reads the archive instead, by the readings' own times.
    Readings {
        sensor: String,
        #[command(flatten)]
        period: Period,
        #[command(flatten)]
        client: ClientArgs,
    },
}

#[derive(clap::Args)]
pub struct Period {
    /// The earliest window start or log time: 2027-01-04, 2027-01-04T09:30:00Z, or Unix milliseconds.
    #[arg(long, value_name = "TIME", value_parser = utc::parse)]
    from: Option<Time>,
    /// The time to stop before.
    #[arg(long, value_name = "TIME", value_parser = utc::parse)]
    to: Option<Time>,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Windows { query, period, client } => windows(&client.connect()?, &query, &period),
        Command::Readings { sensor, period, client } => readings(&depot_of(&sensor, &client)?, &sensor, &period),
    }
}

fn windows(root: &Client, query: &str, period: &Period) -> anyhow::Result<()> {
    let fetch = |range: &str| -> anyhow::Result<(Time, Answer)> {
        let mut snapshot: Answers = from_value(root.get(&format!("/api/v1/answers?query={}{range}", escape(query)))?)?;
        Ok((snapshot.time, snapshot.answers.pop().context("the root left the query out of its reply")?))
    };
    let text = root.get(&format!("/api/v1/queries/{}", escape(query)))?;
    let every = text["every"].as_str().with_context(|| format!("{query} is over `latest`, so it has no windows"))?;
    let every = humantime::parse_duration(every)?.as_millis() as Millis;
    let (now, recent) = fetch("")?;
    let page = every * (ROWS_A_PAGE / recent.rows.len().max(1)).max(1) as Millis;
    let (mut from, end) = (period.from.unwrap_or(0), period.to.unwrap_or(Time::MAX).min(now - every + 1));
    let start = from.max(now - kept_for(every));

    let mut csv = csv::Writer::from_writer(io::stdout().lock());
    let columns = recent.rows.first().into_iter().flat_map(|row| row.group.keys().map(String::as_str));
    csv.write_record(["window_start", "window_end"].into_iter().chain(columns).chain(["value", "lacks"]))?;
    let progress = ProgressBar::new((end - start).max(0).cast_unsigned()).with_finish(ProgressFinish::AndClear);
    progress.set_style(ProgressStyle::with_template("{wide_bar} {percent}%")?);
    let (mut written, mut unsettled, mut reached) = (0, 0, start.min(end - 1));
    while reached < end {
        reached = end.min(reached + page);
        let (_, answer) = fetch(&format!("&from={from}&to={}", reached - 1))?;
        ensure!(text["id"] == answer.id, "{query} was changed during the export");
        // Until there are rows, `from` stays early, so that the root skips the time before the network began.
        from = if answer.rows.is_empty() { from } else { reached };
        let (settled, rest): (Vec<Row>, Vec<Row>) = answer.rows.into_iter().partition(|row| row.settled);
        (written, unsettled) = (written + settled.len(), unsettled + rest.len());
        progress.suspend(|| settled.into_iter().try_for_each(|row| csv.write_record(record(row, every))))?;
        progress.set_position((reached - start).max(0).cast_unsigned());
    }
    drop(progress);
    csv.flush()?;
    eprintln!("Wrote {written} settled rows. Left out {unsettled} rows of ended windows that have not settled.");
    Ok(())
}

fn record(row: Row, every: Millis) -> Vec<String> {
    let times = row.window.into_iter().flat_map(|start| [start, start + every]).map(rfc3339);
    // A zero for a window with no readings would look like compliance.
    let value = row.value.filter(|_| !row.no_readings).map(|value| value.to_string()).unwrap_or_default();
    times.chain(row.group.values().cloned()).chain([value, row.lacks.join(" ")]).collect()
}

/// A root can name a sensor's depot, but only `nodes.json` knows its address.
fn depot_of(sensor: &str, args: &ClientArgs) -> anyhow::Result<Client> {
    let Some(network) = args.network()? else { return args.connect() };
    let _waiting = spinner("Finding the sensor's depot");
    let found = args.connect()?.get(&format!("/api/v1/history?sensor={}&points=1", escape(sensor)))?;
    let History { depot, .. } = from_value(found)?;
    let node = network.nodes.iter().find(|node| node.role == Role::Depot && node.name == depot);
    let node = node.with_context(|| format!("{sensor} is at {depot}, which runs elsewhere: give its --url"))?;
    Ok(Client::new(&node.http, &network.token))
}

fn readings(depot: &Client, sensor: &str, period: &Period) -> anyhow::Result<()> {
    let to = period.to.map(|to| format!("&to={}", to - 1)).unwrap_or_default();
    let path = format!("/api/v1/readings?sensor={}&from={}{to}", escape(sensor), period.from.unwrap_or(0));
    let record =
        depot.stream(&path).with_context(|| format!("cannot read {sensor} from a depot at {}", depot.url()))?;
    let progress = spinner("Reading the depot's log:");
    progress.set_style(ProgressStyle::with_template("{spinner} {msg} {decimal_bytes}")?);
    io::copy(&mut progress.wrap_read(record), &mut io::stdout().lock()).context("the record is incomplete")?;
    Ok(())
}
