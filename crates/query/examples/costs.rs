//! Times this crate on a fleet folder: `cargo run --release -p tiertrack-query --example costs -- DIR`.

use std::error::Error;
use std::hint::black_box;
use std::path::PathBuf;
use std::time::Instant;

use tiertrack_query::{Catalog, Evaluator, Floor, Log, MemoryLog, Outline, Reading, Reviser, SensorNo, load};

const ALMOST_AN_HOUR_S: i64 = 3_599;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let outcome = black_box(work());
    println!("{what:32} {:.2?}", start.elapsed());
    outcome
}

fn main() -> Result<(), Box<dyn Error>> {
    let dir = PathBuf::from(std::env::args_os().nth(1).ok_or("name a fleet folder")?);
    let (fleet, queries) = timed("load", || load(&dir))?;
    let mut catalog = timed("found", || Catalog::found(&fleet, &queries))?;
    let text = queries.values().next().ok_or("the fleet has no queries")?;
    timed("put_query", || catalog.put_query("one more", text, 0))?;
    println!("catalog: {} bytes", postcard::to_stdvec(&catalog)?.len());

    let mut layouts = timed("layouts", || catalog.layouts());
    let outlines: Vec<_> = timed("outlines", || layouts.iter().map(|layout| Outline::of(layout)).collect());
    let mut edited = catalog.clone();
    edited.put_query("and another", text, 0)?;
    let mut reviser = Reviser::new(&catalog, &edited);
    timed("revising, on one core", || (0..).zip(&outlines).for_each(|(depot, old)| drop(reviser.revise(depot, old))));
    let (mut feeds, mut measures, mut bytes, depots) = (0, 0, 0, layouts.len());
    for layout in &layouts {
        feeds += layout.measures.iter().map(|measure| measure.feeds.len()).sum::<usize>();
        measures += layout.measures.len();
        bytes += postcard::to_stdvec(layout)?.len();
    }
    println!("mean layout: {} cells, {} measures, {} bytes", feeds / depots, measures / depots, bytes / depots);

    layouts.sort_by_key(|layout| layout.sensors.len());
    let layout = layouts.swap_remove(depots / 2);
    let mut log = MemoryLog::new();
    for second in 1..=ALMOST_AN_HOUR_S {
        let reading =
            |sensor| Reading { sensor, time: second * 1_000, value: (second + i64::from(sensor)) % 100 * 100 };
        log.append(second * 1_000, 1, &(0..layout.sensors.len() as SensorNo).map(reading).collect::<Vec<_>>())?;
    }
    let windowed = layout.measures.iter().filter(|measure| measure.rule.every.is_some());
    let taps: usize = windowed.map(|measure| measure.sensors.len()).sum();
    println!("median depot: {} sensors, {taps} pairs of a sensor and a windowed measure", layout.sensors.len());
    let mut evaluator = Evaluator::at(&log, layout.clone(), Floor::NONE, 0)?;
    timed("advance by an hour", || evaluator.advance(&log, ALMOST_AN_HOUR_S * 1_000, usize::MAX, u64::MAX))?;
    timed("at, an hour into its windows", || Evaluator::at(&log, layout, Floor::NONE, evaluator.time()))?;
    timed("open", || evaluator.open(catalog.version));
    Ok(())
}
