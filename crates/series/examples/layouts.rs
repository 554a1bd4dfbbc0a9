//! Compares three ways to keep a day of one depot's log: in log order, that and blocks by sensor, and blocks with only the order.
//!
//!     cargo run --release -p tiertrack-series --example layouts

use std::hint::black_box;
use std::time::Instant;

use fastrand::Rng;
use tiertrack_query::{Batch, Reading, Record, Time};
use tiertrack_records::{Unpacker, pack};
use tiertrack_series::{Decoder, Encoder, OrderReader, OrderWriter, Outline, Point, readings_in};

const DAY: i64 = 86_400;
/// As in the archive.
const BLOCK_READINGS: usize = 300_000;

struct Depot {
    name: &'static str,
    sensors: u16,
    /// In seconds, by sensor.
    period: fn(u16) -> i64,
    /// Of each reading's own time, in milliseconds either way.
    jitter: i64,
    is_noisy: bool,
    posts_singly: bool,
    late_percent: u32,
}

const CALM: Depot = Depot {
    name: "40 at 1 Hz",
    sensors: 40,
    period: |_| 1,
    jitter: 0,
    is_noisy: false,
    posts_singly: false,
    late_percent: 0,
};
const DEPOTS: [Depot; 5] = [
    CALM,
    Depot { name: "and ±5 ms, noisy", jitter: 5, is_noisy: true, ..CALM },
    Depot { name: "and posted singly", jitter: 5, is_noisy: true, posts_singly: true, ..CALM },
    Depot {
        name: "1,200 mixed, 5% late",
        sensors: 1200,
        period: mixed,
        jitter: 200,
        is_noisy: true,
        late_percent: 5,
        ..CALM
    },
    Depot { name: "20,000 mixed", sensors: 20_000, period: mixed, jitter: 200, is_noisy: true, ..CALM },
];

fn mixed(sensor: u16) -> i64 {
    match sensor % 100 {
        0 => 2,
        1..=40 => 60,
        _ => 600,
    }
}

fn day_of(depot: &Depot, rng: &mut Rng) -> Vec<Batch> {
    let (mut levels, mut batches) = (Vec::from_iter((0..depot.sensors).map(|_| rng.i64(20..80))), Vec::new());
    for second in 0..DAY {
        let now = 1_800_000_000_000 + second * 1000;
        let mut batch = Batch::of_readings(now + depot.jitter + rng.i64(1..30), 1, Vec::new());
        for sensor in (0..depot.sensors).filter(|&it| (second + i64::from(it) * 7) % (depot.period)(it) == 0) {
            let level = &mut levels[usize::from(sensor)];
            *level += if rng.u32(0..6) == 0 { rng.i64(-1..=1) } else { 0 };
            let value = *level * 100 + if depot.is_noisy { rng.i64(-20..=20) } else { 0 };
            let reading = Reading { sensor, time: now + rng.i64(-depot.jitter..=depot.jitter), value };
            let at = |time: Time| Reading { time, value: value + rng.clone().i64(-20..=20), ..reading };
            let (time, period) = (reading.time - rng.clone().i64(0..30 * DAY * 1000), (depot.period)(sensor) * 1000);
            let late = Record::Late { reading: at(time), before: Some(at(time - period)), after: at(time + period) };
            match rng.u32(0..100) < depot.late_percent {
                true => batch.others.push(late),
                false => batch.readings.push(reading),
            }
        }
        if depot.posts_singly {
            let alone = |it: &Reading| Batch::of_readings(it.time + rng.i64(1..30), 1, vec![*it]);
            let mut singles = Vec::from_iter(batch.readings.iter().map(alone));
            singles.sort_by_key(|batch| batch.logged_at);
            batches.extend(singles);
        } else {
            batches.push(batch);
        }
    }
    batches
}

fn blocks_of(batches: &[Batch], sensors: u16) -> Vec<Vec<u8>> {
    let mut series = vec![Vec::new(); usize::from(sensors)];
    for Reading { sensor, time, value } in batches.iter().flat_map(readings_in) {
        series[usize::from(sensor)].push(Point { time, value });
    }
    let (mut blocks, mut encoder, mut held) = (Vec::new(), Encoder::default(), 0);
    for (key, points) in (0..).zip(&series) {
        encoder.push(key, points);
        held += points.len();
        if held >= BLOCK_READINGS || key + 1 == u32::from(sensors) {
            blocks.push(std::mem::take(&mut encoder).finish());
            held = 0;
        }
    }
    blocks
}

/// The least of three runs, in milliseconds.
fn timed(work: impl Fn()) -> f64 {
    let once = |_| {
        let began = Instant::now();
        work();
        began.elapsed().as_secs_f64() * 1000.0
    };
    (0..3).map(once).fold(f64::MAX, f64::min)
}

fn main() {
    println!(
        "| Depot | Readings | Layout | Bytes a reading | One sensor, ms | With log times | All, ms | With log times |"
    );
    for depot in DEPOTS {
        let batches = day_of(&depot, &mut Rng::with_seed(1));
        let (log, blocks, mut order) = (pack(&batches), blocks_of(&batches, depot.sensors), OrderWriter::default());
        batches.iter().for_each(|batch| order.push(Outline::of(batch)).expect("no batch is too large"));
        let (order, readings) =
            (order.finish().expect("no batch is too large"), batches.iter().map(Batch::len).sum::<usize>());

        let read_log = timed(|| {
            let mut reader = Unpacker::new(log.clone());
            while black_box(reader.next_batch()).is_ok_and(|batch| batch.is_some()) {}
        });
        let read_order = timed(|| {
            let mut reader = OrderReader::new(order.clone());
            while black_box(reader.next_batch()).is_ok_and(|batch| batch.is_some()) {}
        });
        let read_all =
            timed(|| blocks.iter().flat_map(|it| Decoder::new(it.clone())).for_each(|it| drop(black_box(it))));
        let (read_one, in_blocks) = (read_all / blocks.len() as f64, blocks.iter().map(Vec::len).sum::<usize>());
        for (layout, bytes, [one, one_logged, all, all_logged]) in [
            ("Log order", log.len(), [read_log; 4]),
            ("Both", log.len() + in_blocks, [read_one, read_log, read_all, read_log]),
            (
                "Blocks and order",
                order.len() + in_blocks,
                [read_one, read_one + read_order, read_all, read_all + read_order],
            ),
        ] {
            let (name, bytes) = (depot.name, bytes as f64 / readings as f64);
            println!(
                "| {name} | {readings} | {layout} | {bytes:.3} | {one:.0} | {one_logged:.0} | {all:.0} | {all_logged:.0} |"
            );
        }
    }
}
