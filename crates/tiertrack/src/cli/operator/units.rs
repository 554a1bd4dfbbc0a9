//! `tiertrack units`.

use std::collections::BTreeMap;

use tiertrack_protocol::inquiry::{Unit, Units};

use super::text::{spinner, table};
use super::{Output, escape};
use crate::utc::rfc3339;

#[derive(clap::Args)]
pub struct Args {
    query: String,
    /// The row: a value for each column of the query's GROUP BY.
    #[arg(value_name = "COLUMN=VALUE", value_parser = label)]
    group: Vec<(String, String)>,
    #[command(flatten)]
    output: Output,
}

fn label(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(column, value)| (column.into(), value.into())).ok_or("write it as in region=r01")
}

pub fn run(Args { query, group, output }: Args) -> anyhow::Result<()> {
    let group = serde_json::to_string(&BTreeMap::from_iter(group))?;
    let reply = {
        let _waiting = spinner("Asking the depots");
        output.client.connect()?.get(&format!("/api/v1/units?query={}&group={}", escape(&query), escape(&group)))?
    };
    output.print(reply, |Units { units, unreachable, truncated }| {
        let line = |unit: Unit| [unit.sensor, unit.depot, unit.value.to_string(), rfc3339(unit.time)];
        let mut text = table(["sensor", "depot", ">value", "read at"], units.into_iter().map(line));
        if truncated {
            text += "INCOMPLETE: there are more than these.\n";
        }
        if !unreachable.is_empty() {
            text += &format!("INCOMPLETE: could not reach {}.\n", unreachable.join(", "));
        }
        text
    })
}
