//! `tiertrack export`: CSV that an auditor can rely on. It holds only settled figures, and says what it leaves out.

use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::{Value, from_value};
use tiertrack_protocol::answers::{Answer, Answers, Row, Source};
use tiertrack_protocol::inquiry::History;
use tiertrack_protocol::retention::kept_for;
use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{Every, Millis, Time, Zone};

use super::archive::questions;
use super::text::spinner;
use super::{ClientArgs, escape};
use crate::client::Client;
use crate::pki::Role;
use crate::sheet;
use crate::utc::{self, rfc3339};

/// About 4 MB of JSON a request, so that a year's export does not tie up the root.
const ROWS_A_PAGE: usize = 20_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// A query's settled windows, which are exact, or within bound for a percentile. One with no readings has no value.
    /// Those that have not settled are left out, and counted.
    Windows {
        query: String,
        #[command(flatten)]
        period: Period,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Every reading of a sensor, from the logs of the depots that it has been at, in order of their own times. The period is
    /// by log time. With --url, give one
    /// depot's URL and not a root's. `tiertrack record` reads the archive instead.
    Readings {
        sensor: String,
        #[command(flatten)]
        period: Period,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Every reading of a period, with its labels, from the archive.
    Parquet(questions::ParquetArgs),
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
        Command::Parquet(args) => questions::export_parquet(args),
        Command::Readings { sensor, period, client } => readings(&sensor, &period, &client),
    }
}

fn windows(root: &Client, query: &str, period: &Period) -> anyhow::Result<()> {
    let fetch = |range: &str| -> anyhow::Result<(Time, Answer)> {
        let mut snapshot: Answers = from_value(root.get(&format!("/api/v1/answers?query={}{range}", escape(query)))?)?;
        Ok((snapshot.time, snapshot.answers.pop().context("the root left the query out of its reply")?))
    };
    let text = root.get(&format!("/api/v1/queries/{}", escape(query)))?;
    let every = text["every"].as_str().with_context(|| format!("{query} is over `latest`, so it has no windows"))?;
    let windows = Every::parse(every, Zone::UTC).map_err(anyhow::Error::msg)?;
    let every = windows.length();
    let (now, recent) = fetch("")?;
    let page = every * (ROWS_A_PAGE / recent.rows.len().max(1)).max(1) as Millis;
    let current = recent.rows.iter().filter_map(|row| row.window).max().filter(|_| recent.over.is_none());
    let (mut from, end) =
        (period.from.unwrap_or(0), period.to.unwrap_or(Time::MAX).min(current.unwrap_or(now - every + 1)));
    let start = from.max(now - kept_for(windows));

    let mut csv = csv::Writer::from_writer(io::stdout().lock());
    let columns = recent.rows.first().into_iter().flat_map(|row| row.group.keys().map(String::as_str));
    let values = recent.aliases.iter().map(String::as_str).chain(recent.aliases.is_empty().then_some("value"));
    let own @ [first, last, lacks] = ["window_start", "window_end", "lacks"];
    let others = sheet::headings(columns.chain(values), &own);
    csv.write_record([first, last].into_iter().chain(others.iter().map(String::as_str)).chain([lacks]))?;
    let progress = ProgressBar::new((end - start).max(0).cast_unsigned()).with_finish(ProgressFinish::AndClear);
    progress.set_style(ProgressStyle::with_template("{wide_bar} {percent}%")?);
    let (mut written, mut unsettled, mut reached) = (0, 0, start.min(end - 1));
    let (mut oldest, mut is_exact, mut last_in_doubt) = (None, true, None);
    while reached < end {
        reached = end.min(reached + page);
        let (_, answer) = fetch(&format!("&from={from}&to={}", reached - 1))?;
        ensure!(text["id"] == answer.id, "{query} was changed during the export");
        // Until there are rows, `from` stays early, so that the root skips the time before the network began.
        from = if answer.rows.is_empty() { from } else { reached };
        oldest = oldest.or(answer.rows.first().and_then(|row| row.window));
        let (settled, rest): (Vec<Row>, Vec<Row>) = answer.rows.into_iter().partition(|row| row.settled);
        is_exact &= settled.iter().flat_map(|row| row.numbers(&recent.aliases)).all(|(_, it)| it.low == it.high);
        last_in_doubt = settled.iter().rfind(|row| row.no_readings.is_none()).map_or(last_in_doubt, |row| row.window);
        (written, unsettled) = (written + settled.len(), unsettled + rest.len());
        progress.suspend(|| {
            settled.into_iter().try_for_each(|row| csv.write_record(record(&row, &recent.aliases, every)))
        })?;
        progress.set_position((reached - start).max(0).cast_unsigned());
    }
    drop(progress);
    csv.flush()?;
    eprintln!("Wrote {written} settled rows. Left out {unsettled} rows of ended windows that have not settled.");
    if let Some(window) = last_in_doubt.map(rfc3339) {
        eprintln!("A zero up to the window of {window} may mean that no sensor read. Release 0.1.0 did not keep that.");
    }
    if !is_exact {
        eprintln!(
            "A percentile is not exact, and an mkt is so only to 0.01. Each value is within the query's bound, {}, of the truth.",
            text["within"]
        );
    }
    // With no `--from`, the export begins with the network, unless that is older than what is kept.
    let kept_from = oldest.unwrap_or(start).min(start);
    let wanted_from = period.from.or((end <= start || oldest.is_some_and(|oldest| oldest <= start)).then_some(0));
    if wanted_from.is_some_and(|from| from.max(recent.since.unwrap_or(0)) <= kept_from - every) {
        eprintln!("Windows from before {} are no longer kept, and are left out.", rfc3339(kept_from));
    }
    if let Some(since) = recent.since.filter(|&since| period.from.is_none_or(|from| from <= since - every)) {
        eprintln!("{query} was added or changed later, and has no windows from before {}.", rfc3339(since));
    }
    let Answers { sources, retired, .. } = from_value(root.get("/api/v1/answers?to=0")?)?;
    if let Some(since) = recent.since.filter(|_| !text["from"].is_null()) {
        for Source { depot, .. } in retired.iter().filter(|it| it.covered_to >= Some(since.max(start) - READING_AHEAD))
        {
            eprintln!(
                "{depot} has left the fleet. If it did so before {query} was added, its readings are in no window. `tiertrack ask` has them."
            );
        }
    }
    sources.into_iter().chain(retired).for_each(|source| tell_of_losses(source, start));
    Ok(())
}

