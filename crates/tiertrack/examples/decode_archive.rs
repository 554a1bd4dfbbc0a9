//! Decodes a period of an archive on every core, and does nothing with the readings. No question about them all can be quicker.
//!
//!     cargo run --release --example decode_archive -- file:///tmp/archive FROM TO

use anyhow::{Context, Result};
use tiertrack_archive::{Archive, Need};

fn main() -> Result<()> {
    tiertrack::heap::keep_pages();
    decode()
}

#[tokio::main(worker_threads = 2)]
async fn decode() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [url, from, to] = <[String; 3]>::try_from(arguments).ok().context("give a URL and two Unix milliseconds")?;
    let scanner = Archive::open(&url.parse()?)?.scanner().await?;
    let findings = scanner.scan(from.parse()?..to.parse()?, |_| Need::Readings, |_, _| anyhow::Ok(())).await?;
    println!("{} readings", findings.readings);
    Ok(())
}
