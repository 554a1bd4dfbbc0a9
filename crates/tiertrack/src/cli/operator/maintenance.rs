//! `tiertrack maintenance`.

use std::time::Duration;

use anyhow::Context;
use serde_json::{Value, json, to_value};
use tiertrack_query::Time;

use super::text::table;
use super::{Output, escape, label};
use crate::daemon::root::api::maintenance::{AddedWindow, NewWindow, WindowList};
use crate::utc::{self, rfc3339};

const PATH: &str = "/api/v1/maintenance";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    change: Option<Change>,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Change {
    /// Hold the pages of the sensors that have all these labels. What is still open at the end pages then.
    Add {
        /// Such as unit=freezer-3, or depot=leeds. Of a label that is repeated, any text will do.
        #[arg(required = true, value_name = "LABEL=TEXT", value_parser = label)]
        labels: Vec<(String, String)>,
        /// When it begins, if not now: 2027-01-04, 2027-01-04T09:30:00Z, or Unix milliseconds.
        #[arg(long, value_name = "TIME", value_parser = utc::parse)]
        from: Option<Time>,
        /// When it ends.
        #[arg(long, value_name = "TIME", value_parser = utc::parse, required_unless_present = "length")]
        to: Option<Time>,
        /// Or else how long it lasts, such as 2h.
        #[arg(long = "for", value_name = "LENGTH", value_parser = tiertrack_query::typed_duration, conflicts_with = "to")]
        length: Option<Duration>,
        /// What is being done.
        #[arg(long)]
        note: String,
    },
    /// End a window now.
    End { id: String },
}

pub fn run(Args { change, output }: Args) -> anyhow::Result<()> {
    let client = output.client.connect()?;
    match change {
        None => output.print(client.get(PATH)?, |WindowList { maintenance, .. }| {
            if maintenance.is_empty() {
                return "No maintenance.\n".into();
            }
            let lines = maintenance.into_iter();
            let lines =
                lines.map(|it| [it.id, it.labels.to_string(), rfc3339(it.from), rfc3339(it.to), it.by, it.note]);
            table(["id", "labels", "from", "to", "by", "note"], lines)
        }),
        Some(Change::Add { labels, from, to, length, note }) => {
            let length = length.unwrap_or_default().as_millis().try_into()?;
            // Windows go by the network's time, whatever this machine's clock says.
            let time = client.get("/api/v1/whoami")?["time"].as_i64().context("the root did not tell its time")?;
            let to = to.unwrap_or(from.unwrap_or(time).saturating_add(length));
            let asked = to_value(NewWindow { labels: labels.into_iter().collect(), from, to, note })?;
            output.print(client.post(PATH, &asked)?, |AddedWindow { window, warnings }| {
                warnings.iter().for_each(|it| eprintln!("warning: {it}"));
                format!("Pages for {} are held until {}, as {}.\n", window.labels, rfc3339(window.to), window.id)
            })
        }
        Some(Change::End { id }) => {
            client.delete(&format!("{PATH}/{}", escape(&id)))?;
            output.print(json!({ "ended": id }), |_: Value| format!("Ended {id}.\n"))
        }
    }
}
