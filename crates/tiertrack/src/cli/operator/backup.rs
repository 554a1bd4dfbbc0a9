//! `tiertrack backup`.

use std::io::Read;
use std::path::PathBuf;

use anyhow::Context;

use super::ClientArgs;
use crate::daemon::root::backup::open;
use crate::files::{self, Readers};

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The file to write.
    file: PathBuf,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut backup = Vec::new();
    args.client.connect()?.stream("/api/v1/backup")?.read_to_end(&mut backup)?;
    let version = open(&backup).context("the backup that arrived cannot be used")?.version();
    let file = args.file.display();
    files::replace(&args.file, &backup, Readers::Owner).with_context(|| format!("cannot write {file}"))?;
    println!("saved version {version} in {file} ({} bytes)", backup.len());
    Ok(())
}
