//! Commands that release 0.2.0 committed have the same effect when this release replays them.
//!
//! After an upgrade each root replays its log from its own last snapshot. If a command then did something else, the roots
//! would disagree, and coverage that had been served could go back. `crates/sim/logs-0.2.0` has what that release committed in
//! some simulated runs, with a checksum of its state after each command. Those files must never be changed. If this test
//! fails, make the new behaviour depend on `State::is_replaying_older`.

use std::fs;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use tiertrack_query::format;
use tiertrack_root::{Command, State};

/// A snapshot, and the log entries that followed it, each with the checksum. A restore begins another.
type Stretch = (Vec<u8>, Vec<(Vec<u8>, u16)>);

/// Of all that release 0.2.0 would save, but for the format's version.
fn checksum(state: &State) -> u16 {
    let saved = format::older(|| state.snapshot());
    saved[1..].iter().fold(0, |sum, &byte| (sum.rotate_left(5) ^ u16::from(byte)).wrapping_mul(40503))
}

fn first_difference(file: &Path) -> Option<String> {
    let stretches: Vec<Stretch> =
        postcard::from_bytes(&zstd::decode_all(fs::File::open(file).unwrap()).unwrap()).unwrap();
    for (snapshot, entries) in stretches {
        let mut state = State::restore(&snapshot).unwrap();
        for (entry, expected) in entries {
            let command = Command::list_from_older(&entry).unwrap().remove(0);
            state.apply(command.clone());
            if checksum(&state) != expected {
                return Some(format!(
                    "{}, version {}: {:.600}",
                    file.display(),
                    state.version(),
                    format!("{command:?}")
                ));
            }
        }
    }
    None
}

#[test]
fn commands_of_the_last_release_are_replayed_to_the_same_state() {
    let own = || Path::new(env!("CARGO_MANIFEST_DIR")).join("logs-0.2.0");
    let folder = std::env::var_os("OLDER_LOGS").map_or_else(own, PathBuf::from);
    let files: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    let differences: Vec<_> = files.par_iter().filter_map(|file| first_difference(file)).collect();
    assert!(!files.is_empty() && differences.is_empty(), "{}", differences.join("\n"));
}
