//! Whether a gap in the archive is one in the depot's log too. The archive knows how far it has that log, and not which times a later upload has.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tiertrack_archive::{Findings, Shortfall};
use tiertrack_protocol::inquiry::{History, LONGEST_HISTORY};
use tiertrack_query::Time;

use super::asker::Asker;
use super::stretch;
use crate::cli::operator::escape;
use crate::cli::operator::text::some_of;

/// For one sensor. Each goes over its depot's link.
const MOST_QUESTIONS: usize = 8;

/// For a command that reads a whole fleet. They are asked about side by side.
const MOST_SENSORS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Filled {
    Yes,
    No,
    Unknown,
}

/// For each gap between two times, whether the sensor's depot has a reading in it. The longest are asked about first, from their ends back.
/// It remarks on each that has.
pub fn are_filled(asker: &Asker, sensor: &str, gaps: &[Range<Time>]) -> Vec<Filled> {
    let mut found = vec![Filled::Unknown; gaps.len()];
    let Some(root) = &asker.root else { return found };
    let (mut order, mut questions) = (Vec::from_iter(0..gaps.len()), 0..MOST_QUESTIONS);
    order.sort_by_key(|&no| Reverse(gaps[no].end - gaps[no].start));
    'asking: for no in order {
        let (first, mut to, mut filled) = (gaps[no].start + 1, gaps[no].end - 1, Filled::No);
        while first <= to && filled == Filled::No {
            let from = first.max(to - LONGEST_HISTORY);
            let path = format!("/api/v1/history?sensor={}&from={from}&to={to}&points=1", escape(sensor));
            let reply = questions.next().and_then(|_| tokio::task::block_in_place(|| root.get(&path)).ok());
            match reply.and_then(|reply| serde_json::from_value::<History>(reply).ok()) {
                Some(history) if !history.points.is_empty() => filled = Filled::Yes,
                Some(history) if history.unreachable.is_empty() => to = from - 1,
                _ => break 'asking,
            }
        }
        found[no] = filled;
    }
    let filled = gaps.iter().zip(&found).filter(|it| *it.1 == Filled::Yes);
    for (gap, _) in filled {
        asker.lack(format!(
            "Readings of {sensor} {} have been logged, and are not archived yet.",
            stretch((gap.start, gap.end - 1))
        ));
    }
    found
}

/// Names those of these depots that cannot be asked, though some of what has counted there is not archived. That may be readings of any age.
/// The commands leave this out, since they must work with any root or none.
pub fn tell_of_depots_away(asker: &Asker, depots: &BTreeMap<Arc<str>, Shortfall>) {
    let Some(root) = asker.root.as_ref().filter(|_| !asker.is_at_terminal() && !depots.is_empty()) else {
        return;
    };
    let named = depots.keys().filter(|_| depots.len() <= MOST_SENSORS).map(|it| format!("&depot={}", escape(it)));
    let (path, mut after) = (format!("/api/v1/sources?limit=5000{}", String::from_iter(named)), String::new());
    loop {
        let page = match root.get(&format!("{path}{after}")) {
            Ok(page) => page,
            Err(error) => return asker.lack(format!("The root cannot say which depots are out of reach: {error}.")),
        };
        for source in page["sources"].as_array().into_iter().flatten().filter(|it| it["stale"] == true) {
            let [archived_to, covered_to] = ["archived_to", "covered_to"].map(|it| source[it].as_i64().unwrap_or(-1));
            if let Some(depot) =
                source["depot"].as_str().filter(|it| archived_to < covered_to && depots.contains_key(*it))
            {
                let times = stretch((archived_to, covered_to));
                asker.lack(format!("{depot} is out of reach, and what it logged {times} is not archived yet. That may have late readings."));
            }
        }
        let Some(next) = page["next"].as_str() else { return };
        after = format!("&after={}", escape(next));
    }
}

/// The same for the sensors with the longest waits in a scan. It also names those that it has been told nothing of.
pub fn tell_of_fleet(asker: &Asker, Findings { long_waits, .. }: &Findings) {
    if asker.root.is_none() {
        return;
    }
    let mut found = std::thread::scope(|scope| {
        let ask = |no: usize| scope.spawn(move || are_filled(asker, &long_waits[no].0, &[long_waits[no].1.clone()])[0]);
        let asked = Vec::from_iter((0..long_waits.len().min(MOST_SENSORS)).map(ask));
        Vec::from_iter(asked.into_iter().map(|it| it.join().unwrap_or(Filled::Unknown)))
    });
    found.resize(long_waits.len(), Filled::Unknown);
    let unknown = Vec::from_iter(long_waits.iter().zip(found).filter(|it| it.1 == Filled::Unknown).map(|it| &it.0.0));
    if !unknown.is_empty() {
        asker.note(format!(
            "There are gaps in the readings of {}. If an upload has filled one in the last few minutes, it is left out.",
            some_of(&unknown)
        ));
    }
}
