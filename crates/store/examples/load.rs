//! Gives the store the traffic of the largest hub, as fast as it will take it, and prints what that cost.
//!
//! `cargo run --release -p tiertrack-store --example load -- FOLDER DEPOTS MINUTES`

use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, fs};

use fastrand::Rng;
use tiertrack_query::{Batch, Mark, Reading, Stretch, Time};
use tiertrack_store::{Folder, Limits, Query, Store, Write};

const BEAT: Time = 2000;
/// Reports come over a few hundred milliseconds of each beat, and so in about this many syncs.
const SYNCS_IN_BEAT: usize = 20;
const START: Time = 1_800_000_000_000;

struct Depot {
    name: String,
    /// Each one's period, when it is next due, and its value.
    sensors: Vec<(Time, Time, i64)>,
    mark: Mark,
    boot: u64,
    last: Time,
}

impl Depot {
    /// Five in six are small, with slow sensors. Times jitter, and probes are noisy.
    fn new(number: usize, rng: &mut Rng) -> Depot {
        let count = match rng.u32(..300) {
            0..250 => rng.usize(2..=60),
            250..297 => rng.usize(1000..1400),
            _ => 2000,
        };
        let sensor = |_| {
            let period = match rng.u32(..100) {
                0 if count > 60 => rng.i64(1000..=3000),
                0..=40 => 60_000,
                _ => 600_000,
            };
            (period, START + rng.i64(0..period), rng.i64(2000..8000))
        };
        let sensors = (0..count).map(sensor).collect();
        Depot { name: format!("d{number:05}"), sensors, mark: Mark::default(), boot: rng.u64(..), last: -1 }
    }

    fn report(&mut self, now: Time, rng: &mut Rng) -> Option<Write> {
        let mut readings = Vec::new();
        for (sensor, (period, due, value)) in (0..).zip(&mut self.sensors).filter(|(_, sensor)| sensor.1 <= now) {
            readings.push(Reading { sensor, time: *due + rng.i64(-5..=5), value: *value });
            (*due, *value) = (*due + *period, *value + 100 * rng.i64(-1..=1));
        }
        let batch =
            Some(Batch::of_readings(now - rng.i64(0..1000), self.boot, readings)).filter(|it| !it.is_empty())?;
        let after = std::mem::replace(&mut self.last, batch.logged_at);
        let stretch = Stretch { parent: self.mark, after, batches: vec![batch] };
        self.mark = stretch.end();
        Some(Write { depot: self.name.clone(), origin: None, stretches: vec![stretch], totals: None })
    }
}

fn open(folder: &Path) -> Store {
    Store::open(Box::new(Folder::new(folder)), Limits::DEFAULT).unwrap()
}

/// The number that follows a word in one of this process's files under /proc.
fn figure(file: &str, word: &str) -> f64 {
    let text = fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.split_whitespace().skip_while(|it| *it != word).nth(1).unwrap().parse().unwrap()
}

fn main() {
    let args = Vec::from_iter(env::args().skip(1));
    let (folder, depots, minutes) = (Path::new(&args[0]), args[1].parse().unwrap(), args[2].parse::<Time>().unwrap());
    let rng = &mut Rng::with_seed(1);
    fs::create_dir(folder).expect("the folder must be new");
    let mut depots = Vec::from_iter((0..depots).map(|number| Depot::new(number, rng)));
    let (mut store, end) = (open(folder), START + minutes * 60_000);
    let (mut syncs, mut upkeep, mut longest) = (Vec::new(), Duration::ZERO, Duration::ZERO);
    for now in (START..=end).step_by(BEAT as usize) {
        let mut writes = Vec::from_iter(depots.iter_mut().filter_map(|depot| depot.report(now, rng)));
        rng.shuffle(&mut writes);
        for group in writes.chunks(writes.len().div_ceil(SYNCS_IN_BEAT).max(1)) {
            let began = Instant::now();
            assert!(!store.write(group.to_vec()).contains(&false), "{:?}", store.health());
            syncs.push(began.elapsed());
        }
        store.set_uptime(Duration::from_millis((now - START) as u64));
        loop {
            let began = Instant::now();
            let has_more = store.tend();
            (upkeep, longest) = (upkeep + began.elapsed(), longest.max(began.elapsed()));
            if !has_more {
                break;
            }
        }
    }
    let blocks = store.health().blocks;
    drop(store);
    syncs.sort();
    let (seconds, records) = (minutes as f64 * 60.0, depots.iter().map(|depot| depot.mark.count).sum::<u64>() as f64);
    let bytes: u64 = fs::read_dir(folder).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum();
    println!(
        "{:.0} records/s; on disk {:.0} MB, {:.2} B a record",
        records / seconds,
        bytes as f64 / 1e6,
        bytes as f64 / records
    );
    println!(
        "written {:.2} MB/s; peak memory {:.0} MB",
        figure("io", "wchar:") / seconds / 1e6,
        figure("status", "VmHWM:") / 1e3
    );
    let share = |time: Duration| 100.0 * time.as_secs_f64() / seconds;
    let (median, p99) = (syncs[syncs.len() / 2], syncs[syncs.len() * 99 / 100]);
    println!("writes take {:.1}% of the time: median {median:.1?}, p99 {p99:.1?}", share(syncs.iter().sum()));
    println!("upkeep takes {:.1}%: longest step {longest:.1?}", share(upkeep));

    let began = Instant::now();
    let mut store = open(folder);
    println!("opening {blocks} blocks takes {:.1?}", began.elapsed());
    let began = Instant::now();
    depots.iter().for_each(|depot| _ = store.read(&Query::new(&depot.name, depot.mark, end - 60_000, end)));
    println!("reading a depot's last minute takes {:.1?}", began.elapsed() / depots.len() as u32);
    for depot in depots.iter().step_by(30) {
        let stretches = store.read(&Query::new(&depot.name, depot.mark, -1, end)).stretches;
        assert_eq!(stretches.iter().map(Stretch::len).sum::<usize>() as u64, depot.mark.count);
    }
}
