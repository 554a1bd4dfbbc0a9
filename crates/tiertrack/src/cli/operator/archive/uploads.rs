//! Whether a gap in the archive is one in the depot's log too. The archive knows how far it has that log, and not which times a later upload has.

use std::cmp::Reverse;
use std::ops::Range;

use tiertrack_protocol::inquiry::{History, LONGEST_HISTORY};
use tiertrack_query::Time;

use super::stretch;
use crate::cli::operator::escape;
use crate::client::Client;

/// For one sensor. Each goes over its depot's link.
const MOST_QUESTIONS: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Filled {
    Yes,
    No,
    Unknown,
}

/// For each gap between two times, whether the sensor's depot has a reading in it. The longest are asked about first, from their ends back.
/// It remarks on each that has.
pub fn are_filled(root: Option<&Client>, sensor: &str, gaps: &[Range<Time>]) -> Vec<Filled> {
    let mut found = vec![Filled::Unknown; gaps.len()];
    let Some(root) = root else { return found };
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
        eprintln!(
            "Readings of {sensor} {} have been logged, and are not archived yet.",
            stretch((gap.start, gap.end - 1))
        );
    }
    found
}
