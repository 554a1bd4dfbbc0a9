//! What is asked of a copy of a depot's log, and what it answers. Whether the records are true is for [`crate::authorship`].

use tiertrack_query::Extract;
use tiertrack_records::fetch::{Answer, Ask, End, Filter, Totals, TotalsPart, Traced};

use super::records::{MOST_RECORDS, check_stretches};
use super::{Fault, is_time, require};

pub fn check_ask(ask: Ask) -> Result<(), Fault> {
    let is_sane = match ask {
        Ask::Records { end, filter } => is_end(end) && is_time(filter.after) && is_time(filter.to),
        Ask::NewestTotals { by } => is_time(by),
        Ask::Totals { id, .. } => is_time(id.time),
        Ask::Ends { archived_after } => archived_after.is_none_or(is_time),
    };
    require(is_sane, "what it would fetch is at no time")
}

/// An answer that passes is nearer to the start of the log than its ask, or says that it cannot help. So every fetch ends.
pub fn check_answer(ask: Ask, answer: &Answer) -> Result<(), Fault> {
    const UNASKED: Fault = "it has fetched something else than was asked for";
    match (ask, answer) {
        (_, Answer::Lacking { earlier: None, .. }) => Ok(()),
        (Ask::Records { end, .. }, &Answer::Lacking { earlier: Some(earlier), .. }) => {
            require(is_before(earlier, end) && earlier.mark.boot == end.mark.boot, UNASKED)
        }
        (Ask::Records { end, filter }, Answer::Records(traced)) => check_traced(end, filter, traced),
        (Ask::NewestTotals { by }, Answer::Totals(part)) => {
            check_totals(part).and(require(part.id.time <= by && part.offset == 0, UNASKED))
        }
        (Ask::Totals { id, .. }, Answer::Totals(part)) => check_totals(part).and(require(part.id == id, UNASKED)),
        (Ask::Ends { .. }, Answer::Ends(ends) | Answer::SomeEnds(ends)) => {
            require(ends.len() <= Answer::MOST_ENDS && ends.iter().copied().all(is_end), "its logs end at no time")
        }
        _ => Err(UNASKED),
    }
}

pub fn check_totals(part: &TotalsPart) -> Result<(), Fault> {
    require(is_end(End { mark: part.id.mark, time: part.id.time }), "its totals are at no time")?;
    require(part.end() <= part.id.size && part.id.size as usize <= Totals::MOST_BYTES, "its totals are too large")
}

fn is_end(End { mark, time }: End) -> bool {
    mark.count < MOST_RECORDS && time >= -1 && is_time(time)
}

fn is_before(earlier: End, end: End) -> bool {
    is_end(earlier) && earlier.mark.count < end.mark.count && earlier.time <= end.time
}

fn check_traced(end: End, filter: Filter, traced: &Traced) -> Result<(), Fault> {
    const UNTRACED: Fault = "its records do not trace back from the mark that was asked for";
    let Traced { back_to, stretches } = traced;
    require(traced.len() <= Extract::MOST, "it sends too many records at once")?;
    check_stretches(stretches)?;
    let has_none = back_to.mark == end.mark && (-1..=filter.after.min(end.time)).contains(&back_to.time);
    require(is_before(*back_to, end) || has_none, UNTRACED)?;

    let mut times = stretches.iter().flat_map(|stretch| &stretch.batches).map(|batch| batch.logged_at);
    require(times.all(|time| filter.after < time && time <= filter.to), "its records go on past their range")?;
    // Only a filter may leave anything out between them.
    let mut at = *back_to;
    for (start, next) in stretches.iter().map(|stretch| (End::before(stretch), End::of(stretch))) {
        require(
            (at.mark == start.mark && at.time <= start.time) || (filter.own_times.is_some() && is_before(at, start)),
            UNTRACED,
        )?;
        at = next;
    }
    let may_end_sooner = filter.own_times.is_some() || filter.to < end.time;
    require((at.mark == end.mark && at.time <= end.time) || (may_end_sooner && is_before(at, end)), UNTRACED)
}
