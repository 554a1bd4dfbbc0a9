//! A read that fails costs time, and never data.

use std::collections::BTreeMap;
use std::io;

use tiertrack_log::{Disk, DiskLog, Scrub};
use tiertrack_query::{Batch, Cut, Gap, Log, Time};

use crate::copies::{COPY, MIRROR, SEGMENT, old_files, spoil};
use crate::faulty_disk::FaultyDisk;
use crate::guarded::{append, named, open, read, sample};

type Files = BTreeMap<String, Vec<u8>>;

/// Does what a depot does: it hands each error to the log, and tries again.
fn persist<T>(log: &mut DiskLog, work: impl Fn(&mut DiskLog) -> io::Result<T>) -> T {
    let mut attempt = || {
        let outcome = Scrub::default().step(log, 0, None).and_then(|()| work(log));
        outcome.inspect_err(|error| drop(log.recover(error))).ok()
    };
    (0..100).find_map(|_| attempt()).expect("it goes on failing")
}

fn line(log: &mut DiskLog) -> io::Result<Vec<Batch>> {
    log.reader().scan(-1, Time::MAX)?.collect()
}

#[derive(Debug, PartialEq)]
struct Outcome {
    line: Vec<Batch>,
    gaps: Vec<Gap>,
    cuts: Vec<Cut>,
    note: Option<Vec<u8>>,
    /// After a rebase.
    offered: Vec<Batch>,
    has_totals: bool,
}

/// Starts, reads everything, rebases, and offers what that left behind.
fn run(disk: &FaultyDisk) -> Outcome {
    let log = &mut (0..100).find_map(|_| open(disk).ok()).expect("it does not open");
    let (line, gaps, cuts, note) = (persist(log, line), log.gaps(), log.cuts(), log.note().map(Vec::from));
    let shared = line[line.len() * 3 / 4].logged_at;
    persist(log, |log| log.rebase(shared, None, &[Batch::of_readings(200, 8, Vec::new())]));
    let branches = log.branches();
    let offer = |id| (persist(log, |log| log.branch(id)), persist(log, |log| log.mark_offered(id))).0;
    let offered = branches.into_iter().flat_map(offer).collect();
    Outcome { line, gaps, cuts, note, offered, has_totals: disk.files().contains_key("totals") }
}

fn files_of(batches: Time) -> Files {
    let disk = FaultyDisk::default();
    let mut log = sample(&disk, batches);
    log.save_note(&[7; 50]).and_then(|()| log.save_totals(batches * 2 / 3, b"totals")).unwrap();
    crate::recovery::scrub(&mut log);
    disk.files()
}

#[test]
fn reads_that_fail_for_a_moment_change_nothing_even_beside_real_damage() {
    type Harm = fn(&mut Files);
    let harms: [(Time, Harm); 8] = [
        (15, |_| ()),
        (100, |_| ()),
        (15, |files| spoil(files, SEGMENT, 70, 20)),
        (100, |files| spoil(files, SEGMENT, 10, 20)),
        (15, |files| files.get_mut(SEGMENT).unwrap().truncate(200)),
        (15, |files| [SEGMENT, MIRROR].into_iter().for_each(|name| files.get_mut(name).unwrap().truncate(200))),
        (15, |files| [SEGMENT, MIRROR].into_iter().for_each(|name| spoil(files, name, 240, 20))),
        (15, |files| spoil(files, "note", 10, 20)),
    ];
    for (place, (batches, harm)) in harms.into_iter().enumerate() {
        let mut files = files_of(batches);
        harm(&mut files);
        let control = FaultyDisk::holding(files.clone());
        let expected = run(&control);
        let reads = control.state().reads;
        for failing in (0..reads).flat_map(|first| [1, 2, 5, 30].map(|count| first..first + count)) {
            let disk = FaultyDisk::holding(files.clone());
            disk.state().failing_reads = failing.clone();
            assert_eq!(run(&disk), expected, "harm {place}, reads {failing:?}");
            assert!(named(&disk.files(), ".damaged").iter().all(|name| control.files().contains_key(name)));
        }
    }
}

#[test]
fn one_bad_sector_is_made_good_from_a_mirror_or_a_copy() {
    for (batches, name) in [(15, SEGMENT), (15, MIRROR), (100, SEGMENT), (100, COPY)] {
        for restarts in [false, true] {
            let disk = FaultyDisk::default();
            disk.state().machine_boot = Some("boot".into());
            let mut log = sample(&disk, batches);
            disk.set_unreadable(&[name]);
            if restarts {
                log = open(&disk).unwrap();
            }
            assert_eq!(read(&mut log).len() as Time, batches);
            append(&mut log, 200, 8).unwrap();
            let mut log = open(&disk).unwrap();
            assert_eq!((read(&mut log).len() as Time, log.damaged_files()), (batches + 1, 0));
        }
    }
}

#[test]
fn a_mirror_that_may_be_short_does_not_stand_in_for_a_segment_that_cannot_be_read() {
    let disk = FaultyDisk::default();
    drop(sample(&disk, 15));
    let disk = disk.with_only_what_is_synced();
    disk.set_unreadable(&[SEGMENT]);
    assert!(open(&disk).is_err_and(|error| error.to_string().contains("rename it to 0000000000.log.damaged")));
    disk.set_unreadable(&[]);
    assert_eq!(read(&mut open(&disk).unwrap()).len(), 15);
}

#[test]
fn a_segment_that_stays_unreadable_is_shown_until_it_can_be_read_or_is_given_up() {
    for is_given_up in [false, true] {
        let (files, aside) = (old_files(), format!("{SEGMENT}.damaged"));
        let disk = FaultyDisk::holding(files.clone());
        let (mut log, mut scrub, mut now) = (open(&disk).unwrap(), Scrub::default(), (0..).step_by(250));
        let mut shown_soon = |log: &mut DiskLog| {
            for now in now.by_ref().take(120) {
                drop(scrub.step(log, now, Some(Time::MAX)).map_err(|error| log.recover(&error)));
            }
            (log.damaged_files(), log.gaps().len())
        };
        disk.set_unreadable(&[SEGMENT, COPY]);
        assert_eq!(shown_soon(&mut log), (1, 0));
        append(&mut log, 200, 8).unwrap();
        if is_given_up {
            disk.rename(SEGMENT, &aside).unwrap();
            assert_eq!(shown_soon(&mut log), (2, 0), "its copy may yet be read");
            disk.remove(COPY).unwrap();
            assert_eq!((shown_soon(&mut log), &disk.files()[&aside]), ((1, 1), &files[SEGMENT]));
        } else {
            disk.set_unreadable(&[]);
            assert_eq!((shown_soon(&mut log), read(&mut log).len()), ((0, 0), 101));
        }
    }
}
