//! `tiertrack answers`, once or for as long as someone watches.

use std::io::{self, Write};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use console::{Term, truncate_str};
use tiertrack_protocol::answers::{Answer, Answers, Numbers, Row};

use super::text::{behind, group, number, table};
use super::{Output, escape};
use crate::client::{self, Client};
use crate::utc::rfc3339;

const REFRESH: Duration = Duration::from_secs(1);
/// A screen must not go on showing old answers as if they were current.
const LOST: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The queries to show. By default, all.
    #[arg(value_name = "QUERY")]
    queries: Vec<String>,
    // Keeps the answers current on a terminal. Off so that the command ends. Turn it on where there is no browser. No
    // gain was measured, and the journal has no entry for it.
    /// Show them again every second, and say so when the root stops answering.
    #[arg(long, short)]
    watch: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(Args { queries, watch, output }: Args) -> anyhow::Result<()> {
    let wanted: Vec<_> = queries.iter().map(|name| format!("query={}", escape(name))).collect();
    let (client, path) = (output.client.connect()?, format!("/api/v1/answers?{}", wanted.join("&")));
    if watch { follow(client, path, &output) } else { output.print(client.get(&path)?, describe) }
}

fn follow(client: Client, path: String, output: &Output) -> anyhow::Result<()> {
    // With no room in the channel, a reader that pauses finds at most one old snapshot, under its own time.
    let (sender, replies) = mpsc::sync_channel(0);
    thread::spawn(move || {
        while sender.send(client.get(&path)).is_ok() {
            thread::sleep(REFRESH);
        }
    });
    let screen = Some(Term::stdout()).filter(|screen| screen.is_term() && !output.json);
    loop {
        let reply = match replies.recv_timeout(LOST) {
            Ok(Err(error @ (client::Error::Refused { status: 400..500, .. } | client::Error::Token))) => {
                return Err(error.into());
            }
            Ok(reply) => reply.map_err(|error| error.to_string()),
            Err(_) => Err("the root is not answering".into()),
        };
        match (reply.map_err(|why| format!("NOT LIVE: {why}")), &screen) {
            (Ok(reply), Some(screen)) => draw(screen, &describe(serde_json::from_value(reply)?))?,
            (Ok(reply), None) => output.print(reply, describe)?,
            (Err(warning), Some(screen)) => draw(screen, &warning)?,
            (Err(warning), None) => eprintln!("{warning}"),
        }
    }
}

/// Replaces the screen with as much of `text` as fits.
fn draw(mut screen: &Term, text: &str) -> io::Result<()> {
    let (height, width) = screen.size();
    let room = usize::from(height).saturating_sub(2);
    let mut lines: Vec<_> = text.lines().take(room).map(|line| truncate_str(line, width.into(), "…")).collect();
    if let more @ 1.. = text.lines().count() - lines.len() {
        lines.push(format!("and {more} more rows: name the queries that you want").into());
    }
    screen.clear_screen()?;
    writeln!(screen, "{}", lines.join("\n"))
}

fn describe(Answers { time, sources, answers, .. }: Answers) -> String {
    let line = |(answer, row, (alias, numbers)): (&Answer, &Row, (&str, Numbers))| {
        let since = answer.partial_since(row);
        // Until its first window starts, a sliding row covers no time at all.
        let shown = |value: Option<f64>| value.filter(|_| since.is_none_or(|since| since <= time));
        [
            [&answer.query, alias].join(" ").trim_end().into(),
            [group(&row.group), since.or(row.window).map(start).unwrap_or_default()].join(" ").trim().into(),
            // Before the value, so that a narrow screen never cuts it off and leaves the value.
            state(answer, row, time),
            number(shown(numbers.value), f64::round),
            number(shown(numbers.low), f64::floor),
            number(shown(numbers.high), f64::ceil),
            behind(time, row.covered_to),
        ]
    };
    let rows = answers.iter().flat_map(|answer| answer.rows.iter().map(move |row| (answer, row)));
    let rows = rows.flat_map(|(answer, row)| row.numbers(&answer.aliases).map(move |it| (answer, row, it)));
    let rows = table(["query", "row", "state", ">value", ">low", ">high", ">behind"], rows.map(line));
    let stale = sources.iter().filter(|source| source.stale).count();
    format!("At {}, with {stale} of {} depots stale:\n{rows}", rfc3339(time), sources.len())
}

fn start(window: i64) -> String {
    rfc3339(window).replace(".000", "")
}

fn state(answer: &Answer, row: &Row, time: i64) -> String {
    let unsettled = if answer.over.is_some() { "sliding" } else { "unsettled" };
    let partial = |since| format!("{} {}", if since > time { "NOTHING UNTIL" } else { "ONLY SINCE" }, start(since));
    let words = [
        (row.covered_to.is_none() && row.stale_sources == 0 && !row.settled).then(|| "NO SENSORS".into()),
        (row.held && !row.settled).then(|| "HELD".into()),
        (row.stale_sources > 0 && !row.settled).then(|| format!("{} STALE", row.stale_sources)),
        row.window.map(|_| if row.settled { "settled" } else { unsettled }.into()),
        answer.partial_since(row).map(partial),
        row.superseded.then(|| "SUPERSEDED".into()),
        (row.no_readings == Some(true)).then(|| "NO READINGS".into()),
        row.certain.map(|certain| if certain { "certain" } else { "possible" }.into()),
        (!row.lacks.is_empty()).then(|| format!("LACKS {}", row.lacks.join(" "))),
    ];
    let words: Vec<String> = words.into_iter().flatten().collect();
    if words.is_empty() { "current".into() } else { words.join(", ") }
}
