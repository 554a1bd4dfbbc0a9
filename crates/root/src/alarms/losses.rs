//! Signs that a depot's readings are gone, or may be.

use tiertrack_protocol::answers::{Source, Unarchived};
use tiertrack_protocol::timing::LOSS_STANDS_FOR;
use tiertrack_query::{Time, rfc3339};

use super::signs::{ARCHIVE_BEHIND_FOR, ARCHIVE_LAG, Sign, cause};
use crate::{Cause, State, Trouble};

/// The count is the depot's own word, and must not take all the room for causes in a round. Past this, only a loss is news.
const MOST_DAMAGED_FILES: u16 = 200;

pub(super) fn damage(source: &Source) -> Sign {
    if source.damaged_files == 0 {
        return source.covered_to.map_or(Sign::Unknown, Sign::Absent);
    }
    let lost = source.lost.last().map(|(from, to)| format!(", and last lost the readings logged from {from} to {to}"));
    let reason = format!("it has set aside {} of its files{}", source.damaged_files, lost.unwrap_or_default());
    let files = 0..source.damaged_files.min(MOST_DAMAGED_FILES);
    let causes = files.map(Cause::from).chain(source.lost.last().map(cause));
    Sign::Several { reason, causes: causes.map(|it| (it, 0)).collect() }
}

/// A break cannot be undone, so it is shown for as long as a loss, though the log may turn up.
pub(super) fn hole(source: &Source) -> Sign {
    let Some(covered_to) = source.covered_to else { return Sign::Unknown };
    let broke_at = source.broke_at.filter(|at| covered_to - at < LOSS_STANDS_FOR && !source.was_brought_back);
    let lack = source.hole.map(|(from, to)| {
        format!(
            "nobody in reach has what it logged {}, so readings that may be among those are pending",
            stretch(from, to)
        )
    });
    let restart = broke_at.map(|at| {
        format!(
            "for want of its log it counts afresh from {}, which cut its excursions and emptied `latest`",
            rfc3339(at)
        )
    });
    let causes = source.hole.map(|(_, to)| to).into_iter().chain(broke_at).max().map(|at| (cause(at), 0));
    let reason = Vec::from_iter(lack.into_iter().chain(restart)).join(", and ");
    causes.map_or(Sign::Absent(covered_to), |it| Sign::Several { reason, causes: [it].into() })
}

pub(super) fn loss(source: &Source) -> Sign {
    let Some(covered_to) = source.covered_to else { return Sign::Unknown };
    // The first report after a break says what the archive lacks.
    if source.broke_at == Some(covered_to) && (!source.stale || source.was_brought_back) {
        return Sign::Unknown;
    }
    let is_recent = |at: &Time| covered_to - source.resumed_at.unwrap_or(*at) < LOSS_STANDS_FOR;
    let reset = source.reset_at.filter(|at| is_recent(at) && !source.was_brought_back).map(|at| {
        let after = rfc3339(at);
        (
            format!(
                "its disk was lost or replaced. Anything that only the old disk had, and logged after {after}, is gone"
            ),
            at,
        )
    });
    let unarchived = source.unarchived.filter(|it| covered_to - it.noticed_at < LOSS_STANDS_FOR);
    let unarchived = unarchived.map(|Unarchived { from, to, .. }| {
        let copy = if source.archiving { "is not known to be in the archive" } else { "there is no archive" };
        (format!("what it logged {} is gone from its disk, and {copy}", stretch(from, to)), to)
    });
    let (reasons, causes): (Vec<_>, _) =
        reset.into_iter().chain(unarchived).map(|(why, at)| (why, (cause(at), 0))).unzip();
    if reasons.is_empty() {
        Sign::Absent(covered_to)
    } else {
        Sign::Several { reason: reasons.join(". Also, "), causes }
    }
}

/// The depots that have lately given up reading some runs again. One of those may be an excursion that will never page.
pub(super) fn unread(state: &State, now: Time) -> Vec<(Trouble, Sign)> {
    let sign = |times @ (from, to): (Time, Time)| {
        let reason = format!(
            "it lacked a part of its log, and can no longer correct its runs from around {} to {}. Look at its sensors' readings \
             of that time",
            rfc3339(from),
            rfc3339(to)
        );
        Sign::Several { reason, causes: [(cause(times), 0)].into() }
    };
    let depots = state.runs_given_up_since(now - LOSS_STANDS_FOR);
    depots.map(|(depot, times)| (Trouble::Unread(depot.into()), sign(times))).collect()
}

fn stretch(from: Time, to: Time) -> String {
    match from {
        0 => format!("up to {}", rfc3339(to)),
        _ => format!("from {} to {}", rfc3339(from), rfc3339(to)),
    }
}

/// A depot that has left the fleet, and has not handed over the last of its readings.
pub(super) fn stranding(source: &Source, now: Time) -> Option<Sign> {
    let is_recent = source.found_uncounted_at.is_some_and(|at| now - at < LOSS_STANDS_FOR);
    if let Some(&(from, to)) = source.lost.last().filter(|_| is_recent) {
        let reason = format!(
            "it was retired before it had reported what it logged from {} to {}. That counts, and is archived, only if it is \
             left running until it has caught up",
            rfc3339(from),
            rfc3339(to)
        );
        return Some(Sign::Several { reason, causes: [(cause(to), 0)].into() });
    }
    let is_due = |to: &Time| (ARCHIVE_LAG + ARCHIVE_BEHIND_FOR..LOSS_STANDS_FOR).contains(&(now - to));
    let to = source.covered_to.filter(|to| source.archiving && source.archived_to < Some(*to) && is_due(to))?;
    let from = source.archived_to.map_or(String::new(), |from| format!("from {} ", rfc3339(from)));
    let reason =
        format!("it was retired, and what it logged {from}up to {} is not known to be in the archive", rfc3339(to));
    Some(Sign::Several { reason, causes: [(cause(to), 0)].into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holes_alarm_stands_until_it_is_filled_and_for_a_day_after_a_break() {
        let stands = |hole: Option<(Time, Time)>, broke_at: Option<Time>, covered_to: Time| {
            let source = serde_json::json!({"depot": "d", "hub": "h", "home": "h", "covered_to": covered_to, "readings": 0,
                "stale": false, "silent": {}, "reset_at": null, "hole": hole, "broke_at": broke_at});
            matches!(super::hole(&serde_json::from_value(source).unwrap()), Sign::Several { .. })
        };
        let later = 10 + LOSS_STANDS_FOR;
        assert!(stands(Some((1, 9)), None, later) && stands(Some((1, 9)), Some(10), later));
        assert!(stands(None, Some(10), later - 1));
        assert!(!stands(None, None, 20) && !stands(None, Some(10), later));
    }
}
