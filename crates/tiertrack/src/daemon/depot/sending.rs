//! `tiertrack log send`: gives a depot the readings in a dump. It knows those that it has already, so this can be run again.

use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::client::{Client, patiently};

/// At most half a megabyte, with the longest of names.
const AT_ONCE: usize = 2000;
const MOST_SHOWN: u64 = 20;

#[derive(Deserialize, Serialize)]
struct Row {
    sensor: String,
    time: i64,
    value: f64,
}

pub fn send(dump: &Path, depot: &Client) -> anyhow::Result<()> {
    let unreadable = || format!("cannot read {} as what `tiertrack log dump` prints", dump.display());
    let open = || rows_of(dump).with_context(unreadable);
    open()?.try_for_each(|row| row.map(drop)).with_context(unreadable)?;
    let (mut rows, mut counts, mut rejected) = (open()?.peekable(), [0; 3], 0);
    while rows.peek().is_some() {
        let batch = rows.by_ref().take(AT_ONCE).collect::<Result<Vec<_>, _>>().with_context(unreadable)?;
        let receipt = patiently(|| depot.post("/api/v1/readings?rescued=true", &json!(batch)))?;
        for (count, field) in counts.iter_mut().zip(["accepted", "duplicate", "pending"]) {
            *count += receipt[field].as_u64().context("the reply is no receipt; give a depot's URL")?;
        }
        for rejection in receipt["rejected"].as_array().into_iter().flatten() {
            rejected += 1;
            let row = rejection["index"].as_u64().and_then(|index| batch.get(index as usize));
            if let Some(Row { sensor, time, .. }) = row.filter(|_| rejected <= MOST_SHOWN) {
                eprintln!("{sensor} at {time}: {}", rejection["reason"].as_str().unwrap_or_default());
            }
        }
    }
    let [accepted, duplicate, pending] = counts;
    println!("{accepted} accepted, {duplicate} duplicate, {pending} pending, {rejected} rejected");
    ensure!(
        rejected == 0,
        "some readings were rejected, so keep the dump. Those of a sensor that has left need an administrator's token"
    );
    Ok(())
}

/// A first line is taken for the header, so without this check a reading there would be passed over.
fn rows_of(dump: &Path) -> anyhow::Result<impl Iterator<Item = csv::Result<Row>>> {
    let mut reader = csv::Reader::from_path(dump)?;
    let header = reader.headers()?;
    ensure!(
        ["sensor", "time", "value"].into_iter().all(|name| header.iter().any(|it| it == name)),
        "its first line must be a header with `sensor`, `time` and `value`, as `log dump` writes. \
         For any other file, use `tiertrack import`"
    );
    Ok(reader.into_deserialize())
}
