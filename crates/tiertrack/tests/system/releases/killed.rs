//! A migration that is killed at each of its writes, and run again.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use tiertrack_log::DiskLog;
use tiertrack_query::Log;

use super::network::{Upgrade, network_samples};
use super::{DEPOTS, HUBS, ROOTS, copy, harm};
use crate::common::{PROGRAM, succeeded, tiertrack};

/// Every call that changes a file or a folder, or makes a change last.
const WRITES: [&str; 16] = [
    "write",
    "pwrite64",
    "ftruncate",
    "fallocate",
    "fsync",
    "fdatasync",
    "openat",
    "mkdir",
    "mkdirat",
    "rename",
    "renameat",
    "renameat2",
    "unlink",
    "unlinkat",
    "rmdir",
    "lchown",
];

/// Migrates a folder, and is killed as it begins the `nth` such call. Says whether it got that far.
fn is_killed(folder: &Path, call: &str, nth: usize) -> bool {
    // The `?` excuses a call that this architecture lacks.
    let (trace, inject) = (format!("trace=?{call}"), format!("inject=?{call}:signal=KILL:when={nth}"));
    let mut strace = Command::new("strace");
    strace.args(["-f", "-o", "/dev/null", "-e", &trace, "-e", &inject, PROGRAM, "migrate"]).arg(folder);
    let output = strace.output().unwrap();
    output.status.code().is_none() || succeeded(output).is_empty()
}

/// Calls `check` with a copy of a folder whose migration was killed and run again, once for each place to kill it.
fn at_every_write(original: &Path, mut check: impl FnMut(&Path, &str)) -> usize {
    let mut kills = 0;
    for call in WRITES {
        for nth in 1.. {
            let scratch = tempfile::tempdir().unwrap();
            copy(original, scratch.path());
            if !is_killed(scratch.path(), call, nth) {
                break;
            }
            succeeded(tiertrack(["migrate".as_ref(), scratch.path().as_os_str()]));
            check(scratch.path(), &format!("{}, killed at {call} {nth}", original.display()));
            kills += 1;
        }
    }
    kills
}

fn migrated(original: &Path) -> tempfile::TempDir {
    let scratch = tempfile::tempdir().unwrap();
    copy(original, scratch.path());
    succeeded(tiertrack(["migrate".as_ref(), scratch.path().as_os_str()]));
    scratch
}

#[test]
fn a_depot_that_is_killed_at_any_write_ends_with_the_same_files_with_strace() {
    let contents = |folder: &Path| {
        let dump = tiertrack(["log".as_ref(), "dump".as_ref(), folder.as_os_str()]).stdout;
        (crc32fast::hash(&dump), ["note", "totals"].map(|file| fs::read(folder.join(file)).unwrap()))
    };
    for original in network_samples().into_iter().map(|sample| sample.join("d2")) {
        let whole = contents(migrated(&original).path());
        let kills = at_every_write(&original, |folder, case| assert!(contents(folder) == whole, "{case}"));
        assert!(kills > 20, "it was killed only {kills} times");
    }
}

/// Segments have random parts, so they are compared by what they hold. The reserve is only room, which a depot takes when it runs.
#[test]
fn a_log_that_is_killed_at_any_write_of_its_rewriting_ends_the_same_with_strace() {
    let contents = |folder: &Path| {
        let names = fs::read_dir(folder).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        let names = BTreeSet::from_iter(names.filter(|name| !name.ends_with(".whole") && name != "reserve"));
        let dump = succeeded(tiertrack(["log".as_ref(), "dump".as_ref(), folder.as_os_str()]));
        let log = DiskLog::open(folder).unwrap();
        (names, dump, log.tip().clone(), log.gaps(), log.note().map(Vec::from), log.totals().unwrap())
    };
    std::thread::scope(|threads| {
        for original in harm::found().into_iter().flat_map(|sample| harm::DEPOTS.map(|depot| sample.join(depot))) {
            threads.spawn(move || {
                let whole = contents(migrated(&original).path());
                let kills = at_every_write(&original, |folder, case| assert_eq!(contents(folder), whole, "{case}"));
                assert!(kills > 20, "it was killed only {kills} times");
            });
        }
    });
}

#[test]
fn a_root_that_is_killed_at_any_write_ends_with_the_same_log_with_strace() {
    let contents = |folder: &Path| {
        let older = folder.join("group.older");
        assert!(older.join("log.redb").exists());
        [folder.join("group/log.redb"), older.join("snapshot")].map(|file| fs::read(file).unwrap())
    };
    for original in network_samples().into_iter().map(|sample| sample.join("r1")) {
        // Opening a log that needs no migration changes its bytes, though not what it holds.
        let once = migrated(&original);
        let whole = [contents(once.path()), contents(migrated(once.path()).path())];
        let kills = at_every_write(&original, |folder, case| assert!(whole.contains(&contents(folder)), "{case}"));
        assert!(kills > 20, "it was killed only {kills} times");
    }
}

/// Each node finishes by itself what the command began.
#[test]
fn a_network_whose_every_node_was_killed_between_two_renames_is_whole_with_strace() {
    let mut upgrade = Upgrade::of(network_samples().last().unwrap());
    for (node, nth) in ROOTS.into_iter().zip(1..).chain(DEPOTS.into_iter().zip([1, 2, 2])) {
        let folder = &upgrade.network.node(node).data;
        assert!(is_killed(folder, "rename,?renameat", nth), "{node}");
    }
    upgrade.start(&[&ROOTS[..], &HUBS, &DEPOTS].concat());
    upgrade.assert_whole("r1");
}