fn record(row: &Row, aliases: &[String], every: Millis) -> Vec<String> {
    let times = row.window.into_iter().flat_map(|start| [start, row.window_end.unwrap_or(start + every)]).map(rfc3339);
    // A zero for a window with no readings would look like compliance.
    let values = row.numbers(aliases).map(|(_, it)| it.value.filter(|_| row.no_readings != Some(true)));
    let values = values.map(|value| value.map(|value| value.to_string()).unwrap_or_default());
    let text = |text: &String| sheet::text(text).into_owned();
    times.chain(row.group.values().map(text)).chain(values).chain([text(&row.lacks.join(" "))]).collect()
}

/// A window's row counts what was covered, so the readings that never were have to be told of apart from it.
fn tell_of_losses(Source { depot, lost, reset_at, pending, .. }: Source, from: Time) {
    // A reading is logged at most a minute before its own time, and any time after it.
    for (first, last) in lost.into_iter().filter(|lost| lost.1 + READING_AHEAD >= from) {
        eprintln!("What {depot} logged from {} to {} is lost, and in no window.", rfc3339(first), rfc3339(last));
    }
    // A source does not say when that stretch ended.
    if let Some(time) = reset_at.map(rfc3339) {
        eprintln!("{depot} was reset, so windows may lack what it logged from {time} until it started afresh.");
    }
    if pending > 0 {
        eprintln!("{pending} readings are pending at {depot}, and in no window. `tiertrack pending list` shows them.");
    }
}

/// A depot's name, and a client of it if it runs on this machine.
type Depot = (String, Option<Client>);

/// The sensor's present depot, and then the network's others, since a root knows only where it is now.
fn depots_of(sensor: &str, args: &ClientArgs) -> anyhow::Result<(Client, Vec<Depot>)> {
    let Some(network) = args.network()? else { return Ok((args.connect()?.for_depot(), Vec::new())) };
    let (root, _waiting) = (args.connect()?, spinner("Finding the sensor's depot"));
    let History { depot, .. } = from_value(root.get(&format!("/api/v1/history?sensor={}&points=1", escape(sensor)))?)?;
    // Only `nodes.json` knows their addresses.
    let client = |name: &str| {
        let node = network.nodes.iter().find(|node| node.role == Role::Depot && node.name == name)?;
        Some(root.at(&node.http).for_depot())
    };
    let present =
        client(&depot).with_context(|| format!("{sensor} is at {depot}, which runs elsewhere: give its --url"))?;
    let Answers { sources, retired, .. } = from_value(root.get("/api/v1/answers?to=0")?)?;
    let others = sources.into_iter().chain(retired).filter(|source| source.depot != depot);
    Ok((present, others.map(|source| (source.depot.to_string(), client(&source.depot))).collect()))
}

/// A root cannot be told from a depot of 0.4.0, which does not say what it is, without showing it the whole token.
fn cannot_read(node: &Client, sensor: &str) -> String {
    let failure = format!("cannot read {sensor} from a depot at {}", node.url());
    match node.is_at_depot() {
        Ok(false) => format!(
            "{failure}. If that is a root, which keeps no readings, give the --url of the depot of {sensor}, which the page shows, \
             or read the archive with `tiertrack record {sensor:?} --archive URL`"
        ),
        _ => failure,
    }
}

