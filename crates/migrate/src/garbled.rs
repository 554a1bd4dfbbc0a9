//! Whatever is given as an earlier release's note, totals or backup is read or refused, and causes no panic. Their checksums are
//! bypassed, since those would refuse nearly all of it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use tiertrack_log::{Directory, DiskLog};
use tiertrack_mutation::{garble, seeds};
use tiertrack_protocol::Cursor;
use tiertrack_query::{Log, SavedEvaluator};
use tiertrack_root::State;

use crate::{Release, Value, depot};

const RELEASES: [&str; 3] = ["523ac1b", "0.2.0", "0.3.0"];
const WITH_SHAPES: [(Release, &str); 2] = [(Release::V0_2, "0.2.0"), (Release::V0_3, "0.3.0")];
/// A backup's heading and checksum.
const BEFORE_SNAPSHOT: usize = "tiertrack backup 1\n".len() + 32;

fn sample(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../tiertrack/tests/samples").join(release)
}

fn log_of(release: &str) -> DiskLog {
    DiskLog::draft(Arc::new(Directory::inspect(&sample(release).join("d1")).unwrap())).unwrap()
}

fn survives(samples: &[Vec<u8>], is_read: impl Fn(&[u8]) -> bool) {
    assert!(samples.iter().all(|good| is_read(good)));
    for mut choices in seeds(1500) {
        is_read(&garble(&samples[choices.below(samples.len())], &mut choices));
    }
}

#[test]
fn a_garbled_note_of_any_release_is_read_or_refused() {
    survives(&RELEASES.map(|it| log_of(it).note().unwrap().to_vec()), |note| matches!(depot::note(note), Ok(Some(_))));
}

/// Its first byte is its format.
fn reads<T: DeserializeOwned>(release: Release, name: &'static str, stored: &[u8]) {
    survives(&[stored[1..].to_vec()], |bytes| release.decode(name, bytes).and_then(Value::read::<T>).is_ok());
}

#[test]
fn garbled_totals_are_read_or_refused() {
    for (release, name) in WITH_SHAPES {
        reads::<(Cursor, SavedEvaluator)>(release, "Totals", &log_of(name).totals().unwrap().unwrap());
    }
}

/// Only the reading is tried. A state that has a true checksum and contradicts itself then fails the root's assertions.
#[test]
fn a_garbled_backup_is_read_or_refused() {
    for (release, name) in WITH_SHAPES {
        reads::<State>(release, "State", &fs::read(sample(name).join("roots.backup")).unwrap()[BEFORE_SNAPSHOT..]);
    }
}
