//! What a depot's records add to its reports: `cargo run --release -p tiertrack-lab --example records_on_the_link`.
//!
//! It plays an hour of the standard workload into a log, and encodes every report with its records and without them.

use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiertrack::workload::generate::Shape;
use tiertrack::workload::sensors::{Profile, Traces};
use tiertrack_depot::extract;
use tiertrack_protocol::Cursor;
use tiertrack_protocol::message::{DepotReport, DepotToHub, Wanted};
use tiertrack_protocol::wire::Encoder;
use tiertrack_query::{Log, MemoryLog, Reading, Time};
use tiertrack_records::pack;

const START: Time = 1_798_963_200_000;
const SECONDS: Time = 3600;
const BEAT: Time = 2000;

#[derive(Clone, Copy)]
struct Variant {
    name: &'static str,
    /// How far each reading's time and value may be off, either way.
    jitter: Time,
    noise: i64,
    /// How many of the workload's depots log into one, and how many seconds apart each sensor reads.
    merged: usize,
    every: Time,
}

fn main() {
    let plain = Variant { name: "standard", jitter: 0, noise: 0, merged: 1, every: 1 };
    println!("variant | sensors | warm B/s | cold B/s | bits a reading | 20 minutes, KB | encoding, ns a reading");
    for variant in [
        plain,
        Variant { name: "times ±5 ms", jitter: 5, ..plain },
        Variant { name: "times ±200 ms", jitter: 200, ..plain },
        Variant { name: "times ±5 ms, noise 0.001", jitter: 5, noise: 30, ..plain },
        Variant { name: "large, every minute", merged: 500, every: 60, ..plain },
        Variant { name: "large, every minute, ±200 ms", merged: 500, every: 60, jitter: 200, ..plain },
    ] {
        let logs = Vec::from_iter((0..if variant.merged > 1 { 1 } else { 8 }).map(|first| log_of(variant, first)));
        let (mut warm, mut cold, mut backlog, mut took) = (0, 0, 0, Duration::ZERO);
        for log in &logs {
            let (mut with, mut without) = (Encoder::default(), Encoder::default());
            for time in (START..START + 1000 * SECONDS).step_by(BEAT as usize) {
                let records =
                    extract(log, Wanted { after: time, to: time + BEAT, skip: 0 }, None).expect("it is in memory");
                cold += pack(records.batches()).len();
                let bare =
                    DepotReport { cursor: Cursor { time: time + BEAT, ..Cursor::START }, ..DepotReport::default() };
                let (report, began) =
                    (DepotToHub::Report(DepotReport { records: Some(records), ..bare.clone() }), Instant::now());
                warm += with.encode(&report).len();
                took += began.elapsed();
                warm -= without.encode(&DepotToHub::Report(bare)).len();
            }
            let mut wanted = Wanted { after: START, to: START + 1_200_000, skip: 0 };
            let mut link = Encoder::default();
            while wanted.after < wanted.to {
                let piece = extract(log, wanted, Some(16_000)).expect("it is in memory");
                (wanted.after, wanted.skip) = (piece.to, piece.stretches.last().map_or(0, |it| it.end().count));
                backlog += link.encode(&DepotToHub::Records(piece)).len();
            }
        }
        let (count, readings) = (logs.len() as f64, logs.iter().map(|log| log.tip().readings()).sum::<u64>() as f64);
        let sensors = logs.iter().map(|log| log.tip().last.len()).sum::<usize>() as f64 / count;
        let rate = |bytes: usize| bytes as f64 / count / SECONDS as f64;
        println!(
            "{} | {sensors:.0} | {:.1} | {:.1} | {:.2} | {:.1} | {:.0}",
            variant.name,
            rate(warm),
            rate(cold),
            8.0 * warm as f64 / readings,
            backlog as f64 / count / 1000.0,
            took.as_nanos() as f64 / readings,
        );
    }
}

fn log_of(variant: Variant, first: usize) -> MemoryLog {
    let fleet = Shape::new(14, 1).fleet();
    let mut traces = Traces::new(&fleet, 1, Profile::Calm).depots;
    let (mut log, mut random) = (MemoryLog::new(), ChaCha8Rng::seed_from_u64(first as u64));
    let mut numbers = std::collections::HashMap::new();
    for second in 0..SECONDS {
        let mut readings = Vec::new();
        for sample in traces[first..][..variant.merged].iter_mut().flat_map(|trace| trace.step(START + 1000 * second)) {
            let next = numbers.len() as u16;
            let sensor = *numbers.entry(sample.sensor).or_insert(next);
            let time = sample.time + random.random_range(-variant.jitter..=variant.jitter);
            let value = (sample.value * 1000.0).round() as i64 + random.random_range(-variant.noise..=variant.noise);
            readings.extend(((second - Time::from(sensor)) % variant.every == 0).then_some(Reading {
                sensor,
                time,
                value,
            }));
        }
        // A request takes a few milliseconds to arrive.
        log.append(START + 1000 * second + random.random_range(1..=4), 7, &readings).expect("it is in memory");
    }
    log
}
