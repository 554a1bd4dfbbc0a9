//! One depot's story in a recorded run, for finding out why it was late.

use anyhow::{Context, Result};

use super::evidence::Evidence;
use tiertrack_check::Ms;
use tiertrack_check::fleet::Fleet;
use tiertrack_check::record::Sighting;

/// A depot that is simply keeping up gets a line only when its slowest row has stood still for longer than this.
const STALL: Ms = 10_000;

/// Times are in seconds from the start of the load.
pub fn print(fleet: &Fleet, evidence: &Evidence, name: &str) -> Result<()> {
    let watched = evidence.watched.as_ref().context("no record of the roots' answers was given")?;
    let timeline = &watched.depots[fleet.depot(name).with_context(|| format!("there is no depot {name}"))?];
    let second = |time: Ms| (time - evidence.start) as f64 / 1000.0;
    let hub = |hub: &u32| fleet.hubs[*hub as usize].as_str();
    let mut lines = Vec::new();

    for it in evidence.outages.iter().filter(|it| it.node == name || fleet.depot(&it.node).is_none()) {
        lines.push((it.from, format!("{:?} of {} until {}", it.fault, it.node, second(it.to))));
    }
    let state = |it: &Sighting| (it.source.hub, it.source.stale, it.source.reset_at);
    for alike in timeline.sightings.chunk_by(|a, b| state(a) == state(b)) {
        let (first, last) = (&alike[0], &alike[alike.len() - 1]);
        let [from, to, reset] =
            [first.source.covered_to, last.source.covered_to, first.source.reset_at].map(|time| time.map(second));
        let (word, via) = (if first.source.stale { "stale" } else { "fresh" }, first.source.hub.as_ref().map(hub));
        let until = second(last.until);
        lines.push((first.from, format!("{word} until {until} under {via:?}, {from:?} to {to:?}, reset {reset:?}")));
    }
    for alike in timeline.sightings.chunk_by(|a, b| a.source.copied_to == b.source.copied_to) {
        let (first, last) = (&alike[0], &alike[alike.len() - 1]);
        if let Some(to) = last.source.copied_to.flatten().filter(|_| first.source.covered_to < last.source.covered_to) {
            lines.push((first.from, format!("its copy stays at {} until {}", second(to), second(last.until))));
        }
    }
    for [before, after] in timeline.reaches.array_windows().filter(|[before, after]| after.at - before.at > STALL) {
        lines.push((after.at, format!("its slowest row moves from {} to {}", second(before.to), second(after.to))));
    }
    for alike in watched.answers.chunk_by(|a, b| a.throttled.is_empty() == b.throttled.is_empty()) {
        let (from, until) = (alike[0].moment, alike[alike.len() - 1].moment);
        if !alike[0].throttled.is_empty() && until - from > 1000 {
            lines.push((from, format!("some hub is throttled until {}", second(until))));
        }
    }
    lines.sort();
    println!("the load began at {}", evidence.start);
    lines.into_iter().for_each(|(at, line)| println!("{:9.3}  {line}", second(at)));
    Ok(())
}
