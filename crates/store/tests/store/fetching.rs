//! A log is fetched back whole from any stores that have it between them, and never mixed with a fork of it.

use fastrand::Rng;
use tiertrack_protocol::fetch::{Fetched, Walk, Want};
use tiertrack_protocol::validate::check_answer;
use tiertrack_query::{Batch, Log as _, MemoryLog, Reading};
use tiertrack_records::fetch::{Answer, Ask, End, Filter, Totals, TotalsPart};
use tiertrack_store::{Limits, MemoryDisk, Origins, Store, Write};

use crate::logs::{HOUR, Log, SMALL, lines, open, tidy};

/// Asks as a depot does, in pieces of a few hundred bytes, and checks each answer as it does.
fn fetch(stores: &mut [Store], want: Want, own: &MemoryLog, rng: &mut Rng) -> Fetched {
    let mut walk = Walk::new(want);
    walk.begin(own);
    while let Some(ask) = walk.ask() {
        rng.shuffle(stores);
        let has_moved_on = stores.iter_mut().any(|store| {
            let answer = match (store.fetch("d1", &Origins::All, ask), ask) {
                (Answer::Records(mut traced), _) => Answer::Records(traced.split_off_bytes(rng.usize(20..600))),
                (Answer::Totals(totals), Ask::Totals { offset, .. }) => Answer::Totals(totals.part(offset, 300)),
                (Answer::Totals(totals), _) => Answer::Totals(totals.part(0, 0)),
                (answer, _) => answer,
            };
            assert_eq!(check_answer(ask, &answer), Ok(()), "{ask:?} {answer:?}");
            walk.take(answer, Some(own));
            walk.ask() != Some(ask)
        });
        if !has_moved_on {
            walk.do_without();
        }
    }
    walk.into_fetched()
}

/// Three stores that each have some reports of a log of several boots, and of its forks. One in `lost` of those is nowhere.
fn scattered(rng: &mut Rng, lost: u32) -> (Vec<Store>, Log, Vec<Log>) {
    let mut stores = Vec::from_iter((0..3).map(|_| open(&MemoryDisk::default(), SMALL)));
    let (mut log, mut forks) = (Log::new("d1"), Vec::new());
    for _ in 0..60 {
        if rng.u8(..10) == 0 {
            let mut fork = log.clone();
            stores[rng.usize(..3)].write(vec![fork.grow(rng, 20), fork.grow(rng, 20)]);
            forks.push(fork);
            log.boot += 1;
        }
        let (write, store) = (log.grow(rng, 20), &mut stores[rng.usize(..3)]);
        store.write(Vec::from_iter((rng.u32(..lost) > 0).then_some(write)));
        tidy(store);
    }
    (stores, log, forks)
}

fn totals_at(log: &Log, place: usize) -> Totals {
    let End { mark, time } = End::of(&log.stretches[place]);
    Totals { time: time + 5, mark, bytes: vec![place as u8; 1000] }
}

fn keep(store: &mut Store, totals: &Totals) {
    let write = Write { depot: "d1".into(), origin: None, stretches: Vec::new(), totals: Some(totals.clone()) };
    assert_eq!(store.write(vec![write]), [true]);
    tidy(store);
}

fn rebuild(log: &Log) -> Want {
    Want::Rebuild { end: log.end(), time: log.time + 10_000 }
}

#[test]
fn an_empty_disk_gets_the_newest_totals_of_its_own_log_and_all_that_follows_them() {
    for seed in 0..100 {
        let rng = &mut Rng::with_seed(seed);
        let (mut stores, log, forks) = scattered(rng, u32::MAX);
        for fork in &forks {
            keep(&mut stores[0], &totals_at(fork, fork.stretches.len() - 1));
        }
        let whole = fetch(&mut stores, rebuild(&log), &MemoryLog::new(), rng);
        assert_eq!((lines(&whole.stretches), whole.totals, whole.holes), (lines(&log.stretches), None, vec![]));

        let place = rng.usize(45..60);
        [place - 9, place].into_iter().for_each(|place| keep(&mut stores[1], &totals_at(&log, place)));
        let fetched = fetch(&mut stores, rebuild(&log), &MemoryLog::new(), rng);
        let from = fetched.totals.as_ref().map_or(0, |totals| usize::from(totals.bytes[0]) + 1);
        assert!(from == place + 1 || !forks.is_empty(), "seed {seed}");
        assert!(fetched.totals.is_none_or(|totals| totals == totals_at(&log, from - 1)), "seed {seed}");
        assert_eq!(lines(&fetched.stretches), lines(&log.stretches[from..]), "seed {seed}");
    }
}