fn readings(sensor: &str, period: &Period, args: &ClientArgs) -> anyhow::Result<()> {
    let (depot, others) = depots_of(sensor, args)?;
    let to = period.to.map(|to| format!("&to={}", to - 1)).unwrap_or_default();
    let selection = format!("sensor={}&from={}{to}", escape(sensor), period.from.unwrap_or(0));
    let (path, mut is_trimmed, mut pending) = (format!("/api/v1/readings?{selection}"), false, 0);
    let mut note_gaps = |depot: &Client| {
        let lacking = depot.get(&format!("/api/v1/gaps?{selection}")).ok();
        is_trimmed |= lacking.as_ref().is_none_or(|it| !it["gaps"][0].is_null());
        pending += lacking.as_ref().and_then(|it| it["pending"].as_u64()).unwrap_or(0);
        lacking.unwrap_or_default()
    };
    let progress = spinner("Reading the depot's log:");
    progress.set_style(ProgressStyle::with_template("{spinner} {msg} {decimal_bytes}")?);
    let (mut elsewhere, mut unasked) = (Vec::new(), Vec::new());
    for (name, client) in others {
        let Some(record) = client.as_ref().and_then(|client| client.stream(&path).ok()) else {
            unasked.push(name);
            continue;
        };
        for line in BufReader::new(record).lines().skip(1) {
            let line = line.with_context(|| format!("the record from {name} is incomplete"))?;
            elsewhere.push((own_time(&line), line));
        }
        client.iter().for_each(|client| drop(note_gaps(client)));
    }

    let record = depot.stream(&path).with_context(|| cannot_read(&depot, sensor))?;
    // Nearly all come in order, and those wait in a file. Only the others are sorted in memory.
    let (mut in_order, mut newest) = (BufWriter::new(tempfile::tempfile()?), None);
    for line in BufReader::new(progress.wrap_read(record)).lines() {
        let line = line.context("the record is incomplete")?;
        if own_time(&line) < newest {
            elsewhere.push((own_time(&line), line));
        } else {
            newest = own_time(&line);
            writeln!(in_order, "{line}")?;
        }
    }
    let mut in_order = in_order.into_inner()?;
    in_order.rewind()?;
    elsewhere.sort_by_key(|it| it.0);
    let (mut out, mut elsewhere) = (BufWriter::new(io::stdout().lock()), elsewhere.into_iter().peekable());
    for line in BufReader::new(in_order).lines() {
        let line = line?;
        while let Some((_, earlier)) = elsewhere.next_if(|it| it.0 < own_time(&line)) {
            writeln!(out, "{earlier}")?;
        }
        writeln!(out, "{line}")?;
    }
    elsewhere.try_for_each(|(_, line)| writeln!(out, "{line}"))?;
    out.flush()?;
    drop(progress);
    if let [first, rest @ ..] = &unasked[..] {
        let others = if rest.is_empty() { String::new() } else { format!(" or {} other depots", rest.len()) };
        eprintln!("Could not ask {first}{others}. If {sensor} was ever there, those readings are left out.");
    }
    let lacking = note_gaps(&depot);
    if args.network()?.is_some() {
        tell_of_gaps_in_logs(&args.connect()?, period.from.unwrap_or(0))?;
    } else {
        tell_what_one_log_lacks(sensor, &lacking)?;
    }
    if pending > 0 {
        eprintln!("{pending} readings of {sensor} are pending, and are left out. `tiertrack pending list` shows them.");
    }
    if is_trimmed {
        eprintln!(
            "Some readings of {sensor} may have been trimmed from the logs. `tiertrack record` has those that were archived."
        );
    }
    Ok(())
}

/// `gaps` is the depot's own account, which is all there is without a root.
fn tell_what_one_log_lacks(sensor: &str, gaps: &Value) -> anyhow::Result<()> {
    for (first, last) in from_value::<Option<Vec<_>>>(gaps["lost"].clone())?.unwrap_or_default() {
        eprintln!("What this depot logged from {} to {} may be lost.", rfc3339(first), rfc3339(last));
    }
    if gaps["elsewhere"] == true {
        eprintln!(
            "{sensor} has also been at another depot, and what it read there is left out. `tiertrack record` has that."
        );
    }
    Ok(())
}

/// A disk that was lost may have had readings of any sensor, since that may have been there.
fn tell_of_gaps_in_logs(root: &Client, from: Time) -> anyhow::Result<()> {
    let Answers { sources, retired, .. } = from_value(root.get("/api/v1/answers?to=0")?)?;
    let has_gap = |it: &Source| it.reset_at.is_some() || it.damaged_files > 0 || it.lost.iter().any(|it| it.1 >= from);
    let depots = Vec::from_iter(sources.into_iter().chain(retired).filter(has_gap).map(|source| source.depot));
    if !depots.is_empty() {
        eprintln!(
            "After a reset or damage, these depots' logs may lack readings: {}. `tiertrack record` has those that were archived.",
            depots.join(", ")
        );
    }
    Ok(())
}

/// The header has none, and so comes first.
fn own_time(line: &str) -> Option<Time> {
    line.rsplit(',').nth(1)?.parse().ok()
}
