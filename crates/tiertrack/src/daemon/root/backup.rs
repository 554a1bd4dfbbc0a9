//! A backup: the whole state at one moment, in a file that can found a new group.
//!
//! ```text
//! | "tiertrack backup 1\n" | SHA-256 of the state: 32 bytes | the state, which has a version of its own |
//! ```

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use ring::digest::{SHA256, digest};
use tiertrack_protocol::root::State;

use crate::node;
use crate::pki::{Identity, Role};

const HEADING: &[u8] = b"tiertrack backup 1\n";

pub(super) fn seal(snapshot: &[u8]) -> Vec<u8> {
    [HEADING, digest(&SHA256, snapshot).as_ref(), snapshot].concat()
}

pub(crate) fn open(backup: &[u8]) -> anyhow::Result<State> {
    let parts = backup.strip_prefix(HEADING).and_then(<[u8]>::split_first_chunk::<32>);
    let (checksum, state) = parts.context("it is not a backup in format 1, the one that this program reads")?;
    ensure!(digest(&SHA256, state).as_ref() == checksum, "it is damaged or incomplete");
    Ok(State::restore(state)?)
}

#[derive(clap::Args, Debug)]
pub struct RestoreArgs {
    /// A file that `tiertrack backup` wrote.
    file: PathBuf,
    /// The root to restore. Stop every root first, and empty their data folders.
    #[arg(long)]
    name: String,
    /// That root's data folder.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// That root's --tls folder.
    #[arg(long, value_name = "DIR")]
    tls: PathBuf,
}

pub fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    Identity::load(&args.tls, Role::Root, &args.name)?;
    let unusable = || format!("cannot use {}", args.file.display());
    let backup = fs::read(&args.file).with_context(unusable)?;
    let mut state = open(&backup).with_context(unusable)?;
    state.branch(rand::random());
    let (version, state) = (state.version(), state.snapshot());
    let rollback_marker = super::rollback_marker(&args.tls);
    node::block_on(async { Ok(tiertrack_group::restore(&args.name, &args.data, &rollback_marker, &state).await?) })?;
    println!("restored version {version}; start {} as usual, then the other roots on empty disks", args.name);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_with_any_bit_flipped_is_refused() {
        let backup = seal(&State::default().snapshot());
        open(&backup).unwrap();
        for bit in 0..8 * backup.len() {
            let mut damaged = backup.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(open(&damaged).is_err(), "bit {bit}");
        }
    }
}