#[test]
fn a_disk_with_a_fork_gets_only_what_follows_the_last_record_that_they_share() {
    for seed in 0..100 {
        let rng = &mut Rng::with_seed(seed);
        let (mut stores, log, forks) = scattered(rng, u32::MAX);
        for fork in forks.iter().filter(|fork| fork.stretches.len() > 2) {
            let (mut own, shared) = (MemoryLog::new(), fork.stretches.len() - 2);
            for (batch, time) in fork.stretches.iter().flat_map(|it| it.batches.clone()).zip(0..) {
                let readings = batch.readings.iter().map(|&reading| Reading { time, ..reading }).collect();
                own.append_batch(Batch { readings, ..batch }).unwrap();
            }
            let fetched = fetch(&mut stores, rebuild(&log), &own, rng);
            assert_eq!(fetched.shared, Some(log.stretches[shared].after), "seed {seed}");
            assert_eq!(lines(&fetched.stretches), lines(&log.stretches[shared..]), "seed {seed}");

            let quiet = Want::Rebuild { end: log.stretches[shared].parent, time: log.time };
            let fetched = fetch(&mut [], quiet, &own, rng);
            assert_eq!(own.tip_at(fetched.shared.unwrap()).unwrap().mark, log.stretches[shared].parent);
        }
    }
}

#[test]
fn a_search_gives_all_that_matches_or_names_the_hole_that_it_is_in() {
    for seed in 0..400 {
        let (rng, is_whole) = (&mut Rng::with_seed(seed), seed % 2 == 0);
        let (mut stores, log, _) = scattered(rng, if is_whole { u32::MAX } else { 15 });
        let (after, to) = (rng.i64(-1..log.time / 2), rng.i64(log.time / 2..log.time + 5000));
        let own_times = rng.bool().then(|| (after + 5000, after + 25_000));
        let want = Want::Records { end: log.end(), after, to, own_times };
        let Fetched { stretches, holes, .. } = fetch(&mut stores, want, &MemoryLog::new(), rng);
        assert!(holes.is_empty() || !is_whole, "seed {seed}");
        let mut given = lines(&stretches).into_iter().peekable();
        for line in lines(&log.stretches).into_iter().filter(|line| after < line.1 && line.1 <= to) {
            let matches = own_times.is_none_or(|it| line.2.as_ref().is_ok_and(|own| (it.0..=it.1).contains(&own.time)));
            let is_in_hole = holes.iter().any(|hole| hole.after < line.1 && line.1 <= hole.to);
            assert!(given.next_if_eq(&line).is_some() || is_in_hole || !matches, "seed {seed}: {line:?}");
        }
        assert_eq!(given.next(), None, "seed {seed}");
    }
}

#[test]
fn the_end_of_every_fork_is_listed() {
    let (mut stores, _, forks) = scattered(&mut Rng::with_seed(1), u32::MAX);
    let answers = stores.iter_mut().map(|store| store.fetch("d1", &Origins::All, Ask::Ends { archived_after: None }));
    let ends = Vec::from_iter(answers.flat_map(|it| if let Answer::Ends(ends) = it { ends } else { Vec::new() }));
    assert!(forks.len() > 2 && forks.iter().all(|fork| ends.contains(&End { mark: fork.end(), time: fork.time })));
}

#[test]
fn another_hub_is_given_only_the_shelves_that_it_may_read() {
    let (mut store, mut log) = (open(&MemoryDisk::default(), Limits::DEFAULT), Log::new("d1"));
    let write = log.grow(&mut Rng::with_seed(1), 5);
    store.write(vec![Write { origin: Some("h2".into()), totals: Some(totals_at(&log, 0)), ..write }]);
    let records = Ask::Records { end: End::of(&log.stretches[0]), filter: Filter::between(-1, log.time) };
    for ask in [records, Ask::NewestTotals { by: log.time + 5 }, Ask::Ends { archived_after: None }] {
        let gives = |origin: Option<&str>| {
            let answer = store.fetch("d1", &Origins::Only(origin.map(Into::into)), ask);
            ![Answer::NOTHING, Answer::Ends(Vec::new())].contains(&answer)
        };
        assert_eq!([None, Some("h3"), Some("h2")].map(gives), [false, false, true], "{ask:?}");
    }
}

#[test]
fn totals_outlast_restarts_and_merges_and_go_with_the_records_of_their_age() {
    let (disk, mut log, rng) = (MemoryDisk::default(), Log::new("d1"), &mut Rng::with_seed(1));
    for place in 0..40 {
        let mut store = open(&disk, SMALL);
        store.write(vec![log.grow(rng, 50)]);
        keep(&mut store, &totals_at(&log, place));
        tidy(&mut store);
    }
    let mut store = open(&disk, SMALL);
    for totals in (0..40).map(|place| totals_at(&log, place)) {
        let found = store.fetch("d1", &Origins::All, Ask::NewestTotals { by: totals.time });
        assert_eq!(found, Answer::Totals(TotalsPart::whole(totals)));
    }
    log.assert_whole(&mut store);
    store.set_uptime(200 * HOUR);
    tidy(&mut store);
    assert_eq!(store.fetch("d1", &Origins::All, Ask::NewestTotals { by: log.time }), Answer::NOTHING);
}
